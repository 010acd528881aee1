//! Drives a switch through the same cycle as the daemon: inputs, immediate outputs, a durable record, other outputs.

use std::sync::Arc;

use rand::Rng;
use sablewire_proto::{NodeId, Timestamp};
use sablewire_scenario::NodeIndex;
use sablewire_store::{StoreError, Wal};
use sablewire_switch::{DiskState, Entropy, Environment, MessageCodec, Output, Switch, Time, config::Identity};

use super::{Envelope, Event, Host, LEDGER, Payload, US_PER_MS, World};
use crate::{HashKeyring, SimulatedDisk};

const INITIAL_TIME_MS: u64 = 1_800_000_000_000;
const NOMINAL_CLOCK_RATE: u64 = 1000;

pub(super) struct Process {
    pub switch: Switch,
    wal: Wal<SimulatedDisk>,
    clock: Clock,
    busy_until_us: u64,
    wake_at_us: Option<u64>,
}

#[derive(Clone, Copy)]
struct Clock {
    origin_ms: u64,
    /// Local milliseconds per true second.
    rate: u64,
}

impl Clock {
    fn to_local_time(self, true_us: u64) -> Timestamp {
        Timestamp(self.origin_ms + true_us * self.rate / (NOMINAL_CLOCK_RATE * US_PER_MS))
    }

    fn to_true_us(self, local_time: Timestamp) -> u64 {
        local_time.0.saturating_sub(self.origin_ms).saturating_mul(NOMINAL_CLOCK_RATE * US_PER_MS).div_ceil(self.rate)
    }
}

pub(super) struct Node {
    pub host: Host,
    pub keyring: HashKeyring,
    pub process: Option<Box<Process>>,
    codec: MessageCodec,
    /// The clock of the next process.
    clock: Clock,
    /// The sum of the steps of the wall clock.
    wall_offset_ms: i64,
}

impl Node {
    pub fn new(keyring: HashKeyring, network_id: NodeId) -> Self {
        let codec = MessageCodec::new(Arc::new(keyring), network_id);
        let clock = Clock { origin_ms: INITIAL_TIME_MS, rate: NOMINAL_CLOCK_RATE };
        Self { host: Host::default(), keyring, process: None, codec, clock, wall_offset_ms: 0 }
    }

    pub fn read_time(&self, true_us: u64) -> Time {
        let monotonic = self.process.as_ref().map_or(self.clock, |process| process.clock).to_local_time(true_us);
        Time { monotonic, wall: Timestamp(monotonic.0.saturating_add_signed(self.wall_offset_ms)) }
    }
}

impl World {
    /// Runs an operator's `command` and makes its effects durable. Returns `None` if the node is down or paused, or
    /// crashes before it answers.
    pub fn execute_command<R>(&mut self, node: NodeIndex, command: impl FnOnce(&mut Switch) -> R) -> Option<R> {
        self.run_cycle(node, true, command)
    }

    /// Sets the error of a node's clock from its next start on. Within a process the clock is monotonic.
    pub fn set_clock_skew(&mut self, node: NodeIndex, offset_ms: i64, drift_ms_per_second: i64) {
        self.nodes[node as usize].clock = Clock {
            origin_ms: INITIAL_TIME_MS.saturating_add_signed(offset_ms),
            rate: NOMINAL_CLOCK_RATE.saturating_add_signed(drift_ms_per_second),
        };
    }

    /// Steps the wall clock of a node, which keeps the step across restarts.
    pub fn step_wall_clock(&mut self, node: NodeIndex, step_ms: i64) {
        self.trace_event(format_args!("wall clock step of {node} by {step_ms} ms"));
        self.fault_count += 1;
        self.nodes[node as usize].wall_offset_ms += step_ms;
        self.checker.iter_mut().for_each(|checker| checker.record_clock_step(node, step_ms));
    }

    /// Moves both clocks of a running node forward, as a suspend does.
    pub fn advance_clock(&mut self, node: NodeIndex, step_ms: u64) {
        self.trace_event(format_args!("clock step of {node} by {step_ms} ms"));
        self.fault_count += 1;
        if let Some(process) = &mut self.nodes[node as usize].process {
            process.clock.origin_ms += step_ms;
        }
    }

