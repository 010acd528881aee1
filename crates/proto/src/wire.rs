//! Messages between channel peers.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    HtlcId, Msat, Preimage, Scid,
    onion::{FailurePacket, OnionPacket},
    proof::{ChannelEvidence, CloseAgreement, ExpiryStatement, Htlc, ProofHeader, Release, Signed},
};

/// The version of the peer and ledger protocols, which the handshake compares.
pub const WIRE_VERSION: u16 = 1;
/// The largest encoded [`PeerMessage`].
pub const MAX_MESSAGE_BYTES: usize = 1 << 20;
/// The most adds in one [`Update`].
pub const MAX_UPDATE_ADD_COUNT: usize = 128;
/// The most expiry statements in one [`Update`].
pub const MAX_UPDATE_STATEMENT_COUNT: usize = 32;

/// The part of an add that changes the balance proof.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Add {
    pub htlc: Htlc,
    /// The upfront fees of the payee and of every later hop.
    pub upfront_fee: Msat,
}

/// The part of an add that tells the payee how to forward it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct AddRouting {
    pub is_endorsed: bool,
    /// The admission policy's congestion signal, opaque to the channel protocol.
    pub headroom: [u8; 4],
    pub onion: OnionPacket,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum RemovalKind {
    /// The amount moves into `transferred`.
    Settled(Preimage),
    /// Unpaid: the payee's release names the HTLC.
    Released,
    /// Unpaid: one of the update's statements names the HTLC's lock.
    Expired,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Removal {
    pub id: HtlcId,
    pub kind: RemovalKind,
}

/// The next proof of a direction, as its difference from the previous one.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct ProofDelta {
    pub header: Signed<ProofHeader>,
    /// HTLCs of the previous proof, in ascending order of id.
    pub removals: Vec<Removal>,
    /// With consecutive ids from the previous `next_htlc_id`.
    pub adds: Vec<Add>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Update {
    pub delta: ProofDelta,
    /// One entry for each add.
    pub routing: Vec<AddRouting>,
    pub statements: Vec<Arc<Signed<ExpiryStatement>>>,
}

/// The first message for each channel on a new connection.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Reestablish {
    pub scid: Scid,
    pub evidence: ChannelEvidence,
    /// The sender can retransmit its updates after this sequence. A payee that is further behind has lost data.
    pub acknowledged_sequence: u64,
    /// The sender has signed the payouts. A peer with a stale disk must learn that before it adds an HTLC.
    pub has_agreed_to_close: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum PeerMessage {
    Reestablish(Box<Reestablish>),
    Update(Box<Update>),
    /// Also acknowledges the update that added the HTLC.
    Fulfill {
        scid: Scid,
        id: HtlcId,
        preimage: Preimage,
    },
    /// Also acknowledges the updates through the release's sequence. `failures` covers the newly released ids.
    Release {
        release: Signed<Release>,
        failures: Vec<(HtlcId, FailurePacket)>,
    },
    /// Requests an [`PeerMessage::Ack`].
    Ping {
        scid: Scid,
    },
    /// The updates through `sequence` are durable at the payee.
    Ack {
        scid: Scid,
        sequence: u64,
    },
    /// The sender adds no more HTLCs and agrees to close once none is pending.
    Shutdown {
        scid: Scid,
    },
    CloseSigned(Signed<CloseAgreement>),
}

#[derive(Debug, thiserror::Error)]
pub enum DecodeError {
    #[error("message length {0} exceeds the limit of {MAX_MESSAGE_BYTES} bytes")]
    TooLong(usize),
    #[error("malformed peer message: {0}")]
    Malformed(#[from] std::io::Error),
}

impl PeerMessage {
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        if bytes.len() > MAX_MESSAGE_BYTES {
            return Err(DecodeError::TooLong(bytes.len()));
        }
        Ok(borsh::from_slice(bytes)?)
    }

    pub fn scid(&self) -> Scid {
        match self {
            Self::Reestablish(message) => message.scid,
            Self::Update(update) => update.delta.header.body.scid,
            Self::Release { release, .. } => release.body.scid,
            Self::CloseSigned(agreement) => agreement.body.scid,
            Self::Fulfill { scid, .. } | Self::Ping { scid } | Self::Ack { scid, .. } | Self::Shutdown { scid } => {
                *scid
            }
        }
    }
}
