//! The node's session with the ledger: heartbeats, its channels, the graph, and transactions that await a receipt.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use rand::Rng;
use sablewire_proto::{
    Preimage, Scid, Side, Timestamp,
    graph::{GraphNode, GraphUpdate},
    ledger::{
        Account, ChannelRecord, ChannelStatus, Heartbeat, LedgerEvent, LedgerRequest, Operation, Receipt, Transaction,
    },
    proof::Signed,
};
use sablewire_routing::{Graph, Router};

use crate::{
    Alert, Output, Switch,
    clock::TickClock,
    htlc::IncomingState,
    link::{CloseProgress, LinkInfo},
    registry::{Query, Subject},
    timers::{Deadline, Timer},
};

/// The delay before a rejected registration or close is submitted again. It doubles with each rejection.
const RESUBMIT_DELAY_MS: u64 = 50;
const MAX_RESUBMIT_DOUBLING_COUNT: u32 = 5;
/// The tick estimate can lag by a heartbeat's round trip. After a longer one than this, the node asks again at once.
const MAX_HEARTBEAT_DELAY_TICKS: u64 = 4;

pub(crate) struct Submission {
    operation: Operation,
    subjects: Vec<Subject>,
    rejection_count: u32,
}

pub(crate) struct LedgerSession {
    pub clock: TickClock,
    pub account: Account,
    pub claims: Vec<(Preimage, Subject)>,
    pub due_queries: BTreeSet<Deadline>,
    pub queries: BTreeMap<u64, Query>,
    /// When the first heartbeat of the current connection arrived.
    pub ready_since: Option<Timestamp>,
    is_connected: bool,
    is_heartbeat_pending: bool,
    /// Only the first of consecutive slow heartbeats is repeated, which spares an overloaded ledger.
    was_heartbeat_slow: bool,
    next_heartbeat_at: Timestamp,
    fresh_until: Timestamp,
    graph_version: u64,
    next_request_id: u64,
    submissions: BTreeMap<u64, Submission>,
}

impl Submission {
    pub fn new(operation: Operation, subjects: Vec<Subject>) -> Self {
        Self { operation, subjects, rejection_count: 0 }
    }
}

impl LedgerSession {
    pub fn new(graph_version: u64) -> Self {
        Self {
            clock: TickClock::new(),
            account: Account::default(),
            claims: Vec::new(),
            due_queries: BTreeSet::new(),
            queries: BTreeMap::new(),
            ready_since: None,
            is_connected: false,
            is_heartbeat_pending: false,
            was_heartbeat_slow: false,
            next_heartbeat_at: Timestamp(0),
            fresh_until: Timestamp(0),
            graph_version,
            next_request_id: 0,
            submissions: BTreeMap::new(),
        }
    }

    /// The ledger is connected and has sent a heartbeat on this connection.
    pub fn is_ready(&self) -> bool {
        self.ready_since.is_some()
    }

    /// The channel states are from the last half dispute window, so there is time to answer any close since then.
    pub fn is_fresh(&self, now: Timestamp) -> bool {
        now < self.fresh_until
    }

    pub fn allocate_request_id(&mut self) -> u64 {
        self.next_request_id += 1;
        self.next_request_id
    }

    pub fn is_submitting(&self, is_match: impl Fn(&Operation) -> bool) -> bool {
        self.submissions.values().any(|submission| is_match(&submission.operation))
    }
}

impl Switch {
    /// Reports a connection that is authenticated as the ledger's. It replaces any earlier one.
    pub fn handle_ledger_connected(&mut self) {
        self.handle_ledger_disconnected();
        self.ledger.is_connected = true;
        self.outbox.push_immediate(Output::Ledger(LedgerRequest::Subscribe { node_id: self.node_id }));
        self.request_heartbeat();
        for nonce in self.ledger.submissions.keys().copied().collect::<Vec<_>>() {
            self.send_transaction(nonce);
        }
    }

    pub fn handle_ledger_disconnected(&mut self) {
        (self.ledger.is_connected, self.ledger.is_heartbeat_pending, self.ledger.ready_since) = (false, false, None);
        // Ticks stop while the ledger is down.
        self.ledger.clock.set_running(self.now, false);
        self.requeue_queries();
    }

    pub fn handle_ledger_event(&mut self, event: LedgerEvent) {
        match event {
            LedgerEvent::Channels(records) => records.into_iter().for_each(|record| self.handle_channel_record(record)),
            LedgerEvent::Heartbeat(heartbeat) => self.handle_heartbeat(heartbeat),
            LedgerEvent::Receipt { nonce, receipt } => self.handle_receipt(nonce, receipt),
            LedgerEvent::Registry(answer) => self.handle_registry_answer(answer),
            LedgerEvent::FinalState(answer) => self.handle_final_state(answer),
            LedgerEvent::GraphSnapshot(snapshot) => {
                self.ledger.graph_version = snapshot.version;
                self.router = Router::new(Arc::new(Graph::from_snapshot(&snapshot)));
            }
            LedgerEvent::GraphUpdates { version, updates } => {
                self.ledger.graph_version = version;
                updates.into_iter().for_each(|update| self.router.graph.apply_update(update));
            }
        }
    }

