//! Answers a standby's requests for checkpoints: the files that have changed, and a snapshot that refers to them.

use std::{
    cell::Cell,
    collections::BTreeMap,
    convert::Infallible,
    fs::{self, File},
    io, mem,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::Arc,
    thread,
    time::SystemTime,
};

use anyhow::Context;
use sablewire_archive::Segment;
use sablewire_transport::Connection;
use tokio::{runtime, sync::oneshot};

use super::messages::{
    CheckpointMessage, CheckpointRequest, HISTORY_DIRECTORY, Inventory, REPLAY_DIRECTORY, RESULT_DIRECTORY, Record,
};
use crate::{
    driver::DriverHandle,
    history::{HistoryPosition, POSITION_FILE_NAME, get_segment_path, read_sectors},
    replay_files::read_batch,
};

const CHUNK_BYTES: u64 = 256 << 10;

/// Dropping it ends the thread.
pub struct CheckpointSender {
    _close_guard: oneshot::Sender<Infallible>,
}

/// Tells whether a file has changed since it was sent.
#[derive(Clone, Copy, PartialEq)]
struct FileVersion {
    inode: u64,
    length: u64,
    /// `None` for a file that is at most appended to.
    modified_at: Option<SystemTime>,
}

struct CommittedState {
    snapshot: Option<Record>,
    segments: Vec<Arc<Segment>>,
    history_end: Option<HistoryPosition>,
    next_forward_index: u64,
}

struct FileSender {
    connection: Connection,
    data_directory: PathBuf,
    /// The standby's files from earlier sessions that the first checkpoint has not compared yet.
    inventory: Inventory,
    /// Of the previous checkpoint and of the current one.
    versions: [BTreeMap<String, FileVersion>; 2],
    /// The damaged result files of the current checkpoint.
    damaged_names: Vec<String>,
}

impl CheckpointSender {
    /// The thread blocks on files. The current runtime drives its socket.
    pub fn spawn(connection: Connection, driver: DriverHandle, data_directory: PathBuf) -> io::Result<Self> {
        let ((_close_guard, closed), runtime) = (oneshot::channel(), runtime::Handle::current());
        let mut sender = FileSender {
            connection,
            data_directory,
            inventory: Inventory::new(),
            versions: Default::default(),
            damaged_names: Vec::new(),
        };
        thread::Builder::new().name("checkpoints".into()).spawn(move || {
            runtime.block_on(async {
                tokio::select! {
                    _ = closed => {}
                    Err(error) = sender.serve_requests(&driver) => tracing::info!("checkpoints have ended: {error:#}"),
                }
            })
        })?;
        Ok(Self { _close_guard })
    }
}

impl FileSender {
    async fn serve_requests(&mut self, driver: &DriverHandle) -> anyhow::Result<Infallible> {
        self.connection.writer.flush().await?;
        self.inventory = self.connection.reader.receive_value().await?;
        loop {
            let CheckpointRequest { has_snapshot } = self.connection.reader.receive_value().await?;
            let read_state = async || {
                let call = driver.read_committed_state(move |driver| {
                    let switch = &driver.switch;
                    let snapshot = has_snapshot.then(|| (switch.totals().wal_record_count, switch.encode_snapshot()));
                    (snapshot, Vec::from_iter(switch.list_result_segments().cloned()), switch.next_forward_index())
                });
                let ((snapshot, segments, next_forward_index), history_end) = call.await?;
                Ok(CommittedState { snapshot, segments, history_end: history_end?, next_forward_index })
            };
            self.send_checkpoint(read_state).await?;
        }
    }

