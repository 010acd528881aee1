//! A *link* is one channel with this node's session on it: what is staged, signed, sent and acknowledged.

mod info;
mod round_trip;
mod settle_log;
mod state;
mod table;

pub(crate) use info::{CloseWait, LinkInfo, LinkPhase};
pub(crate) use settle_log::SettleLog;
pub(crate) use state::{Link, LinkEvent, Session, StagedRemoval};
pub(crate) use table::LinkTable;
