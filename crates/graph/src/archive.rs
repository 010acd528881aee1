//! What a server holds: the encoded snapshot and log, which all of its connections share.

use std::{
    collections::{HashMap, HashSet, VecDeque},
    sync::Arc,
};

use tokio::sync::{Notify, watch};

use crate::protocol::{
    CHUNK_BYTES, ChunkHash, GraphManifest, GraphPosition, GraphRequest, GraphResponse, GraphSegment, Verified,
};

/// A response ends with the segment that passes this size.
const LOG_RESPONSE_BYTES: usize = 256 << 10;
/// The least log between two snapshots.
const MIN_SNAPSHOT_INTERVAL_BYTES: usize = 1 << 20;

struct StoredSegment {
    end_version: u64,
    bytes: Arc<[u8]>,
}

/// Holds two snapshots and the log since the older one, so a download that keeps up with the log can finish.
#[derive(Default)]
pub struct GraphArchive {
    manifest: Option<Verified<GraphManifest>>,
    chunks: HashMap<ChunkHash, Arc<[u8]>>,
    log_start: GraphPosition,
    segments: VecDeque<StoredSegment>,
    bytes_since_snapshot: usize,
}

#[derive(Default)]
pub struct SharedArchive {
    pub archive: watch::Sender<GraphArchive>,
    /// Signals that a client waits for a chunk.
    pub(crate) chunk_demand: Notify,
}

impl GraphArchive {
    /// Returns the position at the end of the log, if there is one.
    pub fn get_head(&self) -> Option<GraphPosition> {
        let version = self.segments.back().map_or(self.log_start.version, |segment| segment.end_version);
        self.manifest.as_ref().map(|_| GraphPosition { version, ..self.log_start })
    }

    /// Returns whether the log since the snapshot has half of that snapshot's size.
    pub(crate) fn is_snapshot_due(&self) -> bool {
        let chunk_count = self.manifest.as_ref().map_or(0, |manifest| manifest.body.chunk_hashes.len());
        self.bytes_since_snapshot >= MIN_SNAPSHOT_INTERVAL_BYTES.max(chunk_count * CHUNK_BYTES / 2)
    }

    /// Drops the log before the manifest's. A log that cannot continue to the manifest's snapshot starts again.
    pub(crate) fn set_manifest(&mut self, manifest: Verified<GraphManifest>) {
        let GraphManifest { position, log_start_version, ref chunk_hashes } = manifest.body;
        if self.manifest.as_ref().is_some_and(|current| current.body == manifest.body) {
            return;
        }
        let previous_hashes = self.manifest.iter().flat_map(|previous| &previous.body.chunk_hashes);
        let retained_hashes: HashSet<_> = previous_hashes.chain(chunk_hashes).collect();
        self.chunks.retain(|hash, _| retained_hashes.contains(hash));
        let log_start = GraphPosition { version: log_start_version, ..position };
        if self.log_start > position || self.get_head().is_none_or(|head| head < log_start) {
            (self.log_start, self.segments) = (log_start, VecDeque::new());
        }
        while let Some(segment) = self.segments.front().filter(|segment| segment.end_version <= log_start_version) {
            self.log_start.version = segment.end_version;
            self.segments.pop_front();
        }
        let later_segments = self.segments.iter().filter(|segment| segment.end_version > position.version);
        self.bytes_since_snapshot = later_segments.map(|segment| segment.bytes.len()).sum();
        self.manifest = Some(manifest);
    }

    pub(crate) fn list_missing_chunks(&self) -> Vec<ChunkHash> {
        let hashes = self.manifest.iter().flat_map(|manifest| &manifest.body.chunk_hashes);
        hashes.filter(|hash| !self.chunks.contains_key(*hash)).copied().collect()
    }

    pub(crate) fn insert_chunk(&mut self, hash: ChunkHash, chunk: Arc<[u8]>) {
        self.chunks.insert(hash, chunk);
    }

    /// `segment` must have the update after [`Self::get_head`].
    pub(crate) fn append_segment(&mut self, segment: Verified<GraphSegment>) {
        let end_version = segment.body.get_end_version();
        if self.manifest.as_ref().is_some_and(|manifest| end_version > manifest.body.position.version) {
            self.bytes_since_snapshot += segment.bytes.len();
        }
        self.segments.push_back(StoredSegment { end_version, bytes: segment.bytes });
    }

    pub fn answer_request(&self, request: GraphRequest) -> GraphResponse {
        let Some(manifest) = &self.manifest else { return Some(Vec::new()) };
        match request {
            GraphRequest::Manifest => Some(vec![Arc::clone(&manifest.bytes)]),
            GraphRequest::Chunk(hash) => match self.chunks.get(&hash) {
                Some(chunk) => Some(vec![Arc::clone(chunk)]),
                None => manifest.body.chunk_hashes.contains(&hash).then(Vec::new),
            },
            GraphRequest::Log(position) if position < self.log_start => None,
            GraphRequest::Log(position) if position.reset_count > self.log_start.reset_count => Some(Vec::new()),
            GraphRequest::Log(position) => {
                let first_index = self.segments.partition_point(|segment| segment.end_version <= position.version);
                let mut byte_count = 0;
                let segments = self.segments.range(first_index..).take_while(|segment| {
                    let has_room = byte_count < LOG_RESPONSE_BYTES;
                    byte_count += segment.bytes.len();
                    has_room
                });
                Some(segments.map(|segment| Arc::clone(&segment.bytes)).collect())
            }
        }
    }
}
