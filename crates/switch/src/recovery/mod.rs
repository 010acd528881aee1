//! What a node does because its disk may be stale. docs/protocol.md has the state diagram.

mod payout;
mod rebuild;
mod refund;
mod state;

pub(crate) use payout::{has_missed_dispute, is_loss_claimed_by_payout, is_loss_proven_by_payout, plan_payout};
pub(crate) use rebuild::{Rebuild, RebuildError, has_valid_evidence, is_loss_proven_by_peer, plan_rebuild};
pub(crate) use refund::plan_refund;
pub use state::DiskState;
pub(crate) use state::{LostPeriod, Recovery, RecoveryRecord, ResultIndex};
