//! What the clients have observed.

use std::{fmt, ops::Range, time::Duration};

use sablewire_proto::Tick;
use tokio::time::Instant;

use crate::experiments::format_distribution;

#[derive(Default)]
pub(super) struct Samples {
    /// The clients that have had a heartbeat, and those that have all their answers.
    pub ready_count: usize,
    pub finished_count: usize,
    /// The clients whose current session has had a heartbeat: direct ones, and relayed ones.
    pub session_counts: [i64; 2],
    /// Of the honest clients, without heartbeats.
    pub request_count: u64,
    pub answer_count: u64,
    pub rejection_count: u64,
    pub disconnection_count: u64,
    /// The time of each request of the monitor, and the tick in its answer. Both ascend.
    pub tick_observations: Vec<(Instant, Tick)>,
    /// When the monitor first received each tick.
    pub tick_changes: Vec<(Instant, Tick)>,
    /// The scheduled time of each honest claim, and the tick of its registration.
    pub claims: Vec<(Instant, Tick)>,
    pub registration_latencies: Vec<Duration>,
    pub query_latencies: Vec<Duration>,
    pub policy_latencies: Vec<Duration>,
    pub heartbeat_latencies: Vec<Duration>,
    pub join_latencies: Vec<Duration>,
    pub error: Option<String>,
}

impl Samples {
    /// Returns how long before the block preceding its own each claim was due, for the claims that missed that block.
    fn list_missed_leads(&self) -> impl Iterator<Item = Duration> {
        self.claims.iter().filter_map(|(scheduled_time, tick)| {
            let end_index = self.tick_observations.partition_point(|(_, observed)| observed.0 + 1 < tick.0);
            self.tick_observations[..end_index].last()?.0.checked_duration_since(*scheduled_time)
        })
    }
}

pub struct LedgerResult {
    pub(super) samples: Samples,
    pub(super) start_duration: Duration,
    pub(super) recovery_duration: Option<Duration>,
    pub(super) relay_cores: f64,
    pub(super) load_period: Range<Instant>,
    pub(super) tick_ms: u64,
    pub(super) cpu_cores: Vec<f64>,
    pub(super) max_private_bytes: u64,
}

fn format_durations(durations: impl IntoIterator<Item = Duration>) -> String {
    format_distribution(durations.into_iter().map(|duration| duration.as_millis() as u64), "ms")
}

impl fmt::Display for LedgerResult {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let samples = &self.samples;
        writeln!(formatter, "all clients served after: {:.1?}", self.start_duration)?;
        if let Some(duration) = self.recovery_duration {
            writeln!(formatter, "all clients served again after the kill: {duration:.1?}")?;
        }
        let [direct_count, relayed_count] = samples.session_counts;
        writeln!(
            formatter,
            "sessions at the end: {direct_count} direct, {relayed_count} relayed; cores of all relays: {:.2}",
            self.relay_cores
        )?;
        let changes: Vec<_> =
            samples.tick_changes.iter().filter(|(time, _)| self.load_period.contains(time)).copied().collect();
        if let [(first_time, first_tick), .., (last_time, last_tick)] = changes[..] {
            let expected_duration = Duration::from_millis((last_tick.0 - first_tick.0) * self.tick_ms);
            writeln!(
                formatter,
                "tick rate: {:.1}%",
                100.0 * expected_duration.div_duration_f64(last_time - first_time)
            )?;
        }
        writeln!(
            formatter,
            "time between ticks: {}",
            format_durations(changes.windows(2).map(|pair| pair[1].0 - pair[0].0))
        )?;
        for (name, latencies) in [
            ("registrations", &samples.registration_latencies),
            ("queries", &samples.query_latencies),
            ("policy changes", &samples.policy_latencies),
            ("heartbeats", &samples.heartbeat_latencies),
            ("joins", &samples.join_latencies),
        ] {
            if !latencies.is_empty() {
                writeln!(formatter, "{name}: {}", format_durations(latencies.iter().copied()))?;
            }
        }
        writeln!(
            formatter,
            "claims that missed a block, by their lead: {}",
            format_durations(samples.list_missed_leads())
        )?;
        let Samples { rejection_count, disconnection_count, .. } = samples;
        let unanswered_count = samples.request_count - samples.answer_count;
        writeln!(
            formatter,
            "rejected: {rejection_count}, unanswered: {unanswered_count}, disconnections: {disconnection_count}"
        )?;
        writeln!(
            formatter,
            "cores of each replica: {:.2?}, largest memory: {} MiB",
            self.cpu_cores,
            self.max_private_bytes >> 20
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn claim_has_missed_a_block_if_it_was_due_while_that_block_did_not_exist() {
        let origin = Instant::now();
        let to_times = |pairs: &[(u64, u64)]| {
            pairs.iter().map(|&(time_ms, tick)| (origin + Duration::from_millis(time_ms), Tick(tick))).collect()
        };
        let samples = Samples {
            tick_observations: to_times(&[(0, 0), (90, 0), (100, 1), (190, 1), (200, 2)]),
            claims: to_times(&[(10, 1), (10, 2), (10, 3), (110, 2), (195, 3)]),
            ..Samples::default()
        };
        assert_eq!(Vec::from_iter(samples.list_missed_leads()), [80, 180].map(Duration::from_millis));
    }
}
