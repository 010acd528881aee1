//! The discrete-event loop.

mod backup;
mod faults;
mod host;
mod ledger;
mod log;
mod network;
mod node;
mod process;
mod queue;
mod results;
mod second_copy;

use std::sync::Arc;

use foldhash::HashMap;
pub use host::HostId;
pub use network::{Envelope, Payload};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use sablewire_admission::AdmissionConfig;
use sablewire_api::{ForwardError, PaymentView};
use sablewire_ledger_core::LedgerState;
use sablewire_proto::{
    Msat, NodeId,
    crypto::Keyring,
    ledger::{
        ChannelRecord, ChannelStatus, DEFAULT_LEASE_MS, GenesisError, LedgerParameters, SHORT_DISPUTE_WINDOW_TICKS,
    },
};
use sablewire_routing::Graph;
use sablewire_scenario::{NetworkPlan, NodeIndex, Scenario};
use sablewire_store::WalOptions;
use sablewire_switch::{Alert, Switch, config::SwitchConfig};

use self::{host::Host, ledger::LedgerProcess, network::Connection, node::Node, process::Machine, queue::EventQueue};
use crate::{Coverage, HashKeyring, SimulatedDisk, checker::Checker};

/// The ledger's index among the hosts.
pub const LEDGER: NodeIndex = NodeIndex::MAX;
const US_PER_MS: u64 = 1000;

#[derive(Clone, Debug)]
pub struct WorldConfig {
    pub ledger: LedgerParameters,
    pub switch: SwitchConfig,
    pub wal: WalOptions,
    /// How long the ledger waits for a silent process before it gives its node to another.
    pub lease_ms: u64,
    /// The nodes that start with an empty ledger account.
    pub unfunded_nodes: Vec<NodeIndex>,
    /// The nodes whose inputs are logged, so that their backups include the memory.
    pub snapshot_nodes: Vec<NodeIndex>,
    /// A message takes between a quarter of this and all of it.
    pub max_latency_us: u64,
    pub write_latency_us: u64,
    /// A node handles the inputs that arrive during a write at once. Otherwise they form its next batch.
    pub is_pipelined: bool,
    /// If set, onions are built in jobs, which end at the next cycle and after this time at the latest.
    pub onion_job_delay_us: Option<u64>,
    /// Verifies the promises after every step.
    pub is_checked: bool,
    /// Prints every message and fault to standard error.
    pub is_traced: bool,
}

impl WorldConfig {
    /// Returns the daemons' defaults, with latencies like those of processes on one machine, and with a dispute window and
    /// a force-close timeout that a run can wait for.
    pub fn new(tick_ms: u64, admission: AdmissionConfig) -> Self {
        Self {
            ledger: LedgerParameters {
                tick_ms,
                dispute_window_ticks: SHORT_DISPUTE_WINDOW_TICKS,
                wait_for_start: true,
                ..LedgerParameters::default()
            },
            switch: SwitchConfig {
                admission,
                max_stall_ticks: Some(SHORT_DISPUTE_WINDOW_TICKS),
                ..SwitchConfig::default()
            },
            wal: WalOptions { min_growth_bytes: 4096, ..WalOptions::default() },
            lease_ms: DEFAULT_LEASE_MS,
            unfunded_nodes: Vec::new(),
            snapshot_nodes: Vec::new(),
            max_latency_us: 400,
            write_latency_us: 300,
            is_pipelined: false,
            onion_job_delay_us: None,
            is_checked: false,
            is_traced: false,
        }
    }
}

enum Event {
    Deliver(Box<Envelope>),
    Wake(HostId),
    Tick,
    Action(Box<dyn FnOnce(&mut World)>),
}

type Interceptor = Box<dyn FnMut(&mut World, &mut Envelope) -> bool>;

