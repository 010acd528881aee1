//! The standby's thread for the files of checkpoints. No step leaves a directory from which it could not take over: a
//! file appears whole or grows, and none is deleted before the snapshot that makes it obsolete is durable. A result file
//! is replaced only together with the snapshot.

use std::{
    convert::Infallible,
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use anyhow::{Context, bail, ensure};
use sablewire_store::{SharedWal, files};
use sablewire_switch::Environment;
use sablewire_transport::{Connection, MessageReader, TransportError};
use tokio::{
    runtime,
    sync::{mpsc, oneshot},
    task::{self, JoinHandle},
    time::timeout,
};

use super::{
    checkpoint_sender::list_mirrored_files,
    messages::{
        CheckpointMessage, CheckpointRequest, HISTORY_DIRECTORY, Inventory, MIRRORED_DIRECTORIES, RESULT_DIRECTORY,
        Record,
    },
    preservation::{find_moved_history, preserve_results, read_damaged_names, write_damaged_names},
    repair::{extract_wal_forwards, repair_result_files},
    replaced_history::{link_history_file, release_history_files},
    staging::{STAGING_DIRECTORY, delete_staged_files, prepare_staged_files, resolve_staged_files},
};
use crate::history::{
    HistoryPosition, get_history_directory, has_missing_forwards, list_segments, record_synced_position,
};

/// Each mirrored directory has its own, because it may be a volume.
const PARTIAL_FILE_NAME: &str = ".partial";
/// Bounds the unsynced data behind which a WAL write or a takeover can queue.
const SYNC_INTERVAL_BYTES: usize = 4 << 20;

/// The timeout of one message. Each expiry doubles it, so that a slow link or a slow disk of the primary still succeeds.
static MESSAGE_TIMEOUT_MS: AtomicU64 = AtomicU64::new(10_000);

/// A snapshot whose files are durable.
pub struct Checkpoint {
    pub snapshot: Record,
    completion: oneshot::Sender<()>,
    data_directory: PathBuf,
    listing: FileListing,
    /// The history lacks a forward that the WAL may have.
    has_history_gap: bool,
}

/// What the primary reports about the files of a checkpoint.
#[derive(Clone)]
struct FileListing {
    /// Sorted.
    file_names: Vec<String>,
    damaged_names: Vec<String>,
    next_forward_index: u64,
}

impl Checkpoint {
    /// Makes `snapshot` that of `wal`, together with its staged files.
    pub fn write_snapshot(self, wal: &mut SharedWal, environment: &Environment) -> anyhow::Result<()> {
        let Self { snapshot: (_, bytes), completion, data_directory, listing, has_history_gap } = self;
        let FileListing { file_names, damaged_names, next_forward_index } = listing;
        // A primary of another lineage has other forwards at the WAL's indices.
        if has_history_gap
            && find_moved_history(&data_directory, wal.get_generation()).is_none()
            && let Err(error) = extract_wal_forwards(&data_directory, environment, next_forward_index)
        {
            tracing::warn!("cannot keep the forwards that the primary has lost: {error:#}");
        }
        let known_names = read_damaged_names(&data_directory);
        let new_names = Vec::from_iter(damaged_names.iter().filter(|name| !known_names.contains(name)).cloned());
        if !new_names.is_empty()
            && let Err(error) = repair_result_files(&data_directory, environment, &bytes, &new_names)
        {
            tracing::warn!("{error:#}");
            preserve_results(&data_directory, wal).context("cannot keep the previous results")?;
        }
        prepare_staged_files(&data_directory, &file_names, wal.get_generation() + 1)
            .context("cannot stage the result files")?;
        wal.write_snapshot(&bytes).context("cannot write a snapshot")?;
        resolve_staged_files(&data_directory, wal.get_generation()).context("cannot replace the result files")?;
        if damaged_names != known_names {
            write_damaged_names(&data_directory, &damaged_names).context("cannot list the damaged result files")?;
        }
        _ = completion.send(());
        Ok(())
    }
}

pub struct CheckpointReceiver {
    requests: mpsc::UnboundedSender<()>,
    checkpoints: mpsc::UnboundedReceiver<anyhow::Result<Checkpoint>>,
    task: JoinHandle<()>,
}

impl CheckpointReceiver {
    /// Copies most files, and then signals `ready`.
    pub fn spawn(mut connection: Connection, data_directory: PathBuf, ready: oneshot::Sender<()>) -> Self {
        let ((requests, mut request_receiver), (sender, checkpoints)) =
            (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        let task = task::spawn_blocking(move || {
            let receive_checkpoints = async {
                delete_staged_files(&data_directory)?;
                limit_transfer(connection.writer.send_value(&build_inventory(&data_directory).await?)).await?;
                let history_directory = get_history_directory(&data_directory);
                // The history has the WAL's forwards before this index.
                let mut stored_end_index = list_segments(&history_directory)?.pop().unwrap_or(0);
                let (_, listing) = receive_files(&mut connection, &data_directory, false).await?;
                // A former primary can have history that its successor never confirmed. The stored snapshot still needs
                // the files of the other directories.
                delete_other_files(&data_directory, &[HISTORY_DIRECTORY], &listing)?;
                _ = ready.send(());
                loop {
                    request_receiver.recv().await.context("the session has ended")?;
                    let (snapshot, listing) = receive_files(&mut connection, &data_directory, true).await?;
                    let (completion, completed) = oneshot::channel();
                    let snapshot = snapshot.context("the snapshot is missing")?;
                    _ = sender.send(Ok(Checkpoint {
                        snapshot,
                        completion,
                        data_directory: data_directory.clone(),
                        listing: listing.clone(),
                        has_history_gap: has_missing_forwards(
                            &history_directory,
                            stored_end_index..listing.next_forward_index,
                        )?,
                    }));
                    completed.await?;
                    delete_other_files(&data_directory, &MIRRORED_DIRECTORIES, &listing)?;
                    stored_end_index = listing.next_forward_index;
                }
            };
            runtime::Handle::current().block_on(async {
                tokio::select! {
                    biased;
                    () = sender.closed() => {}
                    Err::<Infallible, anyhow::Error>(error) = receive_checkpoints => drop(sender.send(Err(error))),
                }
            });
            for directory in MIRRORED_DIRECTORIES {
                _ = fs::remove_file(data_directory.join(directory).join(PARTIAL_FILE_NAME));
            }
        });
        Self { requests, checkpoints, task }
    }

    pub fn request_checkpoint(&self) {
        _ = self.requests.send(());
    }

    /// Cancel-safe.
    pub async fn receive_checkpoint(&mut self) -> anyhow::Result<Checkpoint> {
        self.checkpoints.recv().await.context("the checkpoint thread has ended")?
    }

    /// Returns once the thread changes no further file.
    pub async fn stop(self) {
        drop(self.checkpoints);
        _ = self.task.await;
    }
}

/// This connection has no heartbeats, and a proxy can stall it while the other one works.
async fn limit_transfer<T>(transfer: impl Future<Output = Result<T, TransportError>>) -> anyhow::Result<T> {
    let timeout_ms = MESSAGE_TIMEOUT_MS.load(Relaxed);
    let Ok(result) = timeout(Duration::from_millis(timeout_ms), transfer).await else {
        MESSAGE_TIMEOUT_MS.store(2 * timeout_ms, Relaxed);
        bail!("the checkpoint connection has carried no message for {timeout_ms} ms")
    };
    Ok(result?)
}

async fn build_inventory(data_directory: &Path) -> io::Result<Inventory> {
    let mut inventory = Inventory::new();
    for directory in MIRRORED_DIRECTORIES {
        for name in list_mirrored_files(data_directory, directory)? {
            // An unreadable file is replaced. The newest history segment of a former primary may not be durable.
            let mut hasher = blake3::Hasher::new();
            let file = File::open(data_directory.join(&name));
            if file.and_then(|file| file.sync_data().and(hasher.update_reader(file).map(drop))).is_ok() {
                inventory.insert(name, hasher.finalize().into());
            }
            task::yield_now().await;
        }
    }
    Ok(inventory)
}

/// Requests one checkpoint. Once its files are durable, returns its snapshot and their listing.
async fn receive_files(
    Connection { reader, writer, .. }: &mut Connection,
    data_directory: &Path,
    has_snapshot: bool,
) -> anyhow::Result<(Option<Record>, FileListing)> {
    writer.send_value(&CheckpointRequest { has_snapshot }).await?;
    let mut next_forward_index = 0;
    loop {
        match limit_transfer(reader.receive_value()).await? {
            CheckpointMessage::NextForwardIndex(index) => next_forward_index = index,
            CheckpointMessage::StartFile { name, offset } => {
                let result = receive_file(reader, data_directory, &name, offset, next_forward_index).await;
                result.with_context(|| format!("cannot store {name:?} in {}", data_directory.display()))?;
            }
            CheckpointMessage::End { snapshot, file_names, damaged_names, history_end } => {
                if let Some((segment_first_index, segment_length)) = history_end {
                    let directory = get_history_directory(data_directory);
                    files::create_private_directory(&directory)?;
                    record_synced_position(&directory, HistoryPosition { segment_first_index, segment_length })?;
                }
                return Ok((snapshot, FileListing { file_names, damaged_names, next_forward_index }));
            }
            CheckpointMessage::Chunk(_) | CheckpointMessage::EndFile => bail!("the primary sent data outside a file"),
        }
    }
}

async fn receive_file(
    reader: &mut MessageReader,
    data_directory: &Path,
    name: &str,
    offset: u64,
    next_forward_index: u64,
) -> anyhow::Result<()> {
    let is_mirrored = |(directory, file_name): &(&str, &str)| {
        MIRRORED_DIRECTORIES.contains(directory) && !file_name.contains('/') && !file_name.starts_with('.')
    };
    let (directory, file_name) = name.split_once('/').filter(is_mirrored).context("the name is invalid")?;
    let (path, partial_path) = (data_directory.join(name), data_directory.join(directory).join(PARTIAL_FILE_NAME));
    files::create_private_directory(&data_directory.join(directory))?;
    let mut file = if offset == 0 {
        File::options().write(true).create(true).truncate(true).mode(0o600).open(&partial_path)?
    } else {
        File::options().append(true).open(&path)?
    };
    let (length, mut unsynced_bytes) = (file.metadata()?.len(), 0);
    ensure!(length == offset, "its length is {length}, and the primary appends at {offset}");
    loop {
        match limit_transfer(reader.receive_value()).await? {
            CheckpointMessage::Chunk(chunk) => {
                file.write_all(&chunk).map_err(files::explain_write_error)?;
                unsynced_bytes += chunk.len();
                if unsynced_bytes >= SYNC_INTERVAL_BYTES {
                    file.sync_data()?;
                    unsynced_bytes = 0;
                }
                // A takeover can cancel the transfer here.
                task::yield_now().await;
            }
            CheckpointMessage::EndFile => break,
            _ => bail!("the primary did not end it"),
        }
    }
    file.sync_data()?;
    if offset == 0 {
        let directory = if directory == RESULT_DIRECTORY && path.try_exists()? { STAGING_DIRECTORY } else { directory };
        let path = data_directory.join(directory).join(file_name);
        files::create_private_directory(&data_directory.join(directory))?;
        link_history_file(data_directory, name, next_forward_index)?;
        fs::rename(&partial_path, &path)?;
        files::sync_parent_directory(&path)?;
    }
    Ok(())
}

fn delete_other_files(data_directory: &Path, directories: &[&str], listing: &FileListing) -> io::Result<()> {
    for directory in directories {
        let mut names = list_mirrored_files(data_directory, directory)?;
        names.retain(|name| listing.file_names.binary_search(name).is_err());
        names.iter().try_for_each(|name| link_history_file(data_directory, name, listing.next_forward_index))?;
        names.iter().try_for_each(|name| fs::remove_file(data_directory.join(name)))?;
        names.first().map(|name| files::sync_parent_directory(&data_directory.join(name))).transpose()?;
    }
    release_history_files(data_directory, true)
}
