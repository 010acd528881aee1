//! The node's session with a host daemon. It keeps each record until that is durable, and so outlasts the daemon's crash.

use std::{
    collections::VecDeque,
    future::poll_fn,
    io,
    os::fd::{BorrowedFd, OwnedFd},
    path::PathBuf,
    task::Poll,
    time::Duration,
};

use sablewire_host::{HostClient, MAX_ENTRY_BYTES, MAX_TAIL_SIZE, Session};
use sablewire_store::{
    LogSize, SharedWal, WalOptions,
    shared::{Checkpoint, RECORD_TAG},
};
use sablewire_switch::Sequence;
use tokio::{
    io::{Interest, unix::AsyncFd},
    task::{self, JoinHandle},
    time::{Instant, sleep_until},
};

use crate::limits::MAX_LOG_BYTES;

/// Holds about 900 adds, and so bounds the duration of a cycle. Only the part that a node uses takes memory.
const RING_BYTES: usize = 1 << 20;
/// Beyond it, further input joins one later record.
const MAX_UNCONFIRMED_ENTRY_COUNT: usize = 32;
/// A larger record goes to the node's own log.
const MAX_RECORD_BYTES: usize = MAX_ENTRY_BYTES / 2;
/// The bytes and the entries of a tail that are left for checkpoints.
const TAIL_MARGIN: u64 = 1024;
const ATTACH_RETRY_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Debug, thiserror::Error)]
#[error(
    "the host daemon does not have the records that this node has written; start the node again to recover as from a backup"
)]
pub struct RecordsLost;

struct Entry {
    /// Of the newest record through this entry.
    sequence: Sequence,
    prefix: &'static [u8],
    bytes: Vec<u8>,
}

struct Attachment {
    session: Session,
    wake_signal: AsyncFd<OwnedFd>,
    socket: AsyncFd<OwnedFd>,
}

pub struct HostLog {
    client: HostClient,
    tail_id: u64,

    /// `None` while the daemon does not run.
    attachment: Option<Attachment>,
    next_attach_time: Instant,
    /// A paused daemon accepts the connection and does not answer, so the request has a thread.
    pending_attach: Option<JoinHandle<io::Result<Option<Session>>>>,
    /// The index of the first of `unconfirmed`.
    durable_count: u64,
    durable_sequence: Sequence,
    unconfirmed: VecDeque<Entry>,
    /// The newest, with its index.
    checkpoint: (Checkpoint, u64),
    /// The entries before it are in the node's own log.
    first_needed_index: u64,
    /// Of the entries after `checkpoint`.
    recent_bytes: u64,
    size: LogSize,
}

fn register_descriptor(descriptor: BorrowedFd, interest: Interest) -> io::Result<AsyncFd<OwnedFd>> {
    crate::clock::register_descriptor(descriptor.try_clone_to_owned()?, interest)
}

/// Keeps the woken thread from preempting the daemon, which has hundreds of other nodes to wake. A container may refuse it.
#[allow(unsafe_code)]
fn disable_wakeup_preemption() {
    // SAFETY: zeros are a valid `sched_param`, which the call only reads.
    unsafe { libc::sched_setscheduler(0, libc::SCHED_BATCH, &std::mem::zeroed()) };
}

impl HostLog {
    /// `wal` must have been opened with the daemon in `directory`. Call it inside the driver's runtime.
    pub fn open(directory: PathBuf, wal: &mut SharedWal) -> anyhow::Result<Self> {
        let (tail_id, checkpoint) = wal.start_tail()?.expect("the log was opened with a host daemon");
        let mut log = Self {
            client: HostClient::new(directory),
            tail_id,

            attachment: None,
            next_attach_time: Instant::now(),
            pending_attach: None,
            durable_count: 0,
            durable_sequence: Sequence::default(),
            unconfirmed: [Entry { sequence: Sequence::default(), prefix: &[], bytes: checkpoint.encode_entry() }]
                .into(),
            checkpoint: (checkpoint, 0),
            first_needed_index: 0,
            recent_bytes: 0,
            size: wal.get_size(),
        };
        disable_wakeup_preemption();
        log.client.connect_timeout = Duration::ZERO;
        log.finish_attach(log.client.attach_session(tail_id, RING_BYTES))?;
        Ok(log)
    }

    pub fn get_session(&mut self) -> Option<&mut Session> {
        self.attachment.as_mut().map(|attachment| &mut attachment.session)
    }

    pub fn is_full(&self) -> bool {
        self.unconfirmed.len() >= MAX_UNCONFIRMED_ENTRY_COUNT
            || self.attachment.as_ref().is_none_or(|attachment| attachment.session.is_full())
    }

