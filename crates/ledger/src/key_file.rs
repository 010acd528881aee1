//! The ledger's seed on disk, and the markers beside it, which a rollback of the data directory does not affect.

use std::{
    fs::File,
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use anyhow::Context;
use hex::FromHex;
use sablewire_proto::crypto::{Keys, Seed};
use sablewire_store::{
    Segment,
    files::{create_private_directory, create_private_file, get_parent_directory},
};

use crate::{LedgerConfig, LedgerError, config::read_text};

pub fn read_keys(path: &Path) -> Result<Keys, LedgerError> {
    let seed = Seed::from_hex(read_text(path)?.trim());
    Ok(Keys::from_seed(&seed.map_err(|_| LedgerError::in_file(path, "expected 64 hexadecimal digits"))?))
}

/// Creates `key_file` with a random seed and mode 0600 if neither it nor a ledger in `data_directory` exists.
pub fn load_or_create_keys(config: &LedgerConfig) -> Result<Keys, LedgerError> {
    let path = &config.key_file;
    // The genesis is the log's first snapshot, and the first write to this file.
    let snapshot_file = config.data_directory.join(Segment::Odd.get_file_name());
    if !path.exists() && !snapshot_file.metadata().is_ok_and(|metadata| metadata.len() > 0) {
        create_key_file(path).with_context(|| format!("cannot create key_file {}", path.display()))?;
    }
    read_keys(path)
}

/// Records beside `key_file` that a log exists for it.
pub(crate) fn mark_key_used(config: &LedgerConfig) {
    let path = get_marker_path(&config.key_file);
    if !path.exists()
        && let Err(error) = create_private_file(&path, &[])
    {
        // A key file is often on a read-only mount.
        tracing::warn!(?path, %error, "cannot create the file that makes a later start refuse an empty data_directory");
    }
}

/// Fails if the key has a log somewhere. Starting from the genesis again would contradict statements that it has signed.
pub(crate) fn ensure_key_unused(config: &LedgerConfig) -> Result<(), LedgerError> {
    let path = get_marker_path(&config.key_file);
    if path.exists() {
        return Err(LedgerError::InvalidInput(format!(
            "data_directory {} holds no blocks, but {} shows that key_file has served a ledger; \
             use that ledger's data_directory, or delete this one and key_file to start a new network",
            config.data_directory.display(),
            path.display()
        )));
    }
    Ok(())
}

/// The length of an unreplicated ledger's log, in the file of [`mark_key_used`]. Unlike the witness in tmpfs, it
/// survives a reboot. It is not synced and its errors are ignored, since a lower or missing value is safe.
pub(crate) struct LogLengthMarker {
    path: PathBuf,
    file: Option<File>,
}

impl LogLengthMarker {
    pub fn new(config: &LedgerConfig) -> Self {
        Self { path: get_marker_path(&config.key_file), file: None }
    }

    pub fn read_length(&self) -> u64 {
        std::fs::read(&self.path).unwrap_or_default().try_into().map_or(0, u64::from_le_bytes)
    }

    /// Call it once `length` entries are durable.
    pub fn write_length(&mut self, length: u64) {
        self.file = self.file.take().or_else(|| File::options().write(true).open(&self.path).ok());
        if let Some(file) = &self.file {
            let _ = file.write_all_at(&length.to_le_bytes(), 0);
        }
    }
}

/// Returns whether the previous start was without `trust_local_disk`.
pub(crate) fn consume_trust_option(config: &LedgerConfig) -> bool {
    let path = get_trust_marker_path(config);
    let Err(error) = create_private_file(&path, &[]) else { return true };
    tracing::warn!(
        ?path,
        %error,
        "ignoring replication.trust_local_disk, which lasts for one start; use `sablewire ledger trust-disk`"
    );
    false
}

pub(crate) fn reset_trust_option(config: &LedgerConfig) {
    let _ = std::fs::remove_file(get_trust_marker_path(config));
}

/// Replicas on one machine can share `key_file`.
fn get_trust_marker_path(config: &LedgerConfig) -> PathBuf {
    append_suffix(&config.key_file, &format!(".trusted.{}", config.replica_index()))
}

fn get_marker_path(key_file: &Path) -> PathBuf {
    append_suffix(key_file, ".used")
}

fn append_suffix(path: &Path, suffix: &str) -> PathBuf {
    let mut path = path.to_owned();
    path.as_mut_os_string().push(suffix);
    path
}

fn create_key_file(path: &Path) -> io::Result<()> {
    create_private_directory(&get_parent_directory(path)?)?;
    // A marker that a deleted key left does not apply to the new one.
    let _ = std::fs::remove_file(get_marker_path(path));
    let line = hex::encode(rand::random::<Seed>()) + "\n";
    create_private_file(path, line.as_bytes()).map(drop)
}
