//! Checks a request to pay: its arguments, and whether an earlier request has started that payment.

use sablewire_api::{CommandError, PaymentOptions, validate_idempotency_key};
use sablewire_proto::{LockHash, MAX_AMOUNT, Msat, Timestamp, invoice::Invoice, onion::MAX_HOP_COUNT};
use sablewire_routing::MAX_PART_COUNT;

use super::{MAX_CLOCK_SKEW_MS, OutboundPayments, PaymentRecord, PaymentState, attempt::MAX_ATTEMPT_COUNT};
use crate::accounting::{Key, ResultClass};

const MAX_TIMEOUT_SECONDS: u32 = 86_400;

impl OutboundPayments {
    /// Returns the payment that an equal request has started.
    pub fn find_earlier_payment(
        &self,
        invoice: &Invoice,
        key: Option<&str>,
        now: Timestamp,
    ) -> Result<Option<PaymentRecord>, CommandError> {
        let payment_hash = invoice.payment_hash;
        let same_hash = self
            .history
            .find_newest(Key::Hash(payment_hash), &[ResultClass::Paid])
            .filter(|record| !matches!(record.state, PaymentState::Failed { .. }));
        let conflict = match (key.and_then(|key| self.find_by_key(key)), same_hash) {
            (Some(record), _) if record.is_for_invoice(invoice) => return Ok(Some(record)),
            (Some(record), _) => {
                format!("idempotency_key {:?} belongs to another invoice, receiver or amount", record.idempotency_key)
            }
            (None, Some(record)) if !record.is_for_invoice(invoice) => format!(
                "another invoice with payment_hash {payment_hash} is paid or pending under idempotency_key {:?}",
                record.idempotency_key
            ),
            (None, Some(record)) if key.is_none() => return Ok(Some(record)),
            (None, Some(record)) => {
                format!("the invoice is paid or pending under idempotency_key {:?}", record.idempotency_key)
            }
            (None, None) if self.paid_invoices.contains(&(invoice.expires_at_ms, payment_hash)) => {
                format!("invoice {payment_hash} is already paid")
            }
            (None, None) if self.may_lack_result(invoice, key.is_some(), now) => {
                let cause = self.history.list_damage().next().unwrap_or("results of its age are no longer retained");
                format!("invoice {payment_hash} may have an earlier payment: {cause}")
            }
            (None, None) => return Ok(None),
        };
        Err(CommandError::Conflict(conflict))
    }

    /// Returns whether a payment of `invoice` can be among the dropped or unreadable ones. A failed payment matters only
    /// to a request that `has_key`.
    fn may_lack_result(&self, invoice: &Invoice, has_key: bool, now: Timestamp) -> bool {
        let classes = ResultClass::ALL.into_iter().filter(|class| has_key || *class == ResultClass::Paid);
        classes.flat_map(|class| self.history.get_archive(class).list_gaps()).any(|gap| {
            let may_predate_gap = invoice.created_at_ms <= Timestamp(gap.created_at_ms).add_ms(MAX_CLOCK_SKEW_MS);
            invoice.expires_at_ms.0 <= gap.expires_at_ms && (may_predate_gap || invoice.expires_at_ms <= now)
        })
    }
}

pub(crate) fn validate_request(invoice: &Invoice, options: &PaymentOptions) -> Result<(), String> {
    if !(Msat(1)..=MAX_AMOUNT).contains(&invoice.amount_msat) {
        return Err(format!("amount_msat {} is outside 1 to {MAX_AMOUNT}", invoice.amount_msat));
    }
    LockHash::validate_plain(invoice.payment_hash)?;
    options.idempotency_key.as_deref().map(validate_idempotency_key).transpose()?;
    if let Some(count) = options.max_attempt_count.filter(|count| !(1..=MAX_ATTEMPT_COUNT).contains(count)) {
        return Err(format!("max_attempt_count {count} is outside 1 to {MAX_ATTEMPT_COUNT}"));
    }
    if let Some(count) = options.max_parts.filter(|count| !(1..=MAX_PART_COUNT).contains(&(*count as usize))) {
        return Err(format!("max_parts {count} is outside 1 to {MAX_PART_COUNT}"));
    }
    if let Some(seconds) = options.timeout_seconds.filter(|seconds| !(1..=MAX_TIMEOUT_SECONDS).contains(seconds)) {
        return Err(format!("timeout_seconds {seconds} is outside 1 to {MAX_TIMEOUT_SECONDS}"));
    }
    if let Some((expiry, max_expiry)) = options.expiry_tick.zip(options.max_expiry_tick)
        && expiry > max_expiry
    {
        return Err(format!("expiry_tick {expiry} exceeds max_expiry_tick {max_expiry}"));
    }
    match &options.route {
        Some(route) if route.len() > MAX_HOP_COUNT => {
            Err(format!("route has {} hops, and the limit is {MAX_HOP_COUNT}", route.len()))
        }
        Some(route) if route.last() != Some(&invoice.receiver) => {
            Err(format!("route must end at the receiver {}", invoice.receiver))
        }
        _ => Ok(()),
    }
}
