//! The frontend's limits, with the test in the role of the sequencer.

use std::time::Duration;

use sablewire_ledger_client::protocol::{CheckpointStatement, SessionRequest};
use sablewire_ledger_core::{ConnectionId, LedgerService, LedgerState};
use sablewire_proto::{crypto::Keys, ledger::LedgerRequest, proof::Signed};
use sablewire_transport::Connection;
use tokio::{sync::oneshot, time::timeout};

use super::{
    sequencer::{EventSender, Input, Outputs},
    session::{MAX_BATCH_REQUEST_COUNT, MAX_QUEUED_EVENT_COUNT, Timeouts},
    *,
};

const LEDGER_SEED: u8 = u8::MAX;
const TIMEOUT: Duration = Duration::from_secs(60);
const SHORT_TIMEOUT: Duration = Duration::from_millis(50);
/// Longer than `TIMEOUT`, so that only the limit under test can close a connection.
const LONG_TIMEOUT: Duration = Duration::from_secs(600);
const LONG_TIMEOUTS: Timeouts = Timeouts { session_request: LONG_TIMEOUT, write: LONG_TIMEOUT, idle: LONG_TIMEOUT };
const QUERY: LedgerRequest = LedgerRequest::QueryRegistry { request_id: 1, locks: Vec::new() };

struct Harness {
    client: Connection,
    hints: Arc<SharedHints>,
    input_sender: mpsc::Sender<Input>,
    inputs: mpsc::Receiver<Input>,
    /// What ended the latest connection.
    last_error: watch::Receiver<String>,
}

fn create_transport(seed: u8) -> Transport {
    let network_id = Keys::from_seed(&[LEDGER_SEED; 32]).node_id();
    Transport::new(Arc::new(Keys::from_seed(&[seed; 32])), network_id, MAX_MESSAGE_BYTES)
}

async fn connect_client(seed: u8, address: SocketAddr) -> Connection {
    let transport = create_transport(seed);
    transport.connect(address, transport.network_id).await.unwrap()
}

impl Harness {
    async fn connect(timeouts: Timeouts) -> Self {
        let hints = SharedHints::new(&LedgerConfig::default());
        let (input_sender, inputs) = mpsc::channel(MAX_QUEUED_INPUT_COUNT);
        let (error_sender, last_error) = watch::channel(String::new());
        let frontend = Arc::new(Frontend::new(
            create_transport(LEDGER_SEED),
            input_sender.clone(),
            mpsc::unbounded_channel().0,
            hints.clone(),
            timeouts,
        ));
        let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
        let address = listener.local_addr().unwrap();
        let serve = move |stream, slot| {
            let (task, error_sender) = (frontend.clone().serve_connection(stream, slot), error_sender.clone());
            async move { task.await.inspect_err(|error| drop(error_sender.send_replace(error.to_string()))) }
        };
        tokio::spawn(hints.connections.clone().accept_connections(listener, serve));
        Self { client: connect_client(0, address).await, hints, input_sender, inputs, last_error }
    }

    async fn receive_input(&mut self) -> Input {
        timeout(TIMEOUT, self.inputs.recv()).await.expect("the frontend sends an input").unwrap()
    }

    async fn receive_requests(&mut self) -> (Vec<LedgerRequest>, oneshot::Sender<()>) {
        let Input::Requests { requests, done_sender, .. } = self.receive_input().await else {
            panic!("expected Input::Requests")
        };
        (requests, done_sender)
    }

    async fn open_session(&mut self) -> EventSender {
        self.open_session_as(true).await
    }

    async fn open_session_as(&mut self, is_funded: bool) -> EventSender {
        self.hints.is_leader.send_replace(true);
        self.client.writer.send_value(&SessionRequest::Node).await.unwrap();
        let Input::Open { event_sender, is_funded_sender, .. } = self.receive_input().await else {
            panic!("expected Input::Open")
        };
        event_sender.queue.try_send(vec![0; 8]).unwrap();
        is_funded_sender.send(is_funded).unwrap();
        self.client.reader.receive().await.unwrap();
        // A short idle timeout may have closed the session already.
        let _ = self.client.writer.send_value(&None::<Signed<CheckpointStatement>>).await;
        event_sender
    }

    async fn assert_closed(&mut self) {
        assert!(timeout(TIMEOUT, self.client.reader.receive()).await.expect("the connection closes").is_err());
    }
}

/// The acceptance waits for a round trip to the other replicas.
#[tokio::test]
async fn claims_reach_the_sequencer_before_their_session_is_accepted() {
    let mut harness = Harness::connect(LONG_TIMEOUTS).await;
    harness.hints.is_leader.send_replace(true);
    harness.client.writer.enqueue_value(&SessionRequest::Claims);
    harness.client.writer.enqueue_value(&None::<Signed<CheckpointStatement>>);
    harness.client.writer.send_value(&QUERY).await.unwrap();
    let Input::Open { event_sender, is_funded_sender, .. } = harness.receive_input().await else {
        panic!("expected Input::Open")
    };
    is_funded_sender.send(true).unwrap();
    let (requests, done_sender) = harness.receive_requests().await;
    assert_eq!(requests, [QUERY]);
    done_sender.send(()).unwrap();
    event_sender.queue.try_send(vec![7; 8]).unwrap();
    assert_eq!(harness.client.reader.receive().await.unwrap(), [7; 8]);
}

