//! One replica's threads.
//!
//! The *consensus* thread runs Raft, the WAL and the [`Sequencer`]. The *frontend* threads run the handshakes and
//! sockets of clients, so that thousands of simultaneous reconnections delay neither a tick nor an election. The *graph*
//! threads sign and serve the graph, so that no session waits for it.

mod graph;
mod relay;
mod schedule;
mod sequencer;
mod session;
mod socket_limits;
mod standby_connections;
#[cfg(test)]
mod tests;
mod uplink;

use std::{
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    thread::{self, JoinHandle},
};

use anyhow::{Context, anyhow};
use sablewire_ledger_client::protocol::MAX_RESPONSE_BYTES;
use sablewire_proto::{NodeId, crypto::Keyring, wire::MAX_MESSAGE_BYTES};
use sablewire_store::{Segment, run_as_owner};
use sablewire_transport::{Connection, ConnectionSlot, ConnectionTable, HandshakeAdmission, Transport, bind_listener};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::{mpsc, watch},
};

use self::{
    graph::{GRAPH_THREAD_COUNT, GraphService},
    relay::SessionRelay,
    sequencer::Sequencer,
    session::{Frontend, Timeouts},
    standby_connections::StandbyConnections,
};
use crate::{
    LedgerConfig, LedgerError,
    consensus::{
        ElectionTimer, IncarnationFence, LogStore, RaftCell, ReplicaNetwork, ReplicaServer, SharedService, start_raft,
    },
    load_or_create_keys, read_keys,
};

const MAX_QUEUED_INPUT_COUNT: usize = 1024;
const MAX_FRONTEND_THREAD_COUNT: usize = 8;
/// A few stuck handshakes do not hold the clock.
const MIN_HANDSHAKE_BACKLOG: usize = 16;

/// What the sequencer and the frontend know of each other. No answer depends on these values.
struct SharedHints {
    replica_index: u64,
    is_leader: watch::Sender<bool>,
    /// The replica that this one follows.
    remote_leader_index: watch::Sender<Option<u64>>,
    /// Every client socket, from before its handshake.
    connections: Arc<ConnectionTable>,
    admission: HandshakeAdmission,
    /// The clients that have connected, and have not presented their checkpoints yet.
    arriving_count: AtomicUsize,
}

impl SharedHints {
    fn new(config: &LedgerConfig) -> Arc<Self> {
        Arc::new(Self {
            replica_index: config.replica_index(),
            is_leader: watch::Sender::new(false),
            remote_leader_index: watch::Sender::new(None),
            connections: ConnectionTable::new(config.max_connections),
            admission: HandshakeAdmission::new(count_frontend_threads()),
            arriving_count: AtomicUsize::new(0),
        })
    }

    fn count_arriving_clients(&self) -> usize {
        self.arriving_count.load(Ordering::Relaxed)
    }

    fn has_handshake_backlog(&self) -> bool {
        self.count_arriving_clients() > MIN_HANDSHAKE_BACKLOG || self.admission.is_awaiting_clients()
    }
}

struct ReplicaListener {
    socket: std::net::TcpListener,
    connections: Arc<ConnectionTable>,
    /// Passes the sessions that a follower relays to the frontend.
    session_sender: mpsc::Sender<Connection>,
}

/// Declares that the data directory of a stopped ledger is its newest one. Fails if blocks are known to be missing,
/// unless the ledger is unreplicated and `allows_data_loss` is set.
pub fn trust_disk(config: &LedgerConfig, allows_data_loss: bool) -> Result<(), LedgerError> {
    let network_id = read_keys(&config.key_file)?.node_id();
    let wal_path = config.data_directory.join(Segment::Even.get_file_name());
    run_as_owner(&wal_path, || LogStore::trust_disk(config, network_id, allows_data_loss))
        .with_context(|| format!("cannot act as the owner of {}", wal_path.display()))?
}

/// A running replica. Dropping it stops its threads without any final write, as a crash would.
pub struct LedgerServer {
    network_id: NodeId,
    local_address: SocketAddr,
    raft: RaftCell,
    stop_sender: watch::Sender<()>,
    failure_receiver: mpsc::Receiver<LedgerError>,
    threads: Vec<JoinHandle<()>>,
}

