//! The cycle of a switch, and the [`Context`] that every other module uses.

mod buffers;
mod clock;
mod codec;
mod commit;
mod context;
mod deadline_map;
mod entropy;
mod outbox;
mod tasks;
mod tick_clock;
mod waits;

pub(crate) use buffers::clear_buffer;
pub use clock::Time;
pub(crate) use clock::{Clock, NodeTime};
pub(crate) use codec::MessageDigest;
pub use codec::{MessageCodec, OnionSecrets, VerifiedMessage, VerifyError};
pub use commit::{Commit, Snapshot};
pub(crate) use context::Context;
pub use entropy::Entropy;
pub(crate) use entropy::SecretGenerator;
pub(crate) use outbox::Outbox;
pub use outbox::{Alert, Output, ReservationEvent, Sequence};
pub(crate) use tick_clock::TickClock;
pub(crate) use waits::{Deadline, Task, WaitQueue};
