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

use sablewire_host::{HostClient, Session};
use sablewire_store::{
    LogSize, SharedWal, WalOptions,
    shared::{Checkpoint, RECORD_TAG},
};
use sablewire_switch::Sequence;
use tokio::{
    io::{Interest, unix::AsyncFd},
    time::{Instant, sleep_until},
};

/// Holds about 900 adds, and so bounds the duration of a cycle. Only the part that a node uses takes memory.
const RING_BYTES: usize = 1 << 20;
/// Beyond it, further input joins one later record.
const MAX_UNCONFIRMED_ENTRY_COUNT: usize = 32;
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
    /// The index of the first of `unconfirmed`.
    durable_count: u64,
    durable_sequence: Sequence,
    unconfirmed: VecDeque<Entry>,
    /// The newest, with its index.
    checkpoint: (Checkpoint, u64),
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
            durable_count: 0,
            durable_sequence: Sequence::default(),
            unconfirmed: [Entry { sequence: Sequence::default(), prefix: &[], bytes: checkpoint.encode_entry() }]
                .into(),
            checkpoint: (checkpoint, 0),
            size: wal.get_size(),
        };
        disable_wakeup_preemption();
        log.client.connect_timeout = Duration::ZERO;
        log.try_attach()?;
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
        self.size.is_snapshot_due(&WalOptions::default())
    }

    pub fn submit_record(&mut self, sequence: Sequence, record: Vec<u8>) {
        self.size.record_bytes += record.len();
        self.size.record_count += 1;
        self.submit_entry(Entry { sequence, prefix: &[RECORD_TAG], bytes: record });
    }

    /// Reports that the node's own log is about to get a snapshot of every record so far.
    pub fn start_snapshot(&mut self, snapshot_bytes: usize) {
        self.size = LogSize { snapshot_bytes, ..LogSize::default() };
        self.checkpoint = (self.checkpoint.0.compute_next(), self.durable_count + self.unconfirmed.len() as u64);
        let sequence = self.unconfirmed.back().map_or(self.durable_sequence, |entry| entry.sequence);
        self.submit_entry(Entry { sequence, prefix: &[], bytes: self.checkpoint.0.encode_entry() });
    }

    /// Frees the records of that snapshot, which is durable now.
    pub fn finish_snapshot(&mut self) {
        let (_, first_index) = self.checkpoint;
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
            return self.try_attach();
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
    fn try_attach(&mut self) -> anyhow::Result<()> {
        self.next_attach_time = Instant::now() + ATTACH_RETRY_INTERVAL;
        let session = match self.client.attach_session(self.tail_id, RING_BYTES) {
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
        std::mem::take(&mut self.unconfirmed).into_iter().for_each(|entry| self.submit_entry(entry));
        tracing::info!("connected to the host daemon");
        Ok(())
    }

    fn submit_entry(&mut self, entry: Entry) {
        self.get_session().into_iter().for_each(|session| session.append_entry([entry.prefix, &entry.bytes]));
        self.unconfirmed.push_back(entry);
    }
}
