//! Pathfinding against a brute-force reference, and the graph's file and overlay.

mod cache;
mod deferral;
mod latency;
mod limits;
mod liquidity;
mod parts;
mod reports;
mod spreading;

use std::{collections::HashMap, sync::Arc};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sablewire_proto::{
    Msat, NodeId, OnionKey, Scid, Timestamp,
    graph::{ChannelPolicy, GraphChannel, GraphNode, GraphSnapshot, GraphUpdate},
};
use sablewire_routing::{Graph, RouteQuery, Router};

/// The search's cost of one hop for an amount of 1 msat.
const HOP_COST_MSAT: u64 = 10_000;

fn build_node(number: u8) -> GraphNode {
    let (alias, address) = (format!("n{number}"), format!("host:{number}"));
    GraphNode { node_id: NodeId([number; 32]), onion_key: OnionKey([number; 32]), alias, address }
}

fn build_channel(scid: u64, nodes: [u8; 2], base_fees: [u64; 2]) -> GraphChannel {
    let policies = base_fees
        .map(|fee| Some(ChannelPolicy { base_fee_msat: Msat(fee), cltv_expiry_delta: 0, ..Default::default() }));
    GraphChannel {
        scid: Scid(scid),
        nodes: nodes.map(|number| NodeId([number; 32])),
        capacity: Msat(1 << 30),
        policies,
    }
}

fn build_query(source: u8, target: u8) -> RouteQuery<'static> {
    RouteQuery::new(NodeId([source; 32]), NodeId([target; 32]), Msat(1))
}

/// Two routes from node 0 to node 3: channels 1 and 2, or the dearer channels 3 and 4.
fn build_diamond() -> Graph {
    let channels = [(1, [0, 1], 10), (2, [1, 3], 10), (3, [0, 2], 500), (4, [2, 3], 500)];
    let channels = channels.map(|(scid, nodes, fee)| build_channel(scid, nodes, [fee; 2])).to_vec();
    Graph::from_snapshot(&GraphSnapshot { version: 7, nodes: (0..4).map(build_node).collect(), channels })
}

/// Each edge is a channel with one enabled direction. Their scids count from 1.
fn build_router(edges: &[([u8; 2], ChannelPolicy)]) -> Router {
    let build_edge = |(&(nodes, policy), scid)| GraphChannel {
        policies: [Some(policy), None],
        ..build_channel(scid, nodes, [0; 2])
    };
    let channels = edges.iter().zip(1..).map(build_edge).collect();
    let snapshot = GraphSnapshot { version: 1, nodes: (0..=u8::MAX).map(build_node).collect(), channels };
    Router::new(Arc::new(Graph::from_snapshot(&snapshot)))
}

fn find_scids(router: &mut Router, query: &RouteQuery) -> Option<Vec<u64>> {
    Some(router.find_route(query).ok()?.iter().map(|hop| hop.scid.0).collect())
}

/// Bellman-Ford.
fn compute_least_costs(channels: &[GraphChannel], source: NodeId, node_count: u8) -> HashMap<NodeId, u64> {
    let mut costs = HashMap::from([(source, 0)]);
    for _ in 0..node_count {
        for (channel, side) in channels.iter().flat_map(|channel| [(channel, 0), (channel, 1)]) {
            let Some(&cost) = costs.get(&channel.nodes[side]) else { continue };
            let fee = if channel.nodes[side] == source { 0 } else { channel.policies[side].unwrap().base_fee_msat.0 };
            let best_cost = costs.entry(channel.nodes[1 - side]).or_insert(u64::MAX);
            *best_cost = (cost + fee + HOP_COST_MSAT).min(*best_cost);
        }
    }
    costs
}

