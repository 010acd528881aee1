//! Times the driver's work on the HTLCs whose lock falls into a sample. It only observes, and changes no message.

use std::{
    collections::VecDeque,
    num::NonZeroU32,
    os::fd::{AsRawFd, BorrowedFd},
    time::Duration,
};

use foldhash::HashMap;
use rustix::time::{ClockId, clock_gettime};
use sablewire_api::{InvoiceStatus, PaymentView, Trace, TraceEvent, TraceStep, get_trace_key};
use sablewire_host::read_clock_us;
use sablewire_proto::{
    HtlcId, Scid,
    wire::{Add, PeerMessage, Update},
};
use sablewire_switch::{Output, Sequence};

use crate::input::Input;

/// The tracer stops at this many steps and invoices, which take 6 MiB.
const MAX_ENTRY_COUNT: usize = 1 << 16;
/// More records than a step awaits, or than can be in flight.
const MAX_RECORD_COUNT: usize = 64;
/// One in this many cycles has its CPU time read, and multiplied by it. A reading in each cycle cost 1% of a hop.
const CPU_SAMPLE_INTERVAL: u64 = 4;

/// How a message leaves the node.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Path {
    Socket,
    /// If `is_ordered`, the daemon holds the message until every submitted record is durable.
    Host {
        is_ordered: bool,
    },
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Direction {
    Incoming,
    Outgoing,
}

/// A step whose output is still to come.
#[derive(Clone, Copy)]
struct OpenStep {
    input: TraceEvent,
    start_us: u64,
    cycle_index: u64,
    cycle_start_us: u64,
    /// Of the input's cycle, once that has ended.
    cpu_us: u64,
}

struct Record {
    sequence: Sequence,
    submitted_us: u64,
    /// The start and the end of its write.
    write_us: Option<[u64; 2]>,
}

/// A sampled attempt of this node's own payment.
struct Attempt {
    step_index: usize,
    cycle_index: u64,
    payment_key: Option<u64>,
}

#[derive(Default)]
pub struct Tracer {
    /// `None` if tracing is off.
    interval: Option<NonZeroU32>,
    trace: Trace,
    cycle_index: u64,
    cycle_start_us: u64,
    /// The thread's CPU time at the end of the previous cycle, if this cycle is measured.
    previous_cpu_us: Option<u64>,
    lock_keys: HashMap<(Direction, Scid, HtlcId), u64>,
    /// By lock key.
    open_steps: HashMap<u64, OpenStep>,
    /// By payment key. It has every pending payment, because a request does not show whether its lock will be sampled.
    requests: HashMap<u64, OpenStep>,
    /// The keys that this cycle has added to `open_steps` or `requests`.
    new_keys: Vec<u64>,
    /// By lock key.
    attempts: HashMap<u64, Attempt>,
    /// The lock key, channel and update sequence of each settle that awaits its `Ack`.
    settles: Vec<(Direction, u64, Scid, u64)>,
    records: VecDeque<Record>,
    /// The index of each step that ends with a write, the earliest submission that counts, and the awaited record.
    awaiting_steps: Vec<(usize, u64, Sequence)>,
}

impl Tracer {
    /// Samples one in `interval` locks and invoices.
    pub fn new(interval: Option<NonZeroU32>) -> Self {
        Self { interval, ..Self::default() }
    }

    pub fn get_trace(&self) -> &Trace {
        &self.trace
    }

    fn sample_hash(&self, hash: &[u8; 32]) -> Option<u64> {
        let has_room = self.trace.steps.len() + self.trace.settled_invoices.len() < MAX_ENTRY_COUNT;
        select_key(hash, self.interval).filter(|_| has_room)
    }

    pub fn start_cycle(&mut self, inputs: &[Input]) {
        if self.interval.is_none() {
            return;
        }
        self.cycle_start_us = read_clock_us();
        for input in inputs {
            if let Input::PeerMessages { messages, queued_at, socket_wait, .. } = input {
                let read_start_us =
                    || read_clock_us().saturating_sub((queued_at.elapsed() + *socket_wait).as_micros() as u64);
                messages.iter().for_each(|message| self.observe_input(message.message(), &read_start_us));
            }
        }
    }

