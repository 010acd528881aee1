//! Pathfinding over a shared, read-only channel graph with a small private overlay.

mod graph;
mod overlay;
mod router;
mod search;

pub use graph::Graph;
pub use overlay::GraphOverlay;
pub use router::{RouteHop, RouteQuery, Router};
