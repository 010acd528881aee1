//! Exponential decay from basic arithmetic only, so that every platform computes the same bits.

use borsh::{BorshDeserialize, BorshSerialize};

/// The time of a read or an update, and the rate of decay.
#[derive(Clone, Copy)]
pub(crate) struct Decay {
    pub now_ms: u64,
    pub half_life_ms: f64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct DecayingSum {
    value: f64,
    updated_at_ms: u64,
}

impl DecayingSum {
    /// A time before the last update counts as the time of that update.
    pub fn get_value(&self, decay: Decay) -> f64 {
        self.value * compute_decay_factor(decay.now_ms.saturating_sub(self.updated_at_ms) as f64 / decay.half_life_ms)
    }

    pub fn updated_at_ms(&self) -> u64 {
        self.updated_at_ms
    }

    pub fn update_value(&mut self, decay: Decay, update: impl FnOnce(f64) -> f64) {
        *self = Self { value: update(self.get_value(decay)), updated_at_ms: self.updated_at_ms.max(decay.now_ms) };
    }

    pub fn add_value(&mut self, decay: Decay, addend: f64) {
        self.update_value(decay, |value| value + addend);
    }

    /// Adds `other` at the time of the later update.
    pub fn merge_sum(&mut self, other: Self, half_life_ms: f64) {
        let decay = Decay { now_ms: self.updated_at_ms.max(other.updated_at_ms), half_life_ms };
        self.add_value(decay, other.get_value(decay));
    }

    /// Subtracts at most the current value, and returns what it subtracted.
    pub fn subtract_value(&mut self, decay: Decay, subtrahend: f64) -> f64 {
        let subtracted = subtrahend.min(self.get_value(decay));
        self.add_value(decay, -subtracted);
        subtracted
    }
}

/// Returns 2 to the power of `-half_life_count`, with a relative error below 1e-6.
fn compute_decay_factor(half_life_count: f64) -> f64 {
    let whole_count = half_life_count as u64;
    if whole_count > 1000 {
        return 0.0;
    }
    // The (3, 3) Padé approximant of the exponential function.
    let exponent = (half_life_count - whole_count as f64) * std::f64::consts::LN_2;
    let (even_terms, odd_terms) = (120.0 + 12.0 * exponent * exponent, exponent * (60.0 + exponent * exponent));
    (even_terms - odd_terms) / (even_terms + odd_terms) * f64::from_bits((1023 - whole_count) << 52)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decay_factor_follows_the_exponential_curve() {
        for half_life_count in [0.0, 1e-9, 0.3, 0.999, 1.0, 17.5] {
            assert!((compute_decay_factor(half_life_count) * half_life_count.exp2() - 1.0).abs() < 1e-6);
        }
        assert_eq!(compute_decay_factor(1e18), 0.0);
    }

    #[test]
    fn large_score_survives_an_early_read_and_a_backdated_update() {
        let build_decay = |now_ms| Decay { now_ms, half_life_ms: 1e9 };
        let mut sum = DecayingSum::default();
        sum.add_value(build_decay(0), 1e15);
        sum.add_value(build_decay(1000), 0.0);
        let value = sum.get_value(build_decay(1000));
        assert!((value - 1e15 * (-1e-6f64).exp2()).abs() < 10.0);
        sum.add_value(build_decay(990), 5.0);
        assert_eq!(sum.get_value(build_decay(1000)), value + 5.0);
    }
}
