//! Plays one case against one policy and reduces the records to figures.

use std::{cell::Cell, collections::HashSet, ops::Range, rc::Rc};

use sablewire_admission::AdmissionConfig;
use sablewire_audit::RunRecords;
use sablewire_proto::Msat;
use sablewire_scenario::{NodeIndex, Payment, PaymentClass, PhaseName, Scenario, generate::PathFinder};
use sablewire_sim::{LEDGER, World, WorldConfig, play_scenario};
use serde::Serialize;

use crate::{
    Case, Environment, EnvironmentError, Probes, environment::is_forwarded_over, interception::intercept_messages,
};

/// A jam that fails sooner was refused.
const MIN_HELD_MS: u64 = 200;
/// A crowded target has registered a fulfilled jam by then, although a sender that withholds its settle pays later.
const MAX_UNSETTLED_MS: u64 = 17_000;

/// Success rates are those of the attack phase, and `None` without such payments.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Measurement {
    pub baseline_success: Option<f64>,
    /// The victims' success rate over `baseline_success`.
    pub victim_retention: Option<f64>,
    /// Of the honest payments, and of the swaps, that cross the target.
    pub unendorsed_success: Option<f64>,
    pub swap_success: Option<f64>,
    pub group_success: Option<f64>,
    /// The part of honest senders' fees that was paid upfront, over the whole run.
    pub upfront_fee_share: f64,
    /// All fees that the target node earned, the attacker's included.
    pub target_revenue_msat: u64,
    /// The target node's success fees from honest payments and swaps.
    pub honest_revenue_msat: u64,
    /// The fees that the attacker's nodes paid, less those that they earned.
    pub attacker_cost_msat: i64,
    /// The fees that settled purchases paid to the target channel, in the units of a budget.
    pub spent_budget: f64,
    /// The unit of budgets.
    pub budget_unit_msat: u64,
    /// What the group's senders paid.
    pub group_success_fee_msat: u64,
    pub group_upfront_fee_msat: u64,
    /// `victim_retention` of the senders that their first hop showed in good standing when the attack began.
    #[serde(skip)]
    pub good_standing_retention: Option<f64>,
    /// Of the probes, if the workload has them.
    #[serde(skip)]
    pub newcomer_success: Option<f64>,
    #[serde(skip)]
    pub long_swap_success: Option<f64>,
    /// All fees of the honest payments on given routes over the target, those of failed attempts included, over the advertised
    /// success fees of those that settled.
    #[serde(skip)]
    pub honest_fee_ratio: Option<f64>,
    /// What the attacker paid for its purchases and for the jams that held the target, each for the part of its hold within the
    /// attack phase. A frugal attacker sends no others.
    #[serde(skip)]
    pub jam_cost_msat: u64,
}

impl Case {
    pub fn measure_policy(
        &self,
        environment: &Environment,
        config: &AdmissionConfig,
    ) -> Result<Measurement, EnvironmentError> {
        let environment = &self.build_environment(environment)?;
        let (scenario, group_indices, probes) = self.build_probed_scenario(environment);
        let mut world = World::new(&scenario, WorldConfig::new(scenario.tick_ms, config.clone()))?;
        if let Some(strategy) = self.strategy {
            intercept_messages(&mut world, strategy, environment, &scenario);
        }
        let good_standing = Rc::new(Cell::default());
        let recorded_standing = Rc::clone(&good_standing);
        world.schedule_action(environment.attack_range_ms().start, move |world| {
            recorded_standing.set(list_peers_in_good_standing(world))
        });
        let records = play_scenario(&scenario, world, |_| {});
        Ok(reduce_records(environment, &scenario, &records, &group_indices, &probes, &good_standing.take()))
    }
}

