//! What a watchtower submits for a node that is away.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Side,
    channel::Channel,
    proof::{ChannelEvidence, DirectionEvidence, Proof, Release, Signed},
};

/// The peer's newest proof and release of a channel. Neither can cost the node what it is owed, however old it is.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct PeerEvidence {
    pub proof: Proof,
    pub release: Signed<Release>,
}

impl PeerEvidence {
    pub fn new(channel: &Channel) -> Self {
        Self { proof: channel.incoming.proof.clone(), release: channel.outgoing.release.clone() }
    }

    /// Returns the evidence of the node on `side` that has nothing of its own.
    pub fn to_channel_evidence(&self, side: Side) -> ChannelEvidence {
        Side::BOTH.map(|payer| {
            let initial = DirectionEvidence::initial(self.proof.header.body.scid, payer);
            if payer == side {
                DirectionEvidence { release: self.release.clone(), ..initial }
            } else {
                DirectionEvidence { proof: self.proof.clone(), ..initial }
            }
        })
    }

    pub fn is_newer_than(&self, other: &Self) -> bool {
        let rank = |evidence: &Self| (evidence.proof.header.body.sequence, evidence.release.body.rank());
        rank(self) > rank(other)
    }
}