    pub(super) fn recover_node(&mut self, index: NodeIndex) -> Result<(), StoreError> {
        let node = &mut self.nodes[index as usize];
        if node.process.is_some() {
            return Ok(());
        }
        let (wal, recovered) = Wal::open_storage(node.host.disk.clone(), self.config.wal, self.rng.random())?;
        let (time, disk_state) = (node.read_time(self.now_us), node.host.disk_state);
        let switch = Switch::recover(
            self.build_environment(index),
            time,
            disk_state,
            recovered.snapshot.as_deref(),
            &recovered.records,
        )
        .unwrap_or_else(|error| panic!("node {index} cannot load its stored state: {error}"));
        let node = &mut self.nodes[index as usize];
        self.checker.iter_mut().for_each(|checker| checker.record_start(index, &switch, time.wall));
        node.process = Some(Box::new(Process { switch, wal, clock: node.clock, busy_until_us: 0, wake_at_us: None }));
        self.trace_event(format_args!("start of {index}"));
        self.run_check(|checker, world| checker.check_durable_state(world, index));
        Ok(())
    }

    pub(super) fn build_environment(&mut self, node: NodeIndex) -> Environment {
        let announcement = self.plan.genesis.nodes[node as usize].clone();
        let mut config = self.config.switch.clone();
        config.admission.policy = self.plan.node_policies[node as usize];
        Environment {
            identity: Identity {
                network_id: self.network_id,
                alias: announcement.alias,
                address: announcement.address,
            },
            config,
            keyring: Arc::new(self.get_keyring(node)),
            graph: self.graph.clone(),
            entropy: Entropy::Seed(self.rng.random()),
            has_predecessor_ended: self.get_host(node).disk_state == DiskState::Current,
        }
    }

    pub(super) fn handle_wake(&mut self, node: NodeIndex) {
        if let Some(process) = &mut self.nodes[node as usize].process
            && process.wake_at_us.take_if(|time_us| *time_us == self.now_us).is_some()
        {
            self.run_node_when_idle(node);
        }
    }

    pub(super) fn run_node_when_idle(&mut self, node: NodeIndex) {
        match self.nodes[node as usize].process.as_ref().map(|process| process.busy_until_us) {
            Some(busy_until_us) if busy_until_us > self.now_us => self.schedule_wake(node, busy_until_us),
            _ => _ = self.run_cycle(node, false, |_| ()),
        }
    }

    fn schedule_wake(&mut self, node: NodeIndex, time_us: u64) {
        if let Some(process) = &mut self.nodes[node as usize].process
            && process.wake_at_us.is_none_or(|scheduled_us| time_us < scheduled_us)
        {
            process.wake_at_us = Some(time_us);
            self.queue.push(time_us, Event::Wake(node));
        }
    }

    fn find_running_process(&mut self, node: NodeIndex) -> Option<&mut Process> {
        let node = &mut self.nodes[node as usize];
        node.process.as_deref_mut().filter(|_| node.host.is_running())
    }

    fn run_cycle<R>(&mut self, node: NodeIndex, is_forced: bool, command: impl FnOnce(&mut Switch) -> R) -> Option<R> {
        let (now_us, write_latency_us) = (self.now_us, self.config.write_latency_us);
        let time = self.nodes[node as usize].read_time(now_us);
        self.find_running_process(node)?.switch.set_time(time);
        let mut inbox = std::mem::take(&mut self.get_host_mut(node).inbox);
        for envelope in inbox.drain(..) {
            if self.accept_envelope(&envelope) {
                self.feed_switch(envelope);
            }
        }
        self.get_host_mut(node).inbox = inbox;
        let switch = &mut self.find_running_process(node)?.switch;
        let (result, immediate_outputs) = (command(switch), switch.take_immediate_outputs());
        self.dispatch_outputs(node, immediate_outputs, 0);

        let Process { switch, wal, clock, busy_until_us, .. } = self.find_running_process(node)?;
        let commit = switch.commit(is_forced);
        if switch.get_exit_reason().is_some() {
            _ = commit.record.map(|record| wal.append(&record));
            self.inject_fault(node, sablewire_scenario::FaultAction::Kill, 0);
            return None;
        }
        let timeout_us = switch.poll_timeout().map(|time| clock.to_true_us(time));
        let delay_us = if commit.record.is_some() { write_latency_us } else { 0 };
        if let Some(record) = commit.record {
            *busy_until_us = now_us + delay_us;
            let write_result = wal.append(&record).and_then(|()| {
                if wal.should_snapshot() { wal.write_snapshot(&switch.encode_snapshot()) } else { Ok(()) }
            });
            if let Err(error) = write_result {
                // A snapshot may have become durable, after which a restart would not repeat these events.
                self.checker.iter_mut().for_each(|checker| checker.record_forward_events(node, &commit.outputs));
                self.handle_store_error(node, &error);
                return None;
            }
            self.get_host_mut(node).disk_state = DiskState::Current;
            self.run_check(|checker, world| {
                checker.update_digest(now_us, &record);
                checker.check_durable_state(world, node)
            });
        }
        self.dispatch_outputs(node, commit.outputs, delay_us);
        if let Some(timeout_us) = timeout_us {
            self.schedule_wake(node, timeout_us.max(now_us + write_latency_us));
        }
        Some(result)
    }

