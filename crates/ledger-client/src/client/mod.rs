//! A node's connection to whichever replica is the leader.

mod admin;
mod backoff;
mod claims;
mod leader_search;
mod route;
mod subscription;
mod turns;

use std::{collections::VecDeque, io, sync::Arc, time::Duration};

use borsh::BorshDeserialize;
use rand::{RngCore, TryRngCore, rngs::OsRng};
use sablewire_proto::{
    NodeId, Timestamp,
    crypto::Keyring,
    extension::decode_message,
    ledger::{DEFAULT_LEASE_MS, Heartbeat, LedgerEvent, LedgerRequest, Ownership},
    proof::Signed,
};
use sablewire_transport::{Connection, MessageReader, Transport, TransportError};
use tokio::time::{Instant, sleep_until};

pub use self::{
    admin::{AdminClient, AdminError},
    leader_search::{ClientKind, LeaderSearch},
};
use self::{claims::ClaimBypass, route::RouteSelector, subscription::SubscriptionCache};
use crate::protocol::{CheckpointStatement, ClientCheckpoint, MAX_RESPONSE_BYTES, SessionRequest};

/// Bounds the time until the next attempt on an unresponsive replica.
const REPLICA_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
/// The response timeout doubles after each expiry, so that a hub's channel records also arrive over a slow link.
const MIN_RESPONSE_TIMEOUT: Duration = Duration::from_secs(4);
const MAX_RESPONSE_TIMEOUT: Duration = Duration::from_secs(64);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ClientEvent {
    /// A new connection, which has no subscription and no outstanding request.
    Connected,
    /// Outstanding requests will not be answered. Submitted transactions may still be applied.
    Disconnected,
    Event(LedgerEvent),
}

/// The ledger's replicas, and the identity with which a client connects to them.
#[derive(Clone)]
pub struct Replicas {
    pub transport: Transport,
    /// The `host:port` of each.
    pub addresses: Vec<String>,
}

enum ClientState {
    Connecting,
    /// A new leader has accepted the client, which has yet to report that.
    Accepted(Box<Connection>),
    Connected(Box<Session>),
}

struct Session {
    connection: Connection,
    /// When each acquisition, heartbeat and query that is not answered yet was sent.
    request_times: VecDeque<Instant>,
    response_deadline: Instant,
    /// On a relayed session, the nonce that stands for the `sent_at` of each unanswered heartbeat.
    heartbeat_nonces: VecDeque<(Timestamp, Timestamp)>,
    has_subscribed: bool,
    /// The cached records that the ledger has confirmed, until they are delivered.
    confirmed_events: VecDeque<LedgerEvent>,
}

/// A reconnecting client without a task of its own: it makes progress while [`Self::receive_event`] is polled.
pub struct LedgerClient {
    routes: RouteSelector,
    claims: ClaimBypass,
    subscription: SubscriptionCache,
    response_timeout: Duration,
    state: ClientState,
    checkpoint: ClientCheckpoint,
}

impl LedgerClient {
    /// `addresses` holds the `host:port` of each replica.
    pub fn new(keyring: Arc<dyn Keyring>, network_id: NodeId, addresses: Vec<String>) -> Self {
        Self {
            routes: RouteSelector::new(Arc::new(Replicas::new(keyring, network_id, addresses)), Vec::new()),
            claims: ClaimBypass::default(),
            subscription: SubscriptionCache::default(),
            response_timeout: MIN_RESPONSE_TIMEOUT,
            state: ClientState::Connecting,
            checkpoint: ClientCheckpoint::None,
        }
    }

    /// Makes the client prefer one of the relays at `relay_addresses` to a direct session.
    pub fn with_relays(mut self, relay_addresses: Vec<String>) -> Self {
        if !relay_addresses.is_empty() {
            self.routes = RouteSelector::new(self.routes.replicas, relay_addresses);
        }
        self
    }

    /// Sets the size of the network, which spaces the direct attempts of a client with relays. Call it after [`Self::with_relays`].
    pub fn set_node_count(&mut self, node_count: usize) {
        self.routes.turns.set_node_count(node_count);
    }

