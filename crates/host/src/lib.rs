//! The host daemon, which commits the records of many nodes in one write and then delivers their messages.
//!
//! A node hands over a record together with the encrypted messages that depend on it, and does not wake for the write.
//! The daemon holds no node's keys, interprets neither records nor messages, and trusts no node. See docs/host.md.

mod client;
#[doc(hidden)]
pub mod fuzz;
mod protocol;
mod ring;
mod server;
mod session;
mod stream;

pub use client::HostClient;
pub use protocol::{
    Delivery, DeliveryKind, HostAddress, MAX_ENTRY_BYTES, MAX_TAIL_SIZE, STREAM_WINDOW_BYTES, StreamAddress,
    TRUNK_SESSION_ID, TrunkEndpoint, read_clock_ms, read_clock_us,
};
pub use server::{HostOptions, HostServer, TrunkOptions};
pub use session::Session;
pub use stream::{HostRoute, HostedStream};
