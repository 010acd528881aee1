//! Estimates the ledger's tick between its answers. The estimate schedules work and never decides who is paid.

use sablewire_proto::{Tick, Timestamp, ledger::Heartbeat};

use crate::{ledger::MAX_HEARTBEAT_AGE_TICKS, runtime::NodeTime};

/// How long after its own reconnection a node expects that others have not reached the ledger yet.
const RECONNECTION_GRACE_MS: u64 = 30_000;
/// A sender can reconnect at the end of the grace period, and then adds the downtime to its expiries for another one.
const DOWNTIME_ALLOWANCE_MS: u64 = 2 * RECONNECTION_GRACE_MS;
/// A smaller change of the tick origin is an error of the estimate.
const MIN_ORIGIN_CHANGE_TICKS: u64 = 8;

/// The ledger's downtime, which counts until `end`.
#[derive(Clone, Copy, Default)]
struct Downtime {
    duration_ms: u64,
    end: NodeTime,
}

impl Downtime {
    fn get_duration_ms(self, now: NodeTime) -> u64 {
        if now < self.end { self.duration_ms } else { 0 }
    }

    fn add_outage(&mut self, now: NodeTime, duration_ms: u64, validity_ms: u64) {
        *self =
            Self { duration_ms: duration_ms.saturating_add(self.get_duration_ms(now)), end: now.add_ms(validity_ms) };
    }
}

pub(crate) struct TickClock {
    pub tick_ms: u64,
    /// Of the ledger's last answer. Unlike the estimates, it never overtakes a paused ledger.
    pub confirmed_tick: Tick,
    /// The ledger's time, in ms since tick 0, at `reference_time`.
    ledger_ms: u64,
    reference_time: NodeTime,
    is_running: bool,
    /// When a disconnection stopped this clock. The ledger may have continued.
    disconnected_at: Option<NodeTime>,
    /// The forward steps of the wall clock since the last heartbeat. The monotonic clock of a memory snapshot misses them.
    clock_step_ms: u64,
    /// Of the last two heartbeats.
    round_trips_ms: [u64; 2],
    /// What disconnected nodes may still count as ticks.
    recent_downtime: Downtime,
    /// What senders may still add to their expiries, or count as ticks because the ledger has answered while it held its clock.
    allowed_downtime: Downtime,
    has_compared_origin: bool,
}

impl TickClock {
    pub fn new() -> Self {
        Self {
            tick_ms: 1,
            confirmed_tick: Tick(0),
            ledger_ms: 0,
            reference_time: NodeTime(0),
            is_running: false,
            disconnected_at: None,
            clock_step_ms: 0,
            round_trips_ms: [0; 2],
            recent_downtime: Downtime::default(),
            allowed_downtime: Downtime::default(),
            has_compared_origin: false,
        }
    }

    pub fn estimate_tick(&self, now: NodeTime) -> Tick {
        Tick(self.estimate_ledger_ms(now) / self.tick_ms)
    }

    /// Returns the tick that the ledger has reached if it has continued since the disconnection.
    pub fn estimate_latest_tick(&self, now: NodeTime) -> Tick {
        Tick(self.estimate_latest_ms(now) / self.tick_ms)
    }

    /// Returns whether the ledger may have reached `tick`, if each step of the wall clock was a return to a memory snapshot.
    pub fn may_have_reached(&self, now: NodeTime, tick: Tick) -> bool {
        self.estimate_latest_ms(now).saturating_add(self.clock_step_ms) >= self.to_ms(tick.0)
    }

    pub fn record_clock_step(&mut self, step_ms: u64) {
        self.clock_step_ms = self.clock_step_ms.saturating_add(step_ms);
    }

    /// Returns by how many ticks another node's latest tick may exceed [`Self::estimate_tick`].
    pub fn estimate_peer_lead(&self, now: NodeTime) -> u64 {
        self.compute_lead(now, self.recent_downtime)
    }

    /// Returns by how many ticks a sender may have extended its default expiry, or be ahead of this node.
    pub fn estimate_sender_lead(&self, now: NodeTime) -> u64 {
        self.compute_lead(now, self.allowed_downtime)
    }

