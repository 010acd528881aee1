//! Pathfinding over a shared, read-only channel graph with a small private overlay.

mod cost;
mod exact_search;
mod fast_search;
mod graph;
mod liquidity;
mod overlay;
mod penalties;
mod query;
mod route;
mod router;

pub use graph::Graph;
pub use overlay::GraphOverlay;
pub use query::{ExpiryLimits, Limit, RouteQuery};
pub use route::{HtlcTerms, RouteHop};
pub use router::{AttemptOutcome, Router};
