//! Completes a damaged checkpoint from the state that its snapshot is about to replace.

use std::{
    fs,
    io::{self, BufWriter},
    path::Path,
    sync::Arc,
};

use anyhow::Context;
use sablewire_archive::{Directory, ReadAt};
use sablewire_proto::Timestamp;
use sablewire_store::{Segment, Wal, WalOptions, files};
use sablewire_switch::{DiskState, Environment, Output, Switch};

use super::{replaced_history::store_wal_forwards, staging::STAGING_DIRECTORY};
use crate::results::ResultDirectory;

/// The open WAL is locked, so its content is read from a copy in this subdirectory.
const WAL_COPY_DIRECTORY: &str = ".wal-copy";

/// The result files of the new snapshot.
struct StagedResults {
    staged: ResultDirectory,
    current: ResultDirectory,
}

impl Directory for StagedResults {
    fn write_file(&self, _: &str, _: &mut dyn FnMut(&mut dyn io::Write) -> io::Result<()>) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn ReadAt>> {
        self.staged.open_file(name).or_else(|_| self.current.open_file(name))
    }
}

fn load_state(environment: Environment, snapshot: Option<&[u8]>, records: &[Vec<u8>]) -> anyhow::Result<Switch> {
    Ok(Switch::recover(environment, Timestamp::default().into(), DiskState::Current, snapshot, records)?)
}

fn load_stored_state(data_directory: &Path, environment: &Environment) -> anyhow::Result<Switch> {
    let directory = data_directory.join(WAL_COPY_DIRECTORY);
    files::create_private_directory(&directory)?;
    for name in Segment::ALL.map(Segment::get_file_name) {
        fs::copy(data_directory.join(name), directory.join(name))?;
    }
    let (_, recovered) = Wal::open(&directory, WalOptions::default())?;
    fs::remove_dir_all(directory)?;
    load_state(environment.clone(), recovered.snapshot.as_deref(), &recovered.records)
}

/// Keeps the forwards before `end_index` that only the WAL may have.
pub fn extract_wal_forwards(data_directory: &Path, environment: &Environment, end_index: u64) -> anyhow::Result<()> {
    let mut switch = load_stored_state(data_directory, environment)?;
    let outputs = std::iter::from_fn(|| switch.poll_output());
    let events = outputs.filter_map(|output| if let Output::Forward(event) = output { Some(*event) } else { None });
    Ok(store_wal_forwards(data_directory, events.collect(), end_index)?)
}

/// Stages an intact version of each of the files `damaged_names` of `snapshot` that this member lacks. Fails if one stays damaged.
pub fn repair_result_files(
    data_directory: &Path,
    environment: &Environment,
    snapshot: &[u8],
    damaged_names: &[String],
) -> anyhow::Result<()> {
    let staging_directory = data_directory.join(STAGING_DIRECTORY);
    let result_directory = Arc::new(StagedResults {
        staged: ResultDirectory::from_path(staging_directory.clone()),
        current: ResultDirectory::new(data_directory),
    });
    let switch = load_state(Environment { result_directory, ..environment.clone() }, Some(snapshot), &[])?;
    let previous = load_stored_state(data_directory, environment)?;
    let repair_file = |name: &String| {
        let segment = switch.list_result_segments().find(|segment| Path::new(name).ends_with(segment.file_name()));
        let segment = segment.context("the snapshot does not list it")?;
        if segment.verify_content() {
            return Ok(());
        }
        files::create_private_directory(&staging_directory)?;
        let path = staging_directory.join(segment.file_name());
        let mut writer = BufWriter::new(files::create_temporary_sibling(&path)?);
        switch.rebuild_result_file(&previous, segment.file_name(), &mut writer)?;
        let file = writer.into_inner()?;
        file.as_file().sync_all()?;
        file.persist(&path)?;
        tracing::warn!(name, "a result file is damaged at the primary; rebuilt it from this member's records");
        anyhow::Ok(files::sync_parent_directory(&path)?)
    };
    let results = damaged_names.iter().map(|name| repair_file(name).with_context(|| format!("cannot rebuild {name}")));
    Vec::from_iter(results).into_iter().collect()
}
