//! Validates requests for invoices, and creates each at most once for its label.

use rand::Rng;
use sablewire_api::{CommandError, Hold, HoldAction, InvoiceRequest, InvoiceView, MAX_LABEL_BYTES};
use sablewire_proto::{
    LockHash, MAX_AMOUNT, MAX_HOLD_TICKS, Msat, PaymentSecret, Preimage,
    invoice::{InvoiceError, InvoiceTerms, LockRequest, MAX_DESCRIPTION_BYTES},
    lock::LockKind,
    onion::FailureCode,
};

use super::{InvoiceExtension, InvoiceRecord, InvoiceRegistry, InvoiceState, schedule_expiry};
use crate::{
    accounting::{Key, ResultClass},
    runtime::Context,
};

const DEFAULT_EXPIRY_MS: u64 = 3_600_000;
/// How long the sender of a keysend can retry.
const KEYSEND_EXPIRY_MS: u64 = 600_000;
/// Sets the default of `min_claim_window_ms`.
const MSAT_PER_CLAIM_WINDOW_SECOND: u64 = 100_000_000;

impl InvoiceRegistry {
    pub fn find_by_label(&self, label: &str) -> Option<InvoiceRecord> {
        self.history.find_newest(Key::Idempotency(label), &ResultClass::ALL)
    }

    /// Creates all invoices or none. The error has the index of the first refused request. `tick_ms` is `None` until
    /// the ledger has answered.
    pub fn create_invoices(
        &mut self,
        context: &mut Context,
        requests: Vec<InvoiceRequest>,
        tick_ms: Option<u64>,
    ) -> Result<Vec<InvoiceView>, (usize, CommandError)> {
        let mut earlier_records = Vec::with_capacity(requests.len());
        for (index, request) in requests.iter().enumerate() {
            validate_request(request, tick_ms).map_err(|message| (index, CommandError::InvalidArgument(message)))?;
            let result = self.find_earlier_invoice(context, request, &requests[..index]);
            earlier_records.push(result.map_err(|message| (index, CommandError::Conflict(message)))?);
        }
        let limit = context.config.history_limit;
        if (self.open_count - self.expired_indices.len()) / 2 > limit && earlier_records.iter().any(Option::is_none) {
            let message = format!("open invoices exceed twice the history_limit of {limit}");
            return Err((0, CommandError::Unavailable(message)));
        }
        let views = requests.into_iter().zip(earlier_records).map(|(request, earlier_record)| match earlier_record {
            Some(record) => record.to_view(),
            None => {
                let preimage = Preimage(context.rng.random());
                self.insert_invoice(context, request, preimage, None).to_view()
            }
        });
        Ok(views.collect())
    }

    /// Returns the invoice that an equal request with the same label has created. The error describes a conflict, which
    /// may be with one of the `preceding` requests of the batch.
    fn find_earlier_invoice(
        &self,
        context: &Context,
        request: &InvoiceRequest,
        preceding: &[InvoiceRequest],
    ) -> Result<Option<InvoiceRecord>, String> {
        let describe_hiding_damage = || {
            let mut gaps = self.history.get_archive(ResultClass::Paid).list_gaps();
            self.history
                .list_damage()
                .next()
                .filter(|_| gaps.any(|gap| gap.expires_at_ms > context.clock.wall_time().0))
        };
        if let Some(label) = &request.label {
            if preceding.iter().any(|other| other.label == request.label) {
                return Err(format!("label {label:?} occurs twice in the batch"));
            }
            if let Some(record) = self.find_by_label(label) {
                return match find_differing_field(request, &record) {
                    Some(field) => Err(format!("an invoice with label {label:?} exists, and has another {field}")),
                    None => Ok(Some(record)),
                };
            }
            if let Some(damage) = describe_hiding_damage() {
                return Err(format!("an invoice with label {label:?} may exist: {damage}"));
            }
        }
        if let Some(hash) = request.payment_hash {
            if self.history.find_by_hash(&hash).is_some()
                || preceding.iter().any(|other| other.payment_hash == Some(hash))
            {
                return Err(format!("an invoice with payment_hash {hash} exists"));
            }
            if let Some(damage) = describe_hiding_damage() {
                return Err(format!("an invoice with payment_hash {hash} may exist: {damage}"));
            }
        }
        Ok(None)
    }

    /// Keysends that fail leave at least half of the limit on open invoices to the application.
    pub fn insert_keysend_invoice(
        &mut self,
        context: &mut Context,
        amount_msat: Msat,
        preimage: Preimage,
        payment_secret: PaymentSecret,
    ) -> Result<InvoiceRecord, FailureCode> {
        if !(context.config.min_keysend_msat.max(Msat(1))..=MAX_AMOUNT).contains(&amount_msat)
            || self.open_count >= context.config.history_limit
        {
            return Err(FailureCode::PaymentRejected);
        }
        let request = InvoiceRequest { amount_msat, expiry_ms: Some(KEYSEND_EXPIRY_MS), ..InvoiceRequest::default() };
        Ok(self.insert_invoice(context, request, preimage, Some(payment_secret)).clone())
    }

