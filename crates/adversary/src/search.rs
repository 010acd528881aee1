//! The adaptive attacker: hill climbing over strategies, with the policy under test as its objective.

use rand::{Rng, SeedableRng, seq::IndexedRandom};
use sablewire_admission::AdmissionConfig;
use sablewire_scenario::{Outcome, generate::Random};

use crate::{
    Case, Environment, EnvironmentError, Measurement, Placement, Purchase, Strategy, Tactic,
    cases::{LASTING_JAM, QUICK_JAM, SLOW_JAM, STAGED_JAM},
};

/// Returns the most damaging of `step_count` strategies that spend `budget` on reputation.
pub(crate) fn search_strategies(
    environment: &Environment,
    config: &AdmissionConfig,
    budget: f64,
    step_count: usize,
) -> Result<(Case, Measurement), EnvironmentError> {
    let lasting_jam = Strategy { budget, ..LASTING_JAM };
    let initial_strategies = [
        Strategy { placement: Placement::Adjacent, ..lasting_jam },
        Strategy { placement: Placement::Adjacent, is_liquidity_jam: true, ..lasting_jam },
        Strategy { placement: Placement::BehindNeighbors, sink_count: 30, ..lasting_jam },
        Strategy { tactic: Tactic::Sink, ..lasting_jam },
        Strategy { placement: Placement::Adjacent, sink_count: 100, budget, ..QUICK_JAM },
        Strategy { budget, ..STAGED_JAM },
    ];
    let random = &mut Random::seed_from_u64(environment.scenario.seed ^ budget.to_bits());
    let measure_strategy = |strategy| {
        let case = Case { name: format!("adaptive-{budget}x"), strategy: Some(strategy), ..Case::default() };
        case.measure_policy(environment, config).map(|measurement| (strategy, case, measurement))
    };
    let mut best = measure_strategy(initial_strategies[0])?;
    for step_index in 1..step_count {
        let strategy = initial_strategies.get(step_index).copied().unwrap_or_else(|| mutate_strategy(best.0, random));
        let candidate = measure_strategy(strategy)?;
        if candidate.2.victim_retention < best.2.victim_retention {
            best = candidate;
        }
    }
    Ok((best.1, best.2))
}

fn mutate_strategy(original: Strategy, random: &mut Random) -> Strategy {
    fn choose_value<T: Copy>(random: &mut Random, values: &[T]) -> T {
        *values.choose(random).expect("values is not empty")
    }
    let mut strategy = original;
    while strategy == original || strategy.is_depletion() {
        match random.random_range(0..10) {
            0 => strategy.tactic = choose_value(random, &[Tactic::Direct, Tactic::Sink, Tactic::Surge, Tactic::Loop]),
            1 => {
                let placements = [Placement::Adjacent, Placement::AlongRoutes, Placement::BehindNeighbors];
                strategy.placement = choose_value(random, &placements);
            }
            2 => strategy.sink_count = choose_value(random, &[2, 10, 30, 100, 300]),
            3 if strategy.budget > 0.0 => strategy.funded_sink_count = choose_value(random, &[2, 30, usize::MAX]),
            4 => strategy.is_liquidity_jam ^= true,
            5 => strategy.is_endorsed ^= true,
            6 => strategy.source_count = choose_value(random, &[1, 4, 40, 150]),
            7 if strategy.budget > 0.0 => strategy.is_staged ^= true,
            8 if strategy.budget > 0.0 => {
                strategy.purchase =
                    choose_value(random, &[Purchase::Even, Purchase::Imitation, Purchase::Small, Purchase::BaseFees]);
            }
            _ => {
                let (outcome, hold_ms, template) = choose_value(
                    random,
                    &[
                        (Outcome::Settle, 900, QUICK_JAM),
                        (Outcome::Fail, 3000, QUICK_JAM),
                        (Outcome::Timeout, 6500, QUICK_JAM),
                        (Outcome::Timeout, 10_000, SLOW_JAM),
                        (Outcome::Timeout, 15_000, SLOW_JAM),
                    ],
                );
                let Strategy { jams_per_second, jam_count, .. } = template;
                strategy = Strategy { outcome, hold_ms, jams_per_second, jam_count, ..strategy };
            }
        }
    }
    strategy
}
