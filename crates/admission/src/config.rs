//! The choice of policy and its settings.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Deserializer, Serialize, de::Error as _, de::IntoDeserializer};

use crate::decay::Decay;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[derive(schemars::JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum PolicyKind {
    #[default]
    Headroom,
    None,
    UpfrontOnly,
    #[serde(rename = "bolt-1071")]
    Bolt1071,
    #[serde(rename = "bolt-1280")]
    Bolt1280,
}

impl PolicyKind {
    pub const ALL: [Self; 5] = [Self::None, Self::UpfrontOnly, Self::Bolt1071, Self::Bolt1280, Self::Headroom];

    pub fn charges_upfront_fees(self) -> bool {
        self != Self::None
    }

    /// Returns the key of the score of `account_id`. The policies' sums differ in meaning and half-life, so they share none.
    pub(crate) fn compute_score_id(self, account_id: u64) -> u64 {
        match self {
            Self::Bolt1071 => account_id ^ (1 << 62),
            Self::Bolt1280 => account_id ^ (1 << 63),
            Self::Headroom | Self::None | Self::UpfrontOnly => account_id,
        }
    }
}

impl fmt::Display for PolicyKind {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.serialize(formatter)
    }
}

impl FromStr for PolicyKind {
    type Err = serde::de::value::Error;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        Self::deserialize(name.to_ascii_lowercase().into_deserializer())
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AdmissionConfig {
    pub policy: PolicyKind,
    /// Admits every HTLC with its signals unchanged, and counts those that the policy refuses.
    pub observe_only: bool,
    /// `headroom` takes half of the success fee upfront from HTLCs in the reserve, and limits the long ones there.
    pub requires_prepayments: bool,
    /// A channel without a recent jam takes no prepayment for a slot while it has fewer HTLCs. On a small channel, honest load
    /// enters the reserve by chance.
    pub min_prepaid_slot_count: u32,
    /// The hold from which an HTLC with a price forfeits all that it can. A quarter of it is free.
    pub resolution_period_ms: u64,
    pub half_life_ticks: u64,
    /// The part of a channel's slots that any HTLC may use without a price.
    #[serde(deserialize_with = "deserialize_percentage")]
    pub general_slot_percent: u8,
    /// The same for liquidity. It exceeds 50 so that a payment of half the in-flight cap fits with its fees.
    #[serde(deserialize_with = "deserialize_percentage")]
    pub general_liquidity_percent: u8,
    /// The most that those two parts grow to on a channel with room to spare and no recent jam.
    #[serde(deserialize_with = "deserialize_percentage")]
    pub burst_percent: u8,
    /// Scales the collateral that this node's congested channels require, in percent.
    pub collateral_price_percent: u32,
    /// Scales the allowance that this node's congested channels require, in percent.
    pub allowance_price_percent: u32,
    /// The most credit, in payments, that counts towards an outgoing channel's allowance.
    pub max_credit: u32,
    pub bolt: BoltConfig,
}

impl Default for AdmissionConfig {
    fn default() -> Self {
        Self {
            policy: PolicyKind::Headroom,
            observe_only: false,
            requires_prepayments: true,
            min_prepaid_slot_count: 128,
            resolution_period_ms: 1000,
            half_life_ticks: 20_160,
            general_slot_percent: 40,
            general_liquidity_percent: 55,
            burst_percent: 85,
            collateral_price_percent: 100,
            allowance_price_percent: 100,
            max_credit: 9,
            bolt: BoltConfig::default(),
        }
    }
}

/// The settings of `bolt-1071` and `bolt-1280`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct BoltConfig {
    /// The drafts use 2,016 blocks. The default is tuned for runs of a few thousand ticks; see
    /// journal/admission-policy.md.
    pub revenue_window_ticks: u64,
    /// The reputation window in revenue windows.
    pub reputation_multiplier: u32,
    /// The general slots that `bolt-1280` assigns to a pair of 483-slot channels, from 5 to 32.
    pub pair_slot_count: u8,
    /// Seeds the slot assignment of `bolt-1280`.
    pub salt: u32,
}

impl Default for BoltConfig {
    fn default() -> Self {
        Self { revenue_window_ticks: 8, reputation_multiplier: 600, pair_slot_count: 10, salt: 0 }
    }
}

fn deserialize_percentage<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u8, D::Error> {
    match u8::deserialize(deserializer)? {
        percentage @ 1..=99 => Ok(percentage),
        percentage => Err(D::Error::custom(format!("the percentage is {percentage}, expected 1 to 99"))),
    }
}

impl AdmissionConfig {
    /// Returns the decay of reputation. The drafts' averages halve twice per window.
    pub(crate) fn build_decay(&self, now_ms: u64, tick_ms: u32) -> Decay {
        let half_life_ms = match self.policy {
            PolicyKind::Bolt1071 | PolicyKind::Bolt1280 => {
                self.build_revenue_decay(now_ms, tick_ms).half_life_ms
                    * f64::from(self.bolt.reputation_multiplier.max(1))
            }
            _ => self.half_life_ticks.max(1) as f64 * f64::from(tick_ms.max(1)),
        };
        Decay { now_ms, half_life_ms }
    }

    pub(crate) fn build_revenue_decay(&self, now_ms: u64, tick_ms: u32) -> Decay {
        Decay { now_ms, half_life_ms: self.bolt.revenue_window_ticks.max(1) as f64 * f64::from(tick_ms.max(1)) / 2.0 }
    }

    /// Returns `duration_ms` in resolution periods.
    pub(crate) fn count_periods(&self, duration_ms: u64) -> f64 {
        duration_ms as f64 / self.resolution_period_ms.max(1) as f64
    }
}
