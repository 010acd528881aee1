use sablewire_graph::{GraphChange, GraphClient, GraphPosition, GraphSources, GraphStorage};
use sablewire_proto::graph::ChannelPolicy;
use sablewire_routing::Graph;
use sablewire_transport::Transport;

use super::*;

#[tokio::test]
async fn node_maps_the_relays_file_after_a_hub_has_changed_its_policies() {
    let fixture = Fixture::start(1, 32).await;
    wait_until(async || Graph::open_file(fixture.get_graph_path()).unwrap().version() == 1).await;
    let own_path = fixture.directory.path().join("own.bin");
    let storage = GraphStorage {
        own_path: own_path.clone(),
        shared_path: Some(fixture.get_graph_path()),
        is_own_file_shared: false,
    };
    let sources = GraphSources {
        transport: Transport::new(create_keys(1), get_network_id(), 0),
        relay_addresses: vec![fixture.relay_address.to_string()],
        replica_addresses: fixture.addresses.clone(),
    };
    let base = storage.open_graph(get_network_id()).unwrap();
    let mut graph = GraphClient::new(sources, storage, base);

    let mut hub = fixture.create_node(0, fixture.relay_address);
    hub.wait_for_heartbeat(true).await;
    let policy = ChannelPolicy { fee_rate_ppm: 7, ..ChannelPolicy::default() };
    (1..=CHANNEL_COUNT).for_each(|scid| hub.submit_operation(Operation::UpdatePolicy { scid: Scid(scid), policy }));
    wait_until(async || hub.wait_for_heartbeat(true).await.graph_version == 1 + CHANNEL_COUNT).await;

    graph.set_target(GraphPosition { reset_count: 0, version: 1 + CHANNEL_COUNT });
    let GraphChange::Replacement { base, .. } = timeout(TIMEOUT, graph.receive_change()).await.unwrap() else {
        panic!("the node has downloaded the updates");
    };
    let changed_count =
        base.to_snapshot().channels.iter().filter(|channel| channel.policies[0] == Some(policy)).count();
    assert_eq!(changed_count as u64, base.version() - 1);
    assert!(base.version() + 256 > CHANNEL_COUNT && !own_path.exists());
}

#[tokio::test]
async fn relay_overwrites_neither_the_file_of_another_relay_nor_a_foreign_one() {
    let fixture = Fixture::start(1, 32).await;
    let foreign_path = fixture.directory.path().join("key");
    for (path, expected) in [(fixture.get_graph_path(), "another relay writes"), (foreign_path, "is not a graph file")]
    {
        let error = Relay::bind(RelayConfig { graph_file: Some(path), ..fixture.create_relay_config() }).err().unwrap();
        assert!(error.to_string().contains(expected), "{error}");
    }
}
