//! TCP sockets.

use std::{
    io,
    net::{SocketAddr, ToSocketAddrs},
    os::fd::{AsRawFd, OwnedFd},
    sync::Arc,
    time::Duration,
};

use rustix::{
    io::Errno,
    net::{AddressFamily, SocketFlags, SocketType},
};
use tokio::{
    net::{TcpListener, TcpSocket, TcpStream},
    sync::Semaphore,
    task::spawn_blocking,
    time::{sleep, timeout},
};

use crate::SocketBudget;

const LISTEN_BACKLOG: u32 = 4096;
/// The blocking threads that the host name lookups of one [`crate::Transport`] and its clones can occupy.
pub const MAX_LOOKUP_COUNT: usize = 8;
/// No connection keeps a descriptor with a lower number, so this many remain for files however many connections exist.
pub const RESERVED_DESCRIPTOR_COUNT: u16 = 64;

/// A cancelled lookup keeps its thread. Without a limit, the host names of a few peers could fill the runtime's
/// blocking pool and its unbounded queue, and keep the node from reaching the ledger.
#[derive(Clone)]
pub(crate) struct HostResolver(Arc<Semaphore>);

impl HostResolver {
    pub fn new() -> Self {
        Self(Arc::new(Semaphore::new(MAX_LOOKUP_COUNT)))
    }

    pub async fn resolve_address(&self, address: String) -> io::Result<Vec<SocketAddr>> {
        match address.parse() {
            Ok(address) => Ok(vec![address]),
            Err(_) => self.run_lookup(move || address.to_socket_addrs().map(Iterator::collect)).await,
        }
    }

    async fn run_lookup(
        &self,
        lookup: impl FnOnce() -> io::Result<Vec<SocketAddr>> + Send + 'static,
    ) -> io::Result<Vec<SocketAddr>> {
        let permit = Arc::clone(&self.0).acquire_owned().await.expect("the semaphore is never closed");
        spawn_blocking(move || (lookup(), permit)).await?.0
    }
}

/// Binds a listener that a restarted process can bind again at once. Must be called inside a tokio runtime.
pub fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = create_socket(address)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// Gives each address an equal share of `total_timeout`, because the kernel waits minutes for one that drops packets.
pub(crate) async fn connect_stream(
    addresses: &[SocketAddr],
    total_timeout: Duration,
    retry_interval: Duration,
    budget: &SocketBudget,
) -> io::Result<TcpStream> {
    let Some((&last_address, earlier_addresses)) = addresses.split_last() else {
        return Err(io::Error::new(io::ErrorKind::NotFound, "the host name resolves to no address"));
    };
    let connect = |address| connect_with_retries(address, retry_interval, budget);
    for &address in earlier_addresses {
        if let Ok(Ok(stream)) = timeout(total_timeout / addresses.len() as u32, connect(address)).await {
            return Ok(stream);
        }
    }
    connect(last_address).await
}

/// The kernel waits 1 s and more before it repeats a SYN, so a second socket sends a new one every `retry_interval`.
/// The first stays open for a round trip that is longer than that.
async fn connect_with_retries(
    address: SocketAddr,
    retry_interval: Duration,
    budget: &SocketBudget,
) -> io::Result<TcpStream> {
    let connect = || async move {
        let socket = budget.admit_socket(create_socket(address)?)?;
        if address.is_ipv4() && address.ip().is_loopback() {
            bind_random_loopback_source(&socket)?;
        }
        connect_socket(socket, address).await
    };
    let retries = async {
        sleep(retry_interval).await;
        loop {
            if let Ok(result) = timeout(retry_interval, connect()).await {
                return result;
            }
        }
    };
    tokio::select! {
        biased;
        result = connect() => result,
        result = retries => result,
    }
}

async fn connect_socket(socket: TcpSocket, address: SocketAddr) -> io::Result<TcpStream> {
    let stream = socket.connect(address).await?;
    // If nothing listens on a local port, the kernel can pick it as the source port and connect the socket to itself.
    if stream.local_addr()? == stream.peer_addr()? {
        return Err(io::ErrorKind::ConnectionRefused.into());
    }
    Ok(stream)
}

/// All connections from 127.0.0.1 to one server would share one range of ports. Once half of it is in use, each `connect`
/// searches that half, and takes 30 times as long. See journal/relays.md.
/// The source is never 127.0.0.1, where a socket of another program can share the port without `SO_REUSEADDR`.
#[allow(unsafe_code)]
fn bind_random_loopback_source(socket: &TcpSocket) -> io::Result<()> {
    let is_enabled: libc::c_int = 1;
    let (value, length) = ((&raw const is_enabled).cast(), size_of_val(&is_enabled) as libc::socklen_t);
    // SAFETY: `value` points to `length` bytes, which outlive the call.
    if unsafe { libc::setsockopt(socket.as_raw_fd(), libc::SOL_IP, libc::IP_BIND_ADDRESS_NO_PORT, value, length) } != 0
    {
        return Err(io::Error::last_os_error());
    }
    socket.bind(([127, 0, 0, rand::random_range(2..=254)], 0).into())
}