#[tokio::test]
async fn missing_session_request_closes_the_connection() {
    Harness::connect(Timeouts { session_request: SHORT_TIMEOUT, ..LONG_TIMEOUTS }).await.assert_closed().await;
}

#[tokio::test]
async fn idle_session_and_idle_standby_connection_are_closed() {
    let timeouts = Timeouts { idle: SHORT_TIMEOUT, ..LONG_TIMEOUTS };
    let mut harness = Harness::connect(timeouts).await;
    let _event_sender = harness.open_session().await;
    assert!(matches!(harness.receive_input().await, Input::Close(_)));

    let mut harness = Harness::connect(timeouts).await;
    harness.client.writer.send_value(&SessionRequest::Node).await.unwrap();
    harness.assert_closed().await;
    assert!(harness.inputs.is_empty(), "a follower opens no session");
}

#[tokio::test]
async fn blocked_write_closes_the_session() {
    let mut harness = Harness::connect(Timeouts { write: SHORT_TIMEOUT, ..LONG_TIMEOUTS }).await;
    let event_sender = harness.open_session().await;
    event_sender.queue.try_send(vec![0; 32 << 20]).unwrap();
    assert!(matches!(harness.receive_input().await, Input::Close(_)));
}

#[tokio::test]
async fn eviction_interrupts_a_blocked_write() {
    let mut harness = Harness::connect(LONG_TIMEOUTS).await;
    let event_sender = harness.open_session().await;
    event_sender.queue.try_send(vec![0; 32 << 20]).unwrap();
    // The queue is empty once the session has started the write.
    drop(event_sender.queue.reserve_many(MAX_QUEUED_EVENT_COUNT).await.unwrap());
    drop(event_sender);
    assert!(matches!(harness.receive_input().await, Input::Close(_)));
}

#[tokio::test]
async fn only_a_request_above_the_size_limit_closes_the_session() {
    let lock =
        sablewire_proto::proof::HashLock { hash: sablewire_proto::LockHash([0; 32]), expiry: sablewire_proto::Tick(0) };
    let max_lock_count =
        (MAX_MESSAGE_BYTES - borsh::object_length(&QUERY).unwrap()) / borsh::object_length(&lock).unwrap();
    for (lock_count, expected_close) in [(max_lock_count, false), (max_lock_count + 1, true)] {
        let mut harness = Harness::connect(LONG_TIMEOUTS).await;
        let _event_sender = harness.open_session().await;
        let request = LedgerRequest::QueryRegistry { request_id: 1, locks: vec![lock; lock_count] };
        let _ = harness.client.writer.send_value(&request).await;
        assert_eq!(matches!(harness.receive_input().await, Input::Close(_)), expected_close);
    }
}

#[tokio::test]
async fn connection_has_one_bounded_batch_at_the_sequencer() {
    let mut harness = Harness::connect(LONG_TIMEOUTS).await;
    let _event_sender = harness.open_session().await;
    (0..=MAX_BATCH_REQUEST_COUNT).for_each(|_| harness.client.writer.enqueue_value(&QUERY));
    harness.client.writer.flush().await.unwrap();
    for expected_count in [MAX_BATCH_REQUEST_COUNT, 1] {
        let (requests, done_sender) = harness.receive_requests().await;
        assert_eq!(requests.len(), expected_count);
        assert!(timeout(SHORT_TIMEOUT, harness.inputs.recv()).await.is_err());
        done_sender.send(()).unwrap();
    }
}

#[tokio::test]
async fn event_beyond_the_queue_limit_closes_the_session() {
    let mut harness = Harness::connect(LONG_TIMEOUTS).await;
    let (connection_id, keyring) = (ConnectionId(0), Arc::new(Keys::from_seed(&[1; 32])));
    let mut outputs = Outputs::new(keyring.clone());
    outputs.add_connection(connection_id, harness.open_session().await);
    let mut service = LedgerService::new(LedgerState::default(), keyring.clone());
    service.open_connection(connection_id, keyring.node_id());
    // The loop never yields, so the session's task drains nothing.
    for _ in 0..=MAX_QUEUED_EVENT_COUNT {
        assert_eq!(service.connection_count(), 1);
        service.handle_request(connection_id, QUERY);
        outputs.hold_events(&mut service, 1);
        outputs.release_through(&mut service, 1);
    }
    assert_eq!(service.connection_count(), 0);
    assert!(matches!(harness.receive_input().await, Input::Close(_)));
}

#[tokio::test]
async fn session_request_has_its_own_size_limit() {
    let mut harness = Harness::connect(LONG_TIMEOUTS).await;
    harness.client.writer.send(&[0; 65]).await.unwrap();
    timeout(TIMEOUT, harness.last_error.changed()).await.unwrap().unwrap();
    assert_eq!(*harness.last_error.borrow(), "message length 65 exceeds the limit of 64 bytes");
}

#[tokio::test]
async fn batch_waits_while_the_input_queue_is_full() {
    let mut harness = Harness::connect(LONG_TIMEOUTS).await;
    let _event_sender = harness.open_session().await;
    let input_sender = harness.input_sender.clone();
    let reservation = input_sender.try_reserve_many(MAX_QUEUED_INPUT_COUNT).unwrap();
    harness.client.writer.send_value(&QUERY).await.unwrap();
    assert!(timeout(SHORT_TIMEOUT, harness.inputs.recv()).await.is_err());
    drop(reservation);
    assert!(matches!(harness.receive_input().await, Input::Requests { .. }));
}
