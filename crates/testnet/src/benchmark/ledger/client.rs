//! A synthetic client, which uses the same ledger client as a node.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use sablewire_graph::{GraphPosition, read_graph};
use sablewire_ledger_client::{ClientEvent, LedgerClient};
use sablewire_proto::{
    InstanceId, LockHash, Msat, NodeId, Preimage, Scid, Tick, Timestamp,
    crypto::{Keyring, Keys},
    graph::ChannelPolicy,
    ledger::{Acquisition, Claim, Heartbeat, LedgerEvent, LedgerRequest, Operation, Receipt, Transaction},
    lock::Opening,
    proof::{HashLock, Signed},
};
use sablewire_transport::Transport;
use tokio::{
    runtime::Handle,
    sync::watch,
    task::JoinSet,
    time::{Instant, sleep_until},
};

use super::{LedgerOptions, summary::Samples};

const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(4);
const MONITOR_INTERVAL: Duration = Duration::from_millis(5);
const GENESIS_GRAPH_VERSION: u64 = 1;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Role {
    Honest,
    /// Reads the tick every `MONITOR_INTERVAL`.
    Monitor,
    Duplicator,
    Unfunded,
    Joiner,
    /// Runs in a worker process, as an honest client without requests.
    Idle,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum RequestKind {
    Registration,
    Query,
    Policy,
    Duplicate,
    Unfunded,
}

pub(super) struct Workload {
    pub options: LedgerOptions,
    pub network_id: NodeId,
    pub addresses: Vec<String>,
    pub origin: Instant,
    pub load_start: watch::Sender<Option<Instant>>,
    pub samples: Mutex<Samples>,
    /// Runs the graph downloads, so that their verification does not delay the clients' sessions.
    graph_runtime: Handle,
}

impl Workload {
    pub fn new(options: LedgerOptions, network_id: NodeId, addresses: Vec<String>, graph_runtime: Handle) -> Self {
        let (origin, load_start) = (Instant::now(), watch::Sender::new(None));
        Self { options, network_id, addresses, origin, load_start, samples: Mutex::default(), graph_runtime }
    }

    pub fn lock_samples(&self) -> MutexGuard<'_, Samples> {
        self.samples.lock().expect("no thread panics while it holds the samples")
    }

    fn list_rates(&self, role: Role) -> Vec<(RequestKind, u32)> {
        let options = &self.options;
        match role {
            Role::Honest => vec![
                (RequestKind::Registration, options.registration_rate),
                (RequestKind::Query, options.query_rate),
                (RequestKind::Policy, options.policy_rate),
            ],
            Role::Duplicator => vec![(RequestKind::Duplicate, options.duplicate_rate)],
            Role::Unfunded => vec![(RequestKind::Unfunded, options.unfunded_rate)],
            Role::Monitor | Role::Joiner | Role::Idle => Vec::new(),
        }
    }
}

pub(super) fn derive_client_keys(index: u64) -> Keys {
    Keys::from_seed(&blake3::derive_key("sablewire ledger benchmark client", &index.to_le_bytes()))
}

/// A Poisson process.
#[derive(Clone, Copy)]
struct Arrivals {
    kind: RequestKind,
    mean_interval: Duration,
    next_time: Instant,
    end_time: Instant,
}

impl Arrivals {
    /// Returns false once the load has ended.
    fn advance(&mut self) -> bool {
        self.next_time += self.mean_interval.mul_f64(-(1.0 - rand::random::<f64>()).ln());
        self.next_time < self.end_time
    }
}

pub(super) struct Client {
    index: u64,
    role: Role,
    workload: Arc<Workload>,
    keys: Arc<Keys>,
    ledger: LedgerClient,
    graph_version: u64,
    relay_addresses: Vec<String>,
    /// Has at most one task, which returns the new version.
    graph_download: JoinSet<std::io::Result<u64>>,
    /// Whether the current session is relayed, once it has had a heartbeat.
    is_session_relayed: Option<bool>,
    is_ready: bool,
    next_heartbeat_time: Option<Instant>,
    arrivals: Vec<Arrivals>,
    /// By nonce or request id, with the scheduled time. Each new connection gets them again.
    pending_requests: HashMap<u64, (RequestKind, Instant, LedgerRequest)>,
}

