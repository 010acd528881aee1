//! Decides HTLCs from the ledger's registry.

mod decision;
mod queries;

pub use decision::{Answer, Circuit, Decision, Downstream, SyncState, Upstream, View, resolve};
pub(crate) use queries::{RegistryQueries, compute_claim_delay_ms};
