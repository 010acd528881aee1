//! Honest payments and swaps.

use std::ops::RangeInclusive;

use rand::{
    Rng,
    seq::{IndexedRandom, SliceRandom},
};
use rand_distr::Zipf;
use sablewire_proto::Msat;

use super::{
    GenerateError, Parameters, Random,
    paths::{PathFinder, TYPICAL_AMOUNT},
    sample_arrivals, sample_log_normal,
};
use crate::{NodeIndex, Outcome, Payment, PaymentClass, Topology};

const HOP_COUNTS: RangeInclusive<usize> = 3..=6;
const AMOUNT_SIGMA: f64 = 1.2;
pub(super) const MIN_AMOUNT_MSAT: u64 = 10_000;
const MAX_AMOUNT_MSAT: u64 = 2_000_000_000;
const SWAP_SHARE: f64 = 0.005;
const SWAP_AMOUNT_FACTOR: f64 = 5.0;
const SWAP_HOLD_TICKS: RangeInclusive<u64> = 60..=200;
const FAILURE_SHARE: f64 = 0.02;
const UNENDORSED_SHARE: f64 = 0.05;
/// The rows per second that cross each target channel, within `MERCHANT_SHARES` of all honest rows.
const MERCHANT_RATE: f64 = 40.0;
const MERCHANT_SHARES: (f64, f64) = (0.1, 0.3);
/// Bounds the memory of the path trees.
const MAX_SENDER_COUNT: usize = 5000;
/// After this many rejected pairs in a row, the amount is halved.
const DRAWS_PER_AMOUNT: usize = 100;
const MAX_DRAW_COUNT: usize = 5000;

#[derive(Default)]
pub(super) struct Endpoints {
    /// The nodes below this index send and receive.
    pub core_count: usize,
    /// The receivers behind each target channel.
    pub merchants: Vec<Vec<NodeIndex>>,
    /// The hot merchant and the hot sender, which are not below `core_count`.
    pub hot_nodes: Option<[NodeIndex; 2]>,
}

pub(super) struct Traffic {
    pub payments: Vec<Payment>,
    pub paths: PathFinder,
    /// By edge: the amounts and fees on the predicted routes.
    pub flows_msat: Vec<u64>,
}

/// Nodes in a random order of popularity.
struct Popularity {
    nodes: Vec<NodeIndex>,
    ranks: Zipf<f64>,
}

struct TrafficGenerator<'a> {
    traffic: Traffic,
    senders: Popularity,
    receivers: Popularity,
    /// A given topology's capacities are fixed, and a synthetic network is funded afterwards.
    has_fixed_capacities: bool,
    min_hop_count: usize,
    random: &'a mut Random,
}

pub(super) fn generate_traffic(
    parameters: &Parameters,
    topology: &Topology,
    endpoints: &Endpoints,
    random: &mut Random,
) -> Result<Traffic, GenerateError> {
    let times_ms = sample_arrivals(random, parameters.honest_rate, 0..parameters.compute_duration_ms());
    let merchant_share = MERCHANT_RATE * endpoints.merchants.len() as f64 / parameters.honest_rate;
    let hot_share = parameters.hot_merchant_share + parameters.hot_sender_share;
    let merchant_share = (merchant_share.clamp(MERCHANT_SHARES.0, MERCHANT_SHARES.1) / (1.0 - hot_share)).min(1.0);
    let paths = PathFinder::new(topology);
    let mut generator = TrafficGenerator {
        traffic: Traffic {
            payments: Vec::with_capacity(times_ms.len()),
            flows_msat: vec![0; paths.edges.len()],
            paths,
        },
        senders: Popularity::new(endpoints.core_count, MAX_SENDER_COUNT, parameters.zipf_exponent, random),
        receivers: Popularity::new(endpoints.core_count, usize::MAX, parameters.zipf_exponent, random),
        has_fixed_capacities: parameters.topology.is_some(),
        min_hop_count: *HOP_COUNTS.start(),
        random,
    };
    for time_ms in times_ms {
        let random = &mut *generator.random;
        let fixed_ends = match endpoints.hot_nodes.map(|nodes| (nodes, random.random::<f64>())) {
            Some(([merchant, _], draw)) if draw < parameters.hot_merchant_share => [None, Some(merchant)],
            Some(([_, sender], draw)) if draw < hot_share => [Some(sender), None],
            _ => {
                let branch = endpoints.merchants.choose(random).filter(|_| random.random_bool(merchant_share));
                [None, branch.and_then(|merchants| merchants.choose(random)).copied()]
            }
        };
        let payment = sample_payment(time_ms, parameters.tick_ms, random);
        generator.add_payment(payment, fixed_ends)?;
    }
    Ok(generator.traffic)
}