    pub fn end_cycle(&mut self) {
        if self.interval.is_none() {
            return;
        }
        let cpu_us = if self.new_keys.is_empty() { 0 } else { self.estimate_cycle_cpu_us() };
        for key in self.new_keys.drain(..) {
            if let Some(step) = self.open_steps.get_mut(&key).or(self.requests.get_mut(&key)) {
                step.cpu_us = cpu_us;
            }
        }
        // The clock's last bits are random, whereas `cycle_index` could follow the pattern of a payment's cycles.
        self.previous_cpu_us = self.cycle_start_us.is_multiple_of(CPU_SAMPLE_INTERVAL).then(read_thread_cpu_us);
        self.cycle_index += 1;
    }

    fn estimate_cycle_cpu_us(&self) -> u64 {
        self.previous_cpu_us.map_or(0, |previous_us| CPU_SAMPLE_INTERVAL * (read_thread_cpu_us() - previous_us))
    }

    fn create_step(&mut self, key: u64, input: TraceEvent, start_us: u64) -> OpenStep {
        self.new_keys.push(key);
        OpenStep { input, start_us, cycle_index: self.cycle_index, cycle_start_us: self.cycle_start_us, cpu_us: 0 }
    }

    fn open_step(&mut self, lock_key: u64, input: TraceEvent, start_us: u64) {
        let step = self.create_step(lock_key, input, start_us);
        self.open_steps.insert(lock_key, step);
    }

    pub fn observe_request(&mut self, payment: &PaymentView) {
        let key = get_trace_key(&payment.payment_hash.0);
        if self.interval.is_some() && payment.resolved_at_ms.is_none() && !self.requests.contains_key(&key) {
            let step = self.create_step(key, TraceEvent::Request(Some(key)), self.cycle_start_us);
            self.requests.insert(key, step);
        }
    }

    /// Returns the keys of the sampled adds of `update`, and those of the sampled HTLCs that it settles.
    fn track_htlcs(&mut self, direction: Direction, update: &Update) -> [Vec<u64>; 2] {
        let (scid, mut added_keys, mut settled_keys) = (update.delta.header.body.scid, Vec::new(), Vec::new());
        for removal in &update.delta.removals {
            match self.lock_keys.remove(&(direction, scid, removal.id)) {
                Some(key) if removal.kind.opening().is_some() => settled_keys.push(key),
                Some(key) => _ = (self.open_steps.remove(&key), self.attempts.remove(&key)),
                None => {}
            }
        }
        for add in &update.delta.adds {
            if let Some(key) = self.sample_hash(&add.htlc.lock.hash.0) {
                self.lock_keys.insert((direction, scid, add.htlc.id), key);
                added_keys.push(key);
            }
        }
        [added_keys, settled_keys]
    }

    /// Removes the settles of `direction` that an `Ack` covers, and returns their lock keys.
    fn take_settles(&mut self, direction: Direction, scid: Scid, sequence: u64) -> Vec<u64> {
        let settles =
            self.settles.extract_if(.., |settle| (settle.0, settle.2) == (direction, scid) && settle.3 <= sequence);
        settles.map(|(_, key, ..)| key).collect()
    }