    async fn send_checkpoint(
        &mut self,
        mut read_state: impl AsyncFnMut() -> anyhow::Result<CommittedState>,
    ) -> anyhow::Result<()> {
        let mut previous_path = None;
        loop {
            let CommittedState { snapshot, segments, history_end, next_forward_index } = read_state().await?;
            self.connection.writer.enqueue_value(&CheckpointMessage::NextForwardIndex(next_forward_index));
            self.damaged_names.clear();
            self.send_result_files(segments).await?;
            // Retention moves forwards to another file, which a listing from before the move lacks.
            while !self.send_directory(HISTORY_DIRECTORY, history_end).await? {}
            // Only a segment has the lifetime totals. If retention has compacted the last one, a later state has another.
            let directory = self.data_directory.join(HISTORY_DIRECTORY);
            let path = history_end.map(|end| get_segment_path(&directory, end.segment_first_index));
            if path == previous_path || path.as_deref().is_none_or(Path::exists) {
                self.send_directory(REPLAY_DIRECTORY, None).await?;
                return self.end_checkpoint(snapshot, history_end).await;
            }
            previous_path = path;
        }
    }

    async fn end_checkpoint(
        &mut self,
        snapshot: Option<Record>,
        history_end: Option<HistoryPosition>,
    ) -> anyhow::Result<()> {
        self.versions[0] = mem::take(&mut self.versions[1]);
        // The standby may delete each file that `file_names` lacks.
        self.inventory.clear();
        let end = CheckpointMessage::End {
            snapshot,
            file_names: self.versions[0].keys().cloned().collect(),
            damaged_names: mem::take(&mut self.damaged_names),
            history_end: history_end.map(|end| (end.segment_first_index, end.segment_length)),
        };
        Ok(self.connection.writer.send_value(&end).await?)
    }

    /// A segment stays readable after a merge has deleted its file.
    async fn send_result_files(&mut self, segments: Vec<Arc<Segment>>) -> anyhow::Result<()> {
        for segment in segments {
            let name = format!("{RESULT_DIRECTORY}/{}", segment.file_name());
            let length = segment.get_file().map(|file| file.1);
            // A result file never changes, so `inode` only tells an intact copy from a damaged one.
            let build_version = |is_intact: bool| FileVersion {
                inode: is_intact.into(),
                length: length.unwrap_or(0),
                modified_at: None,
            };
            let previous = self.versions.iter().rev().find_map(|versions| versions.get(&name).copied());
            let is_intact = Cell::new(previous == Some(build_version(true)) || segment.verify_content());
            // The standby may have the only intact copy.
            if is_intact.get() || (length.is_some() && self.inventory.remove(&name).is_none()) {
                let read_at = |buffer: &mut [u8], offset| {
                    is_intact.set(segment.copy_bytes(buffer, offset) && is_intact.get());
                    Ok(())
                };
                self.send_file(name.clone(), build_version(is_intact.get()), read_at).await?;
            }
            self.damaged_names.extend((!is_intact.get()).then(|| name.clone()));
            self.versions[1].insert(name, build_version(is_intact.get()));
        }
        Ok(())
    }

