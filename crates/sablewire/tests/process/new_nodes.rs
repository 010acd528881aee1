//! A node that starts with an empty disk for the first time has lost nothing.

use std::fs;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use crate::{network::*, ownership::ledger_control::kill_ledger, testbed::*};

#[test]
fn invoice_from_before_the_first_grant_survives_a_restart() {
    let (testbed, mut nodes) = Testbed::create(["payer", "payee"]);
    let ledger_pid = Pid::from_child(&testbed.ledger.child);
    kill_process(ledger_pid, Signal::STOP).unwrap();
    nodes[1].restart();
    let invoice = nodes[1].create_invoice();
    nodes[1].stop_process();
    kill_process(ledger_pid, Signal::CONT).unwrap();
    testbed.start_chain(&mut nodes);
    assert_status(&nodes[1].get_invoice(&invoice), "open");
    assert_status(&nodes[0].pay_invoice(&invoice), "settled");
}

#[test]
fn absent_opener_makes_no_failure_unknown() {
    let (testbed, mut nodes) = Testbed::create(["opener", "payee", "payer"]);
    testbed.start_nodes(&mut nodes[..2]);
    let [opener, payee, payer] = &mut nodes;
    opener.post("/v1/channels", json!({"peer": payer.node_id, "capacity_msat": CAPACITY_MSAT}));
    opener.kill_process();
    let invoices = [(); 2].map(|()| payee.create_invoice());
    payer.restart();
    payer.wait_until_synced();
    payer.open_balanced_channel(payee);
    for invoice in &invoices {
        payer.start_payment(invoice, json!({"route": [opener.node_id, payee.node_id]}));
        let payment =
            wait_for_value("the payment ends", || payer.get_payment(invoice), |view| !view["failure_reason"].is_null());
        assert_status(&payment, "failed");
        assert_eq!(payer.get("/v1/getinfo")["is_stale"], false);
        payer.restart();
    }
}

#[test]
fn copy_of_an_empty_replacement_directory_denies_no_invoice() {
    let (mut testbed, [mut node]) = Testbed::create_chain(["node"]);
    let path = format!("/v1/invoices/{}", node.create_invoice().payment_hash);
    kill_ledger(&mut testbed);
    node.delete_data();
    node.restart();
    node.kill_process();
    let original_directory = node.directory.join("original");
    fs::rename(&node.config.data_directory, &original_directory).unwrap();
    copy_directory(&original_directory, &node.config.data_directory);
    node.restart();
    let (status, body) = node.send_request(&node.derive_admin_token(0), "GET", &path, "");
    assert_eq!(status, 503, "{body}");
}