/// Outgoing sockets set `SO_REUSEADDR` too: otherwise one whose ephemeral port equals the listening port of a stopped
/// node would make that node's next `bind` fail.
fn create_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let family = if address.is_ipv4() { AddressFamily::INET } else { AddressFamily::INET6 };
    let socket =
        rustix::net::socket_with(family, SocketType::STREAM, SocketFlags::CLOEXEC | SocketFlags::NONBLOCK, None)?;
    let socket = TcpSocket::from_std_stream(move_above_reserve(socket)?.into());
    socket.set_reuseaddr(true)?;
    Ok(socket)
}

pub(crate) async fn accept_stream(listener: &TcpListener) -> io::Result<(TcpStream, SocketAddr)> {
    let (stream, remote_address) = listener.accept().await?;
    Ok((TcpStream::from_std(move_above_reserve(stream.into_std()?.into())?.into())?, remote_address))
}

fn move_above_reserve(socket: OwnedFd) -> io::Result<OwnedFd> {
    if socket.as_raw_fd() >= RESERVED_DESCRIPTOR_COUNT.into() {
        return Ok(socket);
    }
    // `EINVAL`, the only other error, means that the whole limit is within the reserve.
    rustix::io::fcntl_dupfd_cloexec(socket, RESERVED_DESCRIPTOR_COUNT.into()).map_err(|_| Errno::MFILE.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    const SHORT_TIMEOUT: Duration = Duration::from_millis(50);

    fn bind_socket() -> (TcpSocket, SocketAddr) {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let address = socket.local_addr().unwrap();
        (socket, address)
    }

    #[tokio::test]
    async fn connection_of_a_socket_to_itself_is_refused() {
        let (socket, address) = bind_socket();
        assert_eq!(connect_socket(socket, address).await.unwrap_err().kind(), io::ErrorKind::ConnectionRefused);
    }

    #[tokio::test]
    async fn second_address_is_tried_if_the_first_drops_packets() {
        let [(full_socket, full_address), (socket, address)] = [bind_socket(), bind_socket()];
        let _listeners = [full_socket, socket].map(|socket| socket.listen(0).unwrap());
        let _backlog_entry = TcpStream::connect(full_address).await.unwrap();
        let addresses = [full_address, address];
        let stream = timeout(
            Duration::from_secs(30),
            connect_stream(&addresses, SHORT_TIMEOUT, SHORT_TIMEOUT, &SocketBudget::default()),
        )
        .await
        .unwrap();
        assert_eq!(stream.unwrap().peer_addr().unwrap(), address);
    }

    #[tokio::test]
    async fn connection_succeeds_before_the_kernel_repeats_a_dropped_syn() {
        let (socket, address) = bind_socket();
        let listener = socket.listen(0).unwrap();
        let _backlog_entry = TcpStream::connect(address).await.unwrap();
        let mut plain_attempt = std::pin::pin!(TcpStream::connect(address));
        let budget = SocketBudget::default();
        let mut retried_attempt = std::pin::pin!(connect_with_retries(address, SHORT_TIMEOUT, &budget));
        assert!(timeout(SHORT_TIMEOUT, &mut plain_attempt).await.is_err());
        assert!(timeout(SHORT_TIMEOUT, &mut retried_attempt).await.is_err());
        listener.accept().await.unwrap();
        tokio::select! {
            _ = plain_attempt => panic!("the kernel's retransmission took the free backlog entry"),
            result = retried_attempt => assert_eq!(result.unwrap().peer_addr().unwrap(), address),
        }
    }

    #[tokio::test]
    async fn cancelled_lookups_count_against_the_limit_until_they_end() {
        let (resolver, mut release_senders) = (HostResolver::new(), Vec::new());
        for _ in 0..MAX_LOOKUP_COUNT {
            let (release_sender, release_receiver) = std::sync::mpsc::channel();
            release_senders.push(release_sender);
            let lookup = resolver.run_lookup(move || release_receiver.recv().map_err(io::Error::other));
            assert!(timeout(Duration::ZERO, lookup).await.is_err());
        }
        assert!(timeout(SHORT_TIMEOUT, resolver.run_lookup(|| Ok(Vec::new()))).await.is_err());
        assert!(resolver.resolve_address("127.0.0.1:1".into()).await.is_ok());
        drop(release_senders);
        assert!(resolver.run_lookup(|| Ok(Vec::new())).await.is_ok());
    }
}
