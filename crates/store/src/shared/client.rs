//! A node's log, with or without a shared log in front of it.

use std::{
    fs, io,
    os::fd::OwnedFd,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use rustix::{
    io::retry_on_intr,
    net::{self, RecvFlags, SendFlags},
};

use super::{MAX_MESSAGE_BYTES, MAX_TAIL_BYTES, Request, Tail, create_socket};
use crate::{Recovered, StoreError, Wal, WalOptions, files};

/// Exists in a log's directory while a shared log may hold its tail.
const MARKER_FILE_NAME: &str = "uses-shared-log";
/// How long a client waits for a server that is still starting.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const CONNECT_RETRY_INTERVAL: Duration = Duration::from_millis(20);

/// A [`Wal`] whose consecutive records may be recovered as one concatenated record. After an error, drop it.
#[derive(Debug)]
pub struct SharedWal {
    wal: Wal,
    marker_path: PathBuf,
    socket: Option<OwnedFd>,
    tail: Vec<u8>,
}

fn connect_to_server(directory: &Path) -> io::Result<OwnedFd> {
    let deadline = Instant::now() + CONNECT_TIMEOUT;
    loop {
        match create_socket(directory, |socket, address| net::connect(socket, address)) {
            Err(_) if Instant::now() < deadline => std::thread::sleep(CONNECT_RETRY_INTERVAL),
            result => return result,
        }
    }
}

fn send_request(socket: &OwnedFd, request: &Request, response_buffer: &mut [u8]) -> Result<Option<Tail>, StoreError> {
    let mut exchange_messages = || {
        let message = borsh::to_vec(request)?;
        retry_on_intr(|| net::send(socket, &message, SendFlags::NOSIGNAL))?;
        match retry_on_intr(|| net::recv(socket, &mut *response_buffer, RecvFlags::empty()))? {
            (0, _) => Err(io::ErrorKind::ConnectionReset.into()),
            (length, _) => borsh::from_slice(&response_buffer[..length]),
        }
    };
    exchange_messages().map_err(StoreError::SharedLog)
}

impl SharedWal {
    /// `shared_directory` is that of a [`crate::SharedLogServer`]. Without one, each record goes to `directory` at once.
    pub fn open(
        directory: &Path,
        shared_directory: Option<&Path>,
        options: WalOptions,
    ) -> Result<(Self, Recovered), StoreError> {
        let (wal, mut recovered) = Wal::open(directory, options)?;
        let mut log = Self { wal, marker_path: directory.join(MARKER_FILE_NAME), socket: None, tail: Vec::new() };
        let wrap_marker_error = |error| StoreError::Open { path: directory.join(MARKER_FILE_NAME), error };
        let has_marker = fs::exists(&log.marker_path).map_err(wrap_marker_error)?;
        let missing_tail_error = StoreError::MissingTail { marker_path: log.marker_path.clone() };
        let Some(shared_directory) = shared_directory else {
            return if has_marker { Err(missing_tail_error) } else { Ok((log, recovered)) };
        };

        let socket = connect_to_server(shared_directory)
            .map_err(|error| StoreError::Open { path: shared_directory.join(super::SOCKET_FILE_NAME), error })?;
        let request = Request::Open { log_id: log.wal.next_id.log_id };
        match send_request(&socket, &request, &mut vec![0; MAX_MESSAGE_BYTES])? {
            None if has_marker => return Err(missing_tail_error),
            Some(Tail { frame_id, bytes }) if frame_id == log.wal.next_id && !bytes.is_empty() => {
                log.wal.append(&bytes)?;
                recovered.records.push(bytes);
            }
            _ => {}
        }
        log.socket = Some(socket);
        // Replaces the tail of a newer copy of the directory, whose frame id this log will reach again.
        log.append(&[])?;
        if !has_marker {
            files::create_private_file(&log.marker_path, &[]).map_err(wrap_marker_error)?;
        }
        Ok((log, recovered))
    }

    /// Appends `record`, which is durable on return.
    pub fn append(&mut self, record: &[u8]) -> Result<(), StoreError> {
        let Some(socket) = &self.socket else { return self.wal.append(record) };
        self.tail.extend_from_slice(record);
        if self.tail.len() > MAX_TAIL_BYTES {
            return self.wal.append(&std::mem::take(&mut self.tail));
        }
        self.wal.record_count += 1;
        let request = Request::Append(Tail { frame_id: self.wal.next_id, bytes: record.to_vec() });
        send_request(socket, &request, &mut [0]).map(drop)
    }

    pub fn should_snapshot(&self) -> bool {
        self.wal.should_snapshot()
    }

    pub fn write_snapshot(&mut self, snapshot: &[u8]) -> Result<(), StoreError> {
        self.tail.clear();
        self.wal.write_snapshot(snapshot)
    }

    /// Leaves the directory complete, so that it opens without the shared log.
    pub fn close(mut self) -> Result<(), StoreError> {
        if !self.tail.is_empty() {
            self.wal.append(&self.tail)?;
        }
        if self.socket.is_some() {
            (fs::remove_file(&self.marker_path).and_then(|()| files::sync_parent_directory(&self.marker_path)))
                .map_err(StoreError::SharedLog)?;
        }
        Ok(())
    }
}
