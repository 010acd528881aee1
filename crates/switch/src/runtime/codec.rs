//! The public-key work on peer messages. It needs no channel state, so any thread can do it.

use std::{ops::RangeInclusive, sync::Arc};

use sablewire_proto::{
    LockHash, MAX_PROOF_HTLC_COUNT, NodeId, Scid,
    crypto::{Keyring, SharedSecret, Signable},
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

/// One entry for each onion of some messages, in their order; `None` for an invalid key.
pub struct OnionSecrets(std::vec::IntoIter<Option<SharedSecret>>);

fn list_peeled_routing(message: &PeerMessage) -> &[AddRouting] {
    match message {
        PeerMessage::Update(update) if has_valid_size(update) => &update.routing,
        _ => &[],
    }
}

impl MessageCodec {
    pub fn new(keyring: Arc<dyn Keyring>, network_id: NodeId) -> Self {
        Self { keyring, network_id }
    }

    /// Verifies the signatures of a message from `peer` and peels its onions. On an error, drop the connection.
    pub fn verify(&self, peer: NodeId, message: PeerMessage) -> Result<VerifiedMessage, VerifyError> {
        let mut secrets = self.compute_onion_secrets([&message]);
        self.verify_with_secrets(peer, message, &mut secrets)
    }

    /// Computes the key agreements of several messages together, which costs less than each by itself.
    pub fn compute_onion_secrets<'a>(&self, messages: impl IntoIterator<Item = &'a PeerMessage>) -> OnionSecrets {
        let keys = messages.into_iter().flat_map(list_peeled_routing).map(|routing| routing.onion.ephemeral_key());
        let keys = Vec::from_iter(keys);
        OnionSecrets(if keys.is_empty() { Vec::new() } else { self.keyring.decapsulate_batch(&keys) }.into_iter())
    }

    /// As [`Self::verify`], for each of the messages of `secrets` in turn.
    pub fn verify_with_secrets(
        &self,
        peer: NodeId,
        mut message: PeerMessage,
        OnionSecrets(secrets): &mut OnionSecrets,
    ) -> Result<VerifiedMessage, VerifyError> {
        let (keyring, network_id) = (&*self.keyring, &self.network_id);
        // A message that is refused also consumes its secrets.
        let secrets = Vec::from_iter(secrets.take(list_peeled_routing(&message).len()));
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
                let peel = |((add, routing), secret): ((&Add, &mut AddRouting), Option<_>)| {
                    let onion = routing.onion.peel_with_secret(&secret?, &add.htlc.lock.hash)?;
                    // This thread has the received packet in its cache, and can reuse the allocation.
                    routing.onion = onion.next_packet.clone();
                    Some(onion)
                };
                digest.onions =
                    std::iter::zip(&update.delta.adds, &mut update.routing).zip(secrets).map(peel).collect();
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

#[cfg(test)]
mod tests {
    use sablewire_proto::{
        HtlcId, Msat, PaymentHash, Side, Tick,
        channel::Channel,
        crypto::Keys,
        onion::{HopPayload, OnionPacket},
        proof::{HashLock, Htlc},
    };

    use super::*;

    /// The onion of each add names one of `next_scids`.
    fn build_update(codec: &MessageCodec, next_scids: &[u64]) -> Update {
        let (amount, upfront_fee) = (Msat(1), Msat(0));
        let lock = HashLock { hash: LockHash::plain(PaymentHash([1; 32])), expiry: Tick(9) };
        let build_add = |id| Add { htlc: Htlc { id: HtlcId(id), amount, lock }, upfront_fee };
        let build_routing = |&scid: &u64| {
            let payload = HopPayload::Forward {
                scid: Scid(scid),
                amount,
                expiry: lock.expiry,
                upfront_fee,
                voucher_id: Default::default(),
                flags: 0,
            };
            let hops = [(codec.keyring.onion_key(), payload)];
            let (onion, _) = OnionPacket::build(&*codec.keyring, &[scid as u8; 32], &lock.hash, &hops).unwrap();
            AddRouting { is_endorsed: false, headroom: [0; 4], onion }
        };
        let channel = Channel::new(Scid(1), Side::BOTH[0], [Msat(100); 2]);
        let delta = channel.build_delta(Vec::new(), (0..next_scids.len() as u64).map(build_add).collect());
        Update {
            delta,
            routing: next_scids.iter().map(build_routing).collect(),
            statements: Vec::new(),
            tags: Vec::new(),
        }
    }

    #[test]
    fn refused_message_does_not_shift_the_secrets_of_later_ones() {
        let keyring = Arc::new(Keys::from_seed(&[1; 32]));
        let (peer, codec) = (keyring.node_id(), MessageCodec::new(keyring, NodeId([2; 32])));
        let mut updates = [&[10][..], &[11, 12], &[13, 14], &[], &[15, 16]].map(|scids| build_update(&codec, scids));
        updates[2].routing.pop();
        let mut messages = updates.map(|update| PeerMessage::Update(Box::new(update)));
        [0, 2, 3, 4].into_iter().for_each(|index| codec.sign(&mut messages[index]));
        let mut secrets = codec.compute_onion_secrets(&messages);
        let get_next_scid = |onion: Option<PeeledOnion>| match onion?.payload {
            HopPayload::Forward { scid, .. } => Some(scid.0),
            _ => None,
        };
        let results = messages.map(|message| {
            let verified = codec.verify_with_secrets(peer, message, &mut secrets)?;
            Ok(Vec::from_iter(verified.digest.onions.into_iter().filter_map(get_next_scid)))
        });
        let errors = [VerifyError::InvalidSignature, VerifyError::InvalidUpdateSize].map(|error| Err(error(Scid(1))));
        let [invalid_signature, invalid_size] = errors;
        assert_eq!(results, [Ok(vec![10]), invalid_signature, invalid_size, Ok(vec![]), Ok(vec![15, 16])]);
    }
}
