//! Heartbeats, and elections with a pre-vote. They replace the timers of `openraft`, which still decides every vote,
//! so nothing here affects safety. See journal/ledger-replication.md.

use std::{
    convert::Infallible,
    sync::{Arc, Mutex},
    time::Duration,
};

use openraft::error::Fatal;
use serde::{Deserialize, Serialize};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep, timeout},
};

use super::{
    LogId, LogStore, Raft,
    network::{ReplicaClient, ReplicaRequest},
};

const HEARTBEATS_PER_TIMEOUT: u32 = 6;
/// In election timeouts: how long a leader continues to send without an acknowledgement from a majority.
const SUSPENSION_TIMEOUT_FACTOR: u32 = 3;

/// Orders replicas by their logs. The index breaks ties, so that two replicas never support each other.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Candidacy {
    last_log_id: Option<LogId>,
    replica_index: u64,
}

pub(crate) struct ElectionTimer {
    replica_index: u64,
    timeout: Duration,
    store: LogStore,
    /// Since this replica last was the leader, heard from one, or granted a vote.
    silence: Mutex<Silence>,
}

/// The time without a leader in which this replica could have heard one. A sync or a lack of CPU time stalls Raft's thread,
/// often on several replicas at once, and the leader's messages then wait in the sockets.
struct Silence {
    duration: Duration,
    updated_at: Instant,
}

impl Silence {
    fn new(now: Instant) -> Self {
        Self { duration: Duration::ZERO, updated_at: now }
    }

    /// A longer time than `max_step` since the last call counts as `max_step`.
    fn advance_time(&mut self, now: Instant, max_step: Duration) -> Duration {
        self.duration += now.duration_since(std::mem::replace(&mut self.updated_at, now)).min(max_step);
        self.duration
    }
}

impl ElectionTimer {
    pub fn new(replica_index: u64, timeout: Duration, store: LogStore) -> Arc<Self> {
        Arc::new(Self { replica_index, timeout, store, silence: Mutex::new(Silence::new(Instant::now())) })
    }

    pub(super) fn record_contact(&self) {
        *self.silence.lock().unwrap() = Silence::new(Instant::now());
    }

    /// Answers a pre-vote, which changes no state. A replica that returns from an outage thus cannot depose a leader.
    pub(super) fn supports_candidacy(&self, candidacy: Candidacy) -> bool {
        self.has_expired() && candidacy > self.get_candidacy()
    }

    fn has_expired(&self) -> bool {
        // `run` calls this once in each interval.
        let max_step = 2 * self.timeout / HEARTBEATS_PER_TIMEOUT;
        self.silence.lock().unwrap().advance_time(Instant::now(), max_step) > self.timeout
    }

    fn get_candidacy(&self) -> Candidacy {
        Candidacy { last_log_id: self.store.get_status().last_log_id, replica_index: self.replica_index }
    }

    /// Returns once `raft` has stopped.
    pub(super) async fn run(self: Arc<Self>, raft: Raft, peers: Vec<ReplicaClient>) -> Result<Infallible, Fatal<u64>> {
        let mut resumed_at = Instant::now();
        loop {
            if raft.with_raft_state(|state| state.server_state.is_leader()).await? {
                let quorum_age_ms = raft.metrics().borrow().millis_since_quorum_ack;
                let quorum_age = quorum_age_ms.map_or(Duration::MAX, Duration::from_millis);
                self.record_contact();
                if quorum_age.min(resumed_at.elapsed()) > self.timeout * SUSPENSION_TIMEOUT_FACTOR {
                    self.suspend_leadership(&raft, &peers).await;
                    resumed_at = Instant::now();
                    continue;
                }
                raft.trigger().heartbeat().await?;
            } else if self.has_expired()
                && timeout(self.timeout, self.collect_pre_votes(&peers)).await == Ok(true)
                && self.has_expired()
            {
                raft.trigger().elect().await?;
                // An election that neither side wins is repeated after a random time.
                let retry_delay = self.timeout.mul_f64(rand::random_range(0.5..1.0));
                let _ = raft.wait(Some(retry_delay)).current_leader(self.replica_index, "election").await;
                resumed_at = Instant::now();
                continue;
            }
            sleep(self.timeout / HEARTBEATS_PER_TIMEOUT).await;
        }
    }

    /// Sends no Raft message until a majority is reachable or this replica is deposed. `openraft` has no way to step
    /// down, and the followers that still hear this leader would support no candidate.
    async fn suspend_leadership(&self, raft: &Raft, peers: &[ReplicaClient]) {
        let retry_interval = self.timeout / HEARTBEATS_PER_TIMEOUT;
        let probe_peer = |peer: ReplicaClient| async move {
            while !peer.call(ReplicaRequest::HasJoined).await.unwrap_or(false) {
                sleep(retry_interval).await;
            }
        };
        let mut probes: JoinSet<_> = peers.iter().cloned().map(probe_peer).collect();
        let wait_for_majority = async {
            for _ in 0..peers.len() / 2 {
                probes.join_next().await;
            }
        };
        let waiter = raft.wait(None);
        peers.iter().for_each(|peer| peer.set_suspended(true));
        tokio::select! {
            () = wait_for_majority => {}
            _ = waiter.metrics(|metrics| !metrics.state.is_leader(), "the end of the leadership") => {}
        }
        peers.iter().for_each(|peer| peer.set_suspended(false));
    }

    /// Returns true once a majority supports this replica, and false if a leader makes contact first.
    async fn collect_pre_votes(self: &Arc<Self>, peers: &[ReplicaClient]) -> bool {
        let mut requests: JoinSet<_> = peers.iter().map(|peer| self.clone().request_pre_vote(peer.clone())).collect();
        for _ in 0..peers.len() / 2 {
            if !matches!(requests.join_next().await, Some(Ok(true))) {
                return false;
            }
        }
        true
    }

    async fn request_pre_vote(self: Arc<Self>, peer: ReplicaClient) -> bool {
        while self.has_expired() {
            if peer.call(ReplicaRequest::PreVote(self.get_candidacy())).await.unwrap_or(false) {
                return true;
            }
            sleep(self.timeout / HEARTBEATS_PER_TIMEOUT).await;
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stall_of_the_replica_itself_counts_as_one_step_of_silence() {
        let (start_time, max_step) = (Instant::now(), Duration::from_millis(100));
        let mut silence = Silence::new(start_time);
        let durations_ms = [50, 5050, 5100, 5200]
            .map(|time_ms| silence.advance_time(start_time + Duration::from_millis(time_ms), max_step).as_millis());
        assert_eq!(durations_ms, [50, 150, 200, 300]);
    }
}
