//! Group commit: turns the staged changes of a cycle into one proof and one release per channel, and one WAL record.

use sablewire_proto::{Scid, Timestamp, wire::RemovalKind};

use super::{ExitReason, Switch};
use crate::{books::Counter, circuit::HtlcKey, clock::Time, outbox::Output, storage::State};

/// The longest that a change waits for a WAL record when no message depends on it.
const MAX_COMMIT_DELAY_MS: u64 = 500;

#[derive(Debug, Default)]
pub struct Commit {
    /// Must be durable before any of `outputs` is dispatched and before the switch receives more input.
    pub record: Option<Vec<u8>>,
    pub outputs: Vec<Output>,
}

impl Switch {
    /// Sets the time of the following inputs. Timeouts run in the next commit, after those inputs.
    pub fn set_time(&mut self, time: Time) {
        let step_ms = self.context.clock.set_time(time, self.context.waits.first_time());
        self.ledger.handle_clock_step(&mut self.context, step_ms);
        self.context.rng.start_cycle();
    }

    /// Returns the monotonic time at which the next cycle is due if no input arrives. Call it after a commit.
    pub fn poll_timeout(&self) -> Option<Timestamp> {
        let context = &self.context;
        let tick = context.waits.first_tick().filter(|_| self.ledger.is_ready());
        let tick_time = tick.and_then(|tick| context.ticks.estimate_time(tick));
        let times =
            [tick_time, context.waits.first_time(), self.state.links.first_removal_deadline(), self.commit_deadline];
        times.into_iter().flatten().min().map(|time| context.clock.to_monotonic(time))
    }

    /// Runs the due timeouts and ends the cycle. Changes on which no message depends stay buffered unless `is_forced`.
    pub fn commit(&mut self, is_forced: bool) -> Commit {
        let now = self.context.now();
        self.context.waits.wake_due_tasks(now, self.ledger.is_ready().then(|| self.context.tick()));
        self.run_ready_tasks();
        self.state.links.flush_delayed_removals(&self.context, self.context.outbox.is_commit_required());
        while let Some(scid) = self.state.links.pop_urgent() {
            self.sign_updates(scid);
            let link = self.state.links.get_mut(scid);
            link.sign_release(&mut self.context, &self.state.circuits);
            link.advance_cooperative_close(&mut self.context);
            self.run_ready_tasks();
        }
        self.send_registry_requests();
        if let Some(reason) = self.exit_reason {
            let record =
                if let ExitReason::Rollback(scid) = reason { Some(State::encode_rollback(scid)) } else { None };
            return Commit { record, ..Commit::default() };
        }

        let outbox = &mut self.context.outbox;
        let mut commit = Commit { record: None, outputs: outbox.take_immediate() };
        let is_due = self.commit_deadline.is_some_and(|deadline| deadline <= now);
        if is_forced || is_due || outbox.is_commit_required() || !self.state.has_changes() {
            commit.record = self.state.take_record(now);
            commit.outputs.append(&mut outbox.take_committed());
            self.commit_deadline = None;
        } else {
            self.commit_deadline.get_or_insert(now.add_ms(MAX_COMMIT_DELAY_MS));
        }
        commit
    }

    /// Returns the outputs that need no durable write. Those that the caller does not take come with the commit.
    pub fn take_immediate_outputs(&mut self) -> Vec<Output> {
        if self.exit_reason.is_some() { Vec::new() } else { self.context.outbox.take_immediate() }
    }

    /// Creates the proofs for a link's staged adds and removals.
    pub(super) fn sign_updates(&mut self, scid: Scid) {
        while let Some(removals) =
            self.state.links.get_mut(scid).sign_next_update(&mut self.context, &self.state.circuits)
        {
            self.state.books.increment(Counter::SignedProof);
            for removal in removals {
                let key = HtlcKey { scid, id: removal.id };
                if removal.kind == RemovalKind::Detached {
                    self.detach_outgoing(key)
                } else {
                    self.delete_outgoing(key)
                }
            }
        }
    }
}
