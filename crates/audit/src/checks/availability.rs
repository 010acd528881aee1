//! Promise 5: during an attack, victims keep at least 90% of their baseline success rate.

use sablewire_scenario::{PhaseName, Scenario};
use serde::{Deserialize, Serialize};

use crate::{PromiseResult, Rows, Verdict};

const PROMISED_PERCENTAGE: u64 = 90;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct VictimSuccess {
    pub baseline_row_count: u64,
    pub baseline_settled_count: u64,
    pub attack_row_count: u64,
    pub attack_settled_count: u64,
    /// The success rate in the attack phase over that in the baseline phase, if both are defined.
    pub ratio: Option<f64>,
}

pub fn measure_victim_success(scenario: &Scenario, rows: Rows) -> VictimSuccess {
    let is_victim = scenario.build_victim_filter();
    let mut phases =
        [PhaseName::Baseline, PhaseName::Attack].map(|name| (scenario.find_phase_range(name).unwrap_or(0..0), 0, 0));
    rows.visit(|row| {
        for (range, row_count, settled_count) in &mut phases {
            if range.contains(&row.payment.time_ms) && is_victim(row.payment) {
                *row_count += 1;
                *settled_count += u64::from(row.result.is_settled());
            }
        }
    });
    let [(_, baseline_row_count, baseline_settled_count), (_, attack_row_count, attack_settled_count)] = phases;
    // One division of exact products keeps a ratio of exactly 90% from rounding below it.
    let (numerator, denominator) =
        (attack_settled_count * baseline_row_count, attack_row_count * baseline_settled_count);
    let ratio = (denominator > 0).then(|| numerator as f64 / denominator as f64);
    VictimSuccess { baseline_row_count, baseline_settled_count, attack_row_count, attack_settled_count, ratio }
}

impl VictimSuccess {
    pub fn is_promise_kept(&self) -> bool {
        self.ratio.is_some_and(|ratio| ratio >= PROMISED_PERCENTAGE as f64 / 100.0)
    }
}

pub(super) fn check_availability(scenario: &Scenario, rows: Rows) -> PromiseResult {
    let success = measure_victim_success(scenario, rows);
    let counts = format!(
        "{} of {} victim payments settled in the baseline phase and {} of {} in the attack phase",
        success.baseline_settled_count,
        success.baseline_row_count,
        success.attack_settled_count,
        success.attack_row_count,
    );
    let (verdict, evidence) = match success.ratio {
        None => (Verdict::NotMeasured, counts),
        Some(ratio) => {
            let verdict = if success.is_promise_kept() { Verdict::Held } else { Verdict::Missed };
            (verdict, format!("{counts}: {:.1}% kept", (ratio * 1000.0).floor() / 10.0))
        }
    };
    let title = format!("victims keep {PROMISED_PERCENTAGE}% of their success");
    PromiseResult { number: 5, title, verdict, evidence, violation_count: 0, violations: Vec::new() }
}
