//! Honest nodes lose no funds and report no wrong result, with second processes, lost disks and closed channels.

mod detached_htlcs;
pub mod ledger_control;
pub mod link_proxy;
mod old_copies;
mod stale_closes;
pub mod support;
mod swaps;
mod takeovers;