    /// Sends history segments only up to `history_end`. Returns false if a listed file has been deleted since.
    async fn send_directory(&mut self, directory: &str, history_end: Option<HistoryPosition>) -> anyhow::Result<bool> {
        let last_segment = get_segment_path(Path::new(directory), history_end.map_or(0, |end| end.segment_first_index));
        let mut is_complete = true;
        for name in list_mirrored_files(&self.data_directory, directory)? {
            let is_segment = Path::new(&name).extension() == last_segment.extension();
            if is_segment && (history_end.is_none() || Path::new(&name) > last_segment.as_path()) {
                continue;
            }
            let file = match File::open(self.data_directory.join(&name)) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {
                    is_complete = false;
                    continue;
                }
                // The next session finds the file intact after a lack of descriptors or memory.
                Err(error) if !matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE | libc::ENOMEM)) => {
                    self.skip_file(name, &error);
                    continue;
                }
                result => result.with_context(|| format!("cannot open {name}"))?,
            };
            let metadata = file.metadata()?;
            let max_length =
                history_end.filter(|_| Path::new(&name) == last_segment).map_or(u64::MAX, |end| end.segment_length);
            let modified_at = if is_segment { None } else { Some(metadata.modified()?) };
            let version = FileVersion { inode: metadata.ino(), length: metadata.len().min(max_length), modified_at };
            if directory == REPLAY_DIRECTORY
                && self.versions[0].get(&name) != Some(&version)
                && read_batch(&self.data_directory.join(&name), &file).is_none()
            {
                self.skip_file(name, &"it is unreadable, or its checksum is wrong");
                continue;
            }
            let is_damaged = Cell::new(false);
            let read_at = |buffer: &mut [u8], offset| match file.read_exact_at(buffer, offset) {
                Err(_) if directory == HISTORY_DIRECTORY => {
                    if !read_sectors(buffer, offset, |sector, offset| file.read_exact_at(sector, offset)) {
                        is_damaged.set(true);
                    }
                    Ok(())
                }
                result => result,
            };
            self.send_file(name.clone(), version, read_at).await.with_context(|| format!("cannot send {name}"))?;
            if is_damaged.get() {
                tracing::warn!(name, "the standby gets zeros for the unreadable sectors of a history file");
                // A read error can be transient. No file has this inode, so the next checkpoint sends all of it again.
                self.versions[1].insert(name, FileVersion { inode: 0, ..version });
            }
        }
        Ok(is_complete)
    }

    /// Lists `name`, so that the standby keeps its own copy. The next checkpoint tries to send all of the file.
    fn skip_file(&mut self, name: String, reason: &dyn std::fmt::Display) {
        tracing::warn!(name, %reason, "cannot send a file to the standby");
        self.versions[1].insert(name, FileVersion { inode: 0, length: 0, modified_at: None });
    }

    /// Sends the part of the file that the standby lacks.
    async fn send_file(
        &mut self,
        name: String,
        version: FileVersion,
        read_at: impl Fn(&mut [u8], u64) -> io::Result<()>,
    ) -> anyhow::Result<()> {
        let read_chunks = |start_offset| {
            (start_offset..version.length).step_by(CHUNK_BYTES as usize).map(|offset| {
                let mut chunk = vec![0; CHUNK_BYTES.min(version.length - offset) as usize];
                read_at(&mut chunk, offset).map(|()| chunk)
            })
        };
        let previous = self.versions[1].insert(name.clone(), version).or(self.versions[0].get(&name).copied());
        if previous == Some(version) {
            return Ok(());
        }
        if let Some(hash) = self.inventory.remove(&name) {
            let mut hasher = blake3::Hasher::new();
            read_chunks(0).try_for_each(|chunk| chunk.map(|chunk| _ = hasher.update(&chunk)))?;
            if hasher.finalize() == hash {
                return Ok(());
            }
        }
        let prefix = previous.filter(|previous| {
            version.modified_at.is_none() && previous.inode == version.inode && previous.length < version.length
        });
        let (offset, writer) = (prefix.map_or(0, |prefix| prefix.length), &mut self.connection.writer);
        writer.enqueue_value(&CheckpointMessage::StartFile { name, offset });
        for chunk in read_chunks(offset) {
            writer.send_value(&CheckpointMessage::Chunk(chunk?)).await?;
        }
        writer.enqueue_value(&CheckpointMessage::EndFile);
        Ok(())
    }
}

/// Returns the paths, relative to `data_directory` and in order, of the files in `directory` that both members keep.
pub fn list_mirrored_files(data_directory: &Path, directory: &str) -> io::Result<Vec<String>> {
    let entries = match fs::read_dir(data_directory.join(directory)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        result => result?,
    };
    let mut names = Vec::new();
    for entry in entries {
        let entry = entry?;
        // A temporary file starts with a dot.
        if let Some(name) =
            entry.file_name().to_str().filter(|name| !name.starts_with('.') && *name != POSITION_FILE_NAME)
            && entry.path().is_file()
        {
            names.push(format!("{directory}/{name}"));
        }
    }
    names.sort_unstable();
    Ok(names)
}

#[cfg(test)]
mod tests;
