//! The connection to the ledger: which process runs the node, and the heartbeats that keep its channels usable.

use std::mem::replace;

use rand::Rng;
use sablewire_proto::{
    InstanceId, Msat,
    ledger::{Account, Heartbeat, LedgerRequest, Ownership},
};

use crate::{
    clock::NodeTime,
    context::Context,
    outbox::Output,
    waits::{Deadline, Task},
};

/// The tick estimate can lag by a heartbeat's round trip. After a longer one than this, the node asks again at once.
const MAX_HEARTBEAT_DELAY_TICKS: u64 = 4;
/// How long another process that is connected as this node has to show that it runs.
const CHALLENGE_TIMEOUT_MS: u64 = 3000;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Disconnected,
    Acquiring,
    Subscribed,
    /// A heartbeat has arrived on this connection.
    Ready {
        since: NodeTime,
    },
    /// Another process runs this node. The phase is final.
    Refused,
}

pub(crate) struct LedgerSession {
    phase: Phase,
    instance_id: InstanceId,
    has_owned_node: bool,
    account: Account,
    fee_debt: Msat,
    is_heartbeat_pending: bool,
    /// Only the first of consecutive slow heartbeats is repeated, which spares an overloaded ledger.
    was_heartbeat_slow: bool,
    fresh_until: NodeTime,
    graph_version: u64,
}

impl LedgerSession {
    pub fn new(instance_id: InstanceId, graph_version: u64) -> Self {
        Self {
            phase: Phase::Disconnected,
            instance_id,
            has_owned_node: false,
            account: Account::default(),
            fee_debt: Msat::ZERO,
            is_heartbeat_pending: false,
            was_heartbeat_slow: false,
            fresh_until: NodeTime(0),
            graph_version,
        }
    }

    pub fn instance_id(&self) -> InstanceId {
        self.instance_id
    }

    pub fn account(&self) -> Account {
        self.account
    }

    pub fn fee_debt(&self) -> Msat {
        self.fee_debt
    }

    /// The ledger has let this process run the node, and has not given it to another.
    pub fn is_owner(&self) -> bool {
        self.has_owned_node && !self.is_refused()
    }

    pub fn is_subscribed(&self) -> bool {
        matches!(self.phase, Phase::Subscribed | Phase::Ready { .. })
    }

    pub fn is_refused(&self) -> bool {
        self.phase == Phase::Refused
    }

    pub fn ready_since(&self) -> Option<NodeTime> {
        if let Phase::Ready { since } = self.phase { Some(since) } else { None }
    }

    pub fn is_ready(&self) -> bool {
        self.ready_since().is_some()
    }

    /// The channel states are from the last half dispute window, so there is time to answer any close since then.
    pub fn has_recent_heartbeat(&self, now: NodeTime) -> bool {
        now < self.fresh_until
    }

    pub fn set_graph_version(&mut self, graph_version: u64) {
        self.graph_version = graph_version;
    }

    pub fn handle_connected(&mut self, context: &mut Context) {
        if self.phase == Phase::Disconnected {
            self.phase = Phase::Acquiring;
            self.acquire_node(context, false);
        }
    }

    pub fn handle_disconnected(&mut self, context: &mut Context) {
        if !self.is_refused() {
            (self.phase, self.is_heartbeat_pending) = (Phase::Disconnected, false);
        }
        context.outbox.discard_ledger_requests();
        context.waits.cancel(Task::ForceAcquisition);
        // Ticks stop while the ledger is down.
        context.ticks.set_running(context.now(), false);
    }

    pub fn acquire_node(&self, context: &mut Context, is_forced: bool) {
        if self.phase == Phase::Acquiring {
            let request = LedgerRequest::AcquireNode { instance_id: self.instance_id, is_forced };
            context.outbox.push_durable(Output::Ledger(request));
        }
    }

    pub fn handle_ownership(&mut self, context: &mut Context, ownership: Ownership) {
        match ownership {
            Ownership::Granted { .. } if self.phase == Phase::Acquiring => {
                (self.phase, self.has_owned_node) = (Phase::Subscribed, true);
                context.outbox.push_immediate(Output::Ledger(LedgerRequest::Subscribe { node_id: context.node_id }));
                self.request_heartbeat(context);
            }
            Ownership::Granted { .. } => {}
            Ownership::Contested => context.schedule_after(Task::ForceAcquisition, CHALLENGE_TIMEOUT_MS),
            Ownership::Refused => (self.phase, self.fresh_until) = (Phase::Refused, NodeTime(0)),
        }
    }

    /// Asks for the tick, the account and the graph changes, unless a request is pending.
    pub fn request_heartbeat(&mut self, context: &mut Context) {
        if self.is_subscribed() && !replace(&mut self.is_heartbeat_pending, true) {
            // The ledger only returns this value.
            let sent_at = sablewire_proto::Timestamp(context.now().0);
            let request = LedgerRequest::Heartbeat { sent_at, graph_version: self.graph_version };
            context.outbox.push_immediate(Output::Ledger(request));
        }
    }

    /// Handles the answer to a request from `requested_at`.
    pub fn handle_heartbeat(&mut self, context: &mut Context, heartbeat: Heartbeat, requested_at: NodeTime) {
        let now = context.now();
        context.ticks.tick_ms = heartbeat.tick_ms.max(1);
        context.ticks.observe_tick(heartbeat.tick, requested_at, now);
        context.ticks.set_running(now, heartbeat.is_ticking);
        let dispute_window_ms = context.ticks.to_ms(heartbeat.dispute_window_ticks);
        self.fresh_until = requested_at.add_ms(dispute_window_ms / 2);
        (self.account, self.fee_debt, self.is_heartbeat_pending) = (heartbeat.account, heartbeat.fee_debt, false);
        self.phase = Phase::Ready { since: self.ready_since().unwrap_or(now) };

        // The jitter spreads the heartbeats of nodes that started together.
        let interval_ms = context.config.heartbeat_interval_ms.min(dispute_window_ms / 8);
        let next_time = requested_at.add_ms(context.rng.random_range(interval_ms * 3 / 4..=interval_ms));
        let is_slow = now.ms_since(requested_at) > context.ticks.to_ms(MAX_HEARTBEAT_DELAY_TICKS);
        let is_repeated = !replace(&mut self.was_heartbeat_slow, is_slow) && is_slow;
        context.waits.schedule(Task::Heartbeat, Deadline::Time(if is_repeated { now } else { next_time }));
    }
}
