//! Of two processes with one seed, one stops and names the cause.

use std::net::SocketAddr;

use serde_json::json;

use crate::{network::*, testbed::*};

/// Copies the directory of `node`, and gives the copy other ports.
fn create_copy(node: &Node) -> Node {
    let copy_path = node.directory.with_file_name("copy");
    node.pause_process();
    copy_directory(&node.directory, &copy_path);
    node.resume_process();
    let mut copy = Node::load(copy_path.clone());
    for (key, port) in [("listen_address", 9900), ("api.listen_address", 9901)] {
        copy.set_config_value(key, SocketAddr::new(node.config.listen_address.ip(), port).to_string());
    }
    Node::load(copy_path)
}

/// Requires that every payment settles until `process` has exited.
fn assert_process_stops(mut process: Process, sender: &Node, receiver: &Node) {
    wait_until("the process exits", || {
        let has_exited = process.child.try_wait().unwrap().is_some();
        let invoice = receiver.create_invoice_with(json!({"amount_msat": 1000}));
        assert_status(&sender.pay_invoice(&invoice), "settled");
        has_exited
    });
    assert_eq!(process.child.wait().unwrap().code(), Some(2));
    assert!(process.read_log().contains("another process"));
}

fn assert_copy_has_no_effect(is_witness_shared: bool) {
    let (testbed, [sender, mut forwarder, receiver]) = Testbed::create_chain(["sender", "forwarder", "receiver"]);
    let copy = create_copy(&forwarder);
    let initial_account = testbed.get_account(&forwarder);
    // A second start must not succeed either.
    for start_index in 0..2 {
        let mut command = create_command(&copy.directory, &["node"]);
        if !is_witness_shared {
            command.env(WITNESS_DIRECTORY_VARIABLE, copy.directory.join("witness"));
        }
        let log_path = copy.directory.join(format!("{start_index}.log"));
        assert_process_stops(Process::spawn(command, log_path), &sender, &receiver);
    }
    forwarder.restart();
    forwarder.wait_for_channels(2);
    assert_eq!(forwarder.get("/v1/getinfo")["has_lost_data"], false);
    assert_eq!(testbed.get_account(&forwarder), initial_account);
}

#[test]
fn copy_on_the_same_machine_stops() {
    assert_copy_has_no_effect(true);
}

#[test]
fn copy_on_another_machine_stops() {
    assert_copy_has_no_effect(false);
}

#[test]
fn paused_original_stops_after_a_copy_has_replaced_it() {
    let (testbed, [sender, mut forwarder, receiver]) = Testbed::create_chain(["sender", "forwarder", "receiver"]);
    let mut copy = create_copy(&forwarder);
    let invoice = receiver.create_hold_invoice(90_000);
    sender.start_payment(&invoice, json!({}));
    receiver.wait_for_invoice_status(&invoice, "accepted");
    forwarder.pause_process();
    copy.restart_without_witness();
    [(&copy, 2), (&sender, 1), (&receiver, 1)].iter().for_each(|(node, count)| node.wait_for_channels(*count));

    forwarder.resume_process();
    assert_process_stops(forwarder.process.take().unwrap(), &sender, &receiver);
    receiver.settle_invoice(&invoice);
    assert_status(&sender.wait_for_payment(&invoice), "settled");
    receiver.wait_for_invoice_status(&invoice, "settled");
    assert_eq!(testbed.get_ledger_status()["transaction_counts"]["force_close"], 0);
}