    pub fn should_snapshot(&self) -> bool {
        self.size.is_snapshot_due(&WalOptions { max_log_bytes: MAX_LOG_BYTES, ..WalOptions::default() })
            || self.exceeds_tail_fraction(0, 4)
    }

    /// Returns whether the daemon would accept a record. Until a snapshot is durable, the tail also has the entries after
    /// the previous checkpoint, so those after each checkpoint get half of it.
    pub fn has_room(&self, record_bytes: usize) -> bool {
        record_bytes <= MAX_RECORD_BYTES && !self.exceeds_tail_fraction(record_bytes, 2)
    }

    fn exceeds_tail_fraction(&self, added_bytes: usize, divisor: u64) -> bool {
        self.recent_bytes + added_bytes as u64 >= MAX_TAIL_SIZE.0 / divisor - TAIL_MARGIN
            || self.get_next_index() - self.checkpoint.1 >= MAX_TAIL_SIZE.1 as u64 / divisor - TAIL_MARGIN
    }

    fn get_next_index(&self) -> u64 {
        self.durable_count + self.unconfirmed.len() as u64
    }

    /// Requires [`Self::has_room`].
    pub fn submit_record(&mut self, sequence: Sequence, record: Vec<u8>) {
        self.recent_bytes += (size_of_val(&RECORD_TAG) + record.len()) as u64;
        self.size.record_bytes += record.len();
        self.size.record_count += 1;
        self.submit_entry(Entry { sequence, prefix: &[RECORD_TAG], bytes: record });
    }

    /// Reports that the node's own log is about to get a snapshot of every record so far.
    pub fn start_snapshot(&mut self, snapshot_bytes: usize) {
        self.size = LogSize { snapshot_bytes, ..LogSize::default() };
        let sequence = self.unconfirmed.back().map_or(self.durable_sequence, |entry| entry.sequence);
        self.submit_checkpoint(sequence, self.checkpoint.0.compute_next());
    }

    /// Continues after [`SharedWal::absorb_tail`] has stored the record `sequence`, and ended the session.
    pub fn restart_tail(&mut self, sequence: Sequence, record_bytes: usize, checkpoint: Checkpoint) {
        self.attachment = None;
        self.size.record_bytes += record_bytes;
        self.first_needed_index = self.get_next_index();
        self.submit_checkpoint(sequence, checkpoint);
    }

    fn submit_checkpoint(&mut self, sequence: Sequence, checkpoint: Checkpoint) {
        (self.checkpoint, self.recent_bytes) = ((checkpoint, self.get_next_index()), 0);
        self.submit_entry(Entry { sequence, prefix: &[], bytes: checkpoint.encode_entry() });
    }

    /// Waits until every entry is durable. Meanwhile the node handles no message.
    pub async fn finish_entries(&mut self) -> anyhow::Result<()> {
        loop {
            self.poll_durable();
            if self.unconfirmed.is_empty() {
                return Ok(());
            }
            let awaited_count = self.get_next_index();
            self.get_session().into_iter().for_each(|session| session.request_wake(Some(awaited_count), None));
            self.wait_for_wake().await?;
        }
    }

    /// Ends the session, and waits until the daemon accepts a new one. Meanwhile the node handles no message.
    pub async fn reattach_session(&mut self) -> anyhow::Result<()> {
        self.attachment = None;
        while self.attachment.is_none() {
            self.wait_for_wake().await?;
        }
        Ok(())
    }

    /// Frees the records of that snapshot, which is durable now.
    pub fn finish_snapshot(&mut self) {
        self.first_needed_index = self.checkpoint.1;
        self.trim_tail();
    }

    fn trim_tail(&mut self) {
        let first_index = self.first_needed_index;
        self.get_session().into_iter().for_each(|session| session.trim_tail(first_index));
    }

    /// As of the last [`Self::poll_durable`].
    pub fn get_durable_sequence(&self) -> Sequence {
        self.durable_sequence
    }

    /// Returns the newest submitted record that is durable.
    pub fn poll_durable(&mut self) -> Sequence {
        let durable_count = self.get_session().map_or(0, |session| session.get_durable_count());
        while self.durable_count < durable_count
            && let Some(entry) = self.unconfirmed.pop_front()
        {
            (self.durable_count, self.durable_sequence) = (self.durable_count + 1, entry.sequence);
        }
        self.durable_sequence
    }

