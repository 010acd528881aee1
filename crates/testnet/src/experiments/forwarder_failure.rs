//! The time to settle over another route when a forwarder stops answering.

use sablewire_proto::Msat;
use sablewire_scenario::{
    Assignment, Fault, FaultAction, FaultTarget, NodeIndex, Payment, Phase, PhaseName, Regions, Scenario, Topology,
    files::values::format_variant,
};

use super::{Experiment, ExperimentResult, Measurement, format_rows};

const TICK_MS: u64 = 1000;
/// Of every link, also those to the ledger.
const ROUND_TRIP_MS: u64 = 80;
const CHANNEL_CAPACITY: Msat = Msat(100_000_000_000);
const AMOUNT: Msat = Msat(1_000_000);
/// Makes senders prefer the route that fails.
const DETOUR_BASE_FEE: Msat = Msat(20_000);
const FAULT_START_MS: u64 = 4000;
/// Payments start from this long before the fault until as long after it, so that it finds one in every state.
const LOAD_MARGIN_MS: u64 = 1000;
const MAX_LATENCY_MS: u64 = 10_000;

impl Experiment {
    pub(super) async fn measure_forwarder_failure(&self) -> ExperimentResult {
        let (forwarder_count, duration_ms) = (self.get_count(3), self.duration_ms.unwrap_or(15_000));
        let interval_ms = (1000.0 / self.rate.unwrap_or(50.0)).max(1.0) as usize;
        let phases = vec![Phase { name: PhaseName::Baseline, duration_ms: FAULT_START_MS + duration_ms + TICK_MS }];
        let mut scenario = Scenario { seed: self.seed.into(), tick_ms: TICK_MS, phases, ..Scenario::default() };
        // Each case has a network of its own.
        let mut cases = Vec::new();
        for action in [FaultAction::Kill, FaultAction::Pause, FaultAction::Isolate] {
            for (position, index) in [("first", 0), ("middle", forwarder_count / 2), ("last", forwarder_count - 1)] {
                let name = format!("{}-{position}", format_variant(action));
                let [sender, receiver] =
                    ["sender", "receiver"].map(|role| scenario.topology.add_node(format!("{name}-{role}")));
                let [route, _] = [("route", None), ("detour", Some(DETOUR_BASE_FEE))].map(|(role, base_fee)| {
                    add_route(
                        &mut scenario.topology,
                        &format!("{name}-{role}"),
                        [sender, receiver],
                        forwarder_count,
                        base_fee,
                    )
                });
                // The cases differ in the part of a tick that has passed.
                let time_ms = FAULT_START_MS + cases.len() as u64 * TICK_MS / 9;
                scenario.faults.push(Fault { time_ms, action, target: FaultTarget::Node(route[index]), duration_ms });
                let times_ms = (time_ms - LOAD_MARGIN_MS..time_ms + LOAD_MARGIN_MS).step_by(interval_ms);
                scenario.payments.extend(times_ms.map(|time_ms| Payment {
                    time_ms,
                    sender,
                    receiver,
                    amount_msat: AMOUNT,
                    ..Payment::default()
                }));
                cases.push((name, sender));
            }
        }
        let assignment = Assignment {
            nodes: vec![0; scenario.topology.node_count()],
            replicas: vec![0; self.options.ledger_replicas.map_or(1, usize::from)],
        };
        scenario.placement.regions = Some(Regions { round_trip_ms: vec![vec![ROUND_TRIP_MS]], assignment });

        let mut measurement = Measurement::execute_run(self.create_run(scenario)).await?;
        for (name, sender) in cases {
            // A payment that the fault has not delayed shows nothing.
            let rows: Vec<_> = measurement
                .list_rows()
                .filter(|(payment, result)| {
                    payment.sender == sender && (result.latency_ms > TICK_MS || !result.is_settled())
                })
                .collect();
            let is_met = !rows.is_empty()
                && rows.iter().all(|(_, result)| result.is_settled() && result.latency_ms <= MAX_LATENCY_MS);
            let retried_count = rows.iter().filter(|(_, result)| result.attempt_count > 1).count();
            let value = format!("{}; {retried_count} by a retry", format_rows(rows.into_iter()));
            measurement.add_verdict(format!("{name}: delayed payments settle in {MAX_LATENCY_MS} ms"), is_met, value);
        }
        measurement.add_ledger_figures();
        Ok(measurement)
    }
}

/// Connects the two `ends` through `forwarder_count` new nodes, and returns those.
fn add_route(
    topology: &mut Topology,
    name: &str,
    ends: [NodeIndex; 2],
    forwarder_count: usize,
    base_fee: Option<Msat>,
) -> Vec<NodeIndex> {
    let forwarders: Vec<_> = (0..forwarder_count).map(|index| topology.add_node(format!("{name}{index}"))).collect();
    for pair in [&ends[..1], &forwarders, &ends[1..]].concat().windows(2) {
        let policy = &mut topology.connect_nodes([pair[0], pair[1]], CHANNEL_CAPACITY).policies[0];
        policy.base_fee_msat = base_fee.unwrap_or(policy.base_fee_msat);
    }
    forwarders
}
