//! What every component may use: the settings, the clocks, randomness, the outbox and the wait queue.

use std::sync::Arc;

use rand_chacha::ChaCha20Rng;
use sablewire_proto::{NodeId, Tick, crypto::Keyring};

use crate::{
    clock::{Clock, NodeTime},
    config::{Identity, SwitchConfig},
    outbox::{Alert, Outbox, Output},
    tick_clock::TickClock,
    waits::{Deadline, Task, WaitQueue},
};

pub(crate) struct Context {
    pub identity: Identity,
    pub config: SwitchConfig,
    pub keyring: Arc<dyn Keyring>,
    pub node_id: NodeId,
    pub rng: ChaCha20Rng,
    pub clock: Clock,
    pub ticks: TickClock,
    pub outbox: Outbox,
    pub waits: WaitQueue,
    /// Every channel has been verified since the start, so none can reveal a rollback any more.
    pub is_disk_verified: bool,
}

impl Context {
    pub fn now(&self) -> NodeTime {
        self.clock.now()
    }

    pub fn tick(&self) -> Tick {
        self.ticks.estimate_tick(self.now())
    }

    /// Returns the tick at which the node stops waiting for a peer to decide an HTLC with `expiry`.
    pub fn compute_stall_end(&self, expiry: Tick) -> Tick {
        expiry.saturating_add(self.config.max_stall_ticks)
    }

    pub fn schedule_after(&mut self, task: Task, delay_ms: u64) {
        self.waits.schedule(task, Deadline::Time(self.now().add_ms(delay_ms)));
    }

    pub fn raise_alert(&mut self, alert: Alert) {
        self.outbox.push_durable(Output::Alert(alert));
    }
}
