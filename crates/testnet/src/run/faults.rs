//! Applies the fault schedule.
//!
//! Each host follows the whole schedule. It acts on its own daemons, and only tracks the availability of the others.

use std::{fs, io, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use foldhash::HashSet;
use rustix::process::Signal;
use sablewire_api::{ChannelState, ChannelView};
use sablewire_node::{get_history_directory, history::discard_unsynced_writes};
use sablewire_scenario::{Fault, FaultAction, NodeIndex, Scenario};
use serde::{Deserialize, Serialize};
use tokio::{
    task::{JoinSet, spawn_blocking},
    time::{Instant, sleep, timeout_at},
};

use super::{
    clock::ScenarioClock,
    fault_schedule::{FaultSchedule, Target},
};
use crate::network::{Daemon, LocalNode, Network, RESPONSE_TIMEOUT, directory::copy_directory, supervisor::Process};

const RESTART_POLL_INTERVAL: Duration = Duration::from_millis(10);
const CHANNEL_POLL_INTERVAL: Duration = Duration::from_millis(40);
/// How long after a node's return its channels are polled. One that has lost its disk first waits for its lease.
pub(super) const RECOVERY_OBSERVATION_MS: u64 = 5000 + sablewire_proto::ledger::DEFAULT_LEASE_MS;
/// After the fault of a group, this many of its local nodes share one poll in each interval.
const NODES_PER_POLL: usize = 64;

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
            Self::HostDaemon | Self::Relay(_) => None,
        }
    }

    fn find_process(self, network: &Network) -> Option<&Process> {
        match self {
            Self::HostDaemon => network.host_daemon.as_ref(),
            Self::Relay(relay_index) => Some(&network.relays.processes[relay_index]),
            _ => self.find_daemon(network).map(|daemon| &daemon.process),
        }
    }

    fn find_local_node(self, network: &Network) -> Option<&LocalNode> {
        let Self::Node(node) = self else { return None };
        network.get_node(node).local.as_deref()
    }
}

fn list_ledger_faults(scenario: &Scenario) -> impl Iterator<Item = &Fault> {
    scenario.faults.iter().filter(|fault| scenario.placement.contains_replica(fault.target))
}

/// Returns the last end of a ledger fault from `start_ms` to `end_ms`.
fn find_ledger_return(scenario: &Scenario, start_ms: u64, end_ms: u64) -> Option<u64> {
    list_ledger_faults(scenario)
        .map(Fault::compute_end_ms)
        .filter(|time_ms| (start_ms..=end_ms).contains(time_ms))
        .max()
}

fn get_backup_path(daemon: &Daemon) -> PathBuf {
    daemon.config_path.with_file_name("data-at-time-0")
}

