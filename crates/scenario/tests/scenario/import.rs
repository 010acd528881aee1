use sablewire_proto::{Msat, Scid};
use sablewire_scenario::{
    FileError, Topology,
    import::{ImportSummary, Neighborhood, import_topology},
};
use serde_json::{Value, json};

/// Imports `graph` and returns the topology as a later command reads it.
fn import_with_summary(
    graph: &Value,
    neighborhood: Option<&Neighborhood>,
) -> Result<(Topology, ImportSummary), FileError> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(file.path(), graph.to_string()).unwrap();
    let (topology, summary) = import_topology(file.path(), neighborhood)?;
    topology.write(file.path())?;
    Ok((Topology::read(file.path())?, summary))
}

fn import_graph(graph: &Value, neighborhood: Option<&Neighborhood>) -> Result<Topology, FileError> {
    import_with_summary(graph, neighborhood).map(|(topology, _)| topology)
}

fn build_lnd_graph() -> Value {
    let policy = json!({"time_lock_delta": 80, "min_htlc": "1000", "fee_base_msat": "7", "fee_rate_milli_msat": "250"});
    let edges =
        [(1, "aa", "bb", 500), (2, "aa", "cc", 900), (3, "cc", "dd", 100)].map(|(id, first, second, capacity)| {
            json!({"channel_id": id.to_string(), "node1_pub": first, "node2_pub": second,
               "capacity": capacity.to_string(), "node1_policy": policy, "node2_policy": null})
        });
    json!({"nodes": [{"pub_key": "aa", "alias": "Hub"}, {"pub_key": "bb", "alias": "h>ub\u{1b}"}], "edges": edges})
}

#[test]
fn lnd_graph_keeps_policies_and_gets_unique_aliases() {
    let topology = import_graph(&build_lnd_graph(), None).unwrap();
    assert_eq!(topology.aliases, ["Hub", "hub-2", "node-cc", "node-dd"]);
    let [announced, missing] = topology.channels[0].policies;
    assert_eq!((announced.base_fee_msat, announced.fee_rate_ppm, announced.cltv_expiry_delta), (Msat(7), 250, 80));
    assert_eq!((announced.max_htlc_msat, announced.max_htlc_count, missing.max_htlc_count), (Msat(500_000), 483, 0));
}

#[test]
fn a_neighborhood_prefers_near_nodes_and_then_capacity() {
    for (max_hop_count, max_node_count, expected) in [(1, 9, vec![1, 2]), (2, 2, vec![2]), (2, 4, vec![1, 2, 3])] {
        let neighborhood = Neighborhood { center: "Hub".into(), max_hop_count, max_node_count };
        let topology = import_graph(&build_lnd_graph(), Some(&neighborhood)).unwrap();
        assert_eq!(topology.channels.iter().map(|channel| channel.scid.0).collect::<Vec<_>>(), expected);
    }
}

#[test]
fn core_lightning_directions_merge_into_one_channel() {
    let directions =
        [("bb", "aa", json!(5000), 1), ("aa", "bb", json!("5000msat"), 2)].map(|(source, peer, amount, fee)| {
            json!({"source": source, "destination": peer, "short_channel_id": "3x2x1", "amount_msat": amount,
               "active": true, "base_fee_millisatoshi": fee, "fee_per_millionth": 10, "delay": 34,
               "htlc_minimum_msat": 0, "htlc_maximum_msat": "4000msat"})
        });
    let topology = import_graph(&json!({"channels": directions}), None).unwrap();
    let [channel] = &topology.channels[..] else { panic!("expected one channel: {topology:?}") };
    assert_eq!((channel.scid, channel.capacity_msat), (Scid(0x0300_0002_0001), Msat(5000)));
    assert_eq!(topology.aliases, ["node-bb", "node-aa"]);
    assert_eq!(channel.policies.map(|policy| policy.base_fee_msat.0), [1, 2]);
}

#[test]
fn a_malformed_graph_is_refused_with_its_field() {
    let mut graph = build_lnd_graph();
    graph["edges"][1]["capacity"] = "many".into();
    assert_eq!(import_graph(&graph, None).unwrap_err().field.as_deref(), Some("edges[1].capacity"));
    assert!(import_graph(&json!({"peers": []}), None).unwrap_err().message.contains("describegraph"));
}

