//! The hot standby: the I/O around the state machines of `sablewire_standby`. See docs/standby.md.
//!
//! A member's process first runs [`Pair::wait_until_candidate`], in which a standby stays for as long as it follows the
//! primary. It then starts as any node does. A primary that the ledger supersedes ends with [`Demoted`], and is executed again.
//!
//! The driver knows only [`Replication`], which takes records and limits the durable sequence. It starts a thread when
//! the node first has a standby.

mod checkpoint_receiver;
mod checkpoint_sender;
mod follower;
#[doc(hidden)]
pub mod fuzz;
mod ledger;
mod membership;
mod messages;
mod pair;
mod preservation;
mod primary;
mod repair;
mod replaced_history;
mod replica;
mod replication;
mod settings;
mod staging;
mod storage_probe;

pub use membership::{force_promotion, read_partner_api_address};
pub(crate) use messages::{SettingsMessage, SettingsReply};
pub use pair::Demoted;
pub(crate) use pair::{Pair, ReservedForPair};
pub(crate) use replication::Replication;
pub(crate) use settings::{EffectiveConfig, FILE_NAME as SETTINGS_FILE_NAME};
