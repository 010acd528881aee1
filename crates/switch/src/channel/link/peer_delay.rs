//! Decides from its answers whether a peer is stalled or slow, compared with the node's other peers. See journal/failover.md.

use crate::runtime::NodeTime;

/// An answer is late if it exceeds the least round trip by this, half of that round trip, and `TYPICAL_DELAY_FACTOR` typical delays.
const MIN_LATENESS_MS: u64 = 50;
const TYPICAL_DELAY_FACTOR: u64 = 4;
/// Beyond this mean delay of the routes, the threshold grows `ROUTE_DELAY_FACTOR` times as fast. A detour then meets the
/// same queues, and its cost lengthens them. See journal/near-capacity.md.
const MIN_ROUTE_DELAY_MS: f32 = 30.0;
const ROUTE_DELAY_FACTOR: f32 = 12.0;
/// A fifth of the routes cannot raise the mean to `MIN_ROUTE_DELAY_MS`, however slow they are.
const MAX_ROUTE_SAMPLE_MS: u16 = 150;
const ROUTE_SAMPLE_WEIGHT: f32 = 0.0625;
/// Any peer can report queues, which must not hide the stall of another.
const MAX_STALL_ALLOWANCE_MS: f32 = 250.0;
/// Bounds the effect of one sample on a mean.
const MAX_SAMPLE_MS: u64 = 1000;
const MIN_PING_DELAY_MS: u64 = 100;
/// A late answer stands for its delay or the time since the previous answer, but for at most this long for each multiple of
/// the lateness threshold, and `MAX_LATE_PERIOD_MS` in all.
const LATE_PERIOD_MS: u64 = 250;
const MAX_LATE_PERIOD_MS: u64 = 1500;
/// Each late ms lengthens the probation by this many, so a peer leaves it while under a tenth of its time is late.
const PROBATION_FACTOR: u64 = 10;
/// A peer is slow from a remaining probation of this length until its end. One outage of any length stays below it.
const SLOW_PROBATION_MS: u64 = 18_000;
const MAX_PROBATION_MS: u64 = 25_000;

/// What is usual among a node's peers. In a general overload it rises, and no peer stands out.
#[derive(Default)]
pub(crate) struct TypicalDelays {
    /// The median of the links' mean delays.
    pub queue_ms: u64,
    /// The mean queueing delay behind the peers that answer in time. The median of a node with mostly idle peers misses
    /// that every busy node waits for a core.
    route_ms: f32,
    /// The mean time from an add to its fulfill.
    response_ms: u64,
    pub is_review_scheduled: bool,
}

/// One link's record, which outlasts its sessions.
#[derive(Default)]
pub(super) struct PeerDelay {
    /// Of the round trips' excess over the least one.
    mean_ms: u64,
    sampled_at: NodeTime,
    /// Of the last late answer.
    late_at: NodeTime,
    wait: Option<AnswerWait>,
    probation_end: NodeTime,
    /// Applies until `probation_end`.
    is_slow: bool,
}

#[derive(Clone, Copy)]
struct AnswerWait {
    due_at: NodeTime,
    stalled_at: NodeTime,
}

fn update_mean(mean_ms: u64, sample_ms: u64) -> u64 {
    (3 * mean_ms + sample_ms.min(MAX_SAMPLE_MS)) / 4
}

impl TypicalDelays {
    pub fn record_response(&mut self, response_ms: u64) {
        self.response_ms = update_mean(self.response_ms, response_ms);
    }

    pub fn record_route_delay(&mut self, delay_ms: u16) {
        self.route_ms += ROUTE_SAMPLE_WEIGHT * (f32::from(delay_ms.min(MAX_ROUTE_SAMPLE_MS)) - self.route_ms);
    }

    /// Returns how long an add waits for a fulfill or a release to acknowledge it, before a ping asks for that.
    pub fn compute_ping_delay_ms(&self, peer_timeout_ms: u64) -> u64 {
        (2 * self.response_ms + self.compute_lateness_ms(0)).max(MIN_PING_DELAY_MS).min(peer_timeout_ms / 4)
    }

    /// Returns the delay beyond the least round trip `round_trip_ms` from which an answer is late.
    pub fn compute_lateness_ms(&self, round_trip_ms: u64) -> u64 {
        self.compute_threshold_ms(round_trip_ms, f32::INFINITY)
    }

    /// Returns the delay of a ping from which its peer is stalled.
    pub fn compute_stall_ms(&self, round_trip_ms: u64) -> u64 {
        2 * self.compute_threshold_ms(round_trip_ms, MAX_STALL_ALLOWANCE_MS)
    }

    fn compute_threshold_ms(&self, round_trip_ms: u64, max_allowance_ms: f32) -> u64 {
        let route_allowance_ms =
            (ROUTE_DELAY_FACTOR * (self.route_ms - MIN_ROUTE_DELAY_MS)).clamp(0.0, max_allowance_ms) as u64;
        MIN_LATENESS_MS + round_trip_ms / 2 + (TYPICAL_DELAY_FACTOR * self.queue_ms).max(route_allowance_ms)
    }
}

impl PeerDelay {
    pub fn get_mean_ms(&self) -> u64 {
        self.mean_ms
    }

    pub fn get_sample_time(&self) -> NodeTime {
        self.sampled_at
    }

    pub fn is_waiting(&self) -> bool {
        self.wait.is_some()
    }

