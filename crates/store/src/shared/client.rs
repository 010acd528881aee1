//! A node's own log, and the recovery of the tail that continues it.

use std::{
    fmt::Debug,
    fs, io,
    path::{Path, PathBuf},
};

use borsh::{BorshDeserialize, BorshSerialize};

use super::marker::{LEGACY_MARKER_VERSION, MARKER_FILE_NAME, MARKER_VERSION, Marker, get_directory_id};
use crate::{
    Recovered, StoreError, Wal, WalOptions, WalPosition, files,
    frame::{COMMIT_MARKER_INDEX, FrameId},
    witness::{StaleReason, Witness, WitnessLock},
};

/// The first byte of a tail's entry that holds a record.
pub const RECORD_TAG: u8 = 0;
const CHECKPOINT_TAG: u8 = 1;

/// The requests to the process that holds the tails. A change is durable on return.
pub trait TailServer: Debug + Send {
    /// Returns a value that is random for each directory of a server.
    fn get_server_id(&self) -> io::Result<u64>;
    /// Creates an empty tail, unless it exists. `tail_id` must be random.
    fn create_tail(&self, tail_id: u64) -> io::Result<()>;
    /// Revokes the tail's writer first.
    fn read_tail(&self, tail_id: u64) -> io::Result<Option<TailContent>>;
    fn delete_tail(&self, tail_id: u64) -> io::Result<()>;
}

#[derive(Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TailContent {
    /// The server's disk may have lost later entries.
    pub is_stale: bool,
    pub entries: Vec<Vec<u8>>,
}

/// An end of a node's own log. A tail starts with one, and has another where each snapshot was taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Checkpoint(pub(super) FrameId);

impl Checkpoint {
    /// Returns the end of the log after its next snapshot.
    pub fn compute_next(self) -> Self {
        Self(FrameId { generation: self.0.generation + 1, index: COMMIT_MARKER_INDEX + 1, ..self.0 })
    }

    pub fn encode_entry(self) -> Vec<u8> {
        borsh::to_vec(&(CHECKPOINT_TAG, self.0)).expect("serialization into a Vec cannot fail")
    }

    fn decode_entry(entry: &[u8]) -> Option<Self> {
        borsh::from_slice(entry.strip_prefix(&[CHECKPOINT_TAG])?).ok().map(Self)
    }
}

impl TailContent {
    /// Returns the concatenated records that follow `log_end`. Without that checkpoint, none does.
    fn join_records(&self, log_end: FrameId) -> Vec<u8> {
        let entries =
            self.entries.iter().skip_while(|entry| Checkpoint::decode_entry(entry) != Some(Checkpoint(log_end)));
        entries.filter_map(|entry| entry.strip_prefix(&[RECORD_TAG])).collect::<Vec<_>>().concat()
    }

    /// Returns whether the tail continues a later version of the log that ends at `log_end`.
    fn starts_after(&self, log_end: FrameId) -> bool {
        let start = self.entries.first().and_then(|entry| Checkpoint::decode_entry(entry));
        start.is_some_and(|Checkpoint(start)| start != log_end && !start.is_before(log_end))
    }
}

/// A [`Wal`] with its witness, whose consecutive records may be recovered as one. After an error, drop it.
#[derive(Debug)]
pub struct SharedWal {
    /// Advanced by every write.
    pub witness: Witness,
    wal: Wal,
    marker_path: PathBuf,
    tail: Option<(Box<dyn TailServer>, u64)>,
}

