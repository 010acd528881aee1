//! The connection to the ledger's leader, and the nodes' connections as its streams.

use std::{convert::Infallible, io, sync::Arc, time::Duration};

use sablewire_ledger_client::{ClientKind, LeaderSearch, Replicas};
use sablewire_transport::{ConnectionRequest, Multiplexer, Stream};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader, copy_buf},
    net::TcpStream,
    sync::watch,
    time::timeout,
};

/// The leader sends a frame every second.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a node's connection waits for a leader. The node takes a longer silence for a fault of the relay.
const MAX_LEADER_WAIT: Duration = Duration::from_millis(500);
/// Most messages are heartbeats, and each session has two such buffers.
const COPY_BUFFER_BYTES: usize = 2048;

pub(crate) struct Uplink {
    multiplexer: watch::Sender<Option<Arc<Multiplexer>>>,
    /// Of the current or last leader.
    address: watch::Sender<String>,
}

impl Uplink {
    pub fn new(initial_address: String) -> Self {
        Self { multiplexer: watch::Sender::new(None), address: watch::Sender::new(initial_address) }
    }

    pub fn watch_address(&self) -> watch::Receiver<String> {
        self.address.subscribe()
    }

    /// Holds the connection to each leader in turn. The end of one closes its nodes' connections.
    pub async fn follow_leader(&self, replicas: Arc<Replicas>) -> Infallible {
        let mut search = LeaderSearch::new(Arc::clone(&replicas), ClientKind::Relay);
        let mut leader = search.wait_for_leader().await;
        loop {
            let (connection, address_index) = leader;
            let (multiplexer, address) = (Arc::<Multiplexer>::default(), &replicas.addresses[address_index]);
            tracing::info!(address, "connected to the ledger's leader");
            self.address.send_replace(address.clone());
            self.multiplexer.send_replace(Some(Arc::clone(&multiplexer)));
            leader = tokio::select! {
                successor = search.wait_for_leader() => successor,
                Err(error) = multiplexer.run(connection, SILENCE_TIMEOUT, None) => {
                    tracing::warn!(%error, "lost the ledger connection");
                    self.multiplexer.send_replace(None);
                    search.forget_leader();
                    search.wait_for_leader().await
                }
            };
        }
    }

    /// Copies the bytes of a node's connection, which has sent `request`, until either end closes.
    pub async fn carry_session(&self, mut socket: TcpStream, request: ConnectionRequest) -> io::Result<()> {
        let mut multiplexer = self.multiplexer.subscribe();
        let wait_for_leader = async { multiplexer.wait_for(Option::is_some).await.ok()?.clone() };
        let multiplexer = tokio::select! {
            biased;
            // A node sends nothing more before the response, so it has left.
            _ = socket.read_u8() => return Ok(()),
            multiplexer = timeout(MAX_LEADER_WAIT, wait_for_leader) => multiplexer.ok().flatten(),
        };
        let Some(multiplexer) = multiplexer else {
            Stream::from(socket).refuse_handshake(Duration::ZERO);
            return Ok(());
        };
        let (stream, (socket_reader, socket_writer)) = (multiplexer.open_stream(&request.0), socket.split());
        tokio::select! {
            result = copy_bytes(socket_reader, stream.clone()) => result,
            result = copy_bytes(stream.clone(), socket_writer) => result,
        }
    }
}

async fn copy_bytes(reader: impl AsyncRead + Unpin, mut writer: impl AsyncWrite + Unpin) -> io::Result<()> {
    copy_buf(&mut BufReader::with_capacity(COPY_BUFFER_BYTES, reader), &mut writer).await?;
    writer.shutdown().await
}