impl Client {
    pub async fn run(index: u64, role: Role, relay_addresses: Vec<String>, workload: Arc<Workload>) {
        let mut load_start = workload.load_start.subscribe();
        if role == Role::Joiner {
            let _ = load_start.wait_for(Option::is_some).await;
        }
        load_start.mark_changed();
        let keys = Arc::new(derive_client_keys(index));
        let ledger = LedgerClient::new(keys.clone(), workload.network_id, workload.addresses.clone());
        let mut ledger = ledger.with_relays(relay_addresses.clone());
        ledger.set_node_count(workload.options.clients as usize + workload.options.idle_clients as usize);
        let mut client = Self {
            index,
            role,
            ledger,
            relay_addresses,
            graph_download: JoinSet::new(),
            is_session_relayed: None,
            keys,
            workload,
            graph_version: if role == Role::Joiner { 0 } else { GENESIS_GRAPH_VERSION },
            is_ready: false,
            next_heartbeat_time: None,
            arrivals: Vec::new(),
            pending_requests: HashMap::new(),
        };
        let (mut has_started, mut has_finished) = (false, false);
        loop {
            let due_time =
                client.arrivals.iter().map(|arrivals| arrivals.next_time).chain(client.next_heartbeat_time).min();
            tokio::select! {
                event = client.ledger.receive_event() => client.handle_event(event),
                () = async { sleep_until(due_time.expect("the branch is enabled")).await }, if due_time.is_some() => {
                    client.send_due_requests();
                }
                Some(Ok(Ok(version))) = client.graph_download.join_next() => client.finish_download(version),
                _ = load_start.changed(), if !has_started => {
                    let start_time = *load_start.borrow();
                    has_started = start_time.inspect(|start_time| client.start_load(*start_time)).is_some();
                }
            }
            // As a node does.
            let is_claim = |(kind, ..): &(RequestKind, _, _)| matches!(kind, RequestKind::Registration);
            if client.is_session_relayed.is_none() && client.pending_requests.values().any(is_claim) {
                client.ledger.bypass_relays();
            }
            if has_started
                && !has_finished
                && client.is_ready
                && client.graph_version > 0
                && client.arrivals.is_empty()
                && client.pending_requests.is_empty()
            {
                has_finished = true;
                client.workload.lock_samples().finished_count += 1;
            }
        }
    }

    fn start_load(&mut self, start_time: Instant) {
        let options = &self.workload.options;
        let end_time = start_time + Duration::from_millis(options.duration_ms.into());
        for (kind, rate) in self.workload.list_rates(self.role).into_iter().filter(|(_, rate)| *rate > 0) {
            let mean_interval = Duration::from_secs(options.clients.into()) / rate;
            self.arrivals.push(Arrivals { kind, mean_interval, next_time: start_time, end_time });
        }
        self.arrivals.retain_mut(Arrivals::advance);
    }

    fn send_due_requests(&mut self) {
        let now = Instant::now();
        if self.next_heartbeat_time.take_if(|time| *time <= now).is_some() {
            self.send_heartbeat(now);
        }
        while let Some(index) = self.arrivals.iter().position(|arrivals| arrivals.next_time <= now) {
            let (Arrivals { kind, next_time, .. }, id) = (self.arrivals[index], rand::random());
            let request = self.build_request(kind, id);
            self.ledger.send_request(&request);
            if self.role == Role::Honest {
                self.pending_requests.insert(id, (kind, next_time, request));
                self.workload.lock_samples().request_count += 1;
            }
            if !self.arrivals[index].advance() {
                self.arrivals.swap_remove(index);
            }
        }
    }

    fn send_heartbeat(&mut self, now: Instant) {
        let sent_at = Timestamp((now - self.workload.origin).as_micros() as u64);
        self.ledger.send_request(&LedgerRequest::Heartbeat { sent_at, graph_version: self.graph_version });
        if self.role == Role::Monitor {
            self.next_heartbeat_time = Some(now + MONITOR_INTERVAL);
        }
    }

    fn build_request(&self, kind: RequestKind, id: u64) -> LedgerRequest {
        let create_registration = |mut preimage: [u8; 32]| {
            let claim_count = if self.role == Role::Honest { 1 } else { self.workload.options.flood_claims };
            let create_claim = |index| {
                preimage[0] = index;
                Claim { opening: Opening::plain(Preimage(preimage)), deadline: Tick(u64::MAX) }
            };
            Operation::RegisterPreimages((0..claim_count).map(create_claim).collect())
        };
        let operation = match kind {
            RequestKind::Query => {
                let locks = vec![HashLock { hash: LockHash(rand::random()), expiry: Tick(0) }];
                return LedgerRequest::QueryRegistry { request_id: id, locks };
            }
            RequestKind::Policy => {
                let policy = ChannelPolicy { base_fee_msat: Msat(id % 100_000), ..ChannelPolicy::default() };
                Operation::UpdatePolicy { scid: Scid(self.index + 1), policy }
            }
            RequestKind::Registration | RequestKind::Unfunded => create_registration(rand::random()),
            RequestKind::Duplicate => {
                let next_tick = self.workload.lock_samples().tick_observations.last().map_or(0, |(_, tick)| tick.0) + 1;
                create_registration(blake3::hash(&next_tick.to_le_bytes()).into())
            }
        };
        let transaction = Transaction { author: self.keys.node_id(), nonce: id, operation };
        LedgerRequest::Submit(Box::new(Signed::new(transaction, &*self.keys, &self.workload.network_id)))
    }

