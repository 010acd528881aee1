//! Drives a switch through the same cycle as the daemon: inputs, a commit, and the outputs of durable records.

use std::{collections::BTreeSet, sync::Arc};

use sablewire_api::{InvoiceStatus, PaymentStatus};
use sablewire_proto::{NodeId, Timestamp, wire::PeerMessage};
use sablewire_scenario::{FaultAction, NodeIndex};
use sablewire_switch::{ConnectError, ExitReason, MessageCodec, Output, Switch};

use super::{
    Envelope, Event, HostId, LEDGER, Payload, World,
    backup::BackupSet,
    process::{Machine, Process},
};
use crate::{HashKeyring, Situation};

pub(super) struct Node {
    pub keyring: HashKeyring,
    pub machines: [Machine; 2],
    pub primary_index: u8,
    /// The peers that had their last session with the machine that is not the primary.
    pub secondary_peers: BTreeSet<NodeIndex>,
    /// When the newer machine got its copy of the disk.
    pub copied_at_us: u64,
    pub neighbors: Vec<NodeIndex>,
    pub backup_set: BackupSet,
    codec: MessageCodec,
}

impl Node {
    pub fn new(keyring: HashKeyring, network_id: NodeId) -> Self {
        let (codec, mut machines) = (MessageCodec::new(Arc::new(keyring), network_id), <[Machine; 2]>::default());
        machines[0].host.is_provisioned = true;
        let (primary_index, secondary_peers, copied_at_us, neighbors, backup_set) = Default::default();
        Self { keyring, machines, primary_index, secondary_peers, copied_at_us, neighbors, backup_set, codec }
    }
}

impl World {
    /// Runs an operator's `command` and makes its effects durable. Returns `None` if the node is down or paused, or
    /// crashes before it answers.
    pub fn execute_command<R>(&mut self, node: NodeIndex, command: impl FnOnce(&mut Switch) -> R) -> Option<R> {
        self.run_cycle(self.get_primary(node), true, |process| command(process.discard_input_log()))
    }

    /// Like [`Self::execute_command`], for either machine of a node. A memory snapshot can repeat `command`.
    pub fn execute_logged_command<R>(
        &mut self,
        host: HostId,
        command: impl FnOnce(&mut Switch) -> R + Clone + 'static,
    ) -> Option<R> {
        let result = self.run_cycle(host, true, |process| process.apply_input(command))?;
        if host != self.get_primary(host.node) && self.find_host_switch(host)?.get_grant().is_some() {
            self.coverage.increment(Situation::SupersededCommand);
        }
        Some(result)
    }

    pub(super) fn handle_wake(&mut self, host: HostId) {
        let now_us = self.now_us;
        if let Some(process) = &mut self.get_machine_mut(host).process
            && process.wake_at_us.take_if(|time_us| *time_us == now_us).is_some()
        {
            self.run_node_when_idle(host);
        }
    }

    pub(super) fn run_node_when_idle(&mut self, host: HostId) {
        match self.get_machine(host).process.as_ref().map(|process| process.busy_until_us) {
            Some(busy_until_us) if busy_until_us > self.now_us => self.schedule_wake(host, busy_until_us),
            _ => _ = self.run_cycle(host, false, |_| ()),
        }
    }

    fn schedule_wake(&mut self, host: HostId, time_us: u64) {
        if let Some(process) = &mut self.get_machine_mut(host).process
            && process.wake_at_us.is_none_or(|scheduled_us| time_us < scheduled_us)
        {
            process.wake_at_us = Some(time_us);
            self.queue.push(time_us, Event::Wake(host));
        }
    }

    pub(super) fn find_running_process(&mut self, host: HostId) -> Option<&mut Process> {
        let machine = self.get_machine_mut(host);
        machine.process.as_deref_mut().filter(|_| machine.host.is_running())
    }

