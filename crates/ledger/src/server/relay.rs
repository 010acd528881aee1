//! A follower's relay for the nodes that cannot reach the leader. Each session has its own connection to the leader's
//! replication address, and the leader treats it as any other.

use std::{convert::Infallible, sync::Arc};

use anyhow::{Context, bail};
use sablewire_proto::NodeId;
use sablewire_transport::{Connection, ConnectionSlot, MessageReader, MessageWriter, Transport};
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::timeout,
};

use super::{SharedHints, session::Timeouts};
use crate::consensus::{IncarnationFence, encode_relay_request};

/// The leader runs these handshakes on its consensus thread.
const MAX_HANDSHAKE_COUNT: usize = 16;
/// Each session can hold a hub's channel records in this replica's memory.
const MAX_UNPROTECTED_SESSION_COUNT: usize = 16;

pub(super) struct SessionRelay {
    transport: Transport,
    replica_addresses: Vec<String>,
    fence: Arc<IncarnationFence>,
    hints: Arc<SharedHints>,
    handshake_permits: Semaphore,
    unprotected_permits: Semaphore,
}

/// A session that the leader has accepted.
pub(super) struct RelayedSession<'a> {
    leader: Connection,
    leader_index: u64,
    hints: &'a SharedHints,
    /// Counts the descriptor of `leader`.
    _slot: ConnectionSlot,
    _permit: Option<SemaphorePermit<'a>>,
}

impl SessionRelay {
    pub fn new(
        transport: Transport,
        replica_addresses: Vec<String>,
        fence: Arc<IncarnationFence>,
        hints: Arc<SharedHints>,
    ) -> Self {
        let [handshake_permits, unprotected_permits] =
            [MAX_HANDSHAKE_COUNT, MAX_UNPROTECTED_SESSION_COUNT].map(Semaphore::new);
        Self { transport, replica_addresses, fence, hints, handshake_permits, unprotected_permits }
    }

    /// `is_protected` tells whether the connection of `node_id` is exempt from eviction.
    pub async fn open_session(&self, node_id: NodeId, is_protected: bool) -> anyhow::Result<RelayedSession<'_>> {
        let permit = if is_protected { None } else { Some(self.unprotected_permits.acquire().await?) };
        let _handshake_permit = self.handshake_permits.acquire().await?;
        let leader_index = (*self.hints.remote_leader_index.borrow()).context("this replica knows no leader")?;
        let slot = self.hints.connections.acquire_slot().await;
        // An eviction of the node's connection frees both slots.
        slot.protect_from_eviction();
        let address = &self.replica_addresses[leader_index as usize];
        let mut leader = self.transport.connect(address, self.transport.network_id).await?;
        leader.writer.send(&encode_relay_request(&self.fence, leader_index, node_id)).await?;
        leader.reader.receive_value::<u64>().await?;
        Ok(RelayedSession { leader, leader_index, hints: &self.hints, _slot: slot, _permit: permit })
    }
}

impl RelayedSession<'_> {
    /// Accepts the session of `client`, and copies its messages until either end fails or the leader changes.
    pub async fn serve_client(mut self, mut client: Connection, timeouts: Timeouts) -> anyhow::Result<Infallible> {
        timeout(timeouts.write, client.writer.send_value(&self.hints.replica_index)).await??;
        let mut leader_receiver = self.hints.remote_leader_index.subscribe();
        let leader_index = Some(self.leader_index);
        let leader_change = async { leader_receiver.wait_for(|index| *index != leader_index).await.map(drop) };
        tokio::select! {
            result = copy_messages(&mut client.reader, &mut self.leader.writer, timeouts) => result,
            result = copy_messages(&mut self.leader.reader, &mut client.writer, timeouts) => result,
            _ = leader_change => bail!("replica {} is no longer the leader", self.leader_index),
        }
    }
}

async fn copy_messages(
    reader: &mut MessageReader,
    writer: &mut MessageWriter,
    timeouts: Timeouts,
) -> anyhow::Result<Infallible> {
    loop {
        let message = timeout(timeouts.idle, reader.receive()).await??;
        timeout(timeouts.write, writer.send(message)).await??;
    }
}
