//! Reserves connections for the tokens with a wider scope, since a connection with a valid token is never evicted.

use std::sync::{Arc, OnceLock};

use sablewire_api::{ApiError, ErrorCode};
use sablewire_transport::ConnectionSlot;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::ApiResult;
use crate::{limits::RESERVED_API_CONNECTION_DIVISOR, token::Scope};

pub struct ConnectionQuotas {
    /// Each with the most connections of its scope and the narrower ones together.
    quotas: [(Scope, usize, Arc<Semaphore>); 2],
}

pub struct ClientConnection<'a> {
    slot: &'a ConnectionSlot,
    quotas: &'a ConnectionQuotas,
    /// Those of its first valid token.
    permits: OnceLock<Vec<OwnedSemaphorePermit>>,
}

impl ConnectionQuotas {
    pub fn new(max_connection_count: usize) -> Self {
        let reserved_count = max_connection_count / RESERVED_API_CONNECTION_DIVISOR;
        let quotas = [(Scope::ReadOnly, 2), (Scope::Invoice, 1)].map(|(scope, wider_scope_count)| {
            let max_count = max_connection_count - wider_scope_count * reserved_count;
            (scope, max_count, Arc::new(Semaphore::new(max_count)))
        });
        Self { quotas }
    }
}

impl<'a> ClientConnection<'a> {
    pub fn new(slot: &'a ConnectionSlot, quotas: &'a ConnectionQuotas) -> Self {
        Self { slot, quotas, permits: OnceLock::new() }
    }

    /// Protects the connection from eviction, unless it would take one that is reserved.
    pub fn admit_scope(&self, scope: Scope) -> ApiResult<()> {
        if self.permits.get().is_none() {
            let permits =
                self.quotas.quotas.iter().filter(|quota| scope <= quota.0).map(|(_, max_count, semaphore)| {
                    Arc::clone(semaphore).try_acquire_owned().map_err(|_| {
                        let message =
                            format!("the {max_count} connections that the {} token may use are open", scope.name());
                        ApiError::new(ErrorCode::Unavailable, message)
                    })
                });
            _ = self.permits.set(permits.collect::<ApiResult<_>>()?);
            self.slot.protect_from_eviction();
        }
        Ok(())
    }
}
