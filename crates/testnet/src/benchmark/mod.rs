//! The unit costs of forwarding, and the throughput of one hub. benchmarks/README.md is the manual.

mod hub;
mod pathfinding;
mod peer;
mod peer_link;
mod roofline;

pub use hub::{HubOptions, HubResult, measure_hub};
pub use pathfinding::measure_pathfinding;
pub(crate) use roofline::estimate_unit_costs;
pub use roofline::{UnitCost, measure_unit_costs};