    /// `own_preimage` is unused if `request` has a hash. Only a keysend has a `given_secret`.
    fn insert_invoice(
        &mut self,
        context: &mut Context,
        request: InvoiceRequest,
        own_preimage: Preimage,
        given_secret: Option<PaymentSecret>,
    ) -> &InvoiceRecord {
        let (hold, lock_request, now) = (get_hold(&request), get_lock_request(&request), context.clock.wall_time());
        let payment_hash = request.payment_hash.unwrap_or_else(|| own_preimage.compute_hash());
        let record = InvoiceRecord {
            index: self.history.next_index(),
            invoice: InvoiceTerms {
                receiver: context.node_id,
                payment_hash,
                payment_secret: given_secret.unwrap_or_else(|| context.keyring.derive_payment_secret(&payment_hash)),
                amount_msat: request.amount_msat,
                created_at_ms: now,
                expires_at_ms: now.add_ms(request.expiry_ms.unwrap_or(DEFAULT_EXPIRY_MS)),
                hold_ms: hold.duration_ms,
                description: request.description,
            },
            lock_terms: lock_request.into(),
            preimage: request.payment_hash.is_none().then_some(own_preimage),
            hold_action: hold.action,
            state: InvoiceState::Open,
            is_provisional: false,
            accepted_at: None,
            resolved_at: None,
            deadline: None,
            parts: None,
            extension: InvoiceExtension {
                label: request.label.map(Box::from),
                is_keysend: given_secret.is_some(),
                ..InvoiceExtension::default()
            },
        };
        let index = record.index;
        schedule_expiry(context, &record);
        self.open_count += 1;
        self.history.insert(record);
        self.history.get(index).expect("the record was just inserted")
    }
}

pub(crate) fn compute_default_claim_window_ms(amount: Msat) -> u32 {
    (amount.0 / MSAT_PER_CLAIM_WINDOW_SECOND * 1000).try_into().unwrap_or(u32::MAX)
}

fn get_hold(request: &InvoiceRequest) -> Hold {
    let action = if request.payment_hash.is_some() { HoldAction::Wait } else { HoldAction::Settle };
    request.hold.unwrap_or(Hold { duration_ms: 0, action })
}

fn get_lock_request(request: &InvoiceRequest) -> LockRequest {
    if request.payment_hash.is_some() {
        return LockKind::Plain.into();
    }
    let default_window_ms = compute_default_claim_window_ms(request.amount_msat);
    // An application that decides the hold has until the expiry.
    let min_claim_window_ms = (get_hold(request).action != HoldAction::Wait)
        .then(|| request.min_claim_window_ms.unwrap_or(default_window_ms));
    LockRequest { kind: LockKind::Attempt, min_claim_window_ms }
}

/// Ignores `expiry_ms`, which a repeated request may have computed from a fixed time.
fn find_differing_field(request: &InvoiceRequest, record: &InvoiceRecord) -> Option<&'static str> {
    let terms = &record.invoice;
    let comparisons = [
        ("amount_msat", request.amount_msat == terms.amount_msat),
        ("description", request.description == terms.description),
        ("payment_hash", request.payment_hash == record.preimage.is_none().then_some(terms.payment_hash)),
        ("hold", get_hold(request) == Hold { duration_ms: terms.hold_ms, action: record.hold_action }),
        ("min_claim_window_ms", get_lock_request(request) == record.lock_terms.get_request()),
    ];
    comparisons.into_iter().find_map(|(field, is_equal)| (!is_equal).then_some(field))
}

fn validate_request(request: &InvoiceRequest, tick_ms: Option<u64>) -> Result<(), String> {
    let InvoiceRequest { amount_msat, ref description, hold, payment_hash, .. } = *request;
    if amount_msat > MAX_AMOUNT {
        return Err(format!("amount_msat {amount_msat} is outside 1 to {MAX_AMOUNT}"));
    }
    // The incoming leg of a swap must not be accepted for less than the outgoing one.
    if amount_msat == Msat::ZERO && payment_hash.is_some() {
        return Err("an invoice with payment_hash needs amount_msat".into());
    }
    if let Some(length) =
        request.label.as_ref().map(String::len).filter(|length| !(1..=MAX_LABEL_BYTES).contains(length))
    {
        return Err(format!("label length {length} is outside 1 to {MAX_LABEL_BYTES} bytes"));
    }
    if description.len() > MAX_DESCRIPTION_BYTES {
        return Err(InvoiceError::DescriptionTooLong(description.len()).to_string());
    }
    if let Some((Hold { duration_ms, .. }, tick_ms)) = hold.zip(tick_ms)
        && let limit_ms = MAX_HOLD_TICKS.saturating_mul(tick_ms)
        && duration_ms > limit_ms
    {
        return Err(format!(
            "hold.duration_ms {duration_ms} exceeds {limit_ms}, the longest hold that an HTLC's expiry can cover"
        ));
    }
    let awaits_application = hold.map_or(payment_hash.is_some(), |hold| hold.action == HoldAction::Wait);
    if let Some(window_ms) = request.min_claim_window_ms.filter(|_| awaits_application || payment_hash.is_some()) {
        return Err(format!(
            "min_claim_window_ms {window_ms} needs an invoice without payment_hash and hold.action wait"
        ));
    }
    match payment_hash {
        Some(_) if hold.is_some_and(|hold| hold.action == HoldAction::Settle) => {
            Err("hold.action settle needs the preimage; omit payment_hash".into())
        }
        Some(payment_hash) => LockHash::validate_plain(payment_hash),
        None => Ok(()),
    }
}
