//! Quick jams, slow jams, renewed holds and the mass expiry.

use foldhash::HashMap;
use rand::{Rng, seq::IndexedRandom};
use sablewire_proto::{Msat, Scid, Tick};

use super::{Parameters, Random, paths::PathFinder, sample_arrivals};
use crate::{Channel, MAX_ROUTE_EXPIRY_TICKS, NodeIndex, Outcome, Payment, PaymentClass};

const JAM_AMOUNT: Msat = Msat(10_000);
/// The time from the start of the attack in which all slow jams are sent.
const SLOW_JAM_WINDOW_MS: u64 = 1000;
const MASS_EXPIRY_WINDOW_MS: u64 = 5000;
const MASS_EXPIRY_HOP_COUNT: usize = 3;

/// One direction of a channel, with its attackers.
pub(super) struct Target {
    pub scid: Scid,
    min_amount: Msat,
    /// The sum of the expiry deltas on the longest jam route.
    pub route_expiry_ticks: u64,
    /// The nodes from an attacker to the channel's payer.
    pub inbound_paths: Vec<Vec<NodeIndex>>,
    /// The nodes from the channel's payee to an attacker.
    pub outbound_paths: Vec<Vec<NodeIndex>>,
}

impl Target {
    pub fn new(channel: &Channel, payer_side: usize) -> Self {
        let policy = &channel.policies[payer_side];
        Self {
            scid: channel.scid,
            min_amount: policy.min_htlc_msat,
            route_expiry_ticks: policy.cltv_expiry_delta.into(),
            inbound_paths: Vec::new(),
            outbound_paths: Vec::new(),
        }
    }

    pub fn list_attackers(&self) -> impl Iterator<Item = NodeIndex> {
        let sources = self.inbound_paths.iter().filter_map(|path| path.first());
        sources.chain(self.outbound_paths.iter().filter_map(|path| path.last())).copied()
    }

    /// Returns a jam for each pair of an attacking sender and an attacking receiver.
    fn build_templates(&self) -> Vec<Payment> {
        let pairs = self
            .inbound_paths
            .iter()
            .flat_map(|inbound| self.outbound_paths.iter().map(move |outbound| (inbound, outbound)));
        let build_template = |(inbound, outbound): (&Vec<NodeIndex>, &Vec<NodeIndex>)| Payment {
            sender: inbound[0],
            receiver: outbound[outbound.len() - 1],
            amount_msat: JAM_AMOUNT.max(self.min_amount),
            class: PaymentClass::Attack,
            endorsed: Some(true),
            route: Some(inbound[1..].iter().chain(outbound).copied().collect()),
            ..Payment::default()
        };
        pairs.map(build_template).collect()
    }
}

pub(super) fn generate_jams(parameters: &Parameters, targets: &[Target], random: &mut Random) -> Vec<Payment> {
    let start_ms = parameters.compute_attack_start_ms();
    let hold_range_ms = parameters.quick_jam_hold_ms * 3 / 4..=parameters.quick_jam_hold_ms * 5 / 4;
    let templates: Vec<Vec<Payment>> = targets.iter().map(Target::build_templates).collect();
    let select_templates =
        |index: usize| templates.iter().map(move |templates| templates[index % templates.len()].clone());
    let mut jams: Vec<Payment> = (0..parameters.slow_jam_count).flat_map(select_templates).collect();
    let route_expiry_ticks = targets.iter().map(|target| target.route_expiry_ticks).fold(0, u64::max);
    schedule_common_expiry(parameters, &mut jams, SLOW_JAM_WINDOW_MS, route_expiry_ticks);
    for templates in &templates {
        for time_ms in sample_arrivals(random, parameters.quick_jam_rate, start_ms..start_ms + parameters.attack_ms) {
            let template = templates.choose(random).expect("a target has attackers").clone();
            jams.push(Payment {
                time_ms,
                outcome: Outcome::Fail,
                hold_ms: random.random_range(hold_range_ms.clone()),
                ..template
            });
        }
    }
    let (hold_count, hold_ms) = (parameters.renewed_hold_count, parameters.renewed_hold_ms);
    for hold_index in 0..hold_count {
        let first_time_ms = start_ms + hold_ms * hold_index as u64 / hold_count as u64;
        for time_ms in (first_time_ms..start_ms + parameters.attack_ms).step_by(hold_ms as usize) {
            jams.extend(select_templates(hold_index).map(|template| Payment {
                time_ms,
                outcome: Outcome::Fail,
                hold_ms,
                ..template
            }));
        }
    }
    jams
}

