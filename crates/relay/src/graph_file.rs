//! The graph file that the nodes of one machine map. The relay writes it as any client of its own graph service would.

use std::{convert::Infallible, fs::File, net::SocketAddr, path::PathBuf, sync::Arc};

use anyhow::{Context, bail};
use sablewire_graph::{GraphClient, GraphSources, GraphStorage, SharedArchive};
use sablewire_proto::NodeId;
use sablewire_routing::Graph;
use sablewire_transport::Transport;

pub(crate) struct GraphFile {
    storage: GraphStorage,
    graph: Arc<Graph>,
    _lock: File,
}

impl GraphFile {
    /// Replaces a missing or unusable graph by an empty one, so that the nodes can start. Any other file is refused.
    pub fn open(path: PathBuf, network_id: NodeId) -> anyhow::Result<Self> {
        let describe = || format!("cannot use the graph file {}", path.display());
        let lock = File::create(path.with_extension("lock")).with_context(describe)?;
        if lock.try_lock().is_err() {
            bail!("another relay writes the graph file {}", path.display());
        }
        if path.exists() && !Graph::is_graph_file(&path).with_context(describe)? {
            bail!("{} exists and is not a graph file", path.display());
        }
        let storage = GraphStorage { own_path: path.clone(), shared_path: None, is_own_file_shared: true };
        let graph = storage.open_graph(network_id)?;
        if graph.version() == 0 {
            graph.write_file(&path).with_context(describe)?;
        }
        Ok(Self { storage, graph, _lock: lock })
    }

    pub async fn keep_current(
        self,
        transport: &Transport,
        relay_address: SocketAddr,
        shared: &SharedArchive,
    ) -> Infallible {
        let Self { storage, graph, _lock } = self;
        let (transport, replica_addresses) = (transport.clone(), vec![relay_address.to_string()]);
        let mut client = GraphClient::new(
            GraphSources { transport, relay_addresses: Vec::new(), replica_addresses },
            storage,
            graph,
        );
        let mut archive = shared.archive.subscribe();
        loop {
            // While the archive copies the log, its head can be behind the file.
            let head = archive.borrow_and_update().get_head();
            let position = client.get_position();
            if let Some(head) = head.filter(|head| *head > position) {
                client.set_target(head);
            }
            tokio::select! {
                _ = archive.changed() => {}
                _ = client.receive_change() => {}
            }
        }
    }
}
