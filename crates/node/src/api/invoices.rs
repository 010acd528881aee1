//! Handlers for invoices.

use std::{sync::Arc, time::Duration};

use sablewire_api::*;
use sablewire_proto::{PaymentHash, invoice::Invoice};
use tokio::{
    task,
    time::{Instant, sleep},
};

use super::{
    Api, ApiResult,
    history::convert_internal_error,
    request::{reject_argument, validate_page_limit},
};
use crate::driver::{Driver, DriverHandle};

/// How long the cancellation of a hold waits for the payer to remove the HTLC.
const CANCELLATION_TIMEOUT: Duration = Duration::from_secs(2);
const CANCELLATION_POLL_INTERVAL: Duration = Duration::from_millis(20);

fn convert_error(driver: &Driver, error: CommandError) -> ApiError {
    ApiError::from(error).add_damage(&driver.switch.list_invoice_damage())
}

impl Api {
    pub(super) async fn create_invoice(&self, request: InvoiceRequest) -> ApiResult<CreatedInvoice> {
        let batch = InvoiceBatchRequest { requests: vec![request], omit_text: false };
        Ok(self.enqueue_invoices(batch).await?.await?.remove(0))
    }

    /// Queues the batch for the driver, and returns the future of its result. It creates all invoices or none.
    pub(super) async fn enqueue_invoices(
        &self,
        batch: InvoiceBatchRequest,
    ) -> ApiResult<impl Future<Output = ApiResult<Vec<CreatedInvoice>>> + use<>> {
        let InvoiceBatchRequest { requests, omit_text } = batch;
        let request_count = requests.len();
        if request_count > MAX_INVOICE_BATCH_COUNT {
            return Err(reject_argument(format!(
                "{request_count} requests exceed the limit of {MAX_INVOICE_BATCH_COUNT}"
            )));
        }
        let call = self.driver.enqueue_call(move |driver| {
            let has_hold_duration = |request: &InvoiceRequest| request.hold.is_some_and(|hold| hold.duration_ms > 0);
            if !driver.switch.is_tick_length_known() && requests.iter().any(has_hold_duration) {
                let message = "hold.duration_ms cannot be checked before the node has first reached the ledger";
                return Err(ApiError::new(ErrorCode::Unavailable, message));
            }
            match driver.switch.create_invoices(requests).map_err(|(index, error)| (index, ApiError::from(error))) {
                Ok(views) => Ok(views),
                Err((_, error)) if request_count == 1 => Err(error),
                Err((index, error)) => Err(ApiError::new(error.code, format!("requests[{index}]: {error}"))),
            }
        });
        let (reply, keyring, network_id) = (call.await, Arc::clone(&self.keyring), self.network_id);
        let encode_invoice = move |InvoiceView { invoice: fields, .. }| {
            let text = if omit_text { Ok(String::new()) } else { fields.encode(&*keyring, &network_id) };
            Ok(CreatedInvoice { text: text.map_err(reject_argument)?, fields })
        };
        Ok(async move { DriverHandle::receive_reply(reply).await??.into_iter().map(encode_invoice).collect() })
    }

    pub(super) fn decode_invoice(&self, text: &str) -> ApiResult<Invoice> {
        Invoice::decode(text, &*self.keyring, &self.network_id).map_err(reject_argument)
    }

    pub(super) async fn get_invoice(&self, payment_hash: PaymentHash) -> ApiResult<InvoiceView> {
        let call = self.driver.call(move |driver| {
            driver.switch.find_invoice(&payment_hash).ok_or_else(|| {
                convert_error(driver, CommandError::NotFound(format!("no invoice has payment_hash {payment_hash}")))
            })
        });
        let mut invoice = call.await?;
        self.add_text(&mut invoice)?;
        Ok(invoice)
    }

    /// Signatures are deterministic, so this is the text of the invoice's creation.
    fn add_text(&self, view: &mut InvoiceView) -> ApiResult<()> {
        view.text = Some(view.invoice.encode(&*self.keyring, &self.network_id).map_err(convert_internal_error)?);
        Ok(())
    }

    pub(super) async fn list_invoices_by_label(&self, label: String) -> ApiResult<Page<InvoiceView>> {
        let call = self
            .driver
            .call(move |driver| Ok((driver.switch.find_invoice_by_label(&label), driver.switch.list_invoice_damage())));
        let (mut invoice, warnings) = call.await?;
        invoice.iter_mut().try_for_each(|invoice| self.add_text(invoice))?;
        Ok(Page { items: Vec::from_iter(invoice), next_index: None, warnings })
    }

    pub(super) async fn list_invoices(&self, query: ListQuery<InvoiceStatus>) -> ApiResult<Page<InvoiceView>> {
        validate_page_limit(query.limit)?;
        let mut page = self.scan_driver(move |driver| Ok(driver.switch.query_invoices(&query))).await?;
        for invoice in page.items.iter_mut().filter(|invoice| invoice.resolved_at_ms.is_none()) {
            self.add_text(invoice)?;
            // The driver may share this thread.
            task::consume_budget().await;
        }
        Ok(page)
    }

    async fn authorize_invoice_change(&self, payment_hash: PaymentHash) -> ApiResult<()> {
        let Err(error) = self.require_confirmed_tokens() else { return Ok(()) };
        self.get_invoice(payment_hash).await.and(Err(error))
    }

    pub(super) async fn settle_invoice(
        &self,
        payment_hash: PaymentHash,
        request: SettleInvoiceRequest,
    ) -> ApiResult<InvoiceView> {
        self.authorize_invoice_change(payment_hash).await?;
        let call = self.driver.call(move |driver| {
            driver.switch.settle_invoice(&payment_hash, request.preimage).map_err(|error| convert_error(driver, error))
        });
        let mut invoice = call.await?;
        self.add_text(&mut invoice)?;
        Ok(invoice)
    }

    pub(super) async fn cancel_invoice(&self, payment_hash: PaymentHash) -> ApiResult<InvoiceView> {
        self.authorize_invoice_change(payment_hash).await?;
        let deadline = Instant::now() + CANCELLATION_TIMEOUT;
        let cancel = move |driver: &mut Driver| {
            driver.switch.cancel_invoice(&payment_hash).map_err(|error| convert_error(driver, error))
        };
        // Each repeat also fails if the outgoing leg of a swap or a registration has fulfilled the invoice meanwhile.
        let mut invoice: Option<InvoiceView> = None;
        let mut invoice = loop {
            let result = match self.driver.call(cancel).await {
                Ok(view) if view.status != InvoiceStatus::Cancelled => Ok(invoice.insert(view).clone()),
                // A node that has just started has no lease yet.
                Err(error) if error.code == ErrorCode::Unavailable => invoice.clone().ok_or(error),
                result => break result,
            };
            if Instant::now() >= deadline {
                break result;
            }
            sleep(CANCELLATION_POLL_INTERVAL).await;
        }?;
        self.add_text(&mut invoice)?;
        Ok(invoice)
    }
}
