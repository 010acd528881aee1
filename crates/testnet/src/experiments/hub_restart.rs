//! The restart of a hub with thousands of peers, under load.

use rand::{Rng, SeedableRng, rngs::StdRng, seq::index::sample};
use sablewire_proto::{Msat, Scid};
use sablewire_scenario::{Channel, Fault, FaultAction, FaultTarget, NodeIndex, Payment, Phase, PhaseName, Scenario};

use super::{Experiment, ExperimentResult, Measurement, format_rows};
use crate::TestnetError;

const CHANNEL_CAPACITY: Msat = Msat(100_000_000_000_000);
const AMOUNT: Msat = Msat(1_000_000);
const MIN_PEER_COUNT: usize = 40;
/// One in this many peers also has a channel to a second, dearer forwarder.
const PEERS_PER_SECOND_ROUTE: usize = 20;
/// The share of the payments that is between those peers.
const SECOND_ROUTE_SHARE: f64 = 0.2;
const OUTAGE_MS: u64 = 1000;
const INTERVAL_MS: u64 = 2000;
const MAX_ACTIVATION_MS: u64 = 2000;
const MIN_SETTLED_SHARE: f64 = 0.99;

impl Experiment {
    pub(super) async fn measure_hub_restart(&self) -> ExperimentResult {
        let (peer_count, duration_ms) = (self.nodes.unwrap_or(4000), self.duration_ms.unwrap_or(18_000));
        if peer_count < MIN_PEER_COUNT {
            let error = anyhow::anyhow!("--nodes is {peer_count}, expected at least {MIN_PEER_COUNT}");
            return Err(TestnetError::InvalidInput(error));
        }
        let (kill_ms, rate) = (duration_ms * 4 / 9, self.rate.unwrap_or(peer_count as f64));
        let phases = vec![Phase { name: PhaseName::Baseline, duration_ms }];
        let mut scenario = Scenario { seed: self.seed.into(), tick_ms: 25, phases, ..Scenario::default() };
        let (hub, peers) = build_topology(&mut scenario, peer_count);
        let (twice_connected, hub_only) = peers.split_at(peer_count / PEERS_PER_SECOND_ROUTE);
        let mut rng = StdRng::seed_from_u64(scenario.seed);
        for index in 0..(rate * duration_ms as f64 / 1000.0) as u64 {
            let group = if rng.random_bool(SECOND_ROUTE_SHARE) { twice_connected } else { hub_only };
            let pair = sample(&mut rng, group.len(), 2);
            let (time_ms, sender, receiver) =
                ((index as f64 * 1000.0 / rate) as u64, group[pair.index(0)], group[pair.index(1)]);
            scenario.payments.push(Payment { time_ms, sender, receiver, amount_msat: AMOUNT, ..Payment::default() });
        }
        let target = FaultTarget::Node(hub);
        scenario.faults = vec![Fault { time_ms: kill_ms, action: FaultAction::Kill, target, duration_ms: OUTAGE_MS }];

        let mut measurement = Measurement::execute_run(self.create_run(scenario)).await?;
        let active_ms = measurement.output.recoveries.first().and_then(|recovery| recovery.channels_active_ms);
        measurement.add_verdict(
            "All channels are active 2 s after the hub's start",
            active_ms.is_some_and(|time_ms| time_ms <= MAX_ACTIVATION_MS),
            active_ms.map_or("not while the launcher waited".into(), |time_ms| format!("after {time_ms} ms")),
        );
        let mut min_share = 1.0_f64;
        for has_second_route in [true, false] {
            let group = if has_second_route { "With a second route" } else { "Without one" };
            for start_ms in (kill_ms.saturating_sub(INTERVAL_MS)..duration_ms).step_by(INTERVAL_MS as usize) {
                let rows = measurement.list_honest_rows(start_ms..start_ms + INTERVAL_MS);
                let rows: Vec<_> =
                    rows.filter(|(payment, _)| (payment.sender < hub_only[0]) == has_second_route).collect();
                if has_second_route && !rows.is_empty() {
                    let settled_count = rows.iter().filter(|(_, result)| result.is_settled()).count();
                    min_share = min_share.min(settled_count as f64 / rows.len() as f64);
                }
                let value = format_rows(rows.into_iter());
                measurement
                    .add_figure(format!("{group}, from {} ms after the kill", start_ms as i64 - kill_ms as i64), value);
            }
        }
        measurement.add_verdict(
            "Payers with a second route keep 99% in each interval",
            min_share >= MIN_SETTLED_SHARE,
            format!("at least {:.2}%", 100.0 * min_share),
        );
        measurement.add_ledger_figures();
        Ok(measurement)
    }
}

/// Returns the hub and its peers, of which the first have the second route.
fn build_topology(scenario: &mut Scenario, peer_count: usize) -> (NodeIndex, Vec<NodeIndex>) {
    let topology = &mut scenario.topology;
    let [hub, backup] = ["hub", "backup"].map(|alias| topology.add_node(alias));
    let peers: Vec<_> =
        (0..peer_count).map(|index| topology.attach_node(format!("leaf{index}"), hub, CHANNEL_CAPACITY)).collect();
    for &peer in &peers[..peer_count / PEERS_PER_SECOND_ROUTE] {
        let last_channel = topology.channels.last().expect("each peer has a channel");
        let mut channel =
            Channel { scid: Scid(last_channel.scid.0 + 1), nodes: [backup, peer], ..topology.channels[0].clone() };
        channel.policies[0].base_fee_msat = Msat(2 * channel.policies[0].base_fee_msat.0);
        topology.channels.push(channel);
    }
    (hub, peers)
}
