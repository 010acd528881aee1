//! The state of one node, and its start.

use std::{collections::BTreeMap, sync::Arc};

use rand::Rng;
use sablewire_archive::Directory;
use sablewire_proto::{InstanceId, NodeId, crypto::Keyring};
use sablewire_routing::{Graph, Router};

use crate::{
    accounting::compute_record_bounds,
    channel::{ConnectionStall, LinkPhase},
    config::{Identity, SwitchConfig},
    forwarding::{HtlcKey, TagKeys},
    ledger::{ExitReason, LedgerSession, Submissions},
    receiving::IncompleteSets,
    recovery::{DiskState, RecoverySession},
    resolution::{CarrierTable, RegistryQueries},
    runtime::{Clock, Context, Entropy, MessageCodec, NodeTime, SecretGenerator, Task, TickClock, Time},
    sending::DeferredAttempts,
    storage::{RecoveryError, State},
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
    pub(crate) context: Context,
    pub(crate) state: State,
    pub(crate) router: Router,
    pub(crate) deferred_attempts: DeferredAttempts,
    pub(crate) incomplete_sets: IncompleteSets,
    pub(crate) ledger: LedgerSession,
    pub(crate) submissions: Submissions,
    pub(crate) registry: RegistryQueries,
    pub(crate) carriers: CarrierTable,
    /// When the payer of each detached incoming HTLC said that it will not pay.
    pub(crate) notice_times: BTreeMap<HtlcKey, NodeTime>,
    pub(crate) recovery_session: RecoverySession,
    pub(crate) connection_stalls: BTreeMap<NodeId, ConnectionStall>,
    pub(crate) exit_reason: Option<ExitReason>,
    /// When the changes on which no message depends are written.
    pub(crate) commit_deadline: Option<NodeTime>,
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
            has_loaded_graph: false,
            lease_end: NodeTime(0),
            clock: Clock::new(time, None),
            ticks: TickClock::new(),
            typical_delays: Default::default(),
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
        context.clock.stored_record_time.0 = compute_record_bounds(&state).created_at_ms;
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
        state.payments.resume_timeouts(&context);
        context.waits.wake(Task::Keepalive);
        for link in state.links.iter().filter(|link| link.info().phase != LinkPhase::PaidOut) {
            state.recovery.add_channel(link.scid());
        }
        let mut switch = Self {
            ledger: LedgerSession::new(graph.version()),
            router: Router::new(graph),
            deferred_attempts: DeferredAttempts::default(),
            incomplete_sets: IncompleteSets::default(),
            submissions: Submissions::default(),
            registry: RegistryQueries::default(),
            carriers: CarrierTable::default(),
            notice_times: BTreeMap::new(),
            recovery_session: RecoverySession::default(),
            connection_stalls: BTreeMap::new(),
            exit_reason: None,
            commit_deadline: Some(context.now()),
            context,
            state,
        };
        switch.apply_disk_state(disk_state);
        switch.wake_all_links();
        switch.review_all_liquidity();
        Ok(switch)
    }

    /// Encodes the whole state. Call it directly after a commit that returned a record, or a forced one.
    pub fn encode_snapshot(&self) -> Vec<u8> {
        self.state.encode_snapshot(self.context.now())
    }

    pub fn codec(&self) -> MessageCodec {
        MessageCodec::new(self.context.keyring.clone(), self.context.identity.network_id)
    }

    /// Replaces the source of secrets, as a simulator must after it has copied the switch's memory.
    pub fn set_entropy(&mut self, entropy: Entropy) {
        self.context.rng = SecretGenerator::new(entropy);
    }

    /// Replaces the configuration. Timeouts that have started keep their length.
    pub fn set_config(&mut self, config: SwitchConfig) {
        let previous = std::mem::replace(&mut self.context.config, config);
        self.state.apply_settings(&self.context, self.state.tick_ms());
        self.publish_channel_rules(&previous.channel_rules);
        self.review_all_liquidity();
    }

    /// Returns false until the first heartbeat of this disk. The limit on an invoice's hold depends on that length.
    pub fn is_tick_length_known(&self) -> bool {
        self.state.tick_ms().is_some()
    }
}
