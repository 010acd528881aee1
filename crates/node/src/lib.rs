//! The node daemon: it drives the switch with a WAL, peer connections, a ledger connection and an HTTP API.
//!
//! One task, the `driver`, owns the switch and the disk. Connection tasks decrypt, verify and sign, and API tasks parse
//! and serialize; both reach the driver through bounded queues. A small node runs all of them on one thread, and a busy one
//! moves all but the driver to worker threads. An HTLC passes `Network::receive_messages`, `Driver::handle_batch`,
//! `Driver::commit_batch` and `Network::send_messages`.

mod affinity;
mod alerts;
mod api;
pub mod backup;
mod clock;
pub mod config;
mod config_changes;
mod connection;
mod daemon;
mod driver;
mod environment;
mod events;
mod explain;
mod frame;
pub mod history;
mod host_probe;
mod input;
pub mod limits;
mod log_queue;
mod logger;
mod outbox;
mod reload;
mod replay_files;
mod results;
pub mod seed;
mod signal_mask;
pub mod standby;
mod termination;
pub mod tls;
pub mod token;
mod token_store;
pub mod unused_seed;
mod workers;

pub use clock::register_descriptor;
pub use config::NodeConfig;
pub use daemon::Daemon;
pub use driver::find_exit_reason;
pub use history::get_history_directory;
pub use input::Generation;
pub use log_queue::{LogWriter, flush_log};
pub use logger::Logger;
pub use results::get_result_directory;
pub use sablewire_host::read_clock_us;
pub use sablewire_store::files;
pub use sablewire_store::load_context::get_loaded_path;
pub use sablewire_switch::ExitReason;
pub use signal_mask::set_hangup_blocked;
pub use token::{Scope, derive_token};
pub use workers::WORKER_THREAD_NAME;
