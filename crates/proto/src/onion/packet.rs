//! The forward packet. It has Sphinx's layout, but each layer carries the next hop's own ephemeral key instead of
//! blinding one key, so that peeling takes one scalar multiplication instead of two.

use std::{io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};

use super::{HopSecret, MAX_HOP_COUNT, Purpose, apply_key_stream, is_mac_equal};
use crate::{
    AttemptSecret, LockHash, Msat, OnionKey, PaymentHash, PaymentSecret, Scid, Tick,
    crypto::{Keyring, SharedSecret},
    lock::{PaymentId, Reservation},
    prepayment::VoucherId,
};

const KEY_BYTES: usize = 32;
const MAC_BYTES: usize = 16;
const HEADER_BYTES: usize = KEY_BYTES + MAC_BYTES;
const PAYLOAD_BYTES: usize = 33;
const SHORT_AMOUNT_BYTES: usize = 7;
const SHORT_TICK_BYTES: usize = 5;
const VOUCHER_ID_BYTES: usize = 3;
/// A forwarder's payload and the next hop's header, or the receiver's payload.
const LAYER_BYTES: usize = PAYLOAD_BYTES + HEADER_BYTES;
const BODY_BYTES: usize = LAYER_BYTES * MAX_HOP_COUNT;
const PACKET_BYTES: usize = HEADER_BYTES + BODY_BYTES;
const STREAM_BYTES: usize = BODY_BYTES + LAYER_BYTES;

/// The sender's instruction to one hop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum HopPayload {
    /// The fields of the outgoing add.
    Forward {
        scid: Scid,
        amount: Msat,
        /// Saturates at 40 bits.
        #[borsh(serialize_with = "write_short_tick", deserialize_with = "read_short_tick")]
        expiry: Tick,
        /// The prepayment of an earlier attempt that this one deducts.
        #[borsh(serialize_with = "write_voucher_id", deserialize_with = "read_voucher_id")]
        voucher_id: VoucherId,
        /// At most `MAX_AMOUNT`.
        #[borsh(serialize_with = "write_short_amount", deserialize_with = "read_short_amount")]
        upfront_fee: Msat,
        /// [`Self::AVOID_SLOW_PEER`]. Other bits are sent as 0, and ignored.
        flags: u8,
    } = 0,
    Receive {
        amount: Msat,
        expiry: Tick,
        payment_secret: PaymentSecret,
        payment_hash: PaymentHash,
        /// Meaningless for a plain lock.
        attempt_secret: AttemptSecret,
    } = 1,
    /// Requests `reservation`. The HTLC has an attempt lock whose secret nobody receives, so it always fails.
    Reserve { payment_secret: PaymentSecret, payment_hash: PaymentHash, reservation: Reservation } = 2,
    /// Replaces `Receive` for a lock with a claim deadline, which no expiry may precede.
    ReceiveByDeadline {
        payment_secret: PaymentSecret,
        payment_hash: PaymentHash,
        attempt_secret: AttemptSecret,
        /// Of all parts together, if the lock is that of a part. At most `MAX_AMOUNT`.
        #[borsh(serialize_with = "write_short_amount", deserialize_with = "read_short_amount")]
        amount: Msat,
        payment_id: PaymentId,
        /// [`Self::DEADLINE_IS_EXPIRY`]. Other bits are sent as 0, and ignored.
        flags: u8,
    } = 3,
}

impl HopPayload {
    /// The sender would rather try another route than wait for a next node that is stalled or slow.
    pub const AVOID_SLOW_PEER: u8 = 1;
    /// One route would have had no claim deadline, so that of these parts is the expiry of their last hop.
    pub const DEADLINE_IS_EXPIRY: u8 = 1;

    /// Returns the hash and the secret of the invoice that a last hop names.
    pub fn find_invoice(&self) -> Option<(PaymentHash, PaymentSecret)> {
        match *self {
            Self::Forward { .. } => None,
            Self::Receive { payment_hash, payment_secret, .. }
            | Self::Reserve { payment_hash, payment_secret, .. }
            | Self::ReceiveByDeadline { payment_hash, payment_secret, .. } => Some((payment_hash, payment_secret)),
        }
    }
}

