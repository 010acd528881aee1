//! A payment and the limits that its route must respect.

use sablewire_proto::{MAX_EXPIRY_TICKS, Msat, NodeId, Scid, Timestamp, onion::MAX_HOP_COUNT};

use crate::route::HtlcTerms;

#[derive(Clone, Copy)]
pub struct RouteQuery<'a> {
    pub source: NodeId,
    pub target: NodeId,
    /// The amount that `target` receives.
    pub amount: Msat,
    /// What the payment's pending parts deliver besides, if `amount` replaces failed ones.
    pub pending_amount: Msat,
    pub now: Timestamp,
    /// The limit on the sum of all success fees and upfront fees.
    pub max_fee: Msat,
    /// How often `max_fee` and the first hop's balance must cover the upfront fees.
    pub upfront_fee_count: u64,
    pub max_hop_count: usize,
    /// The limit on each forwarder's `upfront_fee_ppm`.
    pub max_upfront_fee_ppm: u32,
    pub expiry: ExpiryLimits,
    pub excluded_channels: &'a [Scid],
    pub kind: AttemptKind,
    /// `get_spendable_balance` includes channels that it does not include in the other queries of `source`.
    pub has_extra_first_hops: bool,
    /// Returns what `source` can spend on one of its channels, or `None` if the channel is unusable.
    pub get_spendable_balance: &'a dyn Fn(Scid) -> Option<Msat>,
    /// Returns the round trip that `source` expects on one of its channels.
    pub get_round_trip_ms: &'a dyn Fn(Scid) -> u16,
}

/// Decides how a search treats the channels that have lacked the balance.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AttemptKind {
    /// A quote, or a payment's only attempt. It uses such a channel only if other routes cost far more.
    Single,
    /// The first of several attempts. It may probe whether such a channel has been refilled.
    First,
    /// A later attempt. It does not use a channel that has just lacked the balance.
    Retry,
}

/// All values count from the current tick.
#[derive(Clone, Copy, Debug)]
pub struct ExpiryLimits {
    /// The last hop's expiry. It is shortened, at most to `min_final_ticks`, if the route would exceed `max_ticks`.
    pub final_ticks: u64,
    pub min_final_ticks: u64,
    /// The limit on the first hop's expiry.
    pub max_ticks: u64,
}

/// A failed search returns the first limit, in this order, that no route meets together with all earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Limit {
    /// Every channel is enabled and not excluded, and its payee has announced itself.
    Connectivity,
    HopCount,
    /// The first hop's spendable balance covers the amount and all fees.
    Balance,
    /// Each HTLC is within its channel's `max_htlc_msat`, `max_in_flight_msat` and capacity.
    ChannelMaximum,
    ChannelMinimum,
    UpfrontFeeRate,
    Expiry,
    Fee,
}

impl Limit {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Connectivity => "connectivity",
            Self::HopCount => "hop_count",
            Self::Balance => "local_balance",
            Self::ChannelMaximum => "channel_maximum",
            Self::ChannelMinimum => "channel_minimum",
            Self::UpfrontFeeRate => "upfront_fee_rate",
            Self::Expiry => "expiry",
            Self::Fee => "fee",
        }
    }
}

impl RouteQuery<'_> {
    /// Returns whether other payments to `target` may share the path.
    pub(crate) fn is_cacheable(&self) -> bool {
        self.excluded_channels.is_empty() && self.kind != AttemptKind::Retry
    }

    /// Returns the fees of `htlc` that count against `max_fee`.
    pub fn compute_fee(&self, htlc: HtlcTerms) -> Msat {
        (htlc.amount - self.amount).saturating_add(Msat(htlc.upfront_fee.0.saturating_mul(self.upfront_fee_count)))
    }

    /// Returns the balance that the source needs to send `htlc`, with `upfront_fee_count` upfront fees.
    pub(crate) fn compute_required_balance(&self, htlc: HtlcTerms) -> Msat {
        self.amount.saturating_add(self.compute_fee(htlc))
    }

    /// Returns a query that has only the protocol's limits.
    pub fn new(source: NodeId, target: NodeId, amount: Msat) -> Self {
        Self {
            source,
            target,
            amount,
            pending_amount: Msat::ZERO,
            now: Timestamp(0),
            max_fee: Msat(u64::MAX),
            upfront_fee_count: 1,
            max_hop_count: MAX_HOP_COUNT,
            max_upfront_fee_ppm: u32::MAX,
            expiry: ExpiryLimits { final_ticks: 1, min_final_ticks: 1, max_ticks: MAX_EXPIRY_TICKS },
            excluded_channels: &[],
            kind: AttemptKind::Single,
            has_extra_first_hops: false,
            get_spendable_balance: &|_| Some(Msat(u64::MAX)),
            get_round_trip_ms: &|_| 0,
        }
    }
}
