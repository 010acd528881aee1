//! Limits the retries after `peer_unavailable` while they are futile. See journal/region-outage.md.
//!
//! A payment to a failed region would use all its attempts, which together cost the rest of the network more than its own payments.

use std::collections::BTreeMap;

use sablewire_proto::onion::FailureCode;

use super::{OutboundPayments, attempt::Step, record::DEFAULT_ATTEMPT_COUNT};
use crate::runtime::NodeTime;

/// A reachable receiver very rarely needs more attempts, even if a fifth of the nodes have failed.
const MAX_UNAVAILABLE_COUNT: usize = 4;
/// How long the limit applies after a payment has failed at that many unavailable peers.
const LIMIT_DURATION_MS: u64 = 30_000;

#[derive(Default)]
pub(super) struct RetryBudget {
    /// The attempts that have failed with `peer_unavailable`, by the index of an active payment.
    unavailable_counts: BTreeMap<u64, usize>,
    limit_end: NodeTime,
}

impl RetryBudget {
    pub fn is_limited(&self, now: NodeTime) -> bool {
        now < self.limit_end
    }

    pub fn renew_limit(&mut self, now: NodeTime) {
        self.limit_end = now.add_ms(LIMIT_DURATION_MS);
    }

    pub fn remove_payment(&mut self, index: u64) {
        self.unavailable_counts.remove(&index);
    }
}

impl OutboundPayments {
    /// Replaces `step`, which follows an attempt of the payment `index` that has failed with `peer_unavailable`.
    /// A retry that waits, as for a restart, is not limited.
    pub(super) fn apply_retry_budget(&mut self, now: NodeTime, index: u64, is_last: bool, step: Step) -> Step {
        let is_limited = self.retry_budget.is_limited(now);
        let active = self.get_active(index).expect("the payment is active");
        let has_default_limits =
            active.terms.max_attempt_count == DEFAULT_ATTEMPT_COUNT && active.deadline_terms.timeout_seconds.is_none();
        let must_fail =
            is_limited && has_default_limits && matches!(step, Step::Attempt) && !active.has_missed_deadline();
        let unavailable_count = self.retry_budget.unavailable_counts.entry(index).or_default();
        *unavailable_count += 1;
        if *unavailable_count < MAX_UNAVAILABLE_COUNT || !(must_fail || is_last) {
            return step;
        }
        self.retry_budget.renew_limit(now);
        Step::Fail(FailureCode::PeerUnavailable.as_str())
    }
}
