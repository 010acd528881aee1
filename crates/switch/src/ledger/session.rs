//! The connection to the ledger: its phases, and the heartbeats that renew the lease and keep the channels usable.

use std::mem::replace;

use rand::Rng;
use sablewire_api::LedgerTerms;
use sablewire_proto::{
    Msat,
    ledger::{Account, Acquisition, Heartbeat, LedgerRequest},
};

use super::graph::GraphProgress;
use crate::runtime::{Context, Deadline, NodeTime, Output, Task};

/// The tick estimate can lag by a heartbeat's round trip. After a longer one than this, the node asks again at once.
const MAX_HEARTBEAT_DELAY_TICKS: u64 = 4;
/// A heartbeat is recent for this long, or for four heartbeat intervals if that is longer.
pub(crate) const MAX_HEARTBEAT_AGE_TICKS: u64 = 1008;
/// The node uses this much of its lease, because its clock may be slower than the ledger's.
const USABLE_LEASE_PERCENT: u64 = 90;
/// A smaller difference between the two clocks is an error of reading them.
const MIN_CLOCK_STEP_MS: u64 = 100;
const WATCH_DURATION_MS: u64 = 300_000;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Disconnected,
    Acquiring,
    Subscribed,
    /// A heartbeat has arrived on this connection.
    Ready {
        since: NodeTime,
    },
}

pub(crate) struct LedgerSession {
    phase: Phase,
    account: Account,
    fee_debt: Msat,
    terms: Option<LedgerTerms>,
    registration_fee: Msat,
    is_heartbeat_pending: bool,
    /// A claim has had no effect since the last heartbeat.
    may_be_silent: bool,
    /// Only the first of consecutive slow heartbeats is repeated, which spares an overloaded ledger.
    was_heartbeat_slow: bool,
    has_seen_clock_step: bool,
    /// While the node watches the list of absent nodes, the time of its last payment.
    last_payment_time: Option<NodeTime>,
    fresh_until: NodeTime,
    pub graph: GraphProgress,
}

impl LedgerSession {
    pub fn new(graph_version: u64) -> Self {
        Self {
            phase: Phase::Disconnected,
            account: Account::default(),
            fee_debt: Msat::ZERO,
            terms: None,
            registration_fee: Msat::ZERO,
            is_heartbeat_pending: false,
            may_be_silent: false,
            was_heartbeat_slow: false,
            has_seen_clock_step: false,
            last_payment_time: None,
            fresh_until: NodeTime(0),
            graph: GraphProgress::new(graph_version),
        }
    }

    pub fn account(&self) -> Account {
        self.account
    }

    pub fn terms(&self) -> Option<LedgerTerms> {
        self.terms
    }

    pub fn transaction_fee(&self) -> Msat {
        self.terms.map_or(Msat::ZERO, |terms| terms.transaction_fee_msat)
    }

    /// Returns the fees with which any two overdue forwards pay for their registration, and with which one does alone.
    pub fn compute_claim_costs(&self) -> [Msat; 2] {
        [2, 1].map(|count| self.registration_fee().saturating_add(Msat(self.transaction_fee().0.div_ceil(count))))
    }

    pub fn registration_fee(&self) -> Msat {
        self.registration_fee
    }

    pub fn fee_debt(&self) -> Msat {
        self.fee_debt
    }

    pub fn is_subscribed(&self) -> bool {
        matches!(self.phase, Phase::Subscribed | Phase::Ready { .. })
    }

    pub fn ready_since(&self) -> Option<NodeTime> {
        if let Phase::Ready { since } = self.phase { Some(since) } else { None }
    }

    pub fn is_ready(&self) -> bool {
        self.ready_since().is_some()
    }

    /// A claim can be expected to arrive.
    pub fn is_answering(&self) -> bool {
        self.is_ready() && !self.may_be_silent
    }

    /// Reports that a claim has had no effect. The session is not answering until the next heartbeat.
    pub fn suspect_silence(&mut self, context: &mut Context) {
        self.may_be_silent = true;
        self.request_heartbeat(context);
    }

    /// The channel states are at most half a dispute window old, so there is time to answer any close since then.
    pub fn has_recent_heartbeat(&self, now: NodeTime) -> bool {
        now < self.fresh_until
    }

    pub fn is_connected(&self) -> bool {
        self.phase != Phase::Disconnected
    }

    pub fn query_granted_instance(&mut self, context: &mut Context) {
        self.phase = Phase::Acquiring;
        context.outbox.push_immediate(Output::Ledger(LedgerRequest::QueryGrantedInstance));
    }

    pub fn acquire_node(&mut self, context: &mut Context, acquisition: Acquisition) {
        self.phase = Phase::Acquiring;
        context.outbox.push_durable(Output::Ledger(LedgerRequest::AcquireNode(Box::new(acquisition))));
    }

    pub fn subscribe(&mut self, context: &mut Context, late_settle_count: u64) {
        self.phase = Phase::Subscribed;
        let request = LedgerRequest::Subscribe { node_id: context.node_id, late_settle_count };
        context.outbox.push_immediate(Output::Ledger(request));
        if self.last_payment_time.is_some() {
            self.send_watch_request(context);
        }
        self.request_heartbeat(context);
    }

