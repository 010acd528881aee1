//! What the daemon delivers, and what a node that misbehaves cannot do to the others.

mod trunks;

use std::{
    io::Write,
    os::unix::net::UnixStream,
    time::{Duration, Instant},
};

use rustix::event::{PollFd, PollFlags, epoll};
use sablewire_host::{
    Delivery, DeliveryKind, HostClient, HostOptions, HostServer, Session, TrunkOptions, read_clock_ms,
};
use sablewire_store::shared::{TailLog, TailLogOptions, TailServer};

const TIMEOUT: Duration = Duration::from_secs(30);
const LOG_OPTIONS: TailLogOptions = TailLogOptions { generation_bytes: 1 << 20, retained_bytes_per_tail: 0 };

struct Host {
    directory: tempfile::TempDir,
    client: HostClient,
}

struct Node {
    tail_id: u64,
    session: Session,
    poller: std::os::fd::OwnedFd,
}

impl Host {
    fn start() -> Self {
        Self::start_with_trunks(None)
    }

    fn start_with_trunks(trunks: Option<TrunkOptions>) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let options =
            HostOptions { thread_count: 2, counter_directory: None, log: LOG_OPTIONS, trunks, ..Default::default() };
        HostServer::start(directory.path(), options).unwrap();
        Self { client: HostClient::new(directory.path().to_owned()), directory }
    }

    fn add_node(&self, ring_bytes: usize) -> Node {
        let tail_id = rand::random();
        self.client.create_tail(tail_id).unwrap();
        let session = self.client.attach_session(tail_id, ring_bytes).unwrap().unwrap();
        let poller = epoll::create(epoll::CreateFlags::CLOEXEC).unwrap();
        let flags = epoll::EventFlags::OUT | epoll::EventFlags::ET;
        epoll::add(&poller, session.get_wake_signal(), epoll::EventData::new_u64(0), flags).unwrap();
        let node = Node { tail_id, session, poller };
        assert!(node.wait_for_wake(TIMEOUT), "a new registration reports the current state");
        node
    }
}

impl Node {
    fn get_id(&self) -> u64 {
        self.session.get_address().session_id
    }

    fn wait_for_wake(&self, timeout: Duration) -> bool {
        let mut events = Vec::with_capacity(1);
        epoll::wait(&self.poller, rustix::buffer::spare_capacity(&mut events), Some(&timeout.try_into().unwrap()))
            .unwrap()
            == 1
    }

    /// Returns once the daemon has processed all that the node has sent.
    fn flush_frames(&mut self) {
        let awaited_count = self.session.get_durable_count() + 1;
        self.session.append_entry([&[], &[]]);
        while self.session.get_durable_count() < awaited_count {
            self.session.request_wake(Some(awaited_count), None);
            assert!(self.wait_for_wake(TIMEOUT));
        }
    }

    fn receive_until(&mut self, is_last: impl Fn(&Delivery) -> bool) -> Vec<(Delivery, Vec<u8>)> {
        let (mut frames, mut is_done) = (Vec::new(), false);
        while !is_done {
            self.session.request_wake(None, None);
            assert!(self.wait_for_wake(TIMEOUT));
            let collect = |delivery, bytes: &[u8]| {
                is_done |= is_last(&delivery);
                frames.push((delivery, bytes.to_vec()));
            };
            self.session.receive_frames(collect).unwrap();
        }
        frames
    }
}

#[test]
fn ordered_frame_arrives_after_its_record_is_durable_and_its_sender_sleeps() {
    let host = Host::start();
    let [mut sender, mut receiver] = [0; 2].map(|ring_bytes| host.add_node(ring_bytes));
    for entry_count in 1..=50 {
        sender.session.append_entry([b"record", &[]]);
        sender.session.send_bytes(receiver.get_id(), 1, true, b"proof");
        sender.session.send_bytes(receiver.get_id(), 0, false, b"fulfill");
        sender.session.request_wake(None, None);
        let frames = receiver.receive_until(|delivery| delivery.stream_id == 1);
        assert_eq!(sender.session.get_durable_count(), entry_count);
        let frames: Vec<_> = frames.iter().map(|(delivery, bytes)| (delivery.source, &bytes[..])).collect();
        assert_eq!(frames, [(sender.get_id(), &b"fulfill"[..]), (sender.get_id(), b"proof")]);
    }
    assert!(!sender.wait_for_wake(Duration::ZERO));
}

#[test]
fn unordered_frame_does_not_overtake_a_fence() {
    let host = Host::start();
    let [mut sender, mut receiver] = [0; 2].map(|ring_bytes| host.add_node(ring_bytes));
    sender.session.send_bytes(receiver.get_id(), 1, true, b"proof");
    sender.session.send_fence();
    sender.session.send_bytes(receiver.get_id(), 0, false, b"ping");
    sender.flush_frames();
    assert_eq!(receiver.receive_until(|delivery| delivery.stream_id == 0)[0].1, b"proof");
}

#[test]
fn node_is_woken_once_and_not_before_its_time() {
    let host = Host::start();
    let (mut node, wake_at_ms) = (host.add_node(0), read_clock_ms() + 100);
    node.session.request_wake(None, Some(wake_at_ms));
    assert!(node.wait_for_wake(TIMEOUT) && read_clock_ms() >= wake_at_ms);
    assert!(!node.wait_for_wake(Duration::from_millis(100)));
}

