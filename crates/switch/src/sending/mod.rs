//! The node's own payments. It owns the [`OutboundPayments`] and the [`OwnSettleTable`].

mod invoice_times;
mod jobs;
mod keysend;
mod outcomes;
mod own_settle_table;
mod own_settles;
mod parts;
mod payments;
mod planning_load;
mod quotes;
mod requests;

pub(crate) use jobs::DeferredAttempts;
pub use jobs::{JobKind, JobMode, PaymentJob, PaymentJobOutcome};
pub(crate) use keysend::MAX_REPEAT_DELAY_MS;
pub(crate) use outcomes::{handle_attempt_failure, handle_attempt_fulfill, handle_attempt_settle};
pub(crate) use own_settle_table::{OwnSettle, OwnSettleTable};
pub(crate) use payments::*;
pub use quotes::{QuoteJob, QuoteTerms};
