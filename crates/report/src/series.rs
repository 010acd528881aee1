//! The time series that `report.html` plots.

use std::collections::BTreeMap;

use sablewire_audit::{Profile, RevenueSample, Rows, RunRecords, Samples};
use sablewire_scenario::Scenario;

use crate::{
    availability::{Availability, Score},
    chart::{Chart, Point, Series},
    report::compute_cpu_ms,
    statistics::{Group, GroupCounter, GroupStatistics, compute_ratio},
    timing::{Shares, compute_tick_rate},
};

const MAX_INTERVAL_COUNT: u64 = 120;
const MIN_INTERVAL_MS: u64 = 500;

/// Returns the charts that have data.
pub(crate) fn build_charts(scenario: &Scenario, records: &RunRecords, rows: Rows) -> Vec<Chart> {
    let duration_ms = scenario.compute_duration_ms();
    let mut charts = build_payment_charts(scenario, rows, duration_ms);
    charts.extend([build_slot_chart, build_revenue_chart, build_cpu_chart].map(|build| build(&records.samples)));
    drop_empty_charts(charts, duration_ms)
}

pub(crate) fn build_timing_charts(profile: &Profile, duration_ms: u64) -> Vec<Chart> {
    let mut times_by_second = BTreeMap::<_, Vec<_>>::new();
    for (time_ms, times) in profile.hosts.iter().flat_map(|host| &host.cpu_samples) {
        times_by_second.entry(time_ms / 1000).or_default().push(*times);
    }
    let list_shares = |index: usize| {
        let compute_point = |(second, times): (&u64, &Vec<_>)| {
            (second * 1000 + 500, 100.0 * Shares::from_times(times.iter().copied(), 0).to_array()[index])
        };
        (Shares::LABELS[index], times_by_second.iter().map(compute_point).collect())
    };
    let tick_pairs = profile.hosts.iter().flat_map(|host| host.ticks.windows(2));
    let tick_rates = tick_pairs.filter_map(|pair| Some((pair[0].0.midpoint(pair[1].0), compute_tick_rate(pair)?)));
    let charts = vec![
        build_chart("Use of all hosts' cores (%)", [0, 1, 2, 3, 4].map(list_shares)),
        build_chart("Ticks per second", [("ledger", tick_rates.collect())]),
    ];
    drop_empty_charts(charts, duration_ms)
}

pub(crate) fn build_availability_charts(availability: &Availability, duration_ms: u64) -> Vec<Chart> {
    let extract = |is_healthy: bool, get_value: fn(Score) -> Option<f64>| {
        let seconds = availability.seconds.iter();
        let scores = seconds.map(|(second, scores)| (second, if is_healthy { scores.healthy } else { scores.other }));
        scores.filter_map(|(second, score)| Some((second * 1000 + 500, get_value(score)?))).collect()
    };
    let get_success = |score: Score| Some(100.0 * score.success_rate?);
    let charts = vec![
        build_chart(
            "Settled within 10 s (%)",
            [("with a healthy route", extract(true, get_success)), ("others", extract(false, get_success))],
        ),
        build_chart(
            "Latency with a healthy route (ms)",
            [
                ("p50", extract(true, |score| Some(score.latency?.p50_ms as f64))),
                ("p99", extract(true, |score| Some(score.latency?.p99_ms as f64))),
            ],
        ),
    ];
    drop_empty_charts(charts, duration_ms)
}

/// Also drops the points after `duration_ms`.
fn drop_empty_charts(mut charts: Vec<Chart>, duration_ms: u64) -> Vec<Chart> {
    for chart in &mut charts {
        chart.series.iter_mut().for_each(|series| series.points.retain(|(time_ms, _)| *time_ms <= duration_ms));
        chart.series.retain(|series| !series.points.is_empty());
    }
    charts.retain(|chart| !chart.series.is_empty());
    charts
}

