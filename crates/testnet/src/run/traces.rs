//! Joins the nodes' steps for each sampled payment, and splits its latency.

use std::num::NonZeroU32;

use foldhash::{HashMap, HashSet};
use sablewire_api::{Trace, TraceEvent, TraceStep, get_trace_key};
use sablewire_audit::{PaymentResult, PaymentTrace, Profile, Rows};
use sablewire_scenario::{NodeIndex, Scenario};
use serde::{Deserialize, Serialize};

use super::{clock::ScenarioClock, load::RowRecord};

/// About this many rows of a large scenario are sampled.
const SAMPLED_ROW_COUNT: usize = 20_000;
const MIN_TRACE_INTERVAL: usize = 8;

pub fn choose_trace_interval(row_count: usize) -> Option<NonZeroU32> {
    NonZeroU32::new((row_count / SAMPLED_ROW_COUNT).max(MIN_TRACE_INTERVAL) as u32)
}

/// What one host's nodes have traced. Its times are microseconds from that host's time 0.
#[derive(Default, Serialize, Deserialize)]
pub struct HostTraces {
    steps: Vec<(NodeIndex, TraceStep)>,
    settled_invoices: Vec<(u64, u64)>,
    /// The payment key and the `row_index` of each local row whose lock or invoice is sampled.
    rows: Vec<(u64, usize)>,
}

impl HostTraces {
    pub fn new(
        traces: impl Iterator<Item = (NodeIndex, Trace)>,
        rows: &[RowRecord],
        trace_interval: u32,
        clock: ScenarioClock,
    ) -> Self {
        let origin_us =
            sablewire_node::read_clock_us().saturating_sub(clock.to_instant(0).elapsed().as_micros() as u64);
        let (mut host, mut payment_keys) = (Self::default(), HashSet::default());
        for (node, trace) in traces {
            for mut step in trace.steps.into_iter().filter(|step| step.input != TraceEvent::Request(None)) {
                [step.start_us, step.end_us] = [step.start_us, step.end_us].map(|time| time.saturating_sub(origin_us));
                host.steps.push((node, step));
                if let TraceEvent::Request(key) = step.input {
                    payment_keys.extend(key);
                }
            }
            let invoices = trace.settled_invoices.into_iter();
            host.settled_invoices.extend(invoices.map(|(key, time_us)| (key, time_us.saturating_sub(origin_us))));
        }
        let keys = rows.iter().filter_map(|row| Some((get_trace_key(&row.payment_hash?.0), row.row_index)));
        host.rows
            .extend(keys.filter(|(key, _)| key.is_multiple_of(trace_interval.into()) || payment_keys.contains(key)));
        host
    }
}

/// A step, with the host and the region of its node.
#[derive(Clone, Copy)]
struct LocatedStep {
    step: TraceStep,
    location: (usize, Option<u32>),
}

/// Returns a profile without hosts. `hosts` is in the order of `host_index`.
pub fn join_traces(scenario: &Scenario, rows: Rows, hosts: &[HostTraces]) -> Profile {
    let row_indices: HashMap<_, _> = hosts.iter().flat_map(|host| host.rows.iter().copied()).collect();
    let (sampled_indices, mut settled_rows) = (HashSet::from_iter(row_indices.values().copied()), HashMap::default());
    rows.visit(|row| {
        if row.result.is_settled() && sampled_indices.contains(&row.index) {
            settled_rows.insert(row.index, (row.index, row.payment.time_ms, row.result.clone()));
        }
    });
    let find_settled_row = |key| settled_rows.get(row_indices.get(&key)?);
    let mut steps_by_lock = HashMap::<_, Vec<_>>::default();
    for (host_index, host) in hosts.iter().enumerate() {
        for &(node, step) in &host.steps {
            let region = scenario.placement.regions.as_ref().map(|regions| regions.get_node_region(node));
            steps_by_lock.entry(step.lock_key).or_default().push(LocatedStep { step, location: (host_index, region) });
        }
    }
    let mut profile = Profile::default();
    for steps in steps_by_lock.values() {
        for first in steps {
            let TraceEvent::Request(Some(key)) = first.step.input else { continue };
            let Some(&(row_index, time_ms, ref result)) = find_settled_row(key) else { continue };
            match follow_steps(first, steps) {
                Some(path) => profile.payments.push(split_latency(&path, row_index, time_ms, result)),
                None => profile.incomplete_trace_count += 1,
            }
        }
    }
    for &(key, time_us) in hosts.iter().flat_map(|host| &host.settled_invoices) {
        let Some(&(row_index, time_ms, ref result)) = find_settled_row(key) else { continue };
        let sender_time_ms = time_ms + result.latency_ms;
        profile.receiver_lags_ms.push((row_index, (time_us / 1000) as i64 - sender_time_ms as i64));
    }
    profile.payments.sort_unstable_by_key(|trace| trace.row_index);
    profile.receiver_lags_ms.sort_unstable();
    profile
}

/// Returns the steps from `first` to the payment's result, in the order in which each has caused the next.
fn follow_steps(first: &LocatedStep, steps: &[LocatedStep]) -> Option<Vec<LocatedStep>> {
    let last = *steps.iter().find(|located| located.step.output == TraceEvent::Result)?;
    let (mut path, mut output) = (vec![*first], first.step.output);
    while path.len() < steps.len() {
        if let TraceEvent::Settle(scid) = output {
            // The sender can learn without an `Ack` that its peer has the settle.
            let is_acknowledged = last.step.input == TraceEvent::Ack(scid);
            path.extend(steps.iter().find(|located| is_acknowledged && located.step.input == output));
            path.push(last);
            return Some(path);
        }
        let next = steps.iter().find(|located| located.step.input == output)?;
        path.push(*next);
        output = next.step.output;
    }
    None
}