    /// Returns whether the current session passes through one of [`Self::with_relays`].
    pub fn is_relayed(&self) -> bool {
        self.routes.is_relayed()
    }

    /// Starts the direct attempts now, if the client waits for a session or for an answer. For a node with an unsent claim.
    pub fn bypass_relays(&mut self) {
        if !matches!(&self.state, ClientState::Connected(session) if session.request_times.is_empty()) {
            self.routes.start_direct_search();
        }
    }

    /// With `needs_relay`, the client does not first wait for a direct session. See [`Self::needs_relay`].
    pub fn with_follower_relay(mut self, needs_relay: bool) -> Self {
        if let Some(search) = self.routes.direct.as_mut().filter(|_| needs_relay) {
            search.start_with_relay();
        }
        self
    }

    /// Returns whether the last session was accepted only after a request for a follower's relay.
    pub fn needs_relay(&self) -> bool {
        self.routes.direct.as_ref().is_some_and(|search| search.needs_relay)
    }

    /// Sets the statement that an earlier process has stored. Call it before [`Self::receive_event`].
    pub fn restore_statement(&mut self, statement: Signed<CheckpointStatement>) {
        self.checkpoint = ClientCheckpoint::Stored(statement);
    }

    /// Returns a statement that covers every delivered event.
    pub fn get_statement(&self) -> Option<&Signed<CheckpointStatement>> {
        self.checkpoint.get_statement()
    }

    /// Sends `request` without blocking, on the connection of the last [`ClientEvent::Connected`]. Drops it while
    /// disconnected, so a request never moves to a later connection.
    pub fn send_request(&mut self, request: &LedgerRequest) {
        let ClientState::Connected(session) = &mut self.state else { return };
        if matches!(
            request,
            LedgerRequest::AcquireNode(_)
                | LedgerRequest::QueryGrantedInstance
                | LedgerRequest::Heartbeat { .. }
                | LedgerRequest::QueryRegistry { .. }
        ) {
            if session.request_times.is_empty() {
                session.response_deadline = Instant::now() + self.routes.extend_timeout(self.response_timeout);
                self.routes.set_oldest_request_time(Some(Instant::now()));
            }
            session.request_times.push_back(Instant::now());
        }
        match *request {
            LedgerRequest::Heartbeat { sent_at, .. } if self.routes.is_relayed() => {
                let nonce = Timestamp(OsRng.unwrap_err().next_u64());
                session.heartbeat_nonces.push_back((nonce, sent_at));
                // The relay serves the graph, so that an update costs the ledger nothing for each node.
                session
                    .connection
                    .writer
                    .enqueue_value(&LedgerRequest::Heartbeat { sent_at: nonce, graph_version: u64::MAX });
            }
            LedgerRequest::Subscribe { node_id, late_settle_count } => {
                let is_first = !std::mem::replace(&mut session.has_subscribed, true);
                let digest = is_first.then(|| self.subscription.offer_records()).flatten();
                let short_request =
                    digest.map(|digest| LedgerRequest::Resubscribe { node_id, late_settle_count, digest });
                session.connection.writer.enqueue_value(short_request.as_ref().unwrap_or(request));
            }
            _ => session.connection.writer.enqueue_value(request),
        }
        if let Some(probe) = self.claims.observe_request(request, self.routes.is_relayed()) {
            return self.send_request(&probe);
        }
        // After an error the bytes stay queued, so `receive_event` meets the error again and reports it.
        let _ = session.connection.writer.try_flush();
    }

    /// Closes every connection without an event. The next call of [`Self::receive_event`] starts to reconnect.
    pub fn disconnect(&mut self) {
        self.routes.restart_attempts();
        self.claims.drop_claims();
        self.state = ClientState::Connecting;
    }

