//! A node's connection to whichever replica is the leader.

use std::{
    future::poll_fn,
    io,
    pin::Pin,
    sync::{Arc, OnceLock},
    task::Poll,
    time::Duration,
};

use sablewire_proto::{
    NodeId,
    crypto::Keyring,
    ledger::{Heartbeat, LedgerEvent, LedgerRequest},
};
use sablewire_transport::{Connection, Transport, TransportError};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::protocol::{MAX_RESPONSE_BYTES, SessionRequest};

const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(25);
pub(crate) const MAX_RETRY_INTERVAL: Duration = Duration::from_millis(300);
/// The delay between the first attempts on consecutive replicas.
const REPLICA_STAGGER: Duration = Duration::from_millis(50);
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
    Connecting(Pin<Box<dyn Future<Output = Session> + Send>>),
    Connected(Box<Session>),
}

struct Session {
    connection: Connection,
    address_index: usize,
    /// The heartbeats and registry queries that are not answered yet.
    outstanding_count: usize,
    response_deadline: Instant,
}

/// A reconnecting client without a task of its own: it makes progress while [`Self::receive_event`] is polled.
pub struct LedgerClient {
    transport: Transport,
    addresses: Arc<[String]>,
    response_timeout: Duration,
    state: ClientState,
}

impl LedgerClient {
    /// `addresses` holds the `host:port` of each replica.
    pub fn new(keyring: Arc<dyn Keyring>, network_id: NodeId, addresses: Vec<String>) -> Self {
        let transport = create_transport(keyring, network_id, &addresses);
        let addresses: Arc<[String]> = addresses.into();
        let state = ClientState::Connecting(Box::pin(find_leader(transport.clone(), addresses.clone(), 0)));
        Self { transport, addresses, response_timeout: MIN_RESPONSE_TIMEOUT, state }
    }

    pub fn is_connected(&self) -> bool {
        matches!(self.state, ClientState::Connected(_))
    }

    /// Sends `request` without blocking, on the connection of the last [`ClientEvent::Connected`]. Drops it while
    /// disconnected, so a request never moves to a later connection.
    pub fn send_request(&mut self, request: &LedgerRequest) {
        let ClientState::Connected(session) = &mut self.state else { return };
        if matches!(request, LedgerRequest::Heartbeat { .. } | LedgerRequest::QueryRegistry { .. }) {
            if session.outstanding_count == 0 {
                session.response_deadline = Instant::now() + self.response_timeout;
            }
            session.outstanding_count += 1;
        }
        session.connection.writer.enqueue_value(request);
        // After an error the bytes stay queued, so `receive_event` meets the error again and reports it.
        let _ = session.connection.writer.try_flush();
    }

    /// Closes the connection without an event. The next call of [`Self::receive_event`] starts to reconnect.
    pub fn disconnect(&mut self) {
        let first_index = match &self.state {
            ClientState::Connected(session) => session.address_index + 1,
            ClientState::Connecting(_) => 0,
        };
        let attempt = find_leader(self.transport.clone(), self.addresses.clone(), first_index);
        self.state = ClientState::Connecting(Box::pin(async {
            sleep(MIN_RETRY_INTERVAL).await;
            attempt.await
        }));
    }

    /// Returns the next event. Cancel-safe.
    pub async fn receive_event(&mut self) -> ClientEvent {
        let session = match &mut self.state {
            ClientState::Connecting(attempt) => {
                self.state = ClientState::Connected(Box::new(attempt.await));
                return ClientEvent::Connected;
            }
            ClientState::Connected(session) => session,
        };
        let Connection { reader, writer, .. } = &mut session.connection;
        let result = tokio::select! {
            biased;
            Err(error) = writer.flush() => Err(error),
            result = reader.receive_value() => result,
            () = sleep_until(session.response_deadline), if session.outstanding_count > 0 => {
                self.response_timeout = MAX_RESPONSE_TIMEOUT.min(2 * self.response_timeout);
                Err(create_timeout_error())
            }
        };
        match result {
            Ok(event) => {
                if let LedgerEvent::Heartbeat(Heartbeat { requested_at: Some(_), .. }) | LedgerEvent::Registry(_) =
                    event
                {
                    session.outstanding_count = session.outstanding_count.saturating_sub(1);
                    self.response_timeout = MIN_RESPONSE_TIMEOUT;
                }
                session.response_deadline = Instant::now() + self.response_timeout;
                ClientEvent::Event(event)
            }
            Err(error) => {
                tracing::warn!(address = self.addresses[session.address_index], %error, "lost the ledger connection");
                self.disconnect();
                ClientEvent::Disconnected
            }
        }
    }
}

pub(crate) fn create_timeout_error() -> TransportError {
    io::Error::from(io::ErrorKind::TimedOut).into()
}

pub(crate) fn create_transport(keyring: Arc<dyn Keyring>, network_id: NodeId, addresses: &[String]) -> Transport {
    let mut transport = Transport::new(keyring, network_id, MAX_RESPONSE_BYTES);
    if addresses.len() > 1 {
        transport.handshake_timeout = REPLICA_HANDSHAKE_TIMEOUT;
    }
    transport
}

pub(crate) async fn open_session(
    transport: &Transport,
    address: &str,
    request: SessionRequest,
) -> Result<Connection, TransportError> {
    let mut connection = transport.connect(address, transport.network_id).await?;
    connection.writer.send_value(&request).await?;
    Ok(connection)
}

/// Tries the addresses concurrently, starting at `first_index`, so that an unresponsive replica does not delay the others.
async fn find_leader(transport: Transport, addresses: Arc<[String]>, first_index: usize) -> Session {
    // The node id supplies the jitter that spreads the reconnections of many nodes.
    let jitter_factor = 0.5 + f64::from(transport.keyring.node_id().0[0]) / 512.0;
    let first_errors = vec![OnceLock::<String>::new(); addresses.len()];
    let (transport, addresses, first_errors) = (&transport, &addresses, &first_errors);
    let mut attempts = Vec::new();
    for offset in 0..addresses.len() {
        let address_index = (first_index + offset) % addresses.len();
        attempts.push(Box::pin(async move {
            sleep(REPLICA_STAGGER * offset as u32).await;
            let (address, mut retry_interval) = (&addresses[address_index], MIN_RETRY_INTERVAL);
            loop {
                let error = match open_node_session(transport, address).await {
                    Ok(connection) => {
                        return Session {
                            connection,
                            address_index,
                            outstanding_count: 0,
                            response_deadline: Instant::now(),
                        };
                    }
                    Err(error) => format!("{address}: {error}"),
                };
                if first_errors[address_index].set(error).is_ok()
                    && let Some(errors) =
                        first_errors.iter().map(|error| error.get().cloned()).collect::<Option<Vec<_>>>()
                {
                    tracing::warn!(errors = errors.join("; "), "cannot reach the ledger; retrying");
                }
                sleep(retry_interval.mul_f64(jitter_factor)).await;
                retry_interval = MAX_RETRY_INTERVAL.min(2 * retry_interval);
            }
        }));
    }
    poll_fn(|context| {
        attempts.iter_mut().map(|attempt| attempt.as_mut().poll(context)).find(Poll::is_ready).unwrap_or(Poll::Pending)
    })
    .await
}

/// Only a leader accepts the session.
async fn open_node_session(transport: &Transport, address: &str) -> Result<Connection, TransportError> {
    let mut connection = open_session(transport, address, SessionRequest::Node).await?;
    timeout(transport.handshake_timeout, connection.reader.receive()).await.map_err(|_| create_timeout_error())??;
    Ok(connection)
}