    fn feed_switch(&mut self, Envelope { source, target, payload, .. }: Envelope) {
        let grant = self.nodes.get(source as usize).and_then(|node| node.process.as_ref()?.switch.get_grant().cloned());
        let Node { process: Some(process), codec, .. } = &mut self.nodes[target as usize] else { return };
        let (switch, peer) = (&mut process.switch, self.plan.node_ids.get(source as usize).copied());
        match (payload, peer) {
            (Payload::Connected, Some(peer)) => {
                if switch.get_grant().is_none()
                    || grant.is_none_or(|grant| switch.handle_peer_connected(peer, &grant).is_err())
                {
                    switch.handle_peer_disconnected(peer);
                    self.close_connection(target, source);
                }
            }
            (Payload::Disconnected, Some(peer)) => switch.handle_peer_disconnected(peer),
            (Payload::Peer(message), Some(peer)) => match codec.verify(peer, message) {
                Ok(message) => switch.handle_peer_message(message),
                Err(_) => {
                    switch.handle_peer_disconnected(peer);
                    self.close_connection(target, source);
                }
            },
            (Payload::Connected, None) => switch.handle_ledger_connected(),
            (Payload::Disconnected, None) => switch.handle_ledger_disconnected(),
            (Payload::Event(event), None) => {
                let had_grant = switch.get_grant().is_some();
                switch.handle_ledger_event(event);
                if !had_grant && switch.get_grant().is_some() {
                    self.get_host(target)
                        .neighbors
                        .clone()
                        .into_iter()
                        .for_each(|peer| self.schedule_connect(target, peer));
                }
            }
            (payload, _) => panic!("host {source} cannot send {payload:?} to node {target}"),
        }
    }

    fn dispatch_outputs(&mut self, node: NodeIndex, outputs: Vec<Output>, delay_us: u64) {
        self.checker.iter_mut().for_each(|checker| checker.record_forward_events(node, &outputs));
        for output in outputs {
            if !matches!(output, Output::Message { .. } | Output::Ledger(_)) {
                self.trace_event(format_args!("{node} reports {output:?}"));
            }
            match output {
                Output::Message { peer, mut message } => {
                    self.nodes[node as usize].codec.sign(&mut message);
                    self.send_payload(node, self.node_indices[&peer], Payload::Peer(message), delay_us);
                }
                Output::Disconnect { peer, .. } => self.close_connection(node, self.node_indices[&peer]),
                Output::Ledger(request) => self.send_payload(node, LEDGER, Payload::Request(request), delay_us),
                Output::PaymentResolved(view) => {
                    self.checker.iter_mut().for_each(|checker| checker.record_action(node, view.payment_hash));
                    self.resolved_payments.push((self.now_ms(), node, *view));
                }
                Output::InvoiceUpdated(view) => {
                    self.checker.iter_mut().for_each(|checker| checker.record_invoice_update(node, &view));
                }
                Output::Forward(event) if self.config.is_checked => {
                    self.refusals.extend(event.refusal.map(|refusal| (node, refusal)));
                }
                Output::Alert(alert) => {
                    self.run_check(|checker, _| checker.check_alert(node, &alert));
                    self.alerts.push((node, alert));
                }
                _ => {}
            }
        }
    }
}
