//! The frugal attacker: the cheapest jam that shuts out newcomers.

use sablewire_admission::AdmissionConfig;
use sablewire_proto::MAX_SLOT_COUNT;
use sablewire_scenario::Outcome;

use crate::{Case, Environment, EnvironmentError, Measurement, Renewal, Strategy, cases::RENEWED_JAM};

/// Newcomers are shut out below this success rate.
const MAX_NEWCOMER_SUCCESS: f64 = 0.5;
/// The longest expiry for which the general limit rises, and about the longest possible one.
const LONG_HOLDS_TICKS: [u64; 2] = [480, 2200];
/// The search halves the range of the HTLC count this often.
const BISECTION_COUNT: u32 = 5;

/// Returns the run of `case` with the least `jam_cost_msat` that shuts out newcomers, or the most damaging one if none does.
///
/// The attacker chooses the expiry of its long HTLCs. It then declines the quotes, or pays them, and renews short HTLCs that
/// expire or settle at each deadline. For each choice, it finds the fewest HTLCs that suffice.
pub(crate) fn find_cheapest_jam(
    case: &Case,
    environment: &Environment,
    config: &AdmissionConfig,
) -> Result<(Case, Measurement), EnvironmentError> {
    let template = case.strategy.unwrap_or(RENEWED_JAM);
    let mut runs = Vec::new();
    for long_hold_ticks in LONG_HOLDS_TICKS {
        for (pays_quotes, short_outcome) in
            [(false, None), (true, None), (true, Some(Outcome::Timeout)), (true, Some(Outcome::Settle))]
        {
            let mut is_sufficient = |htlc_count: u16| {
                let (long_count, short_count) =
                    if short_outcome.is_some() { (MAX_SLOT_COUNT, htlc_count) } else { (htlc_count, 0) };
                let strategy = Strategy {
                    pays_quotes,
                    outcome: short_outcome.unwrap_or(Outcome::Timeout),
                    renewal: Some(Renewal { long_count, long_hold_ticks, short_count }),
                    ..template
                };
                let case = Case { strategy: Some(strategy), ..case.clone() };
                let measurement = case.measure_policy(environment, config)?;
                let is_shut_out = measurement.newcomer_success < Some(MAX_NEWCOMER_SUCCESS);
                runs.push((is_shut_out, case, measurement));
                Ok::<_, EnvironmentError>(is_shut_out)
            };
            let (mut low_count, mut high_count) = (0, MAX_SLOT_COUNT);
            if !is_sufficient(high_count)? {
                continue;
            }
            for _ in 0..BISECTION_COUNT {
                let htlc_count = u16::midpoint(low_count, high_count);
                *(if is_sufficient(htlc_count)? { &mut high_count } else { &mut low_count }) = htlc_count;
            }
            // Paying, and short HTLCs, only add to the cost of a jam that suffices without them.
            if short_outcome.is_none() {
                break;
            }
        }
    }
    let rate_run = |(is_shut_out, _, measurement): &(bool, Case, Measurement)| {
        let success = measurement.newcomer_success.unwrap_or(1.0);
        (!is_shut_out, if *is_shut_out { measurement.jam_cost_msat } else { (1e6 * success) as u64 })
    };
    let (_, case, measurement) = runs.into_iter().min_by_key(rate_run).expect("each choice has a run");
    Ok((case, measurement))
}
