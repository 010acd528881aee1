//! Decides which HTLCs a routing node forwards, from upfront fees and local reputation.

mod types;

pub use types::*;

/// One node's admission state.
pub struct Admission {
    config: AdmissionConfig,
    reputation: Reputation,
}

impl Admission {
    pub fn new(config: AdmissionConfig, reputation: Reputation) -> Self {
        Self { config, reputation }
    }

    /// The state to store in a snapshot. Occupancy is not part of it: call `occupy` again for each pending grant.
    pub fn reputation(&self) -> &Reputation {
        &self.reputation
    }

    /// Decides on `request` without changing any state.
    pub fn evaluate(&self, request: &Request) -> Result<Grant, Refusal> {
        Ok(Grant {
            is_endorsed: request.is_endorsed && self.config.policy != PolicyKind::None,
            headroom: request.headroom,
            bucket: Bucket::General,
        })
    }

    /// Counts a granted HTLC as pending.
    pub fn occupy(&mut self, _grant: &Grant) {}

    /// Ends a pending HTLC, exactly once for each `occupy`. Deterministic, so that a log replay repeats it.
    pub fn resolve(&mut self, _grant: &Grant, _resolution: &Resolution) {}

    /// Reports that the incoming peer paid, or failed to pay, an HTLC that was resolved as fulfilled.
    pub fn record_settlement(&mut self, _grant: &Grant, _settlement: &Settlement) {}
}
