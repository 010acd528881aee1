//! Experiments on faults, mass timeouts, mass closes and restarts.

use std::collections::HashSet;

use anyhow::anyhow;
use sablewire_admission::PolicyKind;
use sablewire_proto::{MAX_SLOT_COUNT, Msat, Scid, Tick, ledger::ChannelStatus};
use sablewire_scenario::{
    Channel, Fault, FaultAction, FaultTarget, NodeIndex, Outcome, Payment, PaymentClass, Phase, PhaseName, Scenario,
    files::values::format_variant, generate::Preset,
};

use super::{Experiment, ExperimentResult, Measurement, compute_finish_ms, format_distribution, format_rows};
use crate::{TestnetError, run::ForceClose};

const HELD_AMOUNT: Msat = Msat(100_000);
const CLOSE_TIME_MS: u64 = 5000;
/// At most four force-closes fit in a block.
const CONGESTED_BLOCK_CAPACITY: u64 = 64;
const KILL_TIMES_MS: [u64; 3] = [6200, 10_200, 14_200];
const KILL_DURATION_MS: u64 = 500;
const RESTART_SCENARIO_MS: u64 = 18_000;
const PROBE_INTERVAL_MS: usize = 20;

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
        measurement.add_figure("Channels still inactive after 5 s or at the node's next fault", unobserved_count);
        measurement.add_figure("Outages longer than an expiry delta of the node", long_outage_count);
        measurement
            .add_figure("Unknown results", measurement.list_rows().filter(|(_, result)| result.is_unknown()).count());
        measurement.add_ledger_figures();
        Ok(measurement)
    }

    pub(super) async fn measure_mass_expiry(&self) -> ExperimentResult {
        let scenario = self.build_scenario(Preset::MassExpiry, 100, |parameters| {
            parameters.mass_expiry_count = self.get_count(10_000);
            if let Some(hold_ms) = self.duration_ms {
                parameters.attack_ms =
                    (parameters.attack_ms - parameters.slow_jam_ticks * parameters.tick_ms).saturating_add(hold_ms);
                parameters.slow_jam_ticks = hold_ms / parameters.tick_ms;
            }
        })?;
        let expiry_tick = scenario.payments.iter().find_map(|payment| payment.expiry_tick).unwrap_or_default();
        let expiry_ms = expiry_tick.0 * scenario.tick_ms;
        let mut measurement = Measurement::execute_run(self.create_run(scenario)).await?;
        let held_rows = measurement.list_rows().filter(|(payment, _)| payment.outcome == Outcome::Timeout);
        let delays_ms: Vec<_> = held_rows.filter_map(|row| compute_finish_ms(row).checked_sub(expiry_ms)).collect();
        let window_ms = expiry_ms.saturating_sub(500)..expiry_ms + delays_ms.iter().max().unwrap_or(&0) + 500;
        let late_count: u64 = measurement.output.records.nodes.iter().map(|node| node.totals.late_failure_count).sum();
        measurement.add_figure(format!("Payments held until tick {expiry_tick}"), delays_ms.len());
        measurement
            .add_figure("From that tick to the sender's failure", format_distribution(delays_ms.into_iter(), "ms"));
        measurement.add_figure("Failed upstream after the incoming expiry", late_count);
        measurement.add_figure("Honest payments before", format_rows(measurement.list_honest_rows(0..window_ms.start)));
        measurement.add_figure(
            format!("Honest payments in {window_ms:?} ms"),
            format_rows(measurement.list_honest_rows(window_ms)),
        );
        measurement.add_ledger_figures();
        Ok(measurement)
    }

    pub(super) async fn measure_mass_close(&self) -> ExperimentResult {
        let close_count = self.get_count(1000);
        let mut scenario = self.build_scenario(Preset::Peacetime, (close_count * 3 / 10).max(20), |parameters| {
            (parameters.target_count, parameters.honest_rate) = (0, parameters.node_count as f64 / 2.0);
            (parameters.warmup_ms, parameters.baseline_ms) = (CLOSE_TIME_MS, self.duration_ms.unwrap_or(10_000));
        })?;
        let force_closes = add_force_closes(&mut scenario, close_count)?;
        let requested_scids: HashSet<_> = force_closes.iter().map(|close| close.scid).collect();
        let mut run = self.create_run(scenario);
        run.force_closes = force_closes;
        run.options.ledger_settings.insert(0, format!("parameters.block_capacity={CONGESTED_BLOCK_CAPACITY}"));
        let mut measurement = Measurement::execute_run(run).await?;

        let closes = measurement.output.records.ledger.closes.clone();
        let payout_ticks = closes.iter().filter(|close| requested_scids.contains(&close.scid)).filter_map(|close| {
            match close.status {
                ChannelStatus::Closed { tick, .. } => Some(tick.0),
                _ => None,
            }
        });
        measurement
            .add_figure("Requested closes that paid out", format!("{} of {close_count}", payout_ticks.clone().count()));
        measurement.add_figure("Payout time", format_distribution(payout_ticks, "ticks"));
        measurement.add_figure(
            "Other channels closed",
            closes.iter().filter(|close| !requested_scids.contains(&close.scid)).count(),
        );
        for outcome in [Outcome::Settle, Outcome::Fail, Outcome::Timeout] {
            let rows = measurement.list_rows().filter(|&row| {
                row.0.route.is_some() && row.0.outcome == outcome && compute_finish_ms(row) > CLOSE_TIME_MS
            });
            measurement
                .add_figure(format!("Pending at the close, outcome {}", format_variant(outcome)), format_rows(rows));
        }
        measurement.add_ledger_figures();
        Ok(measurement)
    }

    pub(super) async fn measure_restart(&self) -> ExperimentResult {
        let mut run = self.create_run(build_restart_scenario(self.get_count(20).div_ceil(2), self.seed.into()));
        // Any policy with protected slots would keep one peer from filling all 483.
        run.options.policy = PolicyKind::UpfrontOnly;
        let mut measurement = Measurement::execute_run(run).await?;
        for kill_ms in KILL_TIMES_MS {
            let start_ms = kill_ms + KILL_DURATION_MS;
            let pending_count =
                measurement.list_rows().filter(|&row| row.0.hold_ms > 0 && compute_finish_ms(row) > start_ms).count();
            let probes = measurement.list_honest_rows(start_ms..u64::MAX).filter(|(_, result)| result.is_settled());
            let delay = probes
                .map(compute_finish_ms)
                .min()
                .map_or("never".into(), |time_ms| format!("{} ms", time_ms - start_ms));
            measurement.add_figure(
                format!("From the start with {} pending HTLCs to a new settled forward", 2 * pending_count),
                delay,
            );
        }
        let active_times_ms = measurement.output.recoveries.iter().filter_map(|recovery| recovery.channels_active_ms);
        measurement
            .add_figure("From the start until all channels are active", format_distribution(active_times_ms, "ms"));
        Ok(measurement)
    }
}

