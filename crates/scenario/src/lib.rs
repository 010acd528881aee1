//! Scenarios: their files, their generators, and what `run` and `simulate` both derive from them.

mod aliases;
pub mod files;
pub mod generate;
pub mod import;
mod model;
mod placement;
mod plan;
mod topology;
mod victims;
mod wallet;

pub use files::{FileError, PaymentFile};
pub use model::*;
pub use placement::{
    Assignment, HostIndex, MAX_REGION_COUNT, MAX_ROUND_TRIP_MS, Placement, REPLICA_COUNTS, RegionIndex, Regions,
    UnknownHostError,
};
pub use plan::{INITIAL_ACCOUNT_BALANCE, NetworkPlan};
pub use topology::{AliasIndex, Channel, NodeIndex, Topology};
pub use wallet::{format_idempotency_key, parse_idempotency_key};
