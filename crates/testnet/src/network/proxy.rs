//! TCP relays on the links of the ledger replicas. They delay bytes, and cut a replica off while its process, and so its
//! clock, keeps running.

use std::{io, net::Ipv4Addr, pin::pin, time::Duration};

use sablewire_transport::bind_listener;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpStream,
        tcp::{ReadHalf, WriteHalf},
    },
    sync::{mpsc, watch},
    task::JoinSet,
    time::{Instant, sleep, sleep_until},
};

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_CHUNK_BYTES: usize = 64 << 10;
/// In each direction of a connection, like a TCP window.
const MAX_DELAYED_CHUNK_COUNT: usize = 1024;

pub struct LedgerProxy {
    /// Whether each replica is isolated.
    isolation: watch::Sender<Vec<bool>>,
    listeners: JoinSet<()>,
}

#[derive(Clone)]
pub struct RelayRoute {
    pub destination: String,
    /// The relay moves no bytes while one of these is isolated.
    pub replicas: [usize; 2],
    pub round_trip: Duration,
}

impl LedgerProxy {
    pub fn new(replica_count: usize) -> Self {
        Self { isolation: watch::Sender::new(vec![false; replica_count]), listeners: JoinSet::new() }
    }

    pub fn set_isolated(&self, replica_index: usize, is_isolated: bool) {
        self.isolation.send_modify(|isolation| isolation[replica_index] = is_isolated);
    }

    /// Returns the relay's address.
    pub fn add_relay(&mut self, route: RelayRoute) -> io::Result<String> {
        let listener = bind_listener((Ipv4Addr::LOCALHOST, 0).into())?;
        let address = listener.local_addr()?.to_string();
        let isolation = self.isolation.subscribe();
        self.listeners.spawn(async move {
            loop {
                let Ok((stream, _)) = listener.accept().await else {
                    sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                };
                tokio::spawn(relay_connection(stream, route.clone(), isolation.clone()));
            }
        });
        Ok(address)
    }
}

async fn relay_connection(mut incoming: TcpStream, route: RelayRoute, mut isolation: watch::Receiver<Vec<bool>>) {
    let is_blocked = |isolation: &Vec<bool>| route.replicas.iter().any(|&replica_index| isolation[replica_index]);
    // A partition loses the SYN, so the replica must never see a connection whose client has left before its end.
    let mut early_bytes = Vec::new();
    while is_blocked(&isolation.borrow_and_update()) {
        tokio::select! {
            result = isolation.changed() => if result.is_err() { return },
            result = incoming.read_buf(&mut early_bytes) => if !matches!(result, Ok(1..)) { return },
        }
    }
    let mut transfer = pin!(async {
        // The TCP handshake takes one round trip.
        sleep(route.round_trip).await;
        let mut outgoing = TcpStream::connect(&route.destination).await?;
        incoming.set_nodelay(true)?;
        outgoing.set_nodelay(true)?;
        outgoing.write_all(&early_bytes).await?;
        let ((client_reader, client_writer), (server_reader, server_writer)) = (incoming.split(), outgoing.split());
        let delay = route.round_trip / 2;
        tokio::try_join!(
            copy_delayed(client_reader, server_writer, delay),
            copy_delayed(server_reader, client_writer, delay)
        )
    });
    while isolation.wait_for(|isolation| !is_blocked(isolation)).await.is_ok() {
        tokio::select! {
            biased;
            result = isolation.wait_for(is_blocked) => if result.is_err() { return },
            _ = &mut transfer => return,
        }
    }
}

