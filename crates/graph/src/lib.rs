//! Distributes the channel graph as a signed snapshot in chunks and a signed log, which any server may pass on.
//!
//! - [`GraphPublisher`] signs them on the ledger, and [`mirror_graph`] copies them to a relay.
//! - Both fill a [`GraphArchive`], which [`serve_graph`] serves.
//! - [`GraphClient`] keeps a node's graph current from those servers, and stores it.

mod archive;
mod client;
mod connection;
mod download;
#[doc(hidden)]
pub mod fuzz;
mod mirror;
pub mod protocol;
mod publisher;
mod server;

pub use archive::{GraphArchive, SharedArchive};
pub use client::{GraphChange, GraphClient, GraphSources, GraphStorage};
pub use download::read_graph;
pub use mirror::mirror_graph;
pub use protocol::GraphPosition;
pub use publisher::GraphPublisher;
pub use server::serve_graph;
