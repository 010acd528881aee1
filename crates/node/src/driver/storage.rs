//! The driver's end of the WAL and the forward history. On a busy node each has a thread, so the driver waits for neither.

use std::{
    io, mem,
    sync::{
        Arc,
        atomic::{
            AtomicBool, AtomicU64,
            Ordering::{Acquire, Release},
        },
    },
};

use anyhow::Context;
use sablewire_api::ForwardEvent;
use sablewire_host::read_clock_us;
use sablewire_proto::Tick;
use sablewire_store::{SharedWal, StoreError, witness::StaleReason};
use sablewire_switch::{Sequence, Snapshot};
use tokio::sync::Notify;

use super::{
    host_log::{HostLog, RecordsLost},
    worker::Worker,
};
use crate::{
    history::{FRAME_EVENT_COUNT, HistoryWriter},
    replay_files::ReplayDirectory,
    results::ResultDirectory,
    standby::Replication,
};

/// One is being written, and one follows it without a pause. Further input joins a later record, so batches grow with
/// the load and with the disk's latency.
const MAX_RECORDS_IN_FLIGHT: u64 = 2;

/// A node's open files.
pub struct DataFiles {
    pub wal: SharedWal,
    pub history: HistoryWriter,
    pub results: ResultDirectory,
    pub replay: ReplayDirectory,
}

/// What the jobs report to the driver.
#[derive(Default)]
struct Progress {
    durable_sequence: AtomicU64,
    last_write_us: [AtomicU64; 2],
    should_snapshot: AtomicBool,
    /// The other files have what the pending snapshot omits.
    is_snapshot_prepared: AtomicBool,
    is_snapshot_durable: AtomicBool,
}

/// A snapshot takes three steps, and no record waits for the first two.
enum SnapshotState {
    Idle,
    /// The history lacks the events of the records that are still in flight.
    Encoded(Sequence, Snapshot),
    Preparing(Snapshot),
    Writing {
        obsolete_files: Vec<String>,
    },
}

pub struct Storage {
    pub wal: Worker<SharedWal>,
    pub replication: Replication,
    /// Takes the records in place of `wal`, which then gets only the snapshots.
    host: Option<HostLog>,
    history: Worker<HistoryWriter>,
    results: ResultDirectory,
    replay: ReplayDirectory,
    progress: Arc<Progress>,
    /// `None` without threads.
    waker: Option<Arc<Notify>>,
    submitted_sequence: Sequence,
    unsubmitted_events: Vec<ForwardEvent>,
    snapshot: SnapshotState,
}

impl Storage {
    pub fn new(
        DataFiles { wal, history, results, replay }: DataFiles,
        host: Option<HostLog>,
        replication: Replication,
    ) -> Self {
        let (progress, submitted_sequence, unsubmitted_events) = Default::default();
        Self {
            wal: Worker::Inline(wal),
            replication,
            host,
            history: Worker::Inline(history),
            results,
            replay,
            progress,
            waker: None,
            submitted_sequence,
            unsubmitted_events,
            snapshot: SnapshotState::Idle,
        }
    }

    /// Starts the two threads, or waits for their jobs and ends them.
    pub fn set_threads(&mut self, has_threads: bool) -> anyhow::Result<()> {
        self.waker = has_threads.then(Arc::default);
        crate::log_queue::set_disk_delegation(has_threads);
        self.wal.set_thread("wal", self.waker.clone())?;
        self.history.set_thread("history", self.waker.clone())
    }

    /// Returns whether `submit_record` blocks until its record is durable.
    pub fn is_blocking(&self) -> bool {
        self.waker.is_none() && self.host.is_none()
    }

    pub fn has_host(&self) -> bool {
        self.host.is_some()
    }

    pub fn get_host_session(&mut self) -> Option<&mut sablewire_host::Session> {
        self.host.as_mut()?.get_session()
    }