/// Returns a row without its endpoints.
fn sample_payment(time_ms: u64, tick_ms: u64, random: &mut Random) -> Payment {
    let mut payment = Payment { time_ms, ..Payment::default() };
    let mut amount_msat = sample_log_normal(random, TYPICAL_AMOUNT.0 as f64, AMOUNT_SIGMA);
    if random.random_bool(SWAP_SHARE) {
        payment.class = PaymentClass::Swap;
        payment.hold_ms = random.random_range(SWAP_HOLD_TICKS) * tick_ms;
        amount_msat *= SWAP_AMOUNT_FACTOR;
    } else {
        payment.outcome = if random.random_bool(FAILURE_SHARE) { Outcome::Fail } else { Outcome::Settle };
        payment.endorsed = random.random_bool(UNENDORSED_SHARE).then_some(false);
    }
    Payment { amount_msat: Msat((amount_msat as u64).clamp(MIN_AMOUNT_MSAT, MAX_AMOUNT_MSAT)), ..payment }
}

impl Popularity {
    fn new(node_count: usize, max_count: usize, exponent: f64, random: &mut Random) -> Self {
        let mut nodes: Vec<NodeIndex> = (0..node_count as NodeIndex).collect();
        nodes.shuffle(random);
        nodes.truncate(max_count);
        Self { ranks: Zipf::new(nodes.len() as f64, exponent).expect("the parameters are validated"), nodes }
    }

    fn sample_node(&self, random: &mut Random) -> NodeIndex {
        self.nodes[(random.sample(self.ranks) as usize).min(self.nodes.len()) - 1]
    }
}

impl TrafficGenerator<'_> {
    /// Draws the sender and the receiver, unless fixed, until their predicted route has a permitted length and can carry the payment.
    fn add_payment(&mut self, payment: Payment, fixed_ends: [Option<NodeIndex>; 2]) -> Result<(), GenerateError> {
        for draw_index in 0..MAX_DRAW_COUNT {
            let halving_count = if self.has_fixed_capacities { draw_index / DRAWS_PER_AMOUNT } else { 0 };
            let amount_msat = Msat((payment.amount_msat.0 >> halving_count).max(MIN_AMOUNT_MSAT));
            let sender = fixed_ends[0].unwrap_or_else(|| self.senders.sample_node(self.random));
            let receiver = fixed_ends[1].unwrap_or_else(|| self.receivers.sample_node(self.random));
            let path = self.traffic.paths.find_path(sender, receiver);
            if (self.min_hop_count..=*HOP_COUNTS.end()).contains(&path.len()) && self.reserve_flow(&path, amount_msat) {
                self.traffic.payments.push(Payment { sender, receiver, amount_msat, ..payment });
                return Ok(());
            }
        }
        if self.min_hop_count == 1 {
            let row_count = self.traffic.payments.len();
            return Err(GenerateError(format!(
                "the topology's balances carry only {row_count} payments; lower the rate"
            )));
        }
        // The topology is too small for routes of this length.
        self.min_hop_count -= 1;
        self.add_payment(payment, fixed_ends)
    }

    /// With fixed capacities, all flows use at most half of a balance, and one payment at most a twentieth of it.
    fn reserve_flow(&mut self, path: &[usize], amount: Msat) -> bool {
        let Traffic { paths, flows_msat, .. } = &mut self.traffic;
        let fees = path[1..].iter().map(|&edge_index| paths.edges[edge_index].policy.compute_success_fee(amount));
        let total = amount + fees.sum();
        let can_carry = |&edge_index: &usize| {
            let edge = &paths.edges[edge_index];
            edge.policy.min_htlc_msat <= amount
                && total <= edge.policy.max_htlc_msat
                && total.0 <= edge.balance.min(edge.policy.max_in_flight_msat).0 / 20
                && flows_msat[edge_index] + total.0 <= edge.balance.0 / 2
        };
        let is_reserved = !self.has_fixed_capacities || path.iter().all(can_carry);
        if is_reserved {
            path.iter().for_each(|&edge_index| flows_msat[edge_index] += total.0);
        }
        is_reserved
    }
}
