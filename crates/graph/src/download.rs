//! One attempt to bring a graph to a later position from one server.

use std::{
    collections::HashMap,
    io,
    path::PathBuf,
    sync::{Arc, Mutex},
};

use sablewire_proto::{
    NodeId,
    graph::{GraphSnapshot, GraphUpdate},
};
use sablewire_routing::{Graph, GraphOrigin};
use sablewire_transport::Transport;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    sync::mpsc,
    task::spawn_blocking,
};

use crate::{
    connection::GraphConnection,
    protocol::{ChunkHash, GraphPosition, create_invalid_data},
};

pub(crate) enum Progress {
    Updates { first_version: u64, updates: Vec<GraphUpdate> },
    Base(Arc<Graph>),
}

/// Builds graphs, and stores them.
#[derive(Clone)]
pub(crate) struct GraphWriter {
    pub network_id: NodeId,
    pub path: PathBuf,
}

pub(crate) struct Download {
    pub position: GraphPosition,
    pub target: GraphPosition,
    pub writer: GraphWriter,
    /// The chunks that earlier attempts have received.
    pub chunks: Arc<Mutex<HashMap<ChunkHash, Arc<[u8]>>>>,
    pub progress_sender: mpsc::Sender<Progress>,
}

impl GraphWriter {
    /// Blocks. A graph that cannot be stored stays in memory, and the next start downloads it again.
    pub fn store_snapshot(&self, snapshot: &GraphSnapshot, reset_count: u64) -> Arc<Graph> {
        let graph = Graph::with_origin(snapshot, GraphOrigin { network_id: self.network_id, reset_count });
        let stored = (self.path.parent().map_or(Ok(()), std::fs::create_dir_all))
            .and_then(|()| graph.write_file(&self.path))
            .and_then(|()| Graph::open_file(&self.path));
        let warn = |error: &io::Error| tracing::warn!(path = %self.path.display(), %error, "cannot store the graph");
        Arc::new(stored.inspect_err(warn).unwrap_or(graph))
    }
}

/// Downloads and verifies what a client at `version` would to reach `target`, and keeps none of it. For load tests.
pub async fn read_graph(
    transport: &Transport,
    address: &str,
    mut version: u64,
    target: GraphPosition,
) -> io::Result<u64> {
    let mut connection = GraphConnection::connect(transport, address, false).await?;
    while version < target.version {
        let segments =
            if version == 0 { None } else { connection.fetch_segments(GraphPosition { version, ..target }).await? };
        if let Some(segments) = segments {
            version = segments.last().ok_or(io::ErrorKind::TimedOut)?.body.get_end_version();
        } else {
            let manifest = connection.fetch_manifest().await?.body;
            connection.fetch_chunks(manifest.chunk_hashes, |_, _| {}).await?;
            version = manifest.position.version;
        }
    }
    Ok(version)
}

impl Download {
    /// Returns once it has reported the progress up to `target`.
    pub async fn run(
        mut self,
        mut connection: GraphConnection<'_, impl AsyncRead + AsyncWrite + Unpin>,
    ) -> io::Result<()> {
        // A graph without a version has no log that continues it.
        if self.position.version == 0 {
            self.download_snapshot(&mut connection).await?;
        }
        while self.position < self.target {
            let Some(segments) = connection.fetch_segments(self.position).await? else {
                self.download_snapshot(&mut connection).await?;
                continue;
            };
            let (first_version, mut updates) = (self.position.version, Vec::new());
            for segment in segments {
                let (known_count, end_version) =
                    (self.position.version - segment.body.start.version, segment.body.get_end_version());
                updates.extend(segment.body.updates.into_iter().skip(known_count as usize));
                self.position.version = end_version;
            }
            if updates.is_empty() {
                return Err(io::Error::other(format!("the server has no update after version {first_version}")));
            }
            self.report_progress(Progress::Updates { first_version, updates }).await?;
        }
        Ok(())
    }

    async fn download_snapshot(
        &mut self,
        connection: &mut GraphConnection<'_, impl AsyncRead + AsyncWrite + Unpin>,
    ) -> io::Result<()> {
        let manifest = connection.fetch_manifest().await?.body;
        let position = manifest.position;
        if position <= self.position || position.reset_count != self.target.reset_count {
            return Err(create_invalid_data(format!(
                "the snapshot at {position:?} does not follow {:?}",
                self.position
            )));
        }
        let mut missing_hashes = manifest.chunk_hashes.clone();
        {
            let mut chunks = self.chunks.lock().unwrap();
            chunks.retain(|hash, _| manifest.chunk_hashes.contains(hash));
            missing_hashes.retain(|hash| !chunks.contains_key(hash));
        }
        connection
            .fetch_chunks(missing_hashes, |hash, chunk| _ = self.chunks.lock().unwrap().insert(hash, chunk))
            .await?;
        let (chunks, writer) = (std::mem::take(&mut *self.chunks.lock().unwrap()), self.writer.clone());
        let build_graph = move || {
            let bytes = manifest.chunk_hashes.iter().map(|hash| &*chunks[hash]).collect::<Vec<_>>().concat();
            drop(chunks);
            io::Result::Ok(writer.store_snapshot(&borsh::from_slice(&bytes)?, position.reset_count))
        };
        let graph = connection.exclude_from_deadline(spawn_blocking(build_graph)).await??;
        self.position = position;
        self.report_progress(Progress::Base(graph)).await
    }

    async fn report_progress(&self, progress: Progress) -> io::Result<()> {
        self.progress_sender.send(progress).await.map_err(|_| io::ErrorKind::BrokenPipe.into())
    }
}
