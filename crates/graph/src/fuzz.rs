//! The entry point of the fuzz target `graph_service`.

use std::sync::Arc;

use sablewire_proto::{
    Scid,
    crypto::{Keyring, Keys},
    encode,
    graph::{GraphSnapshot, GraphUpdate},
};
use sablewire_transport::Transport;
use tokio::io::{join, sink};

use crate::{GraphPublisher, SharedArchive, connection::GraphConnection, protocol::*, serve_graph};

const START: GraphPosition = GraphPosition { reset_count: 0, version: 1 };
const UPDATES: [GraphUpdate; 2] = [GraphUpdate::RemoveChannel(Scid(1)), GraphUpdate::RemoveChannel(Scid(2))];

fn publish_graph() -> (Transport, Arc<SharedArchive>) {
    let (keys, shared) = (Arc::new(Keys::from_seed(&[1; 32])), Arc::<SharedArchive>::default());
    GraphPublisher::new(keys.clone(), shared.clone(), 0, GraphSnapshot { version: 3, ..Default::default() }, &UPDATES);
    (Transport::new(keys.clone(), keys.node_id(), 0), shared)
}

/// Returns valid requests and responses.
pub fn list_seeds() -> Vec<Vec<u8>> {
    let shared = publish_graph().1;
    let chunk_hash = hash_chunk(&encode(&GraphSnapshot { version: 3, ..Default::default() }));
    let requests = [GraphRequest::Manifest, GraphRequest::Log(START), GraphRequest::Chunk(chunk_hash)];
    let encode_both = |request| [encode(&request), encode(&shared.archive.borrow().answer_request(request))];
    requests.into_iter().flat_map(encode_both).map(|message| encode(&message)).collect()
}

/// Gives `bytes` to a server as requests, and to a client as the response to each request. The client must accept only
/// what was published.
pub fn check_graph_service(bytes: &[u8]) {
    let (transport, shared) = publish_graph();
    let connect = || GraphConnection::new(join(bytes, sink()), &transport, None);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().expect("a runtime is available");
    runtime.block_on(async {
        // A request for a later update would wait.
        _ = tokio::time::timeout(std::time::Duration::ZERO, serve_graph(join(bytes, sink()), &shared)).await;
        if let Ok(manifest) = connect().fetch_manifest().await {
            assert_eq!(Some(vec![manifest.bytes]), shared.archive.borrow().answer_request(GraphRequest::Manifest));
        }
        for segment in connect().fetch_segments(START).await.ok().flatten().unwrap_or_default() {
            assert_eq!(segment.body, GraphSegment { start: START, updates: UPDATES.to_vec() });
        }
        _ = connect().fetch_chunks(vec![hash_chunk(b"chunk")], |_, chunk| assert_eq!(&*chunk, b"chunk")).await;
    });
}
