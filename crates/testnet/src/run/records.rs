//! Reads the final state from the nodes and the ledger.

use std::{collections::BTreeMap, convert::Infallible, sync::Arc, time::Duration};

use anyhow::Result;
use sablewire_api::{EventKind, InvoiceStatus, MAX_PAGE_LIMIT, NodeInfo};
use sablewire_audit::{ChannelEnd, HostProfile, LedgerRecord};
use sablewire_proto::PaymentHash;
use sablewire_scenario::{NodeIndex, Scenario};
use serde::{Deserialize, Serialize};

use super::{clock::ScenarioClock, load::LoadGenerator, profiler::Profiler, row_table::RowTable, traces::HostTraces};
use crate::{
    deployment::HostGroup,
    network::{LocalNode, Network},
};

const RECONNECT_INTERVAL: Duration = Duration::from_millis(100);
/// Fits one message between launchers.
const MAX_INVOICE_QUERY_COUNT: usize = 20_000;

#[derive(Serialize, Deserialize)]
pub(crate) struct NodeState {
    pub node: NodeIndex,
    pub info: NodeInfo,
    pub channels: Vec<ChannelEnd>,
}

/// What one host has read from its nodes.
#[derive(Serialize, Deserialize)]
pub(crate) struct LocalRecords {
    pub rows: RowTable,
    pub nodes: Vec<NodeState>,
    pub profile: HostProfile,
    pub traces: HostTraces,
}

/// An invoice's receiver and payment hash.
pub(crate) type InvoiceKey = (NodeIndex, PaymentHash);

async fn read_invoices(node: &LocalNode) -> Result<()> {
    let mut next_index = Some(0);
    while let Some(start_index) = next_index {
        let page = node.client.list_invoices(start_index, MAX_PAGE_LIMIT).await?;
        node.invoice_statuses
            .lock()
            .await
            .extend(page.items.iter().map(|view| (view.invoice.payment_hash, view.status)));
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
            EventKind::Invoice(view) => {
                node.invoice_statuses.lock().await.insert(view.invoice.payment_hash, view.status);
            }
            _ => {}
        }
    }
}

/// Every host must call it, since each asks the others for the invoices of its rows.
pub(super) async fn read_local_records(
    scenario: &Scenario,
    network: &Network,
    hosts: &HostGroup,
    generator: &LoadGenerator,
    profiler: &Arc<Profiler>,
    clock: ScenarioClock,
) -> Result<LocalRecords> {
    let rows = generator.collect_records().await?;
    let read_node = |node: Arc<LocalNode>| async move {
        read_invoices(&node).await?;
        let (info, views) = (node.client.get_info().await?, node.client.list_channels().await?);
        let channels = views.iter().map(|view| ChannelEnd::from_view(node.index, view)).collect();
        Ok((NodeState { node: node.index, info, channels }, node.client.get_trace().await?))
    };
    let (nodes, traces): (Vec<_>, Vec<_>) =
        network.query_local_nodes("Reading records", read_node).await?.into_iter().unzip();
    let profile = profiler.finish(&traces).await?;
    let traces = nodes.iter().map(|state| state.node).zip(traces);
    let traces = HostTraces::new(traces, &rows, profile.setup.trace_interval, clock);
    hosts.wait_for_all().await?;

    // Random hashes would be most of a host's record, so the sender's host looks up each invoice.
    let mut queries_by_host = BTreeMap::<_, Vec<_>>::new();
    for (index, row) in rows.iter().enumerate() {
        let receiver = scenario.payments[row.row_index].receiver;
        let queries = queries_by_host.entry(network.get_node(receiver).host_index).or_default();
        queries.extend(row.payment_hash.map(|payment_hash| (index, (receiver, payment_hash))));
    }
    let mut rows: Vec<_> = rows.into_iter().map(|row| (row.row_index, row.result, None)).collect();
    for (host_index, queries) in queries_by_host {
        for queries in queries.chunks(MAX_INVOICE_QUERY_COUNT) {
            let keys: Vec<_> = queries.iter().map(|(_, key)| *key).collect();
            let statuses = match host_index == network.layout.host_index {
                true => find_invoice_statuses(network, &keys).await,
                false => hosts.request_invoice_statuses(host_index, keys).await?,
            };
            queries.iter().zip(statuses).for_each(|((index, _), status)| rows[*index].2 = status);
        }
    }
    Ok(LocalRecords { rows: RowTable::new(rows), nodes, profile, traces })
}

/// Answers from what the local nodes have already listed.
pub(crate) async fn find_invoice_statuses(network: &Network, keys: &[InvoiceKey]) -> Vec<Option<InvoiceStatus>> {
    let mut statuses = Vec::with_capacity(keys.len());
    for (receiver, payment_hash) in keys {
        statuses.push(match network.nodes.get(*receiver as usize).and_then(|node| node.local.as_ref()) {
            Some(node) => node.invoice_statuses.lock().await.get(payment_hash).copied(),
            None => None,
        });
    }
    statuses
}

pub(crate) async fn read_ledger(network: &Network) -> Result<LedgerRecord> {
    let status = network.ledger.get_status().await?;
    let (accounts, channels) = (network.ledger.list_accounts().await?, network.ledger.list_channels().await?);
    Ok(LedgerRecord::new(status.tick, status.transaction_counts, status.registration_count, accounts, channels))
}
