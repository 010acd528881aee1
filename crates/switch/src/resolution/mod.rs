//! Decides HTLCs from the ledger's registry, and pays or ends the detached ones. It owns the `RegistryQueries`.

mod carriers;
mod claims;
mod decision;
mod late_settles;
mod notices;
mod queries;
mod registry;

pub(crate) use carriers::CarrierTable;
pub use decision::{Answer, Circuit, Decision, Downstream, SyncState, Upstream, View, resolve};
pub(crate) use queries::{RegistryQueries, compute_claim_delay_ms};
pub(crate) use registry::{Registrations, index_registrations};
