//! Detects that every node is idle.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use foldhash::{HashMap, HashSet};
use sablewire_api::{ChannelState, ChannelView, Totals};
use sablewire_proto::{MAX_EXPIRY_TICKS, NodeId};
use sablewire_scenario::Scenario;
use tokio::time::{Instant, sleep};

use super::clock::ScenarioClock;
use crate::{
    deployment::{
        HostGroup,
        observer::{HostStage, Progress},
    },
    network::{LocalNode, Network, compute_poll_interval, is_usable},
};

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(100);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(2);
const TIMEOUT_MARGIN: Duration = Duration::from_secs(30);

/// Returns the time for an HTLC to reach the furthest expiry, stall, and pass through a force-close.
pub fn compute_drain_timeout(scenario: &Scenario, network: &Network) -> Duration {
    let tick_count = MAX_EXPIRY_TICKS + network.max_stall_ticks + network.ledger_parameters.dispute_window_ticks;
    Duration::from_millis(tick_count.saturating_mul(scenario.tick_ms)) + TIMEOUT_MARGIN
}

/// Returns once no node has an HTLC, a payment, a closing channel or a channel to recover, or at `deadline`.
/// The result is the number of local nodes that are still busy.
///
/// The nodes are read one after another, so one pass can miss an HTLC that moves between them. Two idle passes with
/// equal counters prove that all local nodes were idle between them.
pub async fn wait_until_drained(
    network: &Network,
    hosts: Option<&HostGroup>,
    clock: ScenarioClock,
    deadline: Instant,
) -> Result<usize> {
    let (mut previous_totals, start_time, mut idle_since_ms) = (Vec::new(), Instant::now(), clock.get_time_ms());
    loop {
        let start_ms = clock.get_time_ms();
        let lost_peers = Arc::new(hosts.map(|hosts| list_lost_peers(network, hosts)).unwrap_or_default());
        let totals =
            network.query_local_nodes("Draining", |node| read_idle_totals(node, Arc::clone(&lost_peers))).await?;
        let busy_count = totals.iter().filter(|totals| totals.is_none()).count();
        let is_idle = busy_count == 0 && totals == previous_totals;
        if !is_idle {
            idle_since_ms = clock.get_time_ms();
        }
        if let Some(hosts) = hosts {
            hosts.set_progress(Progress {
                stage: HostStage::Draining,
                idle_ms: is_idle.then_some(idle_since_ms..start_ms),
            });
        }
        if (is_idle && hosts.is_none_or(HostGroup::is_drained)) || Instant::now() >= deadline {
            if busy_count > 0 {
                crate::print_diagnostic(format_args!(
                    "warning: the drain timed out with {busy_count} nodes that have HTLCs or inactive channels"
                ));
            }
            return Ok(busy_count);
        }
        previous_totals = totals;
        let min_interval = hosts.map_or(MIN_POLL_INTERVAL, HostGroup::get_final_report_interval);
        let busy_interval = compute_poll_interval(min_interval, start_time).min(MAX_POLL_INTERVAL);
        sleep(if busy_count == 0 { min_interval } else { busy_interval }).await;
    }
}

fn list_lost_peers(network: &Network, hosts: &HostGroup) -> HashSet<NodeId> {
    let mut lost_hosts = HashMap::default();
    let mut is_lost = |host_index| *lost_hosts.entry(host_index).or_insert_with(|| hosts.is_lost(host_index));
    network
        .nodes
        .iter()
        .zip(&network.node_ids)
        .filter(|(node, _)| is_lost(node.host_index))
        .map(|(_, node_id)| *node_id)
        .collect()
}

/// Returns `None` if the node is not idle. An HTLC that a lost peer owes or is owed stays in its channel for days.
async fn read_idle_totals(node: Arc<LocalNode>, lost_peers: Arc<HashSet<NodeId>>) -> Result<Option<Totals>> {
    let info = node.client.get_info().await?;
    // A closing channel counts as inactive.
    let mut is_idle = is_usable(&info)
        && info.pending_htlc_count + info.pending_payment_count == 0
        && info.pending_late_settle_msat.0 == 0;
    if !is_idle && info.is_synced && !lost_peers.is_empty() {
        let (lost_channels, other_channels): (Vec<_>, Vec<_>) =
            node.client.list_channels().await?.into_iter().partition(|channel| lost_peers.contains(&channel.peer));
        let is_quiet = |channel: &ChannelView| {
            (channel.is_active && channel.in_flight_msat.0 == 0) || channel.state == ChannelState::Closed
        };
        is_idle = !lost_channels.is_empty() && other_channels.iter().all(is_quiet);
    }
    // An idle node can still write, and among thousands of them one always would.
    Ok(is_idle.then_some(Totals { wal_record_count: 0, ..info.totals }))
}