    fn run_cycle<R>(&mut self, host: HostId, is_forced: bool, command: impl FnOnce(&mut Process) -> R) -> Option<R> {
        let (now_us, write_latency_us) = (self.now_us, self.config.write_latency_us);
        let time = self.get_machine(host).read_time(now_us);
        self.find_running_process(host)?.apply_input(move |switch| switch.set_time(time));
        let mut inbox = std::mem::take(&mut self.get_host_mut(host).inbox);
        for envelope in inbox.drain(..) {
            if self.accept_envelope(&envelope) {
                self.feed_switch(envelope);
            }
        }
        self.get_host_mut(host).inbox = inbox;
        let process = self.find_running_process(host)?;
        let (result, outputs) = (command(process), process.take_outputs());
        // The operator's command returns only once it is durable.
        let has_write_ended = process.pending.write.as_ref().is_some_and(|write| write.end_us <= now_us || is_forced);
        self.dispatch_outputs(host, outputs, 0);
        if has_write_ended {
            self.finish_write(host, 0)?;
        }

        let is_checked = self.config.is_checked;
        let is_disk_full = self.get_host(host).disk.refuses_result_writes();
        let process = self.find_running_process(host)?;
        let is_log_idle = process.pending.write.is_none();
        // The checker reads the durable state from the switch, so a write leaves no change unsaved.
        let is_complete = is_forced || (is_log_idle && !process.pending.unwritten_records.is_empty());
        let commit =
            process.apply_storage_input(move |switch, results| results.commit_cycle(switch, is_complete, is_disk_full));
        let Process { switch, wal, pending, has_grant, .. } = process;
        if let Some(reason) = switch.get_exit_reason() {
            match commit.record.map_or(Ok(()), |record| wal.append(&record)) {
                Ok(()) => self.handle_exit(host, reason),
                Err(error) => self.handle_store_error(host, &error),
            }
            return None;
        }
        let is_grant_new = !std::mem::replace(has_grant, switch.get_grant().is_some()) && *has_grant;
        if commit.record.is_some() && !is_log_idle && is_checked {
            let channels = switch.list_channels().filter_map(|view| switch.find_channel_state(view.scid));
            pending.unwritten_releases.extend(channels.map(|channel| channel.incoming.release.body.clone()));
        }
        pending.unwritten_records.extend(commit.record);
        let is_writing = is_log_idle && !pending.unwritten_records.is_empty();
        if is_writing {
            self.start_write(host, commit.sequence)?;
        }
        if is_grant_new {
            self.handle_grant(host);
        }
        if is_writing && (is_forced || !self.config.is_pipelined) {
            self.find_running_process(host)?.busy_until_us = now_us + write_latency_us;
            self.finish_write(host, write_latency_us)?;
        } else {
            let outputs = self.find_running_process(host)?.take_outputs();
            self.dispatch_outputs(host, outputs, 0);
        }
        let wake_us = self.get_machine(host).process.as_deref().and_then(
            |Process { switch, pending, clock, results, .. }| {
                let job_us = self
                    .config
                    .onion_job_delay_us
                    .filter(|_| results.has_onion_jobs())
                    .map(|delay_us| now_us + delay_us);
                let timeout_us =
                    switch.poll_timeout().map(|time| clock.to_true_us(time).max(now_us + write_latency_us));
                pending.write.as_ref().map(|write| write.end_us).into_iter().chain(timeout_us).chain(job_us).min()
            },
        );
        if let Some(wake_us) = wake_us {
            self.schedule_wake(host, wake_us);
        }
        Some(result)
    }

    fn handle_grant(&mut self, host: HostId) {
        let newest_grant = self.get_ledger_state().get_grant(&self.plan.node_ids[host.node as usize]);
        if host != self.get_primary(host.node)
            && self.find_host_switch(host).and_then(Switch::get_grant) == newest_grant
        {
            self.promote_machine(host);
        }
        self.list_adjacent_hosts(host).into_iter().for_each(|neighbor| self.connect_hosts(host, neighbor));
    }

    /// Checks a result that needs the lease, unless a pause has separated the decision at `resolved_at` from its report.
    fn check_lease(&mut self, host: HostId, resolved_at: Option<Timestamp>) {
        let wall_time = self.get_machine(host).read_time(self.now_us).wall;
        if resolved_at.is_some_and(|time| time.0.abs_diff(wall_time.0) <= 1) {
            self.run_check(|checker, world| checker.check_owner(world, host));
        }
    }

    fn handle_exit(&mut self, host: HostId, reason: ExitReason) {
        self.trace_event(format_args!("{host} exits with {reason:?}"));
        self.run_check(|checker, _| checker.check_exit(host.node, reason));
        match reason {
            ExitReason::Superseded => self.handle_refusal(host),
            ExitReason::Rollback(_) | ExitReason::MissingDiskToken => {
                self.coverage.increment(Situation::RollbackExit);

                self.inject_host_fault(host, FaultAction::Kill, 0);
            }
        }
    }

    fn feed_switch(&mut self, envelope: Envelope) {
        let (source, target) = (envelope.source_host(), envelope.target_host());
        let Node { machines, codec, .. } = &mut self.nodes[target.node as usize];
        let Some(process) = &mut machines[usize::from(target.machine_index)].process else { return };
        match (envelope.payload, self.plan.node_ids.get(source.node as usize).copied()) {
            (Payload::Connected, Some(peer)) => self.complete_handshake(target, source, peer),
            (Payload::Disconnected, Some(peer)) => {
                process.apply_input(move |switch| switch.handle_peer_disconnected(peer))
            }
            (Payload::Peer(message), Some(peer)) => match codec.verify(peer, message) {
                Ok(message) => process.apply_input(|switch| switch.handle_peer_message(message)),
                Err(_) => {
                    process.apply_input(move |switch| switch.handle_peer_disconnected(peer));
                    self.close_connection(target, source);
                }
            },
            (Payload::Connected, None) => process.apply_input(Switch::handle_ledger_connected),
            (Payload::Disconnected, None) => process.apply_input(Switch::handle_ledger_disconnected),
            (Payload::Event(event), None) => process.apply_input(|switch| switch.handle_ledger_event(event)),
            (payload, _) => panic!("host {source} cannot send {payload:?} to node {target}"),
        }
    }

