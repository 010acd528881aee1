//! Applies the faults of a node that has a standby. Each hits the current primary, once the pair is in sync. Faults that
//! overlap hit the same member. The fault of a host or a region hits the members that run there.

use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::Signal;
use sablewire_api::MemberRole;
use sablewire_scenario::{Fault, FaultTarget, NodeIndex};
use tokio::time::{sleep, timeout, timeout_at};

use super::faults::{
    FaultInjector, FaultState, RECOVERY_OBSERVATION_MS, Recovery, kill_and_replace_disk, kills_process,
};
use crate::network::{LocalNode, RESPONSE_TIMEOUT};

/// The launchers of both members read their roles before either of them starts the fault.
const SELECTION_LEAD_MS: u64 = 200;
const POLL_INTERVAL: Duration = Duration::from_millis(10);

impl FaultInjector {
    /// `faults` are in the order of time.
    pub(super) async fn run_pair_schedule(&self, node: NodeIndex, mut faults: &[Fault]) -> Result<Vec<Recovery>> {
        let (local_node, mut recoveries) = (self.network.get_node(node).local.as_deref(), Vec::new());
        while let Some(first) = faults.first() {
            let (mut count, mut end_ms) = (1, first.compute_end_ms());
            while let Some(fault) = faults.get(count).filter(|fault| fault.time_ms <= end_ms) {
                (count, end_ms) = (count + 1, end_ms.max(fault.compute_end_ms()));
            }
            self.clock.sleep_until(first.time_ms.saturating_sub(SELECTION_LEAD_MS)).await;
            let members = [local_node, self.network.standbys.get(&node)];
            let (mut is_primary, mut incarnation) = ([false; 2], 0);
            for (member, is_primary) in members.iter().zip(&mut is_primary) {
                let Some(member) = member else { continue };
                let status = member.wait_until_in_sync().await?;
                (*is_primary, incarnation) = (status.role == MemberRole::Primary, status.incarnation);
            }
            let time_ms = first.time_ms.max(self.clock.get_time_ms() + SELECTION_LEAD_MS / 2);
            let delay_fault = |fault: &Fault| Fault { time_ms: fault.time_ms + time_ms - first.time_ms, ..*fault };
            let outage = Vec::from_iter(faults[..count].iter().map(delay_fault));
            let [first_faults, second_faults] = [0, 1].map(|member_index| {
                let is_hit = |fault: &Fault| match fault.target {
                    FaultTarget::Node(_) => is_primary[member_index],
                    group if member_index == 0 => self.scenario.placement.contains_node(group, node),
                    group => self.schedule.contains_standby(group, node),
                };
                Vec::from_iter(outage.iter().copied().filter(is_hit))
            });
            let (first_result, second_result, recovery) = tokio::join!(
                self.apply_outage(members[0], &first_faults),
                self.apply_outage(members[1], &second_faults),
                self.observe_takeover(local_node, &outage[0], incarnation)
            );
            recoveries.extend(first_result.and(second_result).map(|()| recovery)?);
            self.clock.sleep_until(end_ms + time_ms - first.time_ms).await;
            faults = &faults[count..];
        }
        Ok(recoveries)
    }

    /// `member` is `None` if it runs on another host.
    async fn apply_outage(&self, member: Option<&LocalNode>, faults: &[Fault]) -> Result<()> {
        let mut times_ms: Vec<_> = faults.iter().flat_map(|fault| [fault.time_ms, fault.compute_end_ms()]).collect();
        times_ms.sort_unstable();
        times_ms.dedup();
        for time_ms in times_ms {
            self.clock.sleep_until(time_ms).await;
            let Some(LocalNode { daemon, client, .. }) = member else { continue };
            for fault in faults {
                if fault.time_ms == time_ms && kills_process(fault.action) {
                    kill_and_replace_disk(daemon, fault.action).await?;
                }
            }
            let state = FaultState::compute(faults, time_ms);
            if state.is_killed {
                continue;
            }
            daemon.process.start().await?;
            daemon.process.send_signal(if state.is_paused { Signal::STOP } else { Signal::CONT });
            // The process closes its API whenever its role changes.
            let set_isolation = async {
                while !state.is_paused && client.pin_member().set_isolated(state.is_isolated).await.is_err() {
                    sleep(POLL_INTERVAL).await;
                }
            };
            timeout(RESPONSE_TIMEOUT, set_isolation)
                .await
                .with_context(|| format!("{} does not answer", daemon.process.name()))?;
        }
        Ok(())
    }

    /// Measures from the start of `fault`, through a client that follows the primary.
    async fn observe_takeover(&self, node: Option<&LocalNode>, fault: &Fault, incarnation: u64) -> Option<Recovery> {
        let (node, Fault { time_ms, action, .. }) = (node?, *fault);
        self.clock.sleep_until(time_ms).await;
        let mut api_ready_ms = RECOVERY_OBSERVATION_MS;
        let wait_for_channels = async {
            while !node
                .client
                .get_info()
                .await
                .is_ok_and(|info| info.standby.is_some_and(|status| status.incarnation > incarnation))
            {
                sleep(POLL_INTERVAL).await;
            }
            api_ready_ms = self.clock.get_time_ms() - time_ms;
            self.wait_for_channels(node, time_ms).await;
            self.clock.get_time_ms() - time_ms
        };
        // A fault that is shorter than the failure timeout causes no takeover.
        let deadline = self.clock.to_instant(fault.compute_end_ms().max(time_ms + RECOVERY_OBSERVATION_MS / 4));
        let channels_active_ms = timeout_at(deadline, wait_for_channels).await.ok();
        Some(Recovery { time_ms, node: node.index, action, api_ready_ms, channels_active_ms, was_ledger_down: false })
    }
}