    fn observe_input(&mut self, message: &PeerMessage, read_start_us: &dyn Fn() -> u64) {
        match *message {
            PeerMessage::Update(ref update) => {
                let (scid, sequence) = (message.scid(), update.delta.header.body.sequence);
                let [added_keys, settled_keys] = self.track_htlcs(Direction::Incoming, update);
                added_keys.into_iter().for_each(|key| self.open_step(key, TraceEvent::Add(scid), read_start_us()));
                for key in settled_keys {
                    // Only a sender asks for an `Ack`, so most settles never get one.
                    if self.settles.len() >= MAX_RECORD_COUNT {
                        let (_, oldest_key, ..) = self.settles.remove(0);
                        self.open_steps.remove(&oldest_key);
                    }
                    self.open_step(key, TraceEvent::Settle(scid), read_start_us());
                    self.settles.push((Direction::Incoming, key, scid, sequence));
                }
            }
            PeerMessage::Fulfill { scid, id, opening, .. } => {
                if let Some(&key) = self.lock_keys.get(&(Direction::Outgoing, scid, id)) {
                    self.open_step(key, TraceEvent::Fulfill(scid), read_start_us());
                    self.link_request(key, get_trace_key(&opening.preimage.compute_hash().0));
                }
            }
            PeerMessage::Ack { scid, sequence } => {
                for key in self.take_settles(Direction::Outgoing, scid, sequence) {
                    self.open_step(key, TraceEvent::Ack(scid), read_start_us());
                }
            }
            _ => {}
        }
    }

    /// Completes the first step of an own attempt, once its opening has shown the payment.
    fn link_request(&mut self, lock_key: u64, payment_key: u64) {
        let Some(attempt) = self.attempts.get_mut(&lock_key) else { return };
        let Some(request) = self.requests.remove(&payment_key) else { return };
        let step = &mut self.trace.steps[attempt.step_index];
        (attempt.payment_key, step.input, step.start_us) = (Some(payment_key), request.input, request.start_us);
        if request.cycle_index != attempt.cycle_index {
            step.cpu_us += request.cpu_us;
        }
    }

    /// Call it as `message` is handed to its connection or to the host daemon.
    pub fn observe_message(&mut self, message: &PeerMessage, path: Path) {
        if self.interval.is_none() {
            return;
        }
        self.trace.message_count += 1;
        match *message {
            PeerMessage::Update(ref update) => {
                let (scid, sequence) = (message.scid(), update.delta.header.body.sequence);
                self.trace.add_count += update.delta.adds.len() as u64;
                let [added_keys, settled_keys] = self.track_htlcs(Direction::Outgoing, update);
                for key in added_keys {
                    if !self.open_steps.contains_key(&key) {
                        self.start_attempt(key, path);
                    }
                    self.close_step(key, TraceEvent::Add(scid), path);
                }
                for key in settled_keys {
                    if self.attempts.contains_key(&key) {
                        self.close_step(key, TraceEvent::Settle(scid), path);
                        self.settles.push((Direction::Outgoing, key, scid, sequence));
                    }
                }
            }
            PeerMessage::Fulfill { scid, id, .. } => {
                if let Some(&key) = self.lock_keys.get(&(Direction::Incoming, scid, id)) {
                    self.close_step(key, TraceEvent::Fulfill(scid), path);
                }
            }
            PeerMessage::Ack { scid, sequence } => {
                for key in self.take_settles(Direction::Incoming, scid, sequence) {
                    self.close_step(key, TraceEvent::Ack(scid), path);
                }
            }
            _ => {}
        }
    }

    /// Opens the step of an add that follows no input. Only its own record counts, since its request is still unknown.
    fn start_attempt(&mut self, lock_key: u64, path: Path) {
        let is_ordered = path == Path::Host { is_ordered: true };
        let record = self.records.iter().rev().find(|record| is_ordered || record.write_us.is_some());
        let (start_us, cycle_index) =
            (record.map_or(self.cycle_start_us, |record| record.submitted_us), self.cycle_index);
        let step =
            OpenStep { input: TraceEvent::Request(None), start_us, cycle_index, cycle_start_us: start_us, cpu_us: 0 };
        self.open_steps.insert(lock_key, step);
        self.attempts.insert(lock_key, Attempt { step_index: self.trace.steps.len(), cycle_index, payment_key: None });
    }

