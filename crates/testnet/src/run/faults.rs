//! Applies the fault schedule.
//!
//! Each host follows the whole schedule. It acts on its own daemons, and only tracks the availability of the others.

use std::{collections::BTreeMap, fs, io, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use rustix::process::Signal;
use sablewire_api::{ChannelState, ChannelView};
use sablewire_node::{get_history_directory, history::discard_unsynced_writes};
use sablewire_scenario::{Fault, FaultAction, FaultTarget, NodeIndex};
use serde::{Deserialize, Serialize};
use tokio::{
    task::{JoinSet, spawn_blocking},
    time::{Instant, sleep, timeout_at},
};

use super::clock::ScenarioClock;
use crate::network::{Daemon, LocalNode, Network, RESPONSE_TIMEOUT, directory::copy_directory};

const RESTART_POLL_INTERVAL: Duration = Duration::from_millis(10);
const CHANNEL_POLL_INTERVAL: Duration = Duration::from_millis(40);
/// How long after a node's return its channels are polled. One that has lost its disk first waits for its lease.
pub(super) const RECOVERY_OBSERVATION_MS: u64 = 5000 + sablewire_proto::ledger::DEFAULT_LEASE_MS;
/// A ledger fault that starts this soon after another has ended hits the same replica, which keeps a majority intact.
const REPLICA_RECOVERY_MS: u64 = 3000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Target {
    Node(NodeIndex),
    Replica(usize),
}

/// A node's return after one fault, or after several that overlap. With a standby, all times count from the first
/// fault's start.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Recovery {
    /// When the last fault ended.
    pub time_ms: u64,
    pub node: NodeIndex,
    pub action: FaultAction,
    /// From `time_ms` until the API answered.
    pub api_ready_ms: u64,
    /// From `time_ms` until the channels to all peers without a fault were active, if that was observed.
    /// If an outage of an unreplicated ledger ended in between, it counts from that end.
    pub channels_active_ms: Option<u64>,
    /// The observation ended before an unreplicated ledger had been back for a second. A node needs it to use a channel.
    #[serde(default)]
    pub was_ledger_down: bool,
}

impl Target {
    fn find_daemon(self, network: &Network) -> Option<&Daemon> {
        match self {
            Self::Node(_) => self.find_local_node(network).map(|node| &node.daemon),
            Self::Replica(replica_index) => network.replicas[replica_index].as_ref(),
        }
    }

    fn find_local_node(self, network: &Network) -> Option<&LocalNode> {
        let Self::Node(node) = self else { return None };
        network.get_node(node).local.as_deref()
    }
}

/// Groups `faults` by daemon, in the order of time. Ledger faults rotate over the replicas.
fn group_faults(faults: &[Fault], replica_count: usize) -> BTreeMap<Target, Vec<Fault>> {
    let mut faults = faults.to_vec();
    faults.sort_by_key(|fault| fault.time_ms);
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    let (mut replica_index, mut replica_recovered_ms) = (replica_count - 1, 0);
    for fault in faults {
        let target = match fault.target {
            FaultTarget::Node(node) => Target::Node(node),
            FaultTarget::Ledger => {
                if fault.time_ms >= replica_recovered_ms {
                    replica_index = (replica_index + 1) % replica_count;
                }
                replica_recovered_ms = replica_recovered_ms.max(fault.compute_end_ms() + REPLICA_RECOVERY_MS);
                Target::Replica(replica_index)
            }
            FaultTarget::Region(_) | FaultTarget::Host(_) => continue,
        };
        groups.entry(target).or_default().push(fault);
    }
    groups
}

/// Returns the last end of a ledger fault from `start_ms` to `end_ms`.
fn find_ledger_return(faults: &[Fault], start_ms: u64, end_ms: u64) -> Option<u64> {
    let ledger_faults = faults.iter().filter(|fault| fault.target == FaultTarget::Ledger);
    ledger_faults.map(Fault::compute_end_ms).filter(|time_ms| (start_ms..=end_ms).contains(time_ms)).max()
}

