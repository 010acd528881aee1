//! Pathfinding over a shared, read-only channel graph with a small private overlay.

mod cache;
mod cost;
mod exact_search;
mod fast_search;
mod fee_bound;
mod frontier;
mod graph;
mod in_flight;
mod knowledge;
mod liquidity;
mod overlay;
mod penalties;
mod probes;
mod query;
mod route;
mod router;
mod scorer;
mod search;

pub use graph::{Graph, GraphOrigin};
pub use knowledge::AttemptOutcome;
pub use overlay::GraphOverlay;
pub use query::{AttemptKind, ExpiryLimits, Limit, RouteQuery};
pub use route::{HtlcTerms, RouteHop};
pub use router::Router;
