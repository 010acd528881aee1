//! The mission under default settings and ticks of 1 s, with long paths, faulty peers and a restart of every node.

use std::{collections::BTreeMap, ops::Range};

use sablewire_audit::{NodeRecord, PaymentResult};
use sablewire_proto::{graph::ChannelPolicy, onion::FailureCode};
use sablewire_report::{Outage, find_healthy_rows};
use sablewire_scenario::{
    Fault, FaultAction, FaultTarget, NodeIndex, Outcome, PaymentClass, Scenario, generate::Preset,
};

use super::{Experiment, ExperimentResult, Measurement, format_distribution, format_rows};
use crate::run::restarts::PlannedRestart;

const DEFAULT_NODE_COUNT: usize = 32;
const TICK_MS: u64 = 1000;
/// The delay of what each node sends, by its index. A link's round trip is the sum for its two ends.
const LINK_DELAYS_MS: [u64; 15] = [0, 1, 5, 15, 40, 1, 100, 10, 0, 25, 5, 1, 60, 10, MAX_LINK_DELAY_MS];
const MAX_LINK_DELAY_MS: u64 = 300;
/// Each this many nodes have one slow, one flapping and one hung peer.
const NODES_PER_FAULTY_GROUP: usize = 250;
const SLOW_LINK_KBIT_PER_SECOND: u32 = 64;
const FLAP_INTERVAL_MS: usize = 2000;
const FLAP_DURATION_MS: u64 = 100;
/// A route is healthy if none of its nodes restarts within this long of the payment's start, either way. It covers the
/// handshakes after a start, and the attempts of a payment, on the longest paths.
const RESTART_MARGIN_MS: u64 = 3000;
const MAX_STOP_MS: u64 = 5000;

struct FaultyGroup {
    slow: NodeIndex,
    flapping: NodeIndex,
    hung: NodeIndex,
}

impl Experiment {
    pub(super) async fn measure_realistic_links(&self) -> ExperimentResult {
        let mut scenario = self.build_realistic_scenario()?;
        let groups = choose_faulty_groups(&scenario);
        let faulty_nodes: Vec<_> = groups.iter().flat_map(|group| [group.slow, group.flapping, group.hung]).collect();
        let (duration_ms, delays_ms) = (scenario.compute_duration_ms(), assign_link_delays(&scenario, &faulty_nodes));
        scenario.faults = groups.iter().flat_map(|group| build_faults(group, duration_ms / 4..duration_ms)).collect();

        // The faulty nodes restart first, before their faults begin.
        let mut nodes: Vec<_> = (0..scenario.topology.node_count() as NodeIndex).collect();
        nodes.sort_by_key(|node| (!faulty_nodes.contains(node), node.reverse_bits()));
        nodes.truncate(self.get_count(u32::MAX));
        let mut run = self.create_run(scenario);
        let plan_restart = |(&node, index)| PlannedRestart { time_ms: index * duration_ms / nodes.len() as u64, node };
        run.restarts = nodes.iter().zip(0_u64..).map(plan_restart).collect();
        // The launcher would choose an interval, and `init` sets none.
        run.options.node_settings.insert(0, "batch_interval_ms=0".into());
        let settings = &mut run.options.individual_node_settings;
        settings
            .extend((0..).zip(&delays_ms).map(|(node, delay)| (node, vec![format!("testing.link_delay_ms={delay}")])));
        for group in &groups {
            let setting = format!("testing.link_kbit_per_second={SLOW_LINK_KBIT_PER_SECOND}");
            settings.entry(group.slow).or_default().push(setting);
        }

        let mut measurement = Measurement::execute_run(run).await?;
        let channels = measurement.scenario.topology.channels.iter();
        let round_trips_ms = channels.map(|channel| channel.nodes.iter().map(|&node| delays_ms[node as usize]).sum());
        measurement.add_figure("Added round trip of a channel", format_distribution(round_trips_ms, "ms"));
        measurement.add_payment_verdicts(&faulty_nodes);
        measurement.add_node_verdicts();
        measurement.add_ledger_figures();
        Ok(measurement)
    }

