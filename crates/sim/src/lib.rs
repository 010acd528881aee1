//! A deterministic simulator of the real switch, ledger service and WAL, in one thread and in virtual time.
//!
//! [`World`] replaces only the sockets, the clocks, the disks and the public-key operations. [`simulate_scenario`]
//! plays a scenario on it. [`campaign`] plays seeded fault schedules while a checker verifies the promises.

pub mod campaign;
mod checker;
mod coverage;
mod disk;
pub mod fuzz;
mod keyring;
mod scenario;
pub mod standby;
mod world;

pub use checker::Violation;
pub use coverage::{Coverage, Situation};
pub use disk::{DiskImage, SimulatedDisk};
pub use keyring::HashKeyring;
pub use scenario::{play_scenario, simulate_scenario};
pub use world::{Envelope, HostId, LEDGER, Payload, World, WorldConfig};