/// Each route follows the least used channels, so that no admission policy has a reason to refuse it.
pub(super) fn generate_mass_expiry(parameters: &Parameters, paths: &PathFinder, random: &mut Random) -> Vec<Payment> {
    let accepts_jam = |edge_index: u32| {
        let policy = &paths.edges[edge_index as usize].policy;
        (policy.min_htlc_msat..=policy.max_htlc_msat).contains(&JAM_AMOUNT)
    };
    let mut first_edges: Vec<_> = paths.neighbors.iter().flatten().map(|neighbor| neighbor.edge_index).collect();
    first_edges.retain(|&edge_index| accepts_jam(edge_index));
    let mut use_counts: HashMap<[NodeIndex; 2], u32> = HashMap::default();
    let (mut payments, mut route_expiry_ticks) = (Vec::new(), 0);
    for &first_edge in (0..parameters.mass_expiry_count).filter_map(|_| first_edges.choose(random)) {
        let (mut nodes, mut expiry_ticks) = (vec![paths.edges[first_edge as usize].payer], 0);
        for hop_index in 0..MASS_EXPIRY_HOP_COUNT {
            let payer = nodes[hop_index];
            let candidates = paths.neighbors[payer as usize].iter();
            let candidates = candidates.filter(|next| !nodes.contains(&next.node) && accepts_jam(next.edge_index));
            let Some(next) = candidates.min_by_key(|next| use_counts.get(&[payer, next.node]).copied()) else { break };
            *use_counts.entry([payer, next.node]).or_default() += 1;
            nodes.push(next.node);
            if hop_index > 0 {
                expiry_ticks += u64::from(paths.edges[next.edge_index as usize].policy.cltv_expiry_delta);
            }
        }
        route_expiry_ticks = route_expiry_ticks.max(expiry_ticks);
        payments.push(Payment {
            sender: nodes[0],
            receiver: nodes[nodes.len() - 1],
            amount_msat: JAM_AMOUNT,
            class: PaymentClass::Attack,
            endorsed: Some(false),
            route: Some(nodes[1..].into()),
            ..Payment::default()
        });
    }
    schedule_common_expiry(parameters, &mut payments, MASS_EXPIRY_WINDOW_MS, route_expiry_ticks);
    payments
}

/// Spreads `payments` over the first `window_ms` of the attack and makes them all time out on one tick.
fn schedule_common_expiry(parameters: &Parameters, payments: &mut [Payment], window_ms: u64, route_expiry_ticks: u64) {
    let (start_ms, window_ms) = (parameters.compute_attack_start_ms(), window_ms.min(parameters.attack_ms));
    let latest_tick = start_ms / parameters.tick_ms + MAX_ROUTE_EXPIRY_TICKS.saturating_sub(route_expiry_ticks);
    let expiry_tick = latest_tick.min((start_ms + window_ms) / parameters.tick_ms + parameters.slow_jam_ticks);
    let payment_count = payments.len() as u64;
    for (payment, index) in payments.iter_mut().zip(0..) {
        payment.time_ms = start_ms + window_ms * index / payment_count;
        payment.outcome = Outcome::Timeout;
        payment.expiry_tick = Some(Tick(expiry_tick));
    }
}
