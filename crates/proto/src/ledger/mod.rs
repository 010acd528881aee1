//! The settlement service's messages and parameters. Its rules are in `sablewire-ledger-core`.

mod absences;
mod channel_record;
mod checkpoint;
mod disk_token;
mod grant;
mod messages;
mod parameters;
mod standby;
mod status;
mod subscription;
mod watchtower;

pub use absences::{AbsenceChange, ChannelEnd, ChannelEndSet};
pub use channel_record::ChannelRecord;
pub use checkpoint::{Checkpoint, CheckpointStatement};
pub use disk_token::{DiskToken, DiskTokenPair};
pub use grant::{Acquisition, DEFAULT_LEASE_MS, NodeGrant};
pub use messages::*;
pub use parameters::{GenesisError, LedgerParameters, SHORT_DISPUTE_WINDOW_TICKS, compute_outage_tolerance_ticks};
pub use standby::{DiskClaim, Member, SessionId, StandbyEvent, StandbyRecord, StandbyRequest, Succession};
pub use status::{AccountRecord, TransactionCounts};
pub use subscription::SubscribedRecords;
pub use watchtower::PeerEvidence;