    /// Returns the next event. Cancel-safe.
    pub async fn receive_event(&mut self) -> ClientEvent {
        loop {
            match self.receive_any_event().await {
                Some(ClientEvent::Event(LedgerEvent::Registry(answer)))
                    if self.claims.confirm_probe(answer.request_id) => {}
                Some(ClientEvent::Event(event)) => {
                    self.subscription.observe_event(&event);
                    return ClientEvent::Event(event);
                }
                Some(event) => return event,
                None => {}
            }
        }
    }

    async fn receive_any_event(&mut self) -> Option<ClientEvent> {
        let Self { routes, claims, subscription, state, checkpoint, response_timeout } = self;
        let replicas = Arc::clone(&routes.replicas);
        let send_claims = claims.send_overdue_claims(&replicas, checkpoint);
        let ClientState::Connected(session) = state else {
            let mut connection = match std::mem::replace(state, ClientState::Connecting) {
                ClientState::Accepted(connection) => *connection,
                _ => tokio::select! {
                    connection = routes.wait_for_session() => connection,
                    never = send_claims => match never {},
                },
            };
            connection.writer.enqueue_value(checkpoint);
            let session = Session {
                connection,
                request_times: VecDeque::new(),
                heartbeat_nonces: VecDeque::new(),
                response_deadline: Instant::now(),
                has_subscribed: false,
                confirmed_events: VecDeque::new(),
            };
            *state = ClientState::Connected(Box::new(session));
            return Some(ClientEvent::Connected);
        };
        if let Some(event) = session.confirmed_events.pop_front() {
            return Some(ClientEvent::Event(event));
        }
        let Connection { reader, writer, .. } = &mut session.connection;
        let result = tokio::select! {
            biased;
            Err(error) = writer.flush() => Err(error),
            result = receive_event_message(reader) => result,
            never = send_claims => match never {},
            connection = routes.wait_for_session() => {
                tracing::info!(is_relayed = routes.is_relayed(), "moving to a new session with the ledger");
                *state = ClientState::Accepted(Box::new(connection));
                return Some(ClientEvent::Disconnected);
            }
            () = sleep_until(session.response_deadline), if !session.request_times.is_empty() => {
                *response_timeout = MAX_RESPONSE_TIMEOUT.min(2 * *response_timeout);
                Err(create_timeout_error())
            }
        };
        let accept_message = |(statement, mut event)| {
            if let Some(LedgerEvent::Heartbeat(Heartbeat { requested_at: Some(requested_at), .. })) = &mut event
                && routes.is_relayed()
            {
                *requested_at = session.redeem_nonce(*requested_at)?;
            }
            accept_statement(checkpoint, statement)?;
            if event.take_if(|event| matches!(event, LedgerEvent::RecordsUnchanged)).is_some() {
                session.confirmed_events = (subscription.take_offered_events())
                    .ok_or_else(|| io::Error::other("RecordsUnchanged answers no Resubscribe of this session"))?;
            }
            Ok(event)
        };
        match result.and_then(accept_message) {
            Ok(event) => {
                let event = event?;
                let mut lease_duration = Duration::ZERO;
                match event {
                    LedgerEvent::Heartbeat(Heartbeat { requested_at: Some(_), .. }) | LedgerEvent::Registry(_) => {
                        session.request_times.pop_front();
                        *response_timeout = MIN_RESPONSE_TIMEOUT;
                        routes.turns.record_answer();
                    }
                    LedgerEvent::Ownership(Ownership::Contested) => {
                        lease_duration = Duration::from_millis(DEFAULT_LEASE_MS);
                        session.request_times.iter_mut().for_each(|time| *time = Instant::now() + lease_duration);
                    }
                    LedgerEvent::Ownership(Ownership::StaleDisk(_)) => {}
                    // These precede the subscription's records, which may need the doubled `response_timeout`.
                    LedgerEvent::Ownership(_) | LedgerEvent::GrantedInstance(_) => {
                        _ = session.request_times.pop_front()
                    }
                    LedgerEvent::Receipt { .. }
                    | LedgerEvent::Payout(_)
                    | LedgerEvent::ChannelRules(_)
                    | LedgerEvent::GraphUpdates { .. } => {}
                    // The others can be unsolicited, so they do not show that requests arrive.
                    _ => return Some(ClientEvent::Event(event)),
                }
                session.response_deadline = Instant::now() + lease_duration + routes.extend_timeout(*response_timeout);
                routes.set_oldest_request_time(session.request_times.front().copied());
                Some(ClientEvent::Event(event))
            }
            Err(error) => {
                tracing::warn!(%error, "lost the ledger connection");
                routes.forget_session();
                *state = ClientState::Connecting;
                Some(ClientEvent::Disconnected)
            }
        }
    }
}

