//! What a run reads from the nodes and the ledger.

use std::borrow::Borrow;

use sablewire_admission::PolicyKind;
use sablewire_api::{
    ChannelState, ChannelView, InvoiceStatus, NodeInfo, PaymentRoute, PaymentStatus, PaymentView, Totals,
};
use sablewire_proto::{
    Msat, NodeId, Scid, Tick,
    ledger::{AccountRecord, ChannelRecord, ChannelStatus, TransactionCounts},
};
use sablewire_scenario::NodeIndex;
use serde::{Deserialize, Serialize};

/// The `failure_reason` of a `pending` row whose sender lost its record of the payment.
const UNKNOWN_REASON: &str = "unknown";

#[derive(Clone, Debug, PartialEq)]
pub struct RunRecords {
    pub run: RunInfo,
    /// Indexed by `row_index`. This and `invoices` are empty if a [`crate::RowStore`] has the rows.
    pub results: Vec<PaymentResult>,
    /// Indexed by `row_index`: the receiver's invoice after the drain, or `None` if the receiver has none.
    pub invoices: Vec<Option<InvoiceStatus>>,
    pub channels: Vec<ChannelEnd>,
    pub nodes: Vec<NodeRecord>,
    pub ledger: LedgerRecord,
    pub samples: Samples,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RunMode {
    Processes,
    ProcessesWithSharedLog,
    ProcessesWithHostDaemon,
    Simulation,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RunInfo {
    pub mode: RunMode,
    pub policy: PolicyKind,
    /// The nodes' setting.
    pub max_stall_ticks: u64,
    /// Every honest node had a standby, so none may have lost a record.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_standbys: bool,
    /// From the launch until every channel is usable. On several hosts it starts once all of them have joined.
    pub startup_ms: u64,
    /// From the end of the last phase to the resolution of the last HTLC.
    pub drain_ms: u64,
    /// The nodes that had HTLCs or inactive channels when the drain of a real-process run timed out.
    #[serde(default)]
    pub undrained_node_count: usize,
    /// The cores that the run could use.
    pub core_count: usize,
    /// The size of all data directories after the drain.
    pub disk_bytes: Option<u64>,
    /// The channels that the run force-closed in the role of an operator.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub requested_closes: Vec<Scid>,
    /// Empty for a simulation, whose faults follow their schedule exactly.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stale_periods: Vec<StalePeriod>,
    /// The last faults of the scenario, which the run has observed and not injected.
    #[serde(default)]
    pub unscheduled_fault_count: usize,
    /// The names of the hosts that have failed for good and left no records.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lost_hosts: Vec<String>,
    /// The names of the hosts whose launchers were silent for a while, which excuses nothing.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub silent_hosts: Vec<String>,
}

/// The measured time from the replacement of a node's disk until that node had rebuilt all its channels.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StalePeriod {
    pub node: NodeIndex,
    pub start_ms: u64,
    /// `None` if the node was still stale after the drain.
    pub end_ms: Option<u64>,
}

/// What a row's sender reported.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PaymentResult {
    pub status: PaymentStatus,
    pub attempt_count: u32,
    /// From the row's `time_ms` to the final status.
    pub latency_ms: u64,
    pub success_fee_msat: Msat,
    pub upfront_fee_msat: Msat,
    pub failure_reason: Option<String>,
    /// Of the last attempt.
    pub hop_count: u32,
    /// `None` unless it has settled, and in the records of release 0.4.0 and earlier.
    pub routes: Option<RouteSums>,
}

/// The routes that a sender lists for a settled payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RouteSums {
    pub part_count: u32,
    /// Of all parts.
    pub forward_count: u32,
    /// How far the routes' amounts and their success fees are from those of the payment, together.
    pub route_error_msat: Msat,
}

