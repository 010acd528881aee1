//! Nodes that reach the ledger and the graph through a relay.

use std::{fs, net::SocketAddr};

use rustix::process::{Pid, Signal, kill_process};
use sablewire_scenario::{FaultAction, FaultTarget};

use crate::{launcher::*, network::*, scenarios::split_arguments, testbed::*};

#[test]
fn nodes_open_channels_and_pay_through_a_host_daemons_relay_and_past_it() {
    let (testbed, mut nodes) = Testbed::create(["alice", "bob", "carol"]);
    let (path, ledger) = (testbed.directory.path(), nodes[0].config.ledger.clone());
    let address = SocketAddr::new(nodes[0].config.listen_address.ip(), 9001).to_string();
    let (network_id, ledger_address) = (ledger.network_id, &ledger.addresses[0]);
    let command_line = format!(
        "host host --threads=1 --relay-listen-address={address} --network-id={network_id} --ledger-address={ledger_address}"
    );
    let host = Process::spawn(create_command(path, &split_arguments(&command_line)), path.join("host.log"));
    wait_until("the relay has a ledger", || host.read_log().contains("connected to the ledger's leader"));
    nodes.iter_mut().for_each(|node| node.set_config_value("ledger.relay_addresses", vec![address.clone()]));
    nodes[0].set_config_value("graph_file", path.join("host/graph.bin").to_str().unwrap());
    testbed.start_nodes(&mut nodes);
    nodes[0].open_balanced_channel(&nodes[1]);
    assert_status(&nodes[0].pay_invoice(&nodes[1].create_invoice()), "settled");
    let has_own_graph = |node: &Node| node.directory.join("data/graph/graph.bin").exists();
    assert!(has_own_graph(&nodes[1]));

    kill_process(Pid::from_child(&host.child), Signal::STOP).unwrap();
    nodes[1].open_balanced_channel(&nodes[2]);
    let has_passed_relay =
        |node: &Node| node.process.as_ref().unwrap().read_log().contains("it has withheld an answer");
    wait_until("every node has passed the relay", || nodes.iter().all(has_passed_relay));
    assert_status(&nodes[0].pay_invoice(&nodes[2].create_invoice()), "settled");

    // The stored graph lacks the announcement, which the node must not pay for again.
    kill_process(Pid::from_child(&host.child), Signal::CONT).unwrap();
    nodes[1].restart();
    nodes[1].wait_until_synced();
    testbed.wait_for_tick(testbed.get_tick() + 5);
    assert_eq!(testbed.get_ledger_status()["transaction_counts"]["announce_node"], nodes.len());
}

#[test]
fn faults_of_the_relays_and_the_ledger_keep_exact_balances() {
    let faults = [FaultAction::Kill, FaultAction::Pause]
        .map(|action| [(action, FaultTarget::Ledger), (action, FaultTarget::Node(1))]);
    let directory = write_scenario(&build_scenario(faults.as_flattened()));
    let options = ["--ledger-replicas=3", "--nodes-per-relay=4", "--relay-fault-interval-ms=1700"];
    run_command(directory.path(), &[&RUN_ARGUMENTS[..], &options].concat());
    let records = read_checked_records(&directory.path().join("output"));
    assert!(records.results.iter().rev().take(10).any(|result| result.is_settled()));
    let log = fs::read_to_string(directory.path().join("output/network/relay-0.log")).unwrap();
    assert!(log.matches("relay started").count() > 1, "{log}");
}

#[test]
fn benchmarks_serve_every_client_through_relays_across_a_failover() {
    let directory = tempfile::tempdir().unwrap();
    for (options, expected) in [
        ("startup --nodes 20 --failovers 0 --nodes-per-relay 10", "relays: 2\nlaunch: all nodes usable"),
        (
            "ledger --clients 4 --idle-clients 20 --clients-per-relay 10 --joiners 1 --registration-rate 10 --tick-ms 25 \
             --replica-round-trips-ms 0,0,0 --kill-leader-at-ms 500 --duration-ms 1000",
            "\njoins: p50",
        ),
    ] {
        let output = run_command(directory.path(), &split_arguments(&format!("benchmark {options}")));
        assert!(output.contains(expected), "{output}");
    }
}
