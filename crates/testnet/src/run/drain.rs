//! Detects that every node is idle.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use sablewire_api::Totals;
use sablewire_proto::MAX_EXPIRY_TICKS;
use sablewire_scenario::Scenario;
use tokio::time::{Instant, sleep};

use crate::{
    deployment::HostGroup,
    network::{LocalNode, Network, is_usable},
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
/// equal counters prove that all nodes were idle at once.
pub async fn wait_until_drained(network: &Network, hosts: &HostGroup, deadline: Instant) -> Result<usize> {
    let (mut previous_totals, mut interval) = (Vec::new(), MIN_POLL_INTERVAL);
    loop {
        let totals = network.query_local_nodes("Draining", read_idle_totals).await?;
        let busy_count = totals.iter().filter(|totals| totals.is_none()).count();
        let is_drained = busy_count == 0 && totals == previous_totals;
        if hosts.exchange_maximum((!is_drained && Instant::now() < deadline).into()).await? == 0 {
            if busy_count > 0 {
                crate::print_diagnostic(format_args!(
                    "warning: the drain timed out with {busy_count} nodes that have HTLCs or inactive channels"
                ));
            }
            return Ok(busy_count);
        }
        previous_totals = totals;
        sleep(if busy_count == 0 { MIN_POLL_INTERVAL } else { interval }).await;
        interval = (interval * 3 / 2).min(MAX_POLL_INTERVAL);
    }
}

/// Returns `None` if the node is not idle.
async fn read_idle_totals(node: Arc<LocalNode>) -> Result<Option<Totals>> {
    let info = node.client.get_info().await?;
    // A closing channel counts as inactive.
    Ok((is_usable(&info)
        && info.pending_htlc_count + info.pending_payment_count == 0
        && info.pending_late_settle_msat.0 == 0)
        .then_some(info.totals))
}
