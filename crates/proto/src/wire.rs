//! Messages between channel peers.

use std::{io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    AttemptSecret, CircuitTag, HtlcId, Msat, Preimage, Scid, Timestamp,
    extension::decode_message,
    ledger::NodeGrant,
    lock::{ClaimDeadline, Opening},
    onion::{FailurePacket, OnionPacket},
    proof::{
        CarrierReceipt, ChannelEvidence, CloseAgreement, ExpiryStatement, Htlc, ProofHeader, Release, SettledHtlc,
        Signed,
    },
    splice::{SpliceMessage, SpliceStatus},
};

/// The version of the peer and ledger protocols, which the handshake compares. They now grow by [`crate::extension`].
pub const WIRE_VERSION: u16 = 5;
/// The largest encoded [`PeerMessage`].
pub const MAX_MESSAGE_BYTES: usize = 1 << 20;
/// The most adds in one [`Update`].
pub const MAX_UPDATE_ADD_COUNT: usize = 128;
/// The most expiry statements in one [`Update`].
pub const MAX_UPDATE_STATEMENT_COUNT: usize = 32;
/// The most entries in [`Reestablish::received_settles`].
pub const MAX_RECEIVED_SETTLE_COUNT: usize = 512;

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
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum RemovalKind {
    /// The amount of an HTLC with a plain lock moves into `transferred`.
    SettledPlain(Preimage) = 0,
    /// Unpaid: the payee's release names the HTLC.
    Released = 1,
    /// Unpaid: one of the update's statements names the HTLC's lock.
    Expired = 2,
    /// The amount of an HTLC with an attempt lock moves into `transferred`.
    SettledAttempt(Preimage, AttemptSecret) = 3,
    /// Released or expired, but the payer may still be paid for it, and would then pay through the ledger.
    Detached = 4,
    /// As `SettledAttempt`, for a lock with a claim deadline.
    SettledWithDeadline(Preimage, AttemptSecret, ClaimDeadline) = 5,
    /// As `SettledWithDeadline`, for the lock of a part.
    SettledPart(Preimage, AttemptSecret, ClaimDeadline) = 6,
}

impl RemovalKind {
    pub fn settled(Opening { preimage, attempt_secret, claim_deadline, is_part }: Opening) -> Self {
        match (attempt_secret, claim_deadline) {
            (None, _) => Self::SettledPlain(preimage),
            (Some(secret), None) => Self::SettledAttempt(preimage, secret),
            (Some(secret), Some(deadline)) if is_part => Self::SettledPart(preimage, secret, deadline),
            (Some(secret), Some(deadline)) => Self::SettledWithDeadline(preimage, secret, deadline),
        }
    }

    pub fn compute_opened_lock(self) -> Option<crate::LockHash> {
        self.opening().map(|opening| opening.compute_lock_hash())
    }

    /// Returns `None` unless the removal pays the HTLC.
    pub fn opening(self) -> Option<Opening> {
        match self {
            Self::SettledPlain(preimage) => Some(Opening::plain(preimage)),
            Self::SettledAttempt(preimage, secret) => Some(Opening::attempt(preimage, secret, None)),
            Self::SettledWithDeadline(preimage, secret, deadline) => {
                Some(Opening::attempt(preimage, secret, Some(deadline)))
            }
            Self::SettledPart(preimage, secret, deadline) => Some(Opening::part(preimage, secret, deadline)),
            Self::Released | Self::Expired | Self::Detached => None,
        }
    }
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
    /// One entry for each add, and then one for each detachment. A node stores them with its HTLCs, so only a
    /// [`PeerMessage`] encodes them.
    #[borsh(skip)]
    pub tags: Vec<CircuitTag>,
}

/// How long an HTLC and its fulfill have waited in queues on the rest of the route.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct RouteQueue {
    /// The sum, over the channels, of the round trip's excess over that channel's least one.
    pub delay_ms: u16,
    /// The first of those channels that has more delay than all later ones together.
    pub hop_index: u8,
}

impl RouteQueue {
    /// A shorter queue is not located, because its index would show a forwarder that the route continues that far.
    pub const MIN_LOCATED_DELAY_MS: u16 = 100;
}

/// The payee's measurements, from which senders detect an overload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct RouteTiming {
    /// The time from handling the add to sending the fulfill.
    pub response_ms: u32,
    pub queue: RouteQueue,
}

