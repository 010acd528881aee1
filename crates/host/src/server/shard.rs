//! One thread of the daemon. Each cycle collects its nodes' frames, writes once, delivers and wakes.

use std::{
    convert::Infallible,
    io,
    os::{fd::OwnedFd, unix::net::UnixStream},
    sync::{
        Arc,
        atomic::Ordering::{Relaxed, SeqCst},
        mpsc,
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use foldhash::HashMap;
use rustix::{
    buffer::spare_capacity,
    event::{EventfdFlags, epoll, eventfd},
    io::Errno,
};
use sablewire_store::shared::{Compaction, TailLog};

use super::{
    dispatch::{Dispatcher, Routes, Sender},
    mailbox::Mailbox,
    pacing::Pacing,
    trunk::TrunkTable,
};
use crate::{
    protocol::{Command, MAX_TAIL_SIZE, read_clock_ms, read_clock_us},
    ring::{Direction, FrameReader, MAX_OUTPUT_RING_BYTES, build_data_error},
};

/// Once a batch is this large, the other nodes wait for the next one.
const MAX_BATCH_BYTES: usize = 64 << 20;
/// The cycles of a busy shard in one batch interval.
const CYCLES_PER_INTERVAL: u32 = 4;
/// With fewer sessions a cycle costs little, and the shard has `SMALL_SHARD_CYCLES_PER_INTERVAL`.
const MIN_LARGE_SHARD_SESSION_COUNT: usize = 32;
const SMALL_SHARD_CYCLES_PER_INTERVAL: u32 = 16;
/// Below this cycle time, the shard waits for its nodes instead of polling them.
const MIN_POLL_INTERVAL: Duration = Duration::from_micros(250);
const SLOW_CYCLE_TIME: Duration = Duration::from_millis(250);
const MAX_WAIT_MS: u64 = 60_000;
/// In bytes and in entries.
const MAX_IDLE_TAIL_SIZE: (u64, usize) = (4 << 20, 8192);
/// What a compaction adds to one batch.
const MOVED_BYTES_PER_BATCH: usize = 1 << 20;
/// What another user may append during one compaction. Its sessions then wait, so that it cannot outrun the compaction.
const MAX_USER_BYTES_PER_COMPACTION: usize = 32 << 20;
const MAX_EVENT_COUNT: usize = 1024;
/// No session has this id.
const SIGNAL_EVENT_ID: u64 = 0;

/// Returns what runs once its changes are durable.
type Job = Box<dyn FnOnce(&mut Shard) -> Box<dyn FnOnce()> + Send>;

#[derive(Clone)]
pub struct ShardHandle {
    jobs: mpsc::Sender<Job>,
    job_signal: Arc<OwnedFd>,
}

impl ShardHandle {
    /// Runs `job` between two cycles, and returns its result once every change before it is durable.
    pub fn run_job<T: Send + 'static>(&self, job: impl FnOnce(&mut Shard) -> T + Send + 'static) -> io::Result<T> {
        let (sender, receiver) = mpsc::channel();
        _ = self.jobs.send(Box::new(move |shard| {
            let result = job(shard);
            Box::new(move || _ = sender.send(result))
        }));
        rustix::io::write(&self.job_signal, &1_u64.to_ne_bytes())?;
        receiver.recv().map_err(|_| io::Error::other("the daemon is stopping"))
    }
}

struct Session {
    sender: Sender,
    entry_count: u64,
    reader: FrameReader,
    socket: UnixStream,
    signal: OwnedFd,
}

pub struct Shard {
    pub log: TailLog,
    sessions: Vec<Session>,
    routes: Arc<Routes>,
    pacing: Arc<Pacing>,
    poller: OwnedFd,
    jobs: mpsc::Receiver<Job>,
    handle: ShardHandle,
    pub(super) compaction: Option<JoinHandle<()>>,
    /// Since the start of `compaction`, by `limited_user_id`.
    appended_bytes: HashMap<u32, usize>,
    dispatcher: Dispatcher,
    /// The mailboxes with entries in the batch, and their entry counts.
    writers: Vec<(Arc<Mailbox>, u64)>,
    buffer: Vec<u8>,
}

/// Each write to the eventfd `signal` is one event, so it is never read.
fn watch_signal(poller: &OwnedFd, signal: &OwnedFd) -> rustix::io::Result<()> {
    epoll::add(
        poller,
        signal,
        epoll::EventData::new_u64(SIGNAL_EVENT_ID),
        epoll::EventFlags::IN | epoll::EventFlags::ET,
    )
}

impl Shard {
    pub fn new(
        log: TailLog,
        routes: Arc<Routes>,
        pacing: Arc<Pacing>,
        trunks: Option<Arc<TrunkTable>>,
    ) -> io::Result<Self> {
        let (poller, (job_sender, jobs)) = (epoll::create(epoll::CreateFlags::CLOEXEC)?, mpsc::channel());
        let job_signal = Arc::new(eventfd(0, EventfdFlags::CLOEXEC)?);
        watch_signal(&poller, &job_signal)?;
        let handle = ShardHandle { jobs: job_sender, job_signal };
        let dispatcher = Dispatcher::new(Arc::clone(&routes), trunks);
        let (sessions, compaction, writers, buffer) = Default::default();
        Ok(Self {
            log,
            sessions,
            routes,
            pacing,
            poller,
            jobs,
            handle,
            compaction,
            appended_bytes: HashMap::default(),
            dispatcher,
            writers,
            buffer,
        })
    }

    pub fn get_handle(&self) -> ShardHandle {
        self.handle.clone()
    }

    /// Replaces the writer of a tail. Returns false if the tail is missing or stale.
    pub fn add_session(
        &mut self,
        id: u64,
        tail_id: u64,
        limited_user_id: Option<u32>,
        mailbox: Arc<Mailbox>,
        (socket, signal): (UnixStream, OwnedFd),
    ) -> io::Result<bool> {
        self.revoke_writer(tail_id);
        let Some(entry_count) = self.log.find_next_index(tail_id) else { return Ok(false) };
        epoll::add(&self.poller, &socket, epoll::EventData::new_u64(id), epoll::EventFlags::HUP)?;
        watch_signal(&self.poller, &signal)?;
        mailbox.region.get_header().durable_count.store(entry_count, SeqCst);
        self.routes.write().unwrap().insert(id, Arc::clone(&mailbox));
        let reader = FrameReader::new(Arc::clone(&mailbox.region), Direction::ToDaemon);
        let sender = Sender::new(id, tail_id, limited_user_id, mailbox);
        self.sessions.push(Session { sender, entry_count, reader, socket, signal });
        Ok(true)
    }

    /// Returns whether a tail has a writer, or more than the records that a killed node normally leaves.
    pub fn is_tail_active(&self, tail_id: u64) -> bool {
        let (byte_count, entry_count) = self.log.measure_tail(tail_id);
        byte_count > MAX_IDLE_TAIL_SIZE.0
            || entry_count > MAX_IDLE_TAIL_SIZE.1
            || self.sessions.iter().any(|session| session.sender.tail_id == tail_id)
    }

    /// Discards what the writer of a tail has left in its ring, entries and frames alike.
    pub fn revoke_writer(&mut self, tail_id: u64) {
        if let Some(index) = self.sessions.iter().position(|session| session.sender.tail_id == tail_id) {
            let session = self.sessions.swap_remove(index);
            self.routes.write().unwrap().remove(&session.sender.session_id);
            _ = epoll::delete(&self.poller, &session.socket);
            _ = epoll::delete(&self.poller, &session.signal);
        }
    }

    pub fn run(mut self) -> anyhow::Result<Infallible> {
        let mut events = Vec::with_capacity(MAX_EVENT_COUNT);
        loop {
            let (start_time, interval) = (Instant::now(), self.pacing.get_interval());
            let is_large = self.sessions.len() >= MIN_LARGE_SHARD_SESSION_COUNT;
            let cycle_time = interval / if is_large { CYCLES_PER_INTERVAL } else { SMALL_SHARD_CYCLES_PER_INTERVAL };
            let is_polling = cycle_time >= MIN_POLL_INTERVAL;
            let interval_ms = interval.as_millis() as u64;
            let jobs: Vec<_> = self.jobs.try_iter().collect();
            let completions: Vec<_> = jobs.into_iter().map(|job| job(&mut self)).collect();
            self.prefetch_sessions();
            self.collect_frames();
            let is_busy = self.dispatcher.has_frames() || !self.writers.is_empty();
            self.dispatcher.deliver_frames(false);
            if !is_polling {
                self.dispatcher.notify_recipients(interval_ms);
            }

            let write_start_us = read_clock_us();
            self.log.write_batch()?;
            let write_end_us = read_clock_us();
            let write_time = Duration::from_micros(write_end_us - write_start_us);
            for (mailbox, entry_count) in self.writers.drain(..) {
                let [start_us, end_us] = &mailbox.region.get_header().last_write_us;
                start_us.store(write_start_us, Relaxed);
                end_us.store(write_end_us, Relaxed);
                mailbox.region.get_header().durable_count.store(entry_count, SeqCst);
            }
            self.dispatcher.deliver_frames(true);
            self.dispatcher.notify_recipients(interval_ms);
            completions.into_iter().for_each(|complete| complete());

            let is_waiting = !is_polling || !is_busy;
            self.prefetch_sessions();
            let next_cycle_ms = self.wake_sessions(interval_ms, is_waiting);
            if let Some(compaction) = self.log.rotate_if_full()? {
                self.start_compaction(compaction)?;
            }
            if start_time.elapsed() > SLOW_CYCLE_TIME {
                tracing::warn!(cycle_time = ?start_time.elapsed(), ?write_time, "a cycle was slow");
            }
            if is_polling {
                thread::sleep(cycle_time.saturating_sub(start_time.elapsed()));
            }
            self.poll_sockets(&mut events, if is_waiting { next_cycle_ms.saturating_sub(read_clock_ms()) } else { 0 })?;
        }
    }

    /// The nodes evict a scan's cache lines while this thread waits. Their misses overlap only in a loop as short as this.
    fn prefetch_sessions(&self) {
        let read_flag = |session: &Session| session.sender.mailbox.region.get_header().is_node_waiting.load(Relaxed);
        std::hint::black_box(self.sessions.iter().map(read_flag).fold(0, u32::wrapping_add));
    }

    fn collect_frames(&mut self) {
        let Self { log, sessions, dispatcher, writers, buffer, compaction, appended_bytes, .. } = self;
        if compaction.as_ref().is_none_or(JoinHandle::is_finished) {
            appended_bytes.clear();
        }
        dispatcher.start_cycle();
        let (mut invalid_tail_ids, mut served_count) = (Vec::new(), 0);
        for Session { sender, entry_count, reader, .. } in sessions.iter_mut() {
            served_count += 1;
            if !reader.has_unread_bytes() {
                continue;
            }
            let (tail_id, mut is_fenced) = (sender.tail_id, false);
            let user_bytes = sender.limited_user_id.map(|user_id| appended_bytes.entry(user_id).or_default());
            if user_bytes.as_deref() > Some(&(MAX_USER_BYTES_PER_COMPACTION - MAX_OUTPUT_RING_BYTES)) {
                continue;
            }
            let (previous_count, previous_bytes) = (*entry_count, log.count_batch_bytes());
            let result = reader.read_frames(buffer, |command, payload| {
                match command {
                    Command::Append => {
                        let (byte_count, length) = log.measure_tail(tail_id);
                        if byte_count >= MAX_TAIL_SIZE.0 || length >= MAX_TAIL_SIZE.1 {
                            return Err(build_data_error(format!(
                                "its tail has {byte_count} bytes in {length} entries"
                            )));
                        }
                        log.append_entry(tail_id, payload);
                        *entry_count += 1;
                    }
                    Command::Trim { first_index } => log.trim_tail(tail_id, first_index),
                    Command::Send { destination, stream_id, is_ordered } => {
                        dispatcher.push_data(sender, destination, stream_id, is_ordered || is_fenced, payload)?;
                    }
                    Command::Fence => is_fenced = true,
                    Command::Credit { destination, stream_id, byte_count } => {
                        dispatcher.push_credit(sender, destination, stream_id, byte_count);
                    }
                    Command::Open { route_id, remote } => dispatcher.open_stream(sender, route_id, remote, payload)?,
                    Command::Close { route_id } => sender.close_stream(route_id),
                }
                Ok(())
            });
            match result {
                Ok(false) => {}
                Ok(true) => sender.mailbox.cancel_pause(),
                Err(error) => {
                    tracing::warn!(session_id = sender.session_id, %error, "ending the session of a node");
                    invalid_tail_ids.push(tail_id);
                }
            }
            if *entry_count > previous_count {
                writers.push((Arc::clone(&sender.mailbox), *entry_count));
            }
            if let Some(user_bytes) = user_bytes {
                *user_bytes += log.count_batch_bytes() - previous_bytes;
            }
            if log.count_batch_bytes() > MAX_BATCH_BYTES {
                break;
            }
        }
        sessions.rotate_left(served_count);
        invalid_tail_ids.into_iter().for_each(|tail_id| self.revoke_writer(tail_id));
    }

    /// Returns the time of the next cycle if no node asks for one. With `is_waiting`, each is told to ask.
    fn wake_sessions(&self, interval_ms: u64, is_waiting: bool) -> u64 {
        let now_ms = read_clock_ms();
        self.sessions.iter().fold(
            now_ms + MAX_WAIT_MS,
            |next_ms, Session { sender: Sender { mailbox, .. }, reader, .. }| {
                let header = mailbox.region.get_header();
                if header.is_daemon_waiting.load(SeqCst) != u32::from(is_waiting) {
                    header.is_daemon_waiting.store(is_waiting.into(), SeqCst);
                }
                mailbox.refill_ring();
                let due_ms = mailbox.wake_if_due(now_ms, interval_ms).unwrap_or(u64::MAX);
                if reader.has_unread_bytes() { 0 } else { next_ms.min(due_ms) }
            },
        )
    }

    fn poll_sockets(&mut self, events: &mut Vec<epoll::Event>, timeout_ms: u64) -> anyhow::Result<()> {
        let timeout = Duration::from_millis(timeout_ms).try_into()?;
        match epoll::wait(&self.poller, spare_capacity(events), Some(&timeout)) {
            Ok(_) | Err(Errno::INTR) => {}
            Err(errno) => return Err(errno.into()),
        }
        for id in events.drain(..).map(|event| event.data.u64()).filter(|id| *id != SIGNAL_EVENT_ID) {
            if let Some(session) = self.sessions.iter().find(|session| session.sender.session_id == id) {
                self.revoke_writer(session.sender.tail_id);
            }
        }
        Ok(())
    }

    /// If the previous compaction still runs, this one only deletes files. The next one lists the same entries again.
    fn start_compaction(&mut self, Compaction { obsolete_paths, keys, entries }: Compaction) -> io::Result<()> {
        let (handle, is_moving) = (self.get_handle(), self.compaction.as_ref().is_none_or(JoinHandle::is_finished));
        let compact = move || {
            obsolete_paths.iter().try_for_each(std::fs::remove_file)?;
            let mut moves = keys.into_iter().take_while(|_| is_moving).zip(entries?).peekable();
            while moves.peek().is_some() {
                let (mut portion, mut byte_count) = (Vec::new(), 0);
                while let Some((key, entry)) = moves.next_if(|_| byte_count < MOVED_BYTES_PER_BATCH) {
                    // A damaged entry stays where it is, and fails the start of its node alone.
                    let Ok(entry) = entry.inspect_err(|error| tracing::warn!("{error}")) else { continue };
                    byte_count += entry.len();
                    portion.push((key, entry));
                }
                handle
                    .run_job(move |shard| portion.iter().for_each(|(key, entry)| shard.log.move_entry(*key, entry)))?;
            }
            io::Result::Ok(())
        };
        let report = |error| tracing::warn!(%error, "cannot free the files of old generations");
        let thread =
            thread::Builder::new().name("compaction".into()).spawn(move || compact().unwrap_or_else(report))?;
        if is_moving {
            self.compaction = Some(thread);
        }
        Ok(())
    }
}
