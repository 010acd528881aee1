//! Finds the leader, and each of its successors.
//!
//! A client keeps an authenticated standby connection to every replica except the one that serves it. A replica accepts
//! those sessions when it becomes the leader, so a client needs neither a timeout nor a handshake to leave a failed one.
//! A client that cannot reach the leader asks the followers to relay its session, until the leader accepts it directly.

use std::{future::poll_fn, pin::Pin, task::Poll, time::Duration};

use sablewire_transport::{Connection, Transport, TransportError};
use tokio::{
    sync::watch,
    time::{Instant, sleep, sleep_until, timeout},
};

use super::{create_timeout_error, open_session};
use crate::protocol::{MAX_RETRY_INTERVAL, SessionRequest};

const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(25);
/// Added to `MAX_RETRY_INTERVAL` while another replica serves the client.
const STANDBY_RETRY_DELAY: Duration = Duration::from_millis(700);
/// Replaces a standby connection whose replica has disappeared without closing it.
const STANDBY_RENEWAL_INTERVAL: Duration = Duration::from_secs(300);

/// An accepted session, the index of its replica, and whether its request allowed a relay.
type AcceptedSession = (Connection, u64, bool);
type Attempt = Pin<Box<dyn Future<Output = AcceptedSession> + Send>>;

pub(super) struct LeaderSearch {
    transport: Transport,
    addresses: Vec<String>,
    /// By address. `None` for that of the current leader.
    attempts: Vec<Option<Attempt>>,
    leader_index: watch::Sender<Option<u64>>,
    /// The last session was accepted only after a request for a relay.
    pub needs_relay: bool,
}

impl LeaderSearch {
    pub fn new(transport: Transport, addresses: Vec<String>) -> Self {
        let attempts = addresses.iter().map(|_| None).collect();
        let mut search =
            Self { transport, addresses, attempts, leader_index: watch::Sender::new(None), needs_relay: false };
        search.start_missing_attempts(Duration::ZERO, false);
        search
    }

    /// Lets the first request to each replica ask for a relay.
    pub fn start_with_relay(&mut self) {
        self.attempts.fill_with(|| None);
        self.start_missing_attempts(Duration::ZERO, true);
    }

    /// Returns a session with a leader other than the current one, which it replaces. Cancel-safe.
    pub async fn wait_for_leader(&mut self) -> Connection {
        let (address_index, (connection, leader_index, needs_relay)) = poll_fn(|context| {
            for (address_index, attempt) in self.attempts.iter_mut().enumerate() {
                if let Some(Poll::Ready(session)) = attempt.as_mut().map(|attempt| attempt.as_mut().poll(context)) {
                    return Poll::Ready((address_index, session));
                }
            }
            Poll::Pending
        })
        .await;
        self.start_missing_attempts(MIN_RETRY_INTERVAL, false);
        self.needs_relay = needs_relay;
        self.attempts[address_index] = None;
        self.leader_index.send_replace(Some(leader_index));
        connection
    }

    /// Reports that the current session has ended.
    pub fn forget_leader(&mut self) {
        self.leader_index.send_replace(None);
        self.start_missing_attempts(MIN_RETRY_INTERVAL, false);
    }

    /// Like [`Self::forget_leader`], and also replaces the standby connections.
    pub fn restart_attempts(&mut self) {
        self.attempts.fill_with(|| None);
        self.forget_leader();
    }

    fn start_missing_attempts(&mut self, delay: Duration, needs_relay: bool) {
        for (attempt, address) in self.attempts.iter_mut().zip(&self.addresses).filter(|(attempt, _)| attempt.is_none())
        {
            let dialer = Dialer {
                transport: self.transport.clone(),
                address: address.clone(),
                leader_index: self.leader_index.subscribe(),
                needs_relay,
            };
            *attempt = Some(Box::pin(dialer.retry_until_accepted(delay)));
        }
    }
}

struct Dialer {
    transport: Transport,
    address: String,
    leader_index: watch::Receiver<Option<u64>>,
    /// The previous request has expired, and no replica had accepted the client.
    needs_relay: bool,
}

impl Dialer {
    async fn retry_until_accepted(mut self, delay: Duration) -> AcceptedSession {
        sleep(delay).await;
        let (mut retry_interval, mut has_warned) = (MIN_RETRY_INTERVAL, false);
        loop {
            let retry_time = Instant::now() + self.apply_jitter(retry_interval);
            match self.request_session().await {
                Ok(session) => return session,
                Err(error) if self.leader_index.borrow().is_none() && !has_warned => {
                    tracing::warn!(address = self.address, %error, "cannot reach the ledger at this address; retrying");
                    has_warned = true;
                }
                Err(_) => {}
            }
            sleep_until(retry_time).await;
            if retry_interval == MAX_RETRY_INTERVAL {
                self.wait_while_served(STANDBY_RETRY_DELAY).await;
            }
            retry_interval = MAX_RETRY_INTERVAL.min(2 * retry_interval);
        }
    }

    async fn request_session(&mut self) -> Result<AcceptedSession, TransportError> {
        let leader_index = *self.leader_index.borrow();
        let is_relay_request = std::mem::take(&mut self.needs_relay) && leader_index.is_none();
        let request = match leader_index {
            Some(leader_index) => SessionRequest::Standby { leader_index },
            None if is_relay_request => SessionRequest::Relay,
            None => SessionRequest::Node,
        };
        let mut leader_receiver = self.leader_index.clone();
        let other_session = async move { leader_receiver.wait_for(Option::is_some).await.map(drop) };
        let mut connection = open_session(&self.transport, &self.address, request).await?;
        let expiry = async {
            self.wait_while_served(STANDBY_RENEWAL_INTERVAL).await;
            sleep(self.transport.handshake_timeout).await;
        };
        let replica_index = tokio::select! {
            biased;
            // A relayed session must not replace another one.
            _ = other_session, if is_relay_request => None,
            replica_index = connection.reader.receive_value() => Some(replica_index?),
            () = expiry => None,
        };
        self.needs_relay = self.leader_index.borrow().is_none();
        Ok((connection, replica_index.ok_or_else(create_timeout_error)?, is_relay_request))
    }

    /// Returns once the client has no session, or after at most `duration`.
    async fn wait_while_served(&mut self, duration: Duration) {
        let _ = timeout(self.apply_jitter(duration), self.leader_index.wait_for(Option::is_none)).await;
    }

    /// The node id supplies the jitter that spreads the reconnections of many nodes.
    fn apply_jitter(&self, duration: Duration) -> Duration {
        duration.mul_f64(0.5 + f64::from(self.transport.keyring.node_id().0[0]) / 512.0)
    }
}