fn get_backup_path(daemon: &Daemon) -> PathBuf {
    daemon.config_path.with_file_name("data-at-time-0")
}

/// Copies the data directory of each daemon that has a `stale_disk` fault. The daemon is stopped meanwhile.
pub async fn back_up_disks(network: &Network, faults: &[Fault]) -> Result<()> {
    for (target, faults) in group_faults(faults, network.replicas.len()) {
        if faults.iter().all(|fault| fault.action != FaultAction::StaleDisk) {
            continue;
        }
        let standby = if let Target::Node(node) = target { network.standbys.get(&node) } else { None };
        for daemon in target.find_daemon(network).into_iter().chain(standby.map(|standby| &standby.daemon)) {
            daemon.process.pause().await?;
            copy_directory(&daemon.data_directory, &get_backup_path(daemon))
                .with_context(|| format!("cannot copy {}", daemon.data_directory.display()))?;
            daemon.process.send_signal(Signal::CONT);
        }
    }
    Ok(())
}

/// Returns once every daemon is back.
pub async fn inject_faults(network: &Arc<Network>, faults: &[Fault], clock: ScenarioClock) -> Result<Vec<Recovery>> {
    let (mut tasks, all_faults) = (JoinSet::new(), Arc::from(faults));
    for (target, faults) in group_faults(faults, network.replicas.len()) {
        tasks.spawn(
            FaultInjector { network: Arc::clone(network), all_faults: Arc::clone(&all_faults), target, clock }
                .run_schedule(faults),
        );
    }
    let mut recoveries = Vec::new();
    while let Some(result) = tasks.join_next().await {
        recoveries.extend(result??);
    }
    Ok(recoveries)
}

/// The combined effect of the faults that are active at one time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct FaultState {
    pub is_killed: bool,
    pub is_paused: bool,
    pub is_isolated: bool,
}

impl FaultState {
    pub fn compute(faults: &[Fault], time_ms: u64) -> Self {
        let active_faults = faults.iter().filter(|fault| (fault.time_ms..fault.compute_end_ms()).contains(&time_ms));
        let actions: Vec<_> = active_faults.map(|fault| fault.action).collect();
        Self {
            is_killed: actions.iter().copied().any(kills_process),
            is_paused: actions.contains(&FaultAction::Pause),
            is_isolated: actions.contains(&FaultAction::Isolate),
        }
    }
}

pub(super) fn kills_process(action: FaultAction) -> bool {
    !matches!(action, FaultAction::Pause | FaultAction::Isolate)
}

pub(super) struct FaultInjector {
    pub network: Arc<Network>,
    all_faults: Arc<[Fault]>,
    target: Target,
    pub clock: ScenarioClock,
}

impl FaultInjector {
    async fn run_schedule(self, faults: Vec<Fault>) -> Result<Vec<Recovery>> {
        if let Target::Node(node) = self.target
            && self.network.get_node(node).has_standby
        {
            return self.run_pair_schedule(node, &faults).await;
        }
        let mut times_ms: Vec<_> = faults.iter().flat_map(|fault| [fault.time_ms, fault.compute_end_ms()]).collect();
        times_ms.sort_unstable();
        times_ms.dedup();
        let mut recoveries = Vec::new();
        for (time_index, &time_ms) in times_ms.iter().enumerate() {
            self.clock.sleep_until(time_ms).await;
            for fault in &faults {
                if fault.time_ms == time_ms && kills_process(fault.action) {
                    self.kill_daemon(fault.action).await?;
                }
            }
            let state = FaultState::compute(&faults, time_ms);
            if !state.is_killed {
                self.apply_state(state).await?;
            }
            if state == FaultState::default()
                && let Some(fault) = faults.iter().find(|fault| fault.compute_end_ms() == time_ms)
            {
                let next_time_ms = times_ms.get(time_index + 1).copied().unwrap_or(u64::MAX);
                recoveries.extend(self.observe_recovery(fault, next_time_ms).await);
            }
        }
        Ok(recoveries)
    }

