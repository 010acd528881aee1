//! A node's connection to whichever replica is the leader.

mod admin;
mod leader_search;

use std::{io, sync::Arc, time::Duration};

use sablewire_proto::{
    NodeId,
    crypto::Keyring,
    ledger::{DEFAULT_LEASE_MS, Heartbeat, LedgerEvent, LedgerRequest, Ownership},
    proof::Signed,
};
use sablewire_transport::{Connection, Transport, TransportError};
use tokio::time::{Instant, sleep_until};

pub use self::admin::{AdminClient, AdminError};
use self::leader_search::LeaderSearch;
use crate::protocol::{CheckpointStatement, ClientCheckpoint, EventMessage, MAX_RESPONSE_BYTES, SessionRequest};

/// Bounds the time until the next attempt on an unresponsive replica.
const REPLICA_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
/// The response timeout doubles after each expiry, so that a graph snapshot also arrives over a slow link.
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

enum ClientState {
    Connecting,
    /// A new leader has accepted the client, which has yet to report that.
    Accepted(Box<Connection>),
    Connected(Box<Session>),
}

struct Session {
    connection: Connection,
    /// The acquisitions, heartbeats and queries that are not answered yet.
    outstanding_count: usize,
    response_deadline: Instant,
}

/// A reconnecting client without a task of its own: it makes progress while [`Self::receive_event`] is polled.
pub struct LedgerClient {
    search: LeaderSearch,
    response_timeout: Duration,
    state: ClientState,
    checkpoint: ClientCheckpoint,
}

impl LedgerClient {
    /// `addresses` holds the `host:port` of each replica.
    pub fn new(keyring: Arc<dyn Keyring>, network_id: NodeId, addresses: Vec<String>) -> Self {
        let search = LeaderSearch::new(create_transport(keyring, network_id, &addresses), addresses);
        Self {
            search,
            response_timeout: MIN_RESPONSE_TIMEOUT,
            state: ClientState::Connecting,
            checkpoint: ClientCheckpoint::None,
        }
    }

    /// With `needs_relay`, the client does not first wait for a direct session. See [`Self::needs_relay`].
    pub fn with_relay(mut self, needs_relay: bool) -> Self {
        if needs_relay {
            self.search.start_with_relay();
        }
        self
    }

