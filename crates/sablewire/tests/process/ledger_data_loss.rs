//! Nodes with intact disks, after the ledger has lost blocks.

use std::fs;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::{network::*, testbed::*};

/// Stops the ledger, copies its data between two subdirectories, accepts any loss and starts it again.
fn copy_ledger_data(testbed: &mut Testbed, source: &str, target: &str) {
    let path = testbed.directory.path();
    kill_process(Pid::from_child(&testbed.ledger.child), Signal::KILL).unwrap();
    testbed.ledger.child.wait().unwrap();
    copy_directory(&path.join(source), &path.join(target));
    run_command(path, &["ledger", "trust-disk", "--allow-data-loss"]);
    testbed.ledger = Process::spawn(create_command(path, &["ledger"]), path.join("ledger.log"));
}

#[test]
fn scid_of_an_undone_channel_is_neither_used_nor_assigned_again() {
    let (mut testbed, mut nodes) = Testbed::create(["alice", "bob"]);
    testbed.start_nodes(&mut nodes);
    copy_ledger_data(&mut testbed, "ledger-data", "copy");
    nodes.iter_mut().for_each(Node::restart);
    let undone_scid = testbed.start_chain(&mut nodes)[0];
    nodes.iter_mut().for_each(Node::kill_process);
    copy_ledger_data(&mut testbed, "copy", "ledger-data");
    testbed.start_nodes(&mut nodes);
    assert_ne!(nodes[1].open_balanced_channel(&nodes[0]), undone_scid);
    assert_eq!(nodes[0].get_channel(undone_scid)["is_active"], false);
    nodes[0].restart();
    nodes[0].wait_for_channels(1);
}

#[test]
fn undone_close_is_repeated() {
    let (mut testbed, mut nodes) = Testbed::create_with_dispute_window(["alice", "bob"], 100);
    let scid = testbed.start_chain(&mut nodes)[0];
    let expected_funds = nodes.each_ref().map(|node| testbed.get_total_funds(node));
    copy_ledger_data(&mut testbed, "ledger-data", "copy");
    nodes[0].run_command(&["closechannel", &scid.to_string()]);
    nodes.iter().for_each(|node| node.wait_for_payout(scid));
    nodes.iter_mut().for_each(Node::kill_process);
    copy_ledger_data(&mut testbed, "copy", "ledger-data");
    testbed.start_nodes(&mut nodes);
    nodes.iter().for_each(|node| node.wait_for_payout(scid));
    assert_eq!(nodes.each_ref().map(|node| testbed.get_total_funds(node)), expected_funds);
}

#[test]
fn restarted_payer_or_payee_stops_a_ledger_that_has_lost_their_transfer() {
    for node_index in 0..2 {
        let (mut testbed, mut nodes) = Testbed::create(["payer", "payee"]);
        testbed.start_nodes(&mut nodes);
        let (path, ledger_id) = (testbed.directory.path().to_owned(), Pid::from_child(&testbed.ledger.child));
        let copy_path = path.join("copy");
        kill_process(ledger_id, Signal::STOP).unwrap();
        copy_directory(&path.join("ledger-data"), &copy_path.join("ledger-data"));
        kill_process(ledger_id, Signal::CONT).unwrap();
        for name in ["ledger.toml", "ledger.key"] {
            fs::copy(path.join(name), copy_path.join(name)).unwrap();
        }
        nodes[0].post("/v1/transfers", json!({"node_id": nodes[1].node_id, "amount_msat": AMOUNT_MSAT}));
        nodes[0].kill_process();
        wait_until("the payee reports the transfer", || {
            get_integer(&nodes[1].get("/v1/getinfo"), "/account/balance_msat") > INITIAL_BALANCE_MSAT
        });
        nodes[1].kill_process();
        testbed.ledger.child.kill().unwrap();
        testbed.ledger.child.wait().unwrap();
        nodes[node_index].restart();

        let start_copy = |trust_arguments: &[&str]| {
            let [mut trust_command, ledger_command] = [trust_arguments, &["ledger"]].map(|arguments| {
                let mut command = create_command(&copy_path, arguments);
                command.env(WITNESS_DIRECTORY_VARIABLE, copy_path.join("witness"));
                command
            });
            assert!(trust_command.output().unwrap().status.success());
            Process::spawn(ledger_command, copy_path.join("ledger.log"))
        };
        let mut ledger = start_copy(&["ledger", "trust-disk"]);
        wait_until("the old copy stops", || {
            assert_eq!(nodes[node_index].get("/v1/getinfo")["is_synced"], false);
            ledger.child.try_wait().unwrap().is_some()
        });
        assert!(ledger.read_log().contains("signed checkpoint"));
        let _ledger = start_copy(&["ledger", "trust-disk", "--allow-data-loss"]);
        nodes[node_index].wait_until_synced();
    }
}

#[test]
fn undone_channel_is_closed_and_its_payment_fails() {
    let (mut testbed, mut nodes) = Testbed::create(["alice", "bob", "carol"]);
    testbed.start_nodes(&mut nodes);
    nodes[0].open_balanced_channel(&nodes[1]);
    copy_ledger_data(&mut testbed, "ledger-data", "copy");
    nodes.iter_mut().for_each(Node::restart);
    testbed.start_nodes(&mut nodes);
    let scid = nodes[1].open_balanced_channel(&nodes[2]);
    // The restart downloads the graph.
    nodes[0].restart();
    nodes[0].wait_for_channels(1);
    let invoices = [0, 1].map(|sender_index| {
        let invoice = nodes[2].create_hold_invoice(30_000);
        nodes[sender_index].start_payment(&invoice, json!({}));
        nodes[2].wait_for_invoice_status(&invoice, "accepted");
        invoice
    });
    let forwarded_hold = nodes[2].get_invoice(&invoices[0]);
    nodes.iter_mut().for_each(Node::kill_process);
    copy_ledger_data(&mut testbed, "copy", "ledger-data");
    for _ in 0..2 {
        testbed.start_nodes(&mut nodes);
        nodes[1..].iter().for_each(|node| assert_eq!(node.get_channel(scid)["state"], "closed"));
        let direct_payment = nodes[1].wait_for_payment(&invoices[1]);
        assert_status(&direct_payment, "failed");
        let cancelled_views = invoices.iter().map(|invoice| nodes[2].wait_for_invoice_status(invoice, "cancelled"));
        for view in cancelled_views.chain([direct_payment]) {
            let deadline_ms = get_integer(&forwarded_hold, "/hold_deadline_ms");
            assert!(get_integer(&view, "/resolved_at_ms") < deadline_ms, "the end of the hold has resolved {view}");
        }
        // The forwarded payment fails at its expiry.
        testbed.wait_for_tick(get_integer(&forwarded_hold, "/htlc_expiry_tick"));
        assert_status(&nodes[0].wait_for_payment(&invoices[0]), "failed");
        for node in &nodes {
            let is_idle = |info: &Value| info["pending_htlc_count"] == 0 && info["unconfirmed_channel_count"] == 0;
            wait_for_value("no HTLC is pending and every channel is confirmed", || node.get("/v1/getinfo"), is_idle);
        }
        nodes.iter_mut().for_each(Node::kill_process);
    }
}
