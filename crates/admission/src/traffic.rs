//! What the settled payments of a peer, and of the node, usually look like.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    decay::{Decay, DecayingSum},
    demand::Demand,
    tuning::TUNING,
    types::Grant,
};

/// Precedes an encoded `Demand`. Version 0.1.0 stored the mean balance at that offset, as an `f64`. These bits are a
/// NaN, which Borsh never writes.
const DEMAND_TAG: u64 = u64::MAX;

/// Means over the payments that an outgoing peer has settled. An unusually slow payment has a low weight in them.
#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize)]
pub(crate) struct Traffic {
    payment_count: f64,
    pub mean_hold_ms: f64,
    pub mean_amount_msat: f64,
    mean_squared_amount: f64,
    #[borsh(serialize_with = "serialize_demand")]
    pub demand: Demand,
    recent_hold_ms: DecayingSum,
}

impl Traffic {
    fn compute_max_usual_hold_ms(&self) -> f64 {
        TUNING.hold_tolerance_ms + TUNING.usual_hold_factor * self.mean_hold_ms
    }

    /// Returns 1 for a usual hold, and less in inverse proportion to a longer one.
    pub fn compute_promptness(&self, hold_ms: f64) -> f64 {
        (self.compute_max_usual_hold_ms() / hold_ms).min(1.0)
    }

    /// Returns the mean amount weighted by amount, which tiny payments cannot lower.
    pub fn compute_large_amount_msat(&self) -> f64 {
        self.mean_squared_amount / self.mean_amount_msat.max(1.0)
    }

    /// Returns the mean number of these payments that were recently pending, by Little's law.
    pub fn compute_concurrency(&self, now_ms: u64) -> f64 {
        let decay = Decay { now_ms, half_life_ms: TUNING.concurrency_half_life_ms };
        self.recent_hold_ms.get_value(decay) * std::f64::consts::LN_2 / TUNING.concurrency_half_life_ms
    }

    /// `significance` is below 1 for a tiny amount. It scales the payment's effect on the mean hold, and
    /// that of an unusually slow payment on the concurrency. Otherwise tiny payments could make any hold and any load usual.
    pub fn record_payment(&mut self, grant: &Grant, significance: f64, hold_ms: f64, now_ms: u64) {
        let promptness = self.compute_promptness(hold_ms);
        let (weight, amount_msat) = (promptness * promptness, grant.amount_msat as f64);
        self.payment_count = (self.payment_count + weight).min(TUNING.window_payment_count);
        for (mean, sample, weight) in [
            (&mut self.mean_hold_ms, hold_ms, weight * significance),
            (&mut self.mean_amount_msat, amount_msat, weight),
            (&mut self.mean_squared_amount, amount_msat * amount_msat, weight),
        ] {
            *mean += (sample - *mean) * weight / self.payment_count;
        }
        let weight = if promptness < 1.0 { weight * significance } else { 1.0 };
        self.recent_hold_ms
            .add_value(Decay { now_ms, half_life_ms: TUNING.concurrency_half_life_ms }, weight * hold_ms);
    }

    pub fn merge_traffic(&mut self, other: Self, half_life_ms: f64) {
        let payment_count = self.payment_count + other.payment_count;
        let weight = other.payment_count / payment_count.max(f64::MIN_POSITIVE);
        self.payment_count = payment_count.min(TUNING.window_payment_count);
        self.mean_hold_ms += weight * (other.mean_hold_ms - self.mean_hold_ms);
        self.mean_amount_msat += weight * (other.mean_amount_msat - self.mean_amount_msat);
        self.mean_squared_amount += weight * (other.mean_squared_amount - self.mean_squared_amount);
        self.demand.merge_demand(other.demand, half_life_ms);
        self.recent_hold_ms.merge_sum(other.recent_hold_ms, TUNING.concurrency_half_life_ms);
    }
}

fn serialize_demand(demand: &Demand, writer: &mut impl io::Write) -> io::Result<()> {
    (DEMAND_TAG, demand).serialize(writer)
}

impl BorshDeserialize for Traffic {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (payment_count, mean_hold_ms, mean_amount_msat, mean_squared_amount, tag) =
            BorshDeserialize::deserialize_reader(reader)?;
        let mut demand = if tag == DEMAND_TAG { Demand::deserialize_reader(reader)? } else { Demand::default() };
        let recent_hold_ms = DecayingSum::deserialize_reader(reader)?;
        if tag != DEMAND_TAG {
            // The means give an upgraded node a demand, as if all payments had settled with the last one.
            let decay = Decay { now_ms: recent_hold_ms.updated_at_ms(), half_life_ms: f64::INFINITY };
            demand.record_payments(payment_count, mean_amount_msat, f64::from_bits(tag), decay);
        }
        Ok(Self { payment_count, mean_hold_ms, mean_amount_msat, mean_squared_amount, demand, recent_hold_ms })
    }
}

/// The geometric mean of the amounts that the node has forwarded, each with its own weight.
#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct TypicalAmount {
    weight_sum: DecayingSum,
    /// The bits of a positive float are a piecewise linear logarithm, and equal on every platform.
    logarithm_sum: DecayingSum,
}

impl TypicalAmount {
    /// Returns 0 before the first payment.
    pub fn get_amount_msat(&self, decay: Decay) -> u64 {
        self.decode_mean(self.weight_sum.get_value(decay), decay) as u64
    }

    /// Returns how much the payment counts, from 0 to 1.
    pub fn compute_weight(&self, amount_msat: u64, decay: Decay) -> f64 {
        let weight_sum = self.weight_sum.get_value(decay);
        if weight_sum < TUNING.initial_payment_count {
            return 1.0;
        }
        (f64::from(amount_msat.max(1) as f32 / self.decode_mean(weight_sum, decay)) / TUNING.full_weight_share).min(1.0)
    }

    fn decode_mean(&self, weight_sum: f64, decay: Decay) -> f32 {
        f32::from_bits((self.logarithm_sum.get_value(decay) / weight_sum) as u32)
    }

    /// Returns the payment's weight.
    pub fn record_payment(&mut self, amount_msat: u64, decay: Decay) -> f64 {
        let (weight, amount_msat) = (self.compute_weight(amount_msat, decay), amount_msat.max(1) as f32);
        self.weight_sum.add_value(decay, weight);
        self.logarithm_sum.add_value(decay, weight * f64::from(amount_msat.to_bits()));
        weight
    }
}
