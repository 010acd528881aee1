//! Backup files: a snapshot of the switch, its result files, and the forward history up to the same moment. They do not contain the seed.

use std::{
    fs::{self, File},
    io::{self, BufRead, BufReader},
    os::unix::fs::{MetadataExt, PermissionsExt, fchown},
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_api::ChannelState;
use sablewire_archive::Segment;
use sablewire_proto::{
    Msat, NodeId, Timestamp,
    crypto::{Keyring, Keys, Seed},
};
use sablewire_store::{SharedWal, WalOptions, files, load_context::run_with_loaded_path, witness::StaleReason};
use sablewire_switch::{DiskState, Switch};
use serde::Serialize;

use crate::{
    config::{HistoryConfig, NodeConfig, SwitchConfig},
    environment::create_environment,
    frame::{encode_frame, read_frame},
    history::{DeletedPrefix, HistoryPart, HistoryPosition, HistorySnapshot, HistoryVerifier, get_history_directory},
    results::{BackupDirectory, ResultDirectory, write_result_files},
    standby::{EffectiveConfig, SETTINGS_FILE_NAME},
    token,
};

/// Ends with the format version.
const MAGIC: [u8; 19] = *b"sablewire backup 2\n";
/// This format has no result files.
const FORMAT_1_MAGIC: [u8; 19] = *b"sablewire backup 1\n";
/// The subdirectory of the data directory in which a restore builds the files.
const STAGING_DIRECTORY_NAME: &str = "restore.partial";

/// The first frame.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct NodeState {
    pub node_id: NodeId,
    pub network_id: NodeId,
    pub created_at: Timestamp,
    pub snapshot: Vec<u8>,
}

/// The later frames.
#[derive(BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
enum Entry {
    HistorySegment {
        first_index: u64,
        content: Vec<u8>,
    } = 0,
    End = 1,
    CompactedHistory {
        first_index: u64,
        content: Vec<u8>,
    } = 2,
    DeletedHistory(DeletedPrefix) = 3,
    /// Keeps the tokens of earlier generations revoked after a restore.
    TokenGeneration(u32) = 4,
    /// The content of `SETTINGS_FILE_NAME`, which has the values from the other member's configuration file.
    InheritedSettings(Vec<u8>) = 5,
    /// The node's settings as TOML. Their retention limits have kept the records of the backup.
    EffectiveSettings(String) = 6,
}

#[derive(Serialize)]
pub struct BackupSummary {
    pub node_id: NodeId,
    pub created_at_ms: Timestamp,
    pub channel_count: usize,
    pub local_balance_msat: Msat,
    pub pending_htlc_count: usize,
    pub history_segment_count: usize,
    pub result_file_count: usize,
    /// The defects that the history had when the backup was made. They do not prevent a restore.
    #[serde(skip)]
    pub history_warnings: Vec<String>,
    #[serde(skip)]
    settings_toml: String,
    #[serde(skip)]
    inherited_settings_toml: String,
}

/// Passes the file to `write_chunk`, one history segment at a time. Returns a description of each defect of the history.
pub(crate) fn write_backup(
    (state, result_segments, result_loss): (NodeState, Vec<Arc<Segment>>, Option<String>),
    history_directory: &Path,
    history_end: Option<HistoryPosition>,
    next_forward_index: u64,
    settings_toml: String,
    write_chunk: &dyn Fn(Vec<u8>) -> io::Result<()>,
) -> io::Result<Vec<String>> {
    let history = HistorySnapshot::open(history_directory, history_end, next_forward_index)?;
    write_chunk(MAGIC.into())?;
    let state_frame = encode_frame(&state);
    drop(state);
    write_chunk(state_frame)?;
    let result_warnings = write_result_files(&result_segments, write_chunk)?;
    drop(result_segments);
    let data_directory = files::get_parent_directory(history_directory)?;
    match fs::read(data_directory.join(SETTINGS_FILE_NAME)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {}
        content => write_chunk(encode_frame(&Entry::InheritedSettings(content?)))?,
    }
    write_chunk(encode_frame(&Entry::EffectiveSettings(settings_toml)))?;
    let token_generation = token::read_generation(&data_directory);
    write_chunk(encode_frame(&Entry::TokenGeneration(token_generation)))?;
    let mut verifier = HistoryVerifier::default();
    history.read_parts(|part| {
        verifier.add_part(&part);
        write_chunk(encode_frame(&match part {
            HistoryPart::Segment { first_index, content } => Entry::HistorySegment { first_index, content },
            HistoryPart::Compacted { first_index, content } => Entry::CompactedHistory { first_index, content },
            HistoryPart::Deleted(prefix) => Entry::DeletedHistory(prefix),
        }))
    })?;
    write_chunk(encode_frame(&Entry::End))?;
    Ok([result_warnings, Vec::from_iter(result_loss), verifier.describe_defects(next_forward_index)].concat())
}