    fn set_down(&self, is_down: bool) {
        if let Target::Node(node) = self.target {
            self.network.get_node(node).availability.send_modify(|availability| availability.is_down = is_down);
        }
    }

    async fn kill_daemon(&self, action: FaultAction) -> Result<()> {
        self.set_down(true);
        if let Some(daemon) = self.target.find_daemon(&self.network) {
            kill_and_replace_disk(daemon, action).await?;
        }
        if let (Target::Node(node), true) = (self.target, action.loses_history()) {
            self.network.get_node(node).availability.send_modify(|availability| availability.disk_generation += 1);
        }
        Ok(())
    }

    /// Starts the daemon if necessary, and then isolates, pauses or releases it.
    async fn apply_state(&self, state: FaultState) -> Result<()> {
        if let (Target::Replica(replica_index), Some(proxy)) = (self.target, &self.network.ledger_proxy) {
            proxy.set_isolated(replica_index, state.is_isolated);
        }
        if let Some(daemon) = self.target.find_daemon(&self.network) {
            daemon.process.start().await?;
            daemon.process.send_signal(if state.is_paused { Signal::STOP } else { Signal::CONT });
        }
        if let (Some(node), false) = (self.target.find_local_node(&self.network), state.is_paused) {
            node.wait_until(|_| true, RESTART_POLL_INTERVAL, Instant::now() + RESPONSE_TIMEOUT).await?;
            (node.client.set_isolated(state.is_isolated).await)
                .with_context(|| format!("cannot set the isolation of {}", node.daemon.process.name()))?;
        }
        self.set_down(state.is_paused);
        Ok(())
    }

    /// Waits for the channels to all peers that have no fault of their own around `time_ms`.
    pub async fn wait_for_channels(&self, node: &LocalNode, time_ms: u64) {
        let find_faulty_node = |fault: &Fault| match fault.target {
            FaultTarget::Node(peer)
                if fault.time_ms < time_ms + RECOVERY_OBSERVATION_MS && time_ms < fault.compute_end_ms() =>
            {
                Some(self.network.node_ids[peer as usize])
            }
            _ => None,
        };
        let faulty_nodes: Vec<_> = self.all_faults.iter().filter_map(find_faulty_node).collect();
        let is_recovered = |channel: &ChannelView| {
            channel.is_active || channel.state != ChannelState::Open || faulty_nodes.contains(&channel.peer)
        };
        while !node
            .client
            .list_channels()
            .await
            .is_ok_and(|channels| !channels.is_empty() && channels.iter().all(is_recovered))
        {
            sleep(CHANNEL_POLL_INTERVAL).await;
        }
    }

    async fn observe_recovery(&self, fault: &Fault, next_time_ms: u64) -> Option<Recovery> {
        let node = self.target.find_local_node(&self.network)?;
        let time_ms = fault.compute_end_ms();
        let api_ready_ms = self.clock.get_time_ms() - time_ms;
        let deadline = self.clock.to_instant(next_time_ms.min(time_ms + RECOVERY_OBSERVATION_MS));
        let is_active = timeout_at(deadline, self.wait_for_channels(node, time_ms)).await.is_ok();
        let active_ms = self.clock.get_time_ms();
        // A replicated ledger must stay available during the fault of one replica.
        let is_unreplicated = self.network.replicas.len() == 1;
        let ledger_return_ms = find_ledger_return(&self.all_faults, time_ms, active_ms).filter(|_| is_unreplicated);
        let was_ledger_down = !is_active && is_unreplicated && has_recent_ledger_fault(&self.all_faults, active_ms);
        let channels_active_ms = is_active.then(|| active_ms - ledger_return_ms.unwrap_or(time_ms));
        node.client.close_idle_connections();
        Some(Recovery {
            time_ms,
            node: node.index,
            action: fault.action,
            api_ready_ms,
            channels_active_ms,
            was_ledger_down,
        })
    }
}

