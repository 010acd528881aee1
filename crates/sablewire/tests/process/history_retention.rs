//! What the forward history keeps, and how it names what it lacks.

use std::fs;

use sablewire_node::Scope;
use serde_json::json;

use crate::{network::*, testbed::*};

/// Sends payments with unknown hashes until `forwarder` has `forward_count` forwards.
fn send_failing_payments([sender, forwarder, receiver]: &[Node; 3], forward_count: u64) {
    let count_forwards = || forwarder.get("/v1/forwards?reverse=true&limit=1")["items"][0]["index"].as_u64();
    let fields = receiver.post("/v1/invoices", json!({"amount_msat": 1000}))["fields"].take();
    let route = [forwarder.node_id, receiver.node_id];
    let create_line = |id| {
        let mut invoice = fields.clone();
        invoice["payment_hash"] = format!("{:064x}", rand::random::<u128>()).into();
        json!({"id": id, "command": {"pay": {"invoice": invoice, "route": route}}}).to_string() + "\n"
    };
    while count_forwards() < Some(forward_count) {
        let previous_count = count_forwards();
        wait_until("a payment is forwarded", || {
            let body = (0..150).map(create_line).collect::<String>();
            sender.send_request(&sender.read_token(Scope::Admin), "POST", "/v1/pipeline", &body);
            count_forwards() > previous_count
        });
    }
}

fn settle_payments([sender, forwarder, receiver]: &[Node; 3], payment_count: usize) {
    (0..payment_count).for_each(|_| assert_status(&sender.pay_invoice(&receiver.create_invoice()), "settled"));
    forwarder.wait_for_htlc_count(0);
}

#[test]
fn probes_displace_no_income_from_an_export_or_a_backup() {
    let (testbed, mut nodes) = Testbed::create(["sender", "forwarder", "receiver"]);
    nodes[1].set_config_value("history.max_size_mib", 1);
    testbed.start_chain(&mut nodes);
    settle_payments(&nodes, 10);
    send_failing_payments(&nodes, 19_010);

    let assert_export = |node: &Node| {
        let output = create_command(&node.directory, &["export"]).output().unwrap();
        let [rows, message] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        assert_eq!(rows.matches(",settled,").count(), 10);
        assert!(output.status.success() && message.contains("only the settled ones remain"), "{message}");
    };
    let forwarder = &mut nodes[1];
    assert_export(forwarder);
    assert!(forwarder.process.as_ref().unwrap().read_log().contains("deleting the failures among forwards 0 to"));
    forwarder.create_backup();
    forwarder.run_command(&["verifybackup", "node.backup"]);
    forwarder.restore_backup();
    forwarder.restart();
    assert_export(forwarder);
}

#[test]
fn loss_of_every_history_file_is_named() {
    const MESSAGE: &str = "forwards 0 to 1 are missing";
    for is_emptied in [false, true] {
        let (_testbed, mut nodes) = Testbed::create_chain(["sender", "forwarder", "receiver"]);
        settle_payments(&nodes, 2);
        let forwarder = &mut nodes[1];
        // After a snapshot, the WAL cannot replay the forwards.
        while forwarder.config.data_directory.join("wal.1").metadata().unwrap().len() == 0 {
            forwarder.post("/v1/invoices", json!({"amount_msat": 1, "description": "x".repeat(400)}));
        }
        forwarder.stop_process();
        for entry in fs::read_dir(forwarder.config.data_directory.join("history")).unwrap() {
            let path = entry.unwrap().path();
            if is_emptied { fs::write(path, []) } else { fs::remove_file(path) }.unwrap();
        }
        forwarder.restart();

        for (payment_count, file_name) in [(0, "empty.backup"), (1, "partial.backup")] {
            nodes.iter().zip([1, 2, 1]).for_each(|(node, channel_count)| node.wait_for_channels(channel_count));
            settle_payments(&nodes, payment_count);
            let forwarder = &nodes[1];
            assert_command_fails(&forwarder.directory, &["export"], 3, MESSAGE);
            assert_command_fails(&forwarder.directory, &["backup", file_name], 3, MESSAGE);
            assert_command_fails(&forwarder.directory, &["verifybackup", file_name], 2, MESSAGE);
            assert_eq!(forwarder.get("/v1/fees?start_ms=1")["is_complete"], false);
        }
    }
}

#[test]
fn restore_refuses_a_default_limit_below_that_of_the_backup() {
    let (_testbed, [mut node]) = Testbed::create(["node"]);
    let default_age_days = node.config.history.max_age_days;
    node.set_config_value("history.max_age_days", default_age_days + 1);
    node.restart();
    node.wait_until_synced();
    node.create_backup();
    node.delete_data();
    node.set_config_value("history.max_age_days", default_age_days);
    assert_command_fails(&node.directory, &["restore", "node.backup"], 2, "history.max_age_days was");
    node.set_config_value("history.max_age_days", default_age_days + 1);
    assert_command_fails(&node.directory, &["restore", "/dev/null"], 2, "is not a regular file");
    node.run_command(&["restore", "node.backup"]);
}