    /// As [`HostLog::request_wake`].
    pub fn request_host_wake(&mut self, awaited: Option<Sequence>, timeout_ms: Option<u64>) {
        let snapshot_sequence =
            if let SnapshotState::Encoded(sequence, _) = self.snapshot { Some(sequence) } else { None };
        if let Some(host) = &mut self.host {
            let awaited = match self.replication.is_active() {
                // The standby's acknowledgement wakes the driver by itself.
                true => Some(self.submitted_sequence).filter(|sequence| *sequence > host.get_durable_sequence()),
                false => awaited.into_iter().chain(snapshot_sequence).min(),
            };
            host.request_wake(awaited, timeout_ms);
        }
    }

    pub async fn submit_record(&mut self, sequence: Sequence, record: Vec<u8>) -> anyhow::Result<()> {
        if let SnapshotState::Encoded(_, snapshot) | SnapshotState::Preparing(snapshot) = &mut self.snapshot {
            snapshot.bytes.extend_from_slice(&record);
        }
        self.submitted_sequence = sequence;
        self.replication.submit_record(sequence, &record);
        if let Some(host) = &mut self.host {
            if !host.has_room(record.len()) {
                return Box::pin(self.write_oversized_record(sequence, record)).await;
            }
            host.submit_record(sequence, record);
            return Ok(());
        }
        let (progress, waker) = (Arc::clone(&self.progress), self.waker.clone());
        self.wal.submit_job(move |wal| {
            let start_us = read_clock_us();
            wal.append(&record).context("cannot append to the WAL")?;
            progress.last_write_us[0].store(start_us, Release);
            progress.last_write_us[1].store(read_clock_us(), Release);
            progress.should_snapshot.store(wal.should_snapshot(), Release);
            progress.durable_sequence.store(sequence.0, Release);
            waker.iter().for_each(|waker| waker.notify_one());
            Ok(())
        })
    }

    /// Writes a record that exceeds a limit of the host daemon to the node's own log, after those that the daemon has.
    async fn write_oversized_record(&mut self, sequence: Sequence, record: Vec<u8>) -> anyhow::Result<()> {
        self.finish_host_entries().await?;
        let (record_bytes, record) = (record.len(), Arc::new(record));
        let checkpoint = loop {
            let record = Arc::clone(&record);
            match self.run_wal_job(move |wal| wal.absorb_tail(&record))? {
                // The excluded kinds mean that the daemon has answered. A failed request has appended nothing.
                Err(StoreError::Host(error))
                    if !matches!(error.kind(), io::ErrorKind::Other | io::ErrorKind::InvalidData) =>
                {
                    tracing::warn!(%error, "cannot reach the host daemon; the node commits nothing until it returns");
                }
                result => break result.context("cannot append to the WAL")?,
            }
            let result = self.host.as_mut().expect("only a hosted node has a tail").reattach_session().await;
            self.record_host_loss(result)?;
        };
        self.host.iter_mut().for_each(|host| host.restart_tail(sequence, record_bytes, checkpoint));
        Ok(())
    }

    pub async fn finish_host_entries(&mut self) -> anyhow::Result<()> {
        let Some(host) = &mut self.host else { return Ok(()) };
        let result = host.finish_entries().await;
        self.record_host_loss(result)
    }