fn build_payment_charts(scenario: &Scenario, rows: Rows, duration_ms: u64) -> Vec<Chart> {
    let interval_count = (duration_ms / MIN_INTERVAL_MS).clamp(1, MAX_INTERVAL_COUNT);
    let interval_ms = duration_ms.div_ceil(interval_count);
    let mut groups = [Group::Honest, Group::Victim, Group::Attack]
        .map(|group| (group, vec![GroupCounter::default(); interval_count as usize]));
    let is_victim = scenario.build_victim_filter();
    rows.visit(|row| {
        let is_victim = is_victim(row.payment);
        for (_, counters) in groups.iter_mut().filter(|(group, _)| group.contains(row.payment, is_victim)) {
            counters[(row.payment.time_ms / interval_ms) as usize].add_row(&row);
        }
    });
    let compute_interval = |(index, counter): (u64, GroupCounter)| {
        (index * interval_ms + interval_ms / 2, counter.compute_statistics(interval_ms))
    };
    let [honest, victims, attacks] =
        groups.map(|(_, counters)| Vec::from_iter((0..).zip(counters).map(compute_interval)));
    let extract = |intervals: &[(u64, GroupStatistics)], get_value: &dyn Fn(&GroupStatistics) -> Option<f64>| {
        intervals.iter().filter_map(|(time_ms, statistics)| Some((*time_ms, get_value(statistics)?))).collect()
    };
    let get_success = |statistics: &GroupStatistics| Some(statistics.success_rate? * 100.0);
    let get_send_rate = |statistics: &GroupStatistics| compute_ratio(statistics.row_count * 1000, interval_ms);
    vec![
        build_chart(
            "Success rate (%)",
            [("honest", extract(&honest, &get_success)), ("victims", extract(&victims, &get_success))],
        ),
        build_chart(
            "Payments per second",
            [
                ("honest settled", extract(&honest, &|statistics| Some(statistics.settled_per_second))),
                ("victims settled", extract(&victims, &|statistics| Some(statistics.settled_per_second))),
                ("attack sent", extract(&attacks, &get_send_rate)),
            ],
        ),
        build_chart(
            "Honest latency, net of holds (ms)",
            [
                ("p50", extract(&honest, &|statistics| Some(statistics.latency?.p50_ms as f64))),
                ("p99", extract(&honest, &|statistics| Some(statistics.latency?.p99_ms as f64))),
            ],
        ),
    ]
}

fn build_chart<const N: usize>(title: &'static str, series: [(&'static str, Vec<Point>); N]) -> Chart {
    let series = series.into_iter().enumerate();
    Chart {
        title,
        series: series.map(|(color_index, (label, points))| Series { label, color_index, points }).collect(),
    }
}

/// Combines the newest value of each key, at most once per `MIN_INTERVAL_MS`. Nodes are not sampled simultaneously.
fn combine_samples<K: Ord>(
    samples: impl Iterator<Item = (u64, K, u64)>,
    combine: fn(&BTreeMap<K, u64>) -> u64,
) -> Vec<Point> {
    let mut samples: Vec<_> = samples.collect();
    samples.sort_by_key(|(time_ms, _, _)| *time_ms);
    let (mut values, mut points) = (BTreeMap::new(), BTreeMap::new());
    for (time_ms, key, value) in samples {
        values.insert(key, value);
        points.insert(time_ms / MIN_INTERVAL_MS, (time_ms, combine(&values) as f64));
    }
    points.into_values().collect()
}

fn build_slot_chart(samples: &Samples) -> Chart {
    let slots = samples.slots.iter();
    let counts =
        slots.map(|sample| (sample.time_ms, (sample.scid, sample.node), u64::from(sample.outgoing_htlc_count)));
    let mean = combine_samples(counts.clone(), |counts| counts.values().sum::<u64>() / counts.len() as u64);
    let maximum = combine_samples(counts, |counts| counts.values().copied().fold(0, u64::max));
    build_chart("Slots in use per target channel direction", [("mean", mean), ("maximum", maximum)])
}

fn build_revenue_chart(samples: &Samples) -> Chart {
    let accumulate = |get_msat: fn(&RevenueSample) -> u64| {
        let totals = samples.revenue.iter().map(|sample| (sample.time_ms, sample.node, get_msat(sample)));
        combine_samples(totals, |totals| totals.values().sum())
    };
    build_chart(
        "Target nodes' cumulative revenue (msat)",
        [
            ("success fees", accumulate(|sample| sample.success_fee_earned_msat.0)),
            ("upfront fees", accumulate(|sample| sample.upfront_fee_earned_msat.0)),
        ],
    )
}

fn build_cpu_chart(samples: &Samples) -> Chart {
    // CPU time has a coarse resolution, so samples in quick succession give no usable rate.
    let mut resources = samples.resources.clone();
    resources.dedup_by(|later, earlier| later.time_ms < earlier.time_ms + MIN_INTERVAL_MS);
    let compute_cores = |index: usize| {
        let compute_point = |pair: &[sablewire_audit::ResourceSample]| {
            let cpu_ms = compute_cpu_ms(&pair[0], &pair[1])[index];
            (pair[0].time_ms.midpoint(pair[1].time_ms), cpu_ms as f64 / (pair[1].time_ms - pair[0].time_ms) as f64)
        };
        resources.windows(2).map(compute_point).collect()
    };
    build_chart(
        "CPU (cores)",
        [("nodes", compute_cores(0)), ("ledger", compute_cores(1)), ("launcher", compute_cores(2))],
    )
}
