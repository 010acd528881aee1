//! The outage of the node that forwards the most payments.

use std::sync::Arc;

use anyhow::{Context, anyhow};
use foldhash::HashMap;
use sablewire_audit::read_run;
use sablewire_report::{Outage, find_healthy_rows, is_immediate};
use sablewire_scenario::{
    Fault, FaultAction, FaultTarget, NodeIndex, PaymentClass, PhaseName, Scenario, generate::Preset,
};

use super::{Experiment, ExperimentResult, Measurement, format_rows};
use crate::{RunOutput, TestnetError, routes::ScenarioRouter};

const OUTAGE_MS: u64 = 5000;
const MAX_SAMPLED_ROW_COUNT: usize = 100_000;

impl Experiment {
    pub(super) fn build_hub_failure_scenario(&self) -> ExperimentResult<Scenario> {
        let mut scenario = self.build_scenario(Preset::Mission, 5000, |parameters| {
            (parameters.outage_count, parameters.attack_ms) = (0, self.duration_ms.unwrap_or(20_000));
            parameters.slow_jam_ticks = parameters.slow_jam_ticks.min(parameters.attack_ms / parameters.tick_ms);
        })?;
        let hub = find_busiest_forwarder(&scenario)
            .ok_or_else(|| TestnetError::InvalidInput(anyhow!("no node forwards a payment; raise --rate")))?;
        let attack_ms = scenario.find_phase_range(PhaseName::Attack).expect("its duration is not 0");
        let (time_ms, target) = (attack_ms.start.midpoint(attack_ms.end), FaultTarget::Node(hub));
        scenario.faults = vec![Fault { time_ms, action: FaultAction::Kill, target, duration_ms: OUTAGE_MS }];
        Ok(scenario)
    }

    pub(super) async fn measure_hub_failure(&self) -> ExperimentResult {
        let mut measurement = match self.from_records {
            true => self.read_measurement().map_err(TestnetError::InvalidInput)?,
            false => Measurement::execute_run(self.create_run(self.build_hub_failure_scenario()?)).await?,
        };
        add_figures(&mut measurement).map_err(TestnetError::InvalidInput)?;
        Ok(measurement)
    }

    pub(super) fn read_measurement(&self) -> anyhow::Result<Measurement> {
        let (scenario, records) = read_run(&self.output_directory)?;
        let output = RunOutput::write_reports(&scenario, records, None, &self.output_directory)?;
        Ok(Measurement::new(Arc::new(scenario), output))
    }
}

/// Routes evenly spaced honest rows as their senders would on an uncongested network.
fn find_busiest_forwarder(scenario: &Scenario) -> Option<NodeIndex> {
    let (mut router, mut forward_counts) = (ScenarioRouter::new(scenario), HashMap::<_, u64>::default());
    let payments = scenario.payments.iter().step_by(scenario.payments.len() / MAX_SAMPLED_ROW_COUNT + 1);
    for payment in payments.filter(|payment| payment.class != PaymentClass::Attack) {
        for hop in router.find_route(payment).unwrap_or_default().iter().rev().skip(1) {
            *forward_counts.entry(hop.payee).or_default() += 1;
        }
    }
    let counts =
        router.node_ids.iter().zip(0..).filter_map(|(node_id, node)| Some((forward_counts.get(node_id)?, node)));
    counts.max().map(|(_, node)| node)
}

fn add_figures(measurement: &mut Measurement) -> anyhow::Result<()> {
    let scenario = Arc::clone(&measurement.scenario);
    let [Fault { time_ms: kill_ms, target: FaultTarget::Node(hub), duration_ms, .. }] = scenario.faults[..] else {
        anyhow::bail!("the scenario has {} faults, expected one fault of a node", scenario.faults.len());
    };
    let attack_ms = scenario.find_phase_range(PhaseName::Attack).context("the scenario has no attack phase")?;
    let nodes = &measurement.output.records.nodes;
    let hub_record = nodes.iter().find(|record| record.node == hub).context("the records omit the killed node")?;
    let forward_count = hub_record.totals.settled_forward_count;
    let other_counts =
        nodes.iter().filter(|record| record.node != hub).map(|record| record.totals.settled_forward_count);
    let channel_count = scenario.topology.channels.iter().filter(|channel| channel.nodes.contains(&hub)).count();
    let description = format!(
        "{channel_count} channels; {forward_count} settled forwards, against at most {} for another node",
        other_counts.max().unwrap_or(0)
    );
    measurement.add_figure("Killed hub", description);

    let is_healthy = find_healthy_rows(&scenario, [Outage { node: hub, range_ms: 0..u64::MAX }]);
    let (pre_kill_ms, return_ms) = (kill_ms.saturating_sub(500), kill_ms + duration_ms);
    for (period, range_ms) in [
        ("before the kill", attack_ms.start..pre_kill_ms),
        ("in the last 500 ms before it", pre_kill_ms..kill_ms),
        ("in the first second of the outage", kill_ms..kill_ms + 1000),
        ("in the whole outage", kill_ms..return_ms),
        ("after the return", return_ms..u64::MAX),
    ] {
        let rows = measurement.list_rows().zip(&is_healthy).filter_map(|(row, is_healthy)| is_healthy.then_some(row));
        let rows = rows.filter(|(payment, _)| is_immediate(payment) && range_ms.contains(&payment.time_ms));
        measurement.add_figure(format!("Payments that can avoid it, {period}"), format_rows(rows));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use sablewire_proto::{Msat, Scid};
    use sablewire_scenario::{Channel, Payment};

    use super::*;

    #[test]
    fn busiest_forwarder_is_neither_the_node_with_most_channels_nor_an_endpoint() {
        let mut scenario = Scenario::default();
        scenario.topology.aliases = (0..7).map(|node| format!("n{node}")).collect();
        for (scid, nodes) in (1..).map(Scid).zip([[0, 1], [0, 2], [0, 3], [0, 4], [4, 5], [5, 6]]) {
            let channel = Channel {
                scid,
                capacity_msat: Msat(1_000_000_000),
                nodes,
                first_balance_msat: None,
                policies: Default::default(),
            };
            scenario.topology.channels.push(channel);
        }
        assert_eq!(find_busiest_forwarder(&scenario), None);
        let create_payment =
            |(sender, receiver)| Payment { sender, receiver, amount_msat: Msat(1000), ..Payment::default() };
        scenario.payments = [(1, 2), (4, 6), (4, 6), (5, 6)].map(create_payment).into();
        assert_eq!(find_busiest_forwarder(&scenario), Some(5));
    }
}
