use std::{collections::BTreeSet, ops::Range};

use sablewire_proto::{InstanceId, Timestamp};

use super::*;

const NODE_COUNT: u64 = 40;
const NODES_PER_RELAY: u64 = 10;
const WATCHER: u64 = NODE_COUNT - 1;
const STEP_MS: u64 = 50;
const NO_NODES: [u64; 0] = [];

/// A ring in which the channel `index + 1` starts at the node `index`. The watcher requests a heartbeat in each step.
struct Ring {
    service: LedgerService,
    now_ms: u64,
    heartbeat_interval_ms: u64,
    next_heartbeat_times_ms: Vec<u64>,
    silent_nodes: Range<u64>,
    listed_nodes: BTreeSet<u64>,
    /// The nodes that were told of an absent peer.
    warned_nodes: BTreeSet<u64>,
    probe_count: usize,
}

fn to_node_id(index: u64) -> NodeId {
    NodeId([(index % NODE_COUNT) as u8 + 1; 32])
}

impl Ring {
    fn start(has_relays: bool, heartbeat_interval_ms: u64, connected_nodes: Range<u64>) -> Self {
        let create_channel = |index| GenesisChannel {
            scid: Scid(index + 1),
            nodes: [index, index + 1].map(to_node_id),
            deposits: [Msat(DEPOSIT); 2],
            policies: [ChannelPolicy::default(); 2],
        };
        let genesis = Genesis { channels: (0..NODE_COUNT).map(create_channel).collect(), ..Genesis::default() };
        let mut service = create_service(&LedgerState::from_genesis(&genesis, Default::default()).unwrap(), &[]);
        service.set_time(0);
        for index in connected_nodes {
            let (connection_id, node_id) = (ConnectionId(index), to_node_id(index));
            service.open_connection(connection_id, node_id);
            if has_relays {
                service.set_relay(connection_id, RelayId(index / NODES_PER_RELAY));
            }
            let acquisition = Acquisition { instance_id: InstanceId(1), ..Acquisition::default() };
            service.handle_request(connection_id, LedgerRequest::AcquireNode(Box::new(acquisition)));
            service.handle_request(connection_id, LedgerRequest::Subscribe { node_id, late_settle_count: 0 });
        }
        let block = service.propose_grants().unwrap();
        service.apply_block(&block);
        service.handle_request(ConnectionId(WATCHER), LedgerRequest::WatchAbsences { is_enabled: true });
        let (now_ms, silent_nodes, listed_nodes, warned_nodes, probe_count) = Default::default();
        let next_heartbeat_times_ms = vec![0; NODE_COUNT as usize];
        Self {
            service,
            now_ms,
            heartbeat_interval_ms,
            next_heartbeat_times_ms,
            silent_nodes,
            listed_nodes,
            warned_nodes,
            probe_count,
        }
    }

    fn run_for(&mut self, duration_ms: u64) -> Vec<u64> {
        for _ in 0..duration_ms / STEP_MS {
            self.now_ms += STEP_MS;
            self.service.set_time(self.now_ms);
            for index in (0..NODE_COUNT).filter(|index| !self.silent_nodes.contains(index)) {
                let next_time_ms = &mut self.next_heartbeat_times_ms[index as usize];
                if *next_time_ms <= self.now_ms || index == WATCHER {
                    *next_time_ms = self.now_ms + self.heartbeat_interval_ms;
                    let request = LedgerRequest::Heartbeat { sent_at: Timestamp(0), graph_version: u64::MAX };
                    self.service.handle_request(ConnectionId(index), request);
                }
            }
            self.service.review_absences();
            while let Some((ConnectionId(index), event)) = self.service.poll_event() {
                self.handle_event(index, event);
            }
        }
        self.listed_nodes.iter().copied().collect()
    }

    fn handle_event(&mut self, index: u64, event: LedgerEvent) {
        let to_index = |(side, scid): ChannelEnd| (scid.0 - 1 + side.index() as u64) % NODE_COUNT;
        match event {
            LedgerEvent::Heartbeat(Heartbeat { requested_at: None, .. }) => {
                (self.next_heartbeat_times_ms[index as usize], self.probe_count) = (0, self.probe_count + 1)
            }
            LedgerEvent::AbsentPeers(_) => _ = self.warned_nodes.insert(index),
            LedgerEvent::Absences(changes) => {
                assert_eq!(index, WATCHER);
                for change in changes {
                    self.listed_nodes.retain(|_| !change.is_complete);
                    change.returned_nodes.list_ends().for_each(|end| assert!(self.listed_nodes.remove(&to_index(end))));
                    self.listed_nodes.extend(change.absent_nodes.list_ends().map(to_index));
                }
            }
            _ => {}
        }
    }
}

#[test]
fn silent_nodes_are_listed_until_they_return() {
    for (case_name, has_relays, silent_nodes, max_delay_ms, expected_peers) in [
        ("all nodes of a relay", true, 10..20, 1550, [9, 20]),
        ("some nodes of a relay", true, 12..14, 6300, [11, 14]),
        ("direct sessions", false, 10..20, 6300, [9, 20]),
    ] {
        let mut ring = Ring::start(has_relays, 4000, 0..NODE_COUNT);
        assert_eq!(ring.run_for(20_100), NO_NODES, "{case_name}");
        ring.silent_nodes = silent_nodes.clone();
        assert_eq!(ring.run_for(700), NO_NODES, "{case_name}");
        assert_eq!(ring.run_for(max_delay_ms - 700), Vec::from_iter(silent_nodes), "{case_name}");
        assert!(ring.warned_nodes.is_superset(&expected_peers.into()), "{case_name}");
        ring.silent_nodes = 0..0;
        assert_eq!(ring.run_for(350), NO_NODES, "{case_name}");
    }
}

#[test]
fn node_without_a_session_is_listed_after_the_time_for_a_reconnection() {
    let mut ring = Ring::start(false, 4000, 3..NODE_COUNT);
    assert_eq!([ring.run_for(1900), ring.run_for(400)], [vec![], vec![0, 1, 2]]);
    ring.service.close_connection(ConnectionId(7));
    assert_eq!([ring.run_for(900), ring.run_for(400)], [vec![0, 1, 2], vec![0, 1, 2, 7]]);
}

#[test]
fn nobody_is_listed_if_most_nodes_are_silent_or_the_ledger_has_stalled() {
    let mut ring = Ring::start(true, 4000, 0..NODE_COUNT);
    ring.run_for(5000);
    ring.silent_nodes = 0..30;
    assert_eq!(ring.run_for(15_000), NO_NODES);
    ring.silent_nodes = 0..0;
    ring.run_for(5000);
    (ring.silent_nodes, ring.now_ms) = (0..1, ring.now_ms + 10_000);
    assert_eq!(ring.run_for(1900), NO_NODES);
    assert!(ring.warned_nodes.is_empty());
}

#[test]
fn long_heartbeat_interval_causes_no_absence_and_soon_no_probe() {
    let mut ring = Ring::start(false, 40_000, 0..NODE_COUNT);
    ring.run_for(200_000);
    ring.probe_count = 0;
    ring.run_for(100_000);
    assert_eq!((ring.probe_count, ring.warned_nodes.len()), (0, 0));
}
