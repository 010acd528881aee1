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

/// How long after the loss of a primary a request looks for the next one.
pub(crate) const FAILOVER_TIMEOUT: Duration = Duration::from_secs(5);
/// Only a primary keeps a request for this long. Another member refuses it earlier.
const MIN_ACCEPTED_DURATION: Duration = Duration::from_secs(1);
/// Ends a request that a primary keeps accepting and failing.
const MAX_FAILOVER_COUNT: usize = 16;
const RETRY_INTERVAL: Duration = Duration::from_millis(20);
/// How often an unanswered request asks the other member whether it has taken over.
const PROBE_INTERVAL: Duration = Duration::from_millis(200);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) struct MemberPools {
    /// The presumed primary, and the other member.
    pools: Mutex<(Arc<ConnectionPool>, Option<Arc<ConnectionPool>>)>,
    follows_primary: bool,
}

async fn request_status(pool: &ConnectionPool) -> Result<StandbyStatus, ClientError> {
    pool.request_json(Method::GET, "/v1/standby", OutgoingBody::Complete(None)).await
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

    /// Leaves a member that has been superseded and hangs. Call it before a request that cannot be repeated.
    pub async fn find_responsive_member(&self) -> Result<(), ClientError> {
        let pool = self.get_primary();
        if pool.has_answered_within(PROBE_INTERVAL) || self.find_partner(&pool).is_none() {
            return Ok(());
        }
        match Box::pin(self.send_request(true, |pool| async move { request_status(&pool).await })).await {
            // The caller's request has not been sent.
            Err(error) if error.may_have_executed() => Err(pool.describe_connect_error(error)),
            result => result.map(drop),
        }
    }

    /// Repeats a request that had no effect at the other member, and one that `is_idempotent` also after an interruption.
    pub async fn send_request<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        is_idempotent: bool,
        request: impl Fn(Arc<ConnectionPool>) -> F,
    ) -> Result<T, ClientError> {
        self.send_request_with_grace(is_idempotent, Duration::ZERO, request).await
    }

    /// Like [`Self::send_request`], but a superseded member can still answer during `takeover_grace`.
    pub async fn send_request_with_grace<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        is_idempotent: bool,
        takeover_grace: Duration,
        request: impl Fn(Arc<ConnectionPool>) -> F,
    ) -> Result<T, ClientError> {
        let (mut deadline, mut interruption, mut failover_count) = (None, None, 0);
        loop {
            let (pool, started_at) = (self.get_primary(), Instant::now());
            let takeover = async {
                let error = self.wait_for_takeover(&pool).await;
                sleep(takeover_grace).await;
                error
            };
            let error = tokio::select! {
                biased;
                result = request(Arc::clone(&pool)) => match result {
                    Ok(value) => return Ok(value),
                    Err(error) => error,
                },
                error = takeover => error,
            };
            let is_repeatable = match &error {
                ClientError::NotConnected { .. } | ClientError::Api(ApiError { code: ErrorCode::NotPrimary, .. }) => {
                    true
                }
                error => is_idempotent && error.may_have_executed(),
            };
            if error.may_have_executed()
                && started_at.elapsed() >= MIN_ACCEPTED_DURATION
                && failover_count < MAX_FAILOVER_COUNT
            {
                (deadline, failover_count) = (None, failover_count + 1);
            }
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
        // A standby reports the incarnation of its primary, and only one member is the primary of an incarnation.
        let has_taken_over = async || {
            let probe = request_status(&partner);
            matches!(timeout(PROBE_TIMEOUT, probe).await, Ok(Ok(StandbyStatus { role: MemberRole::Primary, incarnation, .. }))
                if incarnation >= pool.get_incarnation())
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

#[cfg(test)]
mod tests {
    use std::{
        io::{BufRead, BufReader, Write},
        net::{SocketAddr, TcpListener},
    };

    use sablewire_api::{INCARNATION_HEADER, PARTNER_HEADER};

    use super::*;
    use crate::Client;

    const TIMEOUT: Duration = Duration::from_secs(30);

    /// Answers the first request of each connection with the next status, body and number of missing bytes, and then hangs.
    fn serve_member(
        listener: TcpListener,
        (partner_address, incarnation): (SocketAddr, u64),
        mut responses: impl Iterator<Item = (u16, String, usize)> + Send + 'static,
    ) {
        std::thread::spawn(move || {
            let mut streams = Vec::new();
            for mut stream in listener.incoming().flatten() {
                BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
                if let Some((status, body, missing_length)) = responses.next() {
                    let headers = format!("{PARTNER_HEADER}: {partner_address}\r\n{INCARNATION_HEADER}: {incarnation}");
                    let length = body.len() + missing_length;
                    _ = write!(stream, "HTTP/1.0 {status} -\r\n{headers}\r\nContent-Length: {length}\r\n\r\n{body}");
                }
                streams.push(stream);
            }
        });
    }

    /// Returns the address of a member that gives one `response`. Its partner is the primary of incarnation 2.
    fn start_pair(incarnation: u64, response: (u16, String, usize)) -> SocketAddr {
        let [member, partner] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let [address, partner_address] = [&member, &partner].map(|listener| listener.local_addr().unwrap());
        let status = StandbyStatus { role: MemberRole::Primary, incarnation: 2, ..StandbyStatus::default() };
        serve_member(member, (partner_address, incarnation), std::iter::once(response));
        serve_member(partner, (address, 2), std::iter::repeat((200, serde_json::to_string(&status).unwrap(), 0)));
        address
    }

    #[tokio::test]
    async fn download_from_a_hung_primary_fails_after_the_takeover() {
        let client = Client::new(start_pair(1, (200, "start".into(), 1)), "");
        let result = timeout(TIMEOUT, async {
            let mut download = client.download_backup().await?;
            while download.read_chunk().await?.is_some() {}
            Ok(())
        });
        assert!(matches!(result.await, Ok(Err(ClientError::Interrupted(_)))));
    }

    #[tokio::test]
    async fn request_leaves_a_hung_standby_that_has_reported_the_current_incarnation() {
        let refusal = serde_json::to_string(&ApiError::new(ErrorCode::NotPrimary, "")).unwrap();
        let pool = Arc::new(ConnectionPool::new(start_pair(2, (503, refusal, 0)).to_string(), "", None));
        let get_status = |pool: Arc<ConnectionPool>| async move {
            pool.request_json::<StandbyStatus>(Method::GET, "/", OutgoingBody::Complete(None)).await
        };
        assert!(matches!(get_status(Arc::clone(&pool)).await, Err(ClientError::Api(_))));
        let status = timeout(TIMEOUT, MemberPools::new(pool, true).send_request(true, get_status)).await;
        assert_eq!(status.unwrap().unwrap().role, MemberRole::Primary);
    }

    #[tokio::test]
    async fn switchover_waits_for_its_response_after_the_takeover() {
        let [member, partner] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let [address, partner_address] = [&member, &partner].map(|listener| listener.local_addr().unwrap());
        let build_response = |role, incarnation| {
            (200, serde_json::to_string(&StandbyStatus { role, incarnation, ..StandbyStatus::default() }).unwrap(), 0)
        };
        let client = Client::new(address, "");
        let observer = client.clone();
        let late_response = std::iter::once_with(move || {
            while observer.members.get_primary().address != partner_address.to_string() {
                std::thread::sleep(RETRY_INTERVAL);
            }
            build_response(MemberRole::Standby, 2)
        });
        let responses = std::iter::once(build_response(MemberRole::Primary, 1)).chain(late_response);
        serve_member(member, (partner_address, 1), responses);
        serve_member(partner, (address, 2), std::iter::repeat(build_response(MemberRole::Primary, 2)));
        client.get_standby_status().await.unwrap();
        assert_eq!(timeout(TIMEOUT, client.switch_over()).await.unwrap().unwrap().incarnation, 2);
    }

    #[tokio::test]
    async fn request_that_a_primary_has_kept_follows_a_second_takeover() {
        let pool = ConnectionPool::new(start_pair(3, (200, "0".into(), 0)).to_string(), "", None);
        pool.request_json::<u8>(Method::GET, "/", OutgoingBody::Complete(None)).await.unwrap();
        let durations = Mutex::new(vec![FAILOVER_TIMEOUT, Duration::ZERO]);
        let request = |_| async {
            let Some(duration) = durations.lock().unwrap().pop() else { return Ok(()) };
            sleep(duration).await;
            Err(ClientError::Interrupted(String::new()))
        };
        MemberPools::new(Arc::new(pool), true).send_request(true, request).await.unwrap();
    }
}