    /// Call it for each output of the switch. It ignores messages.
    pub fn observe_output(&mut self, output: &Output) {
        match output {
            _ if self.interval.is_none() => {}
            Output::PaymentResolved(payment) => {
                let payment_key = get_trace_key(&payment.payment_hash.0);
                self.requests.remove(&payment_key);
                let attempt = self.attempts.extract_if(|_, attempt| attempt.payment_key == Some(payment_key)).next();
                if let Some((key, _)) = attempt {
                    // Any later answer on the channel can take the place of the `Ack`.
                    if !self.open_steps.contains_key(&key) {
                        self.open_step(key, TraceEvent::Result, self.cycle_start_us);
                    }
                    self.settles.retain(|(_, other_key, ..)| *other_key != key);
                    self.close_step(key, TraceEvent::Result, Path::Socket);
                }
            }
            Output::InvoiceUpdated(view) if view.status == InvoiceStatus::Settled => {
                // A hosted node sleeps through a write that nobody awaits, so the present time can be much later.
                if let Some(key) = self.sample_hash(&view.invoice.payment_hash.0)
                    && let Some([_, end_us]) = self.records.iter().rev().find_map(|record| record.write_us)
                {
                    self.trace.settled_invoices.push((key, end_us));
                }
            }
            _ => {}
        }
    }

    fn close_step(&mut self, lock_key: u64, output: TraceEvent, path: Path) {
        let Some(OpenStep { input, start_us, cycle_start_us, cpu_us, .. }) = self.open_steps.remove(&lock_key) else {
            return;
        };
        let step_index = self.trace.steps.len();
        self.trace.steps.push(TraceStep {
            lock_key,
            input,
            output,
            is_hosted: path != Path::Socket,
            start_us,
            end_us: read_clock_us(),
            cpu_us: cpu_us + self.estimate_cycle_cpu_us(),
            write_us: 0,
            write_queue_us: 0,
        });
        match self.records.back() {
            Some(record) if record.write_us.is_none() && path == (Path::Host { is_ordered: true }) => {
                self.awaiting_steps.push((step_index, cycle_start_us, record.sequence));
            }
            _ => self.add_writes(step_index, cycle_start_us, Sequence(u64::MAX)),
        }
    }

    /// Charges a step with the finished writes of the records from the time `start_us` through `last_sequence`.
    fn add_writes(&mut self, step_index: usize, start_us: u64, last_sequence: Sequence) {
        let (step, mut time_us) = (&mut self.trace.steps[step_index], start_us);
        for record in &self.records {
            let is_awaited = record.submitted_us >= start_us && record.sequence <= last_sequence;
            let Some([write_start_us, write_end_us]) = record.write_us.filter(|_| is_awaited) else { continue };
            time_us = time_us.max(record.submitted_us);
            step.write_queue_us += write_start_us.saturating_sub(time_us);
            step.write_us += write_end_us.saturating_sub(time_us.max(write_start_us));
            time_us = time_us.max(write_end_us);
        }
        step.end_us = step.end_us.max(time_us);
    }

    pub fn observe_submission(&mut self, sequence: Sequence) {
        if self.interval.is_some() {
            if self.records.len() == MAX_RECORD_COUNT {
                self.records.pop_front();
            }
            self.records.push_back(Record { sequence, submitted_us: read_clock_us(), write_us: None });
        }
    }

    /// `get_last_write` returns the start and the end of the newest write with a record of this node.
    pub fn observe_durable_sequence(&mut self, sequence: Sequence, get_last_write: impl FnOnce() -> [u64; 2]) {
        let unwritten = self.records.iter_mut().rev().take_while(|record| record.write_us.is_none());
        let mut written = unwritten.filter(|record| record.sequence <= sequence).peekable();
        if written.peek().is_none() {
            return;
        }
        let write_us = get_last_write();
        written.for_each(|record| record.write_us = Some(write_us));
        let steps: Vec<_> = self.awaiting_steps.extract_if(.., |(.., awaited)| *awaited <= sequence).collect();
        steps.into_iter().for_each(|(step_index, start_us, awaited)| self.add_writes(step_index, start_us, awaited));
    }
}

