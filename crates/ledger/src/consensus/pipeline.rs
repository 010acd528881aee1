//! The commits and confirmations of one leadership, of which many are in flight. See journal/ledger-sequencer.md.

use std::{collections::VecDeque, convert::Infallible, sync::Arc, time::Duration};

use anyhow::{Context, ensure};
use openraft::error::{CheckIsLeaderError, RaftError};
use sablewire_ledger_core::Block;
use sablewire_proto::encode;
use tokio::{
    sync::{mpsc, watch},
    task::JoinSet,
    time::{Instant, sleep, timeout},
};

use super::{LogStore, Raft};

const RETRY_INTERVAL: Duration = Duration::from_millis(10);
const MAX_MERGED_STEP_COUNT: usize = 1024;

/// The Raft term in which this replica leads.
#[derive(Clone)]
pub(crate) struct Leadership {
    raft: Raft,
    store: LogStore,
    term: u64,
    quorum_timeout: Duration,
}

#[derive(Clone, Copy, Default)]
struct Progress {
    completed_count: u64,
    reset_count: u64,
}

/// The sequencer's end, for any thread. A *step* commits a block, or only confirms the leadership. Steps are numbered from 1.
///
/// Once a step is complete, its block and all earlier ones are durable, and no other leader had committed a block when it
/// started. A deposed leader therefore answers no request that was sent after its successor's first block.
pub(crate) struct Pipeline {
    /// Empty for a confirmation.
    step_sender: mpsc::UnboundedSender<Vec<u8>>,
    progress_receiver: watch::Receiver<Progress>,
    progress: Progress,
    /// Of the incomplete steps.
    start_times: VecDeque<Instant>,
}

impl Leadership {
    pub fn new(raft: Raft, store: LogStore, quorum_timeout: Duration) -> Self {
        Self { term: store.get_term(), raft, store, quorum_timeout }
    }

    /// Proves with a quorum, and without trusting a clock, that no other leader had committed a block before this call.
    pub async fn confirm(&self) -> anyhow::Result<()> {
        let confirm = async {
            loop {
                match self.raft.get_read_log_id().await {
                    Err(RaftError::APIError(CheckIsLeaderError::QuorumNotEnough(_))) => sleep(RETRY_INTERVAL).await,
                    result => return result,
                }
            }
        };
        timeout(self.quorum_timeout, confirm).await??;
        self.check_term()
    }

    /// Fails even if this replica leads again, because another leader may have rejected a transaction of its mempool.
    pub fn check_term(&self) -> anyhow::Result<()> {
        let term = self.store.get_term();
        ensure!(term == self.term, "term {term} has replaced term {}", self.term);
        Ok(())
    }

    /// Returns once `block` is durable on a quorum, and queued for the committed state.
    pub async fn commit_block(&self, block: &Block) -> anyhow::Result<()> {
        self.append_blocks(encode(block)).await?.await
    }

    /// Fixes the position of the encoded blocks in the log, and returns the wait for their commit.
    async fn append_blocks(&self, bytes: Vec<u8>) -> anyhow::Result<impl Future<Output = anyhow::Result<()>> + use<>> {
        self.check_term()?;
        let (response, term) =
            (timeout(self.quorum_timeout, self.raft.client_write_ff(Arc::new(bytes.into())).await?), self.term);
        Ok(async move {
            let log_id = response.await???.log_id;
            ensure!(log_id.leader_id.term == term, "entry {log_id} is not of term {term}");
            Ok(())
        })
    }

    /// Also returns the task that executes the steps, which must run on the thread of Raft. It ends at the first failure.
    pub fn open_pipeline(&self) -> (Pipeline, impl Future<Output = anyhow::Result<Infallible>>) {
        let progress = Progress { completed_count: 0, reset_count: self.store.get_reset_count() };
        let ((step_sender, step_receiver), progress_sender) = (mpsc::unbounded_channel(), watch::Sender::new(progress));
        let pipeline = Pipeline {
            step_sender,
            progress_receiver: progress_sender.subscribe(),
            progress,
            start_times: VecDeque::new(),
        };
        (pipeline, self.execute_steps(step_receiver, progress_sender))
    }

    async fn execute_steps(
        &self,
        mut step_receiver: mpsc::UnboundedReceiver<Vec<u8>>,
        progress_sender: watch::Sender<Progress>,
    ) -> anyhow::Result<Infallible> {
        // The last step of each task, and whether the task has ended.
        let (mut tasks, mut task_states) = (JoinSet::new(), VecDeque::new());
        let (mut steps, mut step_count) = (Vec::new(), 0);
        loop {
            tokio::select! {
                biased;
                Some(result) = tasks.join_next() => {
                    let last_step: u64 = result.context("a step has failed")??;
                    let index = task_states.partition_point(|(step, _)| *step < last_step);
                    task_states[index] = (last_step, true);
                    while let Some(&(completed_count, true)) = task_states.front() {
                        task_states.pop_front();
                        progress_sender.send_replace(Progress { completed_count, reset_count: self.store.get_reset_count() });
                    }
                }
                // The steps that have arrived during a write share the next one, so a slow disk causes no backlog.
                count @ 1.. = step_receiver.recv_many(&mut steps, MAX_MERGED_STEP_COUNT) => {
                    step_count += count as u64;
                    task_states.push_back((step_count, false));
                    let (bytes, last_step) = (std::mem::take(&mut steps).concat(), step_count);
                    if bytes.is_empty() {
                        let leadership = self.clone();
                        tasks.spawn(async move { leadership.confirm().await.map(|()| last_step) });
                    } else {
                        let commit = self.append_blocks(bytes).await?;
                        tasks.spawn(async move { commit.await.map(|()| last_step) });
                    }
                }
                // The sequencer has stopped, and reports why.
                else => std::future::pending().await,
            }
        }
    }
}

impl Pipeline {
    /// Returns the number of the next step that starts.
    pub fn get_next_step(&self) -> u64 {
        self.progress.completed_count + self.start_times.len() as u64 + 1
    }

    /// Returns when the oldest and the newest incomplete step have started.
    pub fn get_start_times(&self) -> Option<[Instant; 2]> {
        Some([*self.start_times.front()?, *self.start_times.back()?])
    }

    /// Returns the log store's value, without waiting for its lock.
    pub fn get_reset_count(&self) -> u64 {
        self.progress.reset_count
    }

    pub fn start_step(&mut self, block: Option<&Block>) {
        self.start_times.push_back(Instant::now());
        // `poll_completed_count` reports a failure.
        let _ = self.step_sender.send(block.map(encode).unwrap_or_default());
    }

    /// Fails once no further step will complete.
    pub fn poll_completed_count(&mut self) -> anyhow::Result<u64> {
        self.progress_receiver.has_changed().context("the leadership has ended")?;
        let progress = *self.progress_receiver.borrow_and_update();
        self.start_times.drain(..(progress.completed_count - self.progress.completed_count) as usize);
        self.progress = progress;
        Ok(progress.completed_count)
    }

    /// Returns once [`Self::poll_completed_count`] has a new result. Cancel-safe.
    pub async fn wait_for_progress(&mut self) {
        let _ = self.progress_receiver.changed().await;
    }
}
