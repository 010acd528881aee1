//! Sends one row and obtains its result, through any fault of its sender.

use std::time::Duration;

use sablewire_api::{ErrorCode, InvoiceSource, PaymentRequest, PaymentView, SEND_QUEUE_FULL};
use sablewire_audit::PaymentResult;
use sablewire_client::ClientError;
use sablewire_proto::{invoice::Invoice, onion::FailureCode};

use super::{LoadGenerator, RowRecord, invoices::RECEIVER_DOWN_REASON};
use crate::run::clock::ScenarioClock;

pub(super) const SENDER_DOWN_REASON: &str = "sender_down";
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

enum RowError {
    /// The sender has certainly not started the payment.
    NotStarted(String),
    /// The first request got 409, as it does for an invoice from before the sender's recovery. It has the `failure_reason`.
    Conflict(String),
    /// The sender may have started the payment, and then lost its disk.
    HistoryLost,
}

impl LoadGenerator {
    pub(super) async fn play_row(&self, position: usize, clock: ScenarioClock) -> RowRecord {
        let payment = self.get_payment(position);
        let mut payment_hash = None;
        let outcome = async {
            for (node, reason) in [(payment.sender, SENDER_DOWN_REASON), (payment.receiver, RECEIVER_DOWN_REASON)] {
                if self.network.get_node(node).get_availability().is_down {
                    return Err(RowError::NotStarted(reason.to_owned()));
                }
            }
            let invoice = self.obtain_invoice(position).await.map_err(RowError::NotStarted)?;
            payment_hash = Some(invoice.payment_hash);
            match self.pay_invoice(position, invoice).await {
                Err(RowError::Conflict(_)) => {
                    let invoice = self.obtain_invoice(position).await.map_err(RowError::NotStarted)?;
                    payment_hash = Some(invoice.payment_hash);
                    self.pay_invoice(position, invoice).await
                }
                result => result,
            }
        }
        .await;
        let latency_ms = clock.get_time_ms() - payment.time_ms;
        let result = match outcome {
            Ok(view) => PaymentResult::from_view(&view, latency_ms),
            Err(RowError::NotStarted(reason) | RowError::Conflict(reason)) => {
                PaymentResult::not_started(&reason, latency_ms)
            }
            Err(RowError::HistoryLost) => PaymentResult::unknown(),
        };
        RowRecord { row_index: self.workload.get_row_index(position), result, payment_hash }
    }

    /// Repeats the request under its idempotency key for as long as the sender has the disk that would hold the key.
    async fn pay_invoice(&self, position: usize, invoice: Invoice) -> Result<PaymentView, RowError> {
        let (payment, row_index) = (self.get_payment(position), self.workload.get_row_index(position));
        let sender = self.network.get_node(payment.sender);
        let disk_generation = sender.get_availability().disk_generation;
        let mut may_have_started = false;
        loop {
            let pipeline = self.get_sender(position).get_pipeline().await;
            // The check follows the connection, so the connection cannot lead to a process with a later disk.
            if sender.get_availability().disk_generation != disk_generation {
                return Err(match may_have_started {
                    true => RowError::HistoryLost,
                    false => RowError::NotStarted(SENDER_DOWN_REASON.to_owned()),
                });
            }
            let send_request = async {
                let options = payment.build_payment_options(row_index, &self.network.node_ids);
                pipeline?.pay(PaymentRequest { invoice: InvoiceSource::Fields(invoice.clone()), options }).await
            };
            match send_request.await {
                Ok(view) => return Ok(view),
                Err(error) if error.may_have_executed() => may_have_started = true,
                Err(ClientError::Api(error)) if !may_have_started && error.message == SEND_QUEUE_FULL => {
                    return Err(RowError::NotStarted(FailureCode::NodeOverloaded.as_str().to_owned()));
                }
                // A sender that knows the key returns the payment, so a final refusal also covers earlier requests.
                // Status 503 precedes the look-up of the key.
                Err(ClientError::Api(error))
                    if !may_have_started || !matches!(error.code, ErrorCode::Unavailable | ErrorCode::NotPrimary) =>
                {
                    let is_conflict = !may_have_started && error.code == ErrorCode::Conflict;
                    let reason = format!("payment_refused: {error}");
                    return Err(if is_conflict { RowError::Conflict(reason) } else { RowError::NotStarted(reason) });
                }
                Err(_) if !may_have_started => return Err(RowError::NotStarted(SENDER_DOWN_REASON.to_owned())),
                Err(_) => {}
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
            let _ = sender.availability.subscribe().wait_for(|availability| !availability.is_down).await;
        }
    }
}
