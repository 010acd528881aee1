//! Holds the clock after an outage of the ledger, so that a node can submit its claims again before they expire.

use std::collections::BTreeSet;

use sablewire_proto::{Msat, NodeId};

use crate::LedgerState;

/// The longest wait for a node that does not return.
pub const MAX_RECONNECTION_WAIT_MS: u64 = 5000;
/// From a node's heartbeat request to the arrival of the claims that it submits on the answer.
const RESUBMISSION_TIME_MS: u64 = 500;
/// Several round trips between regions. While handshakes are queued, nodes return far more often.
const MAX_RETURN_INTERVAL_MS: u64 = 1500;

#[derive(Clone, Default)]
pub(crate) struct ReconnectionWait {
    absent_node_ids: BTreeSet<NodeId>,
    now_ms: u64,
    end_time_ms: u64,
    returned_count: usize,
    last_return_ms: u64,
}

impl ReconnectionWait {
    pub fn set_time(&mut self, now_ms: u64) {
        self.now_ms = now_ms;
    }

    /// Awaits every node that has run and has an unclosed channel. No other node can have an HTLC to claim.
    pub fn start(&mut self, state: &LedgerState) {
        let channel_ends = state.accounts.iter().filter(|(_, account)| account.credit_limit > Msat::ZERO);
        self.absent_node_ids =
            channel_ends.map(|(node_id, _)| *node_id).filter(|node_id| state.get_grant(node_id).is_some()).collect();
        self.returned_count = 0;
        let must_wait = state.is_ticking && !self.absent_node_ids.is_empty();
        self.end_time_ms = if must_wait { self.now_ms + MAX_RECONNECTION_WAIT_MS } else { 0 };
    }

    /// Call it for each heartbeat request of the process that owns `node_id`.
    pub fn record_heartbeat(&mut self, node_id: &NodeId) {
        if !self.absent_node_ids.remove(node_id) {
            return;
        }
        (self.returned_count, self.last_return_ms) = (self.returned_count + 1, self.now_ms);
        if self.absent_node_ids.is_empty() {
            self.end_time_ms = self.end_time_ms.min(self.now_ms + RESUBMISSION_TIME_MS);
        }
    }

    /// Most nodes are back, and the others have stopped returning.
    pub fn have_returns_ended(&self) -> bool {
        self.returned_count > self.absent_node_ids.len() && self.now_ms >= self.last_return_ms + MAX_RETURN_INTERVAL_MS
    }

    pub fn count_absent_nodes(&self) -> usize {
        self.absent_node_ids.len()
    }

    pub fn is_active(&self) -> bool {
        self.now_ms < self.end_time_ms
    }
}
