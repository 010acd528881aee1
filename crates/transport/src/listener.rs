//! An accept loop with a bounded number of connections, which anonymous clients cannot exhaust.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    fmt::Display,
    io,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::Duration,
};

use sablewire_proto::NodeId;
use tokio::{
    net::{TcpListener, TcpStream},
    sync::{Notify, OwnedSemaphorePermit, Semaphore},
    time::{Instant, sleep, sleep_until},
};

use crate::socket::accept_stream;

/// A younger connection is not evicted, so that a burst of valid clients waits in the listen backlog instead of
/// aborting each other's handshakes.
pub const MIN_EVICTION_AGE: Duration = Duration::from_secs(1);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// The connections of one listener. When it is full, a new connection evicts the oldest one that is not protected.
pub struct ConnectionTable {
    capacity: usize,
    permits: Arc<Semaphore>,
    next_arrival_index: AtomicU64,
    /// The eviction signal of each unprotected connection.
    evictable: Mutex<BTreeMap<SlotKey, Arc<Notify>>>,
    /// The eviction signal of each connection that has claimed an identity.
    identities: Mutex<BTreeMap<NodeId, Arc<Notify>>>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct SlotKey {
    evictable_at: Instant,
    arrival_index: u64,
}

/// One connection's entry in a [`ConnectionTable`]. Dropping it frees the entry.
pub struct ConnectionSlot {
    table: Arc<ConnectionTable>,
    key: SlotKey,
    identity: Option<NodeId>,
    eviction: Arc<Notify>,
    can_be_protected: AtomicBool,
    _permit: OwnedSemaphorePermit,
}

impl ConnectionTable {
    pub fn new(capacity: usize) -> Arc<Self> {
        let permits = Arc::new(Semaphore::new(capacity));
        Arc::new(Self {
            capacity,
            permits,
            next_arrival_index: AtomicU64::new(0),
            evictable: Mutex::default(),
            identities: Mutex::default(),
        })
    }

    pub fn connection_count(&self) -> usize {
        self.capacity - self.permits.available_permits()
    }

    /// Runs `serve` in a task for each connection. It must do all socket I/O in [`ConnectionSlot::run_until_evicted`].
    /// While every slot is protected, further connections wait in the listen backlog.
    pub async fn accept_connections<F, E: Display>(
        self: Arc<Self>,
        listener: TcpListener,
        serve: impl Fn(TcpStream, ConnectionSlot) -> F,
    ) where
        F: Future<Output = Result<(), E>> + Send + 'static,
    {
        loop {
            match accept_stream(&listener).await {
                Ok((stream, remote_address)) => {
                    let slot = self.acquire_slot().await;
                    let task = Box::pin(serve(stream, slot));
                    tokio::spawn(async move {
                        if let Err(error) = task.await {
                            tracing::debug!(%remote_address, %error, "inbound connection failed");
                        }
                    });
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    }

    /// Waits for a free slot, and evicts a connection if that is necessary and possible.
    pub async fn acquire_slot(self: &Arc<Self>) -> ConnectionSlot {
        let permit = tokio::select! {
            biased;
            permit = Arc::clone(&self.permits).acquire_owned() => permit.expect("the semaphore is never closed"),
            never = self.evict_oldest_if_full() => match never {},
        };
        let arrival_index = self.next_arrival_index.fetch_add(1, Ordering::Relaxed);
        let key = SlotKey { evictable_at: Instant::now() + MIN_EVICTION_AGE, arrival_index };
        let eviction = Arc::new(Notify::new());
        self.evictable.lock().unwrap().insert(key, Arc::clone(&eviction));
        ConnectionSlot {
            table: Arc::clone(self),
            key,
            identity: None,
            eviction,
            can_be_protected: true.into(),
            _permit: permit,
        }
    }

    /// Evicts at most one connection, once it has reached `MIN_EVICTION_AGE`.
    async fn evict_oldest_if_full(&self) -> Infallible {
        while self.connection_count() == self.capacity {
            let Some(key) = self.evictable.lock().unwrap().keys().next().copied() else {
                // A protected connection can become evictable.
                sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            };
            if Instant::now() < key.evictable_at {
                sleep_until(key.evictable_at).await;
            } else if let Some(eviction) = self.evictable.lock().unwrap().remove(&key) {
                eviction.notify_one();
                break;
            }
        }
        std::future::pending().await
    }
}

impl ConnectionSlot {
    pub fn get_table_capacity(&self) -> usize {
        self.table.capacity
    }

    /// Returns how many slots of the table are free or evictable.
    pub fn count_unprotected_slots(&self) -> usize {
        self.table.permits.available_permits() + self.table.evictable.lock().unwrap().len()
    }

    /// Exempts the connection from eviction by a full table.
    pub fn protect_from_eviction(&self) {
        if self.can_be_protected.load(Ordering::Relaxed) {
            self.table.evictable.lock().unwrap().remove(&self.key);
        }
    }

    /// Undoes [`Self::protect_from_eviction`].
    pub fn end_protection(&self) {
        self.table.evictable.lock().unwrap().insert(self.key, Arc::clone(&self.eviction));
    }

    /// Overrides every earlier and later [`Self::protect_from_eviction`].
    pub fn allow_eviction(&self) {
        self.can_be_protected.store(false, Ordering::Relaxed);
        self.end_protection();
    }

    /// Evicts the connection that last claimed `node_id`, even if it is protected. Call it at most once.
    pub fn claim_identity(&mut self, node_id: NodeId) {
        self.identity = Some(node_id);
        if let Some(previous) = self.table.identities.lock().unwrap().insert(node_id, Arc::clone(&self.eviction)) {
            previous.notify_one();
        }
    }

    /// Cancels `task` and returns an error if the connection is evicted, or has been since the previous call.
    pub fn run_until_evicted<T, E: From<io::Error>>(
        &self,
        task: impl Future<Output = Result<T, E>>,
    ) -> impl Future<Output = Result<T, E>> {
        // An `async fn` would reserve space for `task` twice in every connection.
        let task = Box::pin(task);
        async move {
            tokio::select! {
                biased;
                () = self.eviction.notified() => Err(io::Error::other("evicted by a newer connection").into()),
                result = task => result,
            }
        }
    }
}

impl Drop for ConnectionSlot {
    fn drop(&mut self) {
        self.table.evictable.lock().unwrap().remove(&self.key);
        let Some(node_id) = self.identity else { return };
        let mut identities = self.table.identities.lock().unwrap();
        if identities.get(&node_id).is_some_and(|eviction| Arc::ptr_eq(eviction, &self.eviction)) {
            identities.remove(&node_id);
        }
    }
}