/// Writes each chunk, and the end of the stream, `delay` after it was read.
async fn copy_delayed(reader: ReadHalf<'_>, mut writer: WriteHalf<'_>, delay: Duration) -> io::Result<()> {
    let (sender, mut receiver) = mpsc::channel(MAX_DELAYED_CHUNK_COUNT);
    let read_chunks = async move {
        loop {
            // A reset also ends the stream, after the bytes that precede it.
            let chunk = read_chunk(&reader).await.unwrap_or_default();
            let is_last = chunk.is_empty();
            if sender.send((Instant::now() + delay, chunk)).await.is_err() || is_last {
                return Ok(());
            }
        }
    };
    let write_chunks = async {
        while let Some((due_time, chunk)) = receiver.recv().await {
            if Instant::now() < due_time {
                sleep_until(due_time).await;
            }
            writer.write_all(&chunk).await?;
        }
        writer.shutdown().await
    };
    tokio::try_join!(read_chunks, write_chunks).map(drop)
}

/// An idle connection holds no buffer.
async fn read_chunk(reader: &ReadHalf<'_>) -> io::Result<Vec<u8>> {
    loop {
        reader.readable().await?;
        let mut buffer = Vec::with_capacity(MAX_CHUNK_BYTES);
        match reader.try_read_buf(&mut buffer) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            result => return result.map(|_| buffer.as_slice().to_vec()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the client's and the server's end of a connection through a relay of replicas 0 and 1.
    async fn connect_through_relay(proxy: &mut LedgerProxy, round_trip: Duration) -> [TcpStream; 2] {
        let listener = bind_listener((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
        let route =
            RelayRoute { destination: listener.local_addr().unwrap().to_string(), replicas: [0, 1], round_trip };
        [TcpStream::connect(proxy.add_relay(route).unwrap()).await.unwrap(), listener.accept().await.unwrap().0]
    }

    #[tokio::test]
    async fn relay_holds_bytes_until_the_isolation_ends() {
        let mut proxy = LedgerProxy::new(3);
        proxy.set_isolated(2, true);
        let [mut client, mut server] = connect_through_relay(&mut proxy, Duration::ZERO).await;

        proxy.set_isolated(1, true);
        client.write_u8(7).await.unwrap();
        assert!(tokio::time::timeout(Duration::from_millis(100), server.read_u8()).await.is_err());
        proxy.set_isolated(1, false);
        assert_eq!(server.read_u8().await.unwrap(), 7);
    }

    #[tokio::test]
    async fn only_a_connection_that_outlasts_the_isolation_reaches_the_replica() {
        let (mut proxy, listener) = (LedgerProxy::new(1), bind_listener((Ipv4Addr::LOCALHOST, 0).into()).unwrap());
        let destination = listener.local_addr().unwrap().to_string();
        let address =
            proxy.add_relay(RelayRoute { destination, replicas: [0; 2], round_trip: Duration::ZERO }).unwrap();
        proxy.set_isolated(0, true);
        let mut abandoned = TcpStream::connect(&address).await.unwrap();
        let mut client = TcpStream::connect(&address).await.unwrap();
        abandoned.write_u8(1).await.unwrap();
        client.write_u8(2).await.unwrap();
        abandoned.shutdown().await.unwrap();
        let result = tokio::time::timeout(Duration::from_secs(60), abandoned.read_u8()).await;
        assert!(result.expect("the relay closes the connection").is_err());
        proxy.set_isolated(0, false);
        assert_eq!(listener.accept().await.unwrap().0.read_u8().await.unwrap(), 2);
    }

    #[tokio::test]
    async fn relay_delays_both_directions_and_delivers_every_byte_before_the_end() {
        let (mut proxy, round_trip) = (LedgerProxy::new(2), Duration::from_millis(80));
        let [mut client, mut server] = connect_through_relay(&mut proxy, round_trip).await;
        let (start_time, response) = (Instant::now(), Vec::from_iter((0..1_000_000).map(|index| (index % 251) as u8)));
        client.write_u8(7).await.unwrap();
        server.read_u8().await.unwrap();
        server.write_all(&response).await.unwrap();
        drop(server);
        let mut received = vec![client.read_u8().await.unwrap()];
        assert!(start_time.elapsed() >= round_trip);
        client.read_to_end(&mut received).await.unwrap();
        assert!(received == response);
    }
}
