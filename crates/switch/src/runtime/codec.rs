//! The public-key work on peer messages. It needs no channel state, so any thread can do it.

use std::{ops::RangeInclusive, sync::Arc};

use sablewire_proto::{
    LockHash, MAX_PROOF_HTLC_COUNT, NodeId, Scid,
    crypto::{Keyring, Signable},
    onion::PeeledOnion,
    proof::MAX_STATEMENT_LOCK_COUNT,
    splice::SpliceMessage,
    wire::{Add, AddRouting, MAX_UPDATE_ADD_COUNT, MAX_UPDATE_STATEMENT_COUNT, PeerMessage, Update},
};

/// Fewer removals do not justify an allocation, and more are invalid.
const HASHED_REMOVAL_COUNTS: RangeInclusive<usize> = 4..=MAX_PROOF_HTLC_COUNT;

#[derive(Clone)]
pub struct MessageCodec {
    keyring: Arc<dyn Keyring>,
    network_id: NodeId,
}

/// A message whose signatures are the peer's and the ledger's. A `Reestablish` is verified only if the switch needs it.
#[derive(Clone, Debug)]
pub struct VerifiedMessage {
    pub(crate) peer: NodeId,
    pub(crate) message: PeerMessage,
    pub(crate) digest: MessageDigest,
}

/// What the switch needs of a message, and any thread can compute.
#[derive(Clone, Debug, Default)]
pub(crate) struct MessageDigest {
    /// One entry for each add of an update; `None` for an invalid onion.
    pub onions: Vec<Option<PeeledOnion>>,
    /// The lock that each removal of an update opens. It is empty for a small update.
    pub opened_locks: Vec<Option<LockHash>>,
    /// The lock that a fulfill opens.
    pub fulfilled_lock: Option<LockHash>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VerifyError {
    #[error("a message for channel {0} has an invalid signature")]
    InvalidSignature(Scid),
    #[error("an update for channel {0} has too many adds or statements, or not one onion for each add")]
    InvalidUpdateSize(Scid),
}

impl VerifiedMessage {
    pub fn add_count(&self) -> usize {
        self.digest.onions.len()
    }

    pub fn message(&self) -> &PeerMessage {
        &self.message
    }
}

impl MessageCodec {
    pub fn new(keyring: Arc<dyn Keyring>, network_id: NodeId) -> Self {
        Self { keyring, network_id }
    }

    /// Verifies the signatures of a message from `peer` and peels its onions. On an error, drop the connection.
    pub fn verify(&self, peer: NodeId, mut message: PeerMessage) -> Result<VerifiedMessage, VerifyError> {
        let (keyring, network_id) = (&*self.keyring, &self.network_id);
        let is_signed = match &message {
            PeerMessage::Update(update) if !has_valid_size(update) => {
                return Err(VerifyError::InvalidUpdateSize(message.scid()));
            }
            PeerMessage::Update(update) => {
                update.delta.header.is_signed_by(&peer, keyring, network_id)
                    && update.statements.iter().all(|statement| statement.is_signed_by(network_id, keyring, network_id))
            }
            PeerMessage::Release { release, .. } => release.is_signed_by(&peer, keyring, network_id),
            PeerMessage::CloseSigned(agreement) => agreement.is_signed_by(&peer, keyring, network_id),
            PeerMessage::CarrierHeld(receipt) => receipt.is_signed_by(&peer, keyring, network_id),
            PeerMessage::Splice { message, .. } => match &**message {
                SpliceMessage::Consent(consent) => consent.is_signed_by(&peer, keyring, network_id),
                _ => true,
            },
            PeerMessage::Superseded(grant) => grant.is_signed_by(network_id, keyring, network_id),
            _ => true,
        };
        if !is_signed {
            return Err(VerifyError::InvalidSignature(message.scid()));
        }
        let mut digest = MessageDigest::default();
        match &mut message {
            PeerMessage::Update(update) => {
                let keys: Vec<_> = update.routing.iter().map(|routing| routing.onion.ephemeral_key()).collect();
                let peel = |((add, routing), secret): ((&Add, &mut AddRouting), Option<_>)| {
                    let onion = routing.onion.peel_with_secret(&secret?, &add.htlc.lock.hash)?;
                    // This thread has the received packet in its cache, and can reuse the allocation.
                    routing.onion = onion.next_packet.clone();
                    Some(onion)
                };
                digest.onions = std::iter::zip(&update.delta.adds, &mut update.routing)
                    .zip(keyring.decapsulate_batch(&keys))
                    .map(peel)
                    .collect();
                if HASHED_REMOVAL_COUNTS.contains(&update.delta.removals.len()) {
                    digest.opened_locks =
                        update.delta.removals.iter().map(|removal| removal.kind.compute_opened_lock()).collect();
                }
            }
            PeerMessage::Fulfill { opening, .. } => digest.fulfilled_lock = Some(opening.compute_lock_hash()),
            _ => {}
        }
        Ok(VerifiedMessage { peer, message, digest })
    }

    /// Adds this node's signature to an outgoing message.
    pub fn sign(&self, message: &mut PeerMessage) {
        let (keyring, network_id) = (&*self.keyring, &self.network_id);
        match message {
            PeerMessage::Update(update) => {
                update.delta.header.signature = update.delta.header.body.compute_signature(keyring, network_id);
            }
            PeerMessage::Release { release, .. } => {
                release.signature = release.body.compute_signature(keyring, network_id)
            }
            PeerMessage::CloseSigned(agreement) => {
                agreement.signature = agreement.body.compute_signature(keyring, network_id);
            }
            PeerMessage::CarrierHeld(receipt) => {
                receipt.signature = receipt.body.compute_signature(keyring, network_id)
            }
            _ => {}
        }
    }
}

fn has_valid_size(update: &Update) -> bool {
    update.delta.adds.len() <= MAX_UPDATE_ADD_COUNT
        && update.routing.len() == update.delta.adds.len()
        && update.statements.len() <= MAX_UPDATE_STATEMENT_COUNT
        && update.statements.iter().all(|statement| statement.body.locks.len() <= MAX_STATEMENT_LOCK_COUNT)
}
