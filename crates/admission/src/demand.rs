//! Estimates the liquidity that a channel's customers need while an HTLC is pending.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    decay::{Decay, DecayingSum},
    tuning::TUNING,
};

/// The HTLCs that an outgoing peer has fulfilled, however slowly. The node's own payments count.
#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Demand {
    payment_count: DecayingSum,
    volume_msat: DecayingSum,
    /// Weighted by amount, so that tiny payments cannot move it.
    mean_fulfilled_at_ms: f64,
}

impl Demand {
    /// Records `payment_count` payments of `amount_msat` each, out of a balance of `balance_msat`.
    pub fn record_payments(&mut self, payment_count: f64, amount_msat: f64, balance_msat: f64, decay: Decay) {
        let volume_msat = payment_count * amount_msat.min(TUNING.max_payment_share * balance_msat);
        self.payment_count.add_value(decay, payment_count);
        self.volume_msat.add_value(decay, volume_msat);
        let weight = volume_msat / self.volume_msat.get_value(decay).max(f64::MIN_POSITIVE);
        self.mean_fulfilled_at_ms += weight * (decay.now_ms as f64 - self.mean_fulfilled_at_ms);
    }

    pub fn merge_demand(&mut self, other: Self, half_life_ms: f64) {
        self.payment_count.merge_sum(other.payment_count, half_life_ms);
        self.volume_msat.merge_sum(other.volume_msat, half_life_ms);
        let decay = Decay { now_ms: self.volume_msat.updated_at_ms(), half_life_ms };
        let weight = other.volume_msat.get_value(decay) / self.volume_msat.get_value(decay).max(f64::MIN_POSITIVE);
        self.mean_fulfilled_at_ms += weight * (other.mean_fulfilled_at_ms - self.mean_fulfilled_at_ms);
    }

    /// Returns the part of the estimate that does not depend on the rate.
    pub fn estimate_min_volume_msat(&self, decay: Decay) -> f64 {
        self.volume_msat.get_value(decay)
            / (self.payment_count.get_value(decay) / TUNING.min_demand_payment_count).max(1.0)
    }

    /// Returns an upper estimate of what the customers pay within `duration_ms`. It is 0 without a past payment.
    pub fn estimate_volume_msat(&self, duration_ms: f64, decay: Decay) -> f64 {
        // A few recent payments do not establish a rate, so n payments are extrapolated to at most n windows.
        let window_count = (duration_ms / self.compute_window_ms(decay)).min(self.payment_count.get_value(decay));
        self.estimate_min_volume_msat(decay)
            + TUNING.demand_safety_factor * window_count * self.volume_msat.get_value(decay)
    }

    /// Returns the volume that is expected within `duration_ms`, without a safety factor. It is 0 up to
    /// `min_demand_payment_count` past payments.
    pub fn estimate_regular_volume_msat(&self, duration_ms: f64, decay: Decay) -> f64 {
        let max_window_count = (self.payment_count.get_value(decay) - TUNING.min_demand_payment_count).max(0.0);
        (duration_ms / self.compute_window_ms(decay)).min(max_window_count) * self.volume_msat.get_value(decay)
    }

    /// Returns the number and the volume of the payments in a second.
    pub fn estimate_rates(&self, decay: Decay) -> [f64; 2] {
        [self.payment_count, self.volume_msat].map(|sum| 1000.0 * sum.get_value(decay) / self.compute_window_ms(decay))
    }

    /// At a constant rate, the sums cover twice the payments' mean age, and at most the decay's time constant.
    fn compute_window_ms(&self, decay: Decay) -> f64 {
        let mean_age_ms = (decay.now_ms as f64 - self.mean_fulfilled_at_ms).max(1.0);
        (2.0 * mean_age_ms).min(decay.half_life_ms / std::f64::consts::LN_2)
    }
}
