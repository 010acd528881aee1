//! Sending payments: idempotency, attempts and retries.

use borsh::{BorshDeserialize, BorshSerialize};
use rand::Rng;
use sablewire_admission::Headroom;
use sablewire_proto::{
    MAX_AMOUNT, Msat, NodeId, PaymentHash, Preimage, Scid, Timestamp,
    invoice::Invoice,
    onion::{Failure, FailureCode, HopSecret, MAX_HOP_COUNT, OnionPacket},
    proof::HashLock,
    wire::AddRouting,
};

use crate::{
    Load, Output, Switch,
    api::{CommandError, ForwardError, MAX_IDEMPOTENCY_KEY_BYTES, PaymentOptions, PaymentStatus, PaymentView},
    circuit::FailureCause,
    history::HistoryEntry,
    htlc::{Offer, Source},
    route::{PricedRoute, RouteError},
    send_window::SendWindow,
    timers::Timer,
};

const DEFAULT_ATTEMPT_COUNT: u32 = 8;
const MAX_ATTEMPT_COUNT: u32 = 64;
const DEFAULT_BASE_FEE_LIMIT: Msat = Msat(50_000);
/// A payment that the receiver will hold for longer is not endorsed by default.
const MAX_ENDORSED_HOLD_MS: u64 = 1000;
/// How long a payment waits for the ledger's graph changes.
const GRAPH_TIMEOUT_MS: u64 = 1000;
/// How often a payment from before the start checks whether every channel is confirmed.
const CONFIRMATION_POLL_INTERVAL_MS: u64 = 50;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Payment {
    view: PaymentView,
    invoice_expiry: Timestamp,
    /// `None` once the payment is resolved or its outcome is lost.
    active: Option<Box<ActivePayment>>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct ActivePayment {
    pub invoice: Invoice,
    pub options: PaymentOptions,
    pub excluded_channels: Vec<Scid>,
    has_refreshed_graph: bool,
    last_failure: Option<String>,
    attempt: Option<Attempt>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Attempt {
    /// Each channel with its payee.
    hops: Vec<(Scid, NodeId)>,
    secrets: Vec<HopSecret>,
    success_fee: Msat,
}

#[derive(Default)]
pub(crate) struct PaymentQueue {
    pub pending_count: usize,
    indices_by_key: foldhash::HashMap<String, u64>,
    /// Payments whose next attempt starts in this cycle.
    ready: Vec<u64>,
    /// Payments that wait for a newer graph, or for the channels to be confirmed.
    waiting: Vec<u64>,
    window: SendWindow,
}

/// What follows an attempt, or a try to start one.
enum Step {
    AwaitAttempt,
    Attempt,
    RefreshGraph,
    AwaitConfirmation,
    MarkLost,
    Fail(&'static str),
}

impl HistoryEntry for Payment {
    fn index(&self) -> u64 {
        self.view.index
    }

    fn payment_hash(&self) -> PaymentHash {
        self.view.payment_hash
    }
}

impl PaymentQueue {
    pub fn resume_waiting(&mut self) {
        self.ready.append(&mut self.waiting);
    }
}

impl Switch {
    /// Starts to pay a verified invoice, or returns the payment that an equal request started. If the returned
    /// `resolved_at_ms` is `None`, an [`Output::PaymentResolved`] with the same index follows.
    pub fn send_payment(
        &mut self,
        mut invoice: Invoice,
        mut options: PaymentOptions,
    ) -> Result<PaymentView, CommandError> {
        let payment_hash = invoice.payment_hash;
        if let Some(view) = self.find_earlier_payment(&invoice, options.idempotency_key.as_deref())? {
            return Ok(view.clone());
        }
        validate_request(&invoice, &options).map_err(CommandError::InvalidArgument)?;
        if self.is_draining {
            return Err(CommandError::Unavailable("the node is draining".into()));
        }
        self.evict_payments();
        let index = self.state.payments.next_index();
        let idempotency_key = options.idempotency_key.take().unwrap_or_else(|| format!("{payment_hash}-{index}"));
        let view = PaymentView {
            index,
            idempotency_key: idempotency_key.clone(),
            payment_hash,
            amount_msat: invoice.amount_msat,
            status: PaymentStatus::Pending,
            attempt_count: 0,
            hop_count: 0,
            success_fee_msat: Msat::ZERO,
            upfront_fee_msat: Msat::ZERO,
            preimage: None,
            failure_reason: None,
            created_at_ms: self.now,
            resolved_at_ms: None,
        };
        invoice.description = String::new();
        let invoice_expiry = invoice.expires_at_ms;
        let active = ActivePayment {
            invoice,
            options,
            excluded_channels: Vec::new(),
            has_refreshed_graph: false,
            last_failure: None,
            attempt: None,
        };
        let is_admitted =
            !active.is_windowed() || self.payment_queue.window.admit_payment(self.now, index, active.is_endorsed());
        self.state.payments.insert(Payment { view: view.clone(), invoice_expiry, active: Some(Box::new(active)) });
        self.payment_queue.indices_by_key.insert(idempotency_key, index);
        self.payment_queue.pending_count += 1;
        let step = if is_admitted { Step::Attempt } else { Step::Fail(FailureCode::NodeOverloaded.as_str()) };
        self.advance_payment(index, |_, _| step);
        Ok(view)
    }

    pub fn find_payment(&self, idempotency_key: &str) -> Option<&PaymentView> {
        Some(&self.state.payments.get(*self.payment_queue.indices_by_key.get(idempotency_key)?)?.view)
    }

    /// Returns the newest payment of an invoice.
    pub fn find_payment_by_hash(&self, payment_hash: &PaymentHash) -> Option<&PaymentView> {
        Some(&self.state.payments.find_by_hash(payment_hash)?.view)
    }

    /// Returns the retained payments from `start_index` on, oldest first.
    pub fn list_payments(&self, start_index: u64) -> impl DoubleEndedIterator<Item = &PaymentView> {
        self.state.payments.iter_from(start_index).map(|payment| &payment.view)
    }

    fn find_earlier_payment(&self, invoice: &Invoice, key: Option<&str>) -> Result<Option<&PaymentView>, CommandError> {
        let payment_hash = invoice.payment_hash;
        let same_invoice = self.find_payment_by_hash(&payment_hash).filter(|view| view.status != PaymentStatus::Failed);
        let conflict = match (key.and_then(|key| self.find_payment(key)), same_invoice) {
            (Some(view), _) if view.payment_hash == payment_hash => return Ok(Some(view)),
            (Some(view), _) => format!("idempotency_key {:?} belongs to another invoice", view.idempotency_key),
            (None, Some(view)) if key.is_none() => return Ok(Some(view)),
            (None, Some(view)) => {
                format!("the invoice is paid or pending under idempotency_key {:?}", view.idempotency_key)
            }
            (None, None) if self.state.paid_invoices.contains(&(invoice.expires_at_ms, payment_hash)) => {
                format!("invoice {payment_hash} is already paid")
            }
            (None, None) => return Ok(None),
        };
        Err(CommandError::Conflict(conflict))
    }

    fn evict_payments(&mut self) {
        let is_finished = |payment: &Payment| payment.view.status != PaymentStatus::Pending;
        for Payment { view, invoice_expiry, .. } in self.state.payments.evict(self.config.history_limit, is_finished) {
            if self.payment_queue.indices_by_key.get(&view.idempotency_key) == Some(&view.index) {
                self.payment_queue.indices_by_key.remove(&view.idempotency_key);
            }
            if view.status == PaymentStatus::Settled {
                self.state.paid_invoices.insert((invoice_expiry, view.payment_hash));
            }
        }
        while self.state.paid_invoices.first().is_some_and(|(invoice_expiry, _)| *invoice_expiry <= self.now) {
            self.state.paid_invoices.pop_first();
        }
    }

    pub(crate) fn attempt_ready_payments(&mut self) {
        while !self.payment_queue.ready.is_empty() {
            for index in std::mem::take(&mut self.payment_queue.ready) {
                self.advance_payment(index, |switch, active| switch.start_attempt(index, active));
            }
        }
    }

    /// Runs `decide` on an active payment and carries out the step that it returns.
    fn advance_payment(&mut self, index: u64, decide: impl FnOnce(&mut Self, &mut ActivePayment) -> Step) {
        let Some(mut active) = self.state.payments.get_mut(index).and_then(|payment| payment.active.take()) else {
            return;
        };
        match decide(self, &mut active) {
            Step::AwaitAttempt => {}
            Step::Attempt => self.payment_queue.ready.push(index),
            Step::RefreshGraph => {
                active.has_refreshed_graph = true;
                if self.payment_queue.waiting.is_empty() {
                    self.timers.by_time.insert((self.now.add_ms(GRAPH_TIMEOUT_MS), Timer::ResumePayments));
                }
                self.payment_queue.waiting.push(index);
                self.request_heartbeat();
            }
            Step::AwaitConfirmation => {
                self.timers.by_time.insert((self.now.add_ms(CONFIRMATION_POLL_INTERVAL_MS), Timer::ResumePayments));
                self.payment_queue.waiting.push(index);
            }
            Step::MarkLost => {
                self.get_view_mut(index).failure_reason = Some(crate::api::OUTCOME_UNKNOWN.into());
                return self.resolve_payment(index, PaymentStatus::Pending);
            }
            Step::Fail(reason) => {
                self.get_view_mut(index).failure_reason = Some(active.last_failure.unwrap_or_else(|| reason.into()));
                return self.resolve_payment(index, PaymentStatus::Failed);
            }
        }
        self.state.payments.get_mut(index).expect("a pending payment is retained").active = Some(active);
    }

    fn get_view_mut(&mut self, index: u64) -> &mut PaymentView {
        &mut self.state.payments.get_mut(index).expect("a pending payment is retained").view
    }

    fn start_attempt(&mut self, index: u64, active: &mut ActivePayment) -> Step {
        // A stale disk may have lost this attempt, and any peer may be the one to show that.
        if self.state.payments.is_recovered(index) {
            if index < self.state.first_intact_payment_index {
                return Step::MarkLost;
            }
            if self.has_unconfirmed_links() && self.now < self.get_confirmation_deadline() {
                return Step::AwaitConfirmation;
            }
        }
        if active.invoice.expires_at_ms <= self.now {
            return Step::Fail("invoice_expired");
        }
        if self.load == Load::Saturated {
            return Step::Fail(FailureCode::NodeOverloaded.as_str());
        }
        let default_fee_limit = DEFAULT_BASE_FEE_LIMIT + Msat(active.invoice.amount_msat.0 / 100);
        let fee_limit = active.options.fee_limit_msat.unwrap_or(default_fee_limit);
        let fee_budget = fee_limit.saturating_sub(self.get_view_mut(index).upfront_fee_msat);
        match self.plan_route(active, fee_budget) {
            Ok(route) => self.send_attempt(index, active, route),
            Err(_) if !active.has_refreshed_graph && active.last_failure.is_none() => Step::RefreshGraph,
            Err(RouteError::NoRoute) => Step::Fail("no_route"),
            Err(RouteError::FeeLimitExceeded) => Step::Fail("fee_limit_exceeded"),
        }
    }

    fn send_attempt(&mut self, index: u64, active: &mut ActivePayment, route: PricedRoute) -> Step {
        let PricedRoute { hops, payloads, amount, expiry, upfront_fee } = route;
        let (payment_hash, scid) = (active.invoice.payment_hash, hops[0].scid);
        let (onion, secrets) = match OnionPacket::build(&*self.keyring, &self.rng.random(), &payment_hash, &payloads) {
            Ok(packet) => packet,
            Err(hop_index) => return active.exclude_channel(hops[hop_index].scid, "no_route"),
        };
        let routing = AddRouting {
            is_endorsed: active.is_endorsed(),
            headroom: active.options.headroom.unwrap_or(Headroom::UNLIMITED).0,
            onion,
        };
        let offer = Offer { scid, amount, lock: HashLock { payment_hash, expiry }, upfront_fee, routing };
        match self.offer_htlc(Source::Payment { payment_index: index }, offer) {
            Ok(_) => {}
            Err(
                error @ (ForwardError::Overloaded
                | ForwardError::LedgerUnreachable
                | ForwardError::ExpiryOutOfRange { .. }),
            ) => {
                return Step::Fail(error.failure_code().as_str());
            }
            Err(error) => return active.exclude_channel(scid, error.failure_code().as_str()),
        }
        self.state.totals.upfront_fee_paid_msat += upfront_fee;
        let view = self.get_view_mut(index);
        view.attempt_count += 1;
        view.hop_count = hops.len() as u32;
        view.upfront_fee_msat += upfront_fee;
        let hops = hops.iter().map(|hop| (hop.scid, hop.payee)).collect();
        active.attempt = Some(Attempt { hops, secrets, success_fee: amount - active.invoice.amount_msat });
        Step::AwaitAttempt
    }

    /// Handles the failure of the current attempt. A retry shares its WAL record with that failure.
    pub(crate) fn fail_attempt(&mut self, index: u64, cause: FailureCause) {
        self.advance_payment(index, |switch, active| {
            let attempt = active.attempt.take().expect("a payment with an outgoing HTLC has an attempt");
            let failure = match cause {
                FailureCause::Released(packet) => packet.decrypt(&attempt.secrets),
                FailureCause::Expired => Failure { hop_index: 0, code: Some(FailureCode::Expired) },
            };
            let step = switch.interpret_failure(active, &attempt, failure);
            let max_attempt_count = active.options.max_attempt_count.unwrap_or(DEFAULT_ATTEMPT_COUNT);
            let is_last =
                active.options.route.is_some() || switch.get_view_mut(index).attempt_count >= max_attempt_count;
            if is_last { Step::Fail("no_route") } else { step }
        });
    }

    fn interpret_failure(&mut self, active: &mut ActivePayment, attempt: &Attempt, failure: Failure) -> Step {
        let reason = failure.code.map_or("unreadable_failure", FailureCode::as_str);
        active.last_failure = Some(reason.into());
        let (incoming_scid, reporter) = attempt.hops[failure.hop_index];
        match (failure.code, attempt.hops.get(failure.hop_index + 1)) {
            // A retry after an overload would add to it.
            (Some(FailureCode::Expired | FailureCode::NodeOverloaded), _)
            | (Some(FailureCode::PaymentRejected), None) => Step::Fail(reason),
            (Some(FailureCode::FeeInsufficient | FailureCode::ExpiryOutOfRange), Some(_))
                if !active.has_refreshed_graph =>
            {
                Step::RefreshGraph
            }
            (None | Some(FailureCode::NodeUnavailable), _) | (_, None) => {
                self.router.penalize_node(self.now, &reporter);
                active.exclude_channel(incoming_scid, reason)
            }
            (Some(code), Some((outgoing_scid, payee))) => {
                let is_amount_specific = code == FailureCode::InsufficientBalance;
                let min_amount = if is_amount_specific { Msat(active.invoice.amount_msat.0 / 2) } else { Msat::ZERO };
                self.router.penalize_channel(self.now, &reporter, payee, min_amount);
                if code == FailureCode::PeerUnavailable {
                    self.router.penalize_node(self.now, payee);
                }
                active.exclude_channel(*outgoing_scid, reason)
            }
        }
    }

    pub(crate) fn settle_payment(&mut self, index: u64, preimage: Preimage) {
        let Some(payment) = self.state.payments.get_mut(index) else { return };
        let Some(active) = payment.active.take() else { return };
        let Some(attempt) = &active.attempt else { return };
        if active.is_windowed() && payment.view.attempt_count == 1 {
            let latency_ms = self.now.ms_since(payment.view.created_at_ms);
            self.payment_queue.window.record_latency(self.now, latency_ms, attempt.hops.len() as u64);
        }
        (payment.view.preimage, payment.view.success_fee_msat) = (Some(preimage), attempt.success_fee);
        self.state.totals.sent_msat += payment.view.amount_msat;
        self.state.totals.success_fee_paid_msat += attempt.success_fee;
        self.resolve_payment(index, PaymentStatus::Settled);
    }

    /// Gives up on a payment whose outcome a stale disk lost. It stays pending, so that its invoice is not paid again.
    pub(crate) fn mark_payment_lost(&mut self, index: u64) {
        self.advance_payment(index, |_, _| Step::MarkLost);
    }

    fn resolve_payment(&mut self, index: u64, status: PaymentStatus) {
        let now = self.now;
        let view = self.get_view_mut(index);
        (view.status, view.resolved_at_ms) = (status, Some(now));
        let output = Output::PaymentResolved(Box::new(view.clone()));
        self.payment_queue.pending_count -= 1;
        self.payment_queue.window.finish_payment(index);
        self.outbox.push_durable(output);
    }

    pub(crate) fn resume_payments(&mut self) {
        self.state.payments.finish_recovery();
        for Payment { view, active, .. } in self.state.payments.iter_from(0) {
            self.payment_queue.indices_by_key.insert(view.idempotency_key.clone(), view.index);
            self.payment_queue.pending_count += usize::from(active.is_some());
            if active.as_ref().is_some_and(|active| active.attempt.is_none()) {
                self.payment_queue.waiting.push(view.index);
            }
        }
    }
}

impl ActivePayment {
    fn is_endorsed(&self) -> bool {
        self.options.endorsed.unwrap_or(self.invoice.hold_ms <= MAX_ENDORSED_HOLD_MS)
    }

    /// A given route is always attempted, and the latency of a held payment says nothing about load.
    fn is_windowed(&self) -> bool {
        self.options.route.is_none() && self.invoice.hold_ms == 0
    }

    fn exclude_channel(&mut self, scid: Scid, reason: &'static str) -> Step {
        self.last_failure = Some(reason.into());
        self.excluded_channels.push(scid);
        let is_exhausted = self.options.route.is_some() || self.excluded_channels.len() > MAX_ATTEMPT_COUNT as usize;
        if is_exhausted { Step::Fail(reason) } else { Step::Attempt }
    }
}

fn validate_request(invoice: &Invoice, options: &PaymentOptions) -> Result<(), String> {
    if !(Msat(1)..=MAX_AMOUNT).contains(&invoice.amount_msat) {
        return Err(format!("the invoice's amount_msat {} is outside 1 to {MAX_AMOUNT}", invoice.amount_msat));
    }
    if let Some(key) =
        options.idempotency_key.as_ref().filter(|key| !(1..=MAX_IDEMPOTENCY_KEY_BYTES).contains(&key.len()))
    {
        return Err(format!("idempotency_key length {} is outside 1 to {MAX_IDEMPOTENCY_KEY_BYTES} bytes", key.len()));
    }
    if let Some(count) = options.max_attempt_count.filter(|count| !(1..=MAX_ATTEMPT_COUNT).contains(count)) {
        return Err(format!("max_attempt_count {count} is outside 1 to {MAX_ATTEMPT_COUNT}"));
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
