//! Seeded scenario generators.

mod attacks;
mod circulation;
mod faults;
mod network;
mod parameters;
mod paths;
mod targets;
mod traffic;

use std::ops::Range;

pub use parameters::{Parameters, Preset};
pub use paths::{Edge, Neighbor, PathFinder};
use rand::{Rng, SeedableRng};
use rand_distr::StandardNormal;

use crate::{Phase, PhaseName, Placement, Scenario};

pub type Random = rand_chacha::ChaCha8Rng;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct GenerateError(String);

/// Equal parameters give equal scenarios.
pub fn generate_scenario(parameters: &Parameters) -> Result<Scenario, GenerateError> {
    parameters.validate()?;
    // Each part has its own stream, so that the honest rows stay the same when only the attack or the faults change.
    let create_stream = |stream| {
        let mut random = Random::seed_from_u64(parameters.seed);
        random.set_stream(stream);
        random
    };
    let (topology, targets, traffic, regions) = match &parameters.topology {
        None => {
            let mut network = network::build_network(parameters, &mut create_stream(0))?;
            let mut traffic =
                traffic::generate_traffic(parameters, &network.topology, &network.endpoints, &mut create_stream(1))?;
            if parameters.is_unpadded {
                let random = &mut create_stream(5);
                network::skew_balances(&mut network.topology, network.core_count, random);
                traffic.payments = circulation::circulate_payments(
                    &network.topology,
                    network.endpoints.hot_nodes,
                    traffic.payments,
                    random,
                );
            } else {
                network::fund_channels(&mut network.topology, &traffic.flows_msat);
            }
            (network.topology, network.targets, traffic, network.regions)
        }
        Some(topology) => {
            let endpoints = traffic::Endpoints { core_count: topology.node_count(), ..Default::default() };
            let mut traffic = traffic::generate_traffic(parameters, topology, &endpoints, &mut create_stream(1))?;
            let mut topology = topology.clone();
            let targets = targets::choose_targets(parameters, &mut topology, &mut traffic)?;
            (topology, targets, traffic, None)
        }
    };
    let phases = [
        (PhaseName::Warmup, parameters.warmup_ms),
        (PhaseName::Baseline, parameters.baseline_ms),
        (PhaseName::Attack, parameters.attack_ms),
        (PhaseName::Recovery, parameters.recovery_ms),
    ];
    let phases = phases.into_iter().map(|(name, duration_ms)| Phase { name, duration_ms });
    let mut scenario = Scenario {
        name: parameters.name.clone(),
        seed: parameters.seed,
        tick_ms: parameters.tick_ms,
        topology,
        payments: traffic.payments,
        omitted_rows_end_ms: 0,
        faults: Vec::new(),
        attackers: targets.iter().flat_map(attacks::Target::list_attackers).collect(),
        attackers_decline_quotes: false,
        target_channels: targets.iter().map(|target| target.scid).collect(),
        phases: phases.filter(|phase| phase.duration_ms > 0).collect(),
        placement: Placement { regions, ..Placement::default() },
    };
    if parameters.attack_ms > 0 {
        scenario.payments.extend(attacks::generate_jams(parameters, &targets, &mut create_stream(2)));
        scenario.payments.extend(attacks::generate_mass_expiry(parameters, &traffic.paths, &mut create_stream(3)));
        scenario.payments.sort_by_key(|payment| payment.time_ms);
    }
    scenario.faults = faults::generate_faults(parameters, &scenario, &traffic.flows_msat, &mut create_stream(4))?;
    Ok(scenario)
}

pub fn sample_log_normal(random: &mut Random, median: f64, sigma: f64) -> f64 {
    median * (sigma * random.sample::<f64, _>(StandardNormal)).exp()
}

/// Returns the sorted arrival times of a Poisson process, conditioned on exactly `rate` arrivals per second.
pub fn sample_arrivals(random: &mut Random, rate: f64, range_ms: Range<u64>) -> Vec<u64> {
    let count = (rate * (range_ms.end - range_ms.start) as f64 / 1000.0).round() as usize;
    let mut times_ms: Vec<u64> = (0..count).map(|_| random.random_range(range_ms.clone())).collect();
    times_ms.sort_unstable();
    times_ms
}
