//! Carries the results of each component to the others.
//!
//! An HTLC enters in `peer`, is passed on in `forward`, and is signed in `commit`. `incoming` and `outgoing` carry out
//! what the resolver decides about its two ends.

mod cancellations;
mod claims;
mod close;
mod close_request;
mod commands;
mod commit;
mod forward;
mod incoming;
mod invoice_times;
mod late_settles;
mod ledger;
mod ledger_loss;
mod legs;
mod lost_detachments;
mod lost_keys;
mod lost_sources;
mod notices;
mod orphans;
mod outgoing;
mod own_settles;
mod ownership;
mod payout;
mod peer;
mod rebuild;
mod refund_requests;
mod restored_onions;
mod results;
mod stalled_connections;
mod takeover;
mod views;
mod wallet;

use std::{collections::BTreeMap, sync::Arc};

pub use commit::{Commit, Snapshot};
pub use ownership::{ConnectError, ExitReason};
use rand::Rng;
pub use results::ArchiveId;
use sablewire_archive::Directory;
use sablewire_proto::{
    HtlcId, InstanceId, NodeId, Scid, Tick, crypto::Keyring, onion::OnionPacket, wire::RefundRequest,
};
use sablewire_routing::{Graph, Router};

use crate::{
    carriers::CarrierTable,
    circuit::{HtlcKey, HtlcRef, TagKeys},
    clock::{Clock, NodeTime, Time},
    codec::MessageCodec,
    config::{Identity, SwitchConfig},
    context::Context,
    entropy::{Entropy, SecretGenerator},
    ledger::{LedgerSession, Submissions},
    link::LinkPhase,
    recovery::DiskState,
    resolver::RegistryQueries,
    storage::{RecoveryError, State},
    tick_clock::TickClock,
    waits::Task,
};

/// What a switch needs besides its stored state.
#[derive(Clone)]
pub struct Environment {
    pub identity: Identity,
    pub config: SwitchConfig,
    pub keyring: Arc<dyn Keyring>,
    /// The initial graph, which may be empty. The ledger supplies what is newer.
    pub graph: Arc<Graph>,
    /// Holds the finished invoices and payments.
    pub result_directory: Arc<dyn Directory>,
    pub entropy: Entropy,
    /// The last process that wrote this disk has provably ended, so the ledger need not wait for its lease.
    pub has_predecessor_ended: bool,
    /// The last process on this machine, if it has provably ended. It may have had another disk.
    pub ended_instance_id: Option<InstanceId>,
}

pub struct Switch {
    context: Context,
    state: State,
    router: Router,
    ledger: LedgerSession,
    submissions: Submissions,
    registry: RegistryQueries,
    carriers: CarrierTable,
    /// Of the plain locks that a lost period has paid as a sender.
    own_registrations: ledger::Registrations,
    /// When the payer of each detached incoming HTLC said that it will not pay.
    notice_times: BTreeMap<HtlcKey, NodeTime>,
    /// The HTLCs from a lost period in the last query of each payee.
    lost_detachments: BTreeMap<Scid, Vec<HtlcId>>,
    /// What the peer of each unverified channel has sent for its next `Reestablish`.
    peer_onions: BTreeMap<Scid, BTreeMap<HtlcId, OnionPacket>>,
    refund_requests: BTreeMap<Scid, Box<RefundRequest>>,
    source_lists: BTreeMap<Scid, lost_sources::SourceList>,
    /// The HTLC of a reservation from before the start has expired by then.
    reservation_deadline: Option<Tick>,
    /// Until then, a process that this one has superseded may use the channels whose peers do not know it.
    predecessor_deadline: Option<NodeTime>,
    /// The time of this process's first grant.
    granted_at: Option<NodeTime>,
    is_grant_time_stored: bool,
    /// The forwards that wait for a peer's first session. `None` except shortly after a takeover.
    takeover_forwards: Option<Vec<HtlcKey>>,
    connection_stalls: BTreeMap<NodeId, stalled_connections::ConnectionStall>,
    exit_reason: Option<ExitReason>,
    /// When the changes on which no message depends are written.
    commit_deadline: Option<NodeTime>,
}