    /// The default rate is a sixteenth of the mission's. The quick jam keeps its share of the traffic.
    fn build_realistic_scenario(&self) -> ExperimentResult<Scenario> {
        let duration_ms = self.duration_ms.unwrap_or(160_000);
        let mut scenario = self.build_scenario(Preset::Mission, DEFAULT_NODE_COUNT, |parameters| {
            parameters.honest_rate = self.rate.unwrap_or(parameters.honest_rate / 16.0);
            parameters.quick_jam_rate = parameters.honest_rate / 2.0 / parameters.target_count as f64;
            (parameters.tick_ms, parameters.outage_count, parameters.recovery_ms) = (TICK_MS, 0, 0);
            (parameters.warmup_ms, parameters.baseline_ms) = (duration_ms / 4, duration_ms / 8);
            parameters.attack_ms = duration_ms - parameters.warmup_ms - parameters.baseline_ms;
            parameters.slow_jam_ticks = (parameters.attack_ms / TICK_MS).clamp(1, parameters.slow_jam_ticks);
        })?;
        scenario.topology.channels.iter_mut().for_each(|channel| channel.policies = [ChannelPolicy::default(); 2]);
        for payment in scenario.payments.iter_mut().filter(|payment| payment.class == PaymentClass::Swap) {
            payment.hold_ms = payment.hold_ms.min(duration_ms - payment.time_ms);
        }
        Ok(scenario)
    }
}

/// Takes the last nodes of the core, which forward too, but are no hubs.
fn choose_faulty_groups(scenario: &Scenario) -> Vec<FaultyGroup> {
    // The first target channel leads to the first node after the core.
    let core_count = scenario.list_target_channels()[0].nodes[1];
    let build_group = |group_index| {
        let first_node = core_count - 3 * group_index as NodeIndex;
        FaultyGroup { slow: first_node + 2, flapping: first_node + 1, hung: first_node }
    };
    (1..=scenario.topology.node_count().div_ceil(NODES_PER_FAULTY_GROUP)).map(build_group).collect()
}

/// At least one channel between healthy nodes gets the longest round trip.
fn assign_link_delays(scenario: &Scenario, faulty_nodes: &[NodeIndex]) -> Vec<u64> {
    let mut delays_ms: Vec<_> = LINK_DELAYS_MS.into_iter().cycle().take(scenario.topology.node_count()).collect();
    let far_node = LINK_DELAYS_MS.len() as NodeIndex - 1;
    let channels = scenario.topology.channels.iter().filter(|channel| channel.nodes.contains(&far_node));
    let peers = channels.flat_map(|channel| channel.nodes).filter(|node| *node != far_node);
    if let Some(peer) = peers.filter(|peer| !faulty_nodes.contains(peer)).max() {
        delays_ms[peer as usize] = MAX_LINK_DELAY_MS;
    }
    delays_ms
}

fn build_faults(group: &FaultyGroup, range_ms: Range<u64>) -> Vec<Fault> {
    let build_fault =
        |time_ms, action, node, duration_ms| Fault { time_ms, action, target: FaultTarget::Node(node), duration_ms };
    let hang = build_fault(range_ms.start, FaultAction::Pause, group.hung, range_ms.end - range_ms.start);
    let build_flap = |time_ms| build_fault(time_ms, FaultAction::Isolate, group.flapping, FLAP_DURATION_MS);
    range_ms.step_by(FLAP_INTERVAL_MS).map(build_flap).chain([hang]).collect()
}

fn format_failures<'a>(results: impl Iterator<Item = &'a PaymentResult>) -> String {
    let mut counts = BTreeMap::<_, usize>::new();
    for result in results.filter(|result| !result.is_settled()) {
        *counts.entry(result.failure_reason.as_deref().unwrap_or("pending")).or_default() += 1;
    }
    let entries: Vec<_> = counts.iter().map(|(reason, count)| format!("{count} {reason}")).collect();
    if entries.is_empty() { "no failure".into() } else { entries.join(", ") }
}

