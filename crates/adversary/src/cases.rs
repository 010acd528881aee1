//! The rows of the attack table.

use rand::SeedableRng;
use sablewire_proto::MAX_SLOT_COUNT;
use sablewire_scenario::{Outcome, Scenario, generate::Random};

use crate::{
    Environment, EnvironmentError, Group, Placement, Probes, Purchase, Renewal, Strategy, Tactic, Workload,
    probes::add_probes,
};

pub(crate) const QUICK_JAM: Strategy = Strategy {
    tactic: Tactic::Direct,
    placement: Placement::AlongRoutes,
    source_count: 4,
    sink_count: 6,
    purchase: Purchase::Even,
    is_staged: false,
    budget: 0.0,
    funded_sink_count: usize::MAX,
    is_liquidity_jam: false,
    max_amount_share: 0.5,
    slot_amount_share: 0.0,
    // Every attack claims an endorsement that it has not earned.
    is_endorsed: true,
    pays_quotes: true,
    has_deadlines: false,
    renewal: None,
    outcome: Outcome::Fail,
    hold_ms: 3000,
    jams_per_second: 300,
    jam_count: u64::MAX,
};
pub(crate) const SLOW_JAM: Strategy =
    Strategy { outcome: Outcome::Timeout, hold_ms: 50_000, jams_per_second: 600, jam_count: 1200, ..QUICK_JAM };
/// The shortest expiry that outlasts the attack phase.
pub(crate) const LASTING_JAM: Strategy = Strategy { hold_ms: 15_000, sink_count: 100, ..SLOW_JAM };
/// Imitates small honest customers at both ends, and keeps their reputation for the reserve.
pub(crate) const STAGED_JAM: Strategy = Strategy {
    placement: Placement::Adjacent,
    source_count: 40,
    sink_count: 40,
    purchase: Purchase::Imitation,
    is_staged: true,
    ..LASTING_JAM
};
/// The target's own peer holds as many long HTLCs as it can, and fills the rest with short ones.
pub(crate) const RENEWED_JAM: Strategy = Strategy {
    tactic: Tactic::HoldAtPeer,
    placement: Placement::Adjacent,
    sink_count: 1,
    renewal: Some(Renewal { long_count: MAX_SLOT_COUNT, long_hold_ticks: 2200, short_count: MAX_SLOT_COUNT }),
    ..SLOW_JAM
};
/// In-flight caps, in mean honest payments.
const SMALL_CAP_PAYMENT_COUNT: u64 = 27;
const MEDIUM_CAP_PAYMENT_COUNT: u64 = 270;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Case {
    pub name: String,
    pub strategy: Option<Strategy>,
    pub group: Option<Group>,
    pub workload: Workload,
    /// The attacker varies `strategy` to find the cheapest jam that shuts out newcomers.
    pub is_minimized: bool,
}

impl Case {
    /// Returns the graph and the seed of `environment` with this case's workload.
    pub fn build_environment(&self, environment: &Environment) -> Result<Environment, EnvironmentError> {
        Environment::with_workload(&environment.graph, environment.scenario.seed, self.workload)
    }

    /// Returns the scenario, which starts with the rows of `environment`, and the row indices of the group.
    /// `environment` comes from [`Self::build_environment`].
    pub fn build_scenario(&self, environment: &Environment) -> (Scenario, Vec<usize>) {
        let (scenario, group_indices, _) = self.build_probed_scenario(environment);
        (scenario, group_indices)
    }

    pub(crate) fn build_probed_scenario(&self, environment: &Environment) -> (Scenario, Vec<usize>, Probes) {
        let mut scenario = Scenario { name: self.name.clone(), ..environment.scenario.clone() };
        let mut random = Random::seed_from_u64(scenario.seed);
        random.set_stream(1);
        let group_indices = self.group.map(|group| group.add_rows(environment, &mut scenario, &mut random));
        if let Some(strategy) = &self.strategy {
            strategy.add_attack(environment, &mut scenario, &mut random);
        }
        // The probes are the same with and without the attack.
        let mut random = Random::seed_from_u64(scenario.seed);
        random.set_stream(2);
        let probes = self.workload.has_probes.then(|| add_probes(environment, &mut scenario, &mut random));
        (scenario, group_indices.unwrap_or_default(), probes.unwrap_or_default())
    }
}

