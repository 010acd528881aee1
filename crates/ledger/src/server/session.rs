//! One client's connection.

use std::{
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use anyhow::{Context, bail, ensure};
use sablewire_ledger_client::protocol::{AdminRequest, CLAIM_SESSION_DURATION, ClientCheckpoint, SessionRequest};
use sablewire_ledger_core::{ConnectionId, RelayId};
use sablewire_proto::{NodeId, encode, ledger::LedgerRequest};
use sablewire_transport::{
    Connection, ConnectionRequest, ConnectionSlot, ConnectionTable, MessageReader, Transport, TransportError,
};
use tokio::{
    net::TcpStream,
    sync::{mpsc, oneshot},
    time::{sleep, timeout},
};

use super::{
    SharedHints,
    graph::GraphSocket,
    relay::SessionRelay,
    sequencer::{EventSender, Input},
    socket_limits::protect_if_possible,
    standby_connections::StandbyConnections,
    uplink::Uplink,
};

pub(super) const MAX_QUEUED_EVENT_COUNT: usize = 16_384;
/// A connection has one batch of requests at the sequencer at a time, which gives each an equal turn.
pub(super) const MAX_BATCH_REQUEST_COUNT: usize = 32;
/// A client whose checkpoint is refused reconnects at once, so the refusal sets its rate.
const CHECKPOINT_REFUSAL_DELAY: Duration = Duration::from_secs(1);
const MAX_SESSION_REQUEST_BYTES: usize = 64;
const MAX_ANONYMOUS_STREAM_COUNT: usize = 16_384;

#[derive(Clone, Copy)]
pub(super) struct Timeouts {
    pub session_request: Duration,
    pub write: Duration,
    pub idle: Duration,
}

impl Timeouts {
    pub const DEFAULT: Self = Self {
        session_request: Duration::from_secs(10),
        write: Duration::from_secs(60),
        idle: Duration::from_secs(600),
    };
}

pub(super) struct Frontend {
    /// `None` for an unreplicated ledger.
    pub standby_connections: Option<StandbyConnections>,
    /// `None` for an unreplicated ledger.
    pub relay: Option<SessionRelay>,
    pub hints: Arc<SharedHints>,
    pub transport: Transport,
    /// The relays' streams, until they prove to be a funded node's session.
    pub anonymous_streams: Arc<ConnectionTable>,
    pub timeouts: Timeouts,
    input_sender: mpsc::Sender<Input>,
    /// Bounded by the slots of the sockets.
    graph_sender: mpsc::UnboundedSender<GraphSocket>,
    next_connection_id: AtomicU64,
}

/// Counts a client in [`SharedHints::arriving_count`] until it is dropped.
pub(super) struct Arrival(Arc<SharedHints>);

/// A session that the sequencer has opened.
struct OpenSession {
    is_funded: bool,
    event_receiver: mpsc::Receiver<Vec<u8>>,
    close_receiver: oneshot::Receiver<Infallible>,
}

impl Arrival {
    pub fn new(hints: &Arc<SharedHints>) -> Self {
        hints.arriving_count.fetch_add(1, Ordering::Relaxed);
        Self(Arc::clone(hints))
    }
}

impl Drop for Arrival {
    fn drop(&mut self) {
        self.0.arriving_count.fetch_sub(1, Ordering::Relaxed);
    }
}

impl Frontend {
    pub fn new(
        transport: Transport,
        input_sender: mpsc::Sender<Input>,
        graph_sender: mpsc::UnboundedSender<GraphSocket>,
        hints: Arc<SharedHints>,
        timeouts: Timeouts,
    ) -> Self {
        Self {
            standby_connections: None,
            relay: None,
            anonymous_streams: ConnectionTable::new(MAX_ANONYMOUS_STREAM_COUNT),
            hints,
            transport,
            timeouts,
            input_sender,
            graph_sender,
            next_connection_id: AtomicU64::new(0),
        }
    }

    pub async fn serve_connection(self: Arc<Self>, mut stream: TcpStream, slot: ConnectionSlot) -> anyhow::Result<()> {
        let arrival = Arrival::new(&self.hints);
        stream.set_nodelay(true)?;
        let read_request =
            async { timeout(self.transport.handshake_timeout, ConnectionRequest::read_from(&mut stream)).await? };
        let request = slot.run_until_evicted(read_request).await?;
        if request.is_plaintext() {
            return self.graph_sender.send((stream.into_std()?, slot)).ok().context("the graph service has stopped");
        }
        let handshake = self.transport.admit_client(stream.into(), request, &self.hints.admission);
        let connection = match slot.run_until_evicted(handshake).await {
            // A refusal must stay cheap, and an `anyhow::Error` can capture a backtrace.
            Err(TransportError::Busy(_) | TransportError::Closed) => return Ok(()),
            result => result?,
        };
        let (connection, request) = slot.run_until_evicted(self.accept_session(connection, &slot)).await?;
        match request {
            SessionRequest::Admin(request) => {
                drop(arrival);
                if connection.remote_id == self.transport.network_id {
                    slot.protect_from_eviction();
                }
                slot.run_until_evicted(self.serve_admin(connection, request)).await
            }
            SessionRequest::Uplink { .. } => {
                drop(arrival);
                Box::pin(self.serve_uplink(connection, slot)).await
            }
            _ => self.serve_session(connection, arrival, slot, None).await,
        }
    }

    /// Serves the sessions that the followers relay to this replica.
    pub async fn accept_relayed_sessions(self: Arc<Self>, mut session_receiver: mpsc::Receiver<Connection>) {
        while let Some(connection) = session_receiver.recv().await {
            let (frontend, slot) = (Arc::clone(&self), self.hints.connections.acquire_slot().await);
            tokio::spawn(
                async move { frontend.serve_session(connection, Arrival::new(&frontend.hints), slot, None).await },
            );
        }
    }

    /// `uplink` is the relay's connection that carries this one, if any.
    pub async fn serve_session(
        &self,
        mut connection: Connection,
        arrival: Arrival,
        slot: ConnectionSlot,
        uplink: Option<&Uplink>,
    ) -> anyhow::Result<()> {
        connection.reader.set_max_message_bytes(self.transport.max_message_bytes);
        let connection_id = ConnectionId(self.allocate_id());
        let serve = async {
            let open_session = self.open_session(connection_id, connection.remote_id, uplink.map(|uplink| uplink.id));
            let session = slot.run_until_evicted(open_session).await?;
            let is_funded = session.is_funded;
            let serve = Box::pin(self.serve_node(connection_id, connection, session, arrival));
            if let Some(uplink) = uplink.filter(|_| is_funded) {
                // The sequencer bounds the sessions of each identity.
                let _guard = uplink.protect_from_eviction();
                drop(slot);
                return serve.await;
            }
            if is_funded {
                protect_if_possible(&slot);
            }
            slot.run_until_evicted(serve).await
        };
        let result = serve.await;
        self.input_sender.send(Input::Close(connection_id)).await?;
        result
    }

    /// Returns a number for a session or an uplink.
    pub fn allocate_id(&self) -> u64 {
        self.next_connection_id.fetch_add(1, Ordering::Relaxed)
    }

    pub async fn receive_session_request(&self, connection: &mut Connection) -> anyhow::Result<SessionRequest> {
        connection.reader.set_max_message_bytes(MAX_SESSION_REQUEST_BYTES);
        Ok(timeout(self.timeouts.session_request, connection.reader.receive_value()).await??)
    }

    /// Holds a client's request until this replica is the leader. A session that it relays instead ends with an error.
    async fn accept_session(
        &self,
        mut connection: Connection,
        slot: &ConnectionSlot,
    ) -> anyhow::Result<(Connection, SessionRequest)> {
        let request = self.receive_session_request(&mut connection).await?;
        let mut is_leader = self.hints.is_leader.subscribe();
        let is_duplicate = request.get_leader_index() == Some(self.hints.replica_index);
        let (node_id, must_wait) = (connection.remote_id, is_duplicate || !*is_leader.borrow());
        let wait_for_leadership = async { is_leader.wait_for(|is_leader| *is_leader && !is_duplicate).await.map(drop) };
        match request {
            SessionRequest::Admin(_) => ensure!(!must_wait, "this replica is not the leader"),
            // Its requests follow at once.
            SessionRequest::Claims => timeout(CLAIM_SESSION_DURATION, wait_for_leadership).await??,
            _ => {
                let permit = match &self.standby_connections {
                    Some(connections) if must_wait => connections.protect_connection(node_id, slot).await,
                    _ => None,
                };
                let relay = self.relay.as_ref().filter(|_| matches!(request, SessionRequest::Relay));
                // The boxes keep the state of a relay out of every standby connection.
                let open_relayed_session =
                    async { Box::pin(relay?.open_session(node_id, permit.is_some())).await.ok() };
                let relayed_session = tokio::select! {
                    biased;
                    _ = connection.reader.receive() => bail!("the client ended its standby connection"),
                    result = timeout(self.timeouts.idle, wait_for_leadership) => result?.map(|()| None)?,
                    Some(session) = open_relayed_session => Some(session),
                };
                if let Some(session) = relayed_session {
                    connection.reader.set_max_message_bytes(self.transport.max_message_bytes);
                    let Err(error) = Box::pin(session.serve_client(connection, self.timeouts)).await;
                    return Err(error);
                }
            }
        }
        Ok((connection, request))
    }

    async fn serve_admin(&self, mut connection: Connection, request: AdminRequest) -> anyhow::Result<()> {
        let response = self.execute_admin_request(connection.remote_id, request).await?;
        Ok(timeout(self.timeouts.write, connection.writer.send(&response)).await??)
    }

    async fn execute_admin_request(&self, remote_id: NodeId, request: AdminRequest) -> anyhow::Result<Vec<u8>> {
        if request.requires_ledger_key() && remote_id != self.transport.network_id {
            return Ok(encode(&Err::<(), _>(format!("{request:?} requires the ledger's key"))));
        }
        let (response_sender, response_receiver) = oneshot::channel();
        self.input_sender.send(Input::Admin { request, response_sender }).await?;
        Ok(response_receiver.await?)
    }

    async fn open_session(
        &self,
        connection_id: ConnectionId,
        node_id: NodeId,
        relay_id: Option<RelayId>,
    ) -> anyhow::Result<OpenSession> {
        let (queue, event_receiver) = mpsc::channel(MAX_QUEUED_EVENT_COUNT);
        let (close_guard, close_receiver) = oneshot::channel();
        let event_sender = EventSender::new(queue, close_guard);
        let (is_funded_sender, is_funded_receiver) = oneshot::channel();
        self.input_sender
            .send(Input::Open { connection_id, node_id, relay_id, event_sender, is_funded_sender })
            .await?;
        Ok(OpenSession { is_funded: is_funded_receiver.await?, event_receiver, close_receiver })
    }

    async fn serve_node(
        &self,
        connection_id: ConnectionId,
        connection: Connection,
        OpenSession { event_receiver, close_receiver, .. }: OpenSession,
        arrival: Arrival,
    ) -> anyhow::Result<()> {
        tokio::select! {
            biased;
            _ = close_receiver => bail!("the sequencer closed the session"),
            result = self.exchange_messages(connection_id, connection, event_receiver, arrival) => result,
        }
    }

    async fn exchange_messages(
        &self,
        connection_id: ConnectionId,
        Connection { mut reader, mut writer, .. }: Connection,
        mut event_receiver: mpsc::Receiver<Vec<u8>>,
        arrival: Arrival,
    ) -> anyhow::Result<()> {
        let send_acceptance = async {
            writer.enqueue(&event_receiver.recv().await.context("the sequencer closed the session")?);
            anyhow::Ok(timeout(self.timeouts.write, writer.flush()).await??)
        };
        // The acceptance waits for a majority of the replicas, and a session for claims does not wait for it.
        tokio::select! {
            biased;
            Err(error) = send_acceptance => return Err(error),
            result = self.verify_checkpoint(&mut reader) => result?,
        }
        drop(arrival);
        loop {
            tokio::select! {
                event = event_receiver.recv() => writer.enqueue(&event.context("the sequencer closed the session")?),
                requests = timeout(self.timeouts.idle, receive_batch(&mut reader)) => {
                    let requests = requests??;
                    let (done_sender, done_receiver) = oneshot::channel();
                    self.input_sender.send(Input::Requests { connection_id, requests, done_sender }).await?;
                    done_receiver.await?;
                }
            }
            while let Ok(event) = event_receiver.try_recv() {
                writer.enqueue(&event);
            }
            timeout(self.timeouts.write, writer.flush()).await??;
        }
    }

    /// Fails unless the state includes everything that the client has received in earlier sessions. A restarted client is
    /// exempt from that for an accepted loss.
    async fn verify_checkpoint(&self, reader: &mut MessageReader) -> anyhow::Result<()> {
        let checkpoint: ClientCheckpoint = timeout(self.timeouts.idle, reader.receive_value()).await??;
        let Some(statement) = checkpoint.get_statement().cloned() else { return Ok(()) };
        let is_stored = matches!(checkpoint, ClientCheckpoint::Stored(_));
        let (is_accepted_sender, is_accepted_receiver) = oneshot::channel();
        self.input_sender.send(Input::Checkpoint { statement, is_stored, is_accepted_sender }).await?;
        if !is_accepted_receiver.await? {
            sleep(CHECKPOINT_REFUSAL_DELAY).await;
            bail!("the client presented an unknown checkpoint");
        }
        Ok(())
    }
}

/// Receives one request and those already buffered, up to the first whose answer can be large. Cancel-safe.
async fn receive_batch(reader: &mut MessageReader) -> anyhow::Result<Vec<LedgerRequest>> {
    let mut requests = vec![reader.receive_message().await?];
    while requests.len() < MAX_BATCH_REQUEST_COUNT
        && matches!(
            requests.last(),
            Some(
                LedgerRequest::Submit(_)
                    | LedgerRequest::SubmitAsOwner { .. }
                    | LedgerRequest::QueryRegistry { .. }
                    | LedgerRequest::WatchAbsences { .. }
            )
        )
        && let Some(message) = reader.try_receive()?
    {
        requests.extend(sablewire_proto::extension::decode_message::<LedgerRequest>(message)?);
    }
    Ok(requests)
}
