//! The types of a node's HTTP/JSON API, and an async client for it. docs/api.md describes the API.

mod client;
mod connection;
mod error;
pub mod ndjson;
mod pipeline;
mod streams;
pub mod types;

pub use client::Client;
pub use connection::create_tls_provider;
pub use error::ClientError;
pub use pipeline::Pipeline;
pub use streams::{Download, EventStream};
