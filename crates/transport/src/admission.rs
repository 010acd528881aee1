//! Bounds the handshakes of a server, so that any number of simultaneous clients converges.
//!
//! A handshake's cryptography starts only with a permit. A client that gets none in time is refused before any
//! cryptography, and is told when to return. The return times follow the measured rate of admissions.

use std::{
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use tokio::{
    sync::{Semaphore, SemaphorePermit, watch},
    time::{Instant, timeout},
};

/// Far below any client's handshake timeout, so that no work is done for a client that has left.
pub const MAX_ADMISSION_WAIT: Duration = Duration::from_millis(300);
/// A refusal is not authenticated, so a client never waits longer than this for one.
pub const MAX_RETURN_DELAY: Duration = Duration::from_secs(4);
/// The clients of one share that may wait among those of the server.
const SHARE_QUEUE_LENGTH: usize = 8;
/// The same for all clients with a connection of their own. Thousands of them would otherwise starve the shares, whose
/// clients would then connect directly too.
const DIRECT_QUEUE_LENGTH: usize = 32;

struct Capacity {
    permits: Semaphore,
    is_paused: watch::Sender<bool>,
    /// The latest return time of any share.
    last_return_time: Mutex<Instant>,
}

pub struct HandshakeAdmission {
    capacity: Arc<Capacity>,
    queue_permits: Semaphore,
    admitted_count: AtomicU64,
    schedule: Mutex<ReturnSchedule>,
}

struct ReturnSchedule {
    next_time: Instant,
    /// The time between two admissions, as last measured under overload.
    interval: Duration,
}

impl HandshakeAdmission {
    /// At most `thread_count` handshakes compute at once.
    pub fn new(thread_count: usize) -> Self {
        let (permits, is_paused) = (Semaphore::new(thread_count), watch::Sender::new(false));
        let capacity = Capacity { permits, is_paused, last_return_time: Instant::now().into() };
        Self::with_capacity(Arc::new(capacity), DIRECT_QUEUE_LENGTH)
    }

    /// Returns an admission for the clients behind one connection. However many they are, they delay the other clients
    /// as much as `SHARE_QUEUE_LENGTH` would.
    pub fn create_share(&self) -> Self {
        Self::with_capacity(Arc::clone(&self.capacity), SHARE_QUEUE_LENGTH)
    }

    fn with_capacity(capacity: Arc<Capacity>, queue_length: usize) -> Self {
        let schedule = ReturnSchedule { next_time: Instant::now(), interval: Duration::from_millis(1) }.into();
        Self { capacity, queue_permits: Semaphore::new(queue_length), admitted_count: AtomicU64::new(0), schedule }
    }

    /// While `is_paused`, no handshake of any share starts. For a server that has yet to finish the work of the admitted clients.
    pub fn set_paused(&self, is_paused: bool) {
        self.capacity.is_paused.send_if_modified(|value| std::mem::replace(value, is_paused) != is_paused);
    }

    /// Returns whether a refused client has yet to return.
    pub fn is_awaiting_clients(&self) -> bool {
        Instant::now() < *self.capacity.last_return_time.lock().unwrap()
    }

    /// Returns a permit, or the delay after which the client should return.
    pub(crate) async fn acquire_permit(&self) -> Result<SemaphorePermit<'_>, Duration> {
        let initial_count = self.admitted_count.load(Relaxed);
        let acquire = async {
            let _queue_permit = self.queue_permits.acquire().await;
            let permit = self.capacity.permits.acquire().await.expect("the semaphore is never closed");
            _ = self.capacity.is_paused.subscribe().wait_for(|is_paused| !is_paused).await;
            permit
        };
        let result = timeout(MAX_ADMISSION_WAIT, acquire).await;
        let admitted_count = self.admitted_count.fetch_add(result.is_ok().into(), Relaxed) - initial_count;
        result.map_err(|_| {
            self.schedule.lock().unwrap().interval = MAX_ADMISSION_WAIT.div_f64(admitted_count.max(1) as f64);
            self.schedule_return()
        })
    }

    /// Returns the delay for a refused client: the next free turn, or a random one if all turns are taken.
    pub fn schedule_return(&self) -> Duration {
        let (now, mut schedule) = (Instant::now(), self.schedule.lock().unwrap());
        let mut delay = schedule.next_time.saturating_duration_since(now) + schedule.interval;
        if delay <= MAX_RETURN_DELAY {
            schedule.next_time = now + delay;
        } else {
            delay = rand::random_range(MAX_RETURN_DELAY / 2..=MAX_RETURN_DELAY);
        }
        let mut last_return_time = self.capacity.last_return_time.lock().unwrap();
        *last_return_time = (now + delay).max(*last_return_time);
        delay
    }
}

