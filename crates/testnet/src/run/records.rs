//! Reads the final state from the nodes and the ledger.

use std::{convert::Infallible, sync::Arc, time::Duration};

use anyhow::Result;
use sablewire_api::{ChannelView, EventKind, InvoiceStatus, MAX_PAGE_LIMIT, NodeInfo};
use sablewire_audit::LedgerRecord;
use sablewire_proto::PaymentHash;
use sablewire_scenario::NodeIndex;
use serde::{Deserialize, Serialize};

use crate::network::{LocalNode, Network};

const RECONNECT_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Serialize, Deserialize)]
pub(crate) struct NodeState {
    pub node: NodeIndex,
    pub info: NodeInfo,
    pub channels: Vec<ChannelView>,
    pub invoices: Vec<(PaymentHash, InvoiceStatus)>,
}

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

pub(crate) async fn read_nodes(network: &Network) -> Result<Vec<NodeState>> {
    let read_node = |node: Arc<LocalNode>| async move {
        read_invoices(&node).await?;
        let invoices = std::mem::take(&mut *node.invoice_statuses.lock().await).into_iter().collect();
        let (info, channels) = (node.client.get_info().await?, node.client.list_channels().await?);
        Ok(NodeState { node: node.index, info, channels, invoices })
    };
    network.query_local_nodes("Reading records", read_node).await
}

pub(crate) async fn read_ledger(network: &Network) -> Result<LedgerRecord> {
    let status = network.ledger.get_status().await?;
    let (accounts, channels) = (network.ledger.list_accounts().await?, network.ledger.list_channels().await?);
    Ok(LedgerRecord::new(status.tick, status.transaction_counts, status.registration_count, accounts, channels))
}
