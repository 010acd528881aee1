//! Finds the leader, and each of its successors.
//!
//! A client keeps an authenticated standby connection to every replica except the one that serves it. A replica accepts
//! those sessions when it becomes the leader, so a client needs neither a timeout nor a handshake to leave a failed one.
//! A node that cannot reach the leader asks the followers to relay its session, until the leader accepts it directly.

use std::{
    future::poll_fn,
    io,
    pin::Pin,
    sync::{Arc, Mutex},
    task::Poll,
    time::Duration,
};

use sablewire_transport::{Connection, Transport, TransportError};
use tokio::{
    sync::watch,
    time::{Instant, sleep, sleep_until, timeout},
};

use super::{
    Replicas,
    backoff::{Backoff, apply_jitter},
    create_timeout_error, open_session,
    turns::TURN_DURATION,
};
use crate::protocol::{MAX_RETRY_INTERVAL, SessionRequest};

const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(25);
/// Replaces `MAX_RETRY_INTERVAL` for a node whose relay is the first to notice the ledger's return.
const MAX_FALLBACK_RETRY_INTERVAL: Duration = Duration::from_millis(1500);
/// Bounds the pause after sessions that ended early, and the addition to a pause while another replica serves the client.
const MAX_PAUSE: Duration = Duration::from_secs(2);
/// A session that lasts this long resets the pause.
pub(super) const MIN_HEALTHY_SESSION_DURATION: Duration = Duration::from_secs(5);
/// The handshake timeout doubles with each expiry, up to this factor. A pending attempt notices a recovery at once.
const MAX_TIMEOUT_FACTOR: u32 = 4;
const MAX_CONNECT_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// Replaces a standby connection whose replica has disappeared without closing it.
const STANDBY_RENEWAL_INTERVAL: Duration = Duration::from_secs(300);

/// An accepted session, the index of its replica, and whether its request allowed a relay.
type AcceptedSession = (Connection, u64, bool);
type Attempt = Pin<Box<dyn Future<Output = AcceptedSession> + Send>>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ClientKind {
    Node,
    /// A node that is passing its relays.
    FallbackNode,
    /// The same in a large network, all of whose nodes may be doing so. It makes one attempt at each replica in a turn,
    /// and a second only to ask a follower for a relay.
    NodeInTurn,
    Relay,
}

pub struct LeaderSearch {
    replicas: Arc<Replicas>,
    pub(super) kind: ClientKind,
    /// By address. `None` for that of the current leader.
    attempts: Vec<Option<Attempt>>,
    leader_index: watch::Sender<Option<u64>>,
    /// The latest time at which a busy replica expects the client.
    return_time: Arc<Mutex<Option<Instant>>>,
    accepted_at: Instant,
    pause: Backoff,
    /// The last session was accepted only after a request for a relay.
    pub(super) needs_relay: bool,
}

impl LeaderSearch {
    pub fn new(replicas: Arc<Replicas>, kind: ClientKind) -> Self {
        let mut search = Self {
            attempts: replicas.addresses.iter().map(|_| None).collect(),
            replicas,
            kind,
            leader_index: watch::Sender::new(None),
            return_time: Arc::default(),
            accepted_at: Instant::now(),
            pause: Backoff::new(2 * MIN_RETRY_INTERVAL, MAX_PAUSE),
            needs_relay: false,
        };
        search.start_missing_attempts(Duration::ZERO, false);
        search
    }

    /// Lets the first request to each replica ask for a relay.
    pub(super) fn start_with_relay(&mut self) {
        self.attempts.fill_with(|| None);
        self.start_missing_attempts(Duration::ZERO, true);
    }

    /// Returns a session with a leader other than the current one, which it replaces, and the index of its address.
    /// Cancel-safe.
    pub async fn wait_for_leader(&mut self) -> (Connection, usize) {
        let (address_index, (connection, leader_index, needs_relay)) = poll_fn(|context| {
            for (address_index, attempt) in self.attempts.iter_mut().enumerate() {
                if let Some(Poll::Ready(session)) = attempt.as_mut().map(|attempt| attempt.as_mut().poll(context)) {
                    return Poll::Ready((address_index, session));
                }
            }
            Poll::Pending
        })
        .await;
        self.start_missing_attempts(apply_jitter(MAX_RETRY_INTERVAL), false);
        (self.needs_relay, self.accepted_at) = (needs_relay, Instant::now());
        self.attempts[address_index] = None;
        self.leader_index.send_replace(Some(leader_index));
        (connection, address_index)
    }

    /// Reports that the current session has ended.
    pub fn forget_leader(&mut self) {
        if self.accepted_at.elapsed() >= MIN_HEALTHY_SESSION_DURATION {
            self.pause.reset_delay();
        }
        self.leader_index.send_replace(None);
        let delay = self.pause.take_delay();
        self.start_missing_attempts(delay, false);
    }