/// Returns each node with each peer that it shows as `is_in_good_standing`.
fn list_peers_in_good_standing(world: &World) -> HashSet<[NodeIndex; 2]> {
    let mut pairs = HashSet::new();
    for (node, switch) in world.list_nodes().filter_map(|node| Some((node, world.find_switch(node)?))) {
        let channels: Vec<_> = switch.list_channels().collect();
        for &peer in world.list_neighbors(node).iter().filter(|&&peer| peer != LEDGER) {
            let peer_channels = channels.iter().filter(|channel| channel.peer == world.plan.node_ids[peer as usize]);
            let channel_ids = peer_channels.map(|channel| channel.scid.0);
            if switch.admission().describe_peer(channel_ids, switch.admission_time_ms()).is_in_good_standing {
                pairs.insert([node, peer]);
            }
        }
    }
    pairs
}

fn compute_honest_fee_ratio(environment: &Environment, scenario: &Scenario, records: &RunRecords) -> Option<f64> {
    let paths = PathFinder::new(&scenario.topology);
    let compute_advertised_fee = |row: &Payment| {
        let add_forwarder = |amount: Msat, hop: &[NodeIndex]| {
            let neighbor = paths.neighbors[hop[0] as usize].iter().find(|neighbor| neighbor.node == hop[1]);
            let policy = neighbor.map(|neighbor| paths.edges[neighbor.edge_index as usize].policy);
            amount + policy.map_or(Msat::ZERO, |policy| policy.compute_success_fee(amount))
        };
        row.route.as_deref().unwrap_or_default().windows(2).rev().fold(row.amount_msat, add_forwarder) - row.amount_msat
    };
    let (mut paid, mut advertised, attack_ms) = (Msat::ZERO, Msat::ZERO, environment.attack_range_ms());
    for (row, result) in scenario.payments.iter().zip(&records.results) {
        if row.class != PaymentClass::Attack
            && attack_ms.contains(&row.time_ms)
            && is_forwarded_over(row, environment.target())
        {
            paid += result.success_fee_msat + result.upfront_fee_msat;
            advertised += if result.is_settled() { compute_advertised_fee(row) } else { Msat::ZERO };
        }
    }
    Some(paid.0 as f64 / advertised.0 as f64).filter(|ratio| ratio.is_finite())
}

fn sum_jam_costs_msat(environment: &Environment, scenario: &Scenario, records: &RunRecords) -> u64 {
    let end_ms = environment.attack_range_ms().end;
    let costs_msat = scenario.payments.iter().zip(&records.results).filter_map(|(row, result)| {
        let is_counted = scenario.attackers.contains(&row.sender)
            && (row.route.is_none() || is_forwarded_over(row, environment.target()))
            && (result.is_settled() || result.latency_ms >= MIN_HELD_MS);
        let hold_ms =
            if result.is_settled() { result.latency_ms.min(row.hold_ms + MAX_UNSETTLED_MS) } else { result.latency_ms };
        let share = (end_ms.saturating_sub(row.time_ms) as f64 / hold_ms.max(1) as f64).min(1.0);
        is_counted.then(|| share * (result.success_fee_msat + result.upfront_fee_msat).0 as f64)
    });
    costs_msat.sum::<f64>() as u64
}

