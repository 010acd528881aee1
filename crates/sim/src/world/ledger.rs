//! Drives the ledger service as a single durable process.

use std::sync::Arc;

use rand::Rng;
use sablewire_ledger_core::{Block, ConnectionId, LedgerService, LedgerState};
use sablewire_proto::{
    NodeId, encode,
    graph::GraphUpdate,
    ledger::DiskToken,
    ledger::{ChannelRecord, LedgerEvent, LedgerRequest, MAX_INLINE_UPDATE_COUNT},
};
use sablewire_scenario::NodeIndex;
use sablewire_store::{StoreError, Wal};

use super::{Event, Host, HostId, Payload, US_PER_MS, World};
use crate::{HashKeyring, SimulatedDisk, Situation};

pub(super) struct LedgerProcess {
    pub host: Host,
    pub neighbors: Vec<NodeIndex>,
    /// Keeps the last state while the process is down, for the checker.
    pub service: LedgerService,
    /// `None` while the process is down.
    pub wal: Option<Wal<SimulatedDisk>>,
    genesis_state: LedgerState,
    keyring: Arc<HashKeyring>,
    has_missed_tick: bool,
    /// The nodes whose disk tokens no block stores.
    tokenless_nodes: Vec<NodeId>,
}

impl LedgerProcess {
    pub fn new(genesis_state: LedgerState, keyring: HashKeyring) -> Self {
        let keyring = Arc::new(keyring);
        let service = LedgerService::new(genesis_state.clone(), keyring.clone());
        let mut host = Host::default();
        host.is_provisioned = true;
        Self {
            host,
            neighbors: Vec::new(),
            service,
            wal: None,
            genesis_state,
            keyring,
            has_missed_tick: false,
            tokenless_nodes: Vec::new(),
        }
    }
}

fn to_connection_id(host: HostId, epoch: u32) -> ConnectionId {
    ConnectionId(((2 * u64::from(epoch) + u64::from(host.machine_index)) << NodeIndex::BITS) | u64::from(host.node))
}

fn to_host_id(ConnectionId(id): ConnectionId) -> HostId {
    HostId { node: id as NodeIndex, machine_index: (id >> NodeIndex::BITS) as u8 % 2 }
}

impl World {
    /// Makes the running ledger forget every past and future disk token of `node`. It then reveals no rollback of that node, as
    /// after a lost period without an exchange.
    pub fn discard_disk_tokens(&mut self, node: NodeIndex) {
        let (node_id, ledger) = (self.plan.node_ids[node as usize], &mut self.ledger);
        let block = Block { disk_tokens: [(node_id, DiskToken::default())].into(), ..Block::default() };
        ledger.wal.as_mut().expect("the ledger runs").append(&encode(&block)).expect("the ledger's disk has no fault");
        ledger.service.apply_block(&block);
        ledger.tokenless_nodes.push(node_id);
    }

    pub(super) fn recover_ledger(&mut self) -> Result<(), StoreError> {
        let ledger = &mut self.ledger;
        if ledger.wal.is_some() {
            return Ok(());
        }
        let (wal, recovered) = Wal::open_storage(ledger.host.disk.clone(), self.config.wal, self.rng.random())?;
        let state = match recovered.snapshot {
            Some(snapshot) => borsh::from_slice(&snapshot).expect("a stored ledger state decodes"),
            None => ledger.genesis_state.clone(),
        };
        ledger.service = LedgerService::new(state, ledger.keyring.clone());
        ledger.service.set_lease_ms(self.config.lease_ms);
        for record in recovered.records {
            let block = borsh::from_slice(&record).expect("a stored block decodes");
            ledger.service.apply_block(&block);
            self.checker.iter_mut().for_each(|checker| checker.record_block(&block, &self.node_indices));
        }
        ledger.wal = Some(wal);
        if ledger.service.state().tick().0 > 0 {
            ledger.service.set_time(self.now_us / US_PER_MS);
            ledger.service.await_reconnections();
        }
        if self.list_nodes().any(|node| self.find_secondary(node).is_some()) {
            self.coverage.increment(Situation::ContestedLedgerRestart);
        }
        Ok(())
    }