    /// Like [`Self::forget_leader`], and also replaces the standby connections.
    pub(super) fn restart_attempts(&mut self) {
        self.attempts.fill_with(|| None);
        self.pause.reset_delay();
        self.forget_leader();
    }

    fn start_missing_attempts(&mut self, delay: Duration, needs_relay: bool) {
        for (attempt, address) in
            self.attempts.iter_mut().zip(&self.replicas.addresses).filter(|(attempt, _)| attempt.is_none())
        {
            let dialer = Dialer {
                transport: self.replicas.transport.clone(),
                address: address.clone(),
                kind: self.kind,
                leader_index: self.leader_index.subscribe(),
                return_time: Arc::clone(&self.return_time),
                needs_relay,
            };
            *attempt = Some(Box::pin(dialer.retry_until_accepted(delay)));
        }
    }
}

struct Dialer {
    transport: Transport,
    address: String,
    kind: ClientKind,
    leader_index: watch::Receiver<Option<u64>>,
    return_time: Arc<Mutex<Option<Instant>>>,
    /// The previous request has expired, and no replica had accepted the client.
    needs_relay: bool,
}

impl Dialer {
    async fn retry_until_accepted(mut self, delay: Duration) -> AcceptedSession {
        sleep(delay).await;
        let mut retry_interval = match self.kind {
            ClientKind::Node | ClientKind::Relay => Backoff::new(MIN_RETRY_INTERVAL, MAX_RETRY_INTERVAL),
            ClientKind::FallbackNode => Backoff::new(MIN_RETRY_INTERVAL, MAX_FALLBACK_RETRY_INTERVAL),
            ClientKind::NodeInTurn => {
                self.transport.connect_retry_interval = TURN_DURATION;
                Backoff::new(2 * TURN_DURATION, 2 * TURN_DURATION)
            }
        };
        let mut standby_delay = Backoff::new(MIN_RETRY_INTERVAL, MAX_PAUSE);
        let (max_timeout, mut has_warned) = (MAX_TIMEOUT_FACTOR * self.transport.handshake_timeout, false);
        loop {
            let mut retry_time = Instant::now() + retry_interval.take_delay();
            let error = match self.request_session().await {
                Ok(session) => return session,
                Err(error) => error,
            };
            if let TransportError::Busy(delay) = error {
                retry_time = retry_time.max(Instant::now() + delay);
                *self.return_time.lock().unwrap() = Some(retry_time);
            } else if self.leader_index.borrow().is_none() && !std::mem::replace(&mut has_warned, true) {
                tracing::warn!(address = self.address, %error, "cannot reach the ledger at this address; retrying");
            }
            if is_timeout(&error) && self.leader_index.borrow().is_none() {
                let Transport { handshake_timeout, connect_retry_interval, .. } = &mut self.transport;
                *handshake_timeout = max_timeout.min(handshake_timeout.mul_f64(rand::random_range(1.5..=2.0)));
                *connect_retry_interval =
                    MAX_CONNECT_RETRY_INTERVAL.min(2 * *connect_retry_interval).max(*connect_retry_interval);
            }
            if !(self.kind == ClientKind::NodeInTurn && self.needs_relay && !self.is_leader_busy()) {
                sleep_until(retry_time).await;
            }
            self.wait_while_served(standby_delay.take_delay()).await;
        }
    }

    async fn request_session(&mut self) -> Result<AcceptedSession, TransportError> {
        let leader_index = *self.leader_index.borrow();
        let is_relay_request = std::mem::take(&mut self.needs_relay)
            && leader_index.is_none()
            && self.kind != ClientKind::Relay
            && !self.is_leader_busy();
        let request = match leader_index {
            _ if self.kind == ClientKind::Relay => SessionRequest::Uplink { leader_index },
            Some(leader_index) => SessionRequest::Standby { leader_index },
            None if is_relay_request => SessionRequest::Relay,
            None => SessionRequest::Node,
        };
        let mut leader_receiver = self.leader_index.clone();
        let other_session = async move { leader_receiver.wait_for(Option::is_some).await.map(drop) };
        let mut connection = open_session(&self.transport, &self.address, request).await?;
        let expiry = async {
            self.wait_while_served(apply_jitter(STANDBY_RENEWAL_INTERVAL)).await;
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

    /// A follower must not carry the client past the admission of a busy leader.
    fn is_leader_busy(&self) -> bool {
        self.return_time.lock().unwrap().is_some_and(|time| time.elapsed() < MAX_PAUSE)
    }

    /// Returns once the client has no session, or after at most `duration`.
    async fn wait_while_served(&mut self, duration: Duration) {
        let _ = timeout(duration, self.leader_index.wait_for(Option::is_none)).await;
    }
}

fn is_timeout(error: &TransportError) -> bool {
    match error {
        TransportError::Io(error) => error.kind() == io::ErrorKind::TimedOut,
        error => matches!(error, TransportError::HandshakeTimeout(_)),
    }
}