/// Shows its author, and nobody else, after which of its rebuilds of a channel it has sent a signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct EpochTag {
    pub epoch: u64,
    pub mac: u128,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct EpochTags {
    pub proof: Option<EpochTag>,
    pub release: Option<EpochTag>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct EpochTagMessage {
    /// For the sender's signatures.
    pub issued: EpochTags,
    /// For the receiver's signatures in a `Reestablish`.
    pub returned: EpochTags,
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
    /// For the HTLCs in the sender's release.
    pub failures: Vec<(HtlcId, FailurePacket)>,
    /// Present only when the sender repeats the message because the peer's own shows that it has lost data.
    pub recent_settles: Option<Vec<SettledHtlc>>,
    /// One entry for each HTLC of `evidence`.
    pub tags: [Vec<CircuitTag>; 2],
    /// The last HTLCs with a plain lock that the receiver has paid. One may open the other leg of a swap.
    pub received_settles: Vec<(SettledHtlc, CircuitTag)>,
    /// The receiver's last incarnation that has used the channel, or 0. It dates the signatures in `evidence`.
    pub receiver_incarnation: u64,
    /// The latest of the receiver's [`PeerMessage::InvoiceTime`]s.
    pub max_invoice_time: Timestamp,
    pub splices: SpliceStatus,
    /// The sender has lost data and has not rebuilt the channel, so it may have received updates beyond `evidence`.
    pub is_stale: bool,
    /// Since the sender last verified the channel, a reboot or a snapshot can have dropped such updates without evidence.
    pub may_lack_writes: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum PeerMessage {
    Reestablish(Box<Reestablish>) = 0,
    Update(#[borsh(serialize_with = "serialize_update", deserialize_with = "deserialize_update")] Box<Update>) = 1,
    /// Also acknowledges the update that added the HTLC.
    Fulfill {
        scid: Scid,
        id: HtlcId,
        opening: Opening,
        /// `None` for a retransmission, or an opening from the ledger.
        timing: Option<RouteTiming>,
    } = 2,
    /// Also acknowledges the updates through the release's sequence. `failures` covers the newly released ids.
    Release {
        release: Signed<Release>,
        failures: Vec<(HtlcId, FailurePacket)>,
    } = 3,
    /// Requests an [`PeerMessage::Ack`].
    Ping {
        scid: Scid,
    } = 4,
    /// The updates through `sequence` are durable at the payee.
    Ack {
        scid: Scid,
        sequence: u64,
    } = 5,
    /// The sender adds no more HTLCs and agrees to close once none is pending.
    Shutdown {
        scid: Scid,
    } = 6,
    CloseSigned(Signed<CloseAgreement>) = 7,
    /// Answers the add of a carrier.
    CarrierHeld(Box<Signed<CarrierReceipt>>) = 8,
    /// Asks the payer about detached HTLCs. It needs no session, so it also works for a closed channel.
    QueryDetached {
        scid: Scid,
        ids: Vec<HtlcId>,
    } = 9,
    /// The queried HTLCs that the sender will never pay, unless the ledger already has their late settle.
    Abandoned {
        scid: Scid,
        ids: Vec<HtlcId>,
    } = 10,
    /// The queried HTLCs of which the sender may have lost the record.
    QueryDetachmentTags {
        scid: Scid,
        ids: Vec<HtlcId>,
    } = 11,
    /// Each HTLC with the tag that came with its detachment.
    DetachmentTags {
        scid: Scid,
        htlcs: Vec<(Htlc, CircuitTag)>,
    } = 12,
    /// Precedes each `Reestablish`, `Update` and `Release` with a signature of a node that has rebuilt the channel.
    EpochTags {
        scid: Scid,
        tags: Box<EpochTagMessage>,
    } = 13,
    /// Precedes the add of the sender's own payment, with the creation time of its invoice.
    InvoiceTime {
        scid: Scid,
        created_at: Timestamp,
    } = 14,
    /// Refuses a connection, because the ledger has given the receiver's node to another process.
    Superseded(Box<Signed<NodeGrant>>) = 15,
    /// The failures that exceed the size limit of the following `Reestablish` or `Release`.
    ExcessFailures {
        scid: Scid,
        failures: Vec<(HtlcId, FailurePacket)>,
    } = 16,
    /// Precedes a `Reestablish`, with the onions of the sender's unanswered HTLCs that have a plain lock.
    PlainLockOnions {
        scid: Scid,
        onions: Vec<(HtlcId, OnionPacket)>,
    } = 17,
    /// Needs no session, since its channel is closed.
    RefundRequest(Box<RefundRequest>) = 18,
    /// Asks a payer which of its detached HTLCs it may still pay. The sender has lost their ids.
    QueryPayableHtlcs {
        scid: Scid,
    } = 19,
    PayableHtlcs {
        scid: Scid,
        htlcs: Vec<Htlc>,
    } = 20,
    Splice {
        scid: Scid,
        message: Box<SpliceMessage>,
    } = 40,
    /// Stands for an optional message of a later release, and has no effect.
    Unknown = 254,
}

/// Sent to a node whose stale evidence alone has decided the payout of the channel `scid`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct RefundRequest {
    pub scid: Scid,
    /// What the sender has received too little, net of both directions.
    pub amount: Msat,
    /// What the sender would have submitted. It bounds the refund.
    pub evidence: ChannelEvidence,
}

fn serialize_update(update: &Update, writer: &mut impl io::Write) -> io::Result<()> {
    (update, &update.tags).serialize(writer)
}

fn deserialize_update(reader: &mut impl io::Read) -> io::Result<Box<Update>> {
    let (update, tags) = BorshDeserialize::deserialize_reader(reader)?;
    Ok(Box::new(Update { tags, ..update }))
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
        Ok(decode_message(bytes)?.unwrap_or(Self::Unknown))
    }

    /// Returns the default value for a message that concerns no channel.
    pub fn scid(&self) -> Scid {
        match self {
            Self::Reestablish(message) => message.scid,
            Self::Update(update) => update.delta.header.body.scid,
            Self::Release { release, .. } => release.body.scid,
            Self::CloseSigned(agreement) => agreement.body.scid,
            Self::CarrierHeld(receipt) => receipt.body.scid,
            Self::RefundRequest(request) => request.scid,
            Self::QueryPayableHtlcs { scid } | Self::PayableHtlcs { scid, .. } => *scid,
            Self::Splice { scid, .. } => *scid,
            Self::Superseded(_) | Self::Unknown => Scid::default(),
            Self::ExcessFailures { scid, .. } | Self::PlainLockOnions { scid, .. } => *scid,
            Self::QueryDetachmentTags { scid, .. } | Self::DetachmentTags { scid, .. } => *scid,
            Self::EpochTags { scid, .. } | Self::InvoiceTime { scid, .. } => *scid,
            Self::QueryDetached { scid, .. } | Self::Abandoned { scid, .. } => *scid,
            Self::Fulfill { scid, .. } | Self::Ping { scid } | Self::Ack { scid, .. } | Self::Shutdown { scid } => {
                *scid
            }
        }
    }
}
