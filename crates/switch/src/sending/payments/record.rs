//! The stored form of a payment.

use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_admission::Headroom;
use sablewire_api::{Movement, OUTCOME_UNKNOWN, PaymentOptions, PaymentStatus, PaymentView};
use sablewire_archive::TimeBounds;
use sablewire_proto::{
    Msat, NodeId, PaymentHash, Preimage, Scid, Tick, Timestamp,
    invoice::{Invoice, InvoiceTerms, LockRequest},
    lock::LockKind,
    onion::HopSecret,
};
use sablewire_routing::Prepayments;

use super::{
    attempt::MAX_ATTEMPT_COUNT,
    deadline::{DeadlineHistory, DeadlineTerms, MAX_BACKOFF_SECONDS},
    parts::PartState,
    prepayment::QuoteHistory,
    restarts::RestartWaits,
    route_history::RouteHistory,
};
use crate::{
    accounting::{FeedIndex, HistoryEntry, ResultClass},
    runtime::NodeTime,
};

pub(super) const DEFAULT_ATTEMPT_COUNT: u32 = 8;
const DEFAULT_BASE_FEE_LIMIT: Msat = Msat(50_000);
/// A payment that the receiver will hold for longer is not endorsed by default.
const MAX_ENDORSED_HOLD_MS: u64 = 1000;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct PaymentRecord {
    pub index: u64,
    pub idempotency_key: String,
    pub payment_hash: PaymentHash,
    /// `None` for a payment that finished under storage format 1.
    pub receiver: Option<NodeId>,
    pub amount: Msat,
    pub invoice_expiry: Timestamp,
    pub state: PaymentState,
    /// A rollback of the disk can still hide a paid attempt of this failed payment, or a release of this settled one.
    pub is_provisional: bool,
    pub attempt_count: u32,
    /// Of the last attempt.
    pub hop_count: u32,
    pub upfront_fee: Msat,
    pub created_at: Timestamp,
    pub resolved_at: Option<Timestamp>,
    #[borsh(skip)]
    pub extension: PaymentExtension,
}

#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct PaymentExtension {
    pub result_index: FeedIndex,
    pub routes: RouteHistory,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub(crate) enum PaymentState {
    Active(Box<ActivePayment>) = 0,
    Settled {
        preimage: Preimage,
        success_fee: Msat,
    } = 1,
    Failed {
        reason: String,
        route_limit: Option<Box<str>>,
    } = 2,
    /// A lost period may have paid the invoice.
    OutcomeUnknown = 3,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct ActivePayment {
    pub invoice: InvoiceTerms,
    pub lock_kind: LockKind,
    pub terms: PaymentTerms,
    pub excluded_channels: Vec<Scid>,
    pub has_refreshed_graph: bool,
    pub last_failure: Option<String>,
    pub attempt: Option<Attempt>,
    /// Of the reservation that the receiver has granted for the next HTLC. It is stored in an entry of its own.
    #[borsh(skip)]
    pub reservation_expiry: Option<Tick>,
    /// `reservation_expiry` was read from a disk whose rollback could hide an HTLC that has used the grant.
    #[borsh(skip)]
    pub is_reservation_restored: bool,
    /// The incoming and the outgoing channel of each `PairCongested` failure, while the outgoing one is excluded.
    #[borsh(skip)]
    pub refused_pairs: Vec<(Scid, Scid)>,
    /// The receiver may still hold an attempt that has expired.
    #[borsh(skip)]
    pub has_expired_attempt: bool,
    /// It is stored in an entry of its own.
    #[borsh(skip)]
    pub deadline_terms: DeadlineTerms,
    #[borsh(skip)]
    pub deadline_history: DeadlineHistory,
    /// The attempts that have lacked a balance and do not count. `None` if the request has a `max_attempt_count`.
    #[borsh(skip)]
    pub extra_attempt_count: Option<u32>,
    /// The subject of each `PeerSlow` failure.
    #[borsh(skip)]
    pub slow_nodes: Vec<NodeId>,
    /// The payment has passed the send window, and then waited for its first hop.
    #[borsh(skip)]
    pub has_awaited_backlog: bool,
    #[borsh(skip)]
    pub has_awaited_window: bool,
    /// It has planned a route beside many other payments.
    #[borsh(skip)]
    pub is_in_burst: bool,
    #[borsh(skip)]
    pub quote_history: QuoteHistory,
    #[borsh(skip)]
    pub restart_waits: RestartWaits,
    /// An attempt in parts is here, and not in `attempt`.
    #[borsh(skip)]
    pub parts: PartState,
    /// That of `last_failure`, unless this node has refused the attempt itself.
    #[borsh(skip)]
    pub failed_route: RouteHistory,
}

/// The request's options, with their defaults applied.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct PaymentTerms {
    pub fee_limit: Msat,
    pub is_endorsed: bool,
    pub expiry: ExpiryTerms,
    pub route: Option<Vec<NodeId>>,
    pub max_attempt_count: u32,
    pub headroom: Headroom,
}

