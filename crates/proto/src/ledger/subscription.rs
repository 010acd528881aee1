//! The part of a subscription's answer that grows with the node's channels.

use borsh::BorshSerialize;

use super::{ChannelRecord, LedgerEvent, NodeGrant};
use crate::proof::Signed;

#[derive(BorshSerialize)]
pub struct SubscribedRecords {
    /// In ascending order of node id.
    pub grants: Vec<Signed<NodeGrant>>,
    /// In ascending order of scid.
    pub channels: Vec<ChannelRecord>,
}

impl SubscribedRecords {
    pub fn compute_digest(&self) -> [u8; 32] {
        blake3::hash(&crate::encode(self)).into()
    }

    pub fn into_events(self) -> impl Iterator<Item = LedgerEvent> {
        let grants = (!self.grants.is_empty()).then_some(LedgerEvent::PeerGrants(self.grants));
        grants.into_iter().chain([LedgerEvent::Channels(self.channels)])
    }
}
