//! What an observer concludes from the hosts' reports: when the run has drained, and which hosts were silent.
//!
//! Up to three hosts are observers, and every host reports to each of them. They need no agreement, because a drained
//! network stays drained. All times are `time_ms`.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_scenario::{Fault, FaultAction, FaultTarget, HostIndex};
use serde::{Deserialize, Serialize};

/// A longer time between two reports is a fault of their host.
pub const MAX_REPORT_GAP_MS: u64 = 4000;
/// Bounds the difference between two hosts' time 0.
const CLOCK_MARGIN_MS: u64 = 500;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum HostStage {
    #[default]
    Playing,
    Draining,
    Reading,
    /// It has written its records.
    Done,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Progress {
    pub stage: HostStage,
    /// While it drains: a period throughout which all of its nodes were idle, if they still are.
    pub idle_ms: Option<Range<u64>>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ProgressReport {
    pub host_index: usize,
    /// Random for each process of a launcher.
    pub process_id: u64,
    pub progress: Progress,
}

/// Over the hosts that are not lost.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Verdict {
    pub min_stage: HostStage,
    pub is_drained: bool,
    pub lost_hosts: Vec<HostIndex>,
}

/// A period without a report. That of the observer itself is one in which it has observed nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Silence {
    pub host: HostIndex,
    pub period_ms: Range<u64>,
    /// A new process has ended it, or none has.
    pub is_killed: bool,
}

/// What one observer has seen.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Observations {
    pub silences: Vec<Silence>,
    pub lost_hosts: Vec<HostIndex>,
}

#[derive(Clone, Default)]
struct ObservedHost {
    progress: Progress,
    process_id: Option<u64>,
    reported_ms: u64,
    /// The run has started without it.
    is_missing: bool,
}

pub struct Observer {
    hosts: Vec<ObservedHost>,
    host_timeout_ms: u64,
    silences: Vec<Silence>,
    last_report_ms: u64,
    /// The end of this observer's own last stall. No host is lost for its silence before that.
    running_since_ms: u64,
}

impl Observer {
    pub fn new(host_count: usize, host_timeout_ms: u64) -> Self {
        let hosts = vec![ObservedHost::default(); host_count];
        Self { hosts, host_timeout_ms, silences: Vec::new(), last_report_ms: 0, running_since_ms: 0 }
    }

    pub fn mark_missing(&mut self, host: HostIndex) {
        self.hosts[host as usize].is_missing = true;
    }

    /// Returns `None` for an unknown host.
    pub fn record_report(&mut self, report: ProgressReport, now_ms: u64) -> Option<Verdict> {
        let host = self.hosts.get_mut(report.host_index)?;
        if now_ms > std::mem::replace(&mut self.last_report_ms, now_ms) + MAX_REPORT_GAP_MS {
            self.running_since_ms = now_ms;
        }
        let is_killed = host.process_id.is_some_and(|process_id| process_id != report.process_id);
        if is_killed || now_ms > host.reported_ms + MAX_REPORT_GAP_MS {
            self.silences.push(Silence {
                host: report.host_index as HostIndex,
                period_ms: host.reported_ms..now_ms,
                is_killed,
            });
        }
        (host.progress, host.process_id, host.reported_ms) = (report.progress, Some(report.process_id), now_ms);
        Some(self.compute_verdict(now_ms))
    }

    fn is_lost(&self, host: &ObservedHost, now_ms: u64) -> bool {
        host.is_missing
            || (host.progress.stage < HostStage::Done
                && now_ms > host.reported_ms.max(self.running_since_ms) + self.host_timeout_ms)
    }

    /// The nodes are read one after another, so only a time at which all hosts were idle proves that no HTLC was missed.
    fn compute_verdict(&self, now_ms: u64) -> Verdict {
        let (mut min_stage, mut common_ms) = (HostStage::Done, 0..u64::MAX);
        for Progress { stage, idle_ms } in
            self.hosts.iter().filter(|host| !self.is_lost(host, now_ms)).map(|host| &host.progress)
        {
            min_stage = min_stage.min(*stage);
            if *stage < HostStage::Reading {
                let idle_ms = idle_ms.clone().unwrap_or(0..0);
                common_ms = common_ms.start.max(idle_ms.start)..common_ms.end.min(idle_ms.end);
            }
        }
        Verdict {
            min_stage,
            is_drained: common_ms.start + CLOCK_MARGIN_MS <= common_ms.end,
            lost_hosts: self.list_lost_hosts(now_ms),
        }
    }

    fn list_lost_hosts(&self, now_ms: u64) -> Vec<HostIndex> {
        (0..).zip(&self.hosts).filter(|(_, host)| self.is_lost(host, now_ms)).map(|(index, _)| index).collect()
    }

    pub fn list_observations(&self, now_ms: u64) -> Observations {
        let lost_hosts = self.list_lost_hosts(now_ms);
        let build_silence = |&host: &HostIndex| Silence {
            host,
            period_ms: self.hosts[host as usize].reported_ms..now_ms,
            is_killed: true,
        };
        Observations {
            silences: self.silences.iter().cloned().chain(lost_hosts.iter().map(build_silence)).collect(),
            lost_hosts,
        }
    }
}