    /// Returns whether the last session was accepted only after a request for a relay.
    pub fn needs_relay(&self) -> bool {
        self.search.needs_relay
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
            if session.outstanding_count == 0 {
                session.response_deadline = Instant::now() + self.response_timeout;
            }
            session.outstanding_count += 1;
        }
        session.connection.writer.enqueue_value(request);
        // After an error the bytes stay queued, so `receive_event` meets the error again and reports it.
        let _ = session.connection.writer.try_flush();
    }

    /// Closes every connection without an event. The next call of [`Self::receive_event`] starts to reconnect.
    pub fn disconnect(&mut self) {
        self.search.restart_attempts();
        self.state = ClientState::Connecting;
    }

    /// Returns the next event. Cancel-safe.
    pub async fn receive_event(&mut self) -> ClientEvent {
        let ClientState::Connected(session) = &mut self.state else {
            let mut connection = match std::mem::replace(&mut self.state, ClientState::Connecting) {
                ClientState::Accepted(connection) => *connection,
                _ => self.search.wait_for_leader().await,
            };
            connection.writer.enqueue_value(&self.checkpoint);
            let session = Session { connection, outstanding_count: 0, response_deadline: Instant::now() };
            self.state = ClientState::Connected(Box::new(session));
            return ClientEvent::Connected;
        };
        let Connection { reader, writer, .. } = &mut session.connection;
        let result = tokio::select! {
            biased;
            Err(error) = writer.flush() => Err(error),
            result = reader.receive_value() => result,
            connection = self.search.wait_for_leader() => {
                tracing::info!("the ledger has a new leader");
                self.state = ClientState::Accepted(Box::new(connection));
                return ClientEvent::Disconnected;
            }
            () = sleep_until(session.response_deadline), if session.outstanding_count > 0 => {
                self.response_timeout = MAX_RESPONSE_TIMEOUT.min(2 * self.response_timeout);
                Err(create_timeout_error())
            }
        };
        match result.and_then(|message| accept_message(&mut self.checkpoint, message)) {
            Ok(event) => {
                let mut lease_duration = Duration::ZERO;
                match event {
                    LedgerEvent::Heartbeat(Heartbeat { requested_at: Some(_), .. }) | LedgerEvent::Registry(_) => {
                        session.outstanding_count = session.outstanding_count.saturating_sub(1);
                        self.response_timeout = MIN_RESPONSE_TIMEOUT;
                    }
                    LedgerEvent::Ownership(Ownership::Contested) => {
                        lease_duration = Duration::from_millis(DEFAULT_LEASE_MS)
                    }
                    LedgerEvent::Ownership(Ownership::StaleDisk(_)) => {}
                    // These precede the graph snapshot, which may need the doubled `response_timeout`.
                    LedgerEvent::Ownership(_) | LedgerEvent::GrantedInstance(_) => {
                        session.outstanding_count = session.outstanding_count.saturating_sub(1);
                    }
                    LedgerEvent::Receipt { .. }
                    | LedgerEvent::Payout(_)
                    | LedgerEvent::ChannelRules(_)
                    | LedgerEvent::GraphSnapshot(_)
                    | LedgerEvent::GraphUpdates { .. } => {}
                    // The others can be unsolicited, so they do not show that requests arrive.
                    _ => return ClientEvent::Event(event),
                }
                session.response_deadline = Instant::now() + lease_duration + self.response_timeout;
                ClientEvent::Event(event)
            }
            Err(error) => {
                tracing::warn!(%error, "lost the ledger connection");
                self.search.forget_leader();
                self.state = ClientState::Connecting;
                ClientEvent::Disconnected
            }
        }
    }
}

/// Stores the statement of `message` in `newest`. Fails if the ledger is behind it, without a newly accepted loss.
fn accept_message(newest: &mut ClientCheckpoint, message: EventMessage) -> Result<LedgerEvent, TransportError> {
    if let Some(statement) = message.statement {
        let known = newest.get_statement().filter(|known| known.body.reset_count >= statement.body.reset_count);
        let (height, known_height) =
            (statement.body.checkpoint.height, known.map_or(0, |known| known.body.checkpoint.height));
        if height < known_height {
            let reason = format!("the ledger is at height {height}, but has confirmed height {known_height}");
            return Err(io::Error::other(reason).into());
        }
        *newest = ClientCheckpoint::Received(statement);
    }
    Ok(message.event)
}

fn create_timeout_error() -> TransportError {
    io::Error::from(io::ErrorKind::TimedOut).into()
}

fn create_transport(keyring: Arc<dyn Keyring>, network_id: NodeId, addresses: &[String]) -> Transport {
    let mut transport = Transport::new(keyring, network_id, MAX_RESPONSE_BYTES);
    if addresses.len() > 1 {
        transport.handshake_timeout = REPLICA_HANDSHAKE_TIMEOUT;
    }
    transport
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

    #[test]
    fn event_of_a_ledger_behind_the_newest_checkpoint_is_not_delivered() {
        let mut newest = ClientCheckpoint::None;
        for (height, expected) in [(5, true), (5, true), (7, true), (6, false), (6, false)] {
            let checkpoint = sablewire_proto::ledger::Checkpoint { epoch_id: 1, height };
            let statement = Some(Signed::without_signature(CheckpointStatement { checkpoint, reset_count: 0 }));
            let message = EventMessage { statement, event: LedgerEvent::Channels(Vec::new()) };
            assert_eq!(accept_message(&mut newest, message).is_ok(), expected, "height {height}");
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
