//! The success fees that the target channels have lost to an attack.

use std::ops::Range;

use sablewire_audit::Rows;
use sablewire_scenario::{Outcome, PaymentClass, PhaseName, Scenario};

/// Returns the targets' advertised fees for the honest payments and swaps that failed in the attack phase, beyond the share of
/// those fees that failed in the baseline phase. `None` without an attack phase.
pub(crate) fn measure_denied_revenue_msat(scenario: &Scenario, rows: Rows) -> Option<u64> {
    let ranges_ms: [Range<u64>; 2] = [
        scenario.find_phase_range(PhaseName::Baseline).unwrap_or_default(),
        scenario.find_phase_range(PhaseName::Attack)?,
    ];
    // For each phase, the fees of all rows and of the failed ones.
    let (compute_target_fee, mut sums_msat) = (scenario.build_target_fee_function(), [[0.0; 2]; 2]);
    rows.visit(|row| {
        if row.payment.class != PaymentClass::Attack
            && row.payment.outcome == Outcome::Settle
            && let Some(phase_index) = ranges_ms.iter().position(|range_ms| range_ms.contains(&row.payment.time_ms))
        {
            let (fee_msat, [total_msat, failed_msat]) =
                (compute_target_fee(row.payment).0 as f64, &mut sums_msat[phase_index]);
            *total_msat += fee_msat;
            *failed_msat += if row.result.is_settled() { 0.0 } else { fee_msat };
        }
    });
    let [[baseline_msat, baseline_failed_msat], [attack_msat, attack_failed_msat]] = sums_msat;
    Some((attack_failed_msat - attack_msat * baseline_failed_msat / baseline_msat.max(1.0)) as u64)
}
