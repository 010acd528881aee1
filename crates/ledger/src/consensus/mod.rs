//! Ordering and durability of blocks through Raft. An unreplicated ledger is a cluster of one.

mod calls;
mod disk;
mod election;
mod fence;
pub mod fuzz;
mod identity;
mod image;
mod log_store;
mod network;
mod pipeline;
mod recovery;
mod state_machine;

use std::{
    collections::BTreeSet,
    io::Cursor,
    sync::{Arc, OnceLock},
};

pub(crate) use election::ElectionTimer;
pub(crate) use fence::IncarnationFence;
pub(crate) use log_store::LogStore;
pub(crate) use network::{ReplicaNetwork, ReplicaServer, encode_relay_request};
use openraft::{EmptyNode, SnapshotPolicy};
pub(crate) use pipeline::{Leadership, Pipeline};
use serde::Serialize;
use serde_bytes::ByteBuf;
pub(crate) use state_machine::SharedService;
use state_machine::StateMachine;

use crate::{LedgerConfig, LedgerError, key_file};

openraft::declare_raft_types!(
    /// A log entry holds one or more encoded blocks. A replica's id is its index.
    pub(crate) TypeConfig: D = Arc<ByteBuf>, R = (), Node = EmptyNode,
);

pub(crate) type Raft = openraft::Raft<TypeConfig>;
/// Empty until the replica has caught up, so that it cannot vote or acknowledge entries before.
pub(crate) type RaftCell = Arc<OnceLock<Raft>>;
type Entry = openraft::Entry<TypeConfig>;
type LogId = openraft::LogId<u64>;
type Vote = openraft::Vote<u64>;
type SnapshotMeta = openraft::SnapshotMeta<u64, EmptyNode>;
type StorageResult<T> = Result<T, openraft::StorageError<u64>>;

/// Catches up with the other replicas and then joins the cluster. An unreplicated ledger has no `timer`.
pub(crate) async fn start_raft(
    config: &LedgerConfig,
    store: LogStore,
    service: SharedService,
    network: ReplicaNetwork,
    fence: &IncarnationFence,
    timer: Option<Arc<ElectionTimer>>,
) -> Result<Raft, LedgerError> {
    let mut raft_config = openraft::Config {
        // The sequencer triggers a snapshot when the WAL asks for one.
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: 128,
        // One call is in flight for each follower, so it must hold the blocks of a round trip. The log store bounds its bytes.
        max_payload_entries: 1024,
        snapshot_max_chunk_size: 1 << 20,
        install_snapshot_timeout: network::RPC_TIMEOUT.as_millis() as u64,
        heartbeat_interval: 50,
        enable_heartbeat: false,
        enable_elect: timer.is_none(),
        ..openraft::Config::default()
    };
    // Evaluated before the catch-up, during which a replica that shares the key file can create the first log.
    let genesis_permission = key_file::ensure_key_unused(config);
    if let Some(replication) = &config.replication {
        let timeout_ms = u64::from(replication.election_timeout_ms);
        // With its timers off, `openraft` uses the minimum as the timeout of a vote, and the maximum as the leader's lease.
        raft_config.election_timeout_min = timeout_ms - 1;
        raft_config.election_timeout_max = timeout_ms;
        recovery::catch_up(&store, &network, fence, config).await?;
    }
    if store.get_status().last_log_id.is_none() {
        genesis_permission?;
    }
    let start = async {
        let state_machine = StateMachine::restore(store.clone(), service)?;
        let peers: Vec<_> = network.clients().cloned().collect();
        let mut raft_config = raft_config.validate()?;
        if timer.is_some() {
            // Now only the timeout of an append. If it were below the election timeout, as `validate` requires for the
            // sake of the timers, a slower quorum would commit nothing at all.
            raft_config.heartbeat_interval = network::RPC_TIMEOUT.as_millis() as u64;
        }
        let raft = Raft::new(config.replica_index(), Arc::new(raft_config), network, store, state_machine).await?;
        if !raft.is_initialized().await? {
            raft.initialize((0..config.replica_count()).collect::<BTreeSet<_>>()).await?;
        }
        key_file::mark_key_used(config);
        if let Some(timer) = timer {
            for peer in &peers {
                tokio::spawn(peer.clone().maintain_connections());
            }
            tokio::spawn(timer.run(raft.clone(), peers));
        }
        anyhow::Ok(raft)
    };
    Ok(start.await?)
}

/// Encodes a value that contains `openraft` types, which implement `serde` only.
fn encode_postcard(value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, Vec::new()).expect("serialization into a Vec cannot fail")
}
