//! Group commit: turns the staged changes of a cycle into one proof and one release per channel, and one WAL record.

use sablewire_proto::{NodeId, Tick, Timestamp, wire::PeerMessage};

use crate::{
    Switch,
    ledger::ExitReason,
    runtime::{Output, Sequence, Task, Time},
    storage::State,
};

/// The longest that a change waits for a WAL record when no message depends on it.
const MAX_COMMIT_DELAY_MS: u64 = 500;

#[derive(Debug)]
pub struct Commit {
    pub record: Option<Vec<u8>>,
    /// Every change so far is durable once this record is. After a forced commit it is `record`, or an earlier one.
    pub sequence: Sequence,
}

/// The state after one commit. Later records may be appended to `bytes`.
#[derive(Clone)]
pub struct Snapshot {
    pub bytes: Vec<u8>,
    /// Must be durable before `bytes` is, and go to [`Switch::restore_replay_batch`] at each start until the given tick.
    pub replay_batch: Option<(Tick, Vec<u8>)>,
    /// The result files to delete once `bytes` is durable.
    pub obsolete_files: Vec<String>,
}

impl Switch {
    /// Sets the time of the following inputs. Timeouts run in the next commit, after those inputs.
    pub fn set_time(&mut self, time: Time) {
        let step_ms = self.context.clock.set_time(time, self.context.waits.first_time());
        self.state.accounting.books.now = time.wall;
        if step_ms > 0 {
            self.extend_lost_period();
        }
        if self.ledger.handle_clock_step(&mut self.context, step_ms) {
            self.suspect_rollback();
            for scid in self.state.links.list_scids() {
                self.state.links.get_mut(scid).record_clock_step();
            }
        }
        self.review_clock_step();
        self.context.rng.start_cycle();
    }

    /// Returns the monotonic time at which the next cycle is due if no input arrives. Call it after a commit, and
    /// after [`Self::set_durable_sequence`].
    pub fn poll_timeout(&self) -> Option<Timestamp> {
        let context = &self.context;
        let tick = context.waits.first_tick().filter(|_| self.ledger.is_ready());
        let tick_time = tick.and_then(|tick| context.ticks.estimate_time(tick));
        let times =
            [tick_time, context.waits.first_time(), self.state.links.first_removal_deadline(), self.commit_deadline];
        let decision = self.state.own_settles.find_awaited_sequence();
        let settle_time = decision.filter(|sequence| context.outbox.is_durable(*sequence)).map(|_| context.now());
        times.into_iter().flatten().chain(settle_time).min().map(|time| context.clock.to_monotonic(time))
    }

    /// Runs the due timeouts and ends the cycle. Changes on which no message depends stay buffered unless `is_forced`.
    pub fn commit(&mut self, is_forced: bool) -> Commit {
        let now = self.context.now();
        self.context.waits.wake_due_tasks(now, self.ledger.is_ready().then(|| self.context.tick()));
        while let Some(key) = self.state.own_settles.pop_durable_key(&self.context.outbox) {
            self.advance_outgoing(key);
        }
        self.router.release_slot_waiters(Timestamp(now.0), |index| self.context.waits.wake(Task::Payment { index }));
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
            return Commit { record, sequence: self.context.outbox.next_sequence() };
        }

        let is_due = self.commit_deadline.is_some_and(|deadline| deadline <= now);
        if is_forced || is_due || self.context.outbox.is_commit_required() || !self.state.has_changes() {
            if self.state.has_changes() {
                self.state.ownership.disk_tokens.replace_token(&mut self.context);
            }
            let record = self.state.take_record(now, self.context.outbox.get_durable_sequence());
            self.commit_deadline = None;
            Commit { sequence: self.context.outbox.end_commit(record.is_some()), record }
        } else {
            self.commit_deadline.get_or_insert(now.add_ms(MAX_COMMIT_DELAY_MS));
            Commit { record: None, sequence: self.context.outbox.next_sequence() }
        }
    }

    pub fn has_unsaved_changes(&self) -> bool {
        self.state.has_changes()
    }

    /// Reports that the records through `sequence` are durable.
    pub fn set_durable_sequence(&mut self, sequence: Sequence) {
        self.context.outbox.set_durable_sequence(sequence);
    }

    /// Returns the next output that depends on no record, or only on durable ones.
    pub fn poll_output(&mut self) -> Option<Output> {
        if self.exit_reason.is_some() { None } else { self.context.outbox.pop_output() }
    }

    /// Moves the messages to the `is_selected` peers that await only committed records to `messages`. The caller must
    /// deliver them in order, and only once every record so far is durable. Call it before [`Self::poll_output`].
    pub fn take_committed_messages(
        &mut self,
        is_selected: impl Fn(&NodeId) -> bool,
        messages: &mut Vec<(NodeId, PeerMessage)>,
    ) {
        if self.exit_reason.is_none() {
            self.context.outbox.take_committed_messages(is_selected, messages);
        }
    }

    /// Returns the first committed record that an `is_selected` output, or the settle of an own payment, awaits.
    pub fn find_awaited_sequence(&self, is_selected: impl Fn(&Output) -> bool) -> Option<Sequence> {
        let outbox = &self.context.outbox;
        let decision =
            self.state.own_settles.find_awaited_sequence().filter(|sequence| *sequence < outbox.next_sequence());
        outbox.find_awaited_sequence(is_selected).into_iter().chain(decision).min()
    }

    /// Returns what can replace every record so far. Call it as [`Self::encode_snapshot`].
    pub fn take_snapshot(&mut self) -> Snapshot {
        let replay_batch = self.state.take_replay_batch();
        Snapshot { bytes: self.encode_snapshot(), replay_batch, obsolete_files: self.take_obsolete_result_files() }
    }

    pub fn restore_replay_batch(&mut self, bytes: &[u8]) -> std::io::Result<()> {
        let tags: Vec<_> = borsh::from_slice(bytes)?;
        tags.into_iter().for_each(|tag| self.state.admission_control.forwarded_onions.insert_tag(tag, true));
        Ok(())
    }
}