    /// Asks the ledger for the tick, the account and the graph changes now, unless a request is pending.
    pub fn request_heartbeat(&mut self) {
        if self.ledger.is_connected && !std::mem::replace(&mut self.ledger.is_heartbeat_pending, true) {
            let request = LedgerRequest::Heartbeat { sent_at: self.now, graph_version: self.ledger.graph_version };
            self.outbox.push_immediate(Output::Ledger(request));
        }
    }

    fn handle_heartbeat(&mut self, heartbeat: Heartbeat) {
        // An unrequested heartbeat has an unknown age, so it only shows that the clock needs correcting.
        let Some(requested_at) = heartbeat.requested_at else { return self.request_heartbeat() };
        let (ledger, now) = (&mut self.ledger, self.now);
        let was_synced = ledger.is_ready() && ledger.is_fresh(now);
        ledger.clock.tick_ms = heartbeat.tick_ms.max(1);
        ledger.clock.observe_tick(heartbeat.tick, requested_at, now);
        ledger.clock.set_running(now, heartbeat.is_ticking);
        let dispute_window_ms = ledger.clock.to_ms(heartbeat.dispute_window_ticks);
        ledger.fresh_until = requested_at.add_ms(dispute_window_ms / 2);
        (ledger.account, ledger.is_heartbeat_pending) = (heartbeat.account, false);
        ledger.ready_since.get_or_insert(now);

        // The jitter spreads the heartbeats of nodes that started together.
        let interval_ms = self.config.heartbeat_interval_ms.min(dispute_window_ms / 8);
        self.timers.by_time.remove(&(ledger.next_heartbeat_at, Timer::Heartbeat));
        ledger.next_heartbeat_at = requested_at.add_ms(self.rng.random_range(interval_ms * 3 / 4..=interval_ms));
        let is_slow = now.ms_since(requested_at) > ledger.clock.to_ms(MAX_HEARTBEAT_DELAY_TICKS);
        if !std::mem::replace(&mut ledger.was_heartbeat_slow, is_slow) && is_slow {
            ledger.next_heartbeat_at = now;
        }
        self.timers.by_time.insert((ledger.next_heartbeat_at, Timer::Heartbeat));

        self.state.forwarded_onions = self.state.forwarded_onions.split_off(&(heartbeat.tick, [0; 16]));
        self.payment_queue.resume_waiting();
        if !was_synced {
            self.announce_node();
            for scid in self.state.links.keys().copied().collect::<Vec<_>>() {
                self.start_session(scid);
                // The clock was stopped or unset, so registrations may be due earlier than planned.
                for key in self.state.list_incoming_keys(scid) {
                    if matches!(self.state.link(scid).incoming[&key.id].state, IncomingState::Fulfilled(_)) {
                        self.schedule_registration(key);
                    }
                }
            }
        }
    }

    fn announce_node(&mut self) {
        let announcement = GraphNode {
            node_id: self.node_id,
            onion_key: self.keyring.onion_key(),
            alias: self.identity.alias.clone(),
            address: self.identity.address.clone(),
        };
        if self.router.graph.find_node(&self.node_id).as_ref() != Some(&announcement) {
            self.submit_once(Operation::AnnounceNode(announcement));
        }
    }

    fn handle_channel_record(&mut self, record: ChannelRecord) {
        let scid = record.scid;
        let Some(side) = Side::BOTH.into_iter().find(|side| record.nodes[side.index()] == self.node_id) else { return };
        self.router.graph.apply_update(match record.status {
            ChannelStatus::Open => GraphUpdate::UpsertChannel(record.to_graph_channel()),
            _ => GraphUpdate::RemoveChannel(scid),
        });
        let published_policy = record.policies[side.index()];
        match self.state.links.get(&scid) {
            Some(link) if link.info.record == record => {}
            Some(link) => {
                let is_freezing = !link.is_frozen() && record.status != ChannelStatus::Open;
                if is_freezing {
                    self.detect_forgotten_close(scid, record.status);
                }
                if let (true, ChannelStatus::Closing { reason, .. }) = (is_freezing, record.status) {
                    self.force_close(scid, reason);
                }
                let info = self.state.link_info_mut(scid);
                info.record = record;
                // A stale disk has an old policy, and the ledger the current one.
                if let Some(policy) =
                    published_policy.filter(|policy| info.is_policy_published || *policy == info.policy)
                {
                    (info.policy, info.is_policy_published) = (policy, true);
                }
                if self.state.link(scid).is_closed() {
                    self.freeze_link(scid);
                    self.match_htlcs();
                    self.request_heartbeat();
                }
            }
            None => {
                self.state.set_link_info(LinkInfo {
                    record,
                    side,
                    policy: published_policy.unwrap_or(self.config.default_policy),
                    is_policy_published: published_policy.is_some(),
                    previous_policy: None,
                    close: CloseProgress::NotStarted,
                    expected_payout: None,
                    has_late_proof: false,
                    rebuilt_at: None,
                    may_be_stale: false,
                    peak_usage: Default::default(),
                });
                self.register_link(scid);
                self.detect_forgotten_close(scid, self.state.link(scid).info.record.status);
                // The graph has the peer's address.
                self.request_heartbeat();
            }
        }
        self.publish_policy(scid);
        self.submit_evidence(scid);
        self.request_final_state(scid);
        self.start_session(scid);
    }

