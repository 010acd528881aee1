//! Invoices, created shortly before their rows and in batches, so that many share one durable write.

use std::sync::Arc;

use sablewire_api::{ErrorCode, InvoiceBatchRequest, InvoiceRequest};
use sablewire_client::ClientError;
use sablewire_proto::invoice::Invoice;
use sablewire_scenario::{NodeIndex, Scenario};
use tokio::sync::OnceCell;

use super::LoadGenerator;
use crate::network::LocalNode;

/// How long before its first row a batch is requested.
const LEAD_TIME_MS: u64 = 1000;
/// The range of `time_ms` in one batch.
const BATCH_WINDOW_MS: u64 = 4000;
/// A larger batch would delay the receiver's forwarding noticeably.
const MAX_BATCH_LENGTH: usize = 128;
/// Coprime to `BATCH_WINDOW_MS`, so that the receivers' windows start at different times.
const WINDOW_STAGGER_MS: u64 = 1543;
/// A sender stores each paid invoice until it expires, so this bounds its memory and disk under a steady load.
const INVOICE_EXPIRY_MS: u64 = 60_000;
pub const RECEIVER_DOWN_REASON: &str = "receiver_down";

/// The invoices in the order of their rows, or the rows' `failure_reason`.
pub type InvoiceResult = Result<Vec<Invoice>, String>;

pub struct InvoiceBatch {
    pub receiver: NodeIndex,
    pub request_time_ms: u64,
    pub row_indices: Vec<usize>,
    /// With the receiver's disk generation from before the request.
    response: OnceCell<(u32, InvoiceResult)>,
}

/// Groups `row_indices`, which are in the order of time, by receiver. The batches are in the order of request.
pub fn plan_batches(scenario: &Scenario, row_indices: impl Iterator<Item = usize>) -> Vec<Arc<InvoiceBatch>> {
    let mut batches: Vec<InvoiceBatch> = Vec::new();
    let mut open_batches: Vec<Option<(u64, usize)>> = vec![None; scenario.topology.node_count()];
    for row_index in row_indices {
        let payment = &scenario.payments[row_index];
        let window = (payment.time_ms + u64::from(payment.receiver) * WINDOW_STAGGER_MS) / BATCH_WINDOW_MS;
        let open_batch = &mut open_batches[payment.receiver as usize];
        match *open_batch {
            Some((open_window, batch_index))
                if open_window == window && batches[batch_index].row_indices.len() < MAX_BATCH_LENGTH =>
            {
                batches[batch_index].row_indices.push(row_index);
            }
            _ => {
                *open_batch = Some((window, batches.len()));
                batches.push(InvoiceBatch {
                    receiver: payment.receiver,
                    request_time_ms: payment.time_ms.saturating_sub(LEAD_TIME_MS),
                    row_indices: vec![row_index],
                    response: OnceCell::new(),
                });
            }
        }
    }
    batches.into_iter().map(Arc::new).collect()
}

/// Each invoice outlasts its hold and the longest fault, after which the sender may start another attempt.
fn build_invoice_requests(scenario: &Scenario, row_indices: &[usize]) -> Vec<InvoiceRequest> {
    let max_fault_ms = scenario.faults.iter().map(|fault| fault.duration_ms).max().unwrap_or(0);
    let build_request = |&row_index: &usize| {
        let payment = &scenario.payments[row_index];
        let mut request = payment.build_invoice_request(scenario.tick_ms);
        // Earlier rows keep their long expiry, because their batch may be created at any time before time 0.
        if payment.time_ms > LEAD_TIME_MS + BATCH_WINDOW_MS {
            request.expiry_ms = Some(INVOICE_EXPIRY_MS.saturating_add(payment.hold_ms).saturating_add(max_fault_ms));
        }
        request
    };
    row_indices.iter().map(build_request).collect()
}

pub async fn create_local_invoices(scenario: &Scenario, receiver: &LocalNode, row_indices: &[usize]) -> InvoiceResult {
    let requests = build_invoice_requests(scenario, row_indices);
    let batch = InvoiceBatchRequest { requests, omit_text: true };
    match async { receiver.get_pipeline().await?.create_invoices(batch).await }.await {
        Ok(invoices) => Ok(invoices.into_iter().map(|invoice| invoice.fields).collect()),
        Err(ClientError::Api(error)) if error.code != ErrorCode::Internal => Err(format!("invoice_refused: {error}")),
        Err(_) => Err(RECEIVER_DOWN_REASON.to_owned()),
    }
}

