use sablewire_proto::{Msat, Scid};
use sablewire_scenario::{
    FileError, Topology,
    import::{Neighborhood, import_topology},
};
use serde_json::{Value, json};

/// Imports `graph` and returns the topology as a later command reads it.
fn import_graph(graph: &Value, neighborhood: Option<&Neighborhood>) -> Result<Topology, FileError> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(file.path(), graph.to_string()).unwrap();
    import_topology(file.path(), neighborhood)?.write(file.path())?;
    Topology::read(file.path())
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
