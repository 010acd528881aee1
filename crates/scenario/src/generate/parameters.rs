//! The presets, and the parameters that they set.

use super::GenerateError;
use crate::{FaultAction, MAX_TICK_MS, Topology};

const MIN_NODE_COUNT: usize = 16;
const MAX_NODE_COUNT: usize = 50_000;
const NODES_PER_TARGET: usize = 100;
const HONEST_RATE_PER_NODE: f64 = 4.0;
const MAX_PHASE_DURATION_MS: u64 = 30 * 86_400_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Preset {
    Mission,
    Global,
    Demo,
    QuickJam,
    SlowJam,
    Peacetime,
    MassExpiry,
    Liquidity,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Parameters {
    pub name: String,
    pub seed: u64,
    /// Attackers included. Unused with a given `topology`.
    pub node_count: usize,
    /// A network to use unchanged, except for added attackers.
    pub topology: Option<Topology>,
    /// Restricts the targets in a given `topology` to the channels on which this alias forwards.
    pub target_node: Option<String>,
    pub tick_ms: u64,
    pub warmup_ms: u64,
    pub baseline_ms: u64,
    pub attack_ms: u64,
    pub recovery_ms: u64,
    /// Honest and swap rows per second.
    pub honest_rate: f64,
    pub zipf_exponent: f64,
    /// The shares of the honest rows that one node receives, and that another one sends.
    pub hot_merchant_share: f64,
    pub hot_sender_share: f64,
    /// Spreads the network over five regions.
    pub has_regions: bool,
    /// Channels keep their sampled capacities and are mostly one-sided, and the demand circulates.
    pub is_unpadded: bool,
    pub target_count: usize,
    /// Per second and target.
    pub quick_jam_rate: f64,
    /// The mean. Holds vary by a quarter either way.
    pub quick_jam_hold_ms: u64,
    /// Per target.
    pub slow_jam_count: usize,
    /// How long the last slow jam or mass-expiry HTLC is held.
    pub slow_jam_ticks: u64,
    /// Per target, the jams that are each sent again as soon as they have failed.
    pub renewed_hold_count: usize,
    pub renewed_hold_ms: u64,
    /// HTLCs that are spread over the whole network and expire on one tick.
    pub mass_expiry_count: usize,
    /// Kills, pauses and isolations in the less busy half of the honest nodes.
    pub outage_count: usize,
    /// Faults of any honest node or the ledger.
    pub fault_count: usize,
    pub fault_actions: Vec<FaultAction>,
    /// The mean. Durations vary by a half either way.
    pub fault_duration_ms: u64,
}

impl Preset {
    pub const ALL: [Self; 8] = [
        Self::Mission,
        Self::Global,
        Self::Demo,
        Self::QuickJam,
        Self::SlowJam,
        Self::Peacetime,
        Self::MassExpiry,
        Self::Liquidity,
    ];

    pub fn name(self) -> &'static str {
        match self {
            Self::Mission => "mission",
            Self::Global => "global",
            Self::Demo => "demo",
            Self::QuickJam => "quick-jam",
            Self::SlowJam => "slow-jam",
            Self::Peacetime => "peacetime",
            Self::MassExpiry => "mass-expiry",
            Self::Liquidity => "liquidity",
        }
    }

    pub fn default_node_count(self) -> usize {
        match self {
            Self::Mission => 5000,
            Self::Global => 20_000,
            Self::MassExpiry => 100,
            Self::Liquidity => 200,
            Self::Demo | Self::QuickJam | Self::SlowJam | Self::Peacetime => 50,
        }
    }

    pub fn build_parameters(self, node_count: usize, seed: u64) -> Parameters {
        let mission = Parameters {
            name: self.name().to_owned(),
            seed,
            node_count,
            topology: None,
            target_node: None,
            tick_ms: 25,
            warmup_ms: 8000,
            baseline_ms: 10_000,
            // The slow jams expire within the attack phase, under load.
            attack_ms: 52_000,
            recovery_ms: 5000,
            honest_rate: HONEST_RATE_PER_NODE * node_count as f64,
            zipf_exponent: 0.8,
            hot_merchant_share: 0.0,
            hot_sender_share: 0.0,
            has_regions: false,
            is_unpadded: false,
            target_count: (node_count / NODES_PER_TARGET).max(1),
            quick_jam_rate: 200.0,
            quick_jam_hold_ms: 4000,
            slow_jam_count: 190,
            slow_jam_ticks: 2000,
            renewed_hold_count: 0,
            renewed_hold_ms: 950,
            mass_expiry_count: 0,
            outage_count: (node_count / 250).max(3),
            fault_count: 0,
            fault_actions: FaultAction::OUTAGES.to_vec(),
            fault_duration_ms: 1000,
        };
        let short = Parameters {
            warmup_ms: 4000,
            baseline_ms: 6000,
            attack_ms: 14_000,
            recovery_ms: 3000,
            outage_count: 0,
            ..mission.clone()
        };
        match self {
            Self::Mission => mission,
            Self::Global => Parameters {
                honest_rate: 2.5 * node_count as f64,
                hot_merchant_share: 0.2,
                hot_sender_share: 0.12,
                has_regions: true,
                target_count: (node_count / 400).max(1),
                renewed_hold_count: 100,
                ..mission
            },
            Self::Demo => Parameters {
                target_count: (node_count / 25).clamp(1, 2),
                slow_jam_count: 300,
                slow_jam_ticks: 520,
                ..short
            },
            Self::QuickJam => Parameters { quick_jam_rate: 400.0, slow_jam_count: 0, ..short },
            Self::SlowJam => Parameters { quick_jam_rate: 0.0, slow_jam_count: 600, recovery_ms: 0, ..short },
            Self::Peacetime => Parameters { baseline_ms: 20_000, attack_ms: 0, recovery_ms: 0, ..short },
            Self::Liquidity => {
                Parameters { is_unpadded: true, baseline_ms: 176_000, attack_ms: 0, recovery_ms: 0, ..short }
            }
            Self::MassExpiry => Parameters { target_count: 0, mass_expiry_count: 10_000, attack_ms: 58_000, ..short },
        }
    }
}

