//! Copies the ledger's archive to a relay: always its log, and its snapshot once a client asks for a chunk.

use std::{convert::Infallible, io, time::Duration};

use sablewire_transport::Transport;
use tokio::{sync::watch, time::sleep};

use crate::{SharedArchive, connection::GraphConnection};

const MAX_RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// Follows the server at the current value of `address`.
pub async fn mirror_graph(
    transport: &Transport,
    mut address: watch::Receiver<String>,
    shared: &SharedArchive,
) -> Infallible {
    loop {
        let current_address = address.borrow_and_update().clone();
        let result = tokio::select! {
            result = follow_log(transport, &current_address, shared) => result,
            result = download_chunks_on_demand(transport, &current_address, shared) => result,
            Ok(()) = address.changed() => continue,
        };
        let Err(error) = result;
        tracing::debug!(address = current_address, %error, "cannot copy the graph");
        sleep(rand::random_range(MAX_RETRY_INTERVAL / 2..=MAX_RETRY_INTERVAL)).await;
    }
}

async fn follow_log(transport: &Transport, address: &str, shared: &SharedArchive) -> io::Result<Infallible> {
    let mut connection = GraphConnection::connect(transport, address, false).await?;
    let mut needs_manifest = true;
    loop {
        if needs_manifest {
            let manifest = connection.fetch_manifest().await?;
            shared.archive.send_modify(|archive| archive.set_manifest(manifest));
        }
        let head = shared.archive.borrow().get_head().expect("the archive has a manifest");
        let segments = connection.fetch_segments(head).await?;
        let segments = segments.ok_or_else(|| io::Error::other("the server's log has passed this one"))?;
        shared.archive.send_if_modified(|archive| {
            segments.into_iter().map(|segment| archive.append_segment(segment)).count() > 0
        });
        needs_manifest = shared.archive.borrow().is_snapshot_due();
    }
}

async fn download_chunks_on_demand(
    transport: &Transport,
    address: &str,
    shared: &SharedArchive,
) -> io::Result<Infallible> {
    loop {
        shared.chunk_demand.notified().await;
        let hashes = shared.archive.borrow().list_missing_chunks();
        if !hashes.is_empty() {
            let store_chunk = |hash, chunk| shared.archive.send_modify(|archive| archive.insert_chunk(hash, chunk));
            GraphConnection::connect(transport, address, false).await?.fetch_chunks(hashes, store_chunk).await?;
        }
    }
}
