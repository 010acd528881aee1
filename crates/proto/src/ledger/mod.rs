//! The settlement service's messages and rules.

mod messages;

pub use messages::*;
