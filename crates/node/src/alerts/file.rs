//! The file that keeps the alerts across a restart. Nothing depends on it, so its failures are only logged.

use std::{
    collections::VecDeque,
    fs::File,
    io,
    path::{Path, PathBuf},
};

use sablewire_store::files::replace_private_file;

use super::Incident;
use crate::frame::{encode_frame, read_frame};

/// The file is one frame with this version and the incidents, newest first.
const FILE_VERSION: u8 = 1;

#[derive(Clone, Default)]
pub struct AlertFile(PathBuf);

impl AlertFile {
    pub fn new(data_directory: &Path) -> Self {
        Self(data_directory.join("alerts"))
    }

    pub fn read_incidents(&self) -> VecDeque<Incident> {
        match File::open(&self.0).and_then(|mut file| read_frame(&mut file)) {
            Ok((FILE_VERSION, incidents)) => return incidents,
            Ok((version, _)) => tracing::warn!(path = %self.0.display(), version, "ignoring alerts of another version"),
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => tracing::warn!(path = %self.0.display(), %error, "cannot read the earlier alerts"),
        }
        VecDeque::new()
    }

    /// Returns the blocking function that replaces the file.
    pub fn prepare_write(&self, incidents: &VecDeque<Incident>) -> impl FnOnce() + Send + use<> {
        let (path, frame) = (self.0.clone(), encode_frame(&(FILE_VERSION, incidents)));
        move || {
            if let Err(error) = replace_private_file(&path, &frame) {
                tracing::warn!(path = %path.display(), %error, "cannot store the alerts");
            }
        }
    }
}
