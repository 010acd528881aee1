//! Estimates the ledger's tick between its answers. The estimate schedules work and never decides who is paid.

use sablewire_proto::{Tick, ledger::Heartbeat};

use crate::{clock::NodeTime, ledger::MAX_HEARTBEAT_AGE_TICKS};

/// How long after its own reconnection a node expects that others have not reached the ledger yet.
const RECONNECTION_GRACE_MS: u64 = 30_000;

pub(crate) struct TickClock {
    pub tick_ms: u64,
    /// The ledger's time, in ms since tick 0, at `reference_time`.
    ledger_ms: u64,
    reference_time: NodeTime,
    is_running: bool,
    /// When a disconnection stopped this clock. The ledger may have continued.
    disconnected_at: Option<NodeTime>,
    /// The ledger's recent downtime in ms, and the time until which disconnected nodes may still count it as ticks.
    recent_downtime: (u64, NodeTime),
}

impl TickClock {
    pub fn new() -> Self {
        Self {
            tick_ms: 1,
            ledger_ms: 0,
            reference_time: NodeTime(0),
            is_running: false,
            disconnected_at: None,
            recent_downtime: Default::default(),
        }
    }

    pub fn estimate_tick(&self, now: NodeTime) -> Tick {
        Tick(self.estimate_ledger_ms(now) / self.tick_ms)
    }

    /// Returns the tick that the ledger has reached if it has continued since the disconnection.
    pub fn estimate_latest_tick(&self, now: NodeTime) -> Tick {
        Tick(self.estimate_latest_ms(now) / self.tick_ms)
    }

    /// Returns by how many ticks another node's latest tick may exceed [`Self::estimate_tick`].
    pub fn estimate_peer_lead(&self, now: NodeTime) -> u64 {
        let peer_ms = self.estimate_latest_ms(now).saturating_add(self.get_recent_downtime_ms(now));
        // A node with an older heartbeat takes no HTLC.
        Tick(peer_ms / self.tick_ms).ticks_since(self.estimate_tick(now)).min(MAX_HEARTBEAT_AGE_TICKS)
    }

    /// Returns when `tick` is reached, or `None` if the clock is stopped before it.
    pub fn estimate_time(&self, tick: Tick) -> Option<NodeTime> {
        let remaining_ms = self.to_ms(tick.0).saturating_sub(self.ledger_ms);
        (self.is_running || remaining_ms == 0).then(|| self.reference_time.add_ms(remaining_ms))
    }

    pub fn to_ms(&self, tick_count: u64) -> u64 {
        tick_count.saturating_mul(self.tick_ms)
    }

    /// Stops the clock, because ticks stop while the ledger is down.
    pub fn handle_disconnected(&mut self, now: NodeTime) {
        self.set_running(now, false);
        self.disconnected_at = Some(now);
    }

    /// Corrects and resumes the clock with the answer to a request from `requested_at`.
    pub fn observe_heartbeat(&mut self, heartbeat: &Heartbeat, requested_at: NodeTime, now: NodeTime) {
        let latest_ms = self.estimate_latest_ms(now);
        self.tick_ms = heartbeat.tick_ms.max(1);
        self.observe_tick(heartbeat.tick, requested_at, now);
        self.set_running(now, heartbeat.is_ticking);
        let downtime_ms = latest_ms.saturating_sub(self.ledger_ms);
        if self.disconnected_at.take().is_some() && downtime_ms > self.tick_ms {
            let downtime_ms = downtime_ms.saturating_add(self.get_recent_downtime_ms(now));
            self.recent_downtime = (downtime_ms, now.add_ms(RECONNECTION_GRACE_MS));
        }
    }

    fn set_running(&mut self, now: NodeTime, is_running: bool) {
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

    fn get_recent_downtime_ms(&self, now: NodeTime) -> u64 {
        let (downtime_ms, grace_end) = self.recent_downtime;
        if now < grace_end { downtime_ms } else { 0 }
    }

    fn estimate_latest_ms(&self, now: NodeTime) -> u64 {
        self.estimate_ledger_ms(now).saturating_add(self.disconnected_at.map_or(0, |time| now.ms_since(time)))
    }

    fn estimate_ledger_ms(&self, now: NodeTime) -> u64 {
        self.ledger_ms.saturating_add(if self.is_running { now.ms_since(self.reference_time) } else { 0 })
    }
}