/// Checks that the file is complete and undamaged, that it is this node's, and that its state loads.
pub fn verify_backup(path: &Path, config: &NodeConfig, seed: &Seed) -> anyhow::Result<BackupSummary> {
    run_with_loaded_path(path, || read_backup(path, config, seed, None))
        .with_context(|| format!("backup {} is not usable", path.display()))
}

/// Fails unless `data_directory` is missing, or has only what a new volume or an interrupted restore has.
pub fn validate_restore_target(data_directory: &Path) -> anyhow::Result<()> {
    let mut names =
        fs::read_dir(data_directory).into_iter().flatten().map(|entry| entry.map(|entry| entry.file_name()));
    ensure!(
        names.all(|name| name.is_ok_and(|name| name == STAGING_DIRECTORY_NAME || name == "lost+found")),
        "data_directory {} is not empty; stop the node and move its content elsewhere first",
        data_directory.display()
    );
    Ok(())
}

/// Fills the data directory from a backup. It writes only inside that directory, which may be a mount point. A node never
/// starts with a part of the backup.
pub fn restore_backup(path: &Path, config: &NodeConfig, seed: &Seed) -> anyhow::Result<BackupSummary> {
    let data_directory = &config.data_directory;
    let describe_failure = || format!("cannot create data_directory {}", data_directory.display());
    let owner = find_node_owner([data_directory, &config.seed_file, &files::get_parent_directory(data_directory)?]);
    let directory = lock_restore_target(data_directory).with_context(describe_failure)?;
    let staging_directory = data_directory.join(STAGING_DIRECTORY_NAME);
    let summary = read_backup(path, config, seed, Some(&staging_directory))
        .inspect_err(|_| _ = fs::remove_dir_all(&staging_directory))?;
    if let Some(owner) = owner {
        change_owner(&staging_directory, &owner)
            .and_then(|()| fchown(&directory, Some(owner.uid()), Some(owner.gid())))
            .with_context(|| format!("cannot give the data directory to uid {}", owner.uid()))?;
    }
    move_staged_files(&staging_directory, data_directory).with_context(describe_failure)?;
    Ok(summary)
}

/// Creates `data_directory` without a staging directory, and takes the lock that a running node holds.
fn lock_restore_target(data_directory: &Path) -> anyhow::Result<File> {
    files::create_private_directory(data_directory)?;
    let directory = File::open(data_directory)?;
    directory.try_lock().context("another process uses it")?;
    validate_restore_target(data_directory)?;
    match directory.set_permissions(fs::Permissions::from_mode(0o700)) {
        // The root of a volume can belong to another user. Each restored file is private by itself.
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {}
        result => result?,
    }
    match fs::remove_dir_all(data_directory.join(STAGING_DIRECTORY_NAME)) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error.into()),
        _ => Ok(directory),
    }
}

/// Moves one WAL file first and the other one last, because a node does not start with only one of them.
fn move_staged_files(staging_directory: &Path, data_directory: &Path) -> io::Result<()> {
    let [last_name, first_name] = sablewire_store::Segment::ALL.map(sablewire_store::Segment::get_file_name);
    let mut names: Vec<_> =
        fs::read_dir(staging_directory)?.map(|entry| Ok(entry?.file_name())).collect::<io::Result<_>>()?;
    names.sort_by_key(|name| (name != first_name, name == last_name));
    for name in names {
        fs::rename(staging_directory.join(&name), data_directory.join(name))?;
        files::sync_parent_directory(staging_directory)?;
    }
    fs::remove_dir(staging_directory)
}

/// If this process is root, returns the metadata of the first of `paths` that another user owns.
fn find_node_owner(paths: [&Path; 3]) -> Option<fs::Metadata> {
    let owner = paths.iter().filter_map(|path| path.metadata().ok()).find(|metadata| metadata.uid() != 0);
    owner.filter(|_| rustix::process::geteuid().is_root())
}

/// Durably gives `path` and everything below it the user and group of `owner`.
fn change_owner(path: &Path, owner: &fs::Metadata) -> io::Result<()> {
    if path.is_dir() {
        fs::read_dir(path)?.try_for_each(|entry| change_owner(&entry?.path(), owner))?;
    }
    let file = File::open(path)?;
    fchown(&file, Some(owner.uid()), Some(owner.gid()))?;
    file.sync_all()
}

