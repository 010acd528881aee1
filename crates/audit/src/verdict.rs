//! The outcome of an audit.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The violations of one promise that are described. The rest are only counted.
const MAX_EXAMPLE_COUNT: usize = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    Held,
    /// A safety violation.
    Violated,
    /// Promise 5 did not hold, which is not a safety violation.
    Missed,
    /// The scenario gives no way to measure promise 5.
    NotMeasured,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PromiseResult {
    pub number: usize,
    pub title: String,
    pub verdict: Verdict,
    /// What was checked.
    pub evidence: String,
    pub violation_count: u64,
    /// The first violations.
    pub violations: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Audit {
    pub promises: Vec<PromiseResult>,
}

#[derive(Default)]
pub(crate) struct Violations {
    pub count: u64,
    pub examples: Vec<String>,
}

impl Violations {
    /// Records a violation unless `condition` holds.
    pub fn require(&mut self, condition: bool, describe: impl FnOnce() -> String) {
        if !condition {
            self.count += 1;
            if self.examples.len() < MAX_EXAMPLE_COUNT {
                self.examples.push(describe());
            }
        }
    }
}

impl PromiseResult {
    /// Returns a line for each of `violations`, and one with the number of omitted violations, if there are any.
    pub fn describe_violations(&self) -> impl Iterator<Item = String> {
        let omitted_count = self.violation_count - self.violations.len() as u64;
        self.violations.iter().cloned().chain((omitted_count > 0).then(|| format!("and {omitted_count} more")))
    }
}

impl Audit {
    pub fn has_violation(&self) -> bool {
        self.promises.iter().any(|promise| promise.verdict == Verdict::Violated)
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Held => "held",
            Self::Violated => "VIOLATED",
            Self::Missed => "missed",
            Self::NotMeasured => "not measured",
        })
    }
}

impl fmt::Display for Audit {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for promise in &self.promises {
            writeln!(formatter, "Promise {}, {}: {}", promise.number, promise.title, promise.verdict)?;
            writeln!(formatter, "    {}", promise.evidence)?;
            for violation in promise.describe_violations() {
                writeln!(formatter, "    - {violation}")?;
            }
        }
        Ok(())
    }
}