    pub fn is_on_probation(&self, now: NodeTime) -> bool {
        now < self.probation_end
    }

    pub fn is_stalled_or_slow(&self, now: NodeTime) -> bool {
        self.is_stalled(now) || (self.is_slow && self.is_on_probation(now))
    }

    pub fn is_stalled(&self, now: NodeTime) -> bool {
        self.wait.is_some_and(|wait| wait.stalled_at <= now)
    }

    /// Expects an answer at `due_at`. Without one the peer is stalled from `stalled_at` on. An earlier wait continues.
    pub fn start_wait(&mut self, due_at: NodeTime, stalled_at: NodeTime) {
        let wait = self.wait.get_or_insert(AnswerWait { due_at, stalled_at });
        (wait.due_at, wait.stalled_at) = (wait.due_at.min(due_at), wait.stalled_at.min(stalled_at));
    }

    /// Returns the delay of the answer that has arrived `now`, if one was expected.
    pub fn finish_wait(&mut self, now: NodeTime) -> Option<u64> {
        self.wait.take().map(|wait| now.ms_since(wait.due_at))
    }

    /// Returns whether an answer with `delay_ms` is late, which it is beyond `lateness_ms`.
    pub fn record_sample(&mut self, now: NodeTime, delay_ms: u64, lateness_ms: u64) -> bool {
        let period_ms = now.ms_since(std::mem::replace(&mut self.sampled_at, now));
        self.mean_ms = update_mean(self.mean_ms, delay_ms);
        if delay_ms > lateness_ms {
            let uncounted_ms = now.ms_since(std::mem::replace(&mut self.late_at, now)).min(delay_ms);
            let late_ms = period_ms
                .max(uncounted_ms)
                .min(LATE_PERIOD_MS.saturating_mul(delay_ms) / lateness_ms)
                .min(MAX_LATE_PERIOD_MS);
            let probation_ms = (self.probation_end.ms_since(now) + PROBATION_FACTOR * late_ms).min(MAX_PROBATION_MS);
            self.is_slow = (self.is_slow && self.is_on_probation(now)) || probation_ms >= SLOW_PROBATION_MS;
            self.probation_end = now.add_ms(probation_ms);
        }
        delay_ms > lateness_ms
    }

    pub fn end_probation(&mut self) {
        self.probation_end = NodeTime(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START_MS: u64 = 100_000;

    /// Samples a peer every 10 ms while it runs, and returns the times at which it is slow. It stalls `stall_count` times.
    fn list_slow_times(stall_ms: u64, period_ms: u64, stall_count: u64) -> Vec<u64> {
        let (mut peer, mut slow_times_ms) = (PeerDelay::default(), Vec::new());
        peer.record_sample(NodeTime(START_MS), 0, MIN_LATENESS_MS);
        for time_ms in (0..200_000).step_by(10) {
            let (now, phase_ms) = (NodeTime(START_MS + time_ms), time_ms % period_ms);
            let has_stall = time_ms / period_ms < stall_count;
            if !has_stall || phase_ms >= stall_ms {
                peer.record_sample(now, if has_stall && phase_ms == stall_ms { stall_ms } else { 0 }, MIN_LATENESS_MS);
            }
            slow_times_ms.extend(peer.is_stalled_or_slow(now).then_some(time_ms));
        }
        slow_times_ms
    }

    #[test]
    fn only_repeated_stalls_make_a_peer_slow_and_it_stays_so_between_them() {
        for (case_name, stall_ms, period_ms, stall_count, expected) in [
            ("one long outage", 60_000, 200_000, 1, None),
            ("rare short stalls", 100, 2000, 50, None),
            ("3 s in every 10", 3000, 10_000, 6, Some((13_000, 77_990))),
            ("a third of the speed", 200, 300, 200, Some((2900, 84_890))),
        ] {
            let times_ms = list_slow_times(stall_ms, period_ms, stall_count);
            assert_eq!(times_ms.first().copied().zip(times_ms.last().copied()), expected, "{case_name}");
            assert!(times_ms.windows(2).all(|pair| pair[1] - pair[0] == 10), "{case_name}");
        }
    }

    #[test]
    fn lateness_grows_only_if_most_routes_have_queues() {
        for (delays_ms, expected) in
            [([20; 8], 50..51), ([0, 0, 0, 10, 10, 10, 10, 5000], 50..51), ([100; 8], 880..900)]
        {
            let mut delays = TypicalDelays::default();
            delays_ms.into_iter().cycle().take(200).for_each(|delay_ms| delays.record_route_delay(delay_ms));
            assert!(expected.contains(&delays.compute_lateness_ms(0)), "delays_ms {delays_ms:?}");
            assert!(delays.compute_stall_ms(0) <= 600, "delays_ms {delays_ms:?}");
        }
    }

    #[test]
    fn peer_is_stalled_only_until_its_answer() {
        let mut peer = PeerDelay::default();
        peer.start_wait(NodeTime(80), NodeTime(260));
        peer.start_wait(NodeTime(180), NodeTime(360));
        assert_eq!([259, 260].map(|time_ms| peer.is_stalled_or_slow(NodeTime(time_ms))), [false, true]);
        assert_eq!(peer.finish_wait(NodeTime(500)), Some(420));
        assert!(!peer.is_stalled_or_slow(NodeTime(500)));
    }
}
