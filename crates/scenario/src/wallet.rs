//! The requests that the receiver's and the sender's wallet make for a row.

use sablewire_api::{Hold, HoldAction, InvoiceRequest, PaymentOptions};
use sablewire_proto::{MAX_AMOUNT, MAX_HOLD_TICKS, NodeId};

use crate::{Outcome, Payment, PaymentClass};

/// How long after its row's `time_ms` an invoice stays payable, even if it was created before time 0.
const INVOICE_VALIDITY_MS: u64 = 3_600_000;
const IDEMPOTENCY_KEY_PREFIX: &str = "row-";

pub fn format_idempotency_key(row_index: usize) -> String {
    format!("{IDEMPOTENCY_KEY_PREFIX}{row_index}")
}

/// Returns the `row_index` of a key from [`format_idempotency_key`].
pub fn parse_idempotency_key(key: &str) -> Option<usize> {
    key.strip_prefix(IDEMPOTENCY_KEY_PREFIX)?.parse().ok()
}

impl Payment {
    /// The wallet's default is to endorse everything but swaps.
    pub fn is_endorsed(&self) -> bool {
        self.endorsed.unwrap_or(self.class != PaymentClass::Swap)
    }

    /// A hold that outlasts every expiry becomes a timeout.
    pub fn build_invoice_request(&self, tick_ms: u64) -> InvoiceRequest {
        let duration_ms = self.hold_ms.min(MAX_HOLD_TICKS * tick_ms);
        let action = match self.outcome {
            _ if duration_ms < self.hold_ms => HoldAction::Wait,
            Outcome::Settle => HoldAction::Settle,
            Outcome::Fail => HoldAction::Fail,
            Outcome::Timeout => HoldAction::Wait,
        };
        let is_held = self.hold_ms > 0 || action != HoldAction::Settle;
        InvoiceRequest {
            amount_msat: self.amount_msat,
            expiry_ms: Some(self.time_ms + INVOICE_VALIDITY_MS),
            hold: is_held.then_some(Hold { duration_ms, action }),
            ..InvoiceRequest::default()
        }
    }

    /// `node_ids` is [`crate::NetworkPlan::node_ids`].
    pub fn build_payment_options(&self, row_index: usize, node_ids: &[NodeId]) -> PaymentOptions {
        PaymentOptions {
            idempotency_key: Some(format_idempotency_key(row_index)),
            fee_limit_msat: Some(MAX_AMOUNT),
            endorsed: Some(self.is_endorsed()),
            expiry_tick: self.expiry_tick,
            route: self.route.as_ref().map(|route| route.iter().map(|&node| node_ids[node as usize]).collect()),
            ..PaymentOptions::default()
        }
    }
}
