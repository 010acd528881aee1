//! Handlers for payments.

use sablewire_api::*;
use serde::Deserialize;
use tokio::sync::oneshot;

use super::{
    Api, ApiResult,
    request::{parse_json, reject_argument, validate_page_limit},
    response::collect_page,
};
use crate::driver::{Driver, DriverHandle};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WaitQuery {
    wait: Option<bool>,
}

enum PaymentReply {
    Current(Box<PaymentView>),
    Awaited(oneshot::Receiver<PaymentView>),
}

impl PaymentReply {
    fn new(driver: &mut Driver, payment: PaymentView, wait: bool) -> Self {
        let receiver = if wait { driver.watch_payment(&payment) } else { None };
        receiver.map_or_else(|| Self::Current(Box::new(payment)), Self::Awaited)
    }

    async fn into_payment(self) -> ApiResult<PaymentView> {
        match self {
            Self::Current(payment) => Ok(*payment),
            Self::Awaited(receiver) => DriverHandle::receive_reply(receiver).await,
        }
    }
}

/// serde loses the names of flattened fields, so an error is looked for among the options first.
fn find_invalid_option(body: &[u8]) -> Option<ApiError> {
    let mut fields: serde_json::Map<_, _> = serde_json::from_slice(body).ok()?;
    fields.remove("invoice")?;
    serde_path_to_error::deserialize::<_, PaymentOptions>(fields).err().map(reject_argument)
}

/// `damage` describes the unreadable files that may hold the item.
pub(super) fn build_not_found_error(message: String, damage: Vec<String>) -> ApiError {
    let suffix = damage.first().map(|damage| format!(", but results are missing: {damage}"));
    ApiError::new(ErrorCode::NotFound, message + &suffix.unwrap_or_default())
}

impl Api {
    pub(super) async fn send_payment(&self, body: &[u8], query: WaitQuery) -> ApiResult<PaymentView> {
        let request = parse_json(body).map_err(|error| find_invalid_option(body).unwrap_or(error))?;
        self.enqueue_payment(request, query.wait.unwrap_or(true)).await?.await
    }

    /// Queues the payment for the driver, and returns the future of its result.
    pub(super) async fn enqueue_payment(
        &self,
        request: PaymentRequest,
        wait: bool,
    ) -> ApiResult<impl Future<Output = ApiResult<PaymentView>> + use<>> {
        let invoice = match request.invoice {
            InvoiceSource::Text(text) => self.decode_invoice(&text)?,
            InvoiceSource::Fields(invoice) => invoice,
        };
        let call = self.driver.enqueue_call(move |driver| {
            let result = driver.switch.send_payment(invoice, request.options);
            result.map(|payment| PaymentReply::new(driver, payment, wait))
        });
        let reply = call.await;
        Ok(async move { DriverHandle::receive_reply(reply).await??.into_payment().await })
    }

    pub(super) async fn get_payment(&self, idempotency_key: String, query: WaitQuery) -> ApiResult<PaymentView> {
        let call = self.driver.call(move |driver| match driver.switch.find_payment(&idempotency_key) {
            Some(payment) => Ok(PaymentReply::new(driver, payment, query.wait.unwrap_or(false))),
            None => Err(build_not_found_error(
                format!("no payment has idempotency_key {idempotency_key:?}"),
                driver.switch.list_payment_damage(),
            )),
        });
        call.await?.into_payment().await
    }

    pub(super) async fn list_payments(&self, query: PageQuery) -> ApiResult<Page<PaymentView>> {
        validate_page_limit(query.limit)?;
        let call = self.driver.call(move |driver| {
            let page = collect_page(driver.switch.list_payments(query.start_index), query.limit, |view| view.index);
            Ok(Page { warnings: driver.switch.list_payment_damage(), ..page })
        });
        call.await
    }
}