impl Observations {
    /// Adds the hosts that `later` has lost. Returns whether there were any.
    pub fn add_lost_hosts(&mut self, later: Self) -> bool {
        let hosts = Vec::from_iter(later.lost_hosts.into_iter().filter(|host| !self.lost_hosts.contains(host)));
        let find_last_silence =
            |host: &HostIndex| later.silences.iter().rfind(|silence| silence.host == *host).cloned();
        self.silences.extend(hosts.iter().filter_map(find_last_silence));
        self.lost_hosts.extend(&hosts);
        !hosts.is_empty()
    }
}

/// Returns the faults that the schedule lacks: each silence that most of the other observers of that time have seen too.
pub fn find_unscheduled_faults(observers: &[(HostIndex, &Observations)]) -> Vec<Fault> {
    let mut faults = Vec::new();
    for (reporter, observations) in observers {
        for Silence { host, period_ms, is_killed } in
            observations.silences.iter().filter(|silence| silence.host != *reporter)
        {
            let misses_host = |observations: &Observations, host: HostIndex| {
                let time_ms = period_ms.start.midpoint(period_ms.end);
                observations.silences.iter().any(|silence| silence.host == host && silence.period_ms.contains(&time_ms))
            };
            let voters = observers
                .iter()
                .filter(|(observer, observations)| observer != host && !misses_host(observations, *observer));
            let vote_count = voters.clone().filter(|(_, observations)| misses_host(observations, *host)).count();
            if 2 * vote_count > voters.count() && !misses_host(observations, *reporter) {
                let action = if *is_killed { FaultAction::Kill } else { FaultAction::Isolate };
                let (time_ms, duration_ms) = (period_ms.start, period_ms.end - period_ms.start);
                faults.push(Fault { time_ms, action, target: FaultTarget::Host(*host), duration_ms });
            }
        }
    }
    faults.sort_by_key(|fault| (fault.target, fault.time_ms));
    faults.dedup_by(|later, earlier| earlier.absorb_overlap(later));
    faults
}

#[cfg(test)]
mod tests {
    use super::*;

    fn send_report(
        observer: &mut Observer,
        host_index: usize,
        now_ms: u64,
        stage: HostStage,
        idle_ms: Option<Range<u64>>,
    ) -> Verdict {
        let report = ProgressReport { host_index, process_id: 0, progress: Progress { stage, idle_ms } };
        observer.record_report(report, now_ms).unwrap()
    }

    #[test]
    fn run_is_drained_once_all_hosts_were_idle_at_one_time() {
        let mut observer = Observer::new(2, 60_000);
        for (host_index, stage, idle_ms, expected) in [
            (0, HostStage::Draining, Some(100..900), false),
            (1, HostStage::Draining, Some(800..2000), false),
            (0, HostStage::Draining, Some(100..1300), true),
            (1, HostStage::Draining, None, false),
            (0, HostStage::Reading, None, false),
            (1, HostStage::Draining, Some(2500..3000), true),
        ] {
            assert_eq!(
                send_report(&mut observer, host_index, 3000, stage, idle_ms.clone()).is_drained,
                expected,
                "{idle_ms:?}"
            );
        }
    }

    #[test]
    fn host_is_lost_only_after_a_timeout_in_which_the_observer_ran() {
        let mut observer = Observer::new(2, 6000);
        for (now_ms, expected) in [(1000, false), (20_000, false), (23_000, false), (26_001, true)] {
            let verdict = send_report(&mut observer, 0, now_ms, HostStage::Reading, None);
            assert_eq!(verdict.min_stage == HostStage::Reading, expected, "now_ms {now_ms}");
        }
        assert_eq!(observer.list_observations(26_001).lost_hosts, [1]);
        assert_eq!(send_report(&mut observer, 1, 27_000, HostStage::Playing, None).min_stage, HostStage::Playing);
        assert!(observer.list_observations(27_000).lost_hosts.is_empty());
    }

    #[test]
    fn fault_is_that_of_the_host_that_most_observers_miss() {
        // Observers 0 to 2 of four hosts, each with the hosts that it has missed.
        for (missed_hosts, expected_hosts) in [
            ([&[1, 2, 3][..], &[0], &[0]], &[0][..]),
            ([&[0, 1, 2, 3], &[0], &[0]], &[0]),
            ([&[3], &[], &[]], &[]),
            ([&[0, 1, 2, 3], &[0, 2], &[1, 0, 2, 3]], &[0, 2]),
            ([&[3], &[3], &[]], &[3]),
        ] {
            let observations = missed_hosts.map(|hosts| {
                let silences = hosts.iter().map(|&host| Silence { host, period_ms: 1000..9000, is_killed: false });
                Observations { silences: silences.collect(), lost_hosts: Vec::new() }
            });
            let faults = find_unscheduled_faults(&Vec::from_iter((0..).zip(&observations)));
            let expected = expected_hosts.iter().map(|&host| (FaultTarget::Host(host), 8000));
            assert!(
                faults.iter().map(|fault| (fault.target, fault.duration_ms)).eq(expected),
                "{missed_hosts:?}: {faults:?}"
            );
        }
    }
}
