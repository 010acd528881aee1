//! The queue from the driver to one connection task.

use std::{
    mem,
    sync::{Arc, Mutex},
};

use tokio::{sync::Notify, task::AbortHandle};

use crate::{limits::MAX_OUTBOX_BYTES, workers::Workers};

/// Unlike a tokio channel, it holds no buffer while it is empty.
pub struct Outbox<T> {
    /// With their total size.
    messages: Mutex<(Vec<T>, usize)>,
    has_messages: Notify,
}

impl<T> Outbox<T> {
    /// Waits for at least one message and returns all. Cancellation safe.
    pub async fn take_messages(&self) -> Vec<T> {
        self.has_messages.notified().await;
        mem::take(&mut *self.messages.lock().unwrap()).0
    }
}

#[derive(Debug, thiserror::Error)]
#[error("the remote end has left {MAX_OUTBOX_BYTES} bytes unread")]
pub struct OutboxFull;

/// The driver's end of a connection. Dropping it closes the connection.
pub struct ConnectionHandle<T> {
    /// Tells this connection's inputs from those that a replaced connection left in the queue.
    pub id: u64,
    outbox: Arc<Outbox<T>>,
    task: AbortHandle,
}

impl<T> ConnectionHandle<T> {
    pub fn spawn<F>(id: u64, workers: &Arc<Workers>, serve: impl FnOnce(Arc<Outbox<T>>) -> F) -> Self
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let outbox = Arc::new(Outbox { messages: Mutex::default(), has_messages: Notify::new() });
        Self { id, task: tokio::spawn(workers.distribute_task(serve(Arc::clone(&outbox)))).abort_handle(), outbox }
    }

    /// Never waits, so that one slow connection cannot stall the driver.
    pub fn send(&self, message: T, encoded_length: usize) -> Result<(), OutboxFull> {
        let mut guard = self.outbox.messages.lock().unwrap();
        let (messages, queued_bytes) = &mut *guard;
        let queued_count = messages.len();
        if *queued_bytes >= MAX_OUTBOX_BYTES {
            return Err(OutboxFull);
        }
        messages.push(message);
        *queued_bytes += encoded_length.max(size_of::<T>());
        drop(guard);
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
    async fn send_fails_at_the_byte_limit() {
        let connection = ConnectionHandle::spawn(0, &Arc::default(), |_| async {});
        let send_message = || connection.send((), MAX_OUTBOX_BYTES / 2).is_ok();
        assert_eq!([send_message(), send_message(), send_message()], [true, true, false]);
        connection.outbox.take_messages().await;
        assert!(send_message());
    }

    #[tokio::test]
    async fn send_fails_while_the_outbox_is_full() {
        let connection = ConnectionHandle::spawn(0, &Arc::default(), |_| async {});
        let messages = (0..MAX_OUTBOX_BYTES as u64 / 256).map(|index| [index; 32]);
        messages.clone().try_for_each(|message| connection.send(message, 1)).unwrap();
        assert!(connection.send([0; 32], 1).is_err());
        assert!(connection.outbox.take_messages().await.into_iter().eq(messages));
        connection.send([7; 32], 1).unwrap();
        assert_eq!(connection.outbox.take_messages().await, [[7; 32]]);
    }

    #[tokio::test]
    #[should_panic(expected = "K258:")]
    async fn outbox_holds_the_retransmitted_fulfills_of_200_full_channels() {
        use sablewire_proto::{HtlcId, Preimage, Scid, lock::Opening, wire::PeerMessage};

        let connection = ConnectionHandle::<crate::connection::QueuedMessage>::spawn(0, &Arc::default(), |_| async {});
        let opening = Opening::plain(Preimage([0; 32]));
        let message = PeerMessage::Fulfill { scid: Scid(1), id: HtlcId(0), opening, timing: None };
        let (length, expected_count) = (borsh::object_length(&message).unwrap(), 200 * 4096);
        let send_fulfill = |_: &usize| connection.send((tokio::time::Instant::now(), message.clone()), length).is_ok();
        assert_eq!((0..expected_count).take_while(send_fulfill).count(), expected_count, "K258: the outbox is full");
    }
}
