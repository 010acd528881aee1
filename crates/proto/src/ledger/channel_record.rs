//! The ledger's record of one channel.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::ChannelStatus;
use crate::{
    Msat, NodeId, Scid, Side,
    graph::{ChannelPolicy, GraphChannel, GraphUpdate},
    splice::SpliceTotals,
};

/// Precedes `splices` and `status`, and is no discriminant of a [`ChannelStatus`]. A record without splices has neither
/// this byte nor `splices`, and so keeps the encoding of storage formats 1 to 4.
const SPLICES_MARKER: u8 = 128;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ChannelRecord {
    pub scid: Scid,
    pub nodes: [NodeId; 2],
    /// The initial balances.
    pub deposits: [Msat; 2],
    pub policies: [Option<ChannelPolicy>; 2],
    #[serde(default, skip_serializing_if = "SpliceTotals::is_empty")]
    pub splices: SpliceTotals,
    pub status: ChannelStatus,
}

impl ChannelRecord {
    pub fn find_side(&self, node_id: &NodeId) -> Option<Side> {
        Side::BOTH.into_iter().find(|side| self.nodes[side.index()] == *node_id)
    }

    /// Returns each side's deposits less its withdrawals.
    pub fn compute_funding(&self) -> [i128; 2] {
        self.splices.compute_funding(self.deposits)
    }

    pub fn capacity(&self) -> Msat {
        self.splices.compute_capacity(self.deposits)
    }

    pub fn to_graph_update(&self) -> GraphUpdate {
        match self.status {
            ChannelStatus::Open => GraphUpdate::UpsertChannel(self.to_graph_channel()),
            _ => GraphUpdate::RemoveChannel(self.scid),
        }
    }

    pub fn to_graph_channel(&self) -> GraphChannel {
        GraphChannel { scid: self.scid, nodes: self.nodes, capacity: self.capacity(), policies: self.policies }
    }
}

impl BorshSerialize for ChannelRecord {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&(self.scid, self.nodes, self.deposits, self.policies), writer)?;
        if !self.splices.is_empty() {
            BorshSerialize::serialize(&(SPLICES_MARKER, self.splices), writer)?;
        }
        BorshSerialize::serialize(&self.status, writer)
    }
}

impl BorshDeserialize for ChannelRecord {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (scid, nodes, deposits, policies, next_byte) = BorshDeserialize::deserialize_reader(reader)?;
        let (splices, status) = match next_byte {
            SPLICES_MARKER => BorshDeserialize::deserialize_reader(reader)?,
            _ => (SpliceTotals::default(), ChannelStatus::deserialize_reader(&mut [next_byte].chain(reader))?),
        };
        Ok(Self { scid, nodes, deposits, policies, splices, status })
    }
}
