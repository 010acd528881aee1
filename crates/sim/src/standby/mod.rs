//! Seeded fault schedules for a network in which every node has a standby.
//!
//! It runs the real switch, ledger service, `Replicator` and `Follower`, on a network that can cut each direction between
//! any two machines. Promise 9 leaves the checks no exception: see `checks`.

mod checks;
mod faults;
mod follower;
mod network;
mod primary;

use std::sync::Arc;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sablewire_admission::PolicyKind;
use sablewire_ledger_core::{ConnectionId, LedgerService, LedgerState};
use sablewire_proto::{
    Msat, NodeId,
    crypto::Keyring,
    ledger::{DiskClaim, LedgerParameters, Member},
};
use sablewire_routing::Graph;
use sablewire_scenario::{NetworkPlan, NodeIndex, Scenario};
use sablewire_standby::ReplicaState;

use self::{
    checks::Observations,
    follower::StandbyProcess,
    network::{MachineIndex, Message, Network},
    primary::NodeProcess,
};
use crate::HashKeyring;

const PAIR_COUNT: usize = 4;
/// Node `n` runs on the machines `2 * n` and `2 * n + 1`.
const LEDGER: MachineIndex = 2 * PAIR_COUNT;
const STEP_MS: u64 = 5;
const TICK_MS: u64 = 100;
const FAULT_PERIOD_MS: std::ops::Range<u64> = 1000..9000;
const MAX_DURATION_MS: u64 = 120_000;

/// A planted bug, which the checks must find.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PlantedBug {
    ConfirmWithoutStandby,
    ConfirmBeforeFlagIsCleared,
    AcknowledgeBeforeWrite,
}

/// How often a schedule has reached each situation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StandbyCoverage {
    pub fault_count: u64,
    pub lost_disk_count: u64,
    pub takeover_count: u64,
    /// The previous primary was still running.
    pub contested_takeover_count: u64,
    pub settled_payment_count: u64,
}

#[derive(Clone, Default)]
struct Disk {
    snapshot: Option<Vec<u8>>,
    records: Vec<Vec<u8>>,
    replica: ReplicaState,
    was_refused: bool,
}

enum Process {
    Node(Box<NodeProcess>),
    Standby(Box<StandbyProcess>),
}

#[derive(Default)]
struct Machine {
    disk: Disk,
    backup: Disk,
    process: Option<Process>,
    /// Until then the process is paused, or is not started.
    stopped_until_ms: u64,
}

struct Simulation {
    rng: ChaCha8Rng,
    planted_bug: Option<PlantedBug>,
    is_traced: bool,
    plan: NetworkPlan,
    graph: Arc<Graph>,
    network_id: NodeId,
    ledger: LedgerService,
    network: Network,
    machines: Vec<Machine>,
    observations: Observations,
    coverage: StandbyCoverage,
}

/// Returns the first violation of the schedule `seed`, if it has one. `is_traced` prints its faults and changes of role.
pub fn run_standby_schedule(
    seed: u64,
    planted_bug: Option<PlantedBug>,
    is_traced: bool,
) -> Result<StandbyCoverage, String> {
    let mut scenario = Scenario { seed, tick_ms: TICK_MS, ..Scenario::default() };
    scenario.topology.aliases = (0..PAIR_COUNT).map(|node| format!("n{node}")).collect();
    for node in 0..PAIR_COUNT {
        scenario
            .topology
            .connect_nodes([node, (node + 1) % PAIR_COUNT].map(|node| node as NodeIndex), Msat(10_000_000_000));
    }
    let get_address = |node| create_member(2 * node as usize).address;
    let plan = NetworkPlan::new(&scenario, PolicyKind::default(), HashKeyring::from_seed, get_address);
    let keyring = HashKeyring::from_seed(&plan.ledger_seed);
    let parameters = LedgerParameters { tick_ms: TICK_MS, ..LedgerParameters::default() };
    let state = LedgerState::from_genesis(&plan.genesis, parameters).expect("the genesis is valid");
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut machines = Vec::from_iter((0..=LEDGER).map(|_| Machine::default()));
    // These start with `--standby`.
    machines.iter_mut().skip(1).step_by(2).for_each(|machine| machine.disk.was_refused = true);
    let mut simulation = Simulation {
        network: Network::new(rng.random()),
        graph: Arc::new(Graph::from_snapshot(&plan.build_graph_snapshot())),
        network_id: keyring.node_id(),
        ledger: LedgerService::new(state, Arc::new(keyring)),
        observations: Observations::default(),
        coverage: StandbyCoverage::default(),
        rng,
        planted_bug,
        is_traced,
        plan,
        machines,
    };
    simulation
        .run_steps()
        .map_err(|violation| format!("seed {seed}, {} ms: {violation}", simulation.network.now_ms))?;
    Ok(simulation.coverage)
}

