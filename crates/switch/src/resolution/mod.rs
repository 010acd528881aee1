//! Decides HTLCs from the ledger's registry, and pays or ends the detached ones. It owns the `RegistryQueries`.

mod carriers;
mod claims;
mod deadlines;
mod decision;
mod late_settles;
mod notices;
mod queries;
mod registry;

pub(crate) use carriers::CarrierTable;
pub(crate) use deadlines::{
    compute_first_action_tick, estimate_ledger_delay_ms, is_deadline_out_of_range, measure_ms_until_margin,
};
pub use decision::{Answer, Circuit, Decision, Downstream, SyncState, Upstream, View, resolve};
pub(crate) use queries::{RegistryQueries, compute_claim_delay_ms};
pub(crate) use registry::{Registrations, index_registrations};