impl Parameters {
    pub(super) fn compute_attack_start_ms(&self) -> u64 {
        self.warmup_ms + self.baseline_ms
    }

    pub(super) fn compute_duration_ms(&self) -> u64 {
        self.compute_attack_start_ms() + self.attack_ms + self.recovery_ms
    }

    pub(super) fn has_hot_nodes(&self) -> bool {
        self.hot_merchant_share + self.hot_sender_share > 0.0
    }

    pub(super) fn validate(&self) -> Result<(), GenerateError> {
        if self.topology.is_none() {
            check_parameter("nodes", self.node_count, MIN_NODE_COUNT, MAX_NODE_COUNT)?;
        } else if self.has_regions || self.is_unpadded || self.has_hot_nodes() {
            let message = "regions, hot nodes and unpadded channels need a generated network, so omit topology";
            return Err(GenerateError(message.into()));
        }
        // TOML integers are signed.
        check_parameter("seed", self.seed, 0, i64::MAX as u64)?;
        check_parameter("tick-ms", self.tick_ms, 1, MAX_TICK_MS)?;
        for (name, duration_ms) in [
            ("warmup-ms", self.warmup_ms),
            ("baseline-ms", self.baseline_ms),
            ("attack-ms", self.attack_ms),
            ("recovery-ms", self.recovery_ms),
            ("quick-jam-hold-ms", self.quick_jam_hold_ms),
            ("fault-duration-ms", self.fault_duration_ms),
        ] {
            check_parameter(name, duration_ms, 0, MAX_PHASE_DURATION_MS)?;
        }
        check_parameter("the sum of the phases in ms", self.compute_duration_ms(), 1, 4 * MAX_PHASE_DURATION_MS)?;
        check_parameter("rate", self.honest_rate, 0.0, 1e7)?;
        check_parameter("quick-jam-rate", self.quick_jam_rate, 0.0, 1e7)?;
        check_parameter("zipf-exponent", self.zipf_exponent, 0.0, 3.0)?;
        check_parameter("hot-merchant-share", self.hot_merchant_share, 0.0, 0.4)?;
        check_parameter("hot-sender-share", self.hot_sender_share, 0.0, 0.3)?;
        check_parameter("renewed-hold-ms", self.renewed_hold_ms, 1, MAX_PHASE_DURATION_MS)?;
        check_parameter("slow-jam-ticks", self.slow_jam_ticks, 1, 2000)?;
        check_parameter("targets", self.target_count, 0, MAX_NODE_COUNT)?;
        check_parameter("the number of fault kinds", self.fault_actions.len(), 1, 100)?;
        let jams_per_target = self.quick_jam_rate * self.attack_ms as f64 / 1000.0
            + self.slow_jam_count as f64
            + self.renewed_hold_count as f64 * self.attack_ms.div_ceil(self.renewed_hold_ms) as f64;
        let row_count = self.honest_rate * self.compute_duration_ms() as f64 / 1000.0
            + jams_per_target * self.target_count as f64
            + self.mass_expiry_count as f64;
        check_parameter("the number of rows", row_count.round(), 0.0, 1e8)
    }
}

fn check_parameter<T: PartialOrd + std::fmt::Display>(
    name: &str,
    value: T,
    minimum: T,
    maximum: T,
) -> Result<(), GenerateError> {
    if minimum <= value && value <= maximum {
        Ok(())
    } else {
        Err(GenerateError(format!("{name} is {value}, expected {minimum} to {maximum}")))
    }
}