    fn handle_event(&mut self, event: ClientEvent) {
        match event {
            ClientEvent::Connected => {
                if self.role == Role::Honest {
                    let acquisition = Acquisition { instance_id: InstanceId(1), ..Acquisition::default() };
                    self.ledger.send_request(&LedgerRequest::AcquireNode(Box::new(acquisition)));
                }
                self.ledger
                    .send_request(&LedgerRequest::Subscribe { node_id: self.keys.node_id(), late_settle_count: 0 });
                self.pending_requests.values().for_each(|(_, _, request)| self.ledger.send_request(request));
                self.next_heartbeat_time = (self.role != Role::Honest).then(Instant::now);
            }
            ClientEvent::Disconnected => {
                self.next_heartbeat_time = None;
                let mut samples = self.workload.lock_samples();
                samples.disconnection_count += 1;
                self.is_session_relayed
                    .take()
                    .into_iter()
                    .for_each(|is_relayed| samples.session_counts[usize::from(is_relayed)] -= 1);
            }
            ClientEvent::Event(LedgerEvent::Ownership(_)) => self.next_heartbeat_time = Some(Instant::now()),
            ClientEvent::Event(LedgerEvent::Heartbeat(heartbeat)) => self.handle_heartbeat(heartbeat),
            ClientEvent::Event(LedgerEvent::GraphUpdates { version, .. }) => self.graph_version = version,
            ClientEvent::Event(LedgerEvent::Registry(answer)) => self.finish_request(answer.request_id, None),
            ClientEvent::Event(LedgerEvent::Receipt { nonce, receipt }) => self.finish_request(nonce, Some(receipt)),
            ClientEvent::Event(_) => {}
        }
    }

    fn handle_heartbeat(&mut self, heartbeat: Heartbeat) {
        // A node answers an unrequested heartbeat with a request.
        let Some(sent_at) = heartbeat.requested_at else { return self.send_heartbeat(Instant::now()) };
        self.start_download(heartbeat.graph_version);
        let (send_time, mut samples) =
            (self.workload.origin + Duration::from_micros(sent_at.0), self.workload.lock_samples());
        let is_first = !std::mem::replace(&mut self.is_ready, true);
        samples.ready_count += usize::from(is_first);
        if self.is_session_relayed.replace(self.ledger.is_relayed()).is_none() {
            samples.session_counts[usize::from(self.ledger.is_relayed())] += 1;
        }
        let load_start = *self.workload.load_start.borrow();
        match (self.role, load_start) {
            (Role::Monitor, _) => {
                if samples.tick_observations.last().is_some_and(|(_, tick)| *tick != heartbeat.tick) {
                    samples.tick_changes.push((Instant::now(), heartbeat.tick));
                }
                return samples.tick_observations.push((send_time, heartbeat.tick));
            }
            (Role::Honest | Role::Joiner, Some(_)) => samples.heartbeat_latencies.push(send_time.elapsed()),
            _ => {}
        }
        let fraction = if is_first { rand::random() } else { 1.0 };
        self.next_heartbeat_time = Some(send_time + HEARTBEAT_INTERVAL.mul_f64(fraction));
    }

    /// A client with a relay and a graph stands for a node that maps the relay's file, and downloads nothing.
    fn start_download(&mut self, target_version: u64) {
        let has_shared_file = !self.relay_addresses.is_empty() && self.graph_version > 0;
        if self.graph_version >= target_version
            || has_shared_file
            || self.role == Role::Monitor
            || !self.graph_download.is_empty()
        {
            return;
        }
        let addresses = if self.relay_addresses.is_empty() { &self.workload.addresses } else { &self.relay_addresses };
        let (address, version) = (addresses[rand::random_range(0..addresses.len())].clone(), self.graph_version);
        let transport = Transport::new(self.keys.clone(), self.workload.network_id, 0);
        let target = GraphPosition { reset_count: 0, version: target_version };
        let download = async move { read_graph(&transport, &address, version, target).await };
        self.graph_download.spawn_on(download, &self.workload.graph_runtime);
    }

    fn finish_download(&mut self, version: u64) {
        if let (0, Some(start_time)) = (self.graph_version, *self.workload.load_start.borrow()) {
            self.workload.lock_samples().join_latencies.push(start_time.elapsed());
        }
        self.graph_version = self.graph_version.max(version);
    }

    fn finish_request(&mut self, id: u64, receipt: Option<Receipt>) {
        let Some((kind, scheduled_time, request)) = self.pending_requests.remove(&id) else { return };
        let (latency, mut samples) = (scheduled_time.elapsed(), self.workload.lock_samples());
        samples.answer_count += 1;
        match (kind, receipt, request) {
            (RequestKind::Query, None, _) => samples.query_latencies.push(latency),
            (RequestKind::Policy, Some(Receipt::Applied), _) => samples.policy_latencies.push(latency),
            (_, Some(Receipt::Rejected(_)), _) => samples.rejection_count += 1,
            (_, Some(Receipt::Registered(registrations)), LedgerRequest::Submit(transaction))
                if matches!((&registrations[..], &transaction.body.operation),
                    ([registration], Operation::RegisterPreimages(claims)) if registration.opening == claims[0].opening) =>
            {
                samples.claims.push((scheduled_time, registrations[0].tick));
                samples.registration_latencies.push(latency);
            }
            (_, receipt, request) => samples.error = Some(format!("{request:?} got the receipt {receipt:?}")),
        }
    }
}
