//! Sources of input that a cycle polls only after they have woken the driver.
//!
//! `select!` alone would poll each of them twice in every cycle, and most cycles are for one peer's message. On a busy
//! machine each of those polls misses the processor's caches several times: see journal/cold-caches.md.

use std::{
    future::poll_fn,
    sync::{
        Arc,
        atomic::{AtomicU8, Ordering::SeqCst},
    },
    task::{Context, Poll, Wake, Waker, ready},
};

use futures_util::{future::BoxFuture, task::AtomicWaker};
use tokio::sync::{Mutex, OwnedMutexGuard, mpsc};

/// One bit for each source that has woken the task since its last poll. All sources of a set belong to one task.
#[derive(Default)]
pub struct WakeSet {
    woken_bits: AtomicU8,
    source_count: AtomicU8,
    task: AtomicWaker,
}

struct SourceWaker {
    set: Arc<WakeSet>,
    bit: u8,
}

impl Wake for SourceWaker {
    fn wake(self: Arc<Self>) {
        self.set.woken_bits.fetch_or(self.bit, SeqCst);
        self.set.task.wake();
    }
}

struct WakeFilter {
    set: Arc<WakeSet>,
    bit: u8,
    waker: Waker,
    is_pending: bool,
}

impl WakeFilter {
    fn new(set: &Arc<WakeSet>) -> Self {
        let bit = 1_u8.checked_shl(set.source_count.fetch_add(1, SeqCst).into()).expect("a set has at most 8 sources");
        let waker = Arc::new(SourceWaker { set: Arc::clone(set), bit }).into();
        Self { set: Arc::clone(set), bit, waker, is_pending: false }
    }

    /// Returns whether the last poll was pending, and no wake-up has followed it.
    fn is_idle(&self) -> bool {
        self.is_pending && self.set.woken_bits.load(SeqCst) & self.bit == 0
    }

    fn poll_source<T>(&mut self, context: &Context, poll: impl FnOnce(&mut Context) -> Poll<T>) -> Poll<T> {
        // Each wake-up consumes the registration, even if no source is polled after it.
        self.set.task.register(context.waker());
        if self.is_idle() {
            return Poll::Pending;
        }
        self.set.woken_bits.fetch_and(!self.bit, SeqCst);
        let result = poll(&mut Context::from_waker(&self.waker));
        self.is_pending = result.is_pending();
        result
    }
}

pub struct QueueSource<T> {
    receiver: mpsc::Receiver<T>,
    filter: WakeFilter,
}

impl<T> QueueSource<T> {
    pub fn new(set: &Arc<WakeSet>, receiver: mpsc::Receiver<T>) -> Self {
        Self { receiver, filter: WakeFilter::new(set) }
    }

    pub fn is_empty(&self) -> bool {
        self.filter.is_idle() || self.receiver.is_empty()
    }

    pub fn try_receive(&mut self) -> Option<T> {
        if self.filter.is_idle() { None } else { self.receiver.try_recv().ok() }
    }

    /// Cancellation safe.
    pub async fn receive(&mut self) -> Option<T> {
        poll_fn(|context| self.filter.poll_source(context, |context| self.receiver.poll_recv(context))).await
    }
}

/// A client whose cancellation-safe wait for an event continues through the cycles that do not use the client.
pub struct ClientSource<C, E> {
    /// Only `wait` has another reference.
    client: Arc<Mutex<C>>,
    start_wait: fn(OwnedMutexGuard<C>) -> BoxFuture<'static, E>,
    wait: Option<BoxFuture<'static, E>>,
    filter: WakeFilter,
}

impl<C, E> ClientSource<C, E> {
    pub fn new(set: &Arc<WakeSet>, client: C, start_wait: fn(OwnedMutexGuard<C>) -> BoxFuture<'static, E>) -> Self {
        Self { client: Arc::new(Mutex::new(client)), start_wait, wait: None, filter: WakeFilter::new(set) }
    }

    /// Cancels the wait. The next [`Self::receive`] starts another.
    pub fn get_client(&mut self) -> &mut C {
        (self.wait, self.filter.is_pending) = (None, false);
        Arc::get_mut(&mut self.client).expect("the wait was dropped").get_mut()
    }

    /// Cancellation safe.
    pub async fn receive(&mut self) -> E {
        let Self { client, start_wait, wait, filter } = self;
        let lock_client = || Arc::clone(client).try_lock_owned().expect("no wait holds the lock");
        poll_fn(|context| {
            let running_wait = wait.get_or_insert_with(|| start_wait(lock_client()));
            let event = ready!(filter.poll_source(context, |context| running_wait.as_mut().poll(context)));
            *wait = None;
            Poll::Ready(event)
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures_util::FutureExt;

    use super::*;

    #[derive(Default)]
    struct WakeCounter(AtomicU8);

    impl Wake for WakeCounter {
        fn wake(self: Arc<Self>) {
            self.0.fetch_add(1, SeqCst);
        }
    }

    struct CountingClient {
        poll_count: usize,
        receiver: mpsc::Receiver<u8>,
    }

    fn poll_once<T>(counter: &Arc<WakeCounter>, future: impl Future<Output = T>) -> Poll<T> {
        pin!(future).poll(&mut Context::from_waker(&Arc::clone(counter).into()))
    }

    #[test]
    fn client_is_polled_only_after_its_own_wake_up_or_a_use() {
        let (set, counter) = Default::default();
        let ((event_sender, receiver), (item_sender, items)) = (mpsc::channel(4), mpsc::channel(4));
        let mut queue = QueueSource::new(&set, items);
        let mut source = ClientSource::new(&set, CountingClient { poll_count: 0, receiver }, |mut client| {
            poll_fn(move |context| {
                client.poll_count += 1;
                client.receiver.poll_recv(context)
            })
            .boxed()
        });
        for item in 0..3 {
            assert!(poll_once(&counter, source.receive()).is_pending());
            assert!(poll_once(&counter, queue.receive()).is_pending() && queue.is_empty());
            item_sender.try_send(item).unwrap();
            assert!(!queue.is_empty());
            assert_eq!((queue.try_receive(), counter.0.load(SeqCst)), (Some(item), item + 1));
        }
        assert_eq!(source.get_client().poll_count, 1);

        assert!(poll_once(&counter, source.receive()).is_pending());
        [7, 8].into_iter().for_each(|event| event_sender.try_send(event).unwrap());
        assert_eq!(counter.0.load(SeqCst), 4);
        let results = [(); 3].map(|()| poll_once(&counter, source.receive()));
        assert_eq!(results, [Poll::Ready(Some(7)), Poll::Ready(Some(8)), Poll::Pending]);
        assert_eq!(source.get_client().poll_count, 5);
    }

    /// A wake-up consumes the task's waker. The next poll can find every source idle: `select!` has disabled the woken one,
    /// or the task has cleared its bit before the waking thread has reached `AtomicWaker::wake`.
    #[test]
    fn idle_source_wakes_the_task_after_a_wake_up_by_another_source() {
        let (set, counter) = Default::default();
        let [(other_sender, mut other_queue), (sender, mut queue)] =
            [(); 2].map(|()| mpsc::channel(1)).map(|(sender, receiver)| (sender, QueueSource::new(&set, receiver)));
        assert!(poll_once(&counter, other_queue.receive()).is_pending());
        for item in 0..2 {
            assert!(poll_once(&counter, queue.receive()).is_pending());
            [&other_sender, &sender][usize::from(item)].try_send(item).unwrap();
            assert_eq!(counter.0.load(SeqCst), item + 1);
        }
    }
}
