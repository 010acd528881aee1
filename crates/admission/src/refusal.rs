//! Why an HTLC was refused, and what would have admitted it.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{tuning::TUNING, usage::Usage};

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[derive(schemars::JsonSchema)]
#[serde(rename_all = "snake_case")]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Rule {
    /// A channel upstream is congested, and neither the pair's allowance nor its reputation covers the price.
    Collateral = 0,
    /// The outgoing channel is nearly full, and the pair already holds more than its part.
    PairLimit = 1,
    GeneralBucket = 2,
    CongestionBucket = 3,
    /// `bolt-1280`: the HTLC is accountable, and the outgoing channel's reputation is below the threshold.
    OutgoingReputation = 4,
    /// The HTLC would nearly exhaust the liquidity reserve, and is far larger than the channel's usual payments.
    AmountLimit = 5,
    /// The HTLC is large, and the channel's customers are expected to need its amount before its long expiry.
    HoldLimit = 6,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[derive(schemars::JsonSchema)]
#[serde(rename_all = "snake_case")]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Resource {
    Slots = 0,
    LiquidityMsat = 1,
    ReputationMsat = 2,
}

/// The rule that refused an HTLC, with its numbers: `used + required` exceeds `limit`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[derive(schemars::JsonSchema)]
pub struct Refusal {
    pub rule: Rule,
    pub resource: Resource,
    pub required: u64,
    pub used: u64,
    pub limit: u64,
}

impl Rule {
    pub fn name(self) -> &'static str {
        match self {
            Self::Collateral => "collateral",
            Self::PairLimit => "pair_limit",
            Self::GeneralBucket => "general_bucket",
            Self::CongestionBucket => "congestion_bucket",
            Self::OutgoingReputation => "outgoing_reputation",
            Self::AmountLimit => "amount_limit",
            Self::HoldLimit => "hold_limit",
        }
    }

    /// Checks that one more HTLC of `amount_msat` keeps `usage` within `limit`.
    pub(crate) fn check_usage(self, usage: Usage, amount_msat: u64, limit: Usage) -> Result<(), Refusal> {
        for (resource, required, used, limit) in [
            (Resource::Slots, 1, usage.htlc_count.into(), limit.htlc_count.into()),
            (Resource::LiquidityMsat, amount_msat, usage.amount_msat, limit.amount_msat),
        ] {
            if required.saturating_add(used) > limit {
                return Err(Refusal { rule: self, resource, required, used, limit });
            }
        }
        Ok(())
    }

    pub(crate) fn check_reputation(self, used_msat: f64, required_msat: f64, limit_msat: f64) -> Result<(), Refusal> {
        if used_msat + required_msat <= limit_msat {
            return Ok(());
        }
        // `used` is rounded down like `limit`, so that rounding never takes it above `limit`.
        let (required, used) = ((required_msat + used_msat.fract()).ceil() as u64, used_msat as u64);
        Err(Refusal { rule: self, resource: Resource::ReputationMsat, required, used, limit: limit_msat as u64 })
    }
}

impl Refusal {
    /// Returns what would have admitted the HTLC, as a noun phrase.
    pub fn describe_remedy(&self) -> String {
        let deficit = self.used.saturating_add(self.required).saturating_sub(self.limit);
        let unit = self.resource;
        match self.rule {
            Rule::Collateral | Rule::OutgoingReputation => format!(
                "{deficit} more {unit}, which the outgoing peer earns by settling payments or frees by resolving HTLCs"
            ),
            Rule::PairLimit => format!("{deficit} fewer {unit} held between these two peers"),
            Rule::AmountLimit => format!("an amount that is {deficit} msat lower"),
            Rule::HoldLimit => {
                format!(
                    "an expiry within {} ticks, or {deficit} msat less in flight, this HTLC included",
                    TUNING.long_expiry_ticks
                )
            }
            Rule::GeneralBucket | Rule::CongestionBucket => {
                format!("{deficit} more free {unit} in that bucket, or the reputation to use the protected bucket")
            }
        }
    }

    /// Returns the rule and its numbers as a sentence.
    pub fn describe_reason(&self) -> String {
        let Self { rule, resource, required, used, limit } = self;
        let cause = match rule {
            Rule::Collateral => "a channel upstream is congested and the outgoing peer lacks collateral",
            Rule::PairLimit => "the outgoing channel is nearly full and the incoming peer holds too much of it",
            Rule::AmountLimit => "the amount would leave too little liquidity for the outgoing channel's customers",
            Rule::HoldLimit => {
                "the HTLC could hold balance that the outgoing channel's customers need before it expires"
            }
            Rule::GeneralBucket => "the general bucket is full",
            Rule::CongestionBucket => "the congestion bucket, which unendorsed HTLCs use, is full",
            Rule::OutgoingReputation => "the outgoing peer lacks the reputation for an accountable HTLC",
        };
        format!("{cause} ({resource}: {required} required, {used} of {limit} in use)")
    }
}

impl fmt::Display for Resource {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(match self {
            Self::Slots => "slots",
            Self::LiquidityMsat => "msat of liquidity",
            Self::ReputationMsat => "msat of reputation",
        })
    }
}

impl fmt::Display for Refusal {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}; admission needs {}", self.describe_reason(), self.describe_remedy())
    }
}

impl std::error::Error for Refusal {}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rounding_keeps_used_within_limit_and_the_sum_above_it() {
        for (used_msat, required_msat, limit_msat) in [(0.2, 0.2, 0.3), (0.9, 0.9, 1.5), (1e-9, 0.5, 0.0)] {
            let refusal = Rule::Collateral.check_reputation(used_msat, required_msat, limit_msat).unwrap_err();
            assert!((refusal.used..refusal.used + refusal.required).contains(&refusal.limit), "{refusal:?}");
        }
    }
}