    pub(super) fn process_ledger_inbox(&mut self) {
        if !self.ledger.host.is_running() {
            return;
        }
        self.ledger.service.set_time(self.now_us / US_PER_MS);
        let mut graph_downloads = Vec::new();
        for envelope in std::mem::take(&mut self.ledger.host.inbox) {
            let (is_current, service) = (self.accept_envelope(&envelope), &mut self.ledger.service);
            let connection_id = to_connection_id(envelope.source_host(), envelope.epoch);
            match envelope.payload {
                Payload::Disconnected => service.close_connection(connection_id),
                Payload::Connected if is_current => {
                    service.open_connection(connection_id, self.plan.node_ids[envelope.source as usize]);
                }
                Payload::Request(request) if is_current => {
                    if let LedgerRequest::Heartbeat { graph_version, .. } = request {
                        graph_downloads
                            .extend(download_graph(service.state(), graph_version).map(|event| (connection_id, event)));
                    }
                    service.handle_request(connection_id, request);
                }
                _ => {}
            }
        }
        self.dispatch_ledger_events();
        for (connection_id, event) in graph_downloads {
            if let Some(host) = self.find_connected_host(connection_id) {
                self.send_payload(HostId::LEDGER, host, Payload::Event(event), 0);
            }
        }
    }

    pub(super) fn produce_block(&mut self) {
        self.queue.push(self.now_us + self.config.ledger.tick_ms * US_PER_MS, Event::Tick);
        let LedgerProcess { host, service, wal, has_missed_tick, .. } = &mut self.ledger;
        let Some(wal) = wal.as_mut().filter(|_| host.is_running()) else {
            *has_missed_tick = true;
            return;
        };
        service.set_time(self.now_us / US_PER_MS);
        if service.is_awaiting_reconnections() {
            *has_missed_tick = true;
            return;
        }
        let Some(block) = service.propose_block() else { return };
        let result = wal.append(&encode(&block)).and_then(|()| {
            service.apply_block(&block);
            self.checker.iter_mut().for_each(|checker| checker.record_block(&block, &self.node_indices));
            if wal.should_snapshot() { wal.write_snapshot(&encode(service.state())) } else { Ok(()) }
        });
        if let Err(error) = result {
            return self.handle_store_error(HostId::LEDGER, &error);
        }
        if std::mem::take(has_missed_tick) {
            service.push_heartbeats();
        }
        self.run_check(|checker, world| checker.check_deadlines(world));
        self.dispatch_ledger_events();
    }

    pub(super) fn dispatch_ledger_events(&mut self) {
        let LedgerProcess { service, wal: Some(wal), tokenless_nodes, .. } = &mut self.ledger else { return };
        service.set_time(self.now_us / US_PER_MS);
        if let Some(mut block) = service.propose_grants() {
            block.disk_tokens.retain(|node_id, _| !tokenless_nodes.contains(node_id));
            if let Err(error) = wal.append(&encode(&block)) {
                return self.handle_store_error(HostId::LEDGER, &error);
            }
            service.apply_block(&block);
            self.checker.iter_mut().for_each(|checker| checker.record_block(&block, &self.node_indices));
        }
        self.ledger.service.review_absences();
        while let Some((connection_id, event)) = self.ledger.service.poll_event() {
            if let Some(host) = self.find_connected_host(connection_id) {
                self.send_payload(HostId::LEDGER, host, Payload::Event(event), 0);
            }
        }
        while let Some(connection_id) = self.ledger.service.poll_evicted_connection() {
            if let Some(host) = self.find_connected_host(connection_id) {
                self.close_connection(HostId::LEDGER, host);
            }
        }
    }

    fn find_connected_host(&self, connection_id: ConnectionId) -> Option<HostId> {
        let host = to_host_id(connection_id);
        (to_connection_id(host, self.get_attached_epoch(HostId::LEDGER, host)?) == connection_id).then_some(host)
    }
}

/// Stands for the graph service, whose updates follow the heartbeat that has shown a node to be far behind.
fn download_graph(state: &LedgerState, known_version: u64) -> Option<LedgerEvent> {
    let version = state.graph_version();
    let list_all_entries = || {
        let nodes = state.build_graph_snapshot().nodes.into_iter().map(GraphUpdate::UpsertNode);
        nodes.chain(state.channels().map(ChannelRecord::to_graph_update)).collect()
    };
    (version.saturating_sub(known_version) > MAX_INLINE_UPDATE_COUNT).then(|| LedgerEvent::GraphUpdates {
        version,
        updates: state.list_graph_updates(known_version).unwrap_or_else(list_all_entries),
    })
}
