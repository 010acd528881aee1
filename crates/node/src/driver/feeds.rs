//! Lets requests wait for the feeds, and read them without causing a WAL record.

use std::mem::take;

use sablewire_switch::Switch;
use tokio::sync::{oneshot, watch};

use super::{Call, Driver, DriverHandle};

#[derive(Clone, Copy, PartialEq)]
pub struct FeedEnds {
    pub next_settle_index: u64,
    pub next_result_index: u64,
}

impl FeedEnds {
    fn new(switch: &Switch) -> Self {
        Self { next_settle_index: switch.next_settle_index(), next_result_index: switch.next_result_index() }
    }
}

#[derive(Default)]
pub struct FeedWaiters {
    /// `None` while no request waits.
    ends: Option<watch::Sender<FeedEnds>>,
    /// Calls that wait until the switch has no unsaved changes.
    readers: Vec<Call>,
}

impl Driver {
    /// Call it after each commit, before its replies are queued.
    pub(super) fn serve_feed_waiters(&mut self) {
        if let Some(sender) = &self.feed_waiters.ends {
            let new_ends = FeedEnds::new(&self.switch);
            sender.send_if_modified(|ends| std::mem::replace(ends, new_ends) != new_ends);
            self.feed_waiters.ends.take_if(|sender| sender.is_closed());
        }
        if !self.feed_waiters.readers.is_empty() && !self.switch.has_unsaved_changes() {
            take(&mut self.feed_waiters.readers).into_iter().for_each(|reader| reader(self));
        }
    }
}

impl DriverHandle {
    /// The ends may reflect unsaved changes.
    pub async fn watch_feed_ends(&self) -> oneshot::Receiver<watch::Receiver<FeedEnds>> {
        let (sender, receiver) = oneshot::channel();
        let call: Call = Box::new(move |driver| {
            let ends =
                driver.feed_waiters.ends.get_or_insert_with(|| watch::Sender::new(FeedEnds::new(&driver.switch)));
            let _ = sender.send(ends.subscribe());
        });
        let _ = self.calls.send(call).await;
        receiver
    }

    /// Like [`Self::enqueue_call`] for a function that changes nothing. It waits for the record that is due anyway.
    pub async fn enqueue_passive_read<T: Send + 'static>(
        &self,
        function: impl FnOnce(&Switch) -> T + Send + 'static,
    ) -> oneshot::Receiver<T> {
        let (sender, receiver) = oneshot::channel();
        let reader: Call = Box::new(move |driver| {
            let result = function(&driver.switch);
            driver.queue_reply(sender, result);
        });
        let _ = self.calls.send(Box::new(move |driver| driver.feed_waiters.readers.push(reader))).await;
        receiver
    }
}