fn has_recent_ledger_fault(faults: &[Fault], time_ms: u64) -> bool {
    faults.iter().any(|fault| {
        fault.target == FaultTarget::Ledger && (fault.time_ms..fault.compute_end_ms() + 1000).contains(&time_ms)
    })
}

pub(super) async fn kill_and_replace_disk(daemon: &Daemon, action: FaultAction) -> Result<()> {
    daemon.process.kill().await?;
    let (data_directory, backup_path) = (daemon.data_directory.clone(), get_backup_path(daemon));
    (spawn_blocking(move || apply_disk_fault(action, data_directory, backup_path)).await?)
        .with_context(|| format!("cannot apply {action:?} to {}", daemon.data_directory.display()))
}

fn apply_disk_fault(action: FaultAction, data_directory: PathBuf, backup_path: PathBuf) -> io::Result<()> {
    if action.loses_history() && data_directory.exists() {
        fs::remove_dir_all(&data_directory)?;
    }
    // The WAL, which is all that a ledger stores, syncs every write and has nothing to discard.
    let history_directory = get_history_directory(&data_directory);
    if action == FaultAction::PowerLoss && history_directory.exists() {
        discard_unsynced_writes(&history_directory)?;
    }
    if action == FaultAction::StaleDisk {
        copy_directory(&backup_path, &data_directory)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_fault(time_ms: u64, action: FaultAction, duration_ms: u64) -> Fault {
        Fault { time_ms, action, target: FaultTarget::Ledger, duration_ms }
    }

    #[test]
    fn find_ledger_return_ignores_node_faults_and_other_periods() {
        let node_fault = Fault { target: FaultTarget::Node(0), ..create_fault(0, FaultAction::Kill, 35) };
        let faults = [create_fault(10, FaultAction::Kill, 20), node_fault];
        for (start_ms, end_ms, expected) in [(15, 40, Some(30)), (15, 29, None), (31, 40, None)] {
            assert_eq!(find_ledger_return(&faults, start_ms, end_ms), expected);
        }
    }

    #[test]
    fn overlapping_faults_last_until_the_latest_end() {
        let faults = [
            create_fault(10, FaultAction::Kill, 20),
            create_fault(20, FaultAction::EmptyDisk, 20),
            create_fault(35, FaultAction::Pause, 10),
        ];
        for (time_ms, is_killed, is_paused) in
            [(9, false, false), (30, true, false), (39, true, true), (40, false, true), (45, false, false)]
        {
            let expected = FaultState { is_killed, is_paused, is_isolated: false };
            assert_eq!(FaultState::compute(&faults, time_ms), expected, "time_ms {time_ms}");
        }
    }

    #[test]
    fn ledger_faults_move_to_the_next_replica_only_after_a_recovery() {
        let faults = [0, 1500, 10_000, 20_000, 30_000].map(|time_ms| create_fault(time_ms, FaultAction::Kill, 1000));
        let groups = group_faults(&faults, 3);
        let times_ms: Vec<Vec<_>> =
            groups.values().map(|faults| faults.iter().map(|fault| fault.time_ms).collect()).collect();
        assert_eq!(times_ms, [vec![0, 1500, 30_000], vec![10_000], vec![20_000]]);
    }

    #[test]
    fn ledger_fault_is_recent_until_a_second_after_its_end() {
        let faults = [create_fault(1000, FaultAction::Kill, 2000)];
        assert_eq!(
            [999, 1000, 3999, 4000].map(|time_ms| has_recent_ledger_fault(&faults, time_ms)),
            [false, true, true, false]
        );
    }
}
