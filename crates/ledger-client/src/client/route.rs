//! Chooses the way to the ledger: through a relay while one works, and otherwise directly.
//!
//! Nothing that a relay says is authenticated, so each wait for one has a bound, after which the direct attempts start.
//! The two then race. A node that is connected directly tries its relays again, less often after each failed session.
//! In a large network, the direct attempts also wait for the node's [turn](super::turns), unless no relay is running.

use std::{future::pending, io, pin::Pin, sync::Arc, time::Duration};

use sablewire_transport::{Connection, TransportError};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::{
    Replicas,
    backoff::{Backoff, apply_jitter},
    create_timeout_error,
    leader_search::{ClientKind, LeaderSearch, MIN_HEALTHY_SESSION_DURATION},
    open_session,
    turns::{MAX_RELAY_WAIT, TURN_DURATION, Turn, TurnSchedule},
};
use crate::protocol::SessionRequest;

/// A relayed request that is unanswered for this long starts the direct attempts.
pub(super) const RELAY_RESPONSE_TIMEOUT: Duration = Duration::from_secs(1);
/// The least wait for an answer in a large network with relays. A slow ledger delays all sessions at once, and their
/// replacements would prolong that. A new leader replaces a session by itself, and a silent relay is bypassed.
const MIN_SHARED_RESPONSE_TIMEOUT: Duration = Duration::from_secs(32);
/// The longest wait for a session through a silent relay. One that reports a busy or absent ledger gets `MAX_RELAY_WAIT`.
/// Shorter waits multiply the handshakes after a failover, and a node with a claim does not wait. See journal/relays.md.
const MAX_SILENT_WAIT: Duration = Duration::from_secs(2);
/// A timer that is later than this shows that the node's own machine is overloaded, which further attempts would worsen.
const MAX_TIMER_DELAY: Duration = Duration::from_millis(100);
const MAX_POSTPONEMENT_COUNT: u32 = 3;
const RELAY_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(10);
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(100);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(10);
/// The time without relays after one has failed a session.
const MIN_PENALTY: Duration = Duration::from_secs(8);
/// The least time until a node of a large network returns to its relay, which outlasts the reconnections after a failover.
const MIN_SHARED_RETURN_DELAY: Duration = Duration::from_secs(120);
const MAX_PENALTY: Duration = Duration::from_secs(600);
/// A failover also ends a session early or lets the direct attempts win, so only this many such faults count as a failure.
const MAX_FAULT_COUNT: u32 = 3;
/// A relayed session of this length cancels the earlier faults.
const FAULT_MEMORY: Duration = Duration::from_secs(60);

type RelayAttempt = Pin<Box<dyn Future<Output = Result<Connection, TransportError>> + Send>>;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Route {
    None { since: Instant },
    Direct,
    Relayed { since: Instant },
}

pub(super) struct RouteSelector {
    pub replicas: Arc<Replicas>,
    relay_addresses: Vec<String>,
    route: Route,
    pub direct: Option<LeaderSearch>,
    /// When `direct` starts.
    fallback_time: Option<Instant>,
    pub turns: TurnSchedule,
    /// When `direct` is dropped, unless it has found a session.
    turn_end: Option<Instant>,
    has_most_of_turn: bool,
    /// How often `fallback_time` has moved since the relay's last answer.
    postponement_count: u32,
    relay_attempt: Option<RelayAttempt>,
    /// The node has had no session since it began to wait for a relay.
    is_awaiting_relay: bool,
    relay_index: usize,
    /// The relays that have failed since the last session.
    failure_count: usize,
    fault_count: u32,
    retry_interval: Backoff,
    penalty: Backoff,
}

impl RouteSelector {
    pub fn new(replicas: Arc<Replicas>, relay_addresses: Vec<String>) -> Self {
        let mut selector = Self {
            replicas,
            relay_index: rand::random_range(0..relay_addresses.len().max(1)),
            relay_addresses,
            route: Route::Direct,
            direct: None,
            fallback_time: None,
            turns: TurnSchedule::default(),
            turn_end: None,
            has_most_of_turn: false,
            postponement_count: 0,
            relay_attempt: None,
            is_awaiting_relay: false,
            failure_count: 0,
            fault_count: 0,
            retry_interval: Backoff::new(MIN_RETRY_INTERVAL, MAX_RETRY_INTERVAL),
            penalty: Backoff::new(MIN_PENALTY, MAX_PENALTY),
        };
        selector.start_search(Duration::ZERO);
        selector
    }

    pub fn is_relayed(&self) -> bool {
        matches!(self.route, Route::Relayed { .. })
    }