/// Selects `close_count` evenly spaced channels, and adds held payments that cross each between channels that stay open.
fn add_force_closes(scenario: &mut Scenario, close_count: usize) -> ExperimentResult<Vec<ForceClose>> {
    let channels = &scenario.topology.channels;
    if close_count > channels.len() / 2 {
        let error = anyhow!("count {close_count} exceeds half of the {} channels; add nodes", channels.len());
        return Err(TestnetError::InvalidInput(error));
    }
    let closing_channels: Vec<_> = channels.iter().step_by(channels.len() / close_count).take(close_count).collect();
    let closing_scids: HashSet<_> = closing_channels.iter().map(|channel| channel.scid).collect();
    let mut neighbors = vec![Vec::new(); scenario.topology.node_count()];
    for Channel { nodes: [first, second], .. } in
        channels.iter().filter(|channel| !closing_scids.contains(&channel.scid))
    {
        neighbors[*first as usize].push(*second);
        neighbors[*second as usize].push(*first);
    }
    // The closing node is the payer of the first two rows and the payee of the others.
    let outcomes = [Outcome::Settle, Outcome::Fail, Outcome::Settle, Outcome::Timeout];
    for (channel_index, &&Channel { nodes: [first, second], .. }) in closing_channels.iter().enumerate() {
        for (outcome_index, outcome) in outcomes.into_iter().enumerate() {
            let select_neighbor =
                |node: NodeIndex| neighbors[node as usize].iter().cycle().nth(channel_index + outcome_index).copied();
            let mut nodes: Vec<_> = [select_neighbor(first), Some(first), Some(second), select_neighbor(second)]
                .into_iter()
                .flatten()
                .collect();
            if nodes.first() == nodes.last() {
                nodes.pop();
            }
            if outcome_index >= 2 {
                nodes.reverse();
            }
            scenario.payments.push(Payment {
                time_ms: CLOSE_TIME_MS * 3 / 5 * channel_index as u64 / close_count as u64,
                sender: nodes[0],
                receiver: nodes[nodes.len() - 1],
                amount_msat: HELD_AMOUNT,
                class: PaymentClass::Swap,
                outcome,
                hold_ms: CLOSE_TIME_MS + 1000,
                endorsed: None,
                expiry_tick: Some(Tick(5 * CLOSE_TIME_MS / scenario.tick_ms)),
                route: Some(nodes[1..].into()),
            });
        }
    }
    let create_close =
        |channel: &Channel| ForceClose { time_ms: CLOSE_TIME_MS, node: channel.nodes[0], scid: channel.scid };
    Ok(closing_channels.into_iter().map(create_close).collect())
}