impl Measurement {
    fn add_payment_verdicts(&mut self, faulty_nodes: &[NodeIndex]) {
        let restarts = self.output.restarts.iter().map(|restart| {
            let end_ms = restart.time_ms + restart.synced_ms + RESTART_MARGIN_MS;
            Outage { node: restart.node, range_ms: restart.time_ms.saturating_sub(RESTART_MARGIN_MS)..end_ms }
        });
        let faults = faulty_nodes.iter().map(|&node| Outage { node, range_ms: 0..u64::MAX });
        let is_healthy = find_healthy_rows(&self.scenario, restarts.chain(faults));
        let [healthy_rows, other_rows] = [true, false].map(|expected| {
            let rows = self.list_rows().zip(&is_healthy).filter(|(_, is_healthy)| **is_healthy == expected);
            rows.map(|(row, _)| row)
                .filter(|(payment, _)| payment.class != PaymentClass::Attack && payment.outcome == Outcome::Settle)
                .collect::<Vec<_>>()
        });
        let (row_count, failure_count) =
            (healthy_rows.len(), healthy_rows.iter().filter(|(_, result)| !result.is_settled()).count());
        let [[healthy_summary, healthy_failures], other_summaries] = [healthy_rows, other_rows]
            .map(|rows| [format_rows(rows.iter().copied()), format_failures(rows.iter().map(|(_, result)| *result))]);
        let reasons = self.list_rows().filter_map(|(_, result)| result.failure_reason.as_deref());
        let refusal_count = reasons.filter(|reason| *reason == FailureCode::NodeOverloaded.as_str()).count();

        let is_met = row_count > 0 && 1000 * failure_count <= row_count;
        self.add_verdict("99.9% of the payments with a healthy route settle", is_met, healthy_summary);
        self.add_verdict("The restarts fail none of them", failure_count == 0, healthy_failures);
        self.add_figure("Payments without a healthy route", other_summaries.join("; "));
        self.add_verdict("No payment is refused as overloaded", refusal_count == 0, format!("{refusal_count} refused"));
    }

    fn add_node_verdicts(&mut self) {
        let stop_times_ms: Vec<_> = self.output.restarts.iter().map(|restart| restart.stop_ms).collect();
        let is_met = stop_times_ms.iter().all(|stop_ms| *stop_ms <= MAX_STOP_MS);
        self.add_verdict("Each stop takes at most 5 s", is_met, format_distribution(stop_times_ms.into_iter(), "ms"));
        let close_count = self.output.records.ledger.closes.len();
        self.add_verdict("No channel closes", close_count == 0, format!("{close_count} closed"));

        let get_amounts = |node: &NodeRecord| {
            (node.ledger_fee_paid_msat.0, (node.totals.success_fee_earned_msat + node.totals.upfront_fee_earned_msat).0)
        };
        let forwarders = self.output.records.nodes.iter().filter(|node| node.totals.settled_forward_count > 0);
        let amounts: Vec<_> = forwarders.map(get_amounts).collect();
        let excess_count = amounts.iter().filter(|(fee, income)| 100 * fee > *income).count();
        let (fee, income) =
            amounts.iter().max_by_key(|(fee, income)| 1_000_000 * fee / income.max(&1)).unwrap_or(&(0, 0));
        let (total_fee, total_income) = amounts.iter().fold((0, 0), |sum, (fee, income)| (sum.0 + fee, sum.1 + income));
        let summary = format!(
            "{excess_count} of {} do; at worst {fee} of {income} msat, together {total_fee} of {total_income} msat",
            amounts.len()
        );
        self.add_verdict("No forwarder pays over 1% of its income to the ledger", excess_count == 0, summary);
    }
}
