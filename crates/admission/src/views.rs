//! What an operator sees of reputation and occupancy.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{config::PolicyKind, context::Context, headroom, tuning::TUNING, usage::Usage};

/// A peer's scores, after decay.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[derive(schemars::JsonSchema)]
pub struct PeerReputation {
    /// The incoming fees exceed the incoming penalty, so endorsements can pass. Other policies than `headroom` add the risk.
    pub is_in_good_standing: bool,
    /// Earned on HTLCs that came from the peer.
    pub incoming_fees_msat: i64,
    /// For late settles. `bolt-1071`: for endorsed HTLCs that resolved slowly.
    pub incoming_penalty_msat: i64,
    /// Of its pending endorsed HTLCs.
    pub incoming_risk_msat: i64,
    /// Earned on HTLCs that went to the peer, net of `outgoing_penalty_msat`. `headroom` counts up to 1,000 per payment.
    pub outgoing_fees_msat: i64,
    /// Collateral that the peer forfeited by resolving slowly.
    pub outgoing_penalty_msat: i64,
    /// Collateral of the pending HTLCs to the peer.
    pub outgoing_locked_msat: i64,
    /// 1 for a newcomer, less after slow failures.
    pub allowance: f64,
    pub incoming_usage: Usage,
    pub outgoing_usage: Usage,
}

/// The pending outgoing HTLCs of a channel.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[derive(schemars::JsonSchema)]
pub struct BucketUsage {
    pub general: Usage,
    pub protected: Usage,
    pub congestion: Usage,
}

pub(crate) fn describe_peer(
    context: Context,
    channel_ids: impl IntoIterator<Item = u64>,
    now_ms: u64,
) -> PeerReputation {
    let decay = context.config.build_decay(now_ms, context.reputation.tick_ms);
    let mut view = PeerReputation::default();
    let mut account_ids = BTreeSet::new();
    for channel_id in channel_ids {
        let account_id = context.accounts.get_account_id(channel_id);
        let score = context.reputation.get_score(context.config.policy.compute_score_id(account_id));
        let incoming = context.occupancy.incoming.get_exposure(account_id);
        let outgoing = context.occupancy.outgoing.get_exposure(channel_id);
        let (risk_msat, locked_msat) = match context.config.policy {
            PolicyKind::Bolt1071 => (incoming.locked_msat, 0.0),
            _ => (TUNING.endorsement_risk * incoming.endorsed_fees_msat, outgoing.locked_msat),
        };
        view.outgoing_locked_msat = view.outgoing_locked_msat.saturating_add(locked_msat.round() as i64);
        view.outgoing_usage = view.outgoing_usage + outgoing.sum_usage();
        if !account_ids.insert(account_id) {
            continue;
        }
        for (sum_msat, value_msat) in [
            (&mut view.incoming_fees_msat, score.incoming_fees.get_value(decay)),
            (&mut view.incoming_penalty_msat, score.incoming_penalty.get_value(decay)),
            (&mut view.incoming_risk_msat, risk_msat),
            (&mut view.outgoing_fees_msat, score.outgoing_fees.get_value(decay)),
            (&mut view.outgoing_penalty_msat, score.outgoing_penalty.get_value(decay)),
        ] {
            *sum_msat = sum_msat.saturating_add(value_msat.round() as i64);
        }
        view.allowance = view.allowance.max(headroom::compute_allowance(&score, decay));
        view.incoming_usage = view.incoming_usage + incoming.sum_usage();
    }
    // `headroom` bounds the risk by the next HTLC's own fee, so any standing endorses an HTLC whose fee is low enough.
    let risk_msat = if context.config.policy == PolicyKind::Headroom { 0 } else { view.incoming_risk_msat };
    view.is_in_good_standing = view.incoming_fees_msat > view.incoming_penalty_msat.saturating_add(risk_msat);
    view
}
