//! The `headroom` policy.
//!
//! Each hop ranks an HTLC by how much its sender already holds. A congested channel puts a price on it, lower for a
//! low rank, and every later hop covers that price from the account of its pair of peers: a small allowance, or
//! collateral out of the pair's reputation. A hop passes on the fraction of the outgoing channel's reputation that it
//! locked, and the next hop locks the same fraction of everything that arrived over that channel. So a receiver can
//! lock, or forfeit, only as much reputation at each hop as it has earned itself, however many honest nodes lie between
//! it and the congested channel. A forged price also needs the reputation of its sender.

mod decision;
mod prepayment;
mod pricing;
mod scoring;

pub(crate) use decision::{evaluate_forward, grant_own_payment};
pub(crate) use prepayment::{CreditDebts, check_prepayment};
pub use prepayment::{PrepaymentRefusal, PrepaymentTerms};
pub(crate) use scoring::{
    compute_allowance, compute_grace_difference_ms, count_payments, record_demand, record_receipt, record_resolution,
    record_settlement,
};