/// Returns the key of `hash` if that is in the sample.
fn select_key(hash: &[u8; 32], interval: Option<NonZeroU32>) -> Option<u64> {
    let key = get_trace_key(hash);
    key.is_multiple_of(interval?.get().into()).then_some(key)
}

fn read_thread_cpu_us() -> u64 {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("CPU time is not negative").as_micros() as u64
}

/// Returns how long `messages` were in `socket`, or 0 if none of them can start a step.
pub fn measure_socket_wait(socket: BorrowedFd, messages: &[PeerMessage], interval: Option<NonZeroU32>) -> Duration {
    let is_sampled = |add: &Add| select_key(&add.htlc.lock.hash.0, interval).is_some();
    let may_start_step = |message: &PeerMessage| match message {
        PeerMessage::Update(update) => update.delta.adds.iter().any(is_sampled),
        // A `Ping` follows a sender's settle.
        _ => matches!(message, PeerMessage::Fulfill { .. } | PeerMessage::Ping { .. } | PeerMessage::Ack { .. }),
    };
    if interval.is_some() && messages.iter().any(may_start_step) { read_socket_wait(socket) } else { Duration::ZERO }
}

/// Returns the time since the TCP `socket` last received data. The kernel counts it in ticks of 1 to 10 ms, so only
/// the mean of many readings is accurate.
#[allow(unsafe_code)]
fn read_socket_wait(socket: BorrowedFd) -> Duration {
    // SAFETY: zeros are a valid `tcp_info`, and the kernel writes at most `length` bytes to it.
    let info = unsafe {
        let (mut info, mut length) = (std::mem::zeroed::<libc::tcp_info>(), size_of::<libc::tcp_info>() as u32);
        libc::getsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &mut length);
        info
    };
    Duration::from_millis(info.tcpi_last_data_recv.into())
}

#[cfg(test)]
mod tests {
    use std::{
        io::Write,
        net::{TcpListener, TcpStream},
        os::fd::AsFd,
    };

    use super::*;

    #[test]
    fn ordered_output_ends_with_its_write_and_omits_other_records() {
        let mut tracer = Tracer::new(NonZeroU32::new(1));
        let now_us = read_clock_us();
        let create_record = |sequence, offset_us, write_us| Record {
            sequence: Sequence(sequence),
            submitted_us: now_us + offset_us,
            write_us,
        };
        tracer.cycle_start_us = now_us + 100;
        tracer.records.extend([create_record(1, 0, Some([now_us, now_us + 150])), create_record(2, 200, None)]);
        tracer.open_step(7, TraceEvent::Add(Scid(1)), now_us);
        tracer.close_step(7, TraceEvent::Add(Scid(2)), Path::Host { is_ordered: true });
        tracer.records.push_back(create_record(3, 300, None));
        tracer.observe_durable_sequence(Sequence(1), || panic!("no record has become durable"));
        let end_us = now_us + 1_000_000_000;
        tracer.observe_durable_sequence(Sequence(3), || [end_us - 4000, end_us]);
        let step = tracer.get_trace().steps[0];
        assert_eq!((step.end_us, step.write_us, step.write_queue_us), (end_us, 4000, 1_000_000_000 - 4200));
    }

    #[test]
    fn socket_wait_counts_from_the_arrival_of_unread_data() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (server, _) = listener.accept().unwrap();
        std::thread::sleep(Duration::from_millis(100));
        let start_time = std::time::Instant::now();
        client.write_all(b"x").unwrap();
        server.peek(&mut [0]).unwrap();
        std::thread::sleep(Duration::from_millis(60));
        let wait = read_socket_wait(server.as_fd());
        let tolerance = Duration::from_millis(30);
        assert!(wait >= tolerance && wait <= start_time.elapsed() + tolerance, "{wait:?}");
    }
}