fn write_short_amount(amount: &Msat, writer: &mut impl io::Write) -> io::Result<()> {
    writer.write_all(&amount.0.to_le_bytes()[..SHORT_AMOUNT_BYTES])
}

fn read_short_amount(reader: &mut impl io::Read) -> io::Result<Msat> {
    read_short_integer(reader, SHORT_AMOUNT_BYTES).map(Msat)
}

fn write_short_tick(tick: &Tick, writer: &mut impl io::Write) -> io::Result<()> {
    writer.write_all(&tick.0.min((1 << (8 * SHORT_TICK_BYTES)) - 1).to_le_bytes()[..SHORT_TICK_BYTES])
}

fn read_short_tick(reader: &mut impl io::Read) -> io::Result<Tick> {
    read_short_integer(reader, SHORT_TICK_BYTES).map(Tick)
}

fn write_voucher_id(id: &VoucherId, writer: &mut impl io::Write) -> io::Result<()> {
    writer.write_all(&id.0.to_le_bytes()[..VOUCHER_ID_BYTES])
}

fn read_voucher_id(reader: &mut impl io::Read) -> io::Result<VoucherId> {
    read_short_integer(reader, VOUCHER_ID_BYTES).map(|id| VoucherId(id as u32))
}

fn read_short_integer(reader: &mut impl io::Read, byte_count: usize) -> io::Result<u64> {
    let mut bytes = [0; 8];
    reader.read_exact(&mut bytes[..byte_count])?;
    Ok(u64::from_le_bytes(bytes))
}

/// An ephemeral key, a MAC of the body, and the encrypted body.
#[derive(Clone, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct OnionPacket(pub Arc<[u8; PACKET_BYTES]>);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PeeledOnion {
    pub secret: HopSecret,
    pub payload: HopPayload,
    /// Meaningless unless `payload` is [`HopPayload::Forward`].
    pub next_packet: OnionPacket,
}

/// The arguments of [`OnionPacket::build`].
pub struct OnionRequest<'a> {
    pub entropy: &'a [u8; 32],
    pub lock_hash: &'a LockHash,
    pub hops: &'a [(OnionKey, HopPayload)],
}

pub type BuildResult = Result<(OnionPacket, Vec<HopSecret>), usize>;

impl std::fmt::Debug for OnionPacket {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "OnionPacket({})", hex::encode(&self.0[..6]))
    }
}

impl OnionPacket {
    /// Builds the packet for 1 to `MAX_HOP_COUNT` hops from fresh, secret `entropy`, and returns it with each hop's
    /// secret. The error is the index of a hop whose onion key is invalid.
    pub fn build(
        keyring: &dyn Keyring,
        entropy: &[u8; 32],
        lock_hash: &LockHash,
        hops: &[(OnionKey, HopPayload)],
    ) -> BuildResult {
        Self::build_batch(keyring, &[OnionRequest { entropy, lock_hash, hops }]).remove(0)
    }

    /// [`Self::build`] for each request, with one batch of key agreements.
    pub fn build_batch(keyring: &dyn Keyring, requests: &[OnionRequest]) -> Vec<BuildResult> {
        let (mut key_requests, mut random_streams) = (Vec::new(), Vec::with_capacity(requests.len()));
        for OnionRequest { entropy, hops, .. } in requests {
            assert!((1..=MAX_HOP_COUNT).contains(&hops.len()), "hop count {} is out of range", hops.len());
            let mut random_stream = blake3::Hasher::new_keyed(entropy).finalize_xof();
            let mut key_entropies = [[0; 32]; MAX_HOP_COUNT];
            random_stream.fill(key_entropies[..hops.len()].as_flattened_mut());
            key_requests.extend(key_entropies.into_iter().zip(hops.iter().map(|(onion_key, _)| *onion_key)));
            random_streams.push(random_stream);
        }
        let all_keys = keyring.encapsulate_batch(&key_requests);
        let mut remaining_keys = &all_keys[..];
        let assemble = |(request, random_stream): (&OnionRequest, _)| {
            let keys = remaining_keys.split_off(..request.hops.len()).expect("each hop has a result");
            Self::assemble_layers(request, keys, random_stream)
        };
        requests.iter().zip(random_streams).map(assemble).collect()
    }