    pub(crate) fn publish_policy(&mut self, scid: Scid) {
        let link = self.state.link(scid);
        // One update at a time, so that an older policy cannot be applied after a newer one.
        let is_update =
            |operation: &Operation| matches!(operation, Operation::UpdatePolicy { scid: other, .. } if *other == scid);
        if !link.info.is_policy_published && !link.is_frozen() && !self.ledger.is_submitting(is_update) {
            self.submit_operation(Operation::UpdatePolicy { scid, policy: link.info.policy }, Vec::new());
        }
    }

    fn submit_once(&mut self, operation: Operation) {
        if !self.ledger.is_submitting(|other| *other == operation) {
            self.submit_operation(operation, Vec::new());
        }
    }

    /// Submits `operation` after this cycle's record, and again on each connection until its receipt arrives.
    pub(crate) fn submit_operation(&mut self, operation: Operation, subjects: Vec<Subject>) -> u64 {
        let nonce = self.rng.random();
        self.ledger.submissions.insert(nonce, Submission::new(operation, subjects));
        self.send_transaction(nonce);
        nonce
    }

    pub(crate) fn send_transaction(&mut self, nonce: u64) {
        let Some(submission) = self.ledger.submissions.get(&nonce) else { return };
        if !self.is_needed(&submission.operation) {
            self.ledger.submissions.remove(&nonce);
        } else if self.ledger.is_connected {
            let transaction = Transaction { author: self.node_id, nonce, operation: submission.operation.clone() };
            let transaction = Signed::new(transaction, &*self.keyring, &self.identity.network_id);
            self.outbox.push_durable(Output::Ledger(LedgerRequest::Submit(Box::new(transaction))));
        }
    }

    fn handle_receipt(&mut self, nonce: u64, receipt: Receipt) {
        let Some(submission) = self.ledger.submissions.remove(&nonce) else { return };
        // The transaction changed the account.
        self.request_heartbeat();
        match (&submission.operation, receipt) {
            (Operation::OpenChannel { .. }, receipt) => self.outbox.push_durable(Output::Receipt { nonce, receipt }),
            (_, Receipt::Registered(registrations)) => self.handle_registrations(submission.subjects, registrations),
            (_, Receipt::Rejected(reason)) => self.retry_submission(submission, reason),
            (Operation::ForceClose { scid, evidence, .. }, _) => {
                let channel = &self.state.link(*scid).channel;
                let is_outdated =
                    evidence[channel.side.index()].proof.header.body != channel.outgoing.proof.header.body;
                self.state.link_info_mut(*scid).has_late_proof = is_outdated;
                if is_outdated {
                    self.submit_evidence(*scid);
                }
            }
            (&Operation::UpdatePolicy { scid, policy }, _) => {
                let info = self.state.link_info_mut(scid);
                info.is_policy_published = info.policy == policy;
                self.publish_policy(scid);
            }
            _ => {}
        }
    }

    fn is_needed(&self, operation: &Operation) -> bool {
        match operation {
            Operation::ForceClose { scid, .. } => self.is_evidence_due(*scid),
            Operation::UpdatePolicy { scid, .. } => !self.state.link(*scid).is_frozen(),
            Operation::CooperativeClose { agreement, .. } => !self.state.link(agreement.scid).is_frozen(),
            _ => true,
        }
    }

    fn retry_submission(&mut self, mut submission: Submission, reason: String) {
        if submission.rejection_count == 0 && self.is_needed(&submission.operation) {
            let transaction = describe_operation(&submission.operation);
            self.outbox.push_immediate(Output::Alert(Alert::TransactionRejected { transaction, reason }));
        }
        let delay_ms = RESUBMIT_DELAY_MS << submission.rejection_count.min(MAX_RESUBMIT_DOUBLING_COUNT);
        submission.rejection_count += 1;
        self.submit_later(submission, delay_ms);
    }

    pub(crate) fn submit_later(&mut self, submission: Submission, delay_ms: u64) {
        let nonce = self.rng.random();
        self.ledger.submissions.insert(nonce, submission);
        self.timers.by_time.insert((self.now.add_ms(delay_ms), Timer::Resubmit { nonce }));
    }
}

fn describe_operation(operation: &Operation) -> String {
    match operation {
        Operation::AnnounceNode(_) => "announce_node".into(),
        Operation::OpenChannel { peer, .. } => format!("open_channel with peer {peer}"),
        Operation::UpdatePolicy { scid, .. } => format!("update_policy of channel {scid}"),
        Operation::CooperativeClose { agreement, .. } => format!("cooperative_close of channel {}", agreement.scid),
        Operation::ForceClose { scid, .. } => format!("force_close of channel {scid}"),
        Operation::RegisterPreimages(claims) => format!("register_preimages with {} claims", claims.len()),
    }
}