impl Session {
    /// Returns the `sent_at` of the heartbeat with `nonce`. A process that returns to a memory snapshot has its old session
    /// keys, so a relay could otherwise renew its lease with the recorded answers of the lost period.
    fn redeem_nonce(&mut self, nonce: Timestamp) -> io::Result<Timestamp> {
        let sent_at =
            self.heartbeat_nonces.pop_front().filter(|(expected, _)| *expected == nonce).map(|(_, sent_at)| sent_at);
        sent_at.ok_or_else(|| io::Error::other("a heartbeat answers a request that this process has not sent"))
    }
}

/// Skips the optional events that this release does not know, but not their statements. Cancel-safe.
async fn receive_event_message(
    reader: &mut MessageReader,
) -> Result<(Option<Signed<CheckpointStatement>>, Option<LedgerEvent>), TransportError> {
    let mut bytes = reader.receive().await?;
    Ok((BorshDeserialize::deserialize(&mut bytes)?, decode_message(bytes)?))
}

/// Stores `statement` in `newest`. Fails if the ledger is behind it, without a newly accepted loss.
fn accept_statement(
    newest: &mut ClientCheckpoint,
    statement: Option<Signed<CheckpointStatement>>,
) -> Result<(), TransportError> {
    if let Some(statement) = statement {
        let known = newest.get_statement().filter(|known| known.body.reset_count >= statement.body.reset_count);
        let (height, known_height) =
            (statement.body.checkpoint.height, known.map_or(0, |known| known.body.checkpoint.height));
        if height < known_height {
            let reason = format!("the ledger is at height {height}, but has confirmed height {known_height}");
            return Err(io::Error::other(reason).into());
        }
        *newest = ClientCheckpoint::Received(statement);
    }
    Ok(())
}

fn create_timeout_error() -> TransportError {
    io::Error::from(io::ErrorKind::TimedOut).into()
}

impl Replicas {
    pub fn new(keyring: Arc<dyn Keyring>, network_id: NodeId, addresses: Vec<String>) -> Self {
        let mut transport = Transport::new(keyring, network_id, MAX_RESPONSE_BYTES);
        if addresses.len() > 1 {
            transport.handshake_timeout = REPLICA_HANDSHAKE_TIMEOUT;
        }
        Self { transport, addresses }
    }
}

async fn open_session(
    transport: &Transport,
    address: &str,
    request: SessionRequest,
) -> Result<Connection, TransportError> {
    let mut connection = transport.connect(address, transport.network_id).await?;
    connection.writer.send_value(&request).await?;
    Ok(connection)
}

#[cfg(test)]
mod tests {
    use sablewire_proto::crypto::Keys;

    use super::*;
    use crate::protocol::EventMessage;

    #[test]
    fn event_of_a_ledger_behind_the_newest_checkpoint_is_not_delivered() {
        let mut newest = ClientCheckpoint::None;
        for (height, expected) in [(5, true), (5, true), (7, true), (6, false), (6, false)] {
            let checkpoint = sablewire_proto::ledger::Checkpoint { epoch_id: 1, height };
            let statement = Some(Signed::without_signature(CheckpointStatement { checkpoint, reset_count: 0 }));
            assert_eq!(accept_statement(&mut newest, statement).is_ok(), expected, "height {height}");
        }
    }

