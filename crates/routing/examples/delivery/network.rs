//! A topology with hidden balances, and a bound on what they can carry.

use std::{
    collections::{HashMap, VecDeque},
    error::Error,
};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sablewire_proto::{
    Msat, NodeId, OnionKey, Scid,
    graph::{ChannelPolicy, GraphChannel, GraphNode, GraphSnapshot},
};
use serde_json::Value;

/// The most parts of any split.
const MAX_PART_COUNT: u64 = 16;

/// Twice a channel's scid, which is its index, plus the side of its payer.
pub type Direction = usize;

#[derive(Clone, Copy, Debug)]
pub enum BalanceDistribution {
    Even,
    /// 80% of the channels have at least 95% of their capacity on one side, and the rest are uniform.
    Skewed,
    /// 80% of the channels have their whole capacity on one side, and the rest are uniform.
    Depleted,
}

pub struct Network {
    /// The indices in the snapshot's nodes of each direction's payer and payee.
    pub ends: Vec<[usize; 2]>,
    pub policies: Vec<ChannelPolicy>,
    pub balances: Vec<u64>,
    /// The directions that leave each node.
    pub outgoing: Vec<Vec<Direction>>,
}

pub fn read_topology(path: &str) -> Result<GraphSnapshot, Box<dyn Error>> {
    let file: Value = serde_json::from_slice(&std::fs::read(path)?)?;
    let get_integer = |entry: &Value, key: &str| entry[key].as_u64().ok_or(format!("{path}: {key} is not an integer"));
    let (mut snapshot, mut node_ids) = (GraphSnapshot::default(), HashMap::new());
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    for (entry, scid) in file["sim_network"].as_array().ok_or("sim_network is not an array")?.iter().zip(0..) {
        let (mut nodes, mut policies) = ([NodeId([0; 32]); 2], [None; 2]);
        for (side, end) in [&entry["node_1"], &entry["node_2"]].into_iter().enumerate() {
            nodes[side] = *node_ids.entry(end["pubkey"].as_str()).or_insert_with(|| {
                let (node_id, onion_key) = (NodeId(rng.random()), OnionKey([0; 32]));
                snapshot.nodes.push(GraphNode { node_id, onion_key, alias: String::new(), address: String::new() });
                node_id
            });
            policies[side] = Some(ChannelPolicy {
                base_fee_msat: Msat(get_integer(end, "base_fee")?),
                fee_rate_ppm: get_integer(end, "fee_rate_prop")?.try_into()?,
                cltv_expiry_delta: get_integer(end, "cltv_expiry_delta")?.try_into()?,
                max_htlc_count: get_integer(end, "max_htlc_count")?.try_into()?,
                min_htlc_msat: Msat(get_integer(end, "min_htlc_size_msat")?),
                max_htlc_msat: Msat(get_integer(end, "max_htlc_size_msat")?),
                max_in_flight_msat: Msat(get_integer(end, "max_in_flight_msat")?),
                // Lightning has none.
                upfront_fee_ppm: 0,
            });
        }
        let capacity = Msat(get_integer(entry, "capacity_msat")?);
        snapshot.channels.push(GraphChannel { scid: Scid(scid), nodes, capacity, policies });
    }
    Ok(snapshot)
}

fn sample_balances(capacity: Msat, distribution: BalanceDistribution, rng: &mut ChaCha8Rng) -> [Msat; 2] {
    let share = match distribution {
        BalanceDistribution::Even => 0.5,
        _ if rng.random_bool(0.2) => rng.random(),
        BalanceDistribution::Skewed => rng.random_range(0.0..0.05),
        BalanceDistribution::Depleted => 0.0,
    };
    let balance = Msat((capacity.0 as f64 * share) as u64);
    if rng.random() { [balance, capacity - balance] } else { [capacity - balance, balance] }
}

impl Network {
    pub fn new(snapshot: &GraphSnapshot, distribution: BalanceDistribution, rng: &mut ChaCha8Rng) -> Self {
        let indices: HashMap<_, _> = snapshot.nodes.iter().map(|node| node.node_id).zip(0..).collect();
        let outgoing = vec![Vec::new(); indices.len()];
        let mut network = Self { ends: Vec::new(), policies: Vec::new(), balances: Vec::new(), outgoing };
        for channel in &snapshot.channels {
            let [first, second]: [usize; 2] = channel.nodes.map(|node_id| indices[&node_id]);
            for ends in [[first, second], [second, first]] {
                network.outgoing[ends[0]].push(network.ends.len());
                network.ends.push(ends);
            }
            network.policies.extend(channel.policies.into_iter().flatten());
            network.balances.extend(sample_balances(channel.capacity, distribution, rng).map(|balance| balance.0));
        }
        network
    }

