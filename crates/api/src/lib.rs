//! The types of a node's HTTP/JSON API. docs/api.md describes the API.

mod dates;
mod error;
mod feeds;
mod forwards;
mod graph;
mod history;
mod invoices;
mod liquidity;
mod movements;
mod node;
mod operations;
mod payments;
mod requests;
mod standby;
mod trace;
mod watchtower;

pub use dates::*;
pub use error::*;
pub use feeds::*;
pub use forwards::*;
pub use graph::*;
pub use history::*;
pub use invoices::*;
pub use liquidity::*;
pub use movements::*;
pub use node::*;
pub use operations::*;
pub use payments::*;
pub use requests::*;
pub use sablewire_admission::Bucket;
pub use standby::*;
pub use trace::*;
pub use watchtower::*;