#[test]
fn revoked_writer_commits_and_delivers_nothing() {
    let host = Host::start();
    let [mut old_writer, mut receiver, mut other] = [0; 3].map(|ring_bytes| host.add_node(ring_bytes));
    old_writer.flush_frames();
    let content = host.client.read_tail(old_writer.tail_id).unwrap();
    old_writer.session.append_entry([b"late", &[]]);
    old_writer.session.send_bytes(receiver.get_id(), 1, true, b"late");
    old_writer.session.request_wake(None, None);
    let mut sockets = [PollFd::from_borrowed_fd(old_writer.session.get_socket(), PollFlags::IN)];
    assert_eq!(rustix::event::poll(&mut sockets, Some(&TIMEOUT.try_into().unwrap())), Ok(1));

    other.flush_frames();
    other.session.send_bytes(receiver.get_id(), 2, true, b"other");
    other.flush_frames();
    assert_eq!(receiver.receive_until(|delivery| delivery.stream_id == 2).len(), 1);
    assert_eq!(host.client.read_tail(old_writer.tail_id).unwrap(), content);
}

#[test]
fn flood_to_a_node_that_does_not_read_costs_only_its_sender() {
    let host = Host::start();
    let [mut flooder, mut honest, mut receiver] = [4 << 20, 0, 64 << 10].map(|ring_bytes| host.add_node(ring_bytes));
    for flood_bytes in [1 << 20, 20 << 20] {
        flooder.session.send_bytes(receiver.get_id(), 0, false, &vec![0; flood_bytes]);
        flooder.flush_frames();
        honest.session.send_bytes(receiver.get_id(), flood_bytes as u64, false, b"honest");
        honest.flush_frames();
    }
    let frames = receiver.receive_until(|delivery| delivery.stream_id == 20 << 20);
    assert!(frames.len() < 20, "the honest frames waited behind {} others", frames.len());
    assert_eq!(frames.iter().filter(|(_, bytes)| bytes == b"honest").count(), 2);
    let resets: Vec<_> = frames
        .iter()
        .filter(|(delivery, _)| delivery.kind == DeliveryKind::Reset)
        .map(|(delivery, _)| delivery.source)
        .collect();
    assert_eq!(resets, [flooder.get_id()]);
}

#[test]
fn garbage_and_stalled_requests_hold_up_no_other_node() {
    let host = Host::start();
    let [mut attacker, _, mut honest] = [0; 3].map(|ring_bytes| host.add_node(ring_bytes));
    let [_stalled, mut garbage] = [(); 2].map(|()| UnixStream::connect(host.directory.path().join("socket")).unwrap());
    garbage.write_all(&[0xff; 100]).unwrap();
    // A daemon that signalled with a write would block on this full counter.
    rustix::io::write(attacker.session.get_wake_signal(), &(u64::MAX / 2 + 1).to_ne_bytes()).unwrap();
    attacker.session.trim_tail(u64::MAX);
    attacker.session.send_bytes(honest.get_id() ^ 1, 0, false, b"guess");
    attacker.session.request_wake(Some(0), Some(0));

    let start_time = Instant::now();
    honest.flush_frames();
    assert_eq!(host.client.read_tail(honest.tail_id).unwrap().unwrap().entries, [b""]);
    assert!(host.client.attach_session(honest.tail_id ^ 1, 0).unwrap().is_none());
    assert!(start_time.elapsed() < TIMEOUT / 2);
}

#[test]
fn rollback_of_a_shard_marks_its_tails_as_stale() {
    let root = tempfile::tempdir().unwrap();
    let [directory, old_directory, counter_directory] = ["shard", "old", "counters"].map(|name| root.path().join(name));
    let open_log = || TailLog::open(&directory, Some(&counter_directory), false, LOG_OPTIONS).unwrap();
    let mut log = open_log();
    log.create_tail(1, 0);
    log.write_batch().unwrap();
    assert!(std::process::Command::new("cp").arg("-a").args([&directory, &old_directory]).status().unwrap().success());
    log.append_entry(1, b"record");
    log.write_batch().unwrap();
    drop(log);
    assert_eq!(open_log().find_next_index(1), Some(1));

    std::fs::remove_dir_all(&directory).unwrap();
    std::fs::rename(old_directory, &directory).unwrap();
    assert_eq!([(); 2].map(|()| open_log().find_next_index(1)), [None; 2]);
}

#[test]
fn restarts_do_not_accumulate_files() {
    let directory = tempfile::tempdir().unwrap();
    let open_log = || TailLog::open(directory.path(), None, false, LOG_OPTIONS).unwrap();
    for tail_id in 0..10 {
        let mut log = open_log();
        log.create_tail(tail_id, 0);
        log.append_entry(tail_id, &tail_id.to_le_bytes());
        log.write_batch().unwrap();
        if let Some(compaction) = log.rotate_if_full().unwrap() {
            compaction.obsolete_paths.iter().for_each(|path| std::fs::remove_file(path).unwrap());
            for (key, entry) in compaction.keys.into_iter().zip(compaction.entries.unwrap()) {
                log.move_entry(key, &entry.unwrap());
            }
            log.write_batch().unwrap();
        }
    }
    let names = std::fs::read_dir(&directory).unwrap().map(|entry| entry.unwrap().file_name().into_string().unwrap());
    let names: Vec<_> = names.filter(|name| name.starts_with("generation.")).collect();
    // Three are in use, and the entries of one have just been moved.
    assert!(names.len() <= 4, "{names:?}");
    let log = open_log();
    for tail_id in 0..10 {
        let (_, entries) = log.open_tail(tail_id).unwrap().unwrap();
        assert_eq!(entries.map(Result::unwrap).collect::<Vec<_>>(), [tail_id.to_le_bytes()]);
    }
}
