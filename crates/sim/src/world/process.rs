//! One process of a node: its start, its clocks, and the input log from which a memory snapshot is rebuilt.

use std::{rc::Rc, sync::Arc};

use rand::Rng;
use sablewire_archive::MemoryDirectory;
use sablewire_proto::Timestamp;
use sablewire_scenario::NodeIndex;
use sablewire_store::{StoreError, Wal};
use sablewire_switch::{Entropy, Environment, JobMode, Output, Switch, Time, config::Identity};

use super::{Host, HostId, US_PER_MS, World, log::PendingWrites, results::ResultWriter};
use crate::SimulatedDisk;

const INITIAL_TIME_MS: u64 = 1_800_000_000_000;
const NOMINAL_CLOCK_RATE: u64 = 1000;

#[derive(Default)]
pub(super) struct Machine {
    pub host: Host,
    pub process: Option<Box<Process>>,
    /// The clock of the next process.
    clock: Clock,
    /// The sum of the steps of the wall clock.
    wall_offset_ms: i64,
}

pub(super) struct Process {
    pub switch: Switch,
    pub wal: Wal<SimulatedDisk>,
    pub pending: PendingWrites,
    pub clock: Clock,
    pub busy_until_us: u64,
    pub wake_at_us: Option<u64>,
    /// The process had a grant for its handshakes at the end of its last cycle.
    pub has_grant: bool,
    /// The time that the monotonic clock has missed while the process was in a snapshot.
    missed_ms: u64,
    input_log: Option<InputLog>,
    pub(super) results: ResultWriter,
}

type Input = Rc<dyn Fn(&mut Switch, &mut ResultWriter)>;

/// A switch is deterministic, so the same calls reproduce its memory and its result files.
#[derive(Clone)]
struct InputLog {
    recover_switch: Rc<dyn Fn(&ResultWriter) -> Switch>,
    initial_results: MemoryDirectory,
    inputs: Vec<Input>,
}

#[derive(Clone)]
pub(super) struct ProcessImage {
    input_log: InputLog,
    pending: PendingWrites,
    clock: Clock,
    missed_ms: u64,
    time_us: u64,
}

#[derive(Clone, Copy)]
pub(super) struct Clock {
    origin_ms: u64,
    /// Local milliseconds per true second.
    rate: u64,
}

impl Default for Clock {
    fn default() -> Self {
        Self { origin_ms: INITIAL_TIME_MS, rate: NOMINAL_CLOCK_RATE }
    }
}

impl Clock {
    fn to_local_time(self, true_us: u64) -> Timestamp {
        Timestamp(self.origin_ms + true_us * self.rate / (NOMINAL_CLOCK_RATE * US_PER_MS))
    }

    pub fn to_true_us(self, local_time: Timestamp) -> u64 {
        local_time.0.saturating_sub(self.origin_ms).saturating_mul(NOMINAL_CLOCK_RATE * US_PER_MS).div_ceil(self.rate)
    }
}

impl Machine {
    pub fn read_time(&self, true_us: u64) -> Time {
        let (clock, missed_ms) =
            self.process.as_ref().map_or((self.clock, 0), |process| (process.clock, process.missed_ms));
        let monotonic = clock.to_local_time(true_us);
        Time { monotonic, wall: Timestamp((monotonic.0 + missed_ms).saturating_add_signed(self.wall_offset_ms)) }
    }
}

impl Process {
    /// Every call that changes the switch goes through this method or [`Self::discard_input_log`].
    pub fn apply_input<R>(&mut self, input: impl FnOnce(&mut Switch) -> R + Clone + 'static) -> R {
        self.apply_storage_input(move |switch, _| input(switch))
    }

    /// Like [`Self::apply_input`], for a call that changes the result files too.
    pub fn apply_storage_input<R>(
        &mut self,
        input: impl FnOnce(&mut Switch, &mut ResultWriter) -> R + Clone + 'static,
    ) -> R {
        if let Some(log) = &mut self.input_log {
            let input = input.clone();
            log.inputs.push(Rc::new(move |switch, results| _ = input.clone()(switch, results)));
        }
        input(&mut self.switch, &mut self.results)
    }

    /// Returns the switch for a call that cannot be repeated. Later backups of this process have no memory.
    pub fn discard_input_log(&mut self) -> &mut Switch {
        self.input_log = None;
        &mut self.switch
    }

    pub fn take_outputs(&mut self) -> Vec<Output> {
        self.apply_input(|switch| std::iter::from_fn(|| switch.poll_output()).collect())
    }

    pub fn capture_image(&self, time_us: u64) -> Option<ProcessImage> {
        Some(ProcessImage {
            input_log: self.input_log.clone()?,
            pending: self.pending.clone(),
            clock: self.clock,
            missed_ms: self.missed_ms,
            time_us,
        })
    }
}

impl World {
    /// Sets the error of a node's clock from its next start on. Within a process the clock is monotonic.
    pub fn set_clock_skew(&mut self, node: NodeIndex, offset_ms: i64, drift_ms_per_second: i64) {
        self.get_machine_mut(self.get_primary(node)).clock = Clock {
            origin_ms: INITIAL_TIME_MS.saturating_add_signed(offset_ms),
            rate: NOMINAL_CLOCK_RATE.saturating_add_signed(drift_ms_per_second),
        };
    }

    /// Returns whether the wall clock of any machine of `node` reads `time`.
    pub fn has_wall_time(&self, node: NodeIndex, time: Timestamp) -> bool {
        self.nodes[node as usize].machines.iter().any(|machine| machine.read_time(self.now_us).wall == time)
    }

