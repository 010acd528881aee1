//! Hands the writes of the result archives to the driver.

use std::{
    io::{self, Write},
    sync::Arc,
};

use sablewire_archive::{Archive, Job, JobOutcome, Segment, TimeBounds};
use sablewire_proto::Timestamp;

use crate::{Switch, accounting::ResultClass, receiving::InvoiceState, runtime::Task, storage::State};

/// A snapshot that frees less waits until the WAL needs one.
const MIN_RECLAIMABLE_BYTES: u64 = 32 << 20;
/// The approximate size of an invoice or a payment in a snapshot.
const ENTRY_BYTES: u64 = 256;

/// The archive that a job belongs to.
#[derive(Clone, Copy)]
pub struct ArchiveId(Content);

#[derive(Clone, Copy)]
enum Content {
    Invoices(ResultClass),
    Payments(ResultClass),
    Movements,
}

pub(crate) fn compute_record_bounds(state: &State) -> TimeBounds {
    state.invoices.history().compute_time_bounds().union(state.payments.history().compute_time_bounds())
}

impl Switch {
    /// The most archive jobs that run at once.
    pub const MAX_ARCHIVE_JOB_COUNT: usize = 5 * Archive::MAX_JOB_COUNT;

    /// Returns the next write of finished invoices or payments. No output waits for it, so run it on another thread.
    pub fn start_archive_job(&mut self) -> Option<(ArchiveId, Job)> {
        let Self { context, state, .. } = self;
        // The grant can withdraw these, and an archived payment never changes.
        if !state.recovery.record().last_results.is_empty() {
            return None;
        }
        if let Some((class, job)) = state.invoices.history_mut().start_job(context) {
            return Some((ArchiveId(Content::Invoices(class)), job));
        }
        if let Some((class, job)) = state.payments.history_mut().start_job(context) {
            return Some((ArchiveId(Content::Payments(class)), job));
        }
        Some((ArchiveId(Content::Movements), state.accounting.books.log.start_job(context)?))
    }

    /// The work of a failed job is offered again.
    pub fn finish_archive_job(&mut self, id: ArchiveId, outcome: JobOutcome) {
        match id.0 {
            Content::Invoices(class) => self.state.invoices.history_mut().finish_job(class, outcome),
            Content::Payments(class) => self.state.payments.history_mut().finish_job(class, outcome),
            Content::Movements => self.state.accounting.books.log.finish_job(outcome),
        }
        if self.is_snapshot_due() {
            self.state.request_record();
        }
    }

    /// Whether a snapshot would free far more space than it takes, because of what has been archived or merged.
    pub fn is_snapshot_due(&self) -> bool {
        let live_count = self.state.invoices.history().live_count() + self.state.payments.history().live_count();
        let reclaimable_bytes: u64 = self.list_archives().map(Archive::reclaimable_bytes).sum();
        reclaimable_bytes >= MIN_RECLAIMABLE_BYTES.max(16 * ENTRY_BYTES * live_count as u64)
    }

    /// Returns the files to delete once a snapshot that is encoded now, or later, is durable in the WAL.
    pub fn take_obsolete_result_files(&mut self) -> Vec<String> {
        let invoice_files = self.state.invoices.history_mut().take_obsolete_files();
        let result_files = invoice_files.chain(self.state.payments.history_mut().take_obsolete_files());
        result_files.chain(self.state.accounting.books.log.take_obsolete_files()).collect()
    }

    /// Returns the segments that a snapshot encoded now refers to.
    pub fn list_result_segments(&self) -> impl Iterator<Item = &Arc<Segment>> {
        self.list_archives().flat_map(Archive::segments)
    }

    /// Writes the original content of the damaged result file `file_name`, with the records of the earlier state `previous`.
    pub fn rebuild_result_file(&self, previous: &Self, file_name: &str, writer: &mut dyn Write) -> io::Result<()> {
        (self.state.invoices.history().rebuild_file(
            previous.state.invoices.history(),
            file_name,
            |record| record.resolved_at,
            writer,
        ))
        .or_else(|| {
            self.state.payments.history().rebuild_file(
                previous.state.payments.history(),
                file_name,
                |record| record.resolved_at,
                writer,
            )
        })
        .or_else(|| {
            self.state.accounting.books.log.rebuild_file(&previous.state.accounting.books.log, file_name, writer)
        })
        .unwrap_or(Err(io::ErrorKind::NotFound.into()))
    }

    /// Describes the loss of unexpired results whose file is no longer among [`Self::list_result_segments`].
    pub fn describe_result_loss(&self) -> Option<String> {
        self.list_archives().find_map(Archive::describe_loss).map(String::from)
    }

    /// Lets retention and the expiry of invoices follow a forward step of the wall clock, once that is safe.
    pub(crate) fn review_clock_step(&mut self) {
        let Self { context, state, .. } = self;
        if context.clock.accept_step(|| Timestamp(compute_record_bounds(state).expires_at_ms)) {
            let records = state.invoices.history().list_live().filter(|record| record.state == InvoiceState::Open);
            // The hold of an HTLC that arrives in this cycle replaces a deadline, but would be ended by a wake-up.
            records.for_each(|record| context.schedule_after(Task::Invoice { index: record.index }, 0));
        }
    }

    fn list_archives(&self) -> impl Iterator<Item = &Archive> {
        let results =
            self.state.invoices.history().list_archives().chain(self.state.payments.history().list_archives());
        results.chain([self.state.accounting.books.log.archive()])
    }
}