    /// Makes the heartbeats of the next `WATCH_DURATION_MS` bring the list of absent nodes, which only a sender needs.
    pub fn watch_absences(&mut self, context: &mut Context) {
        if self.last_payment_time.replace(context.now()).is_none() {
            self.send_watch_request(context);
        }
    }

    /// Returns whether the node has just stopped watching that list. Call it at a heartbeat, when no change is in transit.
    pub fn end_idle_watch(&mut self, context: &mut Context) -> bool {
        let has_ended = self.last_payment_time.take_if(|time| context.now().ms_since(*time) > WATCH_DURATION_MS);
        has_ended.inspect(|_| self.send_watch_request(context)).is_some()
    }

    fn send_watch_request(&self, context: &mut Context) {
        if self.is_subscribed() {
            let request = LedgerRequest::WatchAbsences { is_enabled: self.last_payment_time.is_some() };
            context.outbox.push_immediate(Output::Ledger(request));
        }
    }

    pub fn handle_disconnected(&mut self, context: &mut Context) {
        if self.is_ready() {
            context.ticks.handle_disconnected(context.now());
        }
        (self.phase, self.is_heartbeat_pending) = (Phase::Disconnected, false);
        context.outbox.discard_ledger_requests();
    }

    /// Counts a forward step of the wall clock as elapsed time. A virtual machine that was paused sees nothing else.
    /// Returns whether `step_ms` is at least `MIN_CLOCK_STEP_MS`.
    pub fn handle_clock_step(&mut self, context: &mut Context, step_ms: u64) -> bool {
        if step_ms >= MIN_CLOCK_STEP_MS {
            self.has_seen_clock_step = true;
            context.ticks.record_clock_step(step_ms);
            self.age_heartbeat(context, step_ms);
            self.request_heartbeat(context);
        }
        step_ms >= MIN_CLOCK_STEP_MS
    }

    /// The process may have been resumed from a snapshot.
    pub fn has_seen_clock_step(&self) -> bool {
        self.has_seen_clock_step
    }

    /// Shortens what the last heartbeat has permitted by `duration_ms`.
    pub fn age_heartbeat(&mut self, context: &mut Context, duration_ms: u64) {
        for NodeTime(end) in [&mut self.fresh_until, &mut context.lease_end] {
            *end = end.saturating_sub(duration_ms);
        }
    }

    /// Returns how much longer the last heartbeat stays recent.
    pub fn measure_freshness_ms(&self, now: NodeTime) -> u64 {
        self.fresh_until.ms_since(now)
    }

    /// Asks for the tick, the account and the graph changes, unless a request is pending.
    pub fn request_heartbeat(&mut self, context: &mut Context) {
        if self.is_subscribed() && !replace(&mut self.is_heartbeat_pending, true) {
            // The ledger only returns this value.
            let sent_at = sablewire_proto::Timestamp(context.now().0);
            let request = LedgerRequest::Heartbeat { sent_at, graph_version: self.graph.version };
            context.outbox.push_immediate(Output::Ledger(request));
        }
    }

    /// Handles the answer to a request from `requested_at`.
    pub fn handle_heartbeat(&mut self, context: &mut Context, heartbeat: Heartbeat, requested_at: NodeTime) {
        let now = context.now();
        context.ticks.observe_heartbeat(&heartbeat, requested_at, now);
        let max_age_ms = (context.ticks.to_ms(MAX_HEARTBEAT_AGE_TICKS).max(4 * context.config.heartbeat_interval_ms))
            .min(context.ticks.to_ms(heartbeat.dispute_window_ticks) / 2);
        self.fresh_until = requested_at.add_ms(max_age_ms);
        let Heartbeat { tick_ms, dispute_window_ticks, transaction_fee: transaction_fee_msat, .. } = heartbeat;
        self.terms = Some(LedgerTerms { tick_ms, dispute_window_ticks, transaction_fee_msat });
        self.registration_fee = heartbeat.registration_fee;
        context.lease_end = requested_at.add_ms(heartbeat.lease_ms * USABLE_LEASE_PERCENT / 100);
        (self.account, self.fee_debt, self.is_heartbeat_pending) = (heartbeat.account, heartbeat.fee_debt, false);
        self.may_be_silent = false;
        self.phase = Phase::Ready { since: self.ready_since().unwrap_or(now) };

        // The jitter spreads the heartbeats of nodes that started together.
        let interval_ms = context.config.heartbeat_interval_ms.min(max_age_ms / 4);
        let next_time = requested_at.add_ms(context.rng.random_range(interval_ms * 3 / 4..=interval_ms));
        let is_slow = now.ms_since(requested_at) > context.ticks.to_ms(MAX_HEARTBEAT_DELAY_TICKS);
        let is_repeated = !replace(&mut self.was_heartbeat_slow, is_slow) && is_slow;
        context.waits.schedule(Task::Heartbeat, Deadline::Time(if is_repeated { now } else { next_time }));
    }
}