    fn assemble_layers(
        &OnionRequest { lock_hash, hops, .. }: &OnionRequest,
        hop_keys: &[Option<(OnionKey, SharedSecret)>],
        mut random_stream: blake3::OutputReader,
    ) -> BuildResult {
        let mut layers = Vec::with_capacity(hops.len());
        for (hop_index, keys) in hop_keys.iter().enumerate() {
            let (ephemeral_key, shared_secret) = keys.ok_or(hop_index)?;
            let secret = derive_hop_secret(&shared_secret, &ephemeral_key, lock_hash);
            layers.push((ephemeral_key, secret, secret.derive_bytes::<STREAM_BYTES>(Purpose::PacketCipher, &[])));
        }

        // The bytes that the forwarders append, as the receiver sees them.
        let mut filler = Vec::with_capacity(BODY_BYTES);
        for (_, _, key_stream) in &layers[..hops.len() - 1] {
            let filler_length = filler.len() + LAYER_BYTES;
            filler.resize(filler_length, 0);
            apply_key_stream(&mut filler, &key_stream[STREAM_BYTES - filler_length..]);
        }

        // Random padding hides the route length from the receiver.
        let mut packet = [0; PACKET_BYTES];
        random_stream.fill(&mut packet[..]);
        for ((_, payload), (ephemeral_key, secret, key_stream)) in hops.iter().zip(&layers).rev() {
            packet.copy_within(..BODY_BYTES - PAYLOAD_BYTES, LAYER_BYTES);
            let (header, body) = packet.split_at_mut(HEADER_BYTES);
            payload.serialize(&mut &mut body[..LAYER_BYTES]).expect("a HopPayload fits in LAYER_BYTES");
            apply_key_stream(body, key_stream);
            body[BODY_BYTES - filler.len()..].copy_from_slice(&filler);
            filler.clear();
            header[..KEY_BYTES].copy_from_slice(&ephemeral_key.0);
            header[KEY_BYTES..].copy_from_slice(&secret.derive_bytes::<MAC_BYTES>(Purpose::PacketMac, body));
        }
        Ok((Self(Arc::new(packet)), layers.iter().map(|(_, secret, _)| *secret).collect()))
    }

    /// Decrypts this node's layer. Returns `None` unless the packet was built for this node and `lock_hash`.
    pub fn peel(&self, keyring: &dyn Keyring, lock_hash: &LockHash) -> Option<PeeledOnion> {
        self.peel_with_secret(&keyring.decapsulate(&self.ephemeral_key())?, lock_hash)
    }

    pub fn ephemeral_key(&self) -> OnionKey {
        OnionKey(*self.0.first_chunk().expect("a packet starts with a key"))
    }

    /// As [`Self::peel`], for a caller that has decapsulated [`Self::ephemeral_key`].
    pub fn peel_with_secret(&self, shared_secret: &SharedSecret, lock_hash: &LockHash) -> Option<PeeledOnion> {
        let (mac, body) = self.0[KEY_BYTES..].split_at(MAC_BYTES);
        let secret = derive_hop_secret(shared_secret, &self.ephemeral_key(), lock_hash);
        if !is_mac_equal(mac, &secret.derive_bytes::<MAC_BYTES>(Purpose::PacketMac, body)) {
            return None;
        }
        let mut plaintext = secret.derive_bytes::<STREAM_BYTES>(Purpose::PacketCipher, &[]);
        apply_key_stream(&mut plaintext, body);

        Some(PeeledOnion {
            secret,
            payload: HopPayload::deserialize(&mut &plaintext[..LAYER_BYTES]).ok()?,
            next_packet: Self(Arc::new(*plaintext.last_chunk()?)),
        })
    }
}

/// Binds the secret to the exact key bytes and the lock, so that a change to either invalidates the MAC.
fn derive_hop_secret(shared_secret: &SharedSecret, ephemeral_key: &OnionKey, lock_hash: &LockHash) -> HopSecret {
    let mut hasher = blake3::Hasher::new_derive_key("sablewire 1 onion hop secret");
    HopSecret(hasher.update(shared_secret).update(&ephemeral_key.0).update(&lock_hash.0).finalize().into())
}
