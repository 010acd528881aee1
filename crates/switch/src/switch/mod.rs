//! Carries the results of each component to the others.
//!
//! An HTLC enters in `peer`, is passed on in `forward`, and is signed in `commit`. `incoming` and `outgoing` carry out
//! what the resolver decides about its two ends.

mod close;
mod commands;
mod commit;
mod forward;
mod incoming;
mod ledger;
mod outgoing;
mod peer;
mod rebuild;
mod views;
mod wallet;

use std::sync::Arc;

pub use commit::Commit;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;
use sablewire_proto::{InstanceId, Scid, crypto::Keyring};
use sablewire_routing::{Graph, Router};

use crate::{
    circuit::HtlcRef,
    clock::{Clock, NodeTime, Time},
    codec::MessageCodec,
    config::{Identity, SwitchConfig},
    context::Context,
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
    /// Secret, and different at every start: preimages and onion keys are derived from it.
    pub entropy: [u8; 32],
}

pub struct Switch {
    context: Context,
    state: State,
    router: Router,
    ledger: LedgerSession,
    submissions: Submissions,
    registry: RegistryQueries,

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
        let Environment { identity, config, keyring, graph, entropy } = environment;
        let mut context = Context {
            node_id: keyring.node_id(),
            rng: ChaCha20Rng::from_seed(entropy),
            clock: Clock::new(time, None),
            ticks: TickClock::new(),
            outbox: Default::default(),
            waits: Default::default(),
            is_disk_verified: false,
            identity,
            config,
            keyring,
        };
        let (mut state, stored_time) = State::load(&mut context, snapshot, records)?;
        context.clock = Clock::new(time, stored_time);
        state.apply_settings(&context, state.tick_ms());
        state.invoices.resume_holds(&mut context);
        state.payments.resume_payments();
        context.waits.wake(Task::Keepalive);
        for link in state.links.iter().filter(|link| link.info().phase != LinkPhase::PaidOut) {
            state.recovery.add_channel(link.scid());
        }
        let mut switch = Self {
            ledger: LedgerSession::new(InstanceId(context.rng.random()), graph.version()),
            router: Router::new(graph),
            submissions: Submissions::default(),
            registry: RegistryQueries::default(),

            commit_deadline: Some(context.now()),
            context,
            state,
        };
        switch.apply_disk_state(disk_state);
        switch.state.links.list_scids().into_iter().for_each(|scid| switch.wake_link(scid));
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
        self.state.circuits.list_htlcs(scid).for_each(|htlc| self.context.waits.wake(Task::Htlc(htlc)));
    }

    fn run_ready_tasks(&mut self) {
        while let Some(task) = self.context.waits.pop_ready() {
            let Self { context, state, .. } = self;
            match task {
                Task::Htlc(HtlcRef::Incoming(key)) => self.advance_incoming(key, None),
                Task::Htlc(HtlcRef::Outgoing(key)) => self.advance_outgoing(key),
                Task::Link(scid) => self.advance_link(scid),
                Task::Ping(scid) => state.links.get_mut(scid).ping_peer(context),
                Task::Keepalive => state.links.ping_idle_peers(context),
                Task::Invoice { index } => self.end_hold(index),
                Task::Payment { index } => self.advance_payment(index),
                Task::Heartbeat => self.ledger.request_heartbeat(context),
                Task::ForceAcquisition => self.ledger.acquire_node(context, true),
                Task::Submission { nonce } => self.submissions.send_transaction(context, nonce),
                Task::FinishRecovery => self.finish_recovery(),
            }
        }
    }
}
