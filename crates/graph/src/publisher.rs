//! Signs the graph of a ledger replica. It keeps its own copy, so a snapshot does not need the ledger's state.

use std::{
    mem,
    sync::Arc,
    time::{Duration, Instant},
};

use sablewire_proto::{
    crypto::Keyring,
    encode,
    graph::{GraphSnapshot, GraphUpdate},
};

use crate::{
    GraphArchive, SharedArchive,
    protocol::{
        CHUNK_BYTES, GraphManifest, GraphPosition, GraphSegment, MAX_SEGMENT_UPDATE_COUNT, Verified, hash_chunk,
    },
};

/// Every node verifies every segment, so a segment that is not full is signed only this often on average.
const SEGMENT_INTERVAL: Duration = Duration::from_millis(400);
const SEGMENT_BURST_COUNT: u32 = 8;

pub struct GraphPublisher {
    keyring: Arc<dyn Keyring>,
    shared: Arc<SharedArchive>,
    reset_count: u64,
    snapshot: GraphSnapshot,
    /// The updates after `snapshot`, of which the first `signed_count` are in segments.
    updates: Vec<GraphUpdate>,
    signed_count: usize,
    /// When the segments so far will have been paid for at `SEGMENT_INTERVAL`.
    segment_debt_end: Instant,
}

impl GraphPublisher {
    /// Replaces the content of `shared` with `snapshot`, and with the `recent_updates` that led to it.
    pub fn new(
        keyring: Arc<dyn Keyring>,
        shared: Arc<SharedArchive>,
        reset_count: u64,
        snapshot: GraphSnapshot,
        recent_updates: &[GraphUpdate],
    ) -> Self {
        let log_start_version = snapshot.version - recent_updates.len() as u64;
        let segment_debt_end = Instant::now();
        let publisher =
            Self { keyring, shared, reset_count, snapshot, updates: Vec::new(), signed_count: 0, segment_debt_end };
        let mut archive = GraphArchive::default();
        publisher.sign_snapshot(log_start_version)(&mut archive);
        publisher.sign_segments(log_start_version, recent_updates)(&mut archive);
        publisher.shared.archive.send_replace(archive);
        publisher
    }

    /// Returns the position after the last update that it was given.
    pub fn get_position(&self) -> GraphPosition {
        GraphPosition { reset_count: self.reset_count, version: self.snapshot.version + self.updates.len() as u64 }
    }

    /// Takes the updates after [`Self::get_position`], and signs what is due. Call it regularly, also without updates.
    pub fn publish_updates(&mut self, updates: Vec<GraphUpdate>, now: Instant) {
        self.updates.extend(updates);
        let unsigned = &self.updates[self.signed_count..];
        let has_credit = self.segment_debt_end < now + SEGMENT_BURST_COUNT * SEGMENT_INTERVAL;
        if unsigned.is_empty() || (unsigned.len() < MAX_SEGMENT_UPDATE_COUNT && !has_credit) {
            return;
        }
        self.shared.archive.send_modify(self.sign_segments(self.snapshot.version + self.signed_count as u64, unsigned));
        self.signed_count = self.updates.len();
        if has_credit {
            self.segment_debt_end = self.segment_debt_end.max(now) + SEGMENT_INTERVAL;
        }
        if self.shared.archive.borrow().is_snapshot_due() {
            let log_start_version = self.snapshot.version;
            self.snapshot.apply_updates(mem::take(&mut self.updates));
            self.signed_count = 0;
            self.shared.archive.send_modify(self.sign_snapshot(log_start_version));
        }
    }

    /// Returns the change of the archive, so that its lock is not held during the work.
    fn sign_snapshot(&self, log_start_version: u64) -> impl FnOnce(&mut GraphArchive) + use<> {
        let chunks: Vec<_> =
            encode(&self.snapshot).chunks(CHUNK_BYTES).map(|chunk| (hash_chunk(chunk), Arc::from(chunk))).collect();
        let position = GraphPosition { reset_count: self.reset_count, version: self.snapshot.version };
        let chunk_hashes = chunks.iter().map(|(hash, _)| *hash).collect();
        let manifest =
            Verified::sign_value(GraphManifest { position, log_start_version, chunk_hashes }, &*self.keyring);
        move |archive| {
            archive.set_manifest(manifest);
            chunks.into_iter().for_each(|(hash, chunk)| archive.insert_chunk(hash, chunk));
        }
    }

    /// As [`Self::sign_snapshot`], for the `updates` after `first_version`.
    fn sign_segments(&self, first_version: u64, updates: &[GraphUpdate]) -> impl FnOnce(&mut GraphArchive) + use<> {
        let versions = (first_version..).step_by(MAX_SEGMENT_UPDATE_COUNT);
        let sign_segment = |(updates, version): (&[GraphUpdate], u64)| {
            let start = GraphPosition { reset_count: self.reset_count, version };
            Verified::sign_value(GraphSegment { start, updates: updates.to_vec() }, &*self.keyring)
        };
        let segments: Vec<_> = updates.chunks(MAX_SEGMENT_UPDATE_COUNT).zip(versions).map(sign_segment).collect();
        move |archive| segments.into_iter().for_each(|segment| archive.append_segment(segment))
    }
}
