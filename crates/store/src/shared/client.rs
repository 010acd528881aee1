//! A node's log, with or without a shared log in front of it.

use std::{
    fs, io,
    os::fd::OwnedFd,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use borsh::BorshDeserialize;
use rustix::{
    io::retry_on_intr,
    net::{self, RecvFlags, SendFlags, SocketFlags},
};

use super::{
    MAX_MESSAGE_BYTES, MAX_TAIL_BYTES, Request, Tail, create_socket,
    marker::{MARKER_FILE_NAME, Marker, get_directory_id},
};
use crate::{
    Recovered, StoreError, Wal, WalOptions, WalPosition, files,
    witness::{StaleReason, Witness},
};

/// How long a client waits for a server that is still starting.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const CONNECT_RETRY_INTERVAL: Duration = Duration::from_millis(20);

/// A [`Wal`] whose consecutive records may be recovered as one concatenated record. After an error, drop it.
#[derive(Debug)]
pub struct SharedWal {
    /// Advanced by every write.
    pub witness: Witness,
    wal: Wal,
    marker_path: PathBuf,
    socket: Option<OwnedFd>,
    tail_id: u64,
    tail: Vec<u8>,
}

fn connect_to_server(directory: &Path) -> io::Result<OwnedFd> {
    let deadline = Instant::now() + CONNECT_TIMEOUT;
    loop {
        match create_socket(directory, SocketFlags::empty(), |socket, address| net::connect(socket, address)) {
            Err(_) if Instant::now() < deadline => std::thread::sleep(CONNECT_RETRY_INTERVAL),
            result => return result,
        }
    }
}

fn send_request<T: BorshDeserialize>(
    socket: &OwnedFd,
    request: &Request,
    response_buffer: &mut [u8],
) -> Result<T, StoreError> {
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

/// Returns once the change that `request` makes is durable.
fn send_change(socket: &OwnedFd, request: &Request) -> Result<(), StoreError> {
    send_request::<Option<Tail>>(socket, request, &mut [0]).map(drop)
}

/// Returns the server's socket and id.
fn open_session(shared_directory: &Path) -> Result<(OwnedFd, u64), StoreError> {
    let socket = connect_to_server(shared_directory)
        .map_err(|error| StoreError::Open { path: shared_directory.join(super::SOCKET_FILE_NAME), error })?;
    let server_id = send_request(&socket, &Request::GetServerId, &mut [0; size_of::<u64>()])?;
    Ok((socket, server_id))
}

impl SharedWal {
    /// `shared_directory` is that of a [`crate::SharedLogServer`]. Without one, each record goes to `directory` at once.
    /// `counter_directory` is as in [`Witness::open`].
    pub fn open(
        directory: &Path,
        shared_directory: Option<&Path>,
        counter_directory: Option<&Path>,
        options: WalOptions,
    ) -> Result<(Self, Recovered), StoreError> {
        let (mut wal, mut recovered) = Wal::open(directory, options)?;
        let marker_path = directory.join(MARKER_FILE_NAME);
        let wrap_marker_error = |error| StoreError::Open { path: marker_path.clone(), error };
        let marker = Marker::read_file(&marker_path).map_err(wrap_marker_error)?;
        let session = shared_directory.map(open_session).transpose()?;
        let old_tail: Option<Tail> = match (&marker, &session) {
            (None, _) => None,
            (Some(marker), Some((socket, server_id))) if marker.server_id == *server_id => {
                send_request(socket, &Request::Read { tail_id: marker.tail_id }, &mut vec![0; MAX_MESSAGE_BYTES])?
            }
            _ => return Err(StoreError::MissingTail { marker_path }),
        };
        let old_frame_id = old_tail.as_ref().map(|tail| tail.frame_id);
        let last_record = old_tail.filter(|tail| tail.frame_id == wal.next_id).map(|tail| tail.bytes);

        // The verdict must be durable before the append, whose position exceeds that of a tail of any length.
        let tail_length = last_record.as_ref().map_or(0, |record| record.len() as u64);
        let position = WalPosition { tail_length, ..wal.get_position() };
        let mut witness = Witness::open_at(directory, counter_directory, wal.next_id.log_id, position)?;
        if witness.has_shared_tail() && marker.is_none() {
            witness.mark_stale(StaleReason::SharedTailMissing)?;
        }
        if let Some(record) = last_record {
            wal.append(&record)?;
            recovered.records.push(record);
        }

        let tail_id = rand::random();
        if let Some((socket, server_id)) = &session {
            let directory_id = get_directory_id(directory).map_err(wrap_marker_error)?;
            // Neither a copy nor an older version of the directory may delete what the original still needs.
            if let Some(marker) = marker.filter(|marker| marker.directory_id == directory_id)
                && old_frame_id.is_some_and(|frame_id| frame_id.is_before(wal.next_id))
            {
                send_change(socket, &Request::Delete { tail_id: marker.tail_id })?;
            }
            let marker = Marker { server_id: *server_id, tail_id, directory_id };
            marker.write_file(&marker_path).map_err(wrap_marker_error)?;
        }
        witness.set_shared_tail(session.is_some())?;
        let socket = session.map(|(socket, _)| socket);
        Ok((Self { witness, wal, marker_path, socket, tail_id, tail: Vec::new() }, recovered))
    }

    fn get_position(&self) -> WalPosition {
        WalPosition { tail_length: self.tail.len() as u64, ..self.wal.get_position() }
    }

    /// Appends `record`, which is durable on return.
    pub fn append(&mut self, record: &[u8]) -> Result<(), StoreError> {
        self.write_record(record)?;
        self.witness.advance(self.get_position());
        Ok(())
    }

    fn write_record(&mut self, record: &[u8]) -> Result<(), StoreError> {
        let Some(socket) = &self.socket else { return self.wal.append(record) };
        self.tail.extend_from_slice(record);
        if self.tail.len() > MAX_TAIL_BYTES {
            return self.wal.append(&std::mem::take(&mut self.tail));
        }
        self.wal.record_count += 1;
        let request = Request::Append {
            tail_id: self.tail_id,
            addition: Tail { frame_id: self.wal.next_id, bytes: record.to_vec() },
        };
        send_change(socket, &request)
    }

    pub fn should_snapshot(&self) -> bool {
        self.wal.should_snapshot()
    }

    pub fn write_snapshot(&mut self, snapshot: &[u8]) -> Result<(), StoreError> {
        self.tail.clear();
        self.wal.write_snapshot(snapshot)?;
        self.witness.advance(self.get_position());
        Ok(())
    }

    /// Leaves the directory complete, so that it can be moved, and opens without the shared log.
    pub fn close(mut self) -> Result<(), StoreError> {
        if !self.tail.is_empty() {
            self.wal.append(&self.tail)?;
        }
        self.witness.record_clean_stop(self.wal.get_position())?;
        let Some(socket) = &self.socket else { return Ok(()) };
        send_change(socket, &Request::Delete { tail_id: self.tail_id })?;
        (fs::remove_file(&self.marker_path).and_then(|()| files::sync_parent_directory(&self.marker_path)))
            .map_err(StoreError::SharedLog)
    }
}
