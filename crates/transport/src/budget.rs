//! Keeps the connections of one [`crate::Transport`] from using the descriptors that the rest of the process needs.

use std::{
    io,
    os::fd::{AsRawFd, RawFd},
    sync::Arc,
};

use rustix::io::Errno;
use tokio::sync::{Semaphore, SemaphorePermit};

/// The default is unlimited. Clones share their dials.
#[derive(Clone)]
pub struct SocketBudget {
    descriptor_ceiling: RawFd,
    dial_permits: Arc<Semaphore>,
}

impl Default for SocketBudget {
    fn default() -> Self {
        Self::new(u64::MAX, Semaphore::MAX_PERMITS)
    }
}

impl SocketBudget {
    /// The kernel assigns the lowest free descriptor, so those from `descriptor_ceiling` on remain for other sockets and
    /// files. Further dials than `max_dial_count` wait, in order.
    pub fn new(descriptor_ceiling: u64, max_dial_count: usize) -> Self {
        let descriptor_ceiling = descriptor_ceiling.try_into().unwrap_or(RawFd::MAX);
        Self { descriptor_ceiling, dial_permits: Arc::new(Semaphore::new(max_dial_count)) }
    }

    pub(crate) async fn acquire_dial_permit(&self) -> SemaphorePermit<'_> {
        self.dial_permits.acquire().await.expect("the semaphore is never closed")
    }

    pub(crate) fn admit_socket<T: AsRawFd>(&self, socket: T) -> io::Result<T> {
        if socket.as_raw_fd() < self.descriptor_ceiling { Ok(socket) } else { Err(Errno::MFILE.into()) }
    }
}
