//! The clock of retention. It advances only while the node runs, so no step of the wall clock makes a segment old.

use std::{
    fs::File,
    io,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::Path,
    time::Instant,
};

use crate::frame::{encode_frame, read_frame};

/// Losing an update only delays a deletion, so the file needs no sync.
const FILE_NAME: &str = "running-time";

pub struct RunningTime {
    /// The value at `started_at`.
    pub initial_ms: u64,
    started_at: Instant,
}

impl RunningTime {
    pub fn load(directory: &Path) -> Self {
        let saved_ms = File::open(directory.join(FILE_NAME)).and_then(|mut file| read_frame(&mut file));
        Self { initial_ms: saved_ms.unwrap_or(0), started_at: Instant::now() }
    }

    pub fn read_ms(&self) -> u64 {
        self.initial_ms.saturating_add(self.started_at.elapsed().as_millis() as u64)
    }

    pub fn save(&self, directory: &Path) -> io::Result<()> {
        let file = File::options().write(true).create(true).truncate(false).mode(0o600).open(directory.join(FILE_NAME));
        file?.write_all_at(&encode_frame(&self.read_ms()), 0)
    }
}
