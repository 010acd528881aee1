//! Lets the parts of one task hand over to each other without a trip through the runtime's queue.

use std::{
    future::poll_fn,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU8, Ordering::SeqCst},
    },
    task::{Context, Poll, Wake, Waker},
};

use futures_util::task::AtomicWaker;

/// The task then yields to the others.
const MAX_POLL_COUNT: usize = 512;
const IDLE: u8 = 0;
const POLLING: u8 = 1;
const WOKEN: u8 = 2;

#[derive(Default)]
struct WakeState {
    state: AtomicU8,
    task_waker: AtomicWaker,
}

impl Wake for WakeState {
    fn wake(self: Arc<Self>) {
        if self.state.swap(WOKEN, SeqCst) == IDLE {
            self.task_waker.wake();
        }
    }
}

/// Runs `future`, and polls it again at once if it is woken during a poll.
pub(crate) async fn poll_eagerly<T>(future: impl Future<Output = T>) -> T {
    let (mut future, shared) = (pin!(future), Arc::<WakeState>::default());
    let waker = Waker::from(Arc::clone(&shared));
    poll_fn(|context| {
        shared.task_waker.register(context.waker());
        for _ in 0..MAX_POLL_COUNT {
            shared.state.store(POLLING, SeqCst);
            let result = future.as_mut().poll(&mut Context::from_waker(&waker));
            if result.is_ready() || shared.state.compare_exchange(POLLING, IDLE, SeqCst, SeqCst).is_ok() {
                return result;
            }
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn future_that_wakes_itself_runs_in_few_polls_and_still_yields() {
        let mut remaining_count = 2 * MAX_POLL_COUNT + 1;
        let (sender, receiver) = tokio::sync::oneshot::channel();
        let mut future = pin!(poll_eagerly(async {
            poll_fn(|context| {
                remaining_count -= 1;
                context.waker().wake_by_ref();
                if remaining_count == 0 { Poll::Ready(()) } else { Poll::Pending }
            })
            .await;
            tokio::spawn(async { sender.send(7) });
            receiver.await
        }));
        let mut poll_count = 0;
        let count_poll = poll_fn(|context| {
            poll_count += 1;
            future.as_mut().poll(context)
        });
        assert_eq!((count_poll.await, poll_count), (Ok(7), 4));
    }
}
