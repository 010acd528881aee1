//! Planned restarts, by the steps of docs/operating.md.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use sablewire_scenario::NodeIndex;
use serde::{Deserialize, Serialize};
use tokio::{process::Command, task::JoinSet, time::Instant};

use super::clock::ScenarioClock;
use crate::network::{LocalNode, Network, RESPONSE_TIMEOUT};

const POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Debug)]
pub(crate) struct PlannedRestart {
    pub time_ms: u64,
    pub node: NodeIndex,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RestartRecord {
    pub node: NodeIndex,
    /// When `drain --stop` was started.
    pub time_ms: u64,
    /// From `time_ms` until the process had exited.
    pub stop_ms: u64,
    /// From `time_ms` until the next process had reached the ledger.
    pub synced_ms: u64,
}

pub(super) async fn restart_nodes(
    network: &Arc<Network>,
    restarts: &[PlannedRestart],
    clock: ScenarioClock,
) -> Result<Vec<RestartRecord>> {
    let mut tasks = JoinSet::new();
    for &PlannedRestart { time_ms, node } in restarts {
        let Some(node) = network.get_node(node).local.clone() else { continue };
        let network = Arc::clone(network);
        tasks.spawn(async move {
            clock.sleep_until(time_ms).await;
            (restart_node(&network, &node, clock).await)
                .with_context(|| format!("cannot restart {}", node.daemon.process.name()))
        });
    }
    let mut records = Vec::new();
    while let Some(result) = tasks.join_next().await {
        records.push(result??);
    }
    Ok(records)
}

async fn restart_node(network: &Network, node: &LocalNode, clock: ScenarioClock) -> Result<RestartRecord> {
    let (availability, time_ms) = (&network.get_node(node.index).availability, clock.get_time_ms());
    availability.send_modify(|availability| availability.is_down = true);
    let request_stop = async {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["drain", "--stop", "--config"]).arg(&node.daemon.config_path).kill_on_drop(true);
        let output = command.output().await?;
        ensure!(output.status.success(), "`drain --stop` failed: {}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    };
    node.daemon.process.wait_for_stop(request_stop).await?;
    let stop_ms = clock.get_time_ms() - time_ms;
    node.daemon.process.start().await?;
    node.wait_until(|info| info.is_synced, POLL_INTERVAL, Instant::now() + RESPONSE_TIMEOUT).await?;
    node.client.close_idle_connections();
    availability.send_modify(|availability| availability.is_down = false);
    Ok(RestartRecord { node: node.index, time_ms, stop_ms, synced_ms: clock.get_time_ms() - time_ms })
}