impl SharedWal {
    /// With a `server`, the caller appends its records to the tail that [`Self::start_tail`] names. `counter_directory` is
    /// as in [`Witness::open`].
    pub fn open(
        directory: &Path,
        server: Option<Box<dyn TailServer>>,
        counter_directory: Option<&Path>,
        options: WalOptions,
    ) -> Result<(Self, Recovered), StoreError> {
        // A log that holds only snapshots needs no room for records.
        let options =
            if server.is_some() { WalOptions { min_log_bytes: 0, min_growth_bytes: 0, ..options } } else { options };
        let (mut wal, mut recovered) = Wal::open(directory, options)?;
        recovered.records.retain(|record| !record.is_empty());
        let marker_path = directory.join(MARKER_FILE_NAME);
        let wrap_marker_error = |error| StoreError::Open { path: marker_path.clone(), error };
        let marker = Marker::read_file(&marker_path).map_err(wrap_marker_error)?;
        // Reading the tail revokes its writer, so a copy of a directory that is in use must fail first.
        let lock = WitnessLock::acquire(directory, counter_directory, wal.next_id.log_id, marker.is_some())?;
        let server_id = server.as_ref().map(|server| server.get_server_id()).transpose().map_err(StoreError::Host)?;
        let old_tail = match (&marker, &server) {
            (None, _) => None,
            (Some(marker), Some(server)) if Some(marker.server_id) == server_id => {
                server.read_tail(marker.tail_id).map_err(StoreError::Host)?
            }
            _ => return Err(StoreError::MissingTail { marker_path }),
        };
        let last_record = old_tail.as_ref().map(|tail| tail.join_records(wal.next_id)).unwrap_or_default();
        let is_log_outdated = old_tail.as_ref().is_some_and(|tail| tail.starts_after(wal.next_id));

        // The verdict must be durable before the append, whose position exceeds that of a tail of any length.
        let position = WalPosition { tail_length: last_record.len() as u64, ..wal.get_position() };
        let mut witness = Witness::open_at(lock, position)?;
        if is_log_outdated || old_tail.as_ref().is_some_and(|tail| tail.is_stale) {
            witness.mark_stale(StaleReason::RecordsMissing)?;
        } else if old_tail.is_none()
            && witness.has_shared_tail()
            && marker.as_ref().is_none_or(|marker| marker.version != LEGACY_MARKER_VERSION)
        {
            witness.mark_stale(StaleReason::SharedTailMissing)?;
        }
        let mut tail = None;
        if let Some((server, server_id)) = server.zip(server_id) {
            if !last_record.is_empty() {
                wal.append(&last_record)?;
                recovered.records.push(last_record);
            }
            // The directory is complete now. At each of the following steps it has at most one tail, which its marker names.
            witness.set_shared_tail(false)?;
            let directory_id = get_directory_id(directory).map_err(wrap_marker_error)?;
            // Neither a copy nor an older version of the directory may delete what the original still needs.
            if let Some(marker) = marker.filter(|marker| marker.directory_id == directory_id && !is_log_outdated) {
                server.delete_tail(marker.tail_id).map_err(StoreError::Host)?;
            }
            let tail_id = rand::random();
            Marker { server_id, tail_id, directory_id, version: MARKER_VERSION }
                .write_file(&marker_path)
                .map_err(wrap_marker_error)?;
            server.create_tail(tail_id).map_err(StoreError::Host)?;
            tail = Some((server, tail_id));
        }
        witness.set_shared_tail(tail.is_some())?;
        Ok((Self { witness, wal, marker_path, tail }, recovered))
    }

    /// Returns the id of the tail, and the checkpoint that must be its next entry.
    pub fn start_tail(&mut self) -> Result<Option<(u64, Checkpoint)>, StoreError> {
        let Some((_, tail_id)) = self.tail else { return Ok(None) };
        self.witness.withhold_end_proof();
        self.witness.advance(self.wal.get_position());
        // The witness must reveal a return to the directory of before this tail. An empty log reveals itself.
        if !self.wal.get_position().is_initial() {
            self.append(&[])?;
        }
        Ok(Some((tail_id, Checkpoint(self.wal.next_id))))
    }

    /// Appends `record`, which is durable on return. It replaces any records in the tail.
    pub fn append(&mut self, record: &[u8]) -> Result<(), StoreError> {
        self.wal.append(record)?;
        self.witness.advance(self.wal.get_position());
        Ok(())
    }

    pub fn should_snapshot(&self) -> bool {
        self.wal.should_snapshot()
    }

    /// Returns the number of snapshots that the log has had.
    pub fn get_generation(&self) -> u64 {
        self.wal.next_id.generation
    }

    pub fn get_size(&self) -> crate::LogSize {
        self.wal.get_size()
    }

    pub fn write_snapshot(&mut self, snapshot: &[u8]) -> Result<(), StoreError> {
        self.wal.write_snapshot(snapshot)?;
        self.witness.advance(self.wal.get_position());
        Ok(())
    }

    /// Durably appends the tail's records, followed by `record`, to the node's own log, and revokes the tail's writer.
    /// Returns the checkpoint that must replace every entry of the tail.
    pub fn absorb_tail(&mut self, record: &[u8]) -> Result<Checkpoint, StoreError> {
        let (server, tail_id) = self.tail.as_ref().expect("the log was opened with a server");
        let tail = server.read_tail(*tail_id).map_err(StoreError::Host)?.filter(|tail| !tail.is_stale);
        let tail = tail.ok_or_else(|| StoreError::Host(io::Error::other("it has lost records of this node")))?;
        let mut records = { tail }.join_records(self.wal.next_id);
        records.extend_from_slice(record);
        self.append(&records)?;
        Ok(Checkpoint(self.wal.next_id))
    }

    /// Leaves the directory complete, so that it can be moved, and opens without the host daemon.
    pub fn close(mut self) -> Result<(), StoreError> {
        if self.tail.is_some() {
            self.absorb_tail(&[])?;
        }
        self.witness.record_clean_stop(self.wal.get_position())?;
        let Some((server, tail_id)) = self.tail else { return Ok(()) };
        server.delete_tail(tail_id).map_err(StoreError::Host)?;
        (fs::remove_file(&self.marker_path).and_then(|()| files::sync_parent_directory(&self.marker_path)))
            .map_err(|error| StoreError::Write { path: self.marker_path, error })
    }
}
