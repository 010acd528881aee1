//! Peer connections: the handshake, and the task that verifies incoming messages and signs outgoing ones.
//!
//! Either end may dial, and each first sends its grant and any [`HostRoute`].
//! The end with the lower node id adopts every new connection in
//! place of the previous one, and sends its [`Generation`].
//! The other end adopts the connection with the newest generation, so
//! both converge on one connection in whatever order simultaneous dials complete.
//!
//! An empty message is an end's last one: its later messages travel through the host daemon.

use std::{
    convert::Infallible,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use anyhow::Context;
use sablewire_host::{HostAddress, HostRoute, TrunkEndpoint};
use sablewire_proto::{
    NodeId,
    ledger::NodeGrant,
    proof::Signed,
    wire::{MAX_MESSAGE_BYTES, PeerMessage},
};
use sablewire_switch::MessageCodec;
use sablewire_transport::{
    Connection, ConnectionSlot, DELIVERY_TIMEOUT, MessageReader, MessageWriter, Transport, TransportError,
};
use tokio::{
    net::TcpStream,
    sync::{Semaphore, mpsc},
    time::{self, Instant},
};

use crate::{
    driver::measure_socket_wait,
    input::{Candidate, Generation, Input},
    limits::{MAX_QUEUED_READ_COUNT, MIN_INPUT_BUDGET_BYTES},
    outbox::Outbox,
    workers::Workers,
};

/// The grant, the route, and the fields that a later release appends.
const MAX_GREETING_BYTES: usize = 2048;

/// A message with the time at which the driver queued it.
pub type QueuedMessage = (Instant, PeerMessage);

#[derive(Default)]
pub struct PeerAccess {
    /// `None` while this process must not serve peers.
    pub grant: Option<Signed<NodeGrant>>,
    /// The nodes that may connect, in order.
    pub peers: Vec<NodeId>,
    pub host_address: Option<HostAddress>,
    pub trunk: Option<TrunkEndpoint>,
}

/// What the driver shares with the connection tasks.
pub struct Network {
    pub transport: Transport,
    pub codec: MessageCodec,
    pub access: Mutex<PeerAccess>,
    pub inputs: mpsc::Sender<Input>,
    /// The bytes of peer messages that are being verified or await the driver. It bounds the duration of a cycle.
    pub input_budget: Arc<Semaphore>,
    pub workers: Arc<Workers>,
    pub link_delay: Duration,
    pub link_time_per_byte: Option<Duration>,
    pub is_isolated: AtomicBool,
    pub trace_interval: Option<std::num::NonZeroU32>,
}

impl Network {
    pub fn is_isolated(&self) -> bool {
        self.is_isolated.load(Ordering::Relaxed)
    }

    pub async fn send_input(&self, input: Input) {
        // The queue closes only when the process is exiting.
        let _ = self.inputs.send(input).await;
    }

    pub async fn accept_peer(self: Arc<Self>, stream: TcpStream, slot: ConnectionSlot) -> anyhow::Result<()> {
        anyhow::ensure!(!self.is_isolated(), "the node is isolated");
        slot.run_until_evicted(async { self.offer_connection(self.transport.accept(stream).await?).await }).await
    }

    /// `retry_delay` prolongs the interval of the repeated TCP attempts. Without one, only the kernel repeats them.
    pub async fn dial_peer(self: Arc<Self>, peer: NodeId, address: String, retry_delay: Option<Duration>) {
        let mut transport = self.transport.clone();
        transport.connect_retry_interval += retry_delay.unwrap_or(transport.handshake_timeout);
        let dial = async { self.offer_connection(transport.connect(&*address, peer).await?).await };
        let result = dial.await.inspect_err(|error| tracing::debug!(%peer, ?address, %error, "cannot connect to peer"));
        let is_unreachable =
            result.is_err_and(|error| error.downcast_ref().is_some_and(TransportError::is_unreachable));
        self.send_input(Input::DialEnded { peer, is_unreachable }).await;
    }

    async fn offer_connection(&self, mut connection: Connection) -> anyhow::Result<()> {
        connection.writer.set_delivery_timeout(DELIVERY_TIMEOUT)?;
        let Connection { remote_id, reader, writer } = &mut connection;
        let (own_grant, host_address, trunk) = {
            let access = self.access.lock().unwrap();
            let grant = access.grant.clone().filter(|_| access.peers.binary_search(remote_id).is_ok());
            (
                grant.context("the remote node has no channel, or this process has no grant")?,
                access.host_address,
                access.trunk.clone(),
            )
        };
        // Only the connection's task can slow a link down.
        let host_address = host_address.filter(|_| self.link_delay.is_zero() && self.link_time_per_byte.is_none());
        let own_route = host_address.map(|address| HostRoute { address, route_id: rand::random::<u64>() >> 1, trunk });
        reader.set_max_message_bytes(MAX_GREETING_BYTES);
        let exchange = async {
            writer.send_value(&(own_grant, &own_route)).await?;
            let (grant, route) = reader.receive_value().await?;
            let is_assigned_by_peer = *remote_id < self.transport.keyring.node_id();
            anyhow::Ok((grant, route, if is_assigned_by_peer { Some(reader.receive_value().await?) } else { None }))
        };
        let (grant, route, generation) = time::timeout(self.transport.handshake_timeout, exchange).await??;
        reader.set_max_message_bytes(MAX_MESSAGE_BYTES);
        self.send_input(Input::PeerConnected(Box::new(Candidate {
            connection,
            grant,
            generation,
            host_routes: [own_route, route],
        })))
        .await;
        Ok(())
    }

    /// Shows a superseded process the `newer_grant`, and waits for it to disconnect.
    pub async fn refuse_peer(self: Arc<Self>, mut candidate: Box<Candidate>, newer_grant: Box<Signed<NodeGrant>>) {
        let Connection { reader, writer, .. } = &mut candidate.connection;
        if candidate.generation.is_none() {
            writer.enqueue_value(&Generation { process_nonce: rand::random(), connection_id: 0 });
        }
        let refusal = async {
            if writer.send_value(&PeerMessage::Superseded(newer_grant)).await.is_ok() {
                // Closing a socket with unread data resets the connection, which can discard the message.
                while reader.receive().await.is_ok() {}
            }
        };
        _ = time::timeout(self.transport.handshake_timeout, refusal).await;
    }

    /// Runs until the socket fails or the peer sends a malformed message.
    pub async fn serve_peer(
        self: Arc<Self>,
        mut candidate: Box<Candidate>,
        connection_id: u64,
        outbox: Arc<Outbox<Option<QueuedMessage>>>,
    ) {
        let Connection { remote_id: peer, ref mut reader, ref mut writer } = candidate.connection;
        let Err(error) = tokio::select! {
            biased;
            result = self.send_messages(writer, &outbox) => result,
            result = self.receive_messages(reader, peer, connection_id) => result,
        };
        drop(candidate);
        self.send_input(Input::PeerDisconnected { peer, connection_id, error }).await;
    }

    async fn receive_messages(
        &self,
        reader: &mut MessageReader,
        peer: NodeId,
        connection_id: u64,
    ) -> anyhow::Result<Infallible> {
        let permits = Arc::new(Semaphore::new(MAX_QUEUED_READ_COUNT));
        let mut has_left_socket = false;
        while !has_left_socket {
            let read_permit = Arc::clone(&permits).acquire_owned().await?;
            let (mut next_bytes, mut byte_count, mut messages) =
                (Some(reader.receive().await?), 0, Vec::with_capacity(1));
            while let Some(bytes) = next_bytes {
                has_left_socket = bytes.is_empty();
                if has_left_socket {
                    break;
                }
                byte_count += bytes.len();
                messages.push(PeerMessage::decode(bytes)?);
                next_bytes = reader.try_receive()?;
            }
            let queued_at = Instant::now();
            let socket_wait = reader
                .get_socket()
                .map(|socket| measure_socket_wait(socket, &messages, self.trace_interval))
                .unwrap_or_default();
            let charged_bytes = byte_count.min(MIN_INPUT_BUDGET_BYTES) as u32;
            let _permits = Some([read_permit, Arc::clone(&self.input_budget).acquire_many_owned(charged_bytes).await?]);
            let messages =
                messages.into_iter().map(|message| self.codec.verify(peer, message)).collect::<Result<_, _>>()?;
            self.send_input(Input::PeerMessages { peer, connection_id, messages, queued_at, socket_wait, _permits })
                .await;
        }
        self.send_input(Input::PeerLeftSocket { peer, connection_id }).await;
        reader.receive().await?;
        anyhow::bail!("a message follows the empty last message")
    }

    async fn send_messages(
        &self,
        writer: &mut MessageWriter,
        outbox: &Outbox<Option<QueuedMessage>>,
    ) -> anyhow::Result<Infallible> {
        loop {
            writer.flush().await?;
            for output in outbox.take_messages().await {
                let Some((queued_at, mut message)) = output else {
                    writer.enqueue(&[]);
                    continue;
                };
                if !self.link_delay.is_zero() && queued_at.elapsed() < self.link_delay {
                    writer.flush().await?;
                    time::sleep_until(queued_at + self.link_delay).await;
                }
                if let Some(time_per_byte) = self.link_time_per_byte {
                    writer.flush().await?;
                    time::sleep(time_per_byte * borsh::object_length(&message)? as u32).await;
                }
                self.codec.sign(&mut message);
                writer.enqueue_value(&message);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use sablewire_proto::{
        HtlcId, Preimage, Scid,
        crypto::{Keyring, Keys},
    };

    use super::*;
    use crate::limits::MAX_INPUT_COUNT;

    /// Returns the remote end of a connection whose messages go to `inputs`.
    async fn connect_peer(inputs: mpsc::Sender<Input>) -> Connection {
        connect_peer_with_budget(inputs, Arc::new(Semaphore::new(MIN_INPUT_BUDGET_BYTES))).await
    }

    async fn connect_peer_with_budget(inputs: mpsc::Sender<Input>, input_budget: Arc<Semaphore>) -> Connection {
        let keyring = Arc::new(Keys::from_seed(&[1; 32]));
        let node_id = keyring.node_id();
        let transport = Transport::new(keyring.clone(), node_id, MAX_MESSAGE_BYTES);
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (peer_end, mut node_end) =
            tokio::join!(async { transport.connect(listener.local_addr().unwrap(), node_id).await.unwrap() }, async {
                transport.accept(listener.accept().await.unwrap().0).await.unwrap()
            },);
        let network = Network {
            transport,
            codec: MessageCodec::new(keyring, node_id),
            access: Mutex::default(),
            inputs,
            input_budget,
            workers: Arc::default(),
            link_delay: Duration::ZERO,
            link_time_per_byte: None,
            is_isolated: false.into(),
            trace_interval: None,
        };
        tokio::spawn(async move { network.receive_messages(&mut node_end.reader, node_id, 0).await });
        peer_end
    }

    #[tokio::test]
    async fn full_input_queue_blocks_the_sender_and_loses_no_message() {
        let (inputs, mut input_receiver) = mpsc::channel(MAX_INPUT_COUNT);
        while inputs.try_send(Input::DialEnded { peer: NodeId([0; 32]), is_unreachable: false }).is_ok() {}
        let (mut peer_end, mut sent_count) = (connect_peer(inputs).await, 0);
        // The node stops reading, so the socket fills.
        while time::timeout(Duration::from_millis(200), peer_end.writer.flush()).await.is_ok() {
            assert!(sent_count < 1 << 20, "the node keeps reading");
            for id in (sent_count..sent_count + 1000).map(HtlcId) {
                peer_end.writer.enqueue_value(&PeerMessage::Fulfill {
                    scid: Scid(1),
                    id,
                    opening: sablewire_proto::lock::Opening::plain(Preimage([0; 32])),
                    timing: None,
                });
            }
            sent_count += 1000;
            tokio::task::yield_now().await;
        }
        tokio::spawn(async move { peer_end.writer.flush().await });
        let mut received_count = 0;
        while let Some(input) = input_receiver.recv().await {
            if let Input::PeerMessages { messages, .. } = input {
                received_count += messages.len() as u64;
            }
        }
        assert_eq!(received_count, sent_count);
    }

    #[tokio::test]
    async fn socket_is_not_read_while_the_peer_has_its_share_of_the_input_queue() {
        let (inputs, mut input_receiver) = mpsc::channel(2 * MAX_QUEUED_READ_COUNT);
        let mut peer_end = connect_peer(inputs).await;
        let (ping, mut queued_inputs) = (PeerMessage::Ping { scid: Scid(1) }, Vec::new());
        for _ in 0..MAX_QUEUED_READ_COUNT {
            peer_end.writer.send_value(&ping).await.unwrap();
            queued_inputs.push(input_receiver.recv().await.unwrap());
        }
        peer_end.writer.send_value(&ping).await.unwrap();
        assert!(time::timeout(Duration::from_millis(100), input_receiver.recv()).await.is_err());
        queued_inputs.pop();
        assert!(matches!(input_receiver.recv().await, Some(Input::PeerMessages { .. })));
    }

    #[tokio::test]
    async fn messages_are_not_verified_while_the_input_budget_is_used() {
        let (inputs, mut input_receiver) = mpsc::channel(MAX_QUEUED_READ_COUNT);
        let input_budget = Arc::new(Semaphore::new(0));
        let mut peer_end = connect_peer_with_budget(inputs, Arc::clone(&input_budget)).await;
        peer_end.writer.send_value(&PeerMessage::Ping { scid: Scid(1) }).await.unwrap();
        assert!(time::timeout(Duration::from_millis(100), input_receiver.recv()).await.is_err());
        input_budget.add_permits(MIN_INPUT_BUDGET_BYTES);
        let input = input_receiver.recv().await.unwrap();
        assert!(input_budget.available_permits() < MIN_INPUT_BUDGET_BYTES);
        drop(input);
        assert_eq!(input_budget.available_permits(), MIN_INPUT_BUDGET_BYTES);
    }
}