impl RouteSums {
    fn from_view(view: &PaymentView) -> Self {
        let measure_error = |expected: Msat, select: fn(&PaymentRoute) -> Msat| {
            Msat(view.routes.iter().map(select).fold(Msat::ZERO, Msat::saturating_add).0.abs_diff(expected.0))
        };
        Self {
            part_count: view.routes.len() as u32,
            forward_count: view.routes.iter().map(|route| route.scids.len().saturating_sub(1) as u32).sum(),
            route_error_msat: measure_error(view.amount_msat, |route| route.amount_msat)
                .saturating_add(measure_error(view.success_fee_msat, |route| route.success_fee_msat)),
        }
    }
}

impl PaymentResult {
    pub fn from_view(view: &PaymentView, latency_ms: u64) -> Self {
        let PaymentView { status, attempt_count, success_fee_msat, upfront_fee_msat, hop_count, .. } = *view;
        let failure_reason = view.failure_reason.clone();
        let routes = (status == PaymentStatus::Settled).then(|| RouteSums::from_view(view));
        Self {
            status,
            attempt_count,
            latency_ms,
            success_fee_msat,
            upfront_fee_msat,
            failure_reason,
            hop_count,
            routes,
        }
    }

    /// A row that never started, for example because an endpoint was down.
    pub fn not_started(failure_reason: &str, latency_ms: u64) -> Self {
        Self {
            status: PaymentStatus::Failed,
            latency_ms,
            failure_reason: Some(failure_reason.to_owned()),
            ..Self::missing()
        }
    }

    /// A row of which the records have no result.
    pub(crate) fn missing() -> Self {
        Self {
            status: PaymentStatus::Pending,
            attempt_count: 0,
            latency_ms: 0,
            success_fee_msat: Msat::ZERO,
            upfront_fee_msat: Msat::ZERO,
            failure_reason: None,
            hop_count: 0,
            routes: None,
        }
    }

    /// A row that may have started before its sender lost its disk.
    pub fn unknown() -> Self {
        Self { status: PaymentStatus::Pending, ..Self::not_started(UNKNOWN_REASON, 0) }
    }

    pub fn is_unknown(&self) -> bool {
        self.status == PaymentStatus::Pending && self.failure_reason.as_deref() == Some(UNKNOWN_REASON)
    }

    pub fn is_settled(&self) -> bool {
        self.status == PaymentStatus::Settled
    }
}

/// A channel as one of its nodes reported it after the drain.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChannelEnd {
    pub scid: Scid,
    pub node: NodeIndex,
    pub state: ChannelState,
    pub capacity_msat: Msat,
    pub local_balance_msat: Msat,
    pub remote_balance_msat: Msat,
    pub in_flight_msat: Msat,
    pub peak_outgoing_htlc_count: u32,
    pub peak_outgoing_in_flight_msat: Msat,
}

impl ChannelEnd {
    pub fn from_view(node: NodeIndex, view: &ChannelView) -> Self {
        Self {
            scid: view.scid,
            node,
            state: view.state,
            capacity_msat: view.capacity_msat,
            local_balance_msat: view.local_balance_msat,
            remote_balance_msat: view.remote_balance_msat,
            in_flight_msat: view.in_flight_msat,
            peak_outgoing_htlc_count: view.peak_outgoing_htlc_count,
            peak_outgoing_in_flight_msat: view.peak_outgoing_in_flight_msat,
        }
    }
}

/// A node after the drain.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NodeRecord {
    pub node: NodeIndex,
    pub node_id: NodeId,
    pub ledger_fee_paid_msat: Msat,
    pub has_lost_data: bool,
    pub pending_htlc_count: u64,
    pub totals: Totals,
}

impl NodeRecord {
    /// The ledger fee is read from `ledger`, because a node knows it only as of its last heartbeat.
    pub fn from_info(node: NodeIndex, info: &NodeInfo, ledger: &LedgerRecord) -> Self {
        Self {
            node,
            node_id: info.node_id,
            ledger_fee_paid_msat: ledger.find_account(info.node_id).map_or(Msat::ZERO, |account| account.fee_paid_msat),
            has_lost_data: info.has_lost_data,
            pending_htlc_count: info.pending_htlc_count as u64,
            totals: info.totals,
        }
    }
}

