//! A scenario in memory.

use std::{ops::Range, sync::Arc};

use sablewire_proto::{Msat, Scid, Tick};
use serde::{Deserialize, Serialize};

use crate::{Channel, HostIndex, NodeIndex, Placement, RegionIndex, Topology};

/// The most hops in a given route.
pub const MAX_ROUTE_HOP_COUNT: usize = 8;
/// The furthest that the first hop's expiry may lie ahead of a row's send time.
pub const MAX_ROUTE_EXPIRY_TICKS: u64 = 2400;
/// One day.
pub const MAX_TICK_MS: u64 = 86_400_000;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Scenario {
    pub name: String,
    pub seed: u64,
    pub tick_ms: u64,
    pub topology: Topology,
    /// In file order, which defines `row_index` and need not be the order of time.
    pub payments: Vec<Payment>,
    /// If `payments` omits rows that are too many for memory, the time just after the last one.
    pub omitted_rows_end_ms: u64,
    pub faults: Vec<Fault>,
    pub attackers: Vec<NodeIndex>,
    /// The attackers' nodes pay no prepayments.
    pub attackers_decline_quotes: bool,
    pub target_channels: Vec<Scid>,
    pub phases: Vec<Phase>,
    pub placement: Placement,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PhaseName {
    Warmup,
    Baseline,
    Attack,
    Recovery,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Phase {
    pub name: PhaseName,
    pub duration_ms: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PaymentClass {
    #[default]
    Honest,
    Swap,
    Attack,
}

/// What the receiver does after `hold_ms`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    #[default]
    Settle,
    Fail,
    /// The receiver never answers.
    Timeout,
}

/// The nodes after the sender. Rows with equal routes share one allocation.
pub type Route = Arc<[NodeIndex]>;

/// One row of `payments.csv`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Payment {
    pub time_ms: u64,
    pub sender: NodeIndex,
    pub receiver: NodeIndex,
    pub amount_msat: Msat,
    pub class: PaymentClass,
    pub outcome: Outcome,
    pub hold_ms: u64,
    pub endorsed: Option<bool>,
    pub expiry_tick: Option<Tick>,
    pub route: Option<Route>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultAction {
    Kill,
    Pause,
    Isolate,
    PowerLoss,
    StaleDisk,
    EmptyDisk,
}

/// [`Placement`] tells which nodes and replicas a target contains.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum FaultTarget {
    Node(NodeIndex),
    Ledger,
    Region(RegionIndex),
    Host(HostIndex),
}

/// One row of `faults.csv`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fault {
    pub time_ms: u64,
    pub action: FaultAction,
    pub target: FaultTarget,
    pub duration_ms: u64,
}

impl Fault {
    pub fn compute_end_ms(&self) -> u64 {
        self.time_ms + self.duration_ms
    }

    /// If `later` has the same target and starts before this fault has ended, extends this one over it and returns true.
    pub fn absorb_overlap(&mut self, later: &Self) -> bool {
        let overlaps = later.target == self.target && later.time_ms <= self.compute_end_ms();
        if overlaps {
            self.duration_ms = self.duration_ms.max(later.compute_end_ms() - self.time_ms);
        }
        overlaps
    }
}

impl FaultTarget {
    pub fn is_group(self) -> bool {
        matches!(self, Self::Region(_) | Self::Host(_))
    }
}

impl FaultAction {
    /// The actions that leave the disk as it is.
    pub const OUTAGES: [Self; 3] = [Self::Kill, Self::Pause, Self::Isolate];
    pub const ALL: [Self; 6] =
        [Self::Kill, Self::Pause, Self::Isolate, Self::PowerLoss, Self::StaleDisk, Self::EmptyDisk];

    /// Returns whether the action discards durable data.
    pub fn loses_history(self) -> bool {
        matches!(self, Self::StaleDisk | Self::EmptyDisk)
    }
}

impl Scenario {
    /// Returns each phase with its range of `time_ms`.
    pub fn list_phase_ranges(&self) -> Vec<(PhaseName, Range<u64>)> {
        let mut end_ms = 0;
        let to_range = |phase: &Phase| {
            end_ms += phase.duration_ms;
            (phase.name, end_ms - phase.duration_ms..end_ms)
        };
        self.phases.iter().map(to_range).collect()
    }

    pub fn find_phase_range(&self, name: PhaseName) -> Option<Range<u64>> {
        self.list_phase_ranges().into_iter().find(|(phase_name, _)| *phase_name == name).map(|(_, range)| range)
    }

    /// Returns the time at which the drain starts: the end of the last phase, or just after the last row if later.
    pub fn compute_duration_ms(&self) -> u64 {
        let phase_end_ms = self.phases.iter().map(|phase| phase.duration_ms).sum::<u64>().max(self.omitted_rows_end_ms);
        self.payments.iter().map(|payment| payment.time_ms + 1).fold(phase_end_ms, u64::max)
    }

    /// Returns every `row_index` in the order of sending.
    pub fn list_rows_by_time(&self) -> Vec<usize> {
        let mut row_indices: Vec<usize> = (0..self.payments.len()).collect();
        row_indices.sort_by_key(|&row_index| self.payments[row_index].time_ms);
        row_indices
    }

    pub fn list_target_channels(&self) -> Vec<&Channel> {
        self.topology.channels.iter().filter(|channel| self.target_channels.contains(&channel.scid)).collect()
    }

    /// Returns the ends of the target channels that are not attackers, in ascending order.
    pub fn list_target_nodes(&self) -> Vec<NodeIndex> {
        let mut nodes: Vec<_> = self.list_target_channels().iter().flat_map(|channel| channel.nodes).collect();
        nodes.retain(|node| !self.attackers.contains(node));
        nodes.sort_unstable();
        nodes.dedup();
        nodes
    }
}