impl Switch {
    /// Restores a switch from its newest snapshot, if it has one, and the records after it. Without either, it learns
    /// its channels from the ledger. The first commit stores `disk_state`.
    pub fn recover(
        environment: Environment,
        time: Time,
        disk_state: DiskState,
        snapshot: Option<&[u8]>,
        records: impl IntoIterator<Item = impl AsRef<[u8]>>,
    ) -> Result<Self, RecoveryError> {
        let Environment {
            identity,
            config,
            keyring,
            graph,
            result_directory,
            entropy,
            has_predecessor_ended,
            ended_instance_id,
        } = environment;
        let mut context = Context {
            node_id: keyring.node_id(),
            tag_keys: TagKeys::new(&keyring.circuit_key()),
            rng: SecretGenerator::new(entropy),
            lease_end: NodeTime(0),
            clock: Clock::new(time, None),
            ticks: TickClock::new(),
            outbox: Default::default(),
            waits: Default::default(),
            is_disk_verified: false,
            may_lack_reservations: true,
            identity,
            config,
            keyring,
        };
        let (mut state, stored_time) =
            State::load(&mut context, &result_directory, has_predecessor_ended, snapshot, records)?;
        context.clock = Clock::new(time, stored_time);
        context.clock.stored_record_time.0 = results::compute_record_bounds(&state).created_at_ms;
        state.apply_settings(&context, state.tick_ms());
        // The memory may have been copied from a process that still runs.
        let (disk_state, has_predecessor_ended, ended_instance_id) = if state.recovery.follows_rollback() {
            (DiskState::Stale, false, None)
        } else {
            (disk_state, has_predecessor_ended, ended_instance_id)
        };
        state.ownership.start_instance(InstanceId(context.rng.random()), has_predecessor_ended, ended_instance_id);
        state.invoices.resume_holds(&mut context);
        state.payments.resume_payments();
        context.waits.wake(Task::Keepalive);
        for link in state.links.iter().filter(|link| link.info().phase != LinkPhase::PaidOut) {
            state.recovery.add_channel(link.scid());
        }
        let mut switch = Self {
            ledger: LedgerSession::new(graph.version()),
            router: Router::new(graph),
            submissions: Submissions::default(),
            registry: RegistryQueries::default(),
            carriers: CarrierTable::default(),
            own_registrations: Default::default(),
            notice_times: BTreeMap::new(),
            lost_detachments: BTreeMap::new(),
            peer_onions: BTreeMap::new(),
            refund_requests: BTreeMap::new(),
            source_lists: BTreeMap::new(),
            reservation_deadline: None,
            predecessor_deadline: None,
            granted_at: None,
            is_grant_time_stored: false,
            takeover_forwards: None,
            connection_stalls: BTreeMap::new(),
            exit_reason: None,
            commit_deadline: Some(context.now()),
            context,
            state,
        };
        switch.apply_disk_state(disk_state);
        switch.wake_all_links();
        Ok(switch)
    }

    /// Encodes the whole state. Call it directly after a commit that returned a record, or a forced one.
    pub fn encode_snapshot(&self) -> Vec<u8> {
        self.state.encode_snapshot(self.context.now())
    }

    pub fn codec(&self) -> MessageCodec {
        MessageCodec::new(self.context.keyring.clone(), self.context.identity.network_id)
    }

    /// Reexamines a link and its HTLCs after its session, its phase or its sync state has changed.
    fn wake_link(&mut self, scid: Scid) {
        self.context.waits.wake(Task::Link(scid));
        self.context.waits.wake(Task::QueryDetached(scid));
        self.state.circuits.list_htlcs(scid).for_each(|htlc| self.context.waits.wake(Task::Htlc(htlc)));
        self.wake_own_settles(scid);
    }

    fn wake_all_links(&mut self) {
        self.state.links.list_scids().into_iter().for_each(|scid| self.wake_link(scid));
    }

    fn run_ready_tasks(&mut self) {
        while let Some(task) = self.context.waits.pop_ready() {
            let Self { context, state, .. } = self;
            match task {
                Task::Htlc(HtlcRef::Incoming(key)) => self.advance_incoming(key, None),
                Task::Htlc(HtlcRef::Outgoing(key)) => self.advance_outgoing(key),
                Task::OwnSettle(key) => self.advance_own_settle(key),
                Task::Link(scid) => self.advance_link(scid),
                Task::Ping(scid) => state.links.get_mut(scid).ping_peer(context),
                Task::Keepalive => {
                    state.links.ping_idle_peers(context);
                    self.redial_stalled_peers()
                }
                Task::Invoice { index } => self.end_hold(index),
                Task::Payment { index } => self.advance_payment(index),
                Task::Heartbeat => self.ledger.request_heartbeat(context),
                Task::QueryDetached(scid) => self.query_detached_htlcs(scid),
                Task::Submission { nonce } => self.submissions.send_transaction(context, nonce),
                Task::EndTakeoverGrace => self.end_takeover_grace(),
                Task::FinishRecovery => self.finish_recovery(),
            }
        }
    }
}
