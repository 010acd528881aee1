//! Divides the API's connections, since one that has a permit is never evicted.
//!
//! The wider scopes have more permits, and some connections have none. Those answer one request that does not wait, so
//! an operator gets an answer however many clients wait.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use sablewire_api::{ApiError, ErrorCode};
use sablewire_transport::ConnectionSlot;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{Instant, timeout},
};

use crate::{limits::RESERVED_API_CONNECTION_DIVISOR, token::Scope};

/// How long a connection waits for a permit. A burst of quick requests thus queues, and gets no refusal.
const PERMIT_TIMEOUT: Duration = Duration::from_millis(250);
/// After such a timeout, no connection waits for this long, which empties the listen backlog.
const REFUSAL_PERIOD: Duration = Duration::from_secs(1);

/// Limits the connections of its scope and the narrower ones together.
struct Quota {
    scope: Scope,
    max_count: usize,
    permits: Arc<Semaphore>,
    refusal_end: Mutex<Instant>,
}

impl Quota {
    async fn acquire_permit(&self) -> Option<OwnedSemaphorePermit> {
        if Instant::now() < *self.refusal_end.lock().unwrap() {
            return Arc::clone(&self.permits).try_acquire_owned().ok();
        }
        let result = timeout(PERMIT_TIMEOUT, Arc::clone(&self.permits).acquire_owned()).await;
        result.inspect_err(|_| *self.refusal_end.lock().unwrap() = Instant::now() + REFUSAL_PERIOD).ok()?.ok()
    }
}

pub struct ConnectionQuotas {
    quotas: [Quota; 3],
}

/// The extension of a request on a connection without a permit, with the answer if it would wait.
#[derive(Clone)]
pub struct WaitRefusal(pub ApiError);

enum ClientState {
    Anonymous,
    /// Has the permits of its first valid token.
    Protected {
        _permits: Vec<OwnedSemaphorePermit>,
    },
    /// The client may have left, so the connection can be evicted and needs no permit.
    HalfClosed,
}

pub struct ClientConnection<'a> {
    pub slot: &'a ConnectionSlot,
    quotas: &'a ConnectionQuotas,
    state: Mutex<ClientState>,
}

impl ConnectionQuotas {
    pub fn new(max_connection_count: usize) -> Self {
        // The smallest table has 16 connections.
        let reserved_count = (max_connection_count + 1) / RESERVED_API_CONNECTION_DIVISOR;
        let quotas = [(Scope::ReadOnly, 3), (Scope::Invoice, 2), (Scope::Admin, 1)].map(|(scope, reserve_count)| {
            let max_count = max_connection_count - reserve_count * reserved_count;
            Quota { scope, max_count, permits: Arc::new(Semaphore::new(max_count)), refusal_end: Instant::now().into() }
        });
        Self { quotas }
    }
}

impl<'a> ClientConnection<'a> {
    pub fn new(slot: &'a ConnectionSlot, quotas: &'a ConnectionQuotas) -> Self {
        Self { slot, quotas, state: Mutex::new(ClientState::Anonymous) }
    }

    /// Protects the connection from eviction, unless it would take one that is reserved.
    pub async fn admit_scope(&self, scope: Scope) -> Result<(), WaitRefusal> {
        if !matches!(*self.state.lock().unwrap(), ClientState::Anonymous) {
            return Ok(());
        }
        let mut permits = Vec::new();
        for quota in self.quotas.quotas.iter().filter(|quota| scope <= quota.scope) {
            permits.push(quota.acquire_permit().await.ok_or_else(|| {
                let message = format!(
                    "the {} connections that the {} token may keep open are in use, so the request cannot wait or stream",
                    quota.max_count,
                    scope.name()
                );
                WaitRefusal(ApiError::new(ErrorCode::Unavailable, message))
            })?);
        }
        if let state @ ClientState::Anonymous = &mut *self.state.lock().unwrap() {
            *state = ClientState::Protected { _permits: permits };
            self.slot.protect_from_eviction();
        }
        Ok(())
    }

    pub fn record_half_close(&self) {
        *self.state.lock().unwrap() = ClientState::HalfClosed;
        self.slot.allow_eviction();
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn connection_waits_for_a_permit_unless_a_recent_wait_has_timed_out() {
        let quota = &ConnectionQuotas::new(1).quotas[2];
        let first_permit = quota.acquire_permit().await;
        let (second_permit, ()) = tokio::join!(biased; quota.acquire_permit(), async { drop(first_permit) });
        assert!(second_permit.is_some());
        assert!(quota.acquire_permit().await.is_none());
        assert!(quota.acquire_permit().now_or_never().expect("the refusal is immediate").is_none());
        drop(second_permit);
        assert!(quota.acquire_permit().await.is_some());
    }
}
