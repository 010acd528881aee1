//! Recovery from random faults of every kind, under both jams.

use sablewire_scenario::{Fault, FaultAction, FaultTarget, files::values::format_variant, generate::Preset};

use super::{Experiment, ExperimentResult, Measurement, format_distribution};

impl Experiment {
    pub(super) async fn measure_random_faults(&self) -> ExperimentResult {
        let mut scenario = self.build_scenario(Preset::Mission, 200, |parameters| {
            parameters.attack_ms = self.duration_ms.unwrap_or(150_000);
            parameters.slow_jam_ticks = parameters.slow_jam_ticks.min(parameters.attack_ms / parameters.tick_ms);
            (parameters.outage_count, parameters.fault_count) = (0, self.get_count(1000));
            (parameters.fault_actions, parameters.fault_duration_ms) = (FaultAction::ALL.to_vec(), 1500);
        })?;
        // Only a replicated ledger survives the loss of a disk, so the generator draws no such fault.
        if self.options.ledger_replicas.is_some_and(|count| count > 1) {
            let ledger_faults = scenario.faults.iter_mut().filter(|fault| fault.target == FaultTarget::Ledger);
            ledger_faults
                .zip(FaultAction::ALL.into_iter().rev().cycle())
                .for_each(|(fault, action)| fault.action = action);
        }
        let faults = scenario.faults.clone();
        let exceeds_expiry_delta = |fault: &&Fault| {
            let mut ends =
                scenario.topology.channels.iter().flat_map(|channel| channel.nodes.into_iter().zip(channel.policies));
            ends.any(|(node, policy)| {
                fault.target == FaultTarget::Node(node)
                    && fault.duration_ms > u64::from(policy.cltv_expiry_delta) * scenario.tick_ms
            })
        };
        let long_outage_count = faults.iter().filter(exceeds_expiry_delta).count();
        let mut measurement = Measurement::execute_run(self.create_run(scenario)).await?;
        for action in FaultAction::ALL {
            let recoveries = measurement.output.recoveries.iter().filter(|recovery| recovery.action == action);
            let times = format_distribution(recoveries.filter_map(|recovery| recovery.channels_active_ms), "ms");
            let fault_count = faults.iter().filter(|fault| fault.action == action).count();
            measurement
                .add_figure(format!("Channels active after {} ({fault_count} faults)", format_variant(action)), times);
        }
        measurement
            .add_figure("Ledger faults", faults.iter().filter(|fault| fault.target == FaultTarget::Ledger).count());
        let unobserved_count =
            measurement.output.recoveries.iter().filter(|recovery| recovery.channels_active_ms.is_none()).count();
        let times_ms = measurement.output.recoveries.iter().filter_map(|recovery| recovery.channels_active_ms);
        let late_count = times_ms.filter(|time_ms| *time_ms > 1000).count();
        measurement.add_figure("Channels active only after more than 1 s", late_count);
        measurement.add_figure("Channels still inactive after 10 s or at the node's next fault", unobserved_count);
        let ledger_down_count =
            measurement.output.recoveries.iter().filter(|recovery| recovery.was_ledger_down).count();
        measurement.add_figure("Of those, with the ledger down in the last second", ledger_down_count);
        measurement.add_figure("Outages longer than an expiry delta of the node", long_outage_count);
        measurement
            .add_figure("Unknown results", measurement.list_rows().filter(|(_, result)| result.is_unknown()).count());
        measurement.add_ledger_figures();
        Ok(measurement)
    }
}
