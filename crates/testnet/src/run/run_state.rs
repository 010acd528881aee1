//! What a launcher stores at time 0, so that its successor can resume the run.

use std::{
    fs::{self, File},
    io::Write,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use sablewire_proto::Timestamp;
use serde::{Deserialize, Serialize};

use crate::network::directory::NetworkDirectory;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct RunState {
    /// Random, and equal on all hosts of one run.
    pub run_id: u64,
    /// Time 0 on this machine's wall clock.
    pub origin: Timestamp,
    pub startup_ms: u64,
}

fn get_path(output_directory: &Path) -> PathBuf {
    NetworkDirectory::get_path(output_directory).join("run-state.json")
}

impl RunState {
    /// Returns `None` if no run in `output_directory` has reached time 0.
    pub fn read(output_directory: &Path) -> Option<Self> {
        serde_json::from_slice(&fs::read(get_path(output_directory)).ok()?).ok()
    }

    pub fn write(self, output_directory: &Path) -> Result<()> {
        let path = get_path(output_directory);
        let write_file = || {
            let mut file = File::create(&path)?;
            file.write_all(&serde_json::to_vec(&self)?)?;
            file.sync_all()?;
            File::open(NetworkDirectory::get_path(output_directory))?.sync_all()
        };
        write_file().with_context(|| format!("cannot write {}", path.display()))
    }
}