    /// Steps the wall clock of a node, which keeps the step across restarts.
    pub fn step_wall_clock(&mut self, node: NodeIndex, step_ms: i64) {
        self.trace_event(format_args!("wall clock step of {node} by {step_ms} ms"));
        self.fault_count += 1;
        self.nodes[node as usize].machines.iter_mut().for_each(|machine| machine.wall_offset_ms += step_ms);
        self.checker.iter_mut().for_each(|checker| checker.record_clock_step(node, step_ms));
    }

    /// Moves both clocks of a running node forward, as a suspend does.
    pub fn advance_clock(&mut self, node: NodeIndex, step_ms: u64) {
        self.trace_event(format_args!("clock step of {node} by {step_ms} ms"));
        self.fault_count += 1;
        if let Some(process) = &mut self.get_machine_mut(self.get_primary(node)).process {
            process.clock.origin_ms += step_ms;
        }
    }

    pub(super) fn recover_node(&mut self, host: HostId) -> Result<(), StoreError> {
        if self.get_machine(host).process.is_some() {
            return Ok(());
        }
        let (wal, stored) = Wal::open_storage(self.get_host(host).disk.clone(), self.config.wal, self.rng.random())?;
        let replay_batches = self.get_host(host).replay_batches.clone();
        let (environment, machine) = (self.build_environment(host), self.get_machine(host));
        let (time, disk_state, clock) = (machine.read_time(self.now_us), machine.host.disk_state, machine.clock);
        let job_mode = if self.config.onion_job_delay_us.is_some() { JobMode::Always } else { JobMode::Never };
        let recover_switch = move |results: &ResultWriter| {
            let environment = Environment { result_directory: results.directory.clone(), ..environment.clone() };
            let mut switch =
                Switch::recover(environment, time, disk_state, stored.snapshot.as_deref(), &stored.records)
                    .unwrap_or_else(|error| panic!("node {host} cannot load its stored state: {error}"));
            switch.set_job_mode(job_mode);
            replay_batches.iter().for_each(|batch| switch.restore_replay_batch(batch).expect("the batch is intact"));
            switch
        };
        let results = ResultWriter::new(machine.host.disk.result_directory());
        let switch = recover_switch(&results);
        let is_logged = self.config.snapshot_nodes.contains(&host.node);
        let input_log = is_logged.then(|| InputLog {
            recover_switch: Rc::new(recover_switch),
            initial_results: MemoryDirectory::clone(&results.directory),
            inputs: Vec::new(),
        });
        let (pending, busy_until_us, wake_at_us, has_grant, missed_ms) = Default::default();
        self.install_process(
            host,
            Process {
                switch,
                wal,
                pending,
                clock,
                busy_until_us,
                wake_at_us,
                has_grant,
                missed_ms,
                input_log,
                results,
            },
        );
        Ok(())
    }

    /// Rebuilds the process of `image`, whose monotonic clock continues in `delay_ms` from its value in the snapshot.
    pub(super) fn resume_process(&mut self, host: HostId, image: ProcessImage, delay_ms: u64) {
        let ProcessImage { mut input_log, pending, mut clock, missed_ms, time_us } = image;
        // The daemon reads the operating system's generator, which a snapshot does not repeat.
        let entropy = Entropy::Seed(self.rng.random());
        input_log.inputs.push(Rc::new(move |switch, _| switch.set_entropy(entropy)));
        let mut results = ResultWriter::new(Arc::new(input_log.initial_results.clone()));
        let mut switch = (input_log.recover_switch)(&results);
        input_log.inputs.iter().for_each(|input| input(&mut switch, &mut results));
        self.get_host_mut(host).disk.replace_result_directory(results.directory.clone());
        let (wal, _) = Wal::open_storage(self.get_host(host).disk.clone(), self.config.wal, self.rng.random())
            .expect("a restored disk has no injected fault");
        let gap_ms = clock.to_local_time(self.now_us + delay_ms * US_PER_MS).ms_since(clock.to_local_time(time_us));
        clock.origin_ms -= gap_ms;
        let (missed_ms, input_log) = (missed_ms + gap_ms, Some(input_log));
        let (busy_until_us, wake_at_us, has_grant) = Default::default();
        self.install_process(
            host,
            Process {
                switch,
                wal,
                pending,
                clock,
                busy_until_us,
                wake_at_us,
                has_grant,
                missed_ms,
                input_log,
                results,
            },
        );
    }

    fn install_process(&mut self, host: HostId, process: Process) {
        let (now_us, machine) = (self.now_us, self.get_machine_mut(host));
        machine.process = Some(Box::new(process));
        let wall_time = machine.read_time(now_us).wall;
        self.trace_event(format_args!("start of {host}"));
        self.run_check(|checker, world| {
            checker.record_start(world, host, wall_time);
            checker.check_durable_state(world, host, None)
        });
    }

    fn build_environment(&mut self, host: HostId) -> Environment {
        let announcement = self.plan.genesis.nodes[host.node as usize].clone();
        let mut config = self.config.switch.clone();
        config.admission.policy = self.plan.node_policies[host.node as usize];
        config.pays_quotes &= self.plan.pays_quotes[host.node as usize];
        Environment {
            identity: Identity {
                network_id: self.network_id,
                alias: announcement.alias,
                address: announcement.address,
            },
            config,
            keyring: Arc::new(self.get_keyring(host.node)),
            graph: self.graph.clone(),
            result_directory: self.get_host(host).disk.result_directory(),
            entropy: Entropy::Seed(self.rng.random()),
            has_predecessor_ended: self.get_host(host).has_predecessor_ended,
            ended_instance_id: None,
        }
    }
}