#[cfg(test)]
mod tests {
    use tokio::task::JoinSet;

    use super::*;

    /// Returns the time until all clients were admitted, and the number of refusals.
    async fn admit_clients(admission: Arc<HandshakeAdmission>, client_count: usize) -> (Duration, usize) {
        let (start_time, mut clients) = (Instant::now(), JoinSet::new());
        for _ in 0..client_count {
            let admission = Arc::clone(&admission);
            clients.spawn(async move {
                for refusal_count in 0.. {
                    match admission.acquire_permit().await {
                        Ok(_permit) => return (tokio::time::sleep(Duration::from_millis(1)).await, refusal_count).1,
                        Err(delay) => tokio::time::sleep(delay).await,
                    }
                }
                unreachable!()
            });
        }
        let refusal_count = clients.join_all().await.into_iter().sum();
        (start_time.elapsed(), refusal_count)
    }

    #[tokio::test(start_paused = true)]
    async fn storm_converges_at_the_capacity_with_few_refusals() {
        let (duration, refusal_count) = admit_clients(Arc::new(HandshakeAdmission::new(1)), 3000).await;
        assert!(duration < Duration::from_millis(3300), "{duration:?}");
        assert!((2000..3300).contains(&refusal_count), "{refusal_count}");
    }

    #[tokio::test(start_paused = true)]
    async fn flood_of_direct_clients_leaves_the_shares_their_part() {
        let admission = Arc::new(HandshakeAdmission::new(1));
        tokio::spawn(admit_clients(Arc::clone(&admission), 30_000));
        let shares = (0..12).map(|_| admit_clients(Arc::new(admission.create_share()), 100));
        let results = shares.collect::<JoinSet<_>>().join_all().await;
        assert!(results.iter().all(|(duration, _)| *duration < Duration::from_secs(4)), "{results:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn paused_admission_delays_a_client_and_then_refuses_it() {
        let admission = Arc::new(HandshakeAdmission::new(1));
        for (pause_ms, expected_refusal_count) in [(200, 0), (400, 1)] {
            admission.set_paused(true);
            let client = tokio::spawn(admit_clients(Arc::new(admission.create_share()), 1));
            tokio::time::sleep(Duration::from_millis(pause_ms)).await;
            admission.set_paused(false);
            let (duration, refusal_count) = client.await.unwrap();
            assert_eq!((duration >= Duration::from_millis(pause_ms), refusal_count), (true, expected_refusal_count));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn flood_behind_one_connection_causes_no_refusal_of_other_clients() {
        let admission = Arc::new(HandshakeAdmission::new(1));
        let flood = tokio::spawn(admit_clients(Arc::new(admission.create_share()), 3000));
        tokio::time::sleep(Duration::from_millis(10)).await;
        assert_eq!(admit_clients(Arc::clone(&admission), 100).await.1, 0);
        tokio::time::sleep(MAX_ADMISSION_WAIT).await;
        assert!(admission.is_awaiting_clients());
        assert!(flood.await.unwrap().1 > 0 && !admission.is_awaiting_clients());
    }
}
