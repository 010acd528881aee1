//! Queries over the forward history, and their results.

use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_proto::{Msat, Scid, Timestamp};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{
    forwards::{ForwardEvent, ForwardStatus},
    requests::DEFAULT_PAGE_LIMIT,
};

/// Selects forwards by `resolved_at_ms`, from `start_ms` inclusive to `end_ms` exclusive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct TimeRange {
    pub start_ms: Option<Timestamp>,
    pub end_ms: Option<Timestamp>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct ForwardQuery {
    /// The first index to consider in the query's order.
    pub start_index: Option<u64>,
    #[schemars(range(min = 1, max = crate::MAX_PAGE_LIMIT))]
    pub limit: usize,
    /// Newest first.
    pub reverse: bool,
    pub status: Option<ForwardStatus>,
    pub incoming_scid: Option<Scid>,
    pub outgoing_scid: Option<Scid>,
    /// The earliest `resolved_at_ms`.
    pub start_ms: Option<Timestamp>,
    /// Exclusive.
    pub end_ms: Option<Timestamp>,
}

impl Default for ForwardQuery {
    fn default() -> Self {
        Self {
            start_index: None,
            limit: DEFAULT_PAGE_LIMIT,
            reverse: false,
            status: None,
            incoming_scid: None,
            outgoing_scid: None,
            start_ms: None,
            end_ms: None,
        }
    }
}

impl ForwardQuery {
    pub fn matches(&self, event: &ForwardEvent) -> bool {
        self.start_index.is_none_or(|index| if self.reverse { event.index <= index } else { event.index >= index })
            && self.status.is_none_or(|status| event.status == status)
            && self.incoming_scid.is_none_or(|scid| event.incoming_scid == scid)
            && self.outgoing_scid.is_none_or(|scid| event.outgoing_scid == Some(scid))
            && self.start_ms.is_none_or(|start_ms| event.resolved_at_ms >= start_ms)
            && self.end_ms.is_none_or(|end_ms| event.resolved_at_ms < end_ms)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, JsonSchema)]
pub struct ForwardTotals {
    pub settled_count: u64,
    pub failed_count: u64,
    pub local_failed_count: u64,
    /// The incoming amounts of the settled forwards.
    pub settled_msat: Msat,
    pub success_fee_msat: Msat,
    pub upfront_fee_msat: Msat,
}

impl ForwardTotals {
    pub fn add_event(&mut self, event: &ForwardEvent) {
        match event.status {
            ForwardStatus::Settled => {
                self.settled_count = self.settled_count.saturating_add(1);
                self.settled_msat = self.settled_msat.saturating_add(event.amount_msat);
            }
            ForwardStatus::Failed => self.failed_count = self.failed_count.saturating_add(1),
            ForwardStatus::LocalFailed => self.local_failed_count = self.local_failed_count.saturating_add(1),
        }
        self.success_fee_msat = self.success_fee_msat.saturating_add(event.success_fee_msat);
        self.upfront_fee_msat = self.upfront_fee_msat.saturating_add(event.upfront_fee_msat);
    }

    /// `None` counts every status.
    pub fn get_count(&self, status: Option<ForwardStatus>) -> u64 {
        match status {
            Some(ForwardStatus::Settled) => self.settled_count,
            Some(ForwardStatus::Failed) => self.failed_count,
            Some(ForwardStatus::LocalFailed) => self.local_failed_count,
            None => self.settled_count.saturating_add(self.failed_count).saturating_add(self.local_failed_count),
        }
    }

    pub fn saturating_add(self, other: Self) -> Self {
        Self {
            settled_count: self.settled_count.saturating_add(other.settled_count),
            failed_count: self.failed_count.saturating_add(other.failed_count),
            local_failed_count: self.local_failed_count.saturating_add(other.local_failed_count),
            settled_msat: self.settled_msat.saturating_add(other.settled_msat),
            success_fee_msat: self.success_fee_msat.saturating_add(other.success_fee_msat),
            upfront_fee_msat: self.upfront_fee_msat.saturating_add(other.upfront_fee_msat),
        }
    }

    pub fn saturating_sub(self, earlier: Self) -> Self {
        Self {
            settled_count: self.settled_count.saturating_sub(earlier.settled_count),
            failed_count: self.failed_count.saturating_sub(earlier.failed_count),
            local_failed_count: self.local_failed_count.saturating_sub(earlier.local_failed_count),
            settled_msat: self.settled_msat.saturating_sub(earlier.settled_msat),
            success_fee_msat: self.success_fee_msat.saturating_sub(earlier.success_fee_msat),
            upfront_fee_msat: self.upfront_fee_msat.saturating_sub(earlier.upfront_fee_msat),
        }
    }
}

/// Each forward counts in its incoming channel's `incoming` and in its outgoing channel's `outgoing`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, JsonSchema)]
pub struct ChannelForwardTotals {
    pub scid: Scid,
    pub incoming: ForwardTotals,
    pub outgoing: ForwardTotals,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct FeeReport {
    /// False if the node has lost data or forwards of the range, or if a bound of the range lies in deleted history. The
    /// oldest retained forward then replaces that bound.
    pub is_complete: bool,
    pub total: ForwardTotals,
    /// The channels with forwards in the range.
    pub channels: Vec<ChannelForwardTotals>,
}

/// The most intervals in one [`FeeSeries`].
pub const MAX_INTERVAL_COUNT: usize = 400;

/// Selects consecutive intervals of equal length.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct SeriesQuery {
    #[schemars(range(min = 1))]
    pub interval_ms: u64,
    #[schemars(range(min = 1, max = MAX_INTERVAL_COUNT))]
    pub interval_count: usize,
    /// The end of the last interval. The default is the next multiple of `interval_ms` on the node's clock.
    pub end_ms: Option<Timestamp>,
    /// Counts only the forwards to this channel.
    pub outgoing_scid: Option<Scid>,
}

impl Default for SeriesQuery {
    fn default() -> Self {
        Self { interval_ms: 3_600_000, interval_count: 24, end_ms: None, outgoing_scid: None }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct FeeSeries {
    /// Oldest first.
    pub intervals: Vec<FeeInterval>,
}

/// The forwards that were resolved from `start_ms` until the next interval.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct FeeInterval {
    pub start_ms: Timestamp,
    /// As in a fee report of the interval.
    pub is_complete: bool,
    pub total: ForwardTotals,
}