    #[tokio::test]
    async fn relayed_heartbeat_counts_only_with_the_nonce_of_its_request() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (keys, address) = (Arc::new(Keys::from_seed(&[1; 32])), listener.local_addr().unwrap());
        let transport = Transport::new(keys.clone(), keys.node_id(), 1024);
        let mut client =
            LedgerClient::new(keys.clone(), keys.node_id(), Vec::new()).with_relays(vec![address.to_string()]);
        let accept_session = async {
            let mut connection = transport.accept(listener.accept().await.unwrap().0).await.unwrap();
            connection.writer.send_value(&0_u64).await.map(|()| connection).unwrap()
        };
        let (mut connection, _) = tokio::join!(accept_session, client.receive_event());
        (0..2).for_each(|_| client.send_request(&LedgerRequest::Heartbeat { sent_at: Timestamp(7), graph_version: 1 }));
        connection.reader.receive_value::<SessionRequest>().await.unwrap();
        connection.reader.receive_value::<ClientCheckpoint>().await.unwrap();
        let Ok(LedgerRequest::Heartbeat { sent_at: nonce, .. }) = connection.reader.receive_value().await else {
            panic!("expected a heartbeat");
        };
        let build_answer = |requested_at| {
            let heartbeat = sablewire_proto::extension::decode_value(&[0; 256]).unwrap();
            LedgerEvent::Heartbeat(Heartbeat { requested_at: Some(requested_at), ..heartbeat })
        };
        for expected in [ClientEvent::Event(build_answer(Timestamp(7))), ClientEvent::Disconnected] {
            connection.writer.send_value(&EventMessage { statement: None, event: build_answer(nonce) }).await.unwrap();
            assert_eq!(client.receive_event().await, expected);
        }
    }

    #[tokio::test]
    async fn client_leaves_a_ledger_that_does_not_answer_and_doubles_its_timeout() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (keys, address) = (Arc::new(Keys::from_seed(&[1; 32])), listener.local_addr().unwrap());
        let transport = Transport::new(keys.clone(), keys.node_id(), 1024);
        let mut client = LedgerClient::new(keys.clone(), keys.node_id(), vec![address.to_string()]);
        let query = LedgerRequest::QueryRegistry { request_id: 1, locks: Vec::new() };
        for (request, initial, expected) in [
            (query.clone(), MIN_RESPONSE_TIMEOUT, 2 * MIN_RESPONSE_TIMEOUT),
            (query, MAX_RESPONSE_TIMEOUT, MAX_RESPONSE_TIMEOUT),
            (LedgerRequest::AcquireNode(Box::default()), MIN_RESPONSE_TIMEOUT, 2 * MIN_RESPONSE_TIMEOUT),
            (LedgerRequest::QueryGrantedInstance, MIN_RESPONSE_TIMEOUT, 2 * MIN_RESPONSE_TIMEOUT),
        ] {
            let accept_session = async {
                let mut connection = transport.accept(listener.accept().await.unwrap().0).await.unwrap();
                connection.writer.send_value(&0_u64).await.unwrap();
                connection
            };
            let (mut connection, event) = tokio::join!(accept_session, client.receive_event());
            assert_eq!(event, ClientEvent::Connected);
            // The request fixes its deadline, so the test need not wait for `initial`.
            client.response_timeout = Duration::from_millis(10);
            client.send_request(&request);
            client.response_timeout = initial;
            let get_deadline = |client: &LedgerClient| match &client.state {
                ClientState::Connected(session) => Some(session.response_deadline),
                _ => None,
            };
            let (expected_deadline, unsolicited_event) = (get_deadline(&client), LedgerEvent::Channels(Vec::new()));
            connection
                .writer
                .send_value(&EventMessage { statement: None, event: unsolicited_event.clone() })
                .await
                .unwrap();
            // The runtime notices the readable socket before the client can time out.
            tokio::time::sleep(Duration::from_millis(20)).await;
            assert_eq!(client.receive_event().await, ClientEvent::Event(unsolicited_event));
            assert_eq!(get_deadline(&client), expected_deadline, "an unsolicited event has deferred the timeout");
            let event = tokio::time::timeout(Duration::from_secs(60), client.receive_event()).await;
            assert_eq!((event, client.response_timeout), (Ok(ClientEvent::Disconnected), expected));
        }
    }
}