/// A ledger, its nodes, and the network between them.
pub struct World {
    pub config: WorldConfig,
    pub plan: NetworkPlan,
    pub network_id: NodeId,
    pub rng: ChaCha8Rng,
    /// What senders have reported, with the time in ms.
    pub resolved_payments: Vec<(u64, NodeIndex, PaymentView)>,
    pub alerts: Vec<(NodeIndex, Alert)>,
    /// Recorded only if [`WorldConfig::is_checked`].
    pub refusals: Vec<(NodeIndex, ForwardError)>,
    pub message_count: u64,
    pub fault_count: u64,
    /// The situations that are counted as they occur.
    pub coverage: Coverage,
    pub(crate) checker: Option<Box<Checker>>,
    now_us: u64,
    /// The value of `now_us` at time 0.
    origin_us: u64,
    queue: EventQueue<Event>,
    nodes: Vec<Node>,
    node_indices: HashMap<NodeId, NodeIndex>,
    graph: Arc<Graph>,
    ledger: LedgerProcess,
    connections: HashMap<[HostId; 2], Connection>,
    interceptor: Option<Interceptor>,
}

impl World {
    /// Starts the network of `scenario` and runs it to time 0, when every channel is usable.
    pub fn new(scenario: &Scenario, config: WorldConfig) -> Result<Self, GenesisError> {
        let policy = config.switch.admission.policy;
        let mut plan =
            NetworkPlan::new(scenario, policy, HashKeyring::from_seed, |node| format!("node{node}.invalid:1"));
        config.unfunded_nodes.iter().for_each(|node| plan.genesis.accounts[*node as usize].balance_msat = Msat::ZERO);
        let ledger_keyring = HashKeyring::from_seed(&plan.ledger_seed);
        let network_id = ledger_keyring.node_id();
        let mut world = Self {
            network_id,
            rng: ChaCha8Rng::seed_from_u64(scenario.seed),
            resolved_payments: Vec::new(),
            alerts: Vec::new(),
            refusals: Vec::new(),
            message_count: 0,
            fault_count: 0,
            checker: config.is_checked.then(|| Box::new(Checker::new(&scenario.topology))),
            now_us: 0,
            origin_us: 0,
            queue: EventQueue::default(),
            nodes: plan.node_seeds.iter().map(|seed| Node::new(HashKeyring::from_seed(seed), network_id)).collect(),
            node_indices: plan.node_ids.iter().copied().zip(0..).collect(),
            graph: Arc::new(Graph::from_snapshot(&plan.build_graph_snapshot())),
            ledger: LedgerProcess::new(LedgerState::from_genesis(&plan.genesis, config.ledger)?, ledger_keyring),
            connections: HashMap::default(),
            interceptor: None,
            coverage: Coverage::default(),
            config,
            plan,
        };
        world.list_nodes().for_each(|node| world.add_neighbors(node, LEDGER));
        scenario.topology.channels.iter().for_each(|channel| world.add_neighbors(channel.nodes[0], channel.nodes[1]));
        let max_round_trip_ms = scenario.placement.regions.as_ref().map_or(0, |regions| world.delay_links(regions));
        world.list_nodes().chain([LEDGER]).for_each(|node| world.start_host(world.get_primary(node)));
        world.run_for(
            2 * network::MAX_RECONNECT_DELAY_MS
                + 10 * max_round_trip_ms
                + 20 * (world.config.max_latency_us + world.config.write_latency_us) / US_PER_MS,
        );
        world.origin_us = world.now_us;
        world.ledger.service.request_start();
        world.produce_block();
        Ok(world)
    }

    pub fn now_ms(&self) -> u64 {
        self.to_ms(self.now_us)
    }

    fn to_ms(&self, time_us: u64) -> u64 {
        time_us.saturating_sub(self.origin_us) / US_PER_MS
    }

    pub fn list_nodes(&self) -> std::ops::Range<NodeIndex> {
        0..self.nodes.len() as NodeIndex
    }

    /// Returns `None` while the node is down.
    pub fn find_switch(&self, node: NodeIndex) -> Option<&Switch> {
        self.find_host_switch(self.get_primary(node))
    }

    pub fn find_host_switch(&self, host: HostId) -> Option<&Switch> {
        self.get_machine(host).process.as_ref().map(|process| &process.switch)
    }

    pub fn get_disk(&self, node: NodeIndex) -> &SimulatedDisk {
        &self.get_host(self.get_primary(node)).disk
    }

    /// The neighbors of a node include the ledger.
    pub fn list_neighbors(&self, node: NodeIndex) -> &[NodeIndex] {
        if node == LEDGER { &self.ledger.neighbors } else { &self.nodes[node as usize].neighbors }
    }