fn create_member(machine: MachineIndex) -> Member {
    Member { address: format!("machine.invalid:{machine}"), api_address: None }
}

fn find_machine(address: &str) -> MachineIndex {
    (0..LEDGER).find(|machine| create_member(*machine).address == address).expect("the address is a machine's")
}

impl std::ops::AddAssign for StandbyCoverage {
    fn add_assign(&mut self, other: Self) {
        self.fault_count += other.fault_count;
        self.lost_disk_count += other.lost_disk_count;
        self.takeover_count += other.takeover_count;
        self.contested_takeover_count += other.contested_takeover_count;
        self.settled_payment_count += other.settled_payment_count;
    }
}

impl Simulation {
    fn run_steps(&mut self) -> Result<(), String> {
        let mut idle_count = 0;
        for now_ms in (0..MAX_DURATION_MS).step_by(STEP_MS as usize) {
            self.network.now_ms = now_ms;
            if FAULT_PERIOD_MS.contains(&now_ms) {
                self.inject_random_fault();
                self.add_random_payment();
            }
            self.run_ledger();
            (0..LEDGER).try_for_each(|machine| self.run_machine(machine))?;
            if now_ms > FAULT_PERIOD_MS.end && now_ms.is_multiple_of(500) {
                idle_count = if self.find_unfinished_work().is_none() { idle_count + 1 } else { 0 };
            }
            if idle_count == 2 {
                return self.check_final_state();
            }
        }
        Err(format!("the network has not recovered: {:?}", self.find_unfinished_work()))
    }

    fn is_running(&self, machine: MachineIndex) -> bool {
        self.machines[machine].stopped_until_ms <= self.network.now_ms
    }

    fn can_connect(&self, machine: MachineIndex, target: MachineIndex) -> bool {
        self.is_running(target) && !self.network.is_cut(machine, target) && !self.network.is_cut(target, machine)
    }

    fn run_machine(&mut self, machine: MachineIndex) -> Result<(), String> {
        if !self.is_running(machine) {
            return Ok(());
        }
        let Machine { disk, process, .. } = &mut self.machines[machine];
        self.machines[machine].process = match process.take() {
            Some(Process::Node(process)) => self.run_node(machine, process)?,
            Some(Process::Standby(process)) => self.run_standby(machine, process)?,
            None if disk.replica.session.is_some() || disk.was_refused => Some(StandbyProcess::start(machine, disk)),
            None => Some(self.start_node(machine, DiskClaim::Current)),
        };
        Ok(())
    }

    /// Returns whether `connection` is new.
    fn connect_to_ledger(&mut self, machine: MachineIndex, connection: &mut Option<u64>) -> bool {
        let is_new = connection.is_none() && self.can_connect(machine, LEDGER);
        if is_new {
            let id = *connection.insert(self.network.open_connection(machine, LEDGER));
            self.ledger.open_connection(ConnectionId(id), self.plan.node_ids[machine / 2]);
        }
        is_new
    }

    fn run_ledger(&mut self) {
        if !self.is_running(LEDGER) {
            return;
        }
        let Self { ledger, network, .. } = self;
        ledger.set_time(network.now_ms);
        for (id, message) in network.receive_messages(LEDGER) {
            match message {
                Message::Request(request) => ledger.handle_request(ConnectionId(id), request),
                _ => ledger.close_connection(ConnectionId(id)),
            }
        }
        ledger.propose_grants().inspect(|block| ledger.apply_block(block));
        if network.now_ms.is_multiple_of(TICK_MS) {
            ledger.propose_block().inspect(|block| ledger.apply_block(block));
        }
        while let Some((ConnectionId(id), event)) = ledger.poll_event() {
            network.send_message(LEDGER, Some(id), Message::Event(event));
        }
        while let Some(ConnectionId(id)) = ledger.poll_evicted_connection() {
            network.close_connection(LEDGER, Some(id));
        }
    }

    fn trace_event(&self, machine: MachineIndex, description: std::fmt::Arguments) {
        if self.is_traced {
            eprintln!("{:>6} ms, machine {machine}: {description}", self.network.now_ms);
        }
    }
}
