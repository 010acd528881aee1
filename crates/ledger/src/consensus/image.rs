//! The durable data of a replica, and its encoding as a WAL snapshot and records.

use std::{collections::BTreeMap, io, sync::Arc};

use anyhow::{Context, ensure};
use openraft::{EntryPayload, LogIdOptionExt};
use sablewire_ledger_core::{Block, LedgerState, format_1, format_2, format_3};
use sablewire_proto::{NodeId, encode};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::{
    Entry, LogId, SnapshotMeta, Vote,
    disk::{DiskRecord, DiskState},
    encode_postcard,
    identity::ClusterIdentity,
};

/// Covers [`Image`], [`Record`] and the encodings of the state and the blocks in them. Format 5 reads
/// format 4 unchanged, and allows several blocks in an entry.
const FORMAT_VERSION: u16 = 5;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct StoredSnapshot {
    /// The genesis has no `last_log_id`.
    pub meta: SnapshotMeta,
    pub state: Arc<ByteBuf>,
}

/// All durable data of a replica.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Image {
    pub identity: ClusterIdentity,
    pub vote: Option<Vote>,
    pub snapshot: StoredSnapshot,
    /// Consecutive entries by index, which start at or before the one after the snapshot.
    pub entries: BTreeMap<u64, Entry>,
    /// Follows the other fields in the WAL, except in format 1.
    #[serde(skip)]
    pub disk: DiskRecord,
}

#[derive(Serialize, Deserialize)]
pub(super) struct ReplicaStatus {
    pub identity: ClusterIdentity,
    pub vote: Option<Vote>,
    pub last_log_id: Option<LogId>,
    pub disk: DiskRecord,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Record {
    Vote(Vote),
    Append(Vec<Entry>),
    Truncate { first_index: u64 },
    Disk(DiskRecord),
}

/// Decodes the payload of an entry.
pub(super) fn decode_blocks(mut bytes: &[u8]) -> io::Result<Vec<Block>> {
    std::iter::from_fn(|| (!bytes.is_empty()).then(|| borsh::BorshDeserialize::deserialize(&mut bytes))).collect()
}

impl Image {
    pub fn from_genesis(state: &LedgerState, network_id: NodeId, replica_count: u64) -> Self {
        let genesis_hash = blake3::hash(&format_1::encode_genesis(state)).to_string();
        Self {
            identity: ClusterIdentity { network_id, replica_count, parameters: *state.parameters(), genesis_hash },
            vote: None,
            snapshot: StoredSnapshot { meta: SnapshotMeta::default(), state: Arc::new(encode(state).into()) },
            entries: BTreeMap::new(),
            disk: DiskRecord::default(),
        }
    }

    pub fn get_last_log_id(&self) -> Option<LogId> {
        self.entries.last_key_value().map(|(_, entry)| entry.log_id).max(self.snapshot.meta.last_log_id)
    }

    pub fn get_status(&self) -> ReplicaStatus {
        ReplicaStatus {
            identity: self.identity.clone(),
            vote: self.vote,
            last_log_id: self.get_last_log_id(),
            disk: self.disk.clone(),
        }
    }

    pub fn encode_for_wal(&self) -> Vec<u8> {
        [&self.encode_head(&self.snapshot), &self.snapshot.state[..], &self.encode_tail()].concat()
    }

    /// Returns the bytes that precede `snapshot.state` in the WAL, once this image has `snapshot`.
    pub fn encode_head(&self, snapshot: &StoredSnapshot) -> Vec<u8> {
        encode_postcard(&(FORMAT_VERSION, &self.identity, self.vote, &snapshot.meta, snapshot.state.len()))
    }

    /// Returns the bytes that follow the state in the WAL. Omits the entries that the snapshot covers: the WAL grows to a
    /// multiple of its last image before it is compacted again, so each generation would be larger than the previous one.
    pub fn encode_tail(&self) -> Vec<u8> {
        let entries: BTreeMap<_, _> = self.entries.range(self.snapshot.meta.last_log_id.next_index()..).collect();
        encode_postcard(&(entries, &self.disk))
    }

    pub fn recover(bytes: &[u8], records: &[Vec<u8>]) -> anyhow::Result<Self> {
        let (version, bytes) = postcard::take_from_bytes::<u16>(bytes)?;
        ensure!(
            (1..=FORMAT_VERSION).contains(&version),
            "format version {version} is outside the supported range 1 to {FORMAT_VERSION}"
        );
        let (mut image, bytes) = postcard::take_from_bytes::<Self>(bytes)?;
        if version > 1 {
            image.disk = postcard::from_bytes(bytes)?;
        }
        for record in records {
            image.apply_record(postcard::from_bytes(record)?);
        }
        match version {
            1 => {
                image.truncate_at_hole();
                image.convert_format(format_1::decode_state, format_1::decode_block)
            }
            2 => image.convert_format(format_2::decode_state, format_2::decode_block),
            3 | 4 => image.convert_format(format_3::decode_state, format_3::decode_block),
            _ => Ok(()),
        }
        .with_context(|| format!("cannot convert format {version}"))?;
        Ok(image)
    }

    /// Format 1 accepted a hole, which a leader left in the log of a wrongly trusted disk.
    fn truncate_at_hole(&mut self) {
        let mut end_index = self.snapshot.meta.last_log_id.next_index();
        while self.entries.contains_key(&end_index) {
            end_index += 1;
        }
        if !self.entries.split_off(&end_index).is_empty() {
            self.disk.state = DiskState::Incomplete;
        }
    }

    /// Converts the entries instead of applying them, because a replica does not know which of them are committed.
    fn convert_format(
        &mut self,
        decode_state: fn(&[u8]) -> io::Result<LedgerState>,
        decode_block: fn(&[u8]) -> io::Result<Block>,
    ) -> anyhow::Result<()> {
        let state = decode_state(&self.snapshot.state).context("cannot decode the snapshot")?;
        self.snapshot.state = Arc::new(encode(&state).into());
        for (index, entry) in &mut self.entries {
            if let EntryPayload::Normal(bytes) = &mut entry.payload {
                let block = decode_block(bytes).with_context(|| format!("cannot decode block {index}"))?;
                *bytes = Arc::new(encode(&block).into());
            }
        }
        Ok(())
    }

    pub fn apply_record(&mut self, record: Record) {
        match record {
            Record::Vote(vote) => self.vote = Some(vote),
            Record::Append(entries) => {
                self.entries.extend(entries.into_iter().map(|entry| (entry.log_id.index, entry)))
            }
            Record::Truncate { first_index } => drop(self.entries.split_off(&first_index)),
            Record::Disk(disk) => self.disk = disk,
        }
    }

    /// Drops the entries before `end_index`, but none that the stored snapshot lacks: `openraft` requests a purge
    /// without waiting for the installation of the snapshot that justifies it.
    pub fn purge_entries(&mut self, end_index: u64) {
        self.entries = self.entries.split_off(&end_index.min(self.snapshot.meta.last_log_id.next_index()));
    }
}