#[test]
fn find_route_matches_the_least_cost_on_random_graphs() {
    for seed in 0..40 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let channels: Vec<_> = (0..rng.random_range(25..90))
            .map(|scid| {
                let first = rng.random_range(0..30);
                let nodes = [first, (first + rng.random_range(1..30)) % 30];
                build_channel(scid, nodes, [rng.random_range(0..30_000), rng.random_range(0..30_000)])
            })
            .collect();
        let expected_costs = compute_least_costs(&channels, NodeId([0; 32]), 30);
        let snapshot = GraphSnapshot { version: 1, nodes: (0..30).map(build_node).collect(), channels };
        let mut router = Router::new(Arc::new(Graph::from_snapshot(&snapshot)));
        for target in 1..30 {
            let cost =
                router.find_route(&RouteQuery { max_hop_count: 29, ..build_query(0, target) }).ok().map(|hops| {
                    assert_eq!(hops.last().unwrap().payee, NodeId([target; 32]));
                    hops.len() as u64 * HOP_COST_MSAT
                        + hops[1..].iter().map(|hop| hop.policy.base_fee_msat.0).sum::<u64>()
                });
            assert_eq!(cost, expected_costs.get(&NodeId([target; 32])).copied(), "seed {seed}, target {target}");
        }
    }
}

/// Half of the channels end at one of three hubs, which have several words of the search's bitmaps as neighbors.
#[test]
fn find_route_matches_the_least_cost_with_hubs_and_penalties() {
    const NODE_COUNT: u8 = 250;
    const UNAVAILABLE_NODE_COST_MSAT: u64 = 8 * HOP_COST_MSAT;
    for (seed, max_fee) in (0..12).zip([100, 5000, 60_000].into_iter().cycle()) {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut channels: Vec<_> = (0..rng.random_range(300..700))
            .map(|scid| {
                let first = rng.random_range(0..if scid % 2 == 0 { 3 } else { NODE_COUNT - 1 });
                let nodes = [first, rng.random_range(first + 1..NODE_COUNT)];
                build_channel(scid, nodes, [rng.random_range(0..max_fee), rng.random_range(0..max_fee)])
            })
            .collect();
        let nodes = (0..NODE_COUNT).map(build_node).collect();
        let snapshot = GraphSnapshot { version: 1, nodes, channels: channels.clone() };
        let mut router = Router::new(Arc::new(Graph::from_snapshot(&snapshot)));
        let penalized: Vec<_> = (0..NODE_COUNT).filter(|_| rng.random_bool(0.3)).map(|id| NodeId([id; 32])).collect();
        for node_id in &penalized {
            router.penalize_node(Timestamp(0), node_id);
            for channel in &mut channels {
                for (_, policy) in channel.nodes.iter().zip(&mut channel.policies).filter(|end| end.0 == node_id) {
                    policy.as_mut().unwrap().base_fee_msat += Msat(UNAVAILABLE_NODE_COST_MSAT);
                }
            }
        }
        let source = rng.random_range(0..if seed % 2 == 0 { 3 } else { NODE_COUNT });
        let expected_costs = compute_least_costs(&channels, NodeId([source; 32]), 16);
        for target in (0..NODE_COUNT).filter(|target| *target != source) {
            let route = router.find_route(&RouteQuery { max_hop_count: 99, ..build_query(source, target) });
            let cost = route.ok().map(|hops| {
                let penalized_count = hops.iter().rev().skip(1).filter(|hop| penalized.contains(&hop.payee)).count();
                hops.len() as u64 * HOP_COST_MSAT
                    + penalized_count as u64 * UNAVAILABLE_NODE_COST_MSAT
                    + hops[1..].iter().map(|hop| hop.policy.base_fee_msat.0).sum::<u64>()
            });
            assert_eq!(cost, expected_costs.get(&NodeId([target; 32])).copied(), "seed {seed}, target {target}");
        }
    }
}

#[test]
fn find_route_respects_the_query() {
    let mut router = Router::new(Arc::new(build_diamond()));
    let get_spendable_balance = &|scid: Scid| (scid.0 == 3).then_some(Msat(1000));
    for (case_name, query, expected) in [
        ("cheapest", build_query(0, 3), Some(vec![1, 2])),
        ("excluded", RouteQuery { excluded_channels: &[Scid(2)], ..build_query(0, 3) }, Some(vec![3, 4])),
        ("first hop", RouteQuery { get_spendable_balance, ..build_query(0, 3) }, Some(vec![3, 4])),
        ("above capacity", RouteQuery { amount: Msat(1 << 31), ..build_query(0, 3) }, None),
        ("unknown target", build_query(0, 9), None),
    ] {
        assert_eq!(find_scids(&mut router, &query), expected, "{case_name}");
    }
}

