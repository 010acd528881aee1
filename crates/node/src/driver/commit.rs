//! The end of a cycle: submits the switch's record, and dispatches what the durable records permit.

use std::mem;

use sablewire_switch::{Commit, ExitReason};
use tokio::task;

use super::Driver;

impl Driver {
    pub(super) async fn commit_batch(&mut self) -> anyhow::Result<Option<ExitReason>> {
        self.scale_threads()?;
        let has_outputs = self.dispatch_durable_outputs()?;
        if !self.storage.is_log_full() {
            let Commit { record, sequence } = self.switch.commit(!self.replies.is_empty() || !self.readers.is_empty());
            let (exit_reason, has_record) = (self.switch.get_exit_reason(), record.is_some());
            self.payment_workers.start_jobs(&mut self.switch);
            if let Some(record) = record {
                if has_outputs && self.storage.is_blocking() && !self.pacer.is_active() {
                    // Connection tasks on this thread relay the fulfills before the write blocks it.
                    task::yield_now().await;
                }
                self.tracer.observe_submission(sequence);
                self.storage.submit_record(sequence, record).await?;
            }
            if exit_reason.is_some() {
                return Ok(exit_reason);
            }
            // These precede the dispatch, which can change the switch by dropping a connection.
            if has_record && self.storage.should_start_snapshot(|| self.switch.is_snapshot_due()) {
                self.storage.start_snapshot(self.switch.take_snapshot());
            }
            mem::take(&mut self.readers).into_iter().for_each(|reader| reader(self));
            self.serve_feed_waiters();
            self.committed_replies.extend(self.replies.drain(..).map(|reply| (sequence, reply)));
            self.results.start_jobs(&mut self.switch);
            self.dispatch_durable_outputs()?;
        }
        self.update_alerts()?;
        self.storage.submit_events_if_full()?;
        if self.storage.has_snapshot() {
            if self.storage.is_blocking() {
                task::yield_now().await;
            }
            self.storage.advance_snapshot(self.dispatched_sequence, self.switch.get_tick())?;
        }
        Ok(None)
    }

    /// Returns whether the switch had any.
    pub(super) fn dispatch_durable_outputs(&mut self) -> anyhow::Result<bool> {
        let (durable_sequence, mut has_outputs) = (self.storage.poll_durable()?, false);
        self.tracer.observe_durable_sequence(durable_sequence, || self.storage.get_last_write());
        loop {
            // A reply precedes the outputs of later records, so that a backup's history ends with its snapshot.
            let reply_sequence = self
                .committed_replies
                .front()
                .map(|(sequence, _)| *sequence)
                .filter(|sequence| *sequence <= durable_sequence);
            self.dispatched_sequence = reply_sequence.unwrap_or(durable_sequence);
            self.switch.set_durable_sequence(self.dispatched_sequence);
            has_outputs |= self.dispatch_outputs();
            let Some((_, reply)) = reply_sequence.and_then(|_| self.committed_replies.pop_front()) else { break };
            reply(self)?;
        }
        self.receipts.send_receipts();
        Ok(has_outputs)
    }
}
