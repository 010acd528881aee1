//! Owns a node's admission state, and dispatches each call to the configured policy.

use crate::{
    bolt::{
        accountability::{self, GeneralSlots},
        endorsement,
    },
    config::{AdmissionConfig, PolicyKind},
    context::Context,
    decay::Decay,
    headroom,
    occupancy::Occupancy,
    refusal::Refusal,
    reputation::Reputation,
    types::{Charge, Grant, Pair, Request, Resolution, Settlement},
    usage::Change,
    views::{self, BucketUsage, PeerReputation},
};

/// One node's admission state.
pub struct Admission {
    config: AdmissionConfig,
    reputation: Reputation,
    occupancy: Occupancy,
    general_slots: GeneralSlots,
}

impl Admission {
    pub fn new(config: AdmissionConfig, reputation: Reputation) -> Self {
        Self { config, reputation, occupancy: Occupancy::default(), general_slots: GeneralSlots::default() }
    }

    pub fn config(&self) -> &AdmissionConfig {
        &self.config
    }

    /// The state to store in a snapshot. Occupancy is not part of it: call `occupy` again for each pending grant.
    pub fn reputation(&self) -> &Reputation {
        &self.reputation
    }

    /// Decides on `request` without changing any state. The node's own payments are always granted.
    pub fn evaluate(&self, request: &Request) -> Result<Grant, Refusal> {
        let (context, grant) = (self.build_context(), Grant::from_request(request));
        let Some(incoming) = request.incoming else {
            let is_priced = self.config.policy == PolicyKind::Headroom && !self.config.observe_only;
            return Ok(if is_priced { headroom::grant_own_payment(context, request, grant) } else { grant });
        };
        let pair = (incoming.channel_id, request.outgoing.channel_id);
        let decision = match self.config.policy {
            PolicyKind::None | PolicyKind::UpfrontOnly => Ok(grant),
            PolicyKind::Headroom => headroom::evaluate_forward(context, request, pair, grant),
            PolicyKind::Bolt1071 => endorsement::evaluate_forward(context, request, pair, grant),
            PolicyKind::Bolt1280 => {
                accountability::evaluate_forward(context, &self.general_slots, request, pair, grant)
            }
        };
        if !self.config.observe_only {
            return decision;
        }
        Ok(match decision {
            Ok(grant) => Grant { is_endorsed: request.is_endorsed, headroom: request.headroom, ..grant },
            Err(refusal) => Grant { charge: Charge::Observed(refusal), ..Grant::from_request(request) },
        })
    }

    /// Counts a granted HTLC as pending.
    pub fn occupy(&mut self, grant: &Grant) {
        self.apply_change(Change::Occupy, grant);
    }

    /// Ends a pending HTLC, exactly once for each `occupy`. Deterministic, so that a log replay repeats it.
    pub fn resolve(&mut self, grant: &Grant, resolution: &Resolution) {
        self.apply_change(Change::Release, grant);
        let decay = self.config.build_decay(resolution.now_ms, grant.tick_ms);
        if resolution.is_fulfilled && self.config.policy == PolicyKind::Headroom {
            headroom::record_demand(&mut self.reputation, grant, decay);
        }
        if let Some(incoming_id) = grant.incoming_channel_id {
            self.resolve_forward(grant, (incoming_id, grant.outgoing_channel_id), resolution, decay);
        }
        self.reputation.prune_scores(decay);
    }

    fn resolve_forward(&mut self, grant: &Grant, pair: Pair, resolution: &Resolution, decay: Decay) {
        self.reputation.tick_ms = grant.tick_ms;
        self.reputation.observed_refusal_count += u64::from(grant.observed_refusal().is_some());
        let Self { config, reputation, occupancy, .. } = self;
        match config.policy {
            PolicyKind::None | PolicyKind::UpfrontOnly => {}
            PolicyKind::Headroom => {
                if resolution.is_fulfilled {
                    occupancy.record_fulfill(pair);
                }
                headroom::record_resolution(config, reputation, grant, pair, resolution, decay);
            }
            PolicyKind::Bolt1071 => endorsement::record_resolution(config, reputation, grant, pair, resolution, decay),
            PolicyKind::Bolt1280 => {
                accountability::record_resolution(config, reputation, grant, pair, resolution, decay)
            }
        }
    }

    /// Reports that the incoming peer paid, or failed to pay, an HTLC that was resolved as fulfilled.
    pub fn record_settlement(&mut self, grant: &Grant, settlement: &Settlement) {
        if let (PolicyKind::Headroom, Some(incoming_id)) = (self.config.policy, grant.incoming_channel_id) {
            let decay = self.config.build_decay(settlement.now_ms, grant.tick_ms);
            let pair = (incoming_id, grant.outgoing_channel_id);
            headroom::record_settlement(&self.config, &mut self.reputation, grant, pair, settlement, decay);
        }
    }

    /// Returns the reputation of the peer whose channels are `channel_ids`.
    pub fn describe_peer(&self, channel_ids: impl IntoIterator<Item = u64>, now_ms: u64) -> PeerReputation {
        views::describe_peer(self.build_context(), channel_ids, now_ms)
    }

    pub fn get_bucket_usage(&self, outgoing_channel_id: u64) -> BucketUsage {
        let [general, protected, congestion] = self.occupancy.outgoing.get_exposure(outgoing_channel_id).buckets;
        BucketUsage { general, protected, congestion }
    }

    /// The resolved HTLCs that only observe-only mode admitted.
    pub fn observed_refusal_count(&self) -> u64 {
        self.reputation.observed_refusal_count
    }

    fn apply_change(&mut self, change: Change, grant: &Grant) {
        self.occupancy.apply_change(change, grant);
        self.general_slots.apply_change(change, grant, self.config.bolt.salt);
    }

    fn build_context(&self) -> Context<'_> {
        Context { config: &self.config, reputation: &self.reputation, occupancy: &self.occupancy }
    }
}
