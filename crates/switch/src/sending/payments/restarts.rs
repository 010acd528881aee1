//! Lets a payment outlast the restart of its receiver, or of a node on its only route. See journal/feeds.md.

use sablewire_proto::{
    Scid,
    onion::{Failure, FailureCode},
};

use super::{
    attempt::{Step, UNAVAILABLE_RETRY_DELAY_MS},
    record::{ActivePayment, Attempt},
};

/// Each wait costs a payment to a node that stays down `UNAVAILABLE_RETRY_DELAY_MS` and an upfront fee.
const MAX_WAIT_COUNT: u8 = 3;
/// How long after the failure of an attempt at an offline node the retries can fill this node's own channels.
pub(super) const CATCH_UP_MS: u64 = 3000;
const SLOT_RETRY_DELAY_MS: u64 = 100;

#[derive(Clone, Default)]
pub(crate) struct RestartWaits {
    /// The excluded channels whose payee was not connected.
    offline_scids: Vec<Scid>,
    /// The excluded own channels that were full within `CATCH_UP_MS`.
    pub full_scids: Vec<Scid>,
    has_missed_receiver: bool,
    /// A wait has followed the last attempt.
    has_just_waited: bool,
    wait_count: u8,
}

impl RestartWaits {
    fn start_wait(&mut self) -> Option<Step> {
        (self.wait_count < MAX_WAIT_COUNT).then(|| {
            self.wait_count += 1;
            Step::RetryLater { delay_ms: UNAVAILABLE_RETRY_DELAY_MS }
        })
    }
}

impl ActivePayment {
    /// Replaces `step`, which would follow the `failure` of `attempt`. A receiver that was unavailable on two channels is
    /// probably so on all, and trying them at once would use up the attempts.
    pub(super) fn adapt_to_restart(&mut self, attempt: &Attempt, failure: Failure, step: Step) -> Step {
        let waits = &mut self.restart_waits;
        waits.has_just_waited = false;
        let hop_index = match failure.code {
            Some(FailureCode::PeerUnavailable) => failure.hop_index + 1,
            Some(FailureCode::NodeUnavailable) => failure.hop_index,
            _ => return step,
        };
        let (Some(&(scid, payee)), Step::Attempt) = (attempt.hops.get(hop_index), &step) else { return step };
        waits.offline_scids.extend((hop_index > failure.hop_index).then_some(scid));
        if payee == self.invoice.receiver && std::mem::replace(&mut waits.has_missed_receiver, true) {
            return waits.start_wait().inspect(|_| waits.has_just_waited = true).unwrap_or(step);
        }
        step
    }

    /// Call it when no route remains. It makes the channels of offline nodes usable again, and the own ones that
    /// the retries have filled. Waiting for those costs no fee, so `MAX_WAIT_COUNT` does not apply.
    pub(super) fn retry_offline_channels(&mut self) -> Option<Step> {
        let waits = &mut self.restart_waits;
        if !waits.full_scids.is_empty() {
            let scids = std::mem::take(&mut waits.full_scids);
            self.excluded_channels.retain(|scid| !scids.contains(scid));
            return Some(Step::RetryLater { delay_ms: SLOT_RETRY_DELAY_MS });
        }
        if waits.offline_scids.is_empty() {
            return None;
        }
        let step = if waits.has_just_waited { Step::Attempt } else { waits.start_wait()? };
        let scids = std::mem::take(&mut waits.offline_scids);
        self.excluded_channels.retain(|scid| !scids.contains(scid));
        Some(step)
    }
}
