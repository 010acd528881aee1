//! Pathfinding over a shared, read-only channel graph with a small private overlay.

mod cache;
mod cost;
mod deferral;
mod exact_search;
mod fast_search;
mod fee_bound;
mod flow;
mod flow_cost;
mod frontier;
mod graph;
mod in_flight;
mod knowledge;
mod latency;
mod liquidity;
mod overlay;
mod parts;
mod penalties;
mod prepayments;
mod probes;
mod query;
mod route;
mod router;
mod scorer;
mod search;
mod search_job;

pub use deferral::SearchLog;
pub use graph::{Graph, GraphOrigin};
pub use knowledge::AttemptOutcome;
pub use latency::AttemptTiming;
pub use overlay::GraphOverlay;
pub use parts::{MAX_PART_COUNT, PaymentPlan, is_evidently_likely};
pub use prepayments::Prepayments;
pub use query::{AttemptKind, ExpiryLimits, Limit, RouteQuery};
pub use route::{HtlcTerms, RouteHop};
pub use router::{Router, SearchCounts};
pub use search_job::{FirstHop, RouterCopy};