    /// An accepted connection replaces the one to the peer's other machine.
    fn complete_handshake(&mut self, local: HostId, remote: HostId, peer: NodeId) {
        let grant = self.get_presented_grant(remote, local).clone();
        let incarnation = grant.body.incarnation;
        let process = self.find_running_process(local).filter(|process| process.switch.get_grant().is_some());
        let result =
            process.map(|process| process.apply_input(move |switch| switch.handle_peer_connected(peer, &grant)));
        let has_other_connection = self.get_attached_epoch(local, remote.to_sibling()).is_some();
        match result {
            Some(Ok(())) => {
                if has_other_connection {
                    self.close_connection(local, remote.to_sibling());
                }
                self.checker
                    .iter_mut()
                    .for_each(|checker| checker.record_handshake(local.node, remote.node, incarnation));
                return;
            }
            Some(Err(ConnectError::Superseded(grant))) => {
                self.coverage.increment(Situation::FencedHandshake);
                self.send_payload(local, remote, Payload::Peer(PeerMessage::Superseded(grant)), 0);
            }
            Some(Err(error)) => panic!("host {local} refuses host {remote}: {error}"),
            None => {}
        }
        self.close_connection(local, remote);
        // The refused connection has displaced the notice that the previous one to the same machine is closed.
        if let Some(process) = self.find_running_process(local).filter(|_| !has_other_connection) {
            process.apply_input(move |switch| switch.handle_peer_disconnected(peer));
        }
    }

    pub(super) fn record_forward_events(&mut self, host: HostId, outputs: &[Output]) {
        if host == self.get_primary(host.node) {
            self.checker.iter_mut().for_each(|checker| checker.record_forward_events(host.node, outputs));
        }
    }

    pub(super) fn dispatch_outputs(&mut self, host: HostId, outputs: Vec<Output>, delay_us: u64) {
        let node = host.node;
        self.record_forward_events(host, &outputs);
        for output in outputs {
            if !matches!(output, Output::Message { .. } | Output::Ledger(_)) {
                self.trace_event(format_args!("{host} reports {output:?}"));
            }
            match output {
                Output::Message { peer, mut message } => {
                    let Some(target) = self.find_attached_host(host, self.node_indices[&peer]) else { continue };
                    match message {
                        PeerMessage::Reestablish(_) => self.hand_over_peer(target, node),
                        PeerMessage::Abandoned { .. } => self.coverage.increment(Situation::Notice),
                        _ => {}
                    }
                    self.nodes[node as usize].codec.sign(&mut message);
                    self.send_payload(host, target, Payload::Peer(message), delay_us);
                }
                Output::Disconnect { peer, .. } => {
                    let target = self.find_attached_host(host, self.node_indices[&peer]);
                    target.into_iter().for_each(|target| self.close_connection(host, target));
                }
                Output::Redial(peer) => {
                    let target = self.find_attached_host(host, self.node_indices[&peer]);
                    if let Some(target) = target.filter(|target| self.get_host(*target).is_running()) {
                        self.break_connection(host, target);
                    }
                }
                Output::Ledger(request) => {
                    self.send_payload(host, self.get_primary(LEDGER), Payload::Request(request), delay_us)
                }
                // A process that does not have the node may know no outcome.
                Output::PaymentResolved(view)
                    if view.status == PaymentStatus::Pending && host != self.get_primary(node) => {}
                Output::InvoiceUpdated(view)
                    if view.status == InvoiceStatus::OutcomeUnknown && host != self.get_primary(node) => {}
                Output::PaymentResolved(view) => {
                    if view.status == PaymentStatus::Failed {
                        self.check_lease(host, view.resolved_at_ms);
                    }
                    self.checker.iter_mut().for_each(|checker| checker.record_action(node, view.payment_hash));
                    self.resolved_payments.push((self.now_ms(), node, *view));
                }
                Output::InvoiceUpdated(view) => {
                    if view.status == InvoiceStatus::Cancelled && view.accepted_at_ms.is_none() {
                        self.check_lease(host, view.resolved_at_ms);
                    }
                    self.checker.iter_mut().for_each(|checker| checker.record_invoice_update(node, &view));
                }
                Output::Forward(event) if self.config.is_checked => {
                    self.refusals.extend(event.refusal.map(|refusal| (node, refusal)));
                }
                Output::Receipt { nonce, receipt } => {
                    self.run_check(|checker, world| checker.check_receipt(world, node, nonce, &receipt))
                }
                Output::Alert(alert) if host == self.get_primary(node) => {
                    self.run_check(|checker, world| checker.check_alert(world, node, &alert));
                    self.alerts.push((node, alert));
                }
                _ => {}
            }
        }
    }
}
