//! Trunks: one connection to each other daemon whose nodes are peers of this daemon's nodes. See docs/host.md.
//!
//! A shard writes to a trunk's socket itself, after its commit. The runtime dials, accepts and reads, and writes what
//! did not fit the socket.

mod connection;
mod dialer;
pub(crate) mod streams;

use std::{
    mem,
    net::SocketAddr,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use anyhow::{Context, ensure};
use foldhash::HashMap;
use sablewire_proto::{NodeId, crypto::Keys};
use sablewire_transport::{ConnectionTable, MessageWriter, Transport, TransportError, bind_listener};
use tokio::{
    runtime::{self, Runtime},
    sync::{Mutex as AsyncMutex, Notify, watch},
    time::{Interval, MissedTickBehavior, interval},
};

pub use self::streams::StreamRequest;
use self::streams::StreamTable;
use super::pacing::Pacing;
use crate::protocol::{
    Delivery, MAX_PAYLOAD_BYTES, MAX_TRUNK_ADDRESS_BYTES, StreamAddress, TrunkEndpoint, read_clock_ms,
};

/// The handshake's network id. A daemon can serve nodes of several networks, so it only names the trunks' protocol.
const PROTOCOL_ID: NodeId = NodeId(*b"sablewire trunk protocol 0000001");
/// A chunk of a backlog.
const MAX_MESSAGE_BYTES: usize = MAX_PAYLOAD_BYTES + 64;
/// With or without a connection.
const MAX_TRUNK_COUNT: usize = 8192;
/// A new connection evicts one on which no stream has opened.
const MAX_INBOUND_CONNECTION_COUNT: usize = 2048;
/// Between two dials, whose addresses peers choose.
const MIN_DIAL_INTERVAL: Duration = Duration::from_millis(10);
/// Between two inbound handshakes, which anyone can start, and which share their threads with the heartbeats.
const MIN_ACCEPT_INTERVAL: Duration = Duration::from_millis(2);
/// What leaves the backlog for one write. Its senders no longer take turns.
const MAX_WRITE_BYTES: usize = 256 << 10;

#[derive(Clone, Debug)]
pub struct TrunkOptions {
    pub listen_address: SocketAddr,
    /// The `host:port` that other daemons dial. The default is the listener's address.
    pub public_address: Option<String>,
}

pub struct TrunkTable {
    pub endpoint: TrunkEndpoint,
    transport: Transport,
    /// By host id. Lock it before a trunk's state.
    trunks: Mutex<HashMap<NodeId, Arc<Trunk>>>,
    /// The mutexes are fair, so handshakes start in the order in which they became due.
    dial_turns: AsyncMutex<Interval>,
    accept_turns: AsyncMutex<Interval>,
    pacing: Arc<Pacing>,
    runtime: Runtime,
}

pub struct Trunk {
    host_id: NodeId,
    state: Mutex<TrunkState>,
    status: watch::Sender<TrunkStatus>,
    /// Asks the connection's task to continue a write.
    blocked_write: Notify,
    pacing: Arc<Pacing>,
}

struct TrunkState {
    streams: StreamTable,
    writer: Option<MessageWriter>,
    /// Since the last heartbeat interval.
    has_written: bool,
    /// Since the last stable connection.
    dial_count: u32,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum TrunkStatus {
    Unused,
    /// It has streams, and no connection.
    Needed,
    Connected,
}

/// Dropping it closes the stream.
pub struct StreamHandle {
    pub trunk: Arc<Trunk>,
    local: StreamAddress,
}

/// Missed ticks cause no burst.
fn create_interval(period: Duration) -> Interval {
    let mut ticks = interval(period);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    ticks
}

impl TrunkOptions {
    pub fn validate(&self) -> anyhow::Result<()> {
        let Self { listen_address, public_address } = self;
        let Some(address) = public_address else {
            ensure!(
                !listen_address.ip().is_unspecified(),
                "other daemons cannot dial the trunk listen address {listen_address}; give a public address too"
            );
            return Ok(());
        };
        let is_valid = |(host, port): (&str, &str)| !host.is_empty() && port.parse::<u16>().is_ok_and(|port| port > 0);
        ensure!(
            address.len() <= MAX_TRUNK_ADDRESS_BYTES && address.rsplit_once(':').is_some_and(is_valid),
            "the trunk public address {address:?} is not a host:port of at most {MAX_TRUNK_ADDRESS_BYTES} bytes"
        );
        Ok(())
    }
}

impl TrunkTable {
    /// The key lasts as long as the process. Other daemons learn it from their nodes, and those from their peers.
    pub fn start(options: TrunkOptions, thread_count: usize, pacing: Arc<Pacing>) -> anyhow::Result<Arc<Self>> {
        options.validate()?;
        let TrunkOptions { listen_address, public_address } = options;
        let runtime = runtime::Builder::new_multi_thread()
            .worker_threads(thread_count)
            .thread_name("trunk")
            .enable_all()
            .build()?;
        let _guard = runtime.handle().clone().enter();
        let listener =
            bind_listener(listen_address).with_context(|| format!("cannot listen for trunks on {listen_address}"))?;
        let mut transport = Transport::new(Arc::new(Keys::from_seed(&rand::random())), PROTOCOL_ID, MAX_MESSAGE_BYTES);
        transport.connect_retry_interval = transport.handshake_timeout;
        let address = public_address.unwrap_or(listener.local_addr()?.to_string());
        let endpoint = TrunkEndpoint { host_id: transport.keyring.node_id(), address };
        tracing::info!(%listen_address, address = endpoint.address, host_id = %endpoint.host_id, "accepting trunks");
        let [dial_turns, accept_turns] =
            [MIN_DIAL_INTERVAL, MIN_ACCEPT_INTERVAL].map(create_interval).map(AsyncMutex::new);
        let table =
            Arc::new(Self { endpoint, transport, trunks: Mutex::default(), dial_turns, accept_turns, pacing, runtime });
        let server = Arc::clone(&table);
        let accept_trunk = move |stream, slot| Arc::clone(&server).accept_trunk(stream, slot);
        tokio::spawn(ConnectionTable::new(MAX_INBOUND_CONNECTION_COUNT).accept_connections(listener, accept_trunk));
        Ok(table)
    }

    /// The caller must flush the trunk.
    pub fn add_stream(
        self: &Arc<Self>,
        host_id: NodeId,
        local: StreamAddress,
        request: StreamRequest,
    ) -> Option<StreamHandle> {
        let (trunk, ()) = self.update_trunk(host_id, |state| state.streams.add_stream(local, request))?;
        Some(StreamHandle { trunk, local })
    }

    /// Creates the trunk to `host_id` if necessary. Returns `None` for this daemon's own id, or if the table is full.
    fn update_trunk<T>(
        self: &Arc<Self>,
        host_id: NodeId,
        update: impl FnOnce(&mut TrunkState) -> T,
    ) -> Option<(Arc<Trunk>, T)> {
        let mut trunks = self.trunks.lock().unwrap();
        if host_id == self.endpoint.host_id || (trunks.len() >= MAX_TRUNK_COUNT && !trunks.contains_key(&host_id)) {
            return None;
        }
        let trunk = trunks.entry(host_id).or_insert_with(|| {
            let state = TrunkState { streams: StreamTable::new(), writer: None, has_written: false, dial_count: 0 };
            let trunk = Arc::new(Trunk {
                host_id,
                state: Mutex::new(state),
                status: watch::Sender::new(TrunkStatus::Unused),
                blocked_write: Notify::new(),
                pacing: Arc::clone(&self.pacing),
            });
            self.runtime.spawn(Arc::clone(self).maintain_trunk(Arc::clone(&trunk)));
            trunk
        });
        Some((Arc::clone(trunk), trunk.update_state(update)))
    }
}

impl Trunk {
    /// Queues a node's data or credit until [`Self::flush_frames`].
    pub fn send_frame(&self, delivery: Delivery, payload: &[u8]) {
        self.update_state(|state| state.streams.send_frame(delivery, payload));
    }

    /// Never waits. The connection's task gets what does not fit the socket, and any error.
    pub fn flush_frames(&self) {
        if !self.state.lock().unwrap().write_frames().unwrap_or(false) {
            self.blocked_write.notify_one();
        }
    }

    /// Then publishes the status, and wakes the nodes to which `update` has delivered.
    fn update_state<T>(&self, update: impl FnOnce(&mut TrunkState) -> T) -> T {
        let mut state = self.state.lock().unwrap();
        let previous_status = state.get_status();
        let result = update(&mut state);
        if state.get_status() != previous_status {
            self.status.send_replace(state.get_status());
        }
        self.wake_recipients(state);
        result
    }

    fn wake_recipients(&self, mut state: MutexGuard<'_, TrunkState>) {
        if !state.streams.recipients.is_empty() {
            let recipients = mem::take(&mut state.streams.recipients);
            drop(state);
            let (now_ms, interval_ms) = (read_clock_ms(), self.pacing.get_interval().as_millis() as u64);
            recipients.iter().for_each(|mailbox| mailbox.wake_for_delivery(now_ms, interval_ms));
        }
    }
}

impl TrunkState {
    fn get_status(&self) -> TrunkStatus {
        match self.writer {
            Some(_) => TrunkStatus::Connected,
            None if self.streams.is_empty() => TrunkStatus::Unused,
            None => TrunkStatus::Needed,
        }
    }

    /// Returns whether the socket has taken every frame.
    fn write_frames(&mut self) -> Result<bool, TransportError> {
        let Some(writer) = &mut self.writer else { return Ok(true) };
        while writer.try_flush()? {
            let mut byte_count = 0;
            while byte_count < MAX_WRITE_BYTES
                && let Some(message) = self.streams.pop_message()
            {
                writer.enqueue(&message);
                byte_count += message.len();
            }
            if byte_count == 0 {
                return Ok(true);
            }
            self.has_written = true;
        }
        Ok(false)
    }
}

impl Drop for StreamHandle {
    fn drop(&mut self) {
        self.trunk.update_state(|state| state.streams.remove_stream(&self.local));
    }
}
