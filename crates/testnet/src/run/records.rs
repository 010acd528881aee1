//! Reads the final state from the nodes and the ledger.

use std::{convert::Infallible, sync::Arc, time::Duration};

use anyhow::Result;
use sablewire_api::{EventKind, InvoiceView, MAX_PAGE_LIMIT, NodeInfo};
use sablewire_audit::{ChannelEnd, HostProfile, LedgerRecord};
use sablewire_scenario::{NodeIndex, parse_idempotency_key};
use serde::{Deserialize, Serialize};

use super::{
    clock::ScenarioClock,
    load::LoadGenerator,
    profiler::Profiler,
    row_table::{InvoiceTable, RowTable},
    traces::HostTraces,
};
use crate::network::{LocalNode, Network};

const RECONNECT_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Serialize, Deserialize)]
pub(crate) struct NodeState {
    pub node: NodeIndex,
    pub info: NodeInfo,
    pub channels: Vec<ChannelEnd>,
}

/// What one host has read from its nodes.
#[derive(Serialize, Deserialize)]
pub(crate) struct LocalRecords {
    /// Of the local senders.
    pub rows: RowTable,
    /// Of the local receivers.
    pub invoices: InvoiceTable,
    pub nodes: Vec<NodeState>,
    pub profile: HostProfile,
    pub traces: HostTraces,
}

async fn record_invoices<'a>(node: &LocalNode, views: impl IntoIterator<Item = &'a InvoiceView>) {
    let build_entry = |view: &InvoiceView| {
        Some((view.invoice.payment_hash, (parse_idempotency_key(&view.invoice.description)?, view.status)))
    };
    node.invoice_statuses.lock().await.extend(views.into_iter().filter_map(build_entry));
}

async fn read_invoices(node: &LocalNode) -> Result<()> {
    let mut next_index = Some(0);
    while let Some(start_index) = next_index {
        let page = node.client.list_invoices(start_index, MAX_PAGE_LIMIT).await?;
        record_invoices(node, &page.items).await;
        next_index = page.next_index;
    }
    Ok(())
}

/// Follows the invoices of a node that drops them during the run. Polling would miss one that is dropped as it settles.
pub(crate) async fn watch_invoices(node: Arc<LocalNode>) {
    loop {
        let Err(_) = read_invoice_events(&node).await;
        tokio::time::sleep(RECONNECT_INTERVAL).await;
    }
}

async fn read_invoice_events(node: &LocalNode) -> Result<Infallible> {
    let mut events = node.client.stream_events(None).await?;
    loop {
        match events.read_event().await?.kind {
            EventKind::Subscribed {} | EventKind::Gap {} => read_invoices(node).await?,
            EventKind::Invoice(view) => record_invoices(node, [&*view]).await,
            _ => {}
        }
    }
}

pub(super) async fn read_local_records(
    network: &Network,
    generator: &Arc<LoadGenerator>,
    profiler: &Arc<Profiler>,
    clock: ScenarioClock,
) -> Result<LocalRecords> {
    let rows = generator.collect_records(clock).await?;
    let read_node = |node: Arc<LocalNode>| async move {
        read_invoices(&node).await?;
        let invoices = Vec::from_iter(std::mem::take(&mut *node.invoice_statuses.lock().await).into_values());
        let (info, views) = (node.client.get_info().await?, node.client.list_channels().await?);
        let channels = views.iter().map(|view| ChannelEnd::from_view(node.index, view)).collect();
        Ok((NodeState { node: node.index, info, channels }, invoices, node.client.get_trace().await?))
    };
    let (nodes, invoices, traces): (Vec<_>, Vec<_>, Vec<_>) =
        network.query_local_nodes("Reading records", read_node).await?.into_iter().collect();
    let profile = profiler.finish(&traces).await?;
    let traces = nodes.iter().map(|state| state.node).zip(traces);
    let traces = HostTraces::new(traces, &rows, profile.setup.trace_interval, clock);
    let rows = RowTable::new(rows.into_iter().map(|row| (row.row_index, row.result)).collect());
    Ok(LocalRecords { rows, invoices: InvoiceTable::new(invoices.concat()), nodes, profile, traces })
}

pub(crate) async fn read_ledger(network: &Network) -> Result<LedgerRecord> {
    let status = network.ledger.get_status().await?;
    let (accounts, channels) = (network.ledger.list_accounts().await?, network.ledger.list_channels().await?);
    Ok(LedgerRecord::new(status.tick, status.transaction_counts, status.registration_count, accounts, channels))
}
