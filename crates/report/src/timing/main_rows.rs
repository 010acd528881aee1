//! What the timing needs of the rows, gathered without holding them.

use std::{collections::BTreeMap, ops::Range};

use foldhash::{HashMap, HashSet};
use sablewire_audit::{PaymentTrace, Profile, Row, Rows, Stage};
use sablewire_scenario::{NodeIndex, Outcome, PaymentClass, Scenario};

use crate::{
    availability::{Outage, list_outages},
    histogram::Histogram,
    statistics::{Latency, is_immediate},
};

const MAX_SENDER_COUNT: usize = 10;

/// A *main row* is a row of the main stage that should settle at once, and whose result is known.
#[derive(Default)]
pub(super) struct MainRows {
    pub latencies_ms: Histogram,
    pub latency: Option<Latency>,
    /// Of the settled main rows.
    pub route_lengths: Histogram,
    /// Of the main rows, each with its sender and its latency.
    pub traces: Vec<(NodeIndex, u64, PaymentTrace)>,
    /// By host.
    pub hosts: Vec<RowGroup>,
    /// The senders with the most slow rows, in that order.
    pub slowest_senders: Vec<(NodeIndex, RowGroup)>,
    /// By load stage and host, the time from the stage's start until it had the results of its immediate rows.
    pub finish_times_ms: Vec<Vec<u64>>,
    /// Those of the honest rows.
    pub receiver_lags_ms: Vec<i64>,
    /// Over all rows of the main stage: the honest ones that should settle, those that did, and the hops of all.
    pub offered_count: u64,
    pub settled_count: u64,
    pub hop_count: u64,
}

/// The main rows of one host or sender. A *slow* one is among the whole run's slowest 1%.
#[derive(Clone, Default)]
pub(super) struct RowGroup {
    pub latencies_ms: Histogram,
    /// The slow rows during which an endpoint had a fault, and those with several attempts.
    pub interrupted_count: u64,
    pub retried_count: u64,
}

fn is_main_row(row: &Row, range_ms: &Range<u64>) -> bool {
    range_ms.contains(&row.payment.time_ms) && is_immediate(row.payment) && !row.result.is_unknown()
}

impl MainRows {
    /// `host_indices` is by node.
    pub fn gather(scenario: &Scenario, profile: &Profile, rows: Rows, host_indices: &[usize]) -> Self {
        let (stages, (_, range_ms)) = (Stage::list_load_stages(scenario), Stage::select_main_stage(scenario));
        let mut main = Self { finish_times_ms: vec![vec![0; profile.hosts.len()]; stages.len()], ..Self::default() };
        let traces: HashMap<_, _> = profile.payments.iter().map(|trace| (trace.row_index, trace)).collect();
        let (lagging_rows, mut honest_rows) =
            (HashSet::from_iter(profile.receiver_lags_ms.iter().map(|(index, _)| *index)), HashSet::default());
        rows.visit(|row @ Row { index, payment, result, .. }| {
            let is_honest = payment.class == PaymentClass::Honest;
            honest_rows.extend((is_honest && lagging_rows.contains(&index)).then_some(index));
            if range_ms.contains(&payment.time_ms) {
                main.offered_count += u64::from(is_honest && payment.outcome == Outcome::Settle);
                main.settled_count += u64::from(is_honest && result.is_settled());
                main.hop_count += u64::from(result.hop_count);
            }
            for ((_, stage_ms), times_ms) in
                stages.iter().zip(&mut main.finish_times_ms).filter(|((_, stage_ms), _)| is_main_row(&row, stage_ms))
            {
                let time_ms = &mut times_ms[host_indices[payment.sender as usize]];
                *time_ms = (*time_ms).max(payment.time_ms + result.latency_ms - stage_ms.start);
            }
            if is_main_row(&row, &range_ms) {
                main.latencies_ms.add_value(result.latency_ms);
                if result.is_settled() {
                    main.route_lengths.add_value(result.hop_count.into());
                }
                main.traces.extend(traces.get(&index).map(|trace| (payment.sender, result.latency_ms, **trace)));
            }
        });
        let honest_lags = profile.receiver_lags_ms.iter().filter(|(index, _)| honest_rows.contains(index));
        main.receiver_lags_ms = honest_lags.map(|(_, lag_ms)| *lag_ms).collect();
        main.latency = Latency::from_histogram(&main.latencies_ms);
        main.hosts = vec![RowGroup::default(); profile.hosts.len()];
        main.gather_groups(scenario, rows, host_indices);
        main
    }

    /// Returns the latency from which a row is slow.
    pub fn get_slow_latency_ms(&self) -> u64 {
        self.latency.map_or(0, |latency| latency.p99_ms)
    }

    fn gather_groups(&mut self, scenario: &Scenario, rows: Rows, host_indices: &[usize]) {
        let ((_, range_ms), slow_latency_ms) = (Stage::select_main_stage(scenario), self.get_slow_latency_ms());
        let mut slow_counts = BTreeMap::<_, u64>::new();
        rows.visit(|row| {
            if is_main_row(&row, &range_ms) && row.result.latency_ms >= slow_latency_ms {
                *slow_counts.entry(row.payment.sender).or_default() += 1;
            }
        });
        let mut senders = Vec::from_iter(slow_counts);
        senders.sort_by_key(|(_, count)| std::cmp::Reverse(*count));
        self.slowest_senders =
            senders.into_iter().take(MAX_SENDER_COUNT).map(|(node, _)| (node, RowGroup::default())).collect();

        let mut outages = HashMap::<_, Vec<_>>::default();
        list_outages(scenario).for_each(|Outage { node, range_ms }| outages.entry(node).or_default().push(range_ms));
        rows.visit(|row @ Row { payment, result, .. }| {
            if !is_main_row(&row, &range_ms) {
                return;
            }
            let overlaps_row = |outage_ms: &Range<u64>| {
                outage_ms.start <= payment.time_ms + result.latency_ms && payment.time_ms < outage_ms.end
            };
            let has_outage = |node| outages.get(&node).into_iter().flatten().any(overlaps_row);
            let sender =
                self.slowest_senders.iter_mut().find(|(node, _)| *node == payment.sender).map(|(_, group)| group);
            for group in sender.into_iter().chain([&mut self.hosts[host_indices[payment.sender as usize]]]) {
                group.latencies_ms.add_value(result.latency_ms);
                if result.latency_ms >= slow_latency_ms {
                    group.interrupted_count += u64::from(has_outage(payment.sender) || has_outage(payment.receiver));
                    group.retried_count += u64::from(result.attempt_count > 1);
                }
            }
        });
    }
}
