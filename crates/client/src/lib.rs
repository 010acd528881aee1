//! An async client for a node's HTTP/JSON API. docs/api.md describes the API.

mod client;
mod connection;
mod eager_future;
mod error;
mod failover;
mod pinning;
mod pipeline;
mod streams;

pub use client::Client;

pub use error::ClientError;
pub use pipeline::Pipeline;
pub use sablewire_api as types;
pub use streams::{Download, EventStream};
