//! Sends payments with any planner, and prints what it has delivered. `benchmarks/ldk` includes this module too.

use std::{
    error::Error,
    time::{Duration, Instant},
};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sablewire_proto::graph::GraphSnapshot;

use crate::network::{BalanceDistribution, Direction, Network, read_topology};

/// The wallet's defaults.
pub const FINAL_EXPIRY_TICKS: u32 = 120;
pub const MAX_EXPIRY_TICKS: u32 = 2440;
pub const MAX_HOP_COUNT: usize = 10;
const PAYMENT_INTERVAL_MS: u64 = 1000;
/// A run ends after this many draws for each requested payment, even if too few were feasible.
const MAX_DRAW_FACTOR: usize = 200;

/// Each hop of a part with the amount of its HTLC in msat.
pub type Part = Vec<(Direction, u64)>;

/// What remains of a payment. Amounts are in msat.
pub struct Request<'a> {
    pub source: usize,
    pub target: usize,
    pub amount: u64,
    /// What the receiver already holds.
    pub pending_amount: u64,
    pub max_fee: u64,
    pub max_part_count: usize,
    pub now_ms: u64,
    pub attempt_index: usize,
    /// The source's directions with their balances, net of the parts in flight.
    pub balances: &'a [(Direction, u64)],
}

pub trait Planner {
    fn new(snapshot: &GraphSnapshot) -> Self;
    /// Forgets everything that attempts have shown.
    fn reset_history(&mut self);
    /// Returns no part if it finds no plan. The parts are in flight until `finish_part`.
    fn plan_parts(&mut self, request: &Request) -> Vec<Part>;
    /// `part_index` counts the parts since `reset_history`. `failed_hop` is the hop that lacked the balance.
    fn finish_part(&mut self, now_ms: u64, part_index: usize, failed_hop: Option<usize>, is_settled: bool);
}

#[derive(Default)]
struct Statistics {
    feasible_count: usize,
    delivered_count: usize,
    /// An attempt sends the parts of one plan. The totals include failed payments.
    attempt_count: usize,
    htlc_count: usize,
    search_duration: Duration,
    delivered_fee: u64,
}

struct Sender<'a, P> {
    network: &'a mut Network,
    planner: &'a mut P,
    statistics: &'a mut Statistics,
    max_attempt_count: usize,
    part_count: usize,
}

/// Returns the fee of `part`. It panics if the part is no route of `request` under the channels' policies.
fn check_part(network: &Network, request: &Request, part: &Part) -> u64 {
    let (mut node, mut expiry_ticks) = (request.source, FINAL_EXPIRY_TICKS);
    for (hop_index, &(direction, amount)) in part.iter().enumerate() {
        let ([payer, payee], policy) = (network.ends[direction], network.policies[direction]);
        assert_eq!(std::mem::replace(&mut node, payee), payer, "{part:?}");
        let amounts = policy.min_htlc_msat.0..=policy.max_htlc_msat.0;
        assert!(policy.max_htlc_count > 0 && amounts.contains(&amount), "{part:?} violates {policy:?}");
        if hop_index > 0 {
            let fee = policy.compute_success_fee(sablewire_proto::Msat(amount)).0;
            // LDK rarely rounds a fee down by 1 msat too much, which is not held against it.
            assert!(part[hop_index - 1].1 + 1 >= amount + fee, "{part:?} underpays {policy:?}");
            expiry_ticks += u32::from(policy.cltv_expiry_delta);
        }
    }
    assert!(node == request.target && part.len() <= MAX_HOP_COUNT && expiry_ticks <= MAX_EXPIRY_TICKS, "{part:?}");
    part[0].1 - part[part.len() - 1].1
}