impl LedgerServer {
    /// Opens the data directory, binds the listeners and starts the threads. Must be called inside a tokio runtime.
    pub fn start(mut config: LedgerConfig) -> Result<Self, LedgerError> {
        config.validate().map_err(LedgerError::InvalidInput)?;
        let replica_connections = ConnectionTable::new(socket_limits::apply_descriptor_limit(&mut config)?);
        let keyring: Arc<dyn Keyring> = Arc::new(load_or_create_keys(&config)?);
        let network_id = keyring.node_id();
        let store = LogStore::open(&config, network_id)?;
        let client_listener = bind_address(config.listen_address)?;
        let replica_listener =
            config.replication.as_ref().map(|replication| bind_address(replication.listen_address)).transpose()?;
        let (session_sender, session_receiver) = mpsc::channel(1);
        let replica_listener =
            replica_listener.map(|socket| ReplicaListener { socket, connections: replica_connections, session_sender });

        let (failure_sender, failure_receiver) = mpsc::channel(1);
        let mut server = Self {
            network_id,
            local_address: client_listener.local_addr().context("cannot read the listener's address")?,
            raft: RaftCell::default(),
            stop_sender: watch::Sender::new(()),
            failure_receiver,
            threads: Vec::new(),
        };
        let (input_sender, input_receiver) = mpsc::channel(MAX_QUEUED_INPUT_COUNT);
        let hints = SharedHints::new(&config);

        let transport = Transport::new(keyring.clone(), network_id, MAX_MESSAGE_BYTES);
        let service = SharedService::new(keyring.clone());
        let (graph_sender, graph_sockets) = mpsc::unbounded_channel();
        let graph = GraphService {
            keyring: keyring.clone(),
            service: service.clone(),
            store: store.clone(),
            raft: server.raft.clone(),
        };
        let serve_graph = async move { match graph.run(graph_sockets).await {} };
        server.spawn_thread("graph", GRAPH_THREAD_COUNT, failure_sender.clone(), serve_graph)?;
        let mut frontend = Frontend::new(transport, input_sender, graph_sender, hints.clone(), Timeouts::DEFAULT);
        frontend.standby_connections = config.replication.is_some().then(|| StandbyConnections::new(service.clone()));
        let fence = IncarnationFence::new(config.replica_index(), store.clone());
        frontend.relay = config.replication.as_ref().map(|replication| {
            let transport = Transport::new(keyring.clone(), network_id, MAX_RESPONSE_BYTES);
            SessionRelay::new(transport, replication.replica_addresses.clone(), fence.clone(), hints.clone())
        });
        let frontend = Arc::new(frontend);
        let connections = hints.connections.clone();
        server.spawn_thread("frontend", count_frontend_threads(), failure_sender.clone(), async move {
            let listener = TcpListener::from_std(client_listener).context("cannot register the listener")?;
            tokio::spawn(frontend.clone().accept_relayed_sessions(session_receiver));
            let serve = move |stream, slot| frontend.clone().serve_connection(stream, slot);
            connections.accept_connections(listener, serve).await;
            Ok(())
        })?;

        let consensus = run_consensus(
            config,
            keyring,
            (store, service, fence),
            replica_listener,
            server.raft.clone(),
            hints,
            input_receiver,
        );
        server.spawn_thread("consensus", 1, failure_sender, consensus)?;
        Ok(server)
    }

    pub fn network_id(&self) -> NodeId {
        self.network_id
    }

    /// The bound `listen_address`.
    pub fn local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// Whether the replica has caught up and takes part in Raft.
    pub fn has_joined_cluster(&self) -> bool {
        self.raft.get().is_some()
    }

    /// Returns the error that stopped the replica, such as a failed write. Cancel-safe.
    pub async fn wait_for_failure(&mut self) -> LedgerError {
        self.failure_receiver.recv().await.unwrap_or_else(|| anyhow!("the ledger has stopped").into())
    }