    pub fn get_keyring(&self, node: NodeIndex) -> HashKeyring {
        self.nodes[node as usize].keyring
    }

    pub fn get_ledger_state(&self) -> &LedgerState {
        self.ledger.service.state()
    }

    /// Passes each message to `interceptor` as it is sent. It may change the message, and returns whether to deliver it.
    pub fn set_interceptor(&mut self, interceptor: impl FnMut(&mut World, &mut Envelope) -> bool + 'static) {
        self.interceptor = Some(Box::new(interceptor));
    }

    pub fn schedule_action(&mut self, delay_ms: u64, action: impl FnOnce(&mut World) + 'static) {
        self.queue.push(self.now_us + delay_ms * US_PER_MS, Event::Action(Box::new(action)));
    }

    pub fn run_for(&mut self, duration_ms: u64) {
        self.run_until(duration_ms, |_| false);
    }

    /// Runs until `condition` holds between two events, and returns whether that happened within `timeout_ms`.
    pub fn run_until(&mut self, timeout_ms: u64, mut condition: impl FnMut(&Self) -> bool) -> bool {
        let end_us = self.now_us + timeout_ms * US_PER_MS;
        while !condition(self) {
            let Some((time_us, event)) = self.queue.pop_due(end_us) else {
                self.now_us = end_us;
                return false;
            };
            self.now_us = time_us;
            match event {
                Event::Deliver(envelope) => self.deliver_envelope(*envelope),
                Event::Wake(host) => self.handle_wake(host),
                Event::Tick => self.produce_block(),
                Event::Action(action) => action(self),
            }
        }
        true
    }

    /// Returns whether every fault has ended and no HTLC, payment or close is pending.
    pub fn is_drained(&self) -> bool {
        let ledger = self.get_ledger_state();
        let is_idle = |switch: &Switch| {
            let info = switch.get_info();
            let open_channels =
                ledger.find_channels(info.node_id).filter(|record| record.status == ChannelStatus::Open);
            info.pending_htlc_count + info.pending_payment_count == 0
                && [info.channel_count, info.active_channel_count] == [open_channels.count(); 2]
                && info.is_synced
                && !switch.has_pending_refill()
                && info.pending_late_settle_msat.0 == 0
                && info.totals.received_late_settle_count == ledger.late_settles(info.node_id).len() as u64
        };
        let has_no_update_in_transit = |record: &ChannelRecord| {
            let [first, second] = record.nodes.map(|node_id| {
                let channel = self.find_switch(self.node_indices[&node_id])?.find_channel_state(record.scid)?;
                Some([&channel.outgoing, &channel.incoming].map(|direction| direction.proof.header.body.sequence))
            });
            record.status != ChannelStatus::Open || first == second.map(|[outgoing, incoming]| [incoming, outgoing])
        };
        self.list_nodes()
            .chain([LEDGER])
            .all(|node| self.get_host(self.get_primary(node)).is_reachable() && self.find_secondary(node).is_none())
            && self.list_nodes().all(|node| self.find_switch(node).is_some_and(is_idle))
            && ledger.channels().all(has_no_update_in_transit)
    }

    fn get_host(&self, host: HostId) -> &Host {
        if host == HostId::LEDGER { &self.ledger.host } else { &self.get_machine(host).host }
    }

    fn get_host_mut(&mut self, host: HostId) -> &mut Host {
        if host == HostId::LEDGER { &mut self.ledger.host } else { &mut self.get_machine_mut(host).host }
    }

    fn get_machine(&self, host: HostId) -> &Machine {
        &self.nodes[host.node as usize].machines[usize::from(host.machine_index)]
    }

    fn get_machine_mut(&mut self, host: HostId) -> &mut Machine {
        &mut self.nodes[host.node as usize].machines[usize::from(host.machine_index)]
    }

    pub(crate) fn trace_event(&self, description: std::fmt::Arguments) {
        if self.config.is_traced {
            eprintln!("{:>6} ms, tick {:>4}: {description}", self.now_ms(), self.get_ledger_state().tick());
        }
    }
}