    /// Returns how long the current session may leave a request unanswered, if one of a small network may for `timeout`.
    pub fn extend_timeout(&self, timeout: Duration) -> Duration {
        let is_shared = !self.relay_addresses.is_empty() && self.turns.has_gaps();
        if is_shared { timeout.max(MIN_SHARED_RESPONSE_TIMEOUT) } else { timeout }
    }

    /// Returns a session that replaces the current one, if any. Cancel-safe.
    pub async fn wait_for_session(&mut self) -> Connection {
        loop {
            let turn_end = self.turn_end.filter(|_| self.direct.is_some());
            let Self { direct, relay_attempt, fallback_time, .. } = self;
            tokio::select! {
                biased;
                result = poll_optional(relay_attempt.as_mut()) => match result {
                    Ok(connection) => {
                        (self.direct, self.fallback_time, self.relay_attempt) = (None, None, None);
                        (self.route, self.failure_count) = (Route::Relayed { since: Instant::now() }, 0);
                        self.is_awaiting_relay = false;
                        self.retry_interval.reset_delay();
                        return connection;
                    }
                    Err(error) => self.retry_relay(&error),
                },
                (connection, _) = poll_optional(direct.as_mut().map(LeaderSearch::wait_for_leader)) => {
                    if self.is_relayed() {
                        self.penalize_relay("it has withheld an answer");
                    } else if std::mem::take(&mut self.is_awaiting_relay) {
                        if self.record_fault() {
                            self.penalize_relay("it delays new sessions");
                        } else {
                            // The return must neither delay the node's first requests nor add to a storm.
                            self.start_relay_attempt(apply_jitter(MIN_PENALTY));
                        }
                    }
                    if self.route != Route::Direct && self.turns.has_gaps() && !self.relay_addresses.is_empty() {
                        self.start_relay_attempt(apply_jitter(MIN_SHARED_RETURN_DELAY).max(self.penalty.get_delay() / 2));
                    }
                    (self.route, self.turn_end, self.fallback_time) = (Route::Direct, None, None);
                    return connection;
                }
                () = poll_optional(fallback_time.map(sleep_until)) => self.start_fallback(),
                () = poll_optional(turn_end.map(sleep_until)) => {
                    self.direct = None;
                    // A search that began late in the turn has had no time to succeed.
                    if self.has_most_of_turn {
                        self.turns.record_failed_turn();
                    }
                    self.request_direct_search();
                }
            }
        }
    }

    /// Sets when the oldest unanswered request of the current session was sent.
    pub fn set_oldest_request_time(&mut self, time: Option<Instant>) {
        if self.is_relayed() {
            time.into_iter().for_each(|time| _ = self.turns.record_wait(time));
            self.fallback_time = time.map(|time| time + RELAY_RESPONSE_TIMEOUT);
            if self.fallback_time.is_none_or(|time| time > Instant::now()) {
                (self.direct, self.postponement_count) = (None, 0);
            }
        }
    }

    /// Reports that the current session has ended.
    pub fn forget_session(&mut self) {
        let Route::Relayed { since } = self.route else {
            self.route = Route::None { since: Instant::now() };
            if self.turns.has_gaps() && !self.relay_addresses.is_empty() {
                self.start_relay_attempt(apply_jitter(MIN_PENALTY));
            }
            return self.direct.iter_mut().for_each(LeaderSearch::forget_leader);
        };
        if since.elapsed() >= FAULT_MEMORY {
            self.fault_count = 0;
        }
        if since.elapsed() < MIN_HEALTHY_SESSION_DURATION
            && self.record_fault()
            && !matches!(self.turns.enter_turn(Instant::now()), Turn::StartsAt(_))
        {
            self.penalize_relay("its sessions end early");
            self.route = Route::None { since: Instant::now() };
            self.start_direct_search();
        } else {
            self.start_search(apply_jitter(MIN_RETRY_INTERVAL));
        }
    }

    /// Drops every connection and attempt, and starts again.
    pub fn restart_attempts(&mut self) {
        match &mut self.direct {
            Some(search) if self.relay_addresses.is_empty() => search.restart_attempts(),
            _ => {
                self.direct = None;
                self.start_search(Duration::ZERO);
            }
        }
    }

    pub fn start_direct_search(&mut self) {
        let kind = if self.relay_addresses.is_empty() { ClientKind::Node } else { ClientKind::FallbackNode };
        self.direct.take_if(|search| search.kind == ClientKind::NodeInTurn && self.route != Route::Direct);
        self.direct.get_or_insert_with(|| LeaderSearch::new(Arc::clone(&self.replicas), kind));
        (self.fallback_time, self.turn_end) = (None, None);
    }