    /// Blocks until `job` has run.
    fn run_wal_job<T: Send + Sync + 'static>(
        &mut self,
        job: impl FnOnce(&mut SharedWal) -> T + Send + 'static,
    ) -> anyhow::Result<T> {
        let (sender, receiver) = std::sync::mpsc::channel();
        self.wal.submit_job(move |wal| Ok(sender.send(job(wal))?))?;
        receiver.recv().context("an earlier write to the WAL has failed")
    }

    /// Returns the newest submitted record that is durable, on an in-sync standby too, or the error of a failed write.
    pub fn poll_durable(&mut self) -> anyhow::Result<Sequence> {
        self.wal.poll_error().and(self.history.poll_error())?;
        if let Some(probe) = self.replication.take_storage_probe() {
            probe.is_writable.store(!self.has_host() || self.get_host_session().is_some(), Release);
            let wal_probe = Arc::clone(&probe);
            self.wal.submit_job(move |_| {
                drop(wal_probe);
                Ok(())
            })?;
            self.history.submit_job(move |_| {
                drop(probe);
                Ok(())
            })?;
        }
        self.replication.limit_sequence(match &mut self.host {
            Some(host) => host.poll_durable(),
            None => Sequence(self.progress.durable_sequence.load(Acquire)),
        })
    }

    /// Returns the start and the end of the newest write with a record of this node, by [`read_clock_us`].
    pub fn get_last_write(&mut self) -> [u64; 2] {
        let host_write = self.get_host_session().map(|session| session.get_last_write());
        host_write.unwrap_or_else(|| self.progress.last_write_us.each_ref().map(|time_us| time_us.load(Acquire)))
    }

    pub fn is_log_full(&self) -> bool {
        self.replication.is_backlog_full()
            || match &self.host {
                Some(host) => host.is_full(),
                None => {
                    self.submitted_sequence.0 - self.progress.durable_sequence.load(Acquire) >= MAX_RECORDS_IN_FLIGHT
                }
            }
    }

    /// Waits until a job, the standby or the host daemon has something to report. Cancellation safe.
    pub async fn wait_for_progress(&mut self) -> anyhow::Result<()> {
        let replication = self.replication.wait_for_progress();
        let job_report = async {
            match &self.waker {
                Some(waker) => tokio::select! { biased; () = waker.notified() => {} () = replication => {} },
                None => replication.await,
            }
            Ok(())
        };
        let Some(host) = &mut self.host else { return job_report.await };
        let result = tokio::select! {
            biased;
            result = host.wait_for_wake() => result,
            result = job_report => result,
        };
        self.record_host_loss(result)
    }

    fn record_host_loss(&mut self, result: anyhow::Result<()>) -> anyhow::Result<()> {
        if result.as_ref().is_err_and(|error| error.is::<RecordsLost>()) {
            self.run_wal_job(|wal| wal.witness.mark_stale(StaleReason::RecordsMissing))??;
        }
        result
    }

    /// Waits until every submitted record is durable.
    pub async fn finish_records(mut self) -> anyhow::Result<()> {
        self.finish_host_entries().await?;
        self.wal.finish_jobs().map(drop)
    }

    pub fn append_event(&mut self, event: ForwardEvent) {
        self.unsubmitted_events.push(event);
    }

    pub fn submit_events_if_full(&mut self) -> anyhow::Result<()> {
        if self.unsubmitted_events.len() < FRAME_EVENT_COUNT { Ok(()) } else { self.submit_history_job(|_| Ok(())) }
    }

    /// Runs `job` once readers can see every appended event.
    pub fn submit_history_job(
        &mut self,
        job: impl FnOnce(&mut HistoryWriter) -> anyhow::Result<()> + Send + 'static,
    ) -> anyhow::Result<()> {
        let events = mem::take(&mut self.unsubmitted_events);
        self.history.submit_job(move |history| {
            events.into_iter().for_each(|event| history.append(event));
            history.flush().context("cannot write the forward history")?;
            job(history)
        })
    }

    /// Runs `job` once the files have all that a snapshot of the state at `dispatched_sequence` omits.
    pub fn submit_reader_job(
        &mut self,
        dispatched_sequence: Sequence,
        tick: Tick,
        job: impl FnOnce(&mut HistoryWriter) -> anyhow::Result<()> + Send + 'static,
    ) -> anyhow::Result<()> {
        // A pending snapshot holds a batch of replay tags that the switch no longer encodes.
        self.advance_snapshot(dispatched_sequence, tick)?;
        self.submit_history_job(job)
    }

    /// `is_useful` asks for a snapshot although the WAL is still short.
    pub fn should_start_snapshot(&self, is_useful: impl FnOnce() -> bool) -> bool {
        let is_due =
            self.host.as_ref().map_or_else(|| self.progress.should_snapshot.load(Acquire), HostLog::should_snapshot);
        matches!(self.snapshot, SnapshotState::Idle) && (is_due || is_useful())
    }

    /// Takes the state after the last submitted record.
    pub fn start_snapshot(&mut self, snapshot: Snapshot) {
        self.snapshot = SnapshotState::Encoded(self.submitted_sequence, snapshot);
    }

    pub fn has_snapshot(&self) -> bool {
        !matches!(self.snapshot, SnapshotState::Idle)
    }

    /// Takes the snapshot's next steps. The events of the records through `dispatched_sequence` must have been appended.
    pub fn advance_snapshot(&mut self, dispatched_sequence: Sequence, tick: Tick) -> anyhow::Result<()> {
        loop {
            let (progress, waker) = (Arc::clone(&self.progress), self.waker.clone());
            let report = move |flag: &AtomicBool| {
                flag.store(true, Release);
                waker.iter().for_each(|waker| waker.notify_one());
            };
            self.snapshot = match mem::replace(&mut self.snapshot, SnapshotState::Idle) {
                SnapshotState::Encoded(sequence, mut snapshot) if sequence <= dispatched_sequence => {
                    let (batch, replay) = (snapshot.replay_batch.take(), self.replay.clone());
                    self.submit_history_job(move |history| {
                        history.sync().context("cannot sync the forward history")?;
                        if let Some((last_expiry, record)) = batch {
                            let result =
                                replay.delete_expired_batches(tick).and(replay.write_batch(last_expiry, &record));
                            result.context("cannot write the replay tags")?;
                        }
                        report(&progress.is_snapshot_prepared);
                        Ok(())
                    })?;
                    SnapshotState::Preparing(snapshot)
                }
                SnapshotState::Preparing(Snapshot { bytes, obsolete_files, .. })
                    if progress.is_snapshot_prepared.swap(false, Acquire) =>
                {
                    self.host.iter_mut().for_each(|host| host.start_snapshot(bytes.len()));
                    self.wal.submit_job(move |wal| {
                        wal.write_snapshot(&bytes).context("cannot write a snapshot")?;
                        progress.should_snapshot.store(false, Release);
                        report(&progress.is_snapshot_durable);
                        Ok(())
                    })?;
                    SnapshotState::Writing { obsolete_files }
                }
                SnapshotState::Writing { obsolete_files } if progress.is_snapshot_durable.swap(false, Acquire) => {
                    self.host.iter_mut().for_each(HostLog::finish_snapshot);
                    self.results.delete_files_in_background(obsolete_files);
                    SnapshotState::Idle
                }
                unchanged => {
                    self.snapshot = unchanged;
                    return Ok(());
                }
            };
        }
    }

    /// Waits for every write, and records a clean stop.
    pub fn close(mut self) -> anyhow::Result<()> {
        self.submit_history_job(|history| history.sync().context("cannot sync the forward history"))?;
        self.wal.finish_jobs()?.close().context("cannot close the WAL")?;
        self.history.finish_jobs().map(drop)
    }
}