/// A star in which held payments fill one direction of every channel, and probes use the other.
fn build_restart_scenario(pair_count: usize, seed: u64) -> Scenario {
    let phases = vec![Phase { name: PhaseName::Baseline, duration_ms: RESTART_SCENARIO_MS }];
    let mut scenario = Scenario { seed, tick_ms: 50, phases, ..Scenario::default() };
    let hub = scenario.topology.add_node("hub");
    let mut add_peer = |alias: String| {
        let peer = scenario.topology.add_node(alias);
        let (scid, capacity_msat) = (Scid(peer.into()), Msat(100_000_000_000));
        scenario.topology.channels.push(Channel {
            scid,
            capacity_msat,
            nodes: [hub, peer],
            policies: Default::default(),
        });
        peer
    };
    let pairs: Vec<_> =
        (0..pair_count).map(|index| [format!("in{index}"), format!("out{index}")].map(&mut add_peer)).collect();
    let create_payment = |time_ms, sender, receiver| Payment {
        time_ms,
        sender,
        receiver,
        amount_msat: HELD_AMOUNT,
        route: Some([hub, receiver].into()),
        ..Payment::default()
    };
    for slot_index in 0..u64::from(MAX_SLOT_COUNT) {
        scenario.payments.extend(pairs.iter().map(|&[sender, receiver]| Payment {
            class: PaymentClass::Swap,
            hold_ms: RESTART_SCENARIO_MS,
            ..create_payment(8 * slot_index, sender, receiver)
        }));
    }
    let probes = (KILL_TIMES_MS[0]..RESTART_SCENARIO_MS).step_by(PROBE_INTERVAL_MS).zip(pairs.iter().cycle());
    scenario.payments.extend(probes.map(|(time_ms, &[receiver, sender])| create_payment(time_ms, sender, receiver)));
    let create_fault = |time_ms| Fault {
        time_ms,
        action: FaultAction::Kill,
        target: FaultTarget::Node(hub),
        duration_ms: KILL_DURATION_MS,
    };
    scenario.faults = KILL_TIMES_MS.map(create_fault).into();
    scenario
}
