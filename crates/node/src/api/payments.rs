//! Handlers for payments.

use sablewire_api::*;
use sablewire_proto::invoice::Invoice;
use schemars::JsonSchema;
use serde::Deserialize;
use tokio::sync::oneshot;

use super::{
    Api, ApiResult,
    openapi::Operation,
    request::{Body, Call, Input, Query, parse_json, reject_argument, validate_page_limit},
};
use crate::driver::{Driver, DriverHandle};

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct WaitQuery {
    /// Waits for the result. The default is true for a `POST`, and false for a `GET`.
    wait: Option<bool>,
}

/// Whether a request waits for its payment's result. A refusal is left to the handler, so that it follows the body:
/// closing a connection with unread input would reset it.
pub struct Wait(pub ApiResult<bool>);

impl Input for Wait {
    const HAS_QUERY: bool = true;

    async fn extract(call: &mut Call) -> ApiResult<Self> {
        let Query(WaitQuery { wait }) = Query::extract(call).await?;
        let wait = wait.unwrap_or(call.request.method() == hyper::Method::POST);
        Ok(Self(if wait { call.require_wait_permit().map(|()| true) } else { Ok(false) }))
    }

    fn describe(operation: &mut Operation) {
        Query::<WaitQuery>::describe(operation);
    }
}

/// serde loses the names of flattened and untagged fields, so an error is looked for among those first.
fn find_invalid_option(body: &[u8], destination_field: &str) -> Option<ApiError> {
    let mut fields: serde_json::Map<_, _> = serde_json::from_slice(body).ok()?;
    if let serde_json::Value::Object(invoice) = fields.remove(destination_field)?
        && let Err(error) = serde_path_to_error::deserialize::<_, Invoice>(invoice)
    {
        return Some(reject_argument(format!("{destination_field}: {error}")));
    }
    serde_path_to_error::deserialize::<_, PaymentOptions>(fields).err().map(reject_argument)
}

impl Input for PaymentRequest {
    async fn extract(call: &mut Call) -> ApiResult<Self> {
        let body = call.read_body().await?;
        parse_json(&body).map_err(|error| find_invalid_option(&body, "invoice").unwrap_or(error))
    }

    fn describe(operation: &mut Operation) {
        Body::<Self>::describe(operation);
    }
}

impl Input for KeysendRequest {
    async fn extract(call: &mut Call) -> ApiResult<Self> {
        let body = call.read_body().await?;
        parse_json(&body).map_err(|error| find_invalid_option(&body, "receiver").unwrap_or(error))
    }

    fn describe(operation: &mut Operation) {
        Body::<Self>::describe(operation);
    }
}

impl Api {
    pub(super) async fn send_keysend(&self, request: KeysendRequest, wait: bool) -> ApiResult<PaymentView> {
        self.require_confirmed_tokens()?;
        let reply = self
            .watch_payment(wait, move |driver| Ok(driver.switch.send_keysend(request.receiver, request.options)?));
        DriverHandle::receive_reply(reply.await).await?
    }

    pub(super) async fn send_payment(&self, request: PaymentRequest, wait: bool) -> ApiResult<PaymentView> {
        self.enqueue_payment(request, wait).await?.await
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
        self.require_confirmed_tokens()?;
        let reply = self.watch_payment(wait, |driver| Ok(driver.switch.send_payment(invoice, request.options)?)).await;
        Ok(async move { DriverHandle::receive_reply(reply).await? })
    }

    pub(super) async fn get_payment(&self, idempotency_key: String, wait: bool) -> ApiResult<PaymentView> {
        let reply = self.watch_payment(wait, move |driver| {
            driver.switch.find_payment(&idempotency_key).ok_or_else(|| {
                let message = format!("no payment has idempotency_key {idempotency_key:?}");
                ApiError::new(ErrorCode::NotFound, message).add_damage(&driver.switch.list_payment_damage())
            })
        });
        DriverHandle::receive_reply(reply.await).await?
    }

    pub(super) async fn watch_payment(
        &self,
        wait: bool,
        find_payment: impl FnOnce(&mut Driver) -> ApiResult<PaymentView> + Send + 'static,
    ) -> oneshot::Receiver<ApiResult<PaymentView>> {
        let (sender, receiver) = oneshot::channel();
        let call = move |driver: &mut Driver| {
            let result = find_payment(driver);
            driver.report_payment(result, wait, sender);
        };
        let _ = self.driver.calls.send(Box::new(call)).await;
        receiver
    }

    pub(super) async fn list_payments(&self, query: ListQuery<PaymentStatus>) -> ApiResult<Page<PaymentView>> {
        validate_page_limit(query.limit)?;
        self.scan_driver(move |driver| Ok(driver.switch.query_payments(&query))).await
    }
}