/// The ledger after the drain.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LedgerRecord {
    pub tick: Tick,
    pub transaction_counts: TransactionCounts,
    /// The preimages in the registry.
    pub registration_count: u64,
    /// In the order of `node_id`.
    pub accounts: Vec<AccountRecord>,
    /// The channels that are closing or closed.
    pub closes: Vec<ChannelRecord>,
    /// The channels that have a splice.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub spliced_channels: Vec<ChannelRecord>,
}

impl LedgerRecord {
    /// `channels` may include the open channels without a splice, which are dropped.
    pub fn new(
        tick: Tick,
        transaction_counts: TransactionCounts,
        registration_count: u64,
        accounts: impl IntoIterator<Item = AccountRecord>,
        channels: impl IntoIterator<Item = impl Borrow<ChannelRecord>>,
    ) -> Self {
        let mut accounts: Vec<_> = accounts.into_iter().collect();
        accounts.sort_unstable_by_key(|account| account.node_id);
        let (mut closes, mut spliced_channels) = (Vec::new(), Vec::new());
        for channel in channels {
            let channel = channel.borrow();
            closes.extend((channel.status != ChannelStatus::Open).then(|| channel.clone()));
            spliced_channels.extend((!channel.splices.is_empty()).then(|| channel.clone()));
        }
        Self { tick, transaction_counts, registration_count, accounts, closes, spliced_channels }
    }

    pub fn find_account(&self, node_id: NodeId) -> Option<&AccountRecord> {
        self.accounts.binary_search_by_key(&node_id, |account| account.node_id).ok().map(|index| &self.accounts[index])
    }
}

/// Measurements during the run: at time 0, at the end of each phase, after the drain, and about once a second in
/// between. A node that does not answer is left out.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Samples {
    /// Of `Scenario::list_target_nodes`.
    pub revenue: Vec<RevenueSample>,
    /// Of the target channels, from their target nodes.
    pub slots: Vec<SlotSample>,
    /// Empty for a simulation.
    pub resources: Vec<ResourceSample>,
    pub profile: crate::Profile,
}

impl Samples {
    /// Records a target node's totals and the occupancy of those `channels` that are among `target_channels`.
    pub fn record_target_node(
        &mut self,
        time_ms: u64,
        node: NodeIndex,
        totals: &Totals,
        channels: &[ChannelView],
        target_channels: &[Scid],
    ) {
        let Totals { success_fee_earned_msat, upfront_fee_earned_msat, .. } = *totals;
        self.revenue.push(RevenueSample { time_ms, node, success_fee_earned_msat, upfront_fee_earned_msat });
        for channel in channels.iter().filter(|channel| target_channels.contains(&channel.scid)) {
            let ChannelView { scid, outgoing_htlc_count, .. } = *channel;
            self.slots.push(SlotSample { time_ms, scid, node, outgoing_htlc_count });
        }
    }
}

/// A node's lifetime earnings at `time_ms`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RevenueSample {
    pub time_ms: u64,
    pub node: NodeIndex,
    pub success_fee_earned_msat: Msat,
    pub upfront_fee_earned_msat: Msat,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotSample {
    pub time_ms: u64,
    pub scid: Scid,
    pub node: NodeIndex,
    pub outgoing_htlc_count: u32,
}

/// CPU times are cumulative from any fixed origin, and include processes that have exited.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResourceSample {
    pub time_ms: u64,
    pub node_cpu_ms: u64,
    pub ledger_cpu_ms: u64,
    /// The launcher, which is also the load generator.
    pub launcher_cpu_ms: u64,
    /// The private memory of all nodes, if it was measured.
    pub node_memory_bytes: Option<u64>,
    pub max_node_memory_bytes: Option<u64>,
    /// The size of all data directories, if it was measured.
    pub disk_bytes: Option<u64>,
    /// The part of `disk_bytes` for past forwards, payments and invoices.
    pub history_bytes: Option<u64>,
}