impl LoadGenerator {
    pub(super) async fn prefetch_batch(self: Arc<Self>, batch: Arc<InvoiceBatch>) {
        self.fetch_batch(&batch).await;
    }

    /// Returns a row's invoice. Creates it again if the batch failed or the receiver has lost its disk since.
    pub(super) async fn obtain_invoice(
        &self,
        batch: Arc<InvoiceBatch>,
        invoice_index: usize,
    ) -> Result<Invoice, String> {
        if let (disk_generation, Ok(invoices)) = self.fetch_batch(&batch).await
            && *disk_generation == self.network.get_node(batch.receiver).get_availability().disk_generation
        {
            return Ok(invoices[invoice_index].clone());
        }
        self.create_row_invoice(batch.row_indices[invoice_index]).await
    }

    pub(super) async fn create_row_invoice(&self, row_index: usize) -> Result<Invoice, String> {
        let receiver = self.scenario.payments[row_index].receiver;
        let (_, invoices) = Box::pin(self.create_invoices(receiver, &[row_index])).await;
        Ok(invoices?.swap_remove(0))
    }

    async fn fetch_batch<'a>(&self, batch: &'a InvoiceBatch) -> &'a (u32, InvoiceResult) {
        batch.response.get_or_init(|| Box::pin(self.create_invoices(batch.receiver, &batch.row_indices))).await
    }

    async fn create_invoices(&self, receiver: NodeIndex, row_indices: &[usize]) -> (u32, InvoiceResult) {
        let node = self.network.get_node(receiver);
        let availability = node.get_availability();
        let invoices = match &node.local {
            _ if availability.is_down => Err(RECEIVER_DOWN_REASON.to_owned()),
            Some(local_node) => create_local_invoices(&self.scenario, local_node, row_indices).await,
            None => (self.hosts.request_invoices(node.host_index, receiver, row_indices).await)
                .unwrap_or_else(|error| Err(format!("receiver_host_unreachable: {error:#}"))),
        };
        (availability.disk_generation, invoices)
    }
}

#[cfg(test)]
mod tests {
    use sablewire_scenario::{Fault, FaultAction, FaultTarget, Payment};

    use super::*;

    #[test]
    fn invoice_expiry_covers_holds_and_faults_and_does_not_grow_with_time() {
        let payments = [0, 10_000, 900_000].map(|time_ms| Payment { time_ms, hold_ms: 7, ..Payment::default() });
        let fault = Fault { time_ms: 0, action: FaultAction::Kill, target: FaultTarget::Ledger, duration_ms: 500 };
        let scenario = Scenario { payments: payments.into(), faults: vec![fault], ..Scenario::default() };
        let requests = build_invoice_requests(&scenario, &[0, 1, 2]);
        let expiries_ms: Vec<_> = requests.iter().filter_map(|request| request.expiry_ms).collect();
        assert_eq!(expiries_ms, [3_600_000, 60_507, 60_507]);
    }

    #[test]
    fn plan_batches_covers_each_row_once_and_ahead_of_its_time() {
        let mut scenario = Scenario::default();
        let [frequent, rare] = ["frequent", "rare"].map(|alias| scenario.topology.add_node(alias));
        let create_payment = |time_ms| Payment {
            time_ms,
            receiver: if time_ms % 500 == 0 { rare } else { frequent },
            ..Payment::default()
        };
        scenario.payments = (0..20_000).map(create_payment).collect();
        let batches = plan_batches(&scenario, 0..20_000);
        assert!(batches.len() < 200);
        assert!(batches.is_sorted_by_key(|batch| batch.request_time_ms));
        for batch in &batches {
            assert!(batch.row_indices.len() <= MAX_BATCH_LENGTH);
            for payment in batch.row_indices.iter().map(|&row_index| &scenario.payments[row_index]) {
                assert_eq!(payment.receiver, batch.receiver);
                assert!(payment.time_ms - batch.request_time_ms < LEAD_TIME_MS + BATCH_WINDOW_MS);
            }
        }
        let mut row_indices: Vec<_> = batches.iter().flat_map(|batch| batch.row_indices.clone()).collect();
        row_indices.sort_unstable();
        assert!(row_indices.into_iter().eq(0..20_000));
    }
}