    /// Hands over the cycle's records and messages. `wait_for_wake` then returns with the next message, once the record
    /// `awaited` is durable, or after `timeout_ms`.
    pub fn request_wake(&mut self, awaited: Option<Sequence>, timeout_ms: Option<u64>) {
        let is_limited = self.unconfirmed.len() >= MAX_UNCONFIRMED_ENTRY_COUNT;
        let count_entries = |awaited| {
            usize::from(awaited > self.durable_sequence)
                + self.unconfirmed.partition_point(|entry| entry.sequence < awaited)
        };
        let entry_count = if is_limited { Some(1) } else { awaited.map(count_entries) };
        let awaited_count = entry_count.map(|count| self.durable_count + count as u64);
        if let Some(session) = self.get_session() {
            // The commit that a full ring has deferred is due even if the ring has room now.
            let timeout_ms = if session.is_full() { Some(0) } else { timeout_ms };
            session.request_wake(
                awaited_count,
                timeout_ms.map(|timeout_ms| sablewire_host::read_clock_ms() + timeout_ms + 1),
            );
        }
    }

    /// Also returns when the session has ended, or has been replaced. Cancellation safe.
    pub async fn wait_for_wake(&mut self) -> anyhow::Result<()> {
        let Some(Attachment { wake_signal, socket, .. }) = &self.attachment else {
            sleep_until(self.next_attach_time).await;
            let (client, tail_id) = (self.client.clone(), self.tail_id);
            let spawn_request = || task::spawn_blocking(move || client.attach_session(tail_id, RING_BYTES));
            let result = self.pending_attach.get_or_insert_with(spawn_request).await;
            self.pending_attach = None;
            return self.finish_attach(result?);
        };
        let has_ended = poll_fn(|context| match wake_signal.poll_write_ready(context) {
            Poll::Ready(result) => Poll::Ready(result.map(|mut guard| guard.clear_ready()).map(|()| false)),
            Poll::Pending => socket.poll_read_ready(context).map_ok(|_| true),
        });
        if has_ended.await? {
            tracing::warn!("the host daemon has stopped; the node commits nothing until it returns");
            self.poll_durable();
            self.attachment = None;
        }
        Ok(())
    }

    /// A daemon that does not run is no error.
    fn finish_attach(&mut self, result: io::Result<Option<Session>>) -> anyhow::Result<()> {
        self.next_attach_time = Instant::now() + ATTACH_RETRY_INTERVAL.mul_f64(rand::random_range(0.5..1.5));
        let session = match result {
            Ok(session) => session,
            Err(error) => {
                tracing::debug!(%error, "cannot reach the host daemon");
                return Ok(());
            }
        };
        let counts = self.durable_count..=self.durable_count + self.unconfirmed.len() as u64;
        let Some(session) = session.filter(|session| counts.contains(&session.get_durable_count())) else {
            return Err(RecordsLost.into());
        };
        let wake_signal = register_descriptor(session.get_wake_signal(), Interest::WRITABLE)?;
        let socket = register_descriptor(session.get_socket(), Interest::READABLE)?;
        self.attachment = Some(Attachment { session, wake_signal, socket });
        self.poll_durable();
        // The first trim must precede the checkpoint of `restart_tail`. The second frees repeated entries.
        self.trim_tail();
        std::mem::take(&mut self.unconfirmed).into_iter().for_each(|entry| self.submit_entry(entry));
        self.trim_tail();
        tracing::info!("connected to the host daemon");
        Ok(())
    }

    fn submit_entry(&mut self, entry: Entry) {
        self.get_session().into_iter().for_each(|session| session.append_entry([entry.prefix, &entry.bytes]));
        self.unconfirmed.push_back(entry);
    }
}

#[cfg(test)]
mod tests {
    use sablewire_host::{HostOptions, HostServer};

    use super::*;

    #[tokio::test]
    async fn tail_limits_cause_a_snapshot_and_then_refuse_records() {
        let root = tempfile::tempdir().unwrap();
        let directory = root.path().join("host");
        HostServer::start(&directory, HostOptions { thread_count: 1, counter_directory: None, ..Default::default() })
            .unwrap();
        let server = Box::new(HostClient::new(directory.clone()));
        let (mut wal, _) =
            SharedWal::open(&root.path().join("node"), Some(server), None, WalOptions::default()).unwrap();
        for record_bytes in [0, 1 << 20] {
            let mut log = HostLog::open(directory.clone(), &mut wal).unwrap();
            log.attachment = None;
            log.start_snapshot(MAX_TAIL_SIZE.0 as usize);
            let (mut record_count, mut was_snapshot_due) = (0, false);
            while log.has_room(record_bytes) {
                was_snapshot_due = log.should_snapshot();
                record_count += 1;
                log.submit_record(Sequence(record_count as u64), vec![0; record_bytes]);
                assert!(
                    2 * record_count < MAX_TAIL_SIZE.1 && 2 * record_count * record_bytes < MAX_TAIL_SIZE.0 as usize
                );
            }
            assert!(was_snapshot_due, "record_bytes {record_bytes}");
        }
    }
}
