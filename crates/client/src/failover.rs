//! Sends each request to the member of a pair that is the primary.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use hyper::Method;
use sablewire_api::{ApiError, ErrorCode, MemberRole, StandbyStatus};
use sablewire_http::ndjson::OutgoingBody;
use tokio::time::{Instant, sleep, timeout};

use crate::{ClientError, connection::ConnectionPool};

/// How long after its first failure a request looks for a primary.
const FAILOVER_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_millis(20);
/// How often an unanswered request asks the other member whether it has taken over.
const PROBE_INTERVAL: Duration = Duration::from_millis(200);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) struct MemberPools {
    /// The presumed primary, and the other member.
    pools: Mutex<(Arc<ConnectionPool>, Option<Arc<ConnectionPool>>)>,
    follows_primary: bool,
}

impl MemberPools {
    pub fn new(pool: Arc<ConnectionPool>, follows_primary: bool) -> Arc<Self> {
        Arc::new(Self { pools: Mutex::new((pool, None)), follows_primary })
    }

    pub fn get_primary(&self) -> Arc<ConnectionPool> {
        Arc::clone(&self.pools.lock().unwrap().0)
    }

    pub fn close_idle_connections(&self) {
        let (primary, partner) = &*self.pools.lock().unwrap();
        partner.iter().chain([primary]).for_each(|pool| pool.close_idle_connections());
    }

    /// Repeats a request that had no effect at the other member, and one that `is_idempotent` also after an interruption.
    pub async fn send_request<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        is_idempotent: bool,
        request: impl Fn(Arc<ConnectionPool>) -> F,
    ) -> Result<T, ClientError> {
        let (mut deadline, mut interruption) = (None, None);
        loop {
            let pool = self.get_primary();
            let error = tokio::select! {
                biased;
                result = request(Arc::clone(&pool)) => match result {
                    Ok(value) => return Ok(value),
                    Err(error) => error,
                },
                error = self.wait_for_takeover(&pool) => error,
            };
            let is_repeatable = match &error {
                ClientError::NotConnected { .. } | ClientError::Api(ApiError { code: ErrorCode::NotPrimary, .. }) => {
                    true
                }
                error => is_idempotent && error.may_have_executed(),
            };
            // A later refusal does not show that an earlier attempt had no effect.
            let error = interruption.take().unwrap_or(error);
            if !is_repeatable
                || self.find_partner(&pool).is_none()
                || deadline.is_some_and(|deadline| Instant::now() >= deadline)
            {
                return Err(error);
            }
            interruption = Some(error).filter(ClientError::may_have_executed);
            match deadline {
                Some(_) => sleep(RETRY_INTERVAL).await,
                None => deadline = Some(Instant::now() + FAILOVER_TIMEOUT),
            }
            self.leave_member(&pool);
        }
    }

    /// Returns once the other member has superseded that of `pool`, which may never close its connections.
    pub async fn wait_for_takeover(&self, pool: &Arc<ConnectionPool>) -> ClientError {
        let Some(partner) = self.find_partner(pool) else { return std::future::pending().await };
        let has_taken_over = async || {
            let probe = partner.request_json(Method::GET, "/v1/standby", OutgoingBody::Complete(None));
            matches!(timeout(PROBE_TIMEOUT, probe).await, Ok(Ok(StandbyStatus { role: MemberRole::Primary, incarnation, .. }))
                if incarnation > pool.get_incarnation())
        };
        // A node without a standby does not pay for the size of this future.
        Box::pin(async {
            sleep(PROBE_INTERVAL).await;
            while !has_taken_over().await {
                sleep(PROBE_INTERVAL).await;
            }
        })
        .await;
        self.leave_member(pool);
        ClientError::Interrupted("the standby has taken over".into())
    }

    /// Returns the member other than that of `pool`.
    fn find_partner(&self, pool: &Arc<ConnectionPool>) -> Option<Arc<ConnectionPool>> {
        let (primary, partner) = &mut *self.pools.lock().unwrap();
        if !Arc::ptr_eq(primary, pool) {
            return Some(Arc::clone(primary));
        }
        if self.follows_primary
            && let Some(address) = pool.take_new_partner_address()
            && partner.as_ref().is_none_or(|partner| partner.address != address)
        {
            *partner = Some(Arc::new(pool.clone_for_address(address)));
        }
        partner.clone()
    }

    fn leave_member(&self, pool: &Arc<ConnectionPool>) {
        if let (primary, Some(partner)) = &mut *self.pools.lock().unwrap()
            && Arc::ptr_eq(primary, pool)
        {
            pool.close_idle_connections();
            std::mem::swap(primary, partner);
        }
    }
}
