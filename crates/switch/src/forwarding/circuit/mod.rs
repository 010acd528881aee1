//! What a node knows about each HTLC beyond the proof that contains it. A *circuit* is an incoming HTLC or a payment,
//! together with the outgoing HTLC or the invoice that it pays.

mod delta;
mod htlc;
mod map;
mod table;
mod tag;

pub(crate) use delta::{IncomingDelta, OutgoingDelta};
pub(crate) use htlc::*;
pub(crate) use map::{CircuitMap, Counters, Extent, Usage};
pub(crate) use tag::{Fingerprint, NO_SOURCE, OWN_PAYMENT, TagKeys};