#[test]
fn pair_penalty_decays() {
    let mut router = Router::new(Arc::new(build_diamond()));
    router.penalize_pair(Timestamp(0), &NodeId([1; 32]), &NodeId([3; 32]));
    for (now, expected) in [(0, [3, 4]), (10_000, [1, 2])] {
        let query = RouteQuery { now: Timestamp(now), ..build_query(0, 3) };
        assert_eq!(find_scids(&mut router, &query).unwrap(), expected, "at {now} ms");
    }
}

#[test]
fn overlay_changes_a_mapped_graph_for_one_router_only() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("graph.bin");
    build_diamond().write_file(&path).unwrap();
    let graph = Arc::new(Graph::open_file(&path).unwrap());
    assert_eq!(graph.version(), 7);
    let (mut router, mut other_router) = (Router::new(graph.clone()), Router::new(graph));
    router.graph.apply_update(GraphUpdate::RemoveChannel(Scid(2)));
    router.graph.apply_update(GraphUpdate::UpsertChannel(build_channel(5, [3, 9], [1; 2])));
    router.graph.apply_update(GraphUpdate::UpsertNode(build_node(9)));

    assert_eq!(find_scids(&mut router, &build_query(0, 9)), Some(vec![3, 4, 5]));
    assert_eq!(find_scids(&mut other_router, &build_query(0, 3)), Some(vec![1, 2]));
    for number in [2, 9] {
        assert_eq!(router.graph.find_node(&NodeId([number; 32])), Some(build_node(number)));
    }
}

#[test]
fn open_file_rejects_a_truncated_graph() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("graph.bin");
    build_diamond().write_file(&path).unwrap();
    std::fs::OpenOptions::new().write(true).open(&path).unwrap().set_len(200).unwrap();
    assert!(Graph::open_file(&path).err().unwrap().to_string().contains("graph.bin is not a graph file"));
}

#[test]
fn damaged_graph_file_is_rejected_or_usable() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("graph.bin");
    build_diamond().write_file(&path).unwrap();
    let original = std::fs::read(&path).unwrap();
    for (offset, mask) in (0..original.len()).flat_map(|offset| [1, 2, 0x80].map(|mask| (offset, mask))) {
        let mut content = original.clone();
        content[offset] ^= mask;
        std::fs::remove_file(&path).unwrap();
        std::fs::write(&path, content).unwrap();
        let Ok(graph) = Graph::open_file(&path) else { continue };
        let mut router = Router::new(Arc::new(graph));
        (0..4).for_each(|number| _ = router.graph.find_node(&NodeId([number; 32])));
        for max_fee in [Msat(u64::MAX), Msat(1)] {
            _ = router.find_route(&RouteQuery { max_fee, ..build_query(0, 3) });
        }
    }
}

#[test]
fn repeated_failures_favour_the_forwarder_with_more_channels() {
    let channels = [(1, [0, 1], 10), (2, [1, 3], 10), (3, [0, 2], 500), (4, [2, 3], 500), (5, [2, 4], 500)];
    let channels = channels.map(|(scid, nodes, fee)| build_channel(scid, nodes, [fee; 2])).to_vec();
    let snapshot = GraphSnapshot { version: 1, nodes: (0..5).map(build_node).collect(), channels };
    let mut router = Router::new(Arc::new(Graph::from_snapshot(&snapshot)));
    for (excluded_channels, expected) in [(&[Scid(8)][..], [1, 2]), (&[Scid(8), Scid(9)], [3, 4])] {
        assert_eq!(find_scids(&mut router, &RouteQuery { excluded_channels, ..build_query(0, 3) }).unwrap(), expected);
    }
}
