//! When a payment may try a channel again that has lacked the balance, although another route exists.

use sablewire_proto::{Msat, Timestamp};

/// A sender earns one probe in this time, and one in this many first attempts.
const PROBE_INTERVAL_MS: f32 = 5000.0;
const ATTEMPTS_PER_PROBE: f32 = 64.0;
const MAX_PROBE_COUNT: f32 = 2.0;
/// A probe that saves no hop must save this much, and this many times its own upfront fee.
const MIN_SAVING: Msat = Msat(100);
const MIN_SAVING_FACTOR: u64 = 10;

/// A token bucket, which bounds the attempts that probes waste.
#[derive(Default)]
pub(crate) struct ProbeBudget {
    probe_count: f32,
    updated_at: Timestamp,
}

impl ProbeBudget {
    /// Counts a first attempt, and returns whether it may be a probe.
    pub fn count_attempt(&mut self, now: Timestamp) -> bool {
        let earned_count = now.ms_since(self.updated_at) as f32 / PROBE_INTERVAL_MS + 1.0 / ATTEMPTS_PER_PROBE;
        *self = Self { probe_count: (self.probe_count + earned_count).min(MAX_PROBE_COUNT), updated_at: now };
        self.has_probe()
    }

    pub fn has_probe(&self) -> bool {
        self.probe_count >= 1.0
    }

    pub fn spend_probe(&mut self) {
        self.probe_count -= 1.0;
    }
}

/// Returns whether a route that saves `saving` in fees justifies the risk of its `upfront_fee`.
pub(crate) fn justifies_probe(saving: Msat, upfront_fee: Msat) -> bool {
    saving >= MIN_SAVING && saving.0 / MIN_SAVING_FACTOR >= upfront_fee.0
}
