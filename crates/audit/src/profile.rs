//! What a run of real processes measures of where its time goes. No check depends on it.

use std::{collections::BTreeMap, ops::Range};

use sablewire_scenario::{NodeIndex, PhaseName, Scenario};
use serde::{Deserialize, Serialize};

/// Empty for a simulation.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Profile {
    pub hosts: Vec<HostProfile>,
    /// The settled payments whose last attempt was sampled.
    pub payments: Vec<PaymentTrace>,
    /// The sampled payments that `payments` omits, because a node has lost its steps in a restart.
    pub incomplete_trace_count: u64,
    /// The `row_index` of each sampled invoice, and the time from its sender's `settled` to its receiver's.
    pub receiver_lags_ms: Vec<(usize, i64)>,
}

/// A part of a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    Launch,
    /// The rows of a scenario without phases.
    Load,
    Drain,
    Collection,
    #[serde(untagged)]
    Phase(PhaseName),
}

impl Stage {
    /// Returns the stages in which rows are sent, with their ranges of `time_ms`.
    pub fn list_load_stages(scenario: &Scenario) -> Vec<(Self, Range<u64>)> {
        if scenario.phases.is_empty() {
            return vec![(Self::Load, 0..scenario.compute_duration_ms())];
        }
        scenario.list_phase_ranges().into_iter().map(|(name, range)| (Self::Phase(name), range)).collect()
    }

    /// Returns the attack phase, or else the longest stage with rows.
    pub fn select_main_stage(scenario: &Scenario) -> (Self, Range<u64>) {
        let rank_stage = |(stage, range): &(Self, Range<u64>)| {
            (*stage == Self::Phase(PhaseName::Attack) && !range.is_empty(), range.end - range.start)
        };
        Self::list_load_stages(scenario).into_iter().max_by_key(rank_stage).expect("a scenario has a load stage")
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostProfile {
    pub name: String,
    /// Equal for the hosts of one machine, which read the same [`MachineUsage::sent`].
    pub machine: String,
    /// The ids of the cores that the launcher may use.
    pub core_ids: Vec<usize>,
    /// It is lower than the number of ids under a CPU quota.
    pub core_count: usize,
    pub setup: HostSetup,
    pub unit_costs: UnitCosts,
    /// From the start of this host's launcher until its nodes were ready.
    pub ready_ms: u64,
    /// The `time_ms` at which its rows had ended.
    pub finished_ms: u64,
    /// In order.
    pub stages: Vec<StageUsage>,
    /// About one for each second of the load, with the `time_ms` of its middle.
    pub cpu_samples: Vec<(u64, CpuTimes)>,
    /// The ledger's tick at each `time_ms`. Only the first host asks for it.
    pub ticks: Vec<(u64, u64)>,
    /// Over [`Stage::select_main_stage`].
    pub nodes: Vec<NodeUsage>,
    /// The peer messages that the nodes' last processes have sent.
    pub message_count: u64,
    /// The adds in those messages.
    pub add_count: u64,
}

/// What the launcher has chosen for its machine.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostSetup {
    /// The host daemon's options, if there is one.
    pub host_daemon: Option<String>,
    pub replica_count: usize,
    #[serde(default)]
    pub relay_count: usize,
    pub max_batch_interval_ms: u8,
    pub has_nice_values: bool,
    pub trace_interval: u32,
}

/// Measured as by `sablewire benchmark roofline`, before any daemon starts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnitCosts {
    /// The CPU time to build one layer of an onion and to peel it.
    pub onion_ns: u64,
    /// The CPU time to make one signature and to verify it.
    pub signature_ns: u64,
    /// The duration of one durable write.
    pub write_ns: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StageUsage {
    pub stage: Stage,
    pub duration_ms: u64,
    pub machine: MachineUsage,
    pub nodes: ProcessUsage,
    pub host_daemon: ProcessUsage,
    pub ledger: ProcessUsage,
    pub launcher: ProcessUsage,
}

/// It includes the machine's other programs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MachineUsage {
    pub cpu: CpuTimes,
    pub sent: SentCounts,
}

/// From `/proc/stat`, over the cores that the launcher may use.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CpuTimes {
    pub user_ms: u64,
    /// With interrupts.
    pub kernel_ms: u64,
    /// Idle while a thread of that core waits for the disk.
    pub disk_ms: u64,
    pub stolen_ms: u64,
    pub idle_ms: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SentCounts {
    /// On all interfaces, loopback included.
    pub tcp_segment_count: u64,
    /// On the interfaces other than loopback.
    pub packet_count: u64,
    pub byte_count: u64,
}

/// From `schedstat` and `io` in `/proc`. It omits a thread that has exited before the end of the stage.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessUsage {
    pub cpu_us: u64,
    /// Runnable, and waiting for a core.
    pub run_queue_us: u64,
    /// Time slices: one after each wake-up or preemption.
    pub wake_count: u64,
    pub written_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeUsage {
    pub node: NodeIndex,
    pub worker_count: usize,
    /// Of the driver's thread.
    pub cpu_us: u64,
    pub run_queue_us: u64,
}

/// The parts of one payment's latency, which they sum to. docs/reports.md defines them. Computing and the network are
/// estimates whose mean is accurate, so a single payment can have a negative part.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PaymentTrace {
    pub row_index: usize,
    pub sender_queue_us: i64,
    pub earlier_attempts_us: i64,
    pub computing_us: i64,
    pub disk_us: i64,
    pub network_us: i64,
    pub write_wait_us: i64,
    pub node_wait_us: i64,
    pub response_us: i64,
}

impl CpuTimes {
    pub fn to_array(self) -> [u64; 5] {
        [self.user_ms, self.kernel_ms, self.disk_ms, self.stolen_ms, self.idle_ms]
    }

    pub fn from_array([user_ms, kernel_ms, disk_ms, stolen_ms, idle_ms]: [u64; 5]) -> Self {
        Self { user_ms, kernel_ms, disk_ms, stolen_ms, idle_ms }
    }
}

impl std::iter::Sum for ProcessUsage {
    fn sum<I: Iterator<Item = Self>>(usages: I) -> Self {
        usages.fold(Self::default(), |sum, usage| Self {
            cpu_us: sum.cpu_us + usage.cpu_us,
            run_queue_us: sum.run_queue_us + usage.run_queue_us,
            wake_count: sum.wake_count + usage.wake_count,
            written_bytes: sum.written_bytes + usage.written_bytes,
        })
    }
}

impl StageUsage {
    pub fn sum_processes(&self) -> ProcessUsage {
        [self.nodes, self.host_daemon, self.ledger, self.launcher].into_iter().sum()
    }
}

impl HostProfile {
    /// Returns one of `hosts` for each distinct set of cores. Several launchers can share a machine and its cores.
    pub fn list_core_owners<'a>(hosts: impl IntoIterator<Item = &'a Self>) -> impl Iterator<Item = &'a Self> {
        BTreeMap::from_iter(hosts.into_iter().map(|host| ((&host.machine, &host.core_ids), host))).into_values()
    }

    pub fn find_stage(&self, stage: Stage) -> Option<&StageUsage> {
        self.stages.iter().find(|usage| usage.stage == stage)
    }
}
