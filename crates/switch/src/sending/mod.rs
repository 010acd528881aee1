//! The node's own payments. It owns the [`OutboundPayments`] and the [`OwnSettleTable`].

mod invoice_times;
mod keysend;
mod onion_jobs;
mod outcomes;
mod own_settle_table;
mod own_settles;
mod parts;
mod payments;
mod quotes;
mod requests;

pub(crate) use onion_jobs::DeferredAttempts;
pub use onion_jobs::{OnionJob, OnionJobOutcome};
pub(crate) use outcomes::{handle_attempt_failure, handle_attempt_fulfill, handle_attempt_settle};
pub(crate) use own_settle_table::{OwnSettle, OwnSettleTable};
pub(crate) use payments::*;
pub use quotes::{QuoteJob, QuoteTerms};
