//! Estimates the ledger's tick between its answers. The estimate schedules work and never decides who is paid.

use sablewire_proto::Tick;

use crate::clock::NodeTime;

pub(crate) struct TickClock {
    pub tick_ms: u64,
    /// The ledger's time, in ms since tick 0, at `reference_time`.
    ledger_ms: u64,
    reference_time: NodeTime,
    is_running: bool,
}

impl TickClock {
    pub fn new() -> Self {
        Self { tick_ms: 1, ledger_ms: 0, reference_time: NodeTime(0), is_running: false }
    }

    pub fn estimate_tick(&self, now: NodeTime) -> Tick {
        Tick(self.estimate_ledger_ms(now) / self.tick_ms)
    }

    /// Returns when `tick` is reached, or `None` if the clock is stopped before it.
    pub fn estimate_time(&self, tick: Tick) -> Option<NodeTime> {
        let remaining_ms = self.to_ms(tick.0).saturating_sub(self.ledger_ms);
        (self.is_running || remaining_ms == 0).then(|| self.reference_time.add_ms(remaining_ms))
    }

    pub fn to_ms(&self, tick_count: u64) -> u64 {
        tick_count.saturating_mul(self.tick_ms)
    }

    pub fn set_running(&mut self, now: NodeTime, is_running: bool) {
        (self.ledger_ms, self.reference_time) = (self.estimate_ledger_ms(now), now);
        self.is_running = is_running;
    }

    /// Corrects the estimate with an answer that the ledger gave at `tick`, between `requested_at` and `now`.
    pub fn observe_tick(&mut self, tick: Tick, requested_at: NodeTime, now: NodeTime) {
        let earliest_ms = self.to_ms(tick.0);
        // Half a tick, so that a query that came too early is repeated no sooner than half a tick later.
        let latest_ms = earliest_ms.saturating_add(now.ms_since(requested_at) + self.tick_ms / 2);
        (self.ledger_ms, self.reference_time) = (self.estimate_ledger_ms(now).clamp(earliest_ms, latest_ms), now);
    }

    fn estimate_ledger_ms(&self, now: NodeTime) -> u64 {
        self.ledger_ms.saturating_add(if self.is_running { now.ms_since(self.reference_time) } else { 0 })
    }
}
