//! The queue from the driver to one connection task.

use std::{
    mem,
    sync::{Arc, Mutex},
};

use tokio::{runtime, sync::Notify, task::AbortHandle};

use crate::limits::MAX_OUTBOX_MESSAGE_COUNT;

/// Unlike a tokio channel, it holds no buffer while it is empty.
pub struct Outbox<T> {
    messages: Mutex<Vec<T>>,
    has_messages: Notify,
}

impl<T> Outbox<T> {
    /// Waits for at least one message and returns all. Cancellation safe.
    pub async fn take_messages(&self) -> Vec<T> {
        self.has_messages.notified().await;
        mem::take(&mut self.messages.lock().unwrap())
    }
}

#[derive(Debug, thiserror::Error)]
#[error("the remote end has left {MAX_OUTBOX_MESSAGE_COUNT} messages unread")]
pub struct OutboxFull;

/// The driver's end of a connection. Dropping it closes the connection.
pub struct ConnectionHandle<T> {
    /// Tells this connection's inputs from those that a replaced connection left in the queue.
    pub id: u64,
    outbox: Arc<Outbox<T>>,
    task: AbortHandle,
}

impl<T> ConnectionHandle<T> {
    pub fn spawn<F>(id: u64, workers: &runtime::Handle, serve: impl FnOnce(Arc<Outbox<T>>) -> F) -> Self
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let outbox = Arc::new(Outbox { messages: Mutex::default(), has_messages: Notify::new() });
        Self { id, task: workers.spawn(serve(Arc::clone(&outbox))).abort_handle(), outbox }
    }

    /// Never waits, so that one slow connection cannot stall the driver.
    pub fn send(&self, message: T) -> Result<(), OutboxFull> {
        let mut messages = self.outbox.messages.lock().unwrap();
        let queued_count = messages.len();
        if queued_count >= MAX_OUTBOX_MESSAGE_COUNT {
            return Err(OutboxFull);
        }
        messages.push(message);
        drop(messages);
        if queued_count == 0 {
            self.outbox.has_messages.notify_one();
        }
        Ok(())
    }
}

impl<T> Drop for ConnectionHandle<T> {
    fn drop(&mut self) {
        self.task.abort();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn send_fails_while_the_outbox_is_full() {
        let connection = ConnectionHandle::spawn(0, &runtime::Handle::current(), |_| async {});
        (0..MAX_OUTBOX_MESSAGE_COUNT).try_for_each(|index| connection.send(index)).unwrap();
        assert!(connection.send(0).is_err());
        assert!(connection.outbox.take_messages().await.into_iter().eq(0..MAX_OUTBOX_MESSAGE_COUNT));
        connection.send(7).unwrap();
        assert_eq!(connection.outbox.take_messages().await, [7]);
    }
}
