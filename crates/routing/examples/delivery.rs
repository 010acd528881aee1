//! Measures how many of the payments that one route can carry are delivered, on a topology with hidden balances.
//!
//! Usage: `delivery TOPOLOGY_FILE [PAYMENT_COUNT] [SEED]`

use std::{
    collections::HashMap,
    error::Error,
    sync::Arc,
    time::{Duration, Instant},
};

use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use sablewire_proto::{
    Msat, NodeId, OnionKey, Scid, Timestamp,
    graph::{ChannelPolicy, GraphChannel, GraphNode, GraphSnapshot, GraphUpdate},
};
use sablewire_routing::{AttemptOutcome, ExpiryLimits, Graph, RouteHop, RouteQuery, Router};
use serde_json::Value;

/// The wallet's default and highest limits, and one between them.
const ATTEMPT_LIMITS: [usize; 3] = [8, 16, 64];
const PAYMENT_INTERVAL_MS: u64 = 1000;

#[derive(Clone, Copy, Debug)]
enum BalanceDistribution {
    Even,
    /// 80% of the channels have at least 95% of their capacity on one side, and the rest are uniform.
    Skewed,
    /// 80% of the channels have their whole capacity on one side, and the rest are uniform.
    Depleted,
}

/// The channels with their hidden balances. A channel's scid is its index.
struct Network<'a> {
    channels: &'a [GraphChannel],
    balances: Vec<[Msat; 2]>,
    /// Sees each balance as an in-flight limit, and so finds a route if one can carry a payment.
    oracle: Router,
}

#[derive(Default)]
struct Statistics {
    feasible_count: usize,
    /// The number of attempts of each delivered payment.
    attempt_counts: Vec<usize>,
    search_durations: Vec<Duration>,
}