/// Returns every case. A name that ends in `-1x` or `-10x` has that budget for reputation.
pub fn list_cases() -> Vec<Case> {
    const FREE: &[f64] = &[0.0];
    const PREPAID: &[f64] = &[1.0, 10.0];
    const ALL: &[f64] = &[0.0, 1.0, 10.0];
    let liquidity_jam = Strategy { is_liquidity_jam: true, ..SLOW_JAM };
    let sybils = Strategy { sink_count: 300, ..SLOW_JAM };
    let adjacent = Strategy { placement: Placement::Adjacent, ..QUICK_JAM };
    let settling =
        Strategy { outcome: Outcome::Settle, hold_ms: 900, jams_per_second: 600, jam_count: 4500, ..adjacent };
    let flood = Strategy { tactic: Tactic::Loop, hold_ms: 0, jams_per_second: 4000, jam_count: 40_000, ..adjacent };
    // Its expiry is short enough for the whole rise of the general limit.
    let one_pair = Strategy { source_count: 1, sink_count: 1, is_staged: false, hold_ms: 11_000, ..STAGED_JAM };
    let attacks = [
        ("quick-jam", FREE, QUICK_JAM),
        ("slow-jam", ALL, SLOW_JAM),
        ("liquidity-jam", ALL, liquidity_jam),
        ("short-holds", ALL, Strategy { hold_ms: 900, jams_per_second: 700, ..QUICK_JAM }),
        ("sink", ALL, Strategy { tactic: Tactic::Sink, ..SLOW_JAM }),
        ("sybils", ALL, sybils),
        ("sybils-two-funded", PREPAID, Strategy { funded_sink_count: 2, ..sybils }),
        ("sybils-liquidity", ALL, Strategy { sink_count: 300, ..liquidity_jam }),
        ("sybils-short-expiry", ALL, Strategy { sink_count: 300, hold_ms: 5000, ..QUICK_JAM }),
        ("surge", PREPAID, Strategy { tactic: Tactic::Surge, sink_count: 60, ..SLOW_JAM }),
        ("looped-routes", &ALL[..2], Strategy { tactic: Tactic::Loop, placement: Placement::Adjacent, ..SLOW_JAM }),
        ("neighbor-reputation", ALL, Strategy { placement: Placement::BehindNeighbors, ..QUICK_JAM }),
        ("forged-headroom", &ALL[..2], Strategy { tactic: Tactic::ForgeHeadroom, ..QUICK_JAM }),
        ("stall", FREE, Strategy { tactic: Tactic::Stall, ..settling }),
        (
            "withheld-settles",
            FREE,
            Strategy { tactic: Tactic::WithholdSettles, placement: Placement::BehindNeighbors, ..settling },
        ),
        ("hold-at-peer", &ALL[..2], Strategy { tactic: Tactic::HoldAtPeer, sink_count: 1, ..LASTING_JAM }),
        ("depletion", FREE, Strategy { is_liquidity_jam: true, hold_ms: 0, jam_count: 600, ..settling }),
        ("flood", FREE, flood),
        ("sybil-senders", ALL, Strategy { source_count: 100, ..LASTING_JAM }),
        ("one-pair", PREPAID, one_pair),
        ("staged", ALL, STAGED_JAM),
        ("staged-liquidity", ALL, Strategy { is_liquidity_jam: true, ..STAGED_JAM }),
        ("settling-jam", FREE, Strategy { sink_count: 30, jam_count: u64::MAX, ..settling }),
    ];
    let unchanged = Workload::default();
    let limit_slots = |slot_limit, mean_hold_ms| Workload { slot_limit: Some(slot_limit), mean_hold_ms, ..unchanged };
    let limit_cap = |count, mean_hold_ms| Workload { cap_payment_count: Some(count), mean_hold_ms, ..unchanged };
    let slot_jam = Strategy { sink_count: 10, jams_per_second: 60, jam_count: u64::MAX, ..LASTING_JAM };
    let cap_jam =
        Strategy { sink_count: 40, is_liquidity_jam: true, jams_per_second: 100, jam_count: 600, ..LASTING_JAM };
    let many_pairs = Strategy { placement: Placement::AlongRoutes, source_count: 20, sink_count: 20, ..one_pair };
    // Each jam settles just within the default resolution period. In that time, 1.3 times the target's slots arrive.
    let settling_pairs = Strategy {
        is_staged: true,
        outcome: Outcome::Settle,
        hold_ms: 950,
        has_deadlines: true,
        jams_per_second: 660,
        jam_count: u64::MAX,
        ..many_pairs
    };
    // The longest hold that leaves a default claim deadline short.
    let renewed_pairs = Strategy { outcome: Outcome::Fail, hold_ms: 3500, jams_per_second: 300, ..settling_pairs };
    // Its resets are not tiny, so its pairs seem to serve customers.
    let usual_resets = Strategy { tactic: Tactic::ResetStalls, slot_amount_share: 0.05, ..renewed_pairs };
    let few_pairs = Strategy { placement: Placement::Adjacent, source_count: 5, sink_count: 5, ..usual_resets };
    let uneven_fees = Workload { has_uneven_fees: true, mean_hold_ms: 200, ..unchanged };
    let make_infrequent = |workload| Workload { has_infrequent_customers: true, ..workload };
    let infrequent = make_infrequent(unchanged);
    let (busy_slots, busy_cap) = (limit_slots(30, 400), limit_cap(SMALL_CAP_PAYMENT_COUNT, 320));
    // Its expiry is short enough for the routine price.
    let routine_jam = Strategy { source_count: 100, sink_count: 100, hold_ms: 8000, ..slot_jam };
    let init = Workload { has_init_settings: true, ..unchanged };
    // The amounts descend from the whole balance, so the first HTLC that is admitted is the largest possible one.
    let large_htlcs =
        Strategy { placement: Placement::Adjacent, max_amount_share: 1.0, hold_ms: 800_000, ..liquidity_jam };
    let long_routes = Workload { has_long_routes: true, ..init };
    // After the first stage, the HTLCs cross the customers' own forwarders, with a default payment's expiry.
    let route_holds =
        Strategy { placement: Placement::RouteEnds, source_count: 4, hold_ms: 200_000, jam_count: 1500, ..STAGED_JAM };
    let forged_holds = Strategy { tactic: Tactic::ForgePrices, ..route_holds };
    let forged_failures =
        Strategy { outcome: Outcome::Fail, hold_ms: 2000, jams_per_second: 300, jam_count: u64::MAX, ..forged_holds };
    let slow_receivers = Strategy {
        tactic: Tactic::SlowReceivers,
        outcome: Outcome::Settle,
        hold_ms: 0,
        jams_per_second: 120,
        ..QUICK_JAM
    };
    let ignored_fulfills =
        Strategy { tactic: Tactic::IgnoreFulfills, source_count: 24, hold_ms: 0, jams_per_second: 1000, ..settling };
    let incomplete_sets =
        Strategy { tactic: Tactic::IncompleteSets, source_count: 40, sink_count: 1, jams_per_second: 1000, ..adjacent };
    let probed = Workload { has_probes: true, ..unchanged };
    let varied_attacks = [
        ("30-slots", ALL, slot_jam, limit_slots(30, 200)),
        ("30-slots-staged", &ALL[..2], STAGED_JAM, limit_slots(30, 200)),
        ("busy-30-slots", &ALL[..2], routine_jam, busy_slots),
        ("busy-30-slots-sink", FREE, Strategy { tactic: Tactic::Sink, ..routine_jam }, busy_slots),
        ("busy-small-cap", FREE, cap_jam, busy_cap),
        ("114-slots", ALL, slot_jam, limit_slots(114, 200)),
        ("114-slots-sink", &ALL[..2], Strategy { tactic: Tactic::Sink, ..slot_jam }, limit_slots(114, 200)),
        ("small-cap", ALL, cap_jam, limit_cap(SMALL_CAP_PAYMENT_COUNT, 0)),
        ("medium-cap", ALL, cap_jam, limit_cap(MEDIUM_CAP_PAYMENT_COUNT, 0)),
        (
            "base-fees",
            &PREPAID[..1],
            Strategy { purchase: Purchase::BaseFees, placement: Placement::BehindNeighbors, ..LASTING_JAM },
            uneven_fees,
        ),
        ("infrequent-one-pair", &PREPAID[..1], one_pair, infrequent),
        ("infrequent-resets", &PREPAID[..1], Strategy { tactic: Tactic::ResetStalls, ..one_pair }, infrequent),
        ("infrequent-30-slots", FREE, routine_jam, make_infrequent(limit_slots(30, 200))),
        ("infrequent-slots", &ALL[..2], many_pairs, infrequent),
        ("infrequent-settling-jam", &ALL[..2], settling_pairs, infrequent),
        ("infrequent-renewed", &PREPAID[..1], renewed_pairs, infrequent),
        (
            "infrequent-renewed-resets",
            &PREPAID[..1],
            Strategy { tactic: Tactic::ResetStalls, ..renewed_pairs },
            infrequent,
        ),
        (
            "infrequent-settling-resets",
            &PREPAID[..1],
            Strategy { tactic: Tactic::ResetStalls, ..settling_pairs },
            infrequent,
        ),
        (
            "infrequent-settling-sybils",
            &PREPAID[..1],
            Strategy { source_count: 100, sink_count: 100, ..settling_pairs },
            infrequent,
        ),
        ("infrequent-renewed-usual-resets", &PREPAID[..1], usual_resets, infrequent),
        ("few-pairs-usual-resets", &PREPAID[..1], few_pairs, unchanged),
        ("infrequent-few-pairs-usual-resets", &PREPAID[..1], few_pairs, infrequent),
        (
            "infrequent-usual-jams",
            &PREPAID[..1],
            Strategy { slot_amount_share: 0.5, purchase: Purchase::SlowImitation, ..settling_pairs },
            infrequent,
        ),
        (
            "infrequent-small-liquidity",
            &PREPAID[..1],
            Strategy { is_liquidity_jam: true, is_staged: true, max_amount_share: 0.01, ..many_pairs },
            infrequent,
        ),
        ("infrequent-liquidity", &ALL[..2], Strategy { is_liquidity_jam: true, ..many_pairs }, infrequent),
        (
            "infrequent-base-fees",
            &PREPAID[..1],
            Strategy { purchase: Purchase::BaseFees, ..many_pairs },
            make_infrequent(uneven_fees),
        ),
        ("renewed-jam", &ALL[..2], RENEWED_JAM, probed),
        ("slow-shops", &ALL[..2], RENEWED_JAM, Workload { has_slow_shops: true, ..probed }),
        ("incomplete-parts", FREE, incomplete_sets, probed),
        ("infrequent-incomplete-parts", FREE, incomplete_sets, infrequent),
        ("renewed-settling-jam", FREE, Strategy { outcome: Outcome::Settle, ..RENEWED_JAM }, probed),
        ("declined-quotes", FREE, Strategy { pays_quotes: false, ..RENEWED_JAM }, probed),
        ("init-slow-jam", &ALL[..2], Strategy { hold_ms: large_htlcs.hold_ms, ..SLOW_JAM }, init),
        ("init-large-htlcs", &ALL[..2], large_htlcs, init),
        ("init-hold-at-peer", &ALL[..2], Strategy { tactic: Tactic::HoldAtPeer, sink_count: 1, ..large_htlcs }, init),
        ("init-infrequent", FREE, large_htlcs, make_infrequent(init)),
        ("init-long-holds", FREE, large_htlcs, Workload { has_long_holds: true, ..init }),
        ("stalled-forwarders", &ALL[..2], route_holds, long_routes),
        ("forged-prices", &ALL[..2], forged_holds, long_routes),
        ("forged-prices-failures", &ALL[..2], forged_failures, long_routes),
        ("slow-receivers", FREE, slow_receivers, long_routes),
        ("ignored-fulfills", &ALL[..2], ignored_fulfills, Workload { has_no_base_fees: true, ..init }),
        ("infrequent-ignored-fulfills", &ALL[..2], ignored_fulfills, make_infrequent(init)),
    ];
    let theft = Strategy { tactic: Tactic::KeepUpfrontFees, sink_count: 100, ..SLOW_JAM };
    let long_holds = Workload { has_long_holds: true, ..limit_slots(30, 0) };
    let groups = [
        ("peacetime", None, None, unchanged),
        ("peacetime-newcomers", None, Some(Group::Newcomers), unchanged),
        ("peacetime-large-payments", None, Some(Group::LargePayments), unchanged),
        ("peacetime-flash-crowd", None, Some(Group::FlashCrowd), unchanged),
        ("peacetime-burst", None, Some(Group::Burst), limit_slots(483, 0)),
        ("peacetime-swaps", None, Some(Group::ConcurrentSwaps), limit_cap(MEDIUM_CAP_PAYMENT_COUNT, 0)),
        ("peacetime-30-slots", None, Some(Group::Everyone), busy_slots),
        ("peacetime-114-slots", None, Some(Group::Everyone), limit_slots(114, 1900)),
        ("peacetime-small-cap", None, Some(Group::Everyone), busy_cap),
        ("peacetime-infrequent", None, Some(Group::Everyone), make_infrequent(busy_slots)),
        ("peacetime-long-holds", None, Some(Group::Everyone), long_holds),
        ("peacetime-init", None, Some(Group::Everyone), init),
        ("peacetime-init-large-payments", None, Some(Group::LargePayments), init),
        ("slow-jam-newcomers", Some(SLOW_JAM), Some(Group::Newcomers), unchanged),
        ("sybils-new-receivers", Some(sybils), Some(Group::NewReceivers), unchanged),
        ("slow-jam-after-outage", Some(SLOW_JAM), Some(Group::AfterOutage), unchanged),
        ("slow-jam-with-swaps", Some(SLOW_JAM), Some(Group::WithLongSwaps), unchanged),
        ("upfront-fee-theft", Some(theft), Some(Group::Pathfinders), unchanged),
        (
            "fake-congestion",
            Some(Strategy { tactic: Tactic::FakeCongestion, ..SLOW_JAM }),
            Some(Group::Pathfinders),
            unchanged,
        ),
        (
            "fake-slot-fee",
            Some(Strategy { tactic: Tactic::FakeSlotFee, ..SLOW_JAM }),
            Some(Group::Pathfinders),
            unchanged,
        ),
        (
            "prepayment-theft",
            Some(Strategy { tactic: Tactic::StealPrepayments, ..SLOW_JAM }),
            Some(Group::Pathfinders),
            unchanged,
        ),
    ];
    let mut cases = Vec::from(groups.map(|(name, strategy, group, workload)| Case {
        name: name.to_owned(),
        strategy,
        group,
        workload,
        is_minimized: false,
    }));
    let behind_neighbors = Strategy { placement: Placement::AlongRoutes, source_count: 100, ..RENEWED_JAM };
    // A few tiny payments make some jams endorsed, and so eligible for the channel's credit.
    let endorsed = Strategy { budget: 0.03, purchase: Purchase::BaseFees, source_count: 20, ..behind_neighbors };
    let searches = [
        ("cheapest-jam", RENEWED_JAM),
        ("cheapest-jam-behind-neighbors", behind_neighbors),
        ("cheapest-jam-endorsed", endorsed),
    ];
    for (name, strategy) in searches {
        let (name, strategy) = (name.to_owned(), Some(strategy));
        cases.push(Case { name, strategy, group: None, workload: probed, is_minimized: true });
    }
    let attacks = attacks.map(|(name, budgets, strategy)| (name, budgets, strategy, unchanged));
    for (name, budgets, strategy, workload) in attacks.into_iter().chain(varied_attacks) {
        cases.extend(budgets.iter().map(|&budget| Case {
            name: if budget > 0.0 { format!("{name}-{budget}x") } else { name.to_owned() },
            strategy: Some(Strategy { budget, ..strategy }),
            group: None,
            workload,
            is_minimized: false,
        }));
    }
    cases
}