/// Copies the data directory of each daemon that has a `stale_disk` fault. The daemon is stopped meanwhile.
pub async fn back_up_disks(network: &Network, schedule: &FaultSchedule) -> Result<()> {
    for (&target, faults) in &schedule.faults {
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
pub async fn inject_faults(
    network: &Arc<Network>,
    scenario: &Arc<Scenario>,
    schedule: FaultSchedule,
    clock: ScenarioClock,
) -> Result<Vec<Recovery>> {
    let (mut tasks, schedule) = (JoinSet::new(), Arc::new(schedule));
    for (&target, faults) in &schedule.faults {
        let group_size = faults.iter().map(|fault| schedule.count_local_nodes(fault.target)).max().unwrap_or(0);
        let injector = FaultInjector {
            network: Arc::clone(network),
            scenario: Arc::clone(scenario),
            schedule: Arc::clone(&schedule),
            target,
            poll_factor: 1 + (group_size / NODES_PER_POLL) as u32,
            clock,
        };
        tasks.spawn(injector.run_schedule(faults.clone()));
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
    pub scenario: Arc<Scenario>,
    pub schedule: Arc<FaultSchedule>,
    target: Target,
    /// Multiplies the poll intervals.
    poll_factor: u32,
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
        } else if let Some(process) = self.target.find_process(&self.network) {
            process.kill().await?;
        }
        if let (Target::Node(node), true) = (self.target, action.loses_history()) {
            self.network.get_node(node).availability.send_modify(|availability| availability.disk_generation += 1);
        }
        Ok(())
    }

    /// Starts the daemon if necessary, and then isolates, pauses or releases it.
    async fn apply_state(&self, state: FaultState) -> Result<()> {
        if let Target::Replica(replica_index) = self.target {
            self.network.ledger_proxy.set_isolated(replica_index, state.is_isolated);
        }
        if let Some(process) = self.target.find_process(&self.network) {
            process.start().await?;
            process.send_signal(if state.is_paused { Signal::STOP } else { Signal::CONT });
        }
        if let (Some(node), false) = (self.target.find_local_node(&self.network), state.is_paused) {
            node.wait_until(|_| true, RESTART_POLL_INTERVAL * self.poll_factor, Instant::now() + RESPONSE_TIMEOUT)
                .await?;
            (node.client.set_isolated(state.is_isolated).await)
                .with_context(|| format!("cannot set the isolation of {}", node.daemon.process.name()))?;
        }
        self.set_down(state.is_paused);
        Ok(())
    }

    /// Waits for the channels to all peers that have no fault of their own around `time_ms`.
    pub async fn wait_for_channels(&self, node: &LocalNode, time_ms: u64) {
        let is_near =
            |fault: &&Fault| fault.time_ms < time_ms + RECOVERY_OBSERVATION_MS && time_ms < fault.compute_end_ms();
        let faulty_nodes: HashSet<_> = (self.scenario.faults.iter().filter(is_near))
            .flat_map(|fault| self.scenario.placement.list_nodes(fault.target))
            .map(|peer| self.network.node_ids[peer as usize])
            .collect();
        let is_recovered = |channel: &ChannelView| {
            channel.is_active || channel.state != ChannelState::Open || faulty_nodes.contains(&channel.peer)
        };
        while !node
            .client
            .list_channels()
            .await
            .is_ok_and(|channels| !channels.is_empty() && channels.iter().all(is_recovered))
        {
            sleep(CHANNEL_POLL_INTERVAL * self.poll_factor).await;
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
        let ledger_return_ms = find_ledger_return(&self.scenario, time_ms, active_ms).filter(|_| is_unreplicated);
        let was_ledger_down = !is_active && is_unreplicated && has_recent_ledger_fault(&self.scenario, active_ms);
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

fn has_recent_ledger_fault(scenario: &Scenario, time_ms: u64) -> bool {
    list_ledger_faults(scenario).any(|fault| (fault.time_ms..fault.compute_end_ms() + 1000).contains(&time_ms))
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
    use sablewire_scenario::FaultTarget;

    use super::*;

    fn create_fault(time_ms: u64, action: FaultAction, duration_ms: u64) -> Fault {
        Fault { time_ms, action, target: FaultTarget::Ledger, duration_ms }
    }

    #[test]
    fn find_ledger_return_ignores_node_faults_and_other_periods() {
        let node_fault = Fault { target: FaultTarget::Node(0), ..create_fault(0, FaultAction::Kill, 35) };
        let scenario =
            Scenario { faults: vec![create_fault(10, FaultAction::Kill, 20), node_fault], ..Scenario::default() };
        for (start_ms, end_ms, expected) in [(15, 40, Some(30)), (15, 29, None), (31, 40, None)] {
            assert_eq!(find_ledger_return(&scenario, start_ms, end_ms), expected);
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
    fn ledger_fault_is_recent_until_a_second_after_its_end() {
        let scenario = Scenario { faults: vec![create_fault(1000, FaultAction::Kill, 2000)], ..Scenario::default() };
        assert_eq!(
            [999, 1000, 3999, 4000].map(|time_ms| has_recent_ledger_fault(&scenario, time_ms)),
            [false, true, true, false]
        );
    }
}