    /// As [`Self::start_direct_search`], in the node's next turn and for the duration of one.
    fn request_direct_search(&mut self) {
        self.fallback_time = None;
        if self.direct.is_some() {
            return;
        }
        match self.turns.enter_turn(Instant::now()) {
            Turn::Unlimited => self.start_direct_search(),
            Turn::StartsAt(time) => self.fallback_time = Some(time),
            Turn::EndsAt(time) => {
                self.direct = Some(LeaderSearch::new(Arc::clone(&self.replicas), ClientKind::NodeInTurn));
                (self.turn_end, self.has_most_of_turn) = (Some(time), time >= Instant::now() + TURN_DURATION / 2);
            }
        }
    }

    fn start_fallback(&mut self) {
        let is_late = self.fallback_time.is_some_and(|time| time.elapsed() > MAX_TIMER_DELAY);
        if is_late && self.postponement_count < MAX_POSTPONEMENT_COUNT {
            self.postponement_count += 1;
            self.fallback_time = Some(Instant::now() + apply_jitter(MAX_SILENT_WAIT));
        } else {
            self.request_direct_search();
        }
    }

    fn start_search(&mut self, relay_delay: Duration) {
        let now = Instant::now();
        (self.route, self.postponement_count) = (Route::None { since: self.turns.record_wait(now) }, 0);
        if self.relay_addresses.is_empty() {
            return self.start_direct_search();
        }
        (self.fallback_time, self.is_awaiting_relay) = (Some(now + apply_jitter(MAX_SILENT_WAIT)), true);
        self.start_relay_attempt(relay_delay);
    }

    fn retry_relay(&mut self, error: &TransportError) {
        let mut delay = self.retry_interval.take_delay();
        if let TransportError::Busy(return_delay) = *error {
            self.retry_interval.reset_delay();
            delay = return_delay.max(self.retry_interval.take_delay());
            if let (Route::None { since }, Some(time)) = (self.route, self.fallback_time)
                && time < since + MAX_RELAY_WAIT / 2
            {
                self.fallback_time = Some(since + apply_jitter(MAX_RELAY_WAIT));
            }
        } else {
            let address = &self.relay_addresses[self.relay_index];
            if self.failure_count < self.relay_addresses.len() {
                tracing::warn!(address, %error, "cannot reach the ledger through this relay");
            }
            self.failure_count += 1;
            self.relay_index = (self.relay_index + 1) % self.relay_addresses.len();
            // A failover of the ledger can end one attempt through a healthy relay.
            if self.failure_count > self.relay_addresses.len() {
                match error {
                    // The ledger's state cannot cause this, so it does not hit all nodes at once.
                    TransportError::Io(error) if error.kind() == io::ErrorKind::ConnectionRefused => {
                        self.start_direct_search()
                    }
                    _ => self.request_direct_search(),
                }
            }
        }
        self.start_relay_attempt(delay);
    }

    /// Returns whether the faults now count as a failure.
    fn record_fault(&mut self) -> bool {
        self.fault_count = self.fault_count.saturating_add(1);
        self.fault_count >= MAX_FAULT_COUNT
    }

    fn penalize_relay(&mut self, reason: &str) {
        if matches!(self.route, Route::Relayed { since } if since.elapsed() > MAX_PENALTY) {
            self.penalty.reset_delay();
        }
        let (address, delay) = (&self.relay_addresses[self.relay_index], self.penalty.take_delay());
        tracing::warn!(address, ?delay, "connecting directly instead of through this relay, because {reason}");
        self.relay_index = (self.relay_index + 1) % self.relay_addresses.len();
        self.start_relay_attempt(delay);
    }

    fn start_relay_attempt(&mut self, delay: Duration) {
        let (mut transport, address) =
            (self.replicas.transport.clone(), self.relay_addresses[self.relay_index].clone());
        transport.handshake_timeout = RELAY_ATTEMPT_TIMEOUT;
        let request_session = async move {
            let mut connection = open_session(&transport, &address, SessionRequest::Node).await?;
            connection.reader.receive_value::<u64>().await.map(|_| connection)
        };
        self.relay_attempt = Some(Box::pin(async move {
            sleep(delay).await;
            timeout(RELAY_ATTEMPT_TIMEOUT, request_session).await.map_err(|_| create_timeout_error())?
        }));
    }
}

/// Never returns without a `future`.
pub(super) async fn poll_optional<T>(future: Option<impl Future<Output = T>>) -> T {
    match future {
        Some(future) => future.await,
        None => pending().await,
    }
}
