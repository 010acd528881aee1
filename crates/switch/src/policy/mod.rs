//! Which HTLCs may enter and leave. It owns the [`AdmissionControl`].

mod admission_control;
mod commands;
mod feedback;
mod holds;
mod prepayments;
mod refusals;
mod replay;
mod shedding;
mod vouchers;

pub(crate) use admission_control::{
    AdmissionControl, AdmissionEvent, AdmissionInput, ReplayKey, check_capacity, check_expiry, is_expiry_undecided,
};
pub(crate) use holds::{HoldCache, detect_slow_jam};
pub(crate) use replay::{ReplayFilter, ReplayTag};
pub use shedding::Load;
pub(crate) use vouchers::Voucher;