    /// Returns whether a minimum-cost flow carries `amount`, and both `max_fee` and the source's balance cover a lower bound on
    /// its fees. It ignores the limits on hops and expiries, so it is true for every payment that any split can deliver.
    pub fn has_flow(&self, [source, target]: [usize; 2], amount: u64, max_fee: u64) -> bool {
        let charge_forwarder = |index: Direction, fee: u64| if self.ends[index][0] == source { 0 } else { fee as i64 };
        let get_base_fee = |index: Direction| charge_forwarder(index, self.policies[index].base_fee_msat.0);
        let get_rate = |index: Direction| charge_forwarder(index, self.policies[index].fee_rate_ppm.into());
        let get_limit = |index: Direction| match self.policies[index] {
            policy if policy.min_htlc_msat.0 > amount + max_fee || get_base_fee(index) > max_fee as i64 => 0,
            policy => {
                let max_amount =
                    policy.max_htlc_msat.0.saturating_mul(MAX_PART_COUNT.min(policy.max_htlc_count.into()));
                self.balances[index].min(policy.max_in_flight_msat.0).min(max_amount)
            }
        };
        let sum_limits =
            |node: usize, side| self.outgoing[node].iter().map(|index| get_limit(index ^ side)).sum::<u64>();
        if sum_limits(source, 0).min(sum_limits(target, 1)) < amount {
            return false;
        }
        let (mut flows, mut remaining_amount, mut fee_ppm) = (vec![0; self.ends.len()], amount, 0);
        while remaining_amount > 0 {
            // Returns the capacity and the cost of a residual arc, which first cancels the opposite flow.
            let get_arc = |index: Direction| match flows[index ^ 1] {
                0 => (get_limit(index) - flows[index], get_rate(index)),
                opposite_flow => (opposite_flow, -get_rate(index ^ 1)),
            };
            let Some((path, rate)) = self.find_cheapest_path([source, target], get_arc) else { return false };
            let step = path.iter().map(|index| get_arc(*index).0).fold(remaining_amount, u64::min);
            for index in path {
                if flows[index ^ 1] > 0 { flows[index ^ 1] -= step } else { flows[index] += step }
            }
            (remaining_amount, fee_ppm) = (remaining_amount - step, fee_ppm + i128::from(step) * i128::from(rate));
        }
        let base_path = self.find_cheapest_path([source, target], |index| (get_limit(index), get_base_fee(index)));
        // Each hop of each part rounds its fee down.
        let proportional_fee = ((fee_ppm / 1_000_000) as u64).saturating_sub(10 * MAX_PART_COUNT);
        let min_fee = proportional_fee + base_path.map_or(0, |(_, base_fee)| base_fee as u64);
        min_fee <= max_fee && amount + min_fee <= sum_limits(source, 0)
    }

    /// The Bellman-Ford algorithm with a queue.
    fn find_cheapest_path(
        &self,
        [source, target]: [usize; 2],
        get_arc: impl Fn(Direction) -> (u64, i64),
    ) -> Option<(Vec<Direction>, i64)> {
        let node_count = self.outgoing.len();
        let (mut costs, mut parents) = (vec![i64::MAX; node_count], vec![None; node_count]);
        let (mut queue, mut is_queued) = (VecDeque::from([source]), vec![false; node_count]);
        costs[source] = 0;
        while let Some(node) = queue.pop_front() {
            is_queued[node] = false;
            for &direction in &self.outgoing[node] {
                let ([_, payee], (capacity, cost)) = (self.ends[direction], get_arc(direction));
                if capacity > 0 && costs[node] + cost < costs[payee] {
                    (costs[payee], parents[payee]) = (costs[node] + cost, Some(direction));
                    if !std::mem::replace(&mut is_queued[payee], true) {
                        queue.push_back(payee);
                    }
                }
            }
        }
        let path = std::iter::successors(Some(parents[target]?), |direction| parents[self.ends[*direction][0]]);
        Some((path.collect(), costs[target]))
    }
}
