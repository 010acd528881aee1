//! The replica's graph service. Every replica signs and serves what it has committed, on threads of its own.

use std::{
    convert::Infallible,
    sync::Arc,
    time::{Duration, Instant},
};

use sablewire_graph::{GraphPublisher, SharedArchive, serve_graph};
use sablewire_proto::crypto::Keyring;
use sablewire_transport::ConnectionSlot;
use tokio::{net::TcpStream, sync::mpsc, time::sleep};

use crate::consensus::{LogStore, RaftCell, SharedService};

/// One builds snapshots while the other serves.
pub(super) const GRAPH_THREAD_COUNT: usize = 2;
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// A client's socket, after its request for the plaintext protocol.
pub(super) type GraphSocket = (std::net::TcpStream, ConnectionSlot);

pub(super) struct GraphService {
    pub keyring: Arc<dyn Keyring>,
    pub service: SharedService,
    pub store: LogStore,
    pub raft: RaftCell,
}

impl GraphService {
    pub async fn run(self, mut sockets: mpsc::UnboundedReceiver<GraphSocket>) -> Infallible {
        let archive = Arc::<SharedArchive>::default();
        let served_archive = Arc::clone(&archive);
        tokio::spawn(async move {
            while let Some((socket, slot)) = sockets.recv().await {
                let archive = Arc::clone(&served_archive);
                tokio::spawn(async move {
                    slot.run_until_evicted(serve_graph(TcpStream::from_std(socket)?, &archive)).await
                });
            }
        });
        // A replica that has not joined may have a state that it will discard.
        while self.raft.get().is_none() {
            sleep(POLL_INTERVAL).await;
        }
        loop {
            self.publish_graph(&archive).await;
        }
    }

    /// Returns once the state's recent updates no longer continue the published graph.
    async fn publish_graph(&self, archive: &Arc<SharedArchive>) {
        let reset_count = self.store.get_reset_count();
        let (snapshot, recent_updates) =
            self.service.read_state(|state| (state.build_graph_snapshot(), state.list_recent_graph_updates())).await;
        let mut publisher =
            GraphPublisher::new(Arc::clone(&self.keyring), Arc::clone(archive), reset_count, snapshot, &recent_updates);
        drop(recent_updates);
        loop {
            sleep(POLL_INTERVAL).await;
            let version = publisher.get_position().version;
            let updates = self.service.read_state(|state| state.list_graph_updates(version)).await;
            let Some(updates) = updates.filter(|_| self.store.get_reset_count() == reset_count) else { return };
            publisher.publish_updates(updates, Instant::now());
        }
    }
}
