//! The path of an HTLC through the node. It owns the [`CircuitMap`].
//!
//! `forward` passes an add on or refuses it. `incoming` and `outgoing` carry out what `resolution` decides about the two
//! ends, and leave the HTLCs of own payments and invoices to `sending` and `receiving`.

mod circuit;
mod forward;
mod incoming;
mod outgoing;
mod parallel;

pub(crate) use circuit::*;
