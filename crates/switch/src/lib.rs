//! The logic of one node, without I/O. The daemon and the simulator drive it in the same cycle:
//!
//! 1. Call [`Switch::set_time`], then any number of `handle_*` methods and commands.
//! 2. Call [`Switch::commit`], and submit its record to the log. Any number of records may be in flight.
//!    Stop instead if [`Switch::get_exit_reason`] has one.
//! 3. At any time, call [`Switch::set_durable_sequence`], and dispatch what [`Switch::poll_output`] returns.
//! 4. Run each [`Switch::start_archive_job`] in the background, and report its outcome in a later cycle.
//! 5. Start the next cycle on new input, or at [`Switch::poll_timeout`].
//!
//! The result of a command or a view may reflect unsaved state. Reveal it only once a later commit with `is_forced`
//! is durable.
//!
//! Each component owns its state and changes no other's. The module `switch` carries their results to one another.
//! docs/architecture.md lists them.

mod accounting;
mod admission_control;
mod carriers;
mod circuit;
mod clock;
mod codec;
pub mod config;
mod context;
mod entropy;
mod history;
mod holds;
mod invoices;
mod ledger;
mod link;
mod outbox;
mod own_settles;
mod payments;
mod recovery;
mod replay;
pub mod resolver;
mod storage;
mod switch;
mod tick_clock;
mod waits;

pub use admission_control::Load;
pub use clock::Time;
pub use codec::{MessageCodec, VerifiedMessage, VerifyError};
pub use config::validate_policy;
pub use entropy::Entropy;
pub use outbox::{Alert, Output, ReservationEvent, Sequence};
pub use recovery::DiskState;
pub use storage::{RecoveryError, STORAGE_VERSION};
pub use switch::{ArchiveId, Commit, ConnectError, Environment, ExitReason, Snapshot, Switch};
