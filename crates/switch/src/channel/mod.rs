//! The node's channels, from the connection to a peer until the payout. It owns the [`LinkTable`].

mod close;
mod close_request;
mod commands;
mod link;
mod payout;
mod peer;
mod signing;
mod slow_peers;
mod splice;
mod stalled_connections;
mod watchtower;

pub(crate) use link::*;
pub(crate) use stalled_connections::ConnectionStall;