/// The first two variants have the encoding of the `Option<Tick>` of storage formats 2 and 3.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub(crate) enum ExpiryTerms {
    Default = 0,
    /// The last hop's expiry.
    Final(Tick) = 1,
    /// The outgoing leg of a swap. Its last hop is shortened so that its first hop expires by `max_expiry`.
    Bounded {
        final_expiry: Option<Tick>,
        max_expiry: Tick,
    } = 2,
}

impl ExpiryTerms {
    pub fn get_final_expiry(self) -> Option<Tick> {
        match self {
            Self::Default => None,
            Self::Final(expiry) => Some(expiry),
            Self::Bounded { final_expiry, .. } => final_expiry,
        }
    }

    pub fn get_max_expiry(self) -> Option<Tick> {
        if let Self::Bounded { max_expiry, .. } = self { Some(max_expiry) } else { None }
    }

    pub fn is_bounded(self) -> bool {
        self.get_max_expiry().is_some()
    }
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Attempt {
    /// Each channel with its payee.
    pub hops: Vec<(Scid, NodeId)>,
    pub secrets: Vec<HopSecret>,
    pub success_fee: Msat,
    /// The last hop's expiry, which formats 1 to 3 lack. It is stored with `preimage`, in an entry of their own.
    #[borsh(skip)]
    pub final_expiry: Option<Tick>,
    /// Set once the node has decided to pay.
    #[borsh(skip)]
    pub preimage: Option<Preimage>,
    #[borsh(skip)]
    pub prepayments: Prepayments,
    /// What a failed part would have delivered.
    #[borsh(skip)]
    pub part_amount: Option<Msat>,
}

impl ActivePayment {
    pub fn new(invoice: Invoice, options: PaymentOptions, requested_at: NodeTime) -> Self {
        let is_endorsed = is_endorsed(&invoice, &options);
        let (invoice, LockRequest { kind: lock_kind, min_claim_window_ms }) = invoice.into_parts();
        let terms = PaymentTerms {
            fee_limit: options.fee_limit_msat.unwrap_or(compute_default_fee_limit(invoice.amount_msat)),
            is_endorsed,
            expiry: options.expiry_tick.map_or(ExpiryTerms::Default, ExpiryTerms::Final),
            route: options.route,
            max_attempt_count: options.max_attempt_count.unwrap_or(
                (DEFAULT_ATTEMPT_COUNT + options.timeout_seconds.unwrap_or(0) / MAX_BACKOFF_SECONDS)
                    .min(MAX_ATTEMPT_COUNT),
            ),
            headroom: options.headroom.unwrap_or(Headroom::UNLIMITED),
        };
        let mut payment = Self {
            lock_kind,
            invoice: InvoiceTerms { description: String::new(), ..invoice },
            terms,
            excluded_channels: Vec::new(),
            has_refreshed_graph: false,
            last_failure: None,
            attempt: None,
            reservation_expiry: None,
            is_reservation_restored: false,
            refused_pairs: Vec::new(),
            extra_attempt_count: options.max_attempt_count.is_none().then_some(0),
            slow_nodes: Vec::new(),
            has_awaited_backlog: false,
            has_awaited_window: false,
            is_in_burst: false,
            has_expired_attempt: false,
            deadline_terms: DeadlineTerms {
                requested_at,
                min_claim_window_ms,
                timeout_seconds: options.timeout_seconds,
            },
            deadline_history: DeadlineHistory::default(),
            quote_history: QuoteHistory::default(),
            restart_waits: RestartWaits::default(),
            failed_route: RouteHistory::None,
            parts: PartState::new(options.max_parts.and_then(|count| count.try_into().ok())),
        };
        if options.max_expiry_tick.is_some() {
            payment.restrict_swap_leg(options.max_expiry_tick);
        }
        payment
    }

    /// A receiver accepts a plain lock for any invoice.
    pub(super) fn restrict_swap_leg(&mut self, max_expiry: Option<Tick>) {
        let expiry = &mut self.terms.expiry;
        self.lock_kind = LockKind::Plain;
        if let Some(max_expiry) = max_expiry.into_iter().chain(expiry.get_max_expiry()).min() {
            *expiry = ExpiryTerms::Bounded { final_expiry: expiry.get_final_expiry(), max_expiry };
        }
    }

    pub fn has_used_attempts(&self, attempt_count: u32) -> bool {
        self.count_remaining_attempts(attempt_count) == 0
    }

    pub fn count_remaining_attempts(&self, attempt_count: u32) -> u32 {
        let route_count = if self.terms.route.is_some() { 1 + self.quote_history.repeat_count } else { u32::MAX };
        let max_count = self.terms.max_attempt_count + self.extra_attempt_count.unwrap_or(0);
        route_count.min(max_count).saturating_sub(attempt_count)
    }