    /// Returns the tick origin if it must replace `stored_origin`. The origin is the wall time of tick 0, and advances by
    /// each downtime, so it shows a new process the outages that it has missed. Call it after each heartbeat.
    pub fn compare_origin(
        &mut self,
        now: NodeTime,
        wall_time: Timestamp,
        stored_origin: Option<Timestamp>,
    ) -> Option<Timestamp> {
        let origin = Timestamp(wall_time.0.saturating_sub(self.estimate_ledger_ms(now)));
        let is_first = !std::mem::replace(&mut self.has_compared_origin, true);
        let Some(stored_origin) = stored_origin else { return Some(origin) };
        if origin.0.abs_diff(stored_origin.0) < self.to_ms(MIN_ORIGIN_CHANGE_TICKS) {
            return None;
        }
        if is_first {
            self.allowed_downtime.add_outage(now, origin.ms_since(stored_origin), DOWNTIME_ALLOWANCE_MS);
        }
        (self.allowed_downtime.get_duration_ms(now) == 0).then_some(origin)
    }

    fn compute_lead(&self, now: NodeTime, downtime: Downtime) -> u64 {
        let peer_ms = self.estimate_latest_ms(now).saturating_add(downtime.get_duration_ms(now));
        // A node with an older heartbeat takes no HTLC.
        Tick(peer_ms / self.tick_ms).ticks_since(self.estimate_tick(now)).min(MAX_HEARTBEAT_AGE_TICKS)
    }

    /// Returns when `tick` is reached, or `None` if the clock is stopped before it.
    pub fn estimate_time(&self, tick: Tick) -> Option<NodeTime> {
        let remaining_ms = self.to_ms(tick.0).saturating_sub(self.ledger_ms);
        (self.is_running || remaining_ms == 0).then(|| self.reference_time.add_ms(remaining_ms))
    }

    /// Returns the time from `now` until `offset_ms` after the start of `tick`, or 0 if that has passed.
    pub fn measure_ms_until(&self, now: NodeTime, tick: Tick, offset_ms: u64) -> u64 {
        self.to_ms(tick.0).saturating_add(offset_ms).saturating_sub(self.estimate_ledger_ms(now))
    }

    /// Returns the round trip to the ledger. An outage delays only one heartbeat, and so does not count.
    pub fn estimate_round_trip_ms(&self) -> u64 {
        self.round_trips_ms[0].min(self.round_trips_ms[1])
    }

    pub fn is_disconnected(&self) -> bool {
        self.disconnected_at.is_some()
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
        (self.tick_ms, self.clock_step_ms) = (heartbeat.tick_ms.max(1), 0);
        self.round_trips_ms = [self.round_trips_ms[1], now.ms_since(requested_at)];
        self.observe_tick(heartbeat.tick, requested_at, now);
        self.set_running(now, heartbeat.is_ticking);
        let downtime_ms = latest_ms.saturating_sub(self.ledger_ms);
        if self.disconnected_at.take().is_some() && downtime_ms > self.tick_ms {
            self.recent_downtime.add_outage(now, downtime_ms, RECONNECTION_GRACE_MS);
            self.allowed_downtime.add_outage(now, downtime_ms, DOWNTIME_ALLOWANCE_MS);
        }
    }

    fn set_running(&mut self, now: NodeTime, is_running: bool) {
        (self.ledger_ms, self.reference_time) = (self.estimate_ledger_ms(now), now);
        self.is_running = is_running;
    }

    /// Corrects the estimate with an answer that the ledger gave at `tick`, between `requested_at` and `now`.
    pub fn observe_tick(&mut self, tick: Tick, requested_at: NodeTime, now: NodeTime) {
        self.confirmed_tick = tick;
        let earliest_ms = self.to_ms(tick.0);
        // Half a tick, so that a query that came too early is repeated no sooner than half a tick later.
        let latest_ms = earliest_ms.saturating_add(now.ms_since(requested_at) + self.tick_ms / 2);
        let estimated_ms = self.estimate_ledger_ms(now);
        (self.ledger_ms, self.reference_time) = (estimated_ms.clamp(earliest_ms, latest_ms), now);
        // `observe_heartbeat` counts the correction that ends a disconnection.
        let stall_ms = estimated_ms.saturating_sub(latest_ms);
        if self.disconnected_at.is_none() && stall_ms >= self.to_ms(MIN_ORIGIN_CHANGE_TICKS) {
            self.allowed_downtime.add_outage(now, stall_ms, DOWNTIME_ALLOWANCE_MS);
        }
    }

    fn estimate_latest_ms(&self, now: NodeTime) -> u64 {
        self.estimate_ledger_ms(now).saturating_add(self.disconnected_at.map_or(0, |time| now.ms_since(time)))
    }

    fn estimate_ledger_ms(&self, now: NodeTime) -> u64 {
        self.ledger_ms.saturating_add(if self.is_running { now.ms_since(self.reference_time) } else { 0 })
    }
}