fn read_topology(path: &str) -> Result<GraphSnapshot, Box<dyn Error>> {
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
                ..ChannelPolicy::default()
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

fn reveal_balances(channel: &GraphChannel, balances: &[Msat; 2]) -> GraphChannel {
    let mut channel = channel.clone();
    for (policy, balance) in channel.policies.iter_mut().flatten().zip(balances) {
        policy.max_in_flight_msat = policy.max_in_flight_msat.min(*balance);
    }
    channel
}

impl<'a> Network<'a> {
    fn new(snapshot: &'a GraphSnapshot, distribution: BalanceDistribution, rng: &mut ChaCha8Rng) -> Self {
        let channels = &snapshot.channels;
        let balances: Vec<_> =
            channels.iter().map(|channel| sample_balances(channel.capacity, distribution, rng)).collect();
        let revealed = channels.iter().zip(&balances).map(|(channel, balances)| reveal_balances(channel, balances));
        let graph = Graph::from_snapshot(&GraphSnapshot { channels: revealed.collect(), ..snapshot.clone() });
        Self { channels, balances, oracle: Router::new(Arc::new(graph)) }
    }

    /// Returns the channel's index and the payer's side.
    fn locate_hop(&self, hop: &RouteHop) -> (usize, usize) {
        let index = hop.scid.0 as usize;
        (index, usize::from(self.channels[index].nodes[0] == hop.payee))
    }

    fn send_attempt(&mut self, route: &[RouteHop]) -> AttemptOutcome {
        let lacks_balance = |hop: &RouteHop| {
            let (index, side) = self.locate_hop(hop);
            self.balances[index][side] < hop.htlc.compute_debit()
        };
        if let Some(hop_index) = route.iter().position(lacks_balance) {
            return AttemptOutcome::InsufficientBalance { hop_index };
        }
        for hop in route {
            let (index, side) = self.locate_hop(hop);
            self.balances[index][side] -= hop.htlc.compute_debit();
            self.balances[index][1 - side] += hop.htlc.compute_debit();
            let channel = reveal_balances(&self.channels[index], &self.balances[index]);
            self.oracle.graph.apply_update(GraphUpdate::UpsertChannel(channel));
        }
        AttemptOutcome::Settled
    }

    /// Retries as the wallet does: it excludes each failed channel, and upfront fees count against the fee limit.
    fn send_payment(&mut self, router: &mut Router, query: RouteQuery, statistics: &mut Statistics) {
        let find_balance = |(channel, balances): (&GraphChannel, &[Msat; 2])| {
            Some((channel.scid, balances[channel.nodes.iter().position(|node| *node == query.source)?]))
        };
        let balances: HashMap<_, _> = self.channels.iter().zip(&self.balances).filter_map(find_balance).collect();
        let mut query = RouteQuery { get_spendable_balance: &|scid| balances.get(&scid).copied(), ..query };
        if self.oracle.find_route(&query).is_err() {
            return;
        }
        statistics.feasible_count += 1;
        let mut excluded_channels = Vec::new();
        for attempt_count in 1..=ATTEMPT_LIMITS[2] {
            let started_at = Instant::now();
            let result = router.find_route(&RouteQuery { excluded_channels: &excluded_channels, ..query });
            statistics.search_durations.push(started_at.elapsed());
            let Ok(route) = result else { return };
            let outcome = self.send_attempt(&route);
            let hops: Vec<_> = route.iter().map(|hop| (hop.scid, hop.payee)).collect();
            router.record_attempt(query.now, &hops, query.amount, outcome);
            let AttemptOutcome::InsufficientBalance { hop_index } = outcome else {
                return statistics.attempt_counts.push(attempt_count);
            };
            excluded_channels.push(route[hop_index].scid);
            query.max_fee -= route[0].htlc.upfront_fee;
        }
    }
}

impl Statistics {
    fn format_columns(mut self) -> String {
        let format_share = |limit: usize| {
            let delivered_count = self.attempt_counts.iter().filter(|count| **count <= limit).count();
            format!("{:.1}%", 100.0 * delivered_count as f64 / self.feasible_count as f64)
        };
        let shares = ATTEMPT_LIMITS.map(format_share).join(" | ");
        let mean_attempt_count = self.attempt_counts.iter().sum::<usize>() as f64 / self.attempt_counts.len() as f64;
        self.search_durations.sort_unstable();
        let median_us = self.search_durations.get(self.search_durations.len() / 2).map_or(0, Duration::as_micros);
        format!("{} | {shares} | {mean_attempt_count:.2} | {median_us}", self.feasible_count)
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = std::env::args().skip(1);
    let snapshot = read_topology(&arguments.next().ok_or("usage: delivery TOPOLOGY_FILE [PAYMENT_COUNT] [SEED]")?)?;
    let payment_count: u64 = arguments.next().map_or(Ok(5000), |text| text.parse())?;
    let seed = arguments.next().map_or(Ok(1), |text| text.parse())?;
    let graph = Arc::new(Graph::from_snapshot(&snapshot));
    println!(
        "| Balances | Amount, sat | Payments per sender | Feasible | In 8 attempts | In 16 | In 64 | Mean attempts | Median search, µs |"
    );
    println!("{}|", "| --- ".repeat(9));
    for distribution in [BalanceDistribution::Even, BalanceDistribution::Skewed, BalanceDistribution::Depleted] {
        for amount_sat in [10_000, 100_000, 1_000_000] {
            for payments_per_sender in [1, 50] {
                let mut rng = ChaCha8Rng::seed_from_u64(seed);
                let mut network = Network::new(&snapshot, distribution, &mut rng);
                let mut sample_node =
                    || snapshot.nodes.choose(&mut rng).map(|node| node.node_id).ok_or("sim_network is empty");
                let (mut statistics, amount) = (Statistics::default(), Msat(amount_sat * 1000));
                for _ in 0..payment_count / payments_per_sender {
                    let (source, mut router) = (sample_node()?, Router::new(graph.clone()));
                    for payment_index in 0..payments_per_sender {
                        // The limits are the wallet's defaults.
                        let query = RouteQuery {
                            now: Timestamp(payment_index * PAYMENT_INTERVAL_MS),
                            max_fee: Msat(50_000 + amount.0 / 100),
                            expiry: ExpiryLimits { final_ticks: 120, min_final_ticks: 120, max_ticks: 2440 },
                            ..RouteQuery::new(source, sample_node()?, amount)
                        };
                        network.send_payment(&mut router, query, &mut statistics);
                    }
                }
                println!(
                    "| {distribution:?} | {amount_sat} | {payments_per_sender} | {} |",
                    statistics.format_columns()
                );
            }
        }
    }
    Ok(())
}
