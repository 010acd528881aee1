//! Copies each host's records to the host that merges them.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};

use super::rpc::{RemoteLauncher, Request};
use crate::run::merge::HOST_FILE_NAME;

const CHUNK_BYTES: usize = 256 << 10;
/// It allows 8 MB/s at a round trip of 260 ms.
const MAX_CONCURRENT_CHUNK_COUNT: usize = 8;
/// All hosts upload at once.
const CHUNK_TIMEOUT: Duration = Duration::from_secs(30);
const PARTIAL_FILE_NAME: &str = "host.json.partial";

pub async fn upload_records(launcher: &RemoteLauncher, host_index: usize, records: &[u8]) -> Result<()> {
    let send_chunk = |offset: usize| {
        let bytes = records[offset..records.len().min(offset + CHUNK_BYTES)].to_vec();
        launcher.send_request::<()>(Request::StoreRecords { host_index, offset: offset as u64, bytes }, CHUNK_TIMEOUT)
    };
    let requests = stream::iter((0..records.len()).step_by(CHUNK_BYTES)).map(send_chunk);
    requests.buffer_unordered(MAX_CONCURRENT_CHUNK_COUNT).try_collect::<()>().await?;
    launcher.send_request(Request::CompleteRecords { host_index, length: records.len() as u64 }, CHUNK_TIMEOUT).await
}

/// The uploaded records, in one directory for each host.
#[derive(Clone)]
pub struct RecordStore {
    pub directory: PathBuf,
}

impl RecordStore {
    fn open_partial_file(&self, host_index: usize) -> io::Result<(File, PathBuf)> {
        let directory = self.directory.join(host_index.to_string());
        fs::create_dir_all(&directory)?;
        let path = directory.join(PARTIAL_FILE_NAME);
        Ok((File::options().write(true).create(true).truncate(false).open(&path)?, path))
    }

    pub fn write_chunk(&self, host_index: usize, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.open_partial_file(host_index)?.0.write_all_at(bytes, offset)
    }

    pub fn complete_file(&self, host_index: usize, length: u64) -> io::Result<()> {
        let (file, path) = self.open_partial_file(host_index)?;
        file.set_len(length)?;
        fs::rename(&path, path.with_file_name(HOST_FILE_NAME))
    }

    /// Returns the directories whose records are complete.
    pub fn list_host_directories(&self, host_count: usize) -> Vec<PathBuf> {
        let directories = (0..host_count).map(|host_index| self.directory.join(host_index.to_string()));
        directories.filter(|directory| Path::exists(&directory.join(HOST_FILE_NAME))).collect()
    }
}