/// Fails if `config`, as that of `init --recover`, has a default retention limit where the backup has a higher one, and the
/// backup's inherited settings do not raise it.
pub fn validate_restored_limits(config: &NodeConfig, summary: &BackupSummary) -> anyhow::Result<()> {
    let settings: toml::Table = summary.settings_toml.parse()?;
    let list_limits = |history: &HistoryConfig, switch: &SwitchConfig| {
        [
            ("history", "max_size_mib", history.max_size_mib),
            ("history", "max_age_days", history.max_age_days),
            ("switch", "max_paid_results_mib", switch.max_paid_results_mib),
            ("switch", "max_unpaid_results_mib", switch.max_unpaid_results_mib),
        ]
    };
    let defaults = list_limits(&HistoryConfig::default(), &SwitchConfig::default());
    let effective = EffectiveConfig::new(PathBuf::new(), config.clone());
    let effective = effective.predict_config(&summary.inherited_settings_toml).unwrap_or(effective.config);
    let limits = list_limits(&config.history, &config.switch).into_iter();
    let limits = limits.zip(list_limits(&effective.history, &effective.switch));
    for ((table, key, limit), (_, _, effective_limit)) in limits.filter(|(limit, _)| defaults.contains(limit)) {
        let previous_limit = settings.get(table).and_then(|table| table.get(key)?.as_integer()).unwrap_or(0);
        ensure!(
            previous_limit <= effective_limit.max(limit).into(),
            "{table}.{key} was {previous_limit} at the backup, and its default {limit} may delete restored records; set it in the configuration file"
        );
    }
    Ok(())
}

fn read_backup(
    path: &Path,
    config: &NodeConfig,
    seed: &Seed,
    output_directory: Option<&Path>,
) -> anyhow::Result<BackupSummary> {
    let mut reader = BufReader::new(File::open(path)?);
    let has_result_files = match BorshDeserialize::deserialize_reader(&mut reader) {
        Ok(MAGIC) => true,
        Ok(FORMAT_1_MAGIC) => false,
        _ => bail!("the file is not a Sablewire backup of format version 1 or 2"),
    };
    let NodeState { node_id, network_id, created_at, snapshot } = read_frame(&mut reader)?;
    let keyring = Arc::new(Keys::from_seed(seed));
    ensure!(
        node_id == keyring.node_id(),
        "it belongs to node {node_id}, but the seed is that of {}",
        keyring.node_id()
    );
    ensure!(network_id == config.ledger.network_id, "it belongs to network {network_id}, not to ledger.network_id");
    let mut environment = create_environment(config, keyring, Default::default());
    if has_result_files {
        environment.result_directory = Arc::new(BackupDirectory::read_files(&mut reader)?);
    }
    let switch = Switch::recover(environment, created_at.into(), DiskState::Current, Some(&snapshot), [[]; 0])?;
    if let Some(directory) = output_directory {
        let (mut wal, _) = SharedWal::open(directory, None, None, WalOptions::default())?;
        BackupDirectory::restore_files(&switch, &ResultDirectory::new(directory))?;
        wal.write_snapshot(&snapshot)?;
        wal.witness.mark_stale(StaleReason::Restored)?;
        files::create_private_directory(&get_history_directory(directory))?;
    }

    let (mut history_segment_count, mut verifier) = (0, HistoryVerifier::default());
    let (mut settings_toml, mut inherited_settings_toml) = Default::default();
    loop {
        let part = match read_frame(&mut reader)? {
            Entry::HistorySegment { first_index, content } => HistoryPart::Segment { first_index, content },
            Entry::CompactedHistory { first_index, content } => HistoryPart::Compacted { first_index, content },
            Entry::DeletedHistory(prefix) => HistoryPart::Deleted(prefix),
            Entry::TokenGeneration(generation) => {
                output_directory.map(|directory| token::raise_generation(directory, generation)).transpose()?;
                continue;
            }
            Entry::InheritedSettings(content) => {
                if let Some(directory) = output_directory {
                    files::replace_private_file(&directory.join(SETTINGS_FILE_NAME), &content)?;
                }
                inherited_settings_toml = String::from_utf8(content).unwrap_or_default();
                continue;
            }
            Entry::EffectiveSettings(toml) => {
                settings_toml = toml;
                continue;
            }
            Entry::End => break,
        };
        history_segment_count += usize::from(!matches!(part, HistoryPart::Deleted(_)));
        verifier.add_part(&part);
        if let Some(directory) = output_directory {
            part.write_file(&get_history_directory(directory))?;
        }
    }
    ensure!(reader.fill_buf()?.is_empty(), "data follows the last frame");

    let result_warnings =
        switch.list_result_segments().filter_map(|segment| segment.scan_for_damage().map(String::from));
    let info = switch.get_info();
    let channels = switch.list_channels().filter(|channel| channel.state != ChannelState::Closed);
    Ok(BackupSummary {
        node_id,
        created_at_ms: created_at,
        channel_count: info.channel_count,
        local_balance_msat: channels.map(|channel| channel.local_balance_msat).sum(),
        pending_htlc_count: info.pending_htlc_count,
        history_segment_count,
        settings_toml,
        inherited_settings_toml,
        result_file_count: switch.list_result_segments().count(),
        history_warnings: result_warnings
            .chain(switch.describe_result_loss())
            .chain(verifier.describe_defects(switch.next_forward_index()))
            .collect(),
    })
}
