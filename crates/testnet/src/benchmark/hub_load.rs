//! The closed-loop load of the hub benchmark, sent through the peers' public API.

use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
};

use anyhow::Result;
use sablewire_client::{
    Pipeline,
    types::{InvoiceBatchRequest, InvoiceRequest, InvoiceSource, PaymentOptions, PaymentRequest, PaymentStatus},
};
use sablewire_proto::{Msat, NodeId};
use tokio::task::JoinSet;

const INVOICE_BATCH_COUNT: usize = 256;

#[derive(Default)]
pub struct LoadState {
    pub is_stopping: AtomicBool,
    pub settled_count: AtomicU64,
    pub failed_count: AtomicU64,
    pub success_fee_msat: AtomicU64,
}

pub struct PaymentStream {
    pub sender: Pipeline,
    pub receiver: Pipeline,
    pub route: Vec<NodeId>,
    pub amount_msat: Msat,
    pub in_flight_limit: usize,
}

impl PaymentStream {
    /// Keeps `in_flight_limit` payments in flight until `state.is_stopping`, and returns when all have finished.
    pub async fn send_payments(self, state: Arc<LoadState>) -> Result<()> {
        let request_invoices = || {
            let (receiver, request) =
                (self.receiver.clone(), InvoiceRequest { amount_msat: self.amount_msat, ..Default::default() });
            let batch = InvoiceBatchRequest { requests: vec![request; INVOICE_BATCH_COUNT], omit_text: true };
            tokio::spawn(async move { receiver.create_invoices(batch).await })
        };
        let (mut payments, mut next_invoices) = (JoinSet::<Result<()>>::new(), request_invoices());
        while !state.is_stopping.load(Relaxed) {
            let invoices = std::mem::replace(&mut next_invoices, request_invoices()).await??;
            for invoice in invoices {
                if payments.len() == self.in_flight_limit {
                    payments.join_next().await.transpose()?.transpose()?;
                }
                let options = PaymentOptions { route: Some(self.route.clone()), ..PaymentOptions::default() };
                let request = PaymentRequest { invoice: InvoiceSource::Fields(invoice.fields), options };
                payments.spawn(send_payment(self.sender.clone(), request, Arc::clone(&state)));
            }
        }
        payments.join_all().await.into_iter().collect()
    }
}

async fn send_payment(sender: Pipeline, request: PaymentRequest, state: Arc<LoadState>) -> Result<()> {
    let payment = sender.pay(request).await?;
    let counter = if payment.status == PaymentStatus::Settled { &state.settled_count } else { &state.failed_count };
    counter.fetch_add(1, Relaxed);
    state.success_fee_msat.fetch_add(payment.success_fee_msat.0, Relaxed);
    Ok(())
}
