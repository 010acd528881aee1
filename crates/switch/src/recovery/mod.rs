//! What a node does because its disk may be stale. It owns the stored [`Recovery`] and the [`RecoverySession`].
//! docs/protocol.md has the state diagram.

mod lost_detachments;
mod lost_keys;
mod lost_payments;
mod lost_sources;
mod orphans;
mod payout_plan;
mod rebuild;
mod rebuild_plan;
mod refund_plan;
mod refund_requests;
mod restored_onions;
mod session;
mod stale_disk;
mod state;
mod takeover;

pub(crate) use lost_keys::FirstGrant;
pub(crate) use payout_plan::{has_missed_dispute, is_loss_claimed_by_payout, is_loss_proven_by_payout, plan_payout};
pub(crate) use rebuild_plan::{Rebuild, RebuildError, has_valid_evidence, is_loss_proven_by_peer, plan_rebuild};
pub(crate) use refund_plan::plan_refund;
pub(crate) use session::RecoverySession;
pub use state::DiskState;
pub(crate) use state::{LostPeriod, Recovery, RecoveryRecord, ResultIndex};
