//! A *link* is one channel with this node's session on it: what is staged, signed, sent and acknowledged.

mod backlog;
mod info;
mod peer_delay;
mod round_trip;
mod settle_log;
mod state;
mod table;

pub(crate) use info::{CloseWait, LinkInfo, LinkPhase};
pub(crate) use peer_delay::TypicalDelays;
pub(crate) use settle_log::SettleLog;
pub(crate) use state::{Link, LinkEvent, Session, StagedRemoval, Statement};
pub(crate) use table::LinkTable;

/// How long after a takeover HTLCs wait for the sessions of the new process, at both ends of its channels.
pub(crate) const TAKEOVER_GRACE_MS: u64 = 2000;
