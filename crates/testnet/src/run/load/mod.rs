//! The open-loop load generator, an ordinary client of the nodes' API.
//!
//! One task starts each row at its time, whatever has happened to earlier rows. The work in flight is therefore bounded
//! only by the scenario's row count.

mod invoices;
mod payment;

use std::{
    collections::VecDeque,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering},
    },
};

use anyhow::Result;
pub use invoices::create_local_invoices;
use invoices::{InvoiceBatch, plan_batches};
use sablewire_audit::PaymentResult;
use sablewire_proto::PaymentHash;
use sablewire_scenario::{Scenario, format_idempotency_key};
use tokio::{task::JoinSet, time::timeout};

use crate::{
    deployment::HostGroup,
    network::{LocalNode, Network, RESPONSE_TIMEOUT},
    run::clock::ScenarioClock,
};

#[derive(Clone, Debug)]
pub struct RowRecord {
    pub row_index: usize,
    pub result: PaymentResult,
    /// Of the invoice that the sender was asked to pay.
    pub payment_hash: Option<PaymentHash>,
}

#[derive(Clone, Copy)]
pub struct LoadProgress {
    pub row_count: usize,
    pub started_count: usize,
    pub finished_count: usize,
    pub settled_count: usize,
}

/// Plays the rows whose sender runs on this host.
pub struct LoadGenerator {
    scenario: Arc<Scenario>,
    network: Arc<Network>,
    hosts: Arc<HostGroup>,
    /// In the order of sending.
    rows: Vec<Row>,
    started_count: AtomicUsize,
    finished_count: AtomicUsize,
    settled_count: AtomicUsize,
}

struct Row {
    row_index: usize,
    record: OnceLock<RowRecord>,
}

/// The invoice batches in the order in which they are requested.
pub struct InvoiceSchedule(VecDeque<Arc<InvoiceBatch>>);

impl LoadGenerator {
    pub fn new(scenario: Arc<Scenario>, network: Arc<Network>, hosts: Arc<HostGroup>) -> Arc<Self> {
        let rows = (scenario.list_rows_by_time().into_iter())
            .filter(|&row_index| network.get_node(scenario.payments[row_index].sender).local.is_some())
            .map(|row_index| Row { row_index, record: OnceLock::new() })
            .collect();
        let [started_count, finished_count, settled_count] = Default::default();
        Arc::new(Self { scenario, network, hosts, rows, started_count, finished_count, settled_count })
    }

    /// Does the work that is due before time 0: connects to the senders and creates the first invoices.
    pub async fn prepare_rows(self: &Arc<Self>) -> Result<InvoiceSchedule> {
        let mut is_sender = vec![false; self.network.nodes.len()];
        for row in &self.rows {
            is_sender[self.scenario.payments[row.row_index].sender as usize] = true;
        }
        let connect_sender = |node: Arc<LocalNode>| {
            let is_sender = is_sender[node.index as usize];
            async move { if is_sender { Ok(node.get_pipeline().await.map(drop)?) } else { Ok(()) } }
        };
        self.network.query_local_nodes("Connecting wallets", connect_sender).await?;
        let batches = plan_batches(&self.scenario, self.rows.iter().map(|row| row.row_index));
        let first_batches = batches.iter().take_while(|batch| batch.request_time_ms == 0);
        let tasks: JoinSet<_> = first_batches.map(|batch| Arc::clone(self).prefetch_batch(Arc::clone(batch))).collect();
        timeout(RESPONSE_TIMEOUT, tasks.join_all()).await?;
        Ok(InvoiceSchedule(batches.into()))
    }

    /// Returns once the last row has started.
    pub async fn start_rows(self: Arc<Self>, InvoiceSchedule(mut batches): InvoiceSchedule, clock: ScenarioClock) {
        // The requested invoices of each receiver, as a batch and an index into it.
        let mut invoice_queues = vec![VecDeque::new(); self.network.nodes.len()];
        for (send_index, row) in self.rows.iter().enumerate() {
            let payment = &self.scenario.payments[row.row_index];
            while batches.front().is_some_and(|batch| batch.request_time_ms <= payment.time_ms)
                && let Some(batch) = batches.pop_front()
            {
                clock.sleep_until(batch.request_time_ms).await;
                let entries = (0..batch.row_indices.len()).map(|invoice_index| (Arc::clone(&batch), invoice_index));
                invoice_queues[batch.receiver as usize].extend(entries);
                tokio::spawn(Arc::clone(&self).prefetch_batch(batch));
            }
            let (batch, invoice_index) =
                invoice_queues[payment.receiver as usize].pop_front().expect("a batch is requested before its rows");
            clock.sleep_until(payment.time_ms).await;
            self.started_count.fetch_add(1, Ordering::Relaxed);
            let generator = Arc::clone(&self);
            tokio::spawn(async move {
                let record = generator.play_row(batch, invoice_index, clock).await;
                generator.settled_count.fetch_add(usize::from(record.result.is_settled()), Ordering::Relaxed);
                generator.rows[send_index].record.set(record).expect("each row is played once");
                generator.finished_count.fetch_add(1, Ordering::Release);
            });
        }
    }

    pub fn get_progress(&self) -> LoadProgress {
        LoadProgress {
            row_count: self.rows.len(),
            finished_count: self.finished_count.load(Ordering::Acquire),
            started_count: self.started_count.load(Ordering::Relaxed),
            settled_count: self.settled_count.load(Ordering::Relaxed),
        }
    }

    /// Returns every row's record. For a row that has not finished, it asks the sender for the current state.
    pub async fn collect_records(&self) -> Result<Vec<RowRecord>> {
        let mut records = Vec::with_capacity(self.rows.len());
        for &Row { row_index, ref record } in &self.rows {
            if let Some(record) = record.get() {
                records.push(record.clone());
                continue;
            }
            let key = format_idempotency_key(row_index);
            let view = timeout(RESPONSE_TIMEOUT, self.get_sender(row_index).client.find_payment(&key)).await??;
            let result = view.as_ref().map_or_else(PaymentResult::unknown, |view| {
                PaymentResult::from_view(view, view.resolved_at_ms.map_or(0, |time| time.ms_since(view.created_at_ms)))
            });
            records.push(RowRecord { row_index, result, payment_hash: view.map(|view| view.payment_hash) });
        }
        Ok(records)
    }

    fn get_sender(&self, row_index: usize) -> &LocalNode {
        let sender = self.network.get_node(self.scenario.payments[row_index].sender);
        sender.local.as_ref().expect("the generator plays only rows with a local sender")
    }
}
