//! A node's requests to the daemon. Each blocks until it is answered.

use std::{
    io::{self, IoSlice},
    mem::MaybeUninit,
    os::{
        fd::{AsFd, BorrowedFd},
        unix::net::UnixStream,
    },
    path::PathBuf,
    time::{Duration, Instant},
};

use borsh::BorshDeserialize;
use rustix::{
    event::{EventfdFlags, eventfd},
    net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags},
};
use sablewire_store::shared::{TailContent, TailServer};

use crate::{
    Session,
    protocol::{PROTOCOL_VERSION, Request, SOCKET_FILE_NAME, open_socket, read_message, write_message},
    ring::Region,
};

const DEFAULT_CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(60);
const CONNECT_RETRY_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone, Debug)]
pub struct HostClient {
    pub directory: PathBuf,
    /// How long a request is repeated while the daemon does not run.
    pub connect_timeout: Duration,
}

impl HostClient {
    pub fn new(directory: PathBuf) -> Self {
        Self { directory, connect_timeout: DEFAULT_CONNECT_TIMEOUT }
    }

    /// Becomes the only writer of a tail. Returns `None` if the daemon lacks it, or may have lost a part of it.
    pub fn attach_session(&self, tail_id: u64, ring_bytes: usize) -> io::Result<Option<Session>> {
        let memory = Region::create_file(ring_bytes)?;
        let node_signal = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::SEMAPHORE)?;
        rustix::io::write(&node_signal, &(u64::MAX / 2).to_ne_bytes())?;
        let daemon_signal = eventfd(0, EventfdFlags::CLOEXEC)?;
        let descriptors = [memory.as_fd(), node_signal.as_fd(), daemon_signal.as_fd()];
        let (socket, Some((address, trunk_endpoint))) = self.send_request(Request::Attach { tail_id }, &descriptors)?
        else {
            return Ok(None);
        };
        Ok(Some(Session::new(
            address,
            trunk_endpoint,
            Region::map_file(&memory)?,
            socket,
            [node_signal, daemon_signal],
        )))
    }

    fn send_request<T: BorshDeserialize>(
        &self,
        request: Request,
        descriptors: &[BorrowedFd],
    ) -> io::Result<(UnixStream, T)> {
        let deadline = Instant::now() + self.connect_timeout;
        let exchange_messages = || {
            let socket = open_socket(&self.directory, UnixStream::connect)?;
            socket.set_read_timeout(Some(RESPONSE_TIMEOUT))?;
            write_message(&socket, &(PROTOCOL_VERSION, borsh::to_vec(&request)?))?;
            if !descriptors.is_empty() {
                send_descriptors(&socket, descriptors)?;
            }
            let response: Result<T, String> = read_message(&socket, u64::MAX)?;
            io::Result::Ok(response.map(|value| (socket, value)))
        };
        let result = loop {
            match exchange_messages() {
                Err(_) if Instant::now() < deadline => std::thread::sleep(CONNECT_RETRY_INTERVAL),
                result => break result.and_then(|response| response.map_err(io::Error::other)),
            }
        };
        let path = self.directory.join(SOCKET_FILE_NAME);
        result.map_err(|error| io::Error::new(error.kind(), format!("{}: {error}", path.display())))
    }
}

fn send_descriptors(socket: &UnixStream, descriptors: &[BorrowedFd]) -> io::Result<()> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(3))];
    let mut control = SendAncillaryBuffer::new(&mut space);
    assert!(control.push(SendAncillaryMessage::ScmRights(descriptors)));
    rustix::net::sendmsg(socket, &[IoSlice::new(&[0])], &mut control, SendFlags::NOSIGNAL)?;
    Ok(())
}

impl TailServer for HostClient {
    fn get_server_id(&self) -> io::Result<u64> {
        Ok(self.send_request(Request::GetServerId, &[])?.1)
    }

    fn create_tail(&self, tail_id: u64) -> io::Result<()> {
        self.send_request::<()>(Request::Create { tail_id }, &[]).map(drop)
    }

    fn read_tail(&self, tail_id: u64) -> io::Result<Option<TailContent>> {
        Ok(self.send_request(Request::Read { tail_id }, &[])?.1)
    }

    fn delete_tail(&self, tail_id: u64) -> io::Result<()> {
        self.send_request::<()>(Request::Delete { tail_id }, &[]).map(drop)
    }
}
