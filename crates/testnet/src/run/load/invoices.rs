//! The invoices of this host's receivers. They are created shortly before their rows and in batches, so that many share one
//! durable write, on whichever hosts their senders run.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result};
use sablewire_api::{ErrorCode, InvoiceBatchRequest, InvoiceRequest};
use sablewire_client::ClientError;
use sablewire_proto::invoice::Invoice;
use sablewire_scenario::{NodeIndex, Scenario, format_idempotency_key};
use tokio::time::{Instant, timeout_at};

use super::batches::{Batch, BatchPlan, BatchShape};
use crate::{network::Network, run::workload::Workload};

/// No invoice is created earlier than this before its row. The audit relies on that.
const MAX_LEAD_TIME_MS: u64 = 5000;
/// A larger batch would delay the receiver's forwarding noticeably.
const MAX_BATCH_LENGTH: usize = 128;
/// The requests of a sender's host to a receiver's host. The length fits one message.
pub const REMOTE_BATCH_SHAPE: BatchShape = BatchShape { lead_time_ms: 1000, window_ms: 500, max_length: 2000 };
/// A receiver that is slower than this does not delay the other invoices of such a request.
const READY_TIMEOUT: Duration = Duration::from_millis(400);
/// A sender stores each paid invoice until it expires, so this bounds its memory and disk under a steady load.
const INVOICE_EXPIRY_MS: u64 = 60_000;
pub const RECEIVER_DOWN_REASON: &str = "receiver_down";

/// The error is the row's `failure_reason`.
pub type InvoiceResult = Result<Invoice, String>;

pub struct InvoiceIssuer {
    workload: Arc<Workload>,
    network: Arc<Network>,
    pub(super) plan: BatchPlan,
    max_fault_ms: u64,
}

/// The invoice outlasts its hold and the longest fault, after which the sender may start another attempt. Its description
/// names the row, so that the receiver alone tells what became of it.
fn build_invoice_request(scenario: &Scenario, position: usize, row_index: usize, max_fault_ms: u64) -> InvoiceRequest {
    let payment = &scenario.payments[position];
    let mut request = payment.build_invoice_request(scenario.tick_ms);
    request.description = format_idempotency_key(row_index);
    // Earlier rows keep their long expiry, because their batch may be created at any time before time 0.
    if payment.time_ms > MAX_LEAD_TIME_MS {
        request.expiry_ms = Some(INVOICE_EXPIRY_MS.saturating_add(payment.hold_ms).saturating_add(max_fault_ms));
    }
    request
}

impl InvoiceIssuer {
    pub fn new(workload: Arc<Workload>, network: Arc<Network>) -> Arc<Self> {
        let scenario = &workload.scenario;
        let has_remote_senders = network.nodes.iter().any(|node| node.local.is_none());
        let lead_time_ms =
            REMOTE_BATCH_SHAPE.lead_time_ms + u64::from(has_remote_senders) * REMOTE_BATCH_SHAPE.window_ms;
        let shape =
            BatchShape { lead_time_ms, window_ms: MAX_LEAD_TIME_MS - lead_time_ms, max_length: MAX_BATCH_LENGTH };
        let rows =
            scenario.list_rows_by_time().into_iter().map(|position| (position, scenario.payments[position].receiver));
        let plan =
            BatchPlan::new(scenario, shape, rows.filter(|(_, receiver)| network.get_node(*receiver).local.is_some()));
        let max_fault_ms = scenario.faults.iter().map(|fault| fault.duration_ms).max().unwrap_or(0);
        Arc::new(Self { workload, network, plan, max_fault_ms })
    }

    pub(super) async fn issue_batch(&self, batch: &Batch) {
        let disk_generation = self.network.get_node(batch.group).get_availability().disk_generation;
        let invoices = self.create_invoices(batch.group, &batch.positions).await.unwrap_or_default();
        batch.set_invoices(invoices.into_iter().map(|invoice| Some((disk_generation, invoice))).collect());
    }

    /// Returns the position of a row that another host has asked for.
    pub fn find_row(&self, row_index: usize) -> Result<usize> {
        let is_local = |position: &usize| self.network.get_node(self.get_receiver(*position)).local.is_some();
        let position = self.workload.find_position(row_index).filter(is_local);
        position.with_context(|| format!("the receiver of row {row_index} does not run on this host"))
    }

    /// Returns the row's invoice from its batch, unless that has failed or the receiver has lost its disk since.
    async fn take_invoice(&self, position: usize) -> Option<Invoice> {
        let (disk_generation, invoice) = self.plan.take_invoice(position).await?;
        let availability = self.network.get_node(self.get_receiver(position)).get_availability();
        (disk_generation == availability.disk_generation).then_some(invoice)
    }

    pub async fn take_ready_invoices(&self, row_indices: &[usize]) -> Result<Vec<Option<Invoice>>> {
        let (deadline, mut invoices) = (Instant::now() + READY_TIMEOUT, Vec::with_capacity(row_indices.len()));
        for &row_index in row_indices {
            // Without its budget, a task would see every later invoice as late.
            let invoice = tokio::task::unconstrained(self.take_invoice(self.find_row(row_index)?));
            invoices.push(timeout_at(deadline, invoice).await.unwrap_or(None));
        }
        Ok(invoices)
    }

    /// Each call returns another invoice.
    pub async fn obtain_invoice(&self, position: usize) -> InvoiceResult {
        if let Some(invoice) = self.take_invoice(position).await {
            return Ok(invoice);
        }
        // Boxing the rare path keeps the task of every row small.
        Ok(Box::pin(self.create_invoices(self.get_receiver(position), &[position as u32])).await?.swap_remove(0))
    }

    fn get_receiver(&self, position: usize) -> NodeIndex {
        self.workload.scenario.payments[position].receiver
    }

    async fn create_invoices(&self, receiver: NodeIndex, positions: &[u32]) -> Result<Vec<Invoice>, String> {
        let node = self.network.get_node(receiver);
        let (Some(local_node), false) = (&node.local, node.get_availability().is_down) else {
            return Err(RECEIVER_DOWN_REASON.to_owned());
        };
        let build_request = |position: usize| {
            build_invoice_request(
                &self.workload.scenario,
                position,
                self.workload.get_row_index(position),
                self.max_fault_ms,
            )
        };
        let requests = positions.iter().map(|&position| build_request(position as usize)).collect();
        let batch = InvoiceBatchRequest { requests, omit_text: true };
        match async { local_node.get_pipeline().await?.create_invoices(batch).await }.await {
            Ok(invoices) => Ok(invoices.into_iter().map(|invoice| invoice.fields).collect()),
            Err(ClientError::Api(error)) if error.code != ErrorCode::Internal => {
                Err(format!("invoice_refused: {error}"))
            }
            Err(_) => Err(RECEIVER_DOWN_REASON.to_owned()),
        }
    }
}

#[cfg(test)]
mod tests {
    use sablewire_scenario::Payment;

    use super::*;

    #[test]
    fn invoice_expiry_covers_holds_and_faults_and_does_not_grow_with_time() {
        let payments = [0, 10_000, 900_000].map(|time_ms| Payment { time_ms, hold_ms: 7, ..Payment::default() });
        let scenario = Scenario { payments: payments.into(), ..Scenario::default() };
        let expiries_ms = [0, 1, 2].map(|position| build_invoice_request(&scenario, position, position, 500).expiry_ms);
        assert_eq!(expiries_ms, [3_600_000, 60_507, 60_507].map(Some));
    }
}
