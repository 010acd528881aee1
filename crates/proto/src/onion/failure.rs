//! Attributable failures.
//!
//! A hop does not know its distance from the failing node, so it adds one MAC for each possible distance. The MAC for
//! distance `d` covers the failure code and the MACs that the `d` downstream hops made for their own distances. The
//! sender therefore finds the first hop at which the packet is not authentic, and blames that hop and its predecessor.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::{HopSecret, MAX_HOP_COUNT, Purpose, apply_key_stream, is_mac_equal};
use crate::prepayment::{QUOTE_BYTES, Quote};

/// The code and any quote, followed by zeros that mark the layer of the failing node.
const MESSAGE_BYTES: usize = 16;
const MARKER_OFFSET: usize = 1 + QUOTE_BYTES;
const MAC_BYTES: usize = 4;
/// Row `r` holds the MACs of the hop `r` steps downstream, which needs `MAX_HOP_COUNT - r` distances.
const PACKET_BYTES: usize = compute_mac_offset(MAX_HOP_COUNT, 0);

/// The cause of a failure, as far as the failing node reveals it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum FailureCode {
    /// The outgoing channel lacks slots or liquidity, whichever peer sends the HTLC.
    ChannelCongested = 0,
    InsufficientBalance = 1,
    PeerUnavailable = 2,
    UnknownChannel = 3,
    NodeOverloaded = 4,
    /// The node is draining or has no recent ledger heartbeat.
    NodeUnavailable = 5,
    AmountOutOfRange = 6,
    FeeInsufficient = 7,
    ExpiryOutOfRange = 8,
    OnionReplayed = 9,
    /// The outgoing HTLC reached its expiry.
    Expired = 10,
    /// The receiver has no matching open invoice, or cancelled it.
    PaymentRejected = 11,
    /// Another HTLC has paid the invoice.
    InvoiceAlreadyPaid = 12,
    /// The receiver has lost data, and another HTLC may have paid the invoice.
    InvoiceOutcomeUnknown = 13,
    /// The receiver has accepted another HTLC for the invoice, whose result is still open, or has reserved it for
    /// another payer.
    InvoicePaymentPending = 14,
    /// The forwarder's incoming channel or peer is at a limit.
    IncomingChannelCongested = 15,
    /// The forwarder is closing its incoming channel.
    IncomingChannelClosing = 16,
    /// The receiver has granted the reservation that the HTLC requested. For any other HTLC it is a rejection.
    InvoiceReserved = 17,
    /// As `Expired`, and its payee had not acknowledged the add.
    ExpiredUnacknowledged = 18,
    /// The admission policy refused the HTLC for the outgoing channel, and may admit it from another incoming peer.
    PairCongested = 19,
    /// The HTLC has arrived too close to its claim deadline, or that follows its expiry.
    DeadlineTooSoon = 20,
    /// The receiver takes no claim deadline now, and would take the same HTLC without one.
    DeadlineRefused = 21,
    /// The outgoing channel is congested, and would take the HTLC on the terms of [`Failure::quote`].
    PrepaymentRequired = 22,
    /// The next node is stalled or slow, and the forwarder's onion layer has `AVOID_SLOW_PEER`.
    PeerSlow = 24,
    /// The other parts of the payment have not reached the receiver in time.
    PartsTimeout = 30,
}

impl FailureCode {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::ChannelCongested | Self::IncomingChannelCongested | Self::PairCongested => "channel_congested",
            Self::InsufficientBalance => "insufficient_balance",
            Self::PeerUnavailable | Self::PeerSlow => "peer_unavailable",
            Self::UnknownChannel | Self::IncomingChannelClosing => "unknown_channel",
            Self::NodeOverloaded => "node_overloaded",
            Self::NodeUnavailable => "node_unavailable",
            Self::AmountOutOfRange => "amount_out_of_range",
            Self::FeeInsufficient => "fee_insufficient",
            Self::ExpiryOutOfRange => "expiry_out_of_range",
            Self::DeadlineTooSoon => "deadline_too_soon",
            Self::DeadlineRefused => "deadline_refused",
            Self::PrepaymentRequired => "prepayment_required",
            Self::PartsTimeout => "parts_timeout",
            Self::OnionReplayed => "onion_replayed",
            Self::Expired | Self::ExpiredUnacknowledged => "expired",
            Self::PaymentRejected | Self::InvoiceReserved => "payment_rejected",
            Self::InvoiceAlreadyPaid => "invoice_already_paid",
            Self::InvoiceOutcomeUnknown => "invoice_outcome_unknown",
            Self::InvoicePaymentPending => "invoice_payment_pending",
        }
    }
}

/// A decrypted [`FailurePacket`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Failure {
    /// The index in the route of the hop whose payee reported `code`.
    pub hop_index: usize,
    /// `None` if the packet is corrupt; then the payer or the payee of hop `hop_index` is responsible.
    pub code: Option<FailureCode>,
    /// Present exactly with [`FailureCode::PrepaymentRequired`].
    pub quote: Option<Quote>,
}