#[cfg(test)]
mod tests {
    use sablewire_proto::{NodeId, crypto::Keys};

    use super::*;
    use crate::{NodeConfig, config::LedgerEndpoint, driver::DriverHandle, get_history_directory, standby::Pair};

    #[test]
    fn reader_finds_the_replay_batch_of_a_pending_snapshot() {
        let directory = tempfile::tempdir().unwrap();
        let (path, ledger) = (directory.path(), LedgerEndpoint::new(NodeId([2; 32]), Vec::new()));
        let mut config = NodeConfig::new(String::new(), ([127, 0, 0, 1], 0).into(), ledger);
        config.data_directory = path.to_owned();
        let replay = ReplayDirectory::new(path);
        let files = DataFiles {
            wal: SharedWal::open(path, None, None, Default::default()).unwrap().0,
            history: HistoryWriter::open(&get_history_directory(path), config.history).unwrap(),
            results: ResultDirectory::new(path),
            replay: replay.clone(),
        };
        let pair = Pair::open(&config, Arc::new(Keys::from_seed(&[1; 32])), false).unwrap();
        let replication = Replication::new(pair, DriverHandle { calls: tokio::sync::mpsc::channel(1).0 });
        let mut storage = Storage::new(files, None, replication);
        let replay_batch = Some((Tick(9), b"tags".to_vec()));
        storage.start_snapshot(Snapshot { bytes: Vec::new(), replay_batch, obsolete_files: Vec::new() });
        let (sender, receiver) = std::sync::mpsc::channel();
        storage
            .submit_reader_job(Sequence::default(), Tick(1), move |_| {
                Ok(sender.send(Vec::from_iter(replay.read_batches()?))?)
            })
            .unwrap();
        assert_eq!(receiver.recv().unwrap(), [b"tags"]);
    }
}
