//! A relay: carries the ledger sessions of many nodes over one connection, and serves the graph. See docs/relays.md.
//!
//! It holds no key of a node or of the ledger. A session is encrypted from end to end, and the graph is signed.

mod graph_file;
mod sessions;

use std::{convert::Infallible, net::SocketAddr, path::PathBuf, sync::Arc};

use anyhow::{Context, ensure};
use sablewire_graph::{SharedArchive, mirror_graph, serve_graph};
use sablewire_ledger_client::Replicas;
use sablewire_proto::{NodeId, crypto::Keys};
use sablewire_transport::{
    ConnectionRequest, ConnectionSlot, ConnectionTable, RESERVED_DESCRIPTOR_COUNT, bind_listener,
};
use tokio::{
    net::{TcpListener, TcpStream},
    time::timeout,
};

use self::{graph_file::GraphFile, sessions::Uplink};

/// The sockets to the ledger, and an accepted one that waits for a slot.
const UNCOUNTED_SOCKET_COUNT: usize = 32;

#[derive(Clone, Debug)]
pub struct RelayConfig {
    pub listen_address: SocketAddr,
    pub network_id: NodeId,
    /// The `host:port` of each replica.
    pub ledger_addresses: Vec<String>,
    /// The `graph_file` of this machine's nodes, which the relay keeps current.
    pub graph_file: Option<PathBuf>,
    /// The file descriptors that the relay may use.
    pub descriptor_count: usize,
}

pub struct Relay {
    listener: TcpListener,
    connections: Arc<ConnectionTable>,
    graph_file: Option<GraphFile>,
    shared: Arc<SharedState>,
}

struct SharedState {
    replicas: Arc<Replicas>,
    uplink: Uplink,
    archive: SharedArchive,
}

impl Relay {
    /// Binds the listener, and creates a missing graph file. Must be called inside a tokio runtime.
    pub fn bind(config: RelayConfig) -> anyhow::Result<Self> {
        let RelayConfig { listen_address, network_id, ledger_addresses, graph_file, descriptor_count } = config;
        let reserved_count = usize::from(RESERVED_DESCRIPTOR_COUNT) + UNCOUNTED_SOCKET_COUNT;
        ensure!(!ledger_addresses.is_empty(), "the relay needs the address of a ledger replica");
        ensure!(
            descriptor_count > reserved_count,
            "the relay needs more than {reserved_count} file descriptors, and has {descriptor_count}"
        );
        let graph_file = graph_file.map(|path| GraphFile::open(path, network_id)).transpose()?;
        let listener = bind_listener(listen_address).with_context(|| format!("cannot listen on {listen_address}"))?;
        let uplink = Uplink::new(ledger_addresses[0].clone());
        let replicas =
            Arc::new(Replicas::new(Arc::new(Keys::from_seed(&rand::random())), network_id, ledger_addresses));
        Ok(Self {
            listener,
            connections: ConnectionTable::new(descriptor_count - reserved_count),
            graph_file,
            shared: Arc::new(SharedState { replicas, uplink, archive: SharedArchive::default() }),
        })
    }

    pub fn get_local_address(&self) -> SocketAddr {
        self.listener.local_addr().expect("a bound listener has an address")
    }

    pub async fn run(self) -> Infallible {
        let local_address = self.get_local_address();
        let Self { listener, connections, graph_file, shared } = self;
        tracing::info!(listen_address = %local_address, "relay started");
        // The graph's work runs beside the sessions' on a runtime with several threads. Dropping the set ends the tasks.
        let mut tasks = tokio::task::JoinSet::new();
        let state = Arc::clone(&shared);
        tasks.spawn(async move {
            mirror_graph(&state.replicas.transport, state.uplink.watch_address(), &state.archive).await
        });
        let state = Arc::clone(&shared);
        tasks.spawn(async move { state.uplink.follow_leader(Arc::clone(&state.replicas)).await });
        if let Some(graph_file) = graph_file {
            let state = Arc::clone(&shared);
            tasks.spawn(async move {
                graph_file.keep_current(&state.replicas.transport, local_address, &state.archive).await
            });
        }
        connections
            .accept_connections(listener, move |stream, slot| Arc::clone(&shared).serve_connection(stream, slot))
            .await;
        unreachable!("the accept loop does not end")
    }
}

impl SharedState {
    async fn serve_connection(self: Arc<Self>, mut stream: TcpStream, slot: ConnectionSlot) -> std::io::Result<()> {
        stream.set_nodelay(true)?;
        let serve = async {
            let request = ConnectionRequest::read_from(&mut stream);
            let request = timeout(self.replicas.transport.handshake_timeout, request).await??;
            if request.is_plaintext() {
                Box::pin(serve_graph(stream, &self.archive)).await.map(|never| match never {})
            } else {
                self.uplink.carry_session(stream, request).await
            }
        };
        slot.run_until_evicted(serve).await
    }
}
