//! What the pending HTLCs hold. It is rebuilt from their grants after a restart.

use foldhash::HashMap;

use crate::{
    pending::PendingHtlcs,
    tuning::TUNING,
    types::{Bucket, Charge, Grant, Pair},
    usage::{Change, Usage},
};

/// The sums over a set of pending HTLCs.
#[derive(Clone, Copy, Default)]
pub(crate) struct Exposure {
    /// Indexed by `Bucket`.
    pub buckets: [Usage; 3],
    /// The same HTLCs, with only the slots and the parts of the amounts that lie in the reserve.
    pub reserve_buckets: [Usage; 3],
    pub endorsed_count: f64,
    pub endorsed_fees_msat: f64,
    pub own_payment_count: f64,
    /// The long HTLCs, those of them with a slot in the reserve, and those that also have a rank for the protected share.
    pub long_count: f64,
    pub priced_long_count: f64,
    pub protected_long_count: f64,
    pub locked_credit: f64,
    pub allowance_cost: f64,
    /// Locked collateral, or the in-flight risk of a BOLT policy.
    pub locked_msat: f64,
}

impl Exposure {
    pub fn sum_usage(&self) -> Usage {
        self.buckets[0] + self.buckets[1] + self.buckets[2]
    }

    /// Returns the usage of the reserve.
    pub fn sum_priced_usage(&self) -> Usage {
        self.reserve_buckets[1] + self.reserve_buckets[2]
    }

    fn apply_change(&mut self, change: Change, grant: &Grant) {
        let sign = if change == Change::Occupy { 1.0 } else { -1.0 };
        self.buckets[grant.bucket as usize].apply_change(change, Usage::from_amount(grant.amount_msat));
        let reserve_usage =
            Usage { htlc_count: (!grant.excess.is_liquidity_only).into(), amount_msat: grant.excess.reserve_msat };
        self.reserve_buckets[grant.bucket as usize].apply_change(change, reserve_usage);
        let (allowance_cost, locked_msat) = match grant.charge {
            Charge::None | Charge::Observed(_) => (0.0, 0.0),
            Charge::Allowance { cost } => (cost, 0.0),
            Charge::Collateral { locked_msat, .. } => (0.0, locked_msat),
            Charge::Bolt1071 { risk_msat } | Charge::Bolt1280 { risk_msat, .. } => (0.0, risk_msat),
        };
        self.allowance_cost += sign * f64::from(allowance_cost);
        self.locked_msat += sign * f64::from(locked_msat);
        self.locked_credit += sign * grant.excess.credit_lock.map_or(0.0, |lock| f64::from(lock.amount));
        if grant.excess.is_long {
            self.long_count += sign;
            let is_in_reserve = grant.bucket != Bucket::General && !grant.excess.is_liquidity_only;
            let is_protected = is_in_reserve && f64::from(grant.get_slot_rank()) <= TUNING.max_protected_rank;
            self.priced_long_count += sign * f64::from(is_in_reserve);
            self.protected_long_count += sign * f64::from(is_protected);
        }
        if grant.incoming_channel_id.is_none() {
            self.own_payment_count += sign;
        }
        if grant.is_endorsed {
            self.endorsed_count += sign;
            self.endorsed_fees_msat += sign * f64::from(grant.fee_msat);
        }
    }
}

/// Holds an entry only while it has pending HTLCs, so rounding errors end with the last of them.
#[derive(Default)]
pub(crate) struct ExposureMap<K>(pub HashMap<K, Exposure>);

impl<K: Copy + Eq + std::hash::Hash> ExposureMap<K> {
    pub fn get_exposure(&self, key: K) -> Exposure {
        self.0.get(&key).copied().unwrap_or_default()
    }

    fn apply_change(&mut self, key: K, change: Change, grant: &Grant) {
        let exposure = self.0.entry(key).or_default();
        exposure.apply_change(change, grant);
        if exposure.sum_usage().htlc_count == 0 {
            self.0.remove(&key);
        }
    }
}

#[derive(Default)]
pub(crate) struct Occupancy {
    /// By account id.
    pub incoming: ExposureMap<u64>,
    /// By channel id.
    pub outgoing: ExposureMap<u64>,
    pub pairs: ExposureMap<Pair>,
    /// Has the same keys as `pairs`.
    pending_htlcs: HashMap<Pair, Box<PendingHtlcs>>,
}

impl Occupancy {
    pub fn apply_change(&mut self, change: Change, grant: &Grant, pair: Option<Pair>) {
        self.outgoing.apply_change(grant.outgoing_channel_id, change, grant);
        if let Some(pair) = pair {
            self.incoming.apply_change(pair.0, change, grant);
            self.pairs.apply_change(pair, change, grant);
            if self.pairs.0.contains_key(&pair) {
                let pending = self.pending_htlcs.entry(pair).or_insert_with(|| Box::new(PendingHtlcs::EMPTY));
                pending.apply_change(change, grant);
            } else {
                self.pending_htlcs.remove(&pair);
            }
        }
    }

    pub fn get_pending_htlcs(&self, pair: Pair) -> &PendingHtlcs {
        self.pending_htlcs.get(&pair).map_or(&PendingHtlcs::EMPTY, |pending| pending)
    }

    /// `find_served_time` returns the time of the fulfill unless it is tiny. It is called only while the pair has other HTLCs.
    pub fn record_fulfill(&mut self, pair: Pair, find_served_time: impl FnOnce() -> Option<u64>) {
        if let Some(pending) = self.pending_htlcs.get_mut(&pair) {
            pending.record_fulfill();
            pending.served_at_ms = find_served_time().or(pending.served_at_ms);
        }
    }
}