fn reduce_records(
    environment: &Environment,
    scenario: &Scenario,
    records: &RunRecords,
    group_indices: &[usize],
    probes: &Probes,
    good_standing: &HashSet<[NodeIndex; 2]>,
) -> Measurement {
    let (rows, results, target) = (&scenario.payments, &records.results, environment.target());
    let compute_success = |range_ms: &Range<u64>, is_member: &dyn Fn(usize) -> bool| {
        let members = (0..rows.len()).filter(|&index| range_ms.contains(&rows[index].time_ms) && is_member(index));
        let settled_count = members.clone().filter(|&index| results[index].is_settled()).count();
        Some(settled_count as f64 / members.count() as f64).filter(|rate| rate.is_finite())
    };
    let crosses_target = |index: usize| is_forwarded_over(&rows[index], target);
    let sum_earnings_msat = |nodes: &[NodeIndex]| -> u64 {
        let totals = records.nodes.iter().filter(|record| nodes.contains(&record.node)).map(|record| &record.totals);
        totals.map(|totals| totals.success_fee_earned_msat.0 + totals.upfront_fee_earned_msat.0).sum()
    };
    let (is_victim, attack_ms) = (scenario.find_victims(), environment.attack_range_ms());
    let baseline_ms = scenario.find_phase_range(PhaseName::Baseline).expect("an environment has a baseline phase");
    let compute_retention = |is_member: &dyn Fn(usize) -> bool| {
        let baseline_rate = compute_success(&baseline_ms, is_member).filter(|&rate| rate > 0.0)?;
        Some((compute_success(&attack_ms, is_member)? / baseline_rate).min(1.0))
    };
    let is_in_good_standing = |index: usize| match &rows[index].route {
        Some(route) => good_standing.contains(&[route[0], rows[index].sender]),
        None => good_standing.iter().any(|&[_, peer]| peer == rows[index].sender),
    };

    let [mut honest_fees_msat, mut honest_upfront_msat, mut honest_revenue_msat] = [0; 3];
    let [mut attacker_fees_msat, mut purchased_msat] = [0; 2];
    for (index, (row, result)) in rows.iter().zip(results).enumerate() {
        let fees_msat = result.success_fee_msat.0 + result.upfront_fee_msat.0;
        if row.class != PaymentClass::Attack {
            honest_fees_msat += fees_msat;
            honest_upfront_msat += result.upfront_fee_msat.0;
            honest_revenue_msat += if result.is_settled() { environment.compute_target_fee_msat(row) } else { 0 };
            continue;
        }
        if scenario.attackers.contains(&row.sender) {
            attacker_fees_msat += fees_msat;
        }
        if result.is_settled() && row.time_ms < attack_ms.start && crosses_target(index) {
            purchased_msat += target.policy.compute_success_fee(row.amount_msat).0;
        }
    }
    Measurement {
        baseline_success: compute_success(&baseline_ms, &|index| is_victim[index]),
        victim_retention: compute_retention(&|index| is_victim[index]),
        good_standing_retention: compute_retention(&|index| is_victim[index] && is_in_good_standing(index)),
        unendorsed_success: compute_success(&attack_ms, &|index| {
            rows[index].is_honest_settle() && !rows[index].is_endorsed() && crosses_target(index)
        }),
        swap_success: compute_success(&attack_ms, &|index| {
            rows[index].class == PaymentClass::Swap && crosses_target(index)
        }),
        group_success: compute_success(&(0..u64::MAX), &|index| group_indices.binary_search(&index).is_ok()),
        newcomer_success: compute_success(&attack_ms, &|index| probes.newcomers.binary_search(&index).is_ok()),
        long_swap_success: compute_success(&attack_ms, &|index| probes.long_swaps.binary_search(&index).is_ok()),
        honest_fee_ratio: compute_honest_fee_ratio(environment, scenario, records),
        jam_cost_msat: sum_jam_costs_msat(environment, scenario, records),
        upfront_fee_share: honest_upfront_msat as f64 / honest_fees_msat.max(1) as f64,
        target_revenue_msat: sum_earnings_msat(&[target.payer]),
        honest_revenue_msat,
        attacker_cost_msat: attacker_fees_msat as i64 - sum_earnings_msat(&scenario.attackers) as i64,
        spent_budget: purchased_msat as f64 / environment.compute_honest_revenue_msat() as f64,
        budget_unit_msat: environment.compute_honest_revenue_msat(),
        group_success_fee_msat: group_indices.iter().map(|&index| results[index].success_fee_msat.0).sum(),
        group_upfront_fee_msat: group_indices.iter().map(|&index| results[index].upfront_fee_msat.0).sum(),
    }
}