impl<P: Planner> Sender<'_, P> {
    /// The receiver holds the parts that arrive, and each further attempt replaces those that have failed.
    fn send_payment(&mut self, mut request: Request) {
        let (mut held_parts, max_fee) = (Vec::new(), request.max_fee);
        while request.attempt_index < self.max_attempt_count && request.amount > 0 && request.max_part_count > 0 {
            let directions = self.network.outgoing[request.source].iter();
            let balances: Vec<_> = directions.map(|&index| (index, self.network.balances[index])).collect();
            let started_at = Instant::now();
            let parts = self.planner.plan_parts(&Request { balances: &balances, ..request });
            self.statistics.search_duration += started_at.elapsed();
            if parts.is_empty() {
                break;
            }
            let fee: u64 = parts.iter().map(|part| check_part(self.network, &request, part)).sum();
            let amount: u64 = parts.iter().map(|part| part[part.len() - 1].1).sum();
            assert!(fee <= request.max_fee && amount >= request.amount && parts.len() <= request.max_part_count);
            request.attempt_index += 1;
            self.statistics.attempt_count += 1;
            self.statistics.htlc_count += parts.len();
            for part in parts {
                let (part_index, balances) = (self.part_count, &mut self.network.balances);
                self.part_count += 1;
                if let Some(hop_index) = part.iter().position(|(index, amount)| balances[*index] < *amount) {
                    self.planner.finish_part(request.now_ms, part_index, Some(hop_index), false);
                    continue;
                }
                part.iter().for_each(|(index, amount)| balances[*index] -= amount);
                request.amount = request.amount.saturating_sub(part[part.len() - 1].1);
                request.pending_amount += part[part.len() - 1].1;
                request.max_fee -= part[0].1 - part[part.len() - 1].1;
                request.max_part_count -= 1;
                held_parts.push((part_index, part));
            }
        }
        let is_settled = request.amount == 0;
        for (part_index, part) in held_parts {
            part.iter().for_each(|(index, amount)| self.network.balances[index ^ usize::from(is_settled)] += amount);
            self.planner.finish_part(request.now_ms, part_index, None, is_settled);
        }
        self.statistics.feasible_count += 1;
        self.statistics.delivered_count += usize::from(is_settled);
        self.statistics.delivered_fee += u64::from(is_settled) * (max_fee - request.max_fee);
    }
}

impl Statistics {
    /// The last four columns are means for each delivered payment.
    fn format_columns(&self) -> String {
        let compute_mean = |total: usize| total as f64 / self.delivered_count as f64;
        format!(
            "{} | {:.1} | {:.2} | {:.2} | {:.0} | {:.1}",
            self.feasible_count,
            100.0 * self.delivered_count as f64 / self.feasible_count as f64,
            compute_mean(self.attempt_count),
            compute_mean(self.htlc_count),
            compute_mean(self.search_duration.as_micros() as usize),
            compute_mean(self.delivered_fee as usize) / 1000.0,
        )
    }
}

/// Takes the arguments `TOPOLOGY_FILE [PAYMENT_COUNT] [SEED] [MAX_PARTS] [MAX_ATTEMPTS]`, and prints a Markdown table.
pub fn run_benchmark<P: Planner>() -> Result<(), Box<dyn Error>> {
    let mut arguments = std::env::args().skip(1);
    let snapshot = read_topology(
        &arguments.next().ok_or("usage: TOPOLOGY_FILE [PAYMENT_COUNT] [SEED] [MAX_PARTS] [MAX_ATTEMPTS]")?,
    )?;
    let mut parse_argument = |default: usize| arguments.next().map_or(Ok(default), |text| text.parse());
    let (payment_count, seed, max_part_count) = (parse_argument(1000)?, parse_argument(1)?, parse_argument(16)?);
    let max_attempt_count = parse_argument(16)?;
    let mut planner = P::new(&snapshot);
    println!(
        "| Balances | Amount, sat | Payments per sender | Feasible | Delivered, % | Attempts | HTLCs | Search, µs | Fee, sat |"
    );
    println!("{}|", "| --- ".repeat(9));
    for distribution in [BalanceDistribution::Even, BalanceDistribution::Skewed, BalanceDistribution::Depleted] {
        for (amount_sat, payments_per_sender) in
            [10_000, 100_000, 1_000_000].into_iter().flat_map(|sat| [(sat, 1), (sat, 50)])
        {
            let mut rng = ChaCha8Rng::seed_from_u64(seed as u64);
            let mut network = Network::new(&snapshot, distribution, &mut rng);
            let (initial_balances, amount, mut statistics) =
                (network.balances.clone(), amount_sat * 1000, Statistics::default());
            // Every sender starts from the same balances, so that the planners get the same inputs.
            for _ in 0..MAX_DRAW_FACTOR * payment_count / payments_per_sender {
                if statistics.feasible_count >= payment_count {
                    break;
                }
                network.balances.copy_from_slice(&initial_balances);
                planner.reset_history();
                let source = rng.random_range(0..snapshot.nodes.len());
                let mut sender = Sender {
                    network: &mut network,
                    planner: &mut planner,
                    statistics: &mut statistics,
                    max_attempt_count,
                    part_count: 0,
                };
                for now_ms in (0..payments_per_sender as u64).map(|index| index * PAYMENT_INTERVAL_MS) {
                    let (target, max_fee) = (rng.random_range(0..snapshot.nodes.len()), 50_000 + amount / 100);
                    if source != target && sender.network.has_flow([source, target], amount, max_fee) {
                        let request = Request {
                            source,
                            target,
                            amount,
                            pending_amount: 0,
                            max_fee,
                            max_part_count,
                            now_ms,
                            attempt_index: 0,
                            balances: &[],
                        };
                        sender.send_payment(request);
                    }
                }
            }
            println!("| {distribution:?} | {amount_sat} | {payments_per_sender} | {} |", statistics.format_columns());
        }
    }
    Ok(())
}