    /// Allows another attempt after one that a forwarder has refused for its balance. On one-sided channels each untried hop
    /// does that half of the time, and at once.
    pub(super) fn grant_extra_attempt(&mut self) {
        let max_count = DEFAULT_ATTEMPT_COUNT.min(MAX_ATTEMPT_COUNT.saturating_sub(self.terms.max_attempt_count));
        self.extra_attempt_count = self.extra_attempt_count.map(|count| (count + 1).min(max_count));
    }

    /// A given route is always attempted, and the latency of a held payment says nothing about load.
    pub fn is_windowed(&self) -> bool {
        self.terms.route.is_none() && self.invoice.hold_ms == 0
    }
}

pub(super) fn is_endorsed(invoice: &Invoice, options: &PaymentOptions) -> bool {
    // An invoice with a plain lock waits for its application, whatever hold it announces.
    options.endorsed.unwrap_or(invoice.lock_kind == LockKind::Attempt && invoice.hold_ms <= MAX_ENDORSED_HOLD_MS)
}

pub(crate) fn compute_default_fee_limit(amount: Msat) -> Msat {
    DEFAULT_BASE_FEE_LIMIT + Msat(amount.0 / 100)
}

pub(super) fn format_generated_key_prefix(payment_hash: PaymentHash) -> String {
    format!("{payment_hash}-generated-")
}

impl PaymentRecord {
    pub fn has_generated_key(&self) -> bool {
        // The first test spares most payments the formatting.
        self.idempotency_key.len() > 2 * size_of::<PaymentHash>()
            && self.idempotency_key.starts_with(&format_generated_key_prefix(self.payment_hash))
    }

    pub fn to_movement(&self) -> Movement {
        let reference = (!self.has_generated_key()).then(|| self.idempotency_key.clone());
        Movement { node_id: self.receiver, payment_hash: Some(self.payment_hash), reference, ..Movement::default() }
    }

    pub fn active(&self) -> Option<&ActivePayment> {
        if let PaymentState::Active(active) = &self.state { Some(active) } else { None }
    }

    /// Two invoices can share a payment hash.
    pub fn is_for_invoice(&self, invoice: &Invoice) -> bool {
        (self.payment_hash, self.amount, self.invoice_expiry)
            == (invoice.payment_hash, invoice.amount_msat, invoice.expires_at_ms)
            && self.receiver.is_none_or(|receiver| receiver == invoice.receiver)
    }

    pub fn to_view(&self) -> PaymentView {
        let (status, preimage, success_fee_msat, failure_reason) = match &self.state {
            PaymentState::Active(active) => (PaymentStatus::Pending, active.find_preimage(), Msat::ZERO, None),
            &PaymentState::Settled { preimage, success_fee } => {
                (PaymentStatus::Settled, Some(preimage), success_fee, None)
            }
            PaymentState::Failed { reason, .. } => (PaymentStatus::Failed, None, Msat::ZERO, Some(reason.clone())),
            PaymentState::OutcomeUnknown => (PaymentStatus::Pending, None, Msat::ZERO, Some(OUTCOME_UNKNOWN.into())),
        };
        let (routes, failed_hop) = self.describe_routes();
        PaymentView {
            index: self.index,
            result_index: self.extension.result_index.get(),
            idempotency_key: self.idempotency_key.clone(),
            payment_hash: self.payment_hash,
            receiver: self.receiver,
            amount_msat: self.amount,
            status,
            attempt_count: self.attempt_count,
            hop_count: self.hop_count,
            success_fee_msat,
            upfront_fee_msat: self.upfront_fee,
            preimage,
            failure_reason,
            route_limit: match &self.state {
                PaymentState::Failed { route_limit, .. } => route_limit.clone(),
                _ => None,
            },
            routes,
            failed_hop,
            created_at_ms: self.created_at,
            resolved_at_ms: self.resolved_at,
        }
    }
}

impl HistoryEntry for PaymentRecord {
    const NAME: &str = "payments";
    const IS_REVISABLE: bool = false;
    type Extension = PaymentExtension;

    fn extension(&self) -> &PaymentExtension {
        &self.extension
    }

    fn extension_mut(&mut self) -> &mut PaymentExtension {
        &mut self.extension
    }

    fn feed_index(&self) -> FeedIndex {
        self.extension.result_index
    }

    fn feed_index_mut(&mut self) -> &mut FeedIndex {
        &mut self.extension.result_index
    }

    fn index(&self) -> u64 {
        self.index
    }

    fn payment_hash(&self) -> PaymentHash {
        self.payment_hash
    }

    fn idempotency_key(&self) -> Option<&str> {
        Some(&self.idempotency_key)
    }

    fn classify_result(&self) -> Option<ResultClass> {
        let class = if let PaymentState::Failed { .. } = self.state { ResultClass::Unpaid } else { ResultClass::Paid };
        (self.active().is_none() && !self.is_provisional).then_some(class)
    }

    fn is_outcome_unknown(&self) -> bool {
        matches!(self.state, PaymentState::OutcomeUnknown)
    }

    fn get_times(&self) -> TimeBounds {
        TimeBounds { created_at_ms: self.created_at.0, expires_at_ms: self.invoice_expiry.0 }
    }
}
