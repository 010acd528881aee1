//! Waits until the channels of all hosts are usable, except those to the hosts that the run starts without.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use anyhow::Result;
use foldhash::{HashMap, HashSet};
use sablewire_proto::NodeId;
use sablewire_scenario::HostIndex;
use tokio::time::{Instant, sleep, timeout};

use super::profiler::Profiler;
use crate::{
    deployment::{Barrier, Vote},
    network::{LocalNode, Network, compute_poll_interval, describe_readiness, is_usable},
};

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(100);
const DIAGNOSTIC_INTERVAL: Duration = Duration::from_secs(15);
const QUERY_TIMEOUT: Duration = Duration::from_secs(2);

/// Why a node is not usable.
struct Unreadiness {
    reason: String,
    /// Empty if the cause is the node itself, or was not examined.
    inactive_peers: Vec<NodeId>,
}

/// With `can_exclude_hosts`, each vote names the hosts of the inactive peers, which takes a second query of each node.
pub async fn wait_for_all_hosts(
    network: &Network,
    barrier: &mut Barrier,
    can_exclude_hosts: bool,
    profiler: &Profiler,
) -> Result<()> {
    let hosts_by_id: HashMap<_, _> =
        network.node_ids.iter().zip(&network.nodes).map(|(id, node)| (*id, node.host_index as HostIndex)).collect();
    let (mut ready_nodes, start_time, mut was_ready) = (HashSet::default(), Instant::now(), false);
    let mut diagnostic_time = start_time + DIAGNOSTIC_INTERVAL;
    loop {
        let examine_unready_node = |node: Arc<LocalNode>| {
            let is_ready = ready_nodes.contains(&node.index);
            async move { Ok(if is_ready { None } else { examine_node(&node, can_exclude_hosts).await }) }
        };
        let states = network.query_local_nodes("Connecting peers", examine_unready_node).await?;
        let mut vote = Vote::default();
        for (node, state) in network.list_local_nodes().zip(states) {
            let mut hosts = BTreeSet::new();
            if let Some(Unreadiness { reason, inactive_peers }) = state {
                hosts.extend(inactive_peers.iter().filter_map(|peer| hosts_by_id.get(peer)));
                if hosts.is_empty() {
                    hosts.insert(network.layout.host_index as HostIndex);
                }
                hosts.retain(|host| !barrier.get_missing_hosts().contains(host));
                if !hosts.is_empty() {
                    vote.reason = format!("{}: {reason}", node.daemon.process.name());
                }
            }
            if hosts.is_empty() {
                ready_nodes.insert(node.index);
            }
            vote.unready_hosts.append(&mut hosts);
        }
        if vote.unready_hosts.is_empty() && !std::mem::replace(&mut was_ready, true) {
            profiler.record_readiness();
        }
        if !was_ready && Instant::now() >= diagnostic_time {
            diagnostic_time += DIAGNOSTIC_INTERVAL;
            let count = network.list_local_nodes().count() - ready_nodes.len();
            crate::print_diagnostic(format_args!("waiting for {count} nodes, such as {}", vote.reason));
        }
        if barrier.exchange_votes(vote).await?.is_ready {
            return Ok(());
        }
        sleep(compute_poll_interval(MIN_POLL_INTERVAL, start_time)).await;
    }
}

async fn examine_node(node: &LocalNode, lists_peers: bool) -> Option<Unreadiness> {
    let query = async {
        let info = node.client.get_info().await?;
        let mut inactive_peers = Vec::new();
        if lists_peers && info.is_synced && !is_usable(&info) {
            let channels = node.client.list_channels().await?;
            inactive_peers.extend(channels.iter().filter(|channel| !channel.is_active).map(|channel| channel.peer));
        }
        anyhow::Ok((!is_usable(&info)).then(|| Unreadiness { reason: describe_readiness(&info), inactive_peers }))
    };
    let result = timeout(QUERY_TIMEOUT, query).await.unwrap_or_else(|elapsed| Err(elapsed.into()));
    result.unwrap_or_else(|error| Some(Unreadiness { reason: error.to_string(), inactive_peers: Vec::new() }))
}
