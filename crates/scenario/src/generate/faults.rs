//! Random fault schedules.

use rand::{Rng, seq::IndexedRandom};

use super::{GenerateError, Parameters, Random};
use crate::{Fault, FaultAction, FaultTarget, NodeIndex, Scenario};

const LEDGER_FAULT_SHARE: f64 = 0.05;
/// The time after a fault in which its target reconnects and catches up.
const RECOVERY_MS: u64 = 1500;
const MAX_DRAW_COUNT: usize = 1000;

/// `flows_msat` has the expected flow of each channel direction.
pub(super) fn generate_faults(
    parameters: &Parameters,
    scenario: &Scenario,
    flows_msat: &[u64],
    random: &mut Random,
) -> Result<Vec<Fault>, GenerateError> {
    let nodes = list_honest_nodes_by_flow(scenario, flows_msat);
    let (low_flow_nodes, run_ms) = (&nodes[..nodes.len().div_ceil(2)], parameters.compute_duration_ms());
    let mut faults: Vec<Fault> = Vec::new();
    for (count, nodes, actions, ledger_share) in [
        (parameters.outage_count, low_flow_nodes, &FaultAction::OUTAGES[..], 0.0),
        (parameters.fault_count, &nodes, &parameters.fault_actions, LEDGER_FAULT_SHARE),
    ] {
        let mut sample_fault = || {
            let action = *actions.choose(random).expect("the parameters are validated");
            // A single ledger replica has no peer to recover its history from.
            let target = match !action.loses_history() && random.random_bool(ledger_share) {
                true => FaultTarget::Ledger,
                false => FaultTarget::Node(*nodes.choose(random).expect("a topology has honest nodes")),
            };
            let mean_ms = parameters.fault_duration_ms;
            let duration_ms = random.random_range(mean_ms / 2..=mean_ms * 3 / 2).min(run_ms);
            Fault { time_ms: random.random_range(0..=run_ms - duration_ms), action, target, duration_ms }
        };
        for _ in 0..count {
            let mut candidates = std::iter::repeat_with(&mut sample_fault).take(MAX_DRAW_COUNT);
            let fault = candidates.find(|fault| !faults.iter().any(|other| is_conflict(scenario, fault, other)));
            faults.push(fault.ok_or_else(|| {
                let remedy = "lengthen the phases, add nodes or shorten fault-duration-ms";
                GenerateError(format!("only {} faults and outages fit in {run_ms} ms; {remedy}", faults.len()))
            })?);
        }
    }
    faults.sort_by_key(|fault| fault.time_ms);
    Ok(faults)
}

fn list_honest_nodes_by_flow(scenario: &Scenario, flows_msat: &[u64]) -> Vec<NodeIndex> {
    let mut node_flows_msat = vec![0u128; scenario.topology.node_count()];
    for (channel, flows_msat) in scenario.topology.channels.iter().zip(flows_msat.chunks(2)) {
        for node in channel.nodes {
            node_flows_msat[node as usize] += u128::from(flows_msat[0]) + u128::from(flows_msat[1]);
        }
    }
    let mut nodes: Vec<NodeIndex> = (0..node_flows_msat.len() as NodeIndex).collect();
    nodes.retain(|node| !scenario.attackers.contains(node));
    nodes.sort_by_key(|&node| node_flows_msat[node as usize]);
    nodes
}

/// A target has one fault at a time. Both ends of a channel never lose their history together, which would destroy
/// every copy of its state.
fn is_conflict(scenario: &Scenario, first: &Fault, second: &Fault) -> bool {
    let compute_recovery_end_ms = |fault: &Fault| {
        // A node that lost its history catches up only once its peers' own faults have ended.
        let peer_wait_ms = if fault.action.loses_history() { 3 * fault.duration_ms } else { 0 };
        fault.compute_end_ms() + peer_wait_ms + RECOVERY_MS
    };
    if first.time_ms >= compute_recovery_end_ms(second) || second.time_ms >= compute_recovery_end_ms(first) {
        return false;
    }
    let are_adjacent = || {
        let mut ends = scenario.topology.channels.iter().map(|channel| channel.nodes.map(FaultTarget::Node));
        ends.any(|ends| ends.contains(&first.target) && ends.contains(&second.target))
    };
    first.target == second.target || (first.action.loses_history() && second.action.loses_history() && are_adjacent())
}