impl Failure {
    /// Returns a failure without a quote.
    pub fn new(hop_index: usize, code: Option<FailureCode>) -> Self {
        Self { hop_index, code, quote: None }
    }
}

#[derive(Clone, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct FailurePacket(pub Box<[u8; PACKET_BYTES]>);

impl std::fmt::Debug for FailurePacket {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "FailurePacket({})", hex::encode(&self.0[..6]))
    }
}

impl FailurePacket {
    /// The packet of a node that has no [`HopSecret`], because the onion was invalid or was lost with its disk.
    /// It holds no valid code, because the next hop authenticates whatever it holds.
    pub fn unauthenticated() -> Self {
        Self(Box::new([u8::MAX; PACKET_BYTES]))
    }

    pub fn new(secret: &HopSecret, code: FailureCode) -> Self {
        Self::build_packet(secret, code, Quote::default())
    }

    /// Returns a failure with [`FailureCode::PrepaymentRequired`].
    pub fn from_quote(secret: &HopSecret, quote: Quote) -> Self {
        Self::build_packet(secret, FailureCode::PrepaymentRequired, quote)
    }

    fn build_packet(secret: &HopSecret, code: FailureCode, quote: Quote) -> Self {
        let mut packet = Self(Box::new([0; PACKET_BYTES]));
        packet.0[0] = code as u8;
        packet.0[1..MARKER_OFFSET].copy_from_slice(&quote.to_bytes());
        packet.add_layer(secret)
    }

    /// Authenticates and encrypts a downstream failure for the upstream peer.
    pub fn add_layer(mut self, secret: &HopSecret) -> Self {
        for row in (1..MAX_HOP_COUNT).rev() {
            self.move_row(row - 1, row);
        }
        for distance in 0..MAX_HOP_COUNT {
            let mac = self.compute_mac(secret, distance);
            self.0[compute_mac_offset(0, distance)..][..MAC_BYTES].copy_from_slice(&mac);
        }
        apply_key_stream(&mut self.0[..], &secret.derive_bytes::<PACKET_BYTES>(Purpose::FailureCipher, &[]));
        self
    }

    /// Decrypts the packet with the secrets of the attempt's hops, in route order.
    pub fn decrypt(mut self, secrets: &[HopSecret]) -> Failure {
        // The indices of the failing hop that are consistent with every MAC checked so far.
        let mut candidates: Vec<usize> = (0..secrets.len()).collect();
        for (hop_index, secret) in secrets.iter().enumerate() {
            apply_key_stream(&mut self.0[..], &secret.derive_bytes::<PACKET_BYTES>(Purpose::FailureCipher, &[]));
            candidates.retain(|candidate| {
                candidate.checked_sub(hop_index).is_some_and(|distance| {
                    is_mac_equal(self.get_mac(0, distance), &self.compute_mac(secret, distance))
                })
            });
            let Some(&nearest_candidate) = candidates.first() else {
                return Failure::new(hop_index, None);
            };
            if nearest_candidate == hop_index && self.0[MARKER_OFFSET..MESSAGE_BYTES].iter().all(|byte| *byte == 0) {
                let code = borsh::from_slice(&self.0[..1]).ok();
                let quote_bytes = self.0[1..].first_chunk().filter(|_| code == Some(FailureCode::PrepaymentRequired));
                return Failure { hop_index, code, quote: quote_bytes.copied().map(Quote::from_bytes) };
            }
            for row in 1..MAX_HOP_COUNT {
                self.move_row(row, row - 1);
            }
        }
        Failure::new(secrets.len().saturating_sub(1), None)
    }

    fn move_row(&mut self, source_row: usize, target_row: usize) {
        let start = compute_mac_offset(source_row, 0);
        let length = (MAX_HOP_COUNT - source_row.max(target_row)) * MAC_BYTES;
        self.0.copy_within(start..start + length, compute_mac_offset(target_row, 0));
    }

    fn get_mac(&self, row: usize, distance: usize) -> &[u8] {
        &self.0[compute_mac_offset(row, distance)..][..MAC_BYTES]
    }

    fn compute_mac(&self, secret: &HopSecret, distance: usize) -> [u8; MAC_BYTES] {
        let mut input = [0; MESSAGE_BYTES + MAX_HOP_COUNT * MAC_BYTES];
        input[..MESSAGE_BYTES].copy_from_slice(&self.0[..MESSAGE_BYTES]);
        for (row, target) in (1..=distance).zip(input[MESSAGE_BYTES..].chunks_mut(MAC_BYTES)) {
            target.copy_from_slice(self.get_mac(row, distance - row));
        }
        secret.derive_bytes(Purpose::FailureMac, &input[..MESSAGE_BYTES + distance * MAC_BYTES])
    }
}

const fn compute_mac_offset(row: usize, distance: usize) -> usize {
    MESSAGE_BYTES + (row * (2 * MAX_HOP_COUNT + 1 - row) / 2 + distance) * MAC_BYTES
}