#[test]
fn core_lightning_output_without_msat_fields_is_loaded() {
    let direction = json!({"source": "aa", "destination": "bb", "short_channel_id": "3:2:1", "satoshis": 5,
        "active": true, "base_fee_millisatoshi": 1, "fee_per_millionth": 10, "delay": 34});
    let channel = &import_graph(&json!({"channels": [direction]}), None).unwrap().channels[0];
    let policy = channel.policies[0];
    assert_eq!([channel.capacity_msat, policy.min_htlc_msat, policy.max_htlc_msat], [5000, 0, 5000].map(Msat));
}

#[test]
fn summary_counts_each_omitted_or_changed_channel() {
    let mut graph = build_lnd_graph();
    let edges = graph["edges"].as_array_mut().unwrap();
    for (scid, key, value) in [
        (4, "capacity", json!("0")),
        (5, "capacity", json!(0)),
        (6, "node1_policy", json!({"disabled": true})),
        (7, "node2_pub", json!("aa")),
        (8, "node1_policy", json!({"inbound_fee_rate_milli_msat": -50})),
        (1, "capacity", json!(600)),
        (u64::MAX, "capacity", json!(77)),
    ] {
        let mut edge = edges[0].clone();
        edge["channel_id"] = scid.to_string().into();
        edge[key] = value;
        edges.push(edge);
    }
    let (topology, summary) = import_with_summary(&graph, None).unwrap();
    let channels: Vec<_> = topology.channels.iter().map(|channel| (channel.scid.0, channel.capacity_msat.0)).collect();
    assert_eq!(channels, [(1, 600_000), (2, 900_000), (3, 100_000), (4, 77_000), (8, 500_000)]);
    let expected = [
        "Left out 1 channel with the id of a later channel",
        "Left out 2 channels with a capacity of 0 or none",
        "Left out 1 channel with no enabled direction",
        "Left out 1 channel with the same node at both ends",
        "Renumbered 1 channel with an id of 2^63 or more",
        "Left out the inbound fees of 1 channel and kept the outbound fees",
    ];
    assert_eq!(summary.format_lines(), expected);
}

#[test]
fn simln_in_flight_limits_move_to_the_sender() {
    let [node_1, node_2] = [("aa", 15, 3000, 1), ("bb", 1000, 9000, 2)].map(|(pubkey, count, in_flight_msat, fee)| {
        json!({"pubkey": pubkey, "max_htlc_count": count, "max_in_flight_msat": in_flight_msat, "base_fee": fee,
            "min_htlc_size_msat": 1, "max_htlc_size_msat": 1000 * fee, "cltv_expiry_delta": 40, "fee_rate_prop": 0})
    });
    let graph = json!({"sim_network": [{"scid": 1, "capacity_msat": 8000, "node_1": node_1, "node_2": node_2}]});
    let topology = import_graph(&graph, None).unwrap();
    assert_eq!(topology.aliases, ["node-aa", "node-bb"]);
    let policies = topology.channels[0].policies;
    assert_eq!(policies.map(|policy| (policy.max_htlc_count, policy.max_in_flight_msat.0)), [(483, 8000), (15, 3000)]);
    assert_eq!(policies.map(|policy| (policy.base_fee_msat.0, policy.max_htlc_msat.0)), [(1, 1000), (2, 2000)]);
}

/// A search from the first suffix for each node takes 200 million steps, which is minutes in a debug build.
#[test]
fn equal_aliases_get_suffixes_in_linear_time() {
    const NODE_COUNT: usize = 20_000;
    let measure_import = |format_alias: fn(usize) -> String| {
        let build_node = |index: usize| json!({"pub_key": index.to_string(), "alias": format_alias(index)});
        let build_edge = |index: usize| {
            json!({"channel_id": index, "node1_pub": index.to_string(), "node2_pub": (index + 1).to_string(),
                "capacity": 1, "node1_policy": {}})
        };
        let nodes: Value = (0..NODE_COUNT).map(build_node).collect();
        let edges: Value = (0..NODE_COUNT).step_by(2).map(build_edge).collect();
        let started_at = std::time::Instant::now();
        (import_graph(&json!({"nodes": nodes, "edges": edges}), None).unwrap(), started_at.elapsed())
    };
    let (_, distinct_duration) = measure_import(|index| format!("node{index}"));
    let (topology, equal_duration) = measure_import(|index| if index == 1 { "Same-3" } else { "same" }.into());
    assert_eq!(topology.aliases[..4], ["same", "Same-3", "same-2", "same-4"]);
    assert_eq!(topology.aliases[NODE_COUNT - 1], "same-20000");
    assert!(equal_duration < 30 * distinct_duration, "{equal_duration:?} against {distinct_duration:?}");
}