    fn spawn_thread(
        &mut self,
        name: &'static str,
        thread_count: usize,
        failure_sender: mpsc::Sender<LedgerError>,
        task: impl Future<Output = Result<(), LedgerError>> + Send + 'static,
    ) -> anyhow::Result<()> {
        let mut stop_receiver = self.stop_sender.subscribe();
        let run = move || {
            let runtime = match thread_count {
                1 => tokio::runtime::Builder::new_current_thread().enable_all().build(),
                _ => tokio::runtime::Builder::new_multi_thread()
                    .worker_threads(thread_count)
                    .thread_name(name)
                    .enable_all()
                    .build(),
            };
            runtime.context("cannot create a runtime")?.block_on(async {
                tokio::select! {
                    result = tokio::spawn(task) => result.with_context(|| format!("the {name} thread failed"))?,
                    _ = stop_receiver.changed() => Ok(()),
                }
            })
        };
        self.threads.push(thread::Builder::new().name(name.into()).spawn(move || {
            if let Err(error) = run() {
                let _ = failure_sender.try_send(error);
            }
        })?);
        Ok(())
    }
}

impl Drop for LedgerServer {
    fn drop(&mut self) {
        self.stop_sender.send_replace(());
        for thread in self.threads.drain(..) {
            let _ = thread.join();
        }
    }
}

/// Answers the other replicas from the start, and the frontend once this replica has caught up and is the leader.
async fn run_consensus(
    config: LedgerConfig,
    keyring: Arc<dyn Keyring>,
    (store, service, fence): (LogStore, SharedService, Arc<IncarnationFence>),
    replica_listener: Option<ReplicaListener>,
    raft_cell: RaftCell,
    hints: Arc<SharedHints>,
    input_receiver: mpsc::Receiver<sequencer::Input>,
) -> Result<(), LedgerError> {
    let network_id = keyring.node_id();
    let transport = Transport::new(keyring.clone(), network_id, MAX_RESPONSE_BYTES);
    let network = ReplicaNetwork::spawn(&config, &transport, &fence);
    let create_timer = |timeout| ElectionTimer::new(config.replica_index(), timeout, store.clone());
    let timer = config.election_timeout().map(create_timer);
    if let Some((ReplicaListener { socket, connections, session_sender }, timer)) = replica_listener.zip(timer.clone())
    {
        let listener = TcpListener::from_std(socket).context("cannot register the listener")?;
        let handler = ReplicaServer {
            network_id,
            replica_index: config.replica_index(),
            store: store.clone(),
            raft: raft_cell.clone(),
            timer,
            fence: fence.clone(),
        };
        let serve =
            move |stream, slot| serve_replica(transport.clone(), handler.clone(), session_sender.clone(), stream, slot);
        tokio::spawn(connections.accept_connections(listener, serve));
    }
    let raft = start_raft(&config, store.clone(), service.clone(), network, &fence, timer).await?;
    raft_cell.get_or_init(|| raft.clone());
    if config.replication.is_some() {
        tracing::info!("joined the cluster");
    }
    tokio::select! {
        result = Sequencer::new(&config, raft, store, service, hints, keyring).run(input_receiver) => Ok(result?),
        () = fence.wait_for_replacement() => Err(LedgerError::InvalidInput(format!(
            "another process with replication.replica_index {} has replaced this one; start this one again only after \
             that one has stopped",
            config.replica_index()
        ))),
    }
}

async fn serve_replica(
    transport: Transport,
    server: ReplicaServer,
    session_sender: mpsc::Sender<Connection>,
    stream: TcpStream,
    slot: ConnectionSlot,
) -> anyhow::Result<()> {
    let connection = slot.run_until_evicted(transport.accept(stream)).await?;
    if connection.remote_id == transport.network_id {
        slot.protect_from_eviction();
    }
    let session = slot.run_until_evicted(server.serve_connection(connection)).await?;
    // A full frontend must not fill the replication listener.
    slot.allow_eviction();
    slot.run_until_evicted(async {
        session_sender.send(session).await.map_err(|_| anyhow!("the frontend has stopped"))
    })
    .await
}

fn count_frontend_threads() -> usize {
    (thread::available_parallelism().map_or(1, usize::from) / 2).clamp(1, MAX_FRONTEND_THREAD_COUNT)
}

fn bind_address(address: SocketAddr) -> anyhow::Result<std::net::TcpListener> {
    bind_listener(address).and_then(TcpListener::into_std).with_context(|| format!("cannot listen on {address}"))
}
