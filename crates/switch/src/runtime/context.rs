//! What every component may use: the settings, the clocks, randomness, the outbox and the wait queue.

use std::sync::Arc;

use sablewire_proto::{NodeId, Tick, crypto::Keyring};

use crate::{
    channel::TypicalDelays,
    config::{Identity, SwitchConfig},
    forwarding::TagKeys,
    runtime::{Alert, Clock, Deadline, NodeTime, Outbox, Output, SecretGenerator, Task, TickClock, WaitQueue},
};

pub(crate) struct Context {
    pub identity: Identity,
    pub config: SwitchConfig,
    pub keyring: Arc<dyn Keyring>,
    pub node_id: NodeId,
    pub tag_keys: TagKeys,
    pub rng: SecretGenerator,
    pub clock: Clock,
    pub ticks: TickClock,
    pub typical_delays: TypicalDelays,
    pub outbox: Outbox,
    pub waits: WaitQueue,
    /// Every channel has been verified since the start, so none can reveal a rollback any more.
    pub is_disk_verified: bool,
    /// A hidden rollback can have dropped a reservation that has not ended yet. Each heartbeat updates it.
    pub may_lack_reservations: bool,
    /// Until then, the ledger gives the node to no other process.
    pub lease_end: NodeTime,
    /// The graph has been as new as a heartbeat of this process.
    pub has_loaded_graph: bool,
}

impl Context {
    pub fn now(&self) -> NodeTime {
        self.clock.now()
    }

    /// Without a lease, a second process could contradict a failure or a cancellation.
    pub fn has_lease(&self) -> bool {
        self.now() < self.lease_end
    }

    /// Without a ledger connection, this is the lower bound of the ledger's tick.
    pub fn tick(&self) -> Tick {
        self.ticks.estimate_tick(self.now())
    }

    /// Returns the upper bound of the ledger's tick, which equals [`Self::tick`] while the ledger is connected.
    pub fn estimate_latest_tick(&self) -> Tick {
        self.ticks.estimate_latest_tick(self.now())
    }

    /// Returns the tick at which the node stops waiting for a peer to decide an HTLC with `expiry`.
    pub fn compute_stall_end(&self, expiry: Tick) -> Tick {
        expiry.saturating_add(self.config.get_detach_ticks())
    }

    pub fn schedule_after(&mut self, task: Task, delay_ms: u64) {
        self.waits.schedule(task, Deadline::Time(self.now().add_ms(delay_ms)));
    }

    pub fn raise_alert(&mut self, alert: Alert) {
        self.outbox.push_durable(Output::Alert(alert));
    }
}
