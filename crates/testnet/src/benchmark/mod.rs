//! The unit costs of forwarding, and the throughput of one hub and of the ledger. benchmarks/README.md is the manual.

mod hub;
mod ledger;
mod pathfinding;
mod peer;
mod peer_link;
mod roofline;
mod startup;

pub use hub::{HubOptions, HubResult, measure_hub};
pub use ledger::{LedgerOptions, LedgerResult, measure_ledger};
pub use pathfinding::measure_pathfinding;
pub(crate) use roofline::estimate_unit_costs;
pub use roofline::{UnitCost, measure_unit_costs};
pub use startup::{StartupOptions, measure_startup};
