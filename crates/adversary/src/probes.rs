//! Honest payments that any case can add, to measure what it does to newcomers and to long swaps.

use sablewire_proto::Tick;
use sablewire_scenario::{
    MAX_ROUTE_HOP_COUNT, Payment, PaymentClass, Scenario,
    generate::{Random, sample_arrivals},
};

use crate::{
    Environment,
    environment::{MIN_AMOUNT_MSAT, build_payment},
    strategy::ATTACHED_CAPACITY,
};

const NEWCOMERS_PER_SECOND: f64 = 2.0;
const SWAPS_PER_SECOND: f64 = 1.0;
const SWAP_EXPIRY_TICKS: u64 = 1000;
const SWAP_HOLD_MS: u64 = 200;

/// Row indices.
#[derive(Default)]
pub struct Probes {
    /// Each payment has a new sender and a new receiver.
    pub newcomers: Vec<usize>,
    /// Swaps between the victims' senders and receivers.
    pub long_swaps: Vec<usize>,
}

pub(crate) fn add_probes(environment: &Environment, scenario: &mut Scenario, random: &mut Random) -> Probes {
    let mut probes = Probes::default();
    for (is_newcomer, rate) in [(true, NEWCOMERS_PER_SECOND), (false, SWAPS_PER_SECOND)] {
        for time_ms in sample_arrivals(random, rate, environment.attack_range_ms()) {
            let mut path = <[_; 2]>::from(environment.sample_victim_path(random)).concat();
            let amount_msat = environment.sample_amount_msat(random).min(environment.find_max_amount_msat(&path) / 20);
            if is_newcomer {
                if path.len() + 1 > MAX_ROUTE_HOP_COUNT {
                    path = path[1..path.len() - 1].to_vec();
                }
                let topology = &mut scenario.topology;
                let [sender, receiver] = [path[0], path[path.len() - 1]].map(|peer| {
                    topology.attach_node(format!("probe{}", topology.node_count()), peer, ATTACHED_CAPACITY)
                });
                path = [&[sender], &path[..], &[receiver]].concat();
            }
            let payment = build_payment(time_ms, &path, amount_msat.max(MIN_AMOUNT_MSAT));
            let expiry_tick = Some(Tick(time_ms / scenario.tick_ms + SWAP_EXPIRY_TICKS));
            let (row_indices, payment) = if is_newcomer {
                (&mut probes.newcomers, Payment { endorsed: Some(false), ..payment })
            } else {
                let class = PaymentClass::Swap;
                (&mut probes.long_swaps, Payment { class, hold_ms: SWAP_HOLD_MS, expiry_tick, ..payment })
            };
            row_indices.push(scenario.payments.len());
            scenario.payments.push(payment);
        }
    }
    probes
}
