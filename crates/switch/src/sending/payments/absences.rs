//! Spares a payment to an absent receiver its futile attempts. See journal/absences.md.
//!
//! The ledger's list alone never delays a payment. It only decides what follows a forwarder's report of the same absence, while
//! the sender's retries are futile. A listed receiver may have lost only the ledger and some of its peers.

use std::collections::BTreeMap;

use sablewire_proto::onion::{Failure, FailureCode};
use sablewire_routing::Router;

use super::{
    OutboundPayments,
    attempt::Step,
    record::{Attempt, DEFAULT_ATTEMPT_COUNT},
};
use crate::runtime::{Context, NodeTime, Task};

/// Outlasts the attempts and waits that it replaces, and the heartbeat interval within which the list is renewed.
const RETURN_WAIT_MS: u64 = 4000;
const MIN_REFRESH_INTERVAL_MS: u64 = 1000;

#[derive(Default)]
pub(super) struct AbsenceWaits {
    /// The active payments that have failed at an absent node and have an absent receiver, and whether each has waited for it.
    payments: BTreeMap<u64, bool>,
    next_refresh_time: NodeTime,
}

impl AbsenceWaits {
    /// Returns whether the payment has missed an absent receiver.
    pub fn remove_payment(&mut self, index: u64) -> bool {
        self.payments.remove(&index).is_some()
    }
}

impl OutboundPayments {
    /// Replaces `step`, which follows the `failure` of `attempt` of the payment `index`.
    pub(super) fn adapt_to_absence(
        &mut self,
        context: &mut Context,
        router: &Router,
        index: u64,
        (attempt, failure): (&Attempt, Failure),
        step: Step,
    ) -> Step {
        let (Some(code @ (FailureCode::PeerUnavailable | FailureCode::PeerSlow)), Some((_, payee))) =
            (failure.code, attempt.hops.get(failure.hop_index + 1))
        else {
            return step;
        };
        if !router.is_absent(payee) {
            // Many other nodes may have failed with that one.
            if context.now() >= self.absence_waits.next_refresh_time {
                self.absence_waits.next_refresh_time = context.now().add_ms(MIN_REFRESH_INTERVAL_MS);
                context.waits.wake(Task::Heartbeat);
            }
            return step;
        }
        let active = self.get_active(index).expect("the payment is active");
        let has_default_limits =
            active.terms.max_attempt_count == DEFAULT_ATTEMPT_COUNT && active.deadline_terms.timeout_seconds.is_none();
        let is_futile = code == FailureCode::PeerUnavailable
            && matches!(step, Step::Attempt | Step::RetryLater { .. })
            && router.is_absent(&active.invoice.receiver);
        // Any other payment has asked for its attempts, or spreads them until its timeout.
        if !is_futile || !has_default_limits || active.has_missed_deadline() {
            return step;
        }
        let has_waited = self.absence_waits.payments.entry(index).or_default();
        if !self.retry_budget.is_limited(context.now()) {
            step
        } else if std::mem::replace(has_waited, true) {
            Step::Fail(code.as_str())
        } else {
            Step::Backoff { delay_ms: RETURN_WAIT_MS }
        }
    }

    /// Continues the payments whose receiver is no longer absent.
    pub fn wake_returned_receivers(&mut self, context: &mut Context, router: &Router) {
        let has_returned =
            |index: &u64| self.get_active(*index).is_some_and(|active| !router.is_absent(&active.invoice.receiver));
        let indices: Vec<_> = self.absence_waits.payments.keys().copied().filter(has_returned).collect();
        for index in indices {
            if self.absence_waits.payments.remove(&index) == Some(true) {
                self.retry_times.remove(&index);
                context.waits.wake(Task::Payment { index });
            }
        }
    }
}
