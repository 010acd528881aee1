//! Orders the requests of clients and the blocks, whenever this replica is the leader.
//!
//! The [`Leader`] has its own thread and its own copy of the state, to which it applies a block when it proposes it. It waits
//! for no disk, replica or signature. Instead, each output waits until the state that it shows is known to be committed.

mod admin;
mod fair_queue;
mod leader;
mod outputs;
mod requests;

use std::{convert::Infallible, sync::Arc, time::Duration};

use sablewire_ledger_client::protocol::{AdminRequest, CheckpointStatement};
use sablewire_ledger_core::{Block, ConnectionId, LedgerService, RelayId};
use sablewire_proto::{NodeId, Scid, crypto::Keyring, ledger::LedgerRequest, proof::Signed};
use tokio::{
    sync::{Mutex, mpsc, oneshot},
    task::spawn_blocking,
    time::sleep,
};

use self::leader::{Leader, LeaderContext, RollbackError};
pub(super) use self::outputs::EventSender;
#[cfg(test)]
pub(super) use self::outputs::Outputs;
use super::SharedHints;
use crate::{
    LedgerConfig,
    consensus::{Leadership, LogStore, Raft, SharedService},
};

/// In election timeouts. Clients move to a successor by themselves, so a slow quorum need not disconnect them early.
const QUORUM_TIMEOUT_FACTOR: u32 = 5;
const POLL_INTERVAL: Duration = Duration::from_millis(10);

pub(super) enum Input {
    /// `is_funded_sender` receives whether `node_id` has a balance or an unclosed channel.
    Open {
        connection_id: ConnectionId,
        node_id: NodeId,
        relay_id: Option<RelayId>,
        event_sender: EventSender,
        is_funded_sender: oneshot::Sender<bool>,
    },
    /// `done_sender` fires once the connection may send its next batch, which can precede the answers.
    Requests {
        connection_id: ConnectionId,
        requests: Vec<LedgerRequest>,
        done_sender: oneshot::Sender<()>,
    },
    /// `is_accepted_sender` receives whether the session may continue.
    Checkpoint {
        statement: Signed<CheckpointStatement>,
        /// The client's process has not received `statement` itself.
        is_stored: bool,
        is_accepted_sender: oneshot::Sender<bool>,
    },
    Close(ConnectionId),
    Admin {
        request: AdminRequest,
        response_sender: oneshot::Sender<Vec<u8>>,
    },
}

pub(super) struct Sequencer {
    raft: Raft,
    service: SharedService,
    context: LeaderContext,
    /// How long the leader waits for a quorum before it disconnects its clients.
    quorum_timeout: Duration,
}

impl Sequencer {
    pub fn new(
        config: &LedgerConfig,
        raft: Raft,
        store: LogStore,
        service: SharedService,
        hints: Arc<SharedHints>,
        keyring: Arc<dyn Keyring>,
    ) -> Self {
        let tick_interval = Duration::from_millis(config.parameters.tick_ms);
        Self {
            raft,
            service,
            context: LeaderContext { store, hints, keyring, tick_interval },
            quorum_timeout: config.election_timeout().map_or(Duration::MAX, |timeout| timeout * QUORUM_TIMEOUT_FACTOR),
        }
    }

    /// Must run on the thread of Raft. Returns only on a fatal error.
    pub async fn run(self, input_receiver: mpsc::Receiver<Input>) -> anyhow::Result<()> {
        let LeaderContext { store, hints, .. } = &self.context;
        let input_receiver = Arc::new(Mutex::new(input_receiver));
        loop {
            let is_leader = self.raft.with_raft_state(|state| state.server_state.is_leader()).await?;
            let leader_index = store.get_leader_index().filter(|index| !is_leader && *index != hints.replica_index);
            hints.remote_leader_index.send_if_modified(|index| std::mem::replace(index, leader_index) != leader_index);
            if is_leader {
                let Err(error) = self.serve_as_leader(&input_receiver).await;
                if let Some(rollback) = error.downcast_ref::<RollbackError>() {
                    store.mark_rolled_back(rollback.reset_count)?;
                    return Err(error);
                }
                if hints.is_leader.send_replace(false) {
                    tracing::warn!(%error, "lost the quorum or the leadership; disconnecting all clients");
                }
            }
            // Dropping an input closes its connection. The lock is free once the leader's thread has ended.
            let mut inputs = input_receiver.lock().await;
            while inputs.try_recv().is_ok() {}
            drop(inputs);
            self.compact_log().await?;
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn serve_as_leader(&self, input_receiver: &Arc<Mutex<mpsc::Receiver<Input>>>) -> anyhow::Result<Infallible> {
        let LeaderContext { store, hints, keyring, .. } = &self.context;
        let leadership = Leadership::new(self.raft.clone(), store.clone(), self.quorum_timeout);
        leadership.confirm().await?;
        // A ledger opens fewer than one channel per millisecond on average.
        let last_reserved_scid = Scid(store.get_reset_count());
        // A restarted leader keeps its term but not its commit index, which this empty block establishes again.
        leadership
            .commit_block(&Block { new_epoch_id: Some(rand::random()), last_reserved_scid, ..Block::default() })
            .await?;
        let service = LedgerService::new(self.service.copy_state().await?, keyring.clone());
        tracing::info!(tick = service.state().tick().0, "serving as the leader");

        let (pipeline, execute_steps) = leadership.open_pipeline();
        let (context, mut input_receiver) = (self.context.clone(), input_receiver.clone().lock_owned().await);
        // The leader ends once `execute_steps` is dropped, and the runtime's shutdown waits for it.
        let leader = spawn_blocking(move || Leader::run(context, service, pipeline, &mut input_receiver));
        hints.is_leader.send_replace(true);
        let watch_log = async {
            loop {
                sleep(POLL_INTERVAL).await;
                leadership.check_term()?;
                self.compact_log().await?;
            }
        };
        let Err(error) = tokio::select! {
            biased;
            result = leader => result?,
            result = execute_steps => result,
            result = watch_log => result,
        };
        if let Some(rollback) = error.downcast_ref::<RollbackError>() {
            // A deposed leader lacks the checkpoints of its successor, and another replica may have accepted the loss.
            leadership.confirm().await?;
            anyhow::ensure!(
                rollback.reset_count >= store.get_reset_count(),
                "the operator has accepted a loss of blocks"
            );
        }
        Err(error)
    }

    async fn compact_log(&self) -> anyhow::Result<()> {
        if self.context.store.should_snapshot() {
            self.raft.trigger().snapshot().await?;
        }
        Ok(())
    }
}
