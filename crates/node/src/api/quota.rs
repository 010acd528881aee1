//! Divides the API's connections, since one that has a permit is never evicted.
//!
//! The wider scopes have more permits, and some connections have none. Those answer one request that does not wait, so
//! an operator gets an answer however many clients wait.

use std::sync::{Arc, Mutex};

use sablewire_api::{ApiError, ErrorCode};
use sablewire_transport::ConnectionSlot;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::{limits::RESERVED_API_CONNECTION_DIVISOR, token::Scope};

pub struct ConnectionQuotas {
    /// Each with the most connections of its scope and the narrower ones together.
    quotas: [(Scope, usize, Arc<Semaphore>); 3],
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
            (scope, max_count, Arc::new(Semaphore::new(max_count)))
        });
        Self { quotas }
    }
}

impl<'a> ClientConnection<'a> {
    pub fn new(slot: &'a ConnectionSlot, quotas: &'a ConnectionQuotas) -> Self {
        Self { slot, quotas, state: Mutex::new(ClientState::Anonymous) }
    }

    /// Protects the connection from eviction, unless it would take one that is reserved.
    pub fn admit_scope(&self, scope: Scope) -> Result<(), WaitRefusal> {
        let mut state = self.state.lock().unwrap();
        if let ClientState::Anonymous = *state {
            let permits =
                self.quotas.quotas.iter().filter(|quota| scope <= quota.0).map(|(_, max_count, semaphore)| {
                    Arc::clone(semaphore).try_acquire_owned().map_err(|_| {
                        let message = format!(
                            "the {max_count} connections that the {} token may keep open are in use, so the request \
                             cannot wait or stream",
                            scope.name()
                        );
                        WaitRefusal(ApiError::new(ErrorCode::Unavailable, message))
                    })
                });
            *state = ClientState::Protected { _permits: permits.collect::<Result<_, _>>()? };
            self.slot.protect_from_eviction();
        }
        Ok(())
    }

    pub fn record_half_close(&self) {
        *self.state.lock().unwrap() = ClientState::HalfClosed;
        self.slot.allow_eviction();
    }
}