/// The path crosses each link equally often in both directions, so the offsets of the hosts' clocks cancel.
fn split_latency(path: &[LocatedStep], row_index: usize, time_ms: u64, result: &PaymentResult) -> PaymentTrace {
    let (first, last) = (path[0].step, path[path.len() - 1].step);
    // `latency_ms` is rounded down.
    let (start_us, latency_us) = (time_ms as i64 * 1000, result.latency_ms as i64 * 1000 + 500);
    let mut trace = PaymentTrace {
        row_index,
        // A request can arrive during the cycle that handles it.
        sender_queue_us: (first.start_us as i64 - start_us).max(0),
        response_us: start_us + latency_us - last.end_us as i64,
        ..PaymentTrace::default()
    };
    for (index, LocatedStep { step, .. }) in path.iter().enumerate() {
        let duration_us = step.end_us.saturating_sub(step.start_us);
        let other_us = duration_us.saturating_sub(step.write_us + step.write_queue_us);
        trace.disk_us += step.write_us as i64;
        trace.write_wait_us += step.write_queue_us as i64;
        trace.computing_us += step.cpu_us as i64;
        if index == 0 && result.attempt_count > 1 {
            trace.earlier_attempts_us = other_us as i64 - step.cpu_us as i64;
        }
    }
    for (sender, receiver) in path.iter().zip(&path[1..]) {
        let is_shared_memory = sender.step.is_hosted && sender.location == receiver.location;
        if sender.step.output == receiver.step.input && !is_shared_memory {
            trace.network_us += receiver.step.start_us as i64 - sender.step.end_us as i64;
        }
    }
    let PaymentTrace { sender_queue_us, earlier_attempts_us, computing_us, disk_us, network_us, .. } = trace;
    let measured_us = sender_queue_us + earlier_attempts_us + computing_us + disk_us + network_us;
    PaymentTrace { node_wait_us: latency_us - measured_us - trace.write_wait_us - trace.response_us, ..trace }
}

#[cfg(test)]
mod tests {
    use sablewire_api::{PaymentStatus, TraceEvent::*};
    use sablewire_proto::Scid;
    use sablewire_scenario::Payment;

    use super::*;

    /// Node 0 pays node 1 on another host, whose clock is `offset_us` ahead. Each message takes 2 ms.
    fn build_hosts(offset_us: i64) -> [HostTraces; 2] {
        let build_step = |node: NodeIndex, input, output, start_ms: u64, duration_ms: u64| {
            let start_us = (start_ms * 1000).saturating_add_signed(offset_us * i64::from(node));
            let end_us = start_us + duration_ms * 1000;
            let [cpu_us, write_us, write_queue_us] = [100, 1000, 10];
            let is_hosted = false;
            (
                node,
                TraceStep { lock_key: 9, input, output, is_hosted, start_us, end_us, cpu_us, write_us, write_queue_us },
            )
        };
        let scid = Scid(1);
        let sender = HostTraces {
            steps: vec![
                build_step(0, Request(Some(5)), Add(scid), 103, 2),
                build_step(0, Fulfill(scid), Settle(scid), 119, 2),
                build_step(0, Ack(scid), Result, 127, 2),
            ],
            rows: vec![(5, 0)],
            ..HostTraces::default()
        };
        let receiver = HostTraces {
            steps: vec![
                build_step(1, Settle(scid), Ack(scid), 123, 2),
                build_step(1, Add(scid), Fulfill(scid), 107, 10),
            ],
            settled_invoices: vec![(5, 630_000)],
            ..HostTraces::default()
        };
        [sender, receiver]
    }

    fn join_hosts(hosts: &[HostTraces], attempt_count: u32) -> Profile {
        let scenario =
            Scenario { payments: vec![Payment { time_ms: 100, ..Payment::default() }], ..Scenario::default() };
        let result =
            PaymentResult { status: PaymentStatus::Settled, attempt_count, ..PaymentResult::not_started("", 30) };
        join_traces(&scenario, Rows::Memory(&scenario.payments, &[result], &[None]), hosts)
    }

    #[test]
    fn parts_sum_to_the_latency_whatever_the_offset_of_the_clocks() {
        for (offset_us, attempt_count, earlier_attempts_us) in [(0, 1, 0), (50_000, 1, 0), (-50_000, 2, 890)] {
            let profile = join_hosts(&build_hosts(offset_us), attempt_count);
            let expected = PaymentTrace {
                row_index: 0,
                sender_queue_us: 3000,
                earlier_attempts_us,
                computing_us: 500,
                disk_us: 5000,
                network_us: 8000,
                write_wait_us: 50,
                node_wait_us: 12_450 - earlier_attempts_us,
                response_us: 1500,
            };
            assert_eq!((profile.payments, profile.receiver_lags_ms), (vec![expected], vec![(0, 500)]));
        }
    }

    #[test]
    fn lost_step_voids_a_trace_unless_it_is_the_acknowledgement() {
        for (step_index, expected) in [(0, (Some(4000), 0)), (1, (None, 1))] {
            let mut hosts = build_hosts(50_000);
            hosts[1].steps.remove(step_index);
            let profile = join_hosts(&hosts, 1);
            let network_us = profile.payments.first().map(|trace| trace.network_us);
            assert_eq!((network_us, profile.incomplete_trace_count), expected);
        }
    }
}
