//! The logic of one node, without I/O. The daemon and the simulator drive it in the same cycle:
//!
//! 1. Call [`Switch::set_time`], then any number of `handle_*` methods and commands.
//! 2. Dispatch [`Switch::take_immediate_outputs`], which depend on no unsaved state.
//! 3. Call [`Switch::commit`], make its record durable, and only then dispatch its outputs.
//!    Stop instead if [`Switch::get_exit_reason`] has one.
//! 4. Run each [`Switch::start_archive_job`] in the background, and report its outcome in a later cycle.
//! 5. Start the next cycle on new input, or at [`Switch::poll_timeout`].
//!
//! The result of a command or a view may reflect unsaved state. Reveal it only after a commit with `is_forced`.
//!
//! Each component owns its state and changes no other's. The module `switch` carries their results to one another.
//! docs/architecture.md lists them.

mod books;
mod carriers;
mod circuit;
mod clock;
mod codec;
pub mod config;
mod context;
mod entropy;
mod gate;
mod history;
mod invoices;
mod ledger;
mod link;
mod outbox;
mod payments;
mod recovery;
pub mod resolver;
mod storage;
mod switch;
mod tick_clock;
mod waits;

pub use clock::Time;
pub use codec::{MessageCodec, VerifiedMessage, VerifyError};
pub use config::validate_policy;
pub use entropy::Entropy;
pub use gate::Load;
pub use outbox::{Alert, Output};
pub use recovery::DiskState;
pub use storage::{RecoveryError, STORAGE_VERSION};
pub use switch::{ArchiveId, Commit, ConnectError, Environment, ExitReason, Switch};
