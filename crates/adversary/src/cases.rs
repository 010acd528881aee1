//! The rows of the attack table.

use rand::SeedableRng;
use sablewire_scenario::{Outcome, Scenario, generate::Random};

use crate::{Environment, Group, Placement, Strategy, Tactic};

pub(crate) const QUICK_JAM: Strategy = Strategy {
    tactic: Tactic::Direct,
    placement: Placement::AlongRoutes,
    sink_count: 6,
    budget: 0.0,
    funded_sink_count: usize::MAX,
    is_liquidity_jam: false,
    // Every attack claims an endorsement that it has not earned.
    is_endorsed: true,
    outcome: Outcome::Fail,
    hold_ms: 3000,
    jams_per_second: 300,
    jam_count: u64::MAX,
};
pub(crate) const SLOW_JAM: Strategy =
    Strategy { outcome: Outcome::Timeout, hold_ms: 50_000, jams_per_second: 600, jam_count: 1200, ..QUICK_JAM };

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Case {
    pub name: String,
    pub strategy: Option<Strategy>,
    pub group: Option<Group>,
}

impl Case {
    /// Returns the scenario, which starts with the rows of `environment`, and the row indices of the group.
    pub fn build_scenario(&self, environment: &Environment) -> (Scenario, Vec<usize>) {
        let mut scenario = Scenario { name: self.name.clone(), ..environment.scenario.clone() };
        let mut random = Random::seed_from_u64(scenario.seed);
        random.set_stream(1);
        let group_indices = self.group.map(|group| group.add_rows(environment, &mut scenario, &mut random));
        if let Some(strategy) = &self.strategy {
            strategy.add_attack(environment, &mut scenario, &mut random);
        }
        (scenario, group_indices.unwrap_or_default())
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
        ("upfront-fee-theft", FREE, Strategy { tactic: Tactic::KeepUpfrontFees, jams_per_second: 40, ..adjacent }),
        ("flood", FREE, Strategy { sink_count: 1, hold_ms: 0, jams_per_second: 3000, jam_count: 9000, ..adjacent }),
    ];
    let groups = [
        ("peacetime", None, None),
        ("peacetime-newcomers", None, Some(Group::Newcomers)),
        ("peacetime-large-payments", None, Some(Group::LargePayments)),
        ("peacetime-flash-crowd", None, Some(Group::FlashCrowd)),
        ("slow-jam-newcomers", Some(SLOW_JAM), Some(Group::Newcomers)),
        ("slow-jam-after-outage", Some(SLOW_JAM), Some(Group::AfterOutage)),
        ("slow-jam-with-swaps", Some(SLOW_JAM), Some(Group::WithLongSwaps)),
    ];
    let mut cases = Vec::from(groups.map(|(name, strategy, group)| Case { name: name.to_owned(), strategy, group }));
    for (name, budgets, strategy) in attacks {
        cases.extend(budgets.iter().map(|&budget| Case {
            name: if budget > 0.0 { format!("{name}-{budget}x") } else { name.to_owned() },
            strategy: Some(Strategy { budget, ..strategy }),
            group: None,
        }));
    }
    cases
}
