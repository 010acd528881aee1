//! A second process that is started from a copy of a running node's disk.

use rand::Rng;
use sablewire_proto::ledger::{ConnectionId, LedgerEvent, LedgerRequest, Ownership};
use sablewire_scenario::{FaultAction, NodeIndex};
use sablewire_store::Wal;
use sablewire_switch::{DiskState, Output, Switch};

use super::World;
use crate::{LEDGER, SimulatedDisk};

const CYCLE_INTERVAL_MS: u64 = 20;
/// Exceeds the time that a connected node needs to acquire itself, or to answer a challenge.
const MAX_ANSWER_MS: u64 = 1000;

pub(super) struct SecondCopy {
    pub connection_id: ConnectionId,
    pub inbox: Vec<LedgerEvent>,
    node: NodeIndex,
    switch: Switch,
    disk_contents: [Vec<u8>; 2],
    start_ms: u64,
    end_ms: u64,
}

impl World {
    /// Runs a copy of `node` for at most `duration_ms`, unless one is running. Until the ledger answers, the copy must
    /// do nothing but ask for the node. If the ledger gives it the node, because the first process is unreachable, that
    /// process is killed, and the node continues from the copied disk.
    pub fn start_second_copy(&mut self, node: NodeIndex, duration_ms: u64) {
        if self.second_copy.is_some() || !self.ledger.host.is_reachable() {
            return;
        }
        self.trace_event(format_args!("second copy of {node}"));
        self.fault_count += 1;
        let (disk_contents, time) =
            (self.get_disk(node).get_contents(), self.nodes[node as usize].read_time(self.now_us));
        let disk = SimulatedDisk::from_contents(disk_contents.clone());
        let (_, stored) = Wal::open_storage(disk, self.config.wal, self.rng.random()).expect("the copy has no fault");
        let mut switch = Switch::recover(
            sablewire_switch::Environment { has_predecessor_ended: false, ..self.build_environment(node) },
            time,
            DiskState::Stale,
            stored.snapshot.as_deref(),
            &stored.records,
        )
        .expect("the copy loads");
        let connection_id = ConnectionId(u64::MAX - self.fault_count);
        self.ledger.service.open_connection(connection_id, self.plan.node_ids[node as usize]);
        switch.handle_ledger_connected();
        let (start_ms, end_ms) = (self.now_ms(), self.now_ms() + duration_ms);
        self.second_copy = Some(Box::new(SecondCopy {
            connection_id,
            inbox: Vec::new(),
            node,
            switch,
            disk_contents,
            start_ms,
            end_ms,
        }));
        self.run_second_copy(connection_id);
    }

    pub(super) fn promote_granted_copy(&mut self) {
        let is_grant = |event: &LedgerEvent| matches!(event, LedgerEvent::Ownership(Ownership::Granted { .. }));
        if let Some(copy) = self.second_copy.take_if(|copy| copy.inbox.iter().any(is_grant)) {
            let could_answer = copy.start_ms >= MAX_ANSWER_MS
                && self.now_ms() > copy.start_ms + MAX_ANSWER_MS
                && self.is_stable_since(copy.node, LEDGER, copy.start_ms - MAX_ANSWER_MS);
            assert!(!could_answer, "a second copy has displaced node {}, which is connected", copy.node);
            self.ledger.service.close_connection(copy.connection_id);
            self.get_host_mut(copy.node).backup = copy.disk_contents;
            self.inject_fault(copy.node, FaultAction::StaleDisk, 0);
        }
    }

    fn run_second_copy(&mut self, connection_id: ConnectionId) {
        let now_ms = self.now_ms();
        let Some(copy) = self.second_copy.as_mut().filter(|copy| copy.connection_id == connection_id) else { return };
        copy.switch.set_time(self.nodes[copy.node as usize].read_time(self.now_us));
        copy.inbox.drain(..).for_each(|event| copy.switch.handle_ledger_event(event));
        assert!(copy.switch.list_channel_peers().is_empty(), "a second copy must not connect to peers");
        if copy.switch.get_exit_reason().is_some() || now_ms >= copy.end_ms || !self.ledger.host.is_reachable() {
            self.stopped_copy_count += u64::from(copy.switch.get_exit_reason().is_some());
            self.ledger.service.close_connection(connection_id);
            self.second_copy = None;
            return;
        }
        for output in copy.switch.commit(false).outputs {
            if let Output::Ledger(request) = output {
                assert!(matches!(request, LedgerRequest::AcquireNode { .. }), "a second copy sent {request:?}");
                self.ledger.service.handle_request(connection_id, request);
            }
        }
        self.dispatch_ledger_events();
        self.schedule_action(CYCLE_INTERVAL_MS, move |world| world.run_second_copy(connection_id));
    }
}
