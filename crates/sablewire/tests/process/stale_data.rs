//! A node with old data reports no result that the lost period contradicts.

use std::fs;

use crate::{network::*, testbed::*};

#[test]
fn restored_sender_never_reports_a_paid_invoice_as_failed() {
    let (testbed, [mut sender, forwarder, mut receiver]) = Testbed::create_chain(["sender", "forwarder", "receiver"]);
    let mut expected_msat = testbed.get_total_funds(&receiver);
    sender.create_backup();
    for lose_data in [Node::restore_backup, Node::delete_data] {
        let invoice = receiver.create_invoice();
        // A given route is attempted despite the penalty of the previous iteration's failure.
        sender.start_payment(&invoice, serde_json::json!({"route": [forwarder.node_id, receiver.node_id]}));
        assert_status(&sender.wait_for_payment(&invoice), "settled");
        receiver.wait_for_invoice_status(&invoice, "settled");
        expected_msat += AMOUNT_MSAT;

        receiver.kill_process();
        lose_data(&mut sender);
        sender.restart();
        sender.wait_for_channels(1);
        let payment = sender.repeat_lost_payment(&invoice);
        assert_ne!(payment["status"], "failed", "{payment}");

        receiver.restart();
        forwarder.wait_for_channels(2);
        receiver.wait_for_channels(1);
        let payment = sender.repeat_lost_payment(&invoice);
        assert_ne!(payment["status"], "failed", "{payment}");
        forwarder.wait_for_htlc_count(0);
        receiver.wait_for_htlc_count(0);
        assert_eq!(testbed.get_total_funds(&receiver), expected_msat);
    }
}

#[test]
fn restored_receiver_refuses_an_invoice_that_it_cancelled_after_the_backup() {
    let (testbed, [sender, mut receiver]) = Testbed::create_chain(["sender", "receiver"]);
    let initial_msat = testbed.get_total_funds(&receiver);
    let invoice = receiver.create_invoice();
    receiver.create_backup();
    assert_status(&receiver.cancel_invoice(&invoice), "cancelled");
    receiver.restore_backup();
    // The second start must not make the node trust the backup again.
    for _ in 0..2 {
        receiver.restart();
        receiver.wait_for_channels(1);
    }
    sender.wait_for_channels(1);

    assert_status(&sender.pay_invoice(&invoice), "failed");
    assert_status(&receiver.get_invoice(&invoice), "outcome_unknown");
    receiver.wait_for_htlc_count(0);
    assert_eq!(testbed.get_total_funds(&receiver), initial_msat);
    assert_status(&sender.pay_invoice(&receiver.create_invoice()), "settled");
}

/// Copies the receiver's data after `end_process`, settles an invoice, and starts the receiver from the copy after
/// `prepare_rollback`, while its peer is paused.
fn assert_rollback_is_detected(
    end_process: fn(&mut Node),
    prepare_rollback: fn(&mut Node),
    restart_node: fn(&mut Node),
) {
    let (testbed, [sender, mut receiver]) = Testbed::create_chain(["sender", "receiver"]);
    let initial_msat = testbed.get_total_funds(&receiver);
    let invoice = receiver.create_invoice();
    let copy_path = receiver.directory.join("data-copy");
    end_process(&mut receiver);
    copy_directory(&receiver.config.data_directory, &copy_path);
    receiver.restart();
    receiver.wait_for_channels(1);
    sender.wait_for_channels(1);
    assert_status(&sender.pay_invoice(&invoice), "settled");
    receiver.wait_for_invoice_status(&invoice, "settled");

    sender.pause_process();
    prepare_rollback(&mut receiver);
    copy_directory(&copy_path, &receiver.config.data_directory);
    fs::remove_dir_all(copy_path).unwrap();
    restart_node(&mut receiver);
    assert_status(&receiver.get_invoice(&invoice), "outcome_unknown");
    receiver.wait_until_synced();
    assert_status(&receiver.get_invoice(&invoice), "outcome_unknown");
    assert_eq!(receiver.get("/v1/getinfo")["is_stale"], true);

    sender.resume_process();
    receiver.wait_for_channels(1);
    wait_for_value("the node has caught up", || receiver.get("/v1/getinfo"), |info| info["is_stale"] == false);
    let view = receiver.get_invoice(&invoice);
    assert!(view["status"] == "settled" || view["status"] == "outcome_unknown", "{view}");
    assert_eq!(testbed.get_total_funds(&receiver), initial_msat + AMOUNT_MSAT);
}

#[test]
fn paid_invoice_is_unknown_in_an_old_copy_of_the_directory() {
    assert_rollback_is_detected(Node::kill_process, Node::delete_data, Node::restart_without_witness);
}

#[test]
fn paid_invoice_is_unknown_in_an_old_copy_that_was_made_after_a_clean_stop() {
    assert_rollback_is_detected(Node::stop_process, Node::stop_process, Node::restart);
}

#[test]
fn ledger_reveals_an_old_copy_of_a_stopped_node_on_another_machine() {
    assert_rollback_is_detected(Node::stop_process, Node::delete_data, |node| {
        node.restart_without_witness();
        node.wait_until_synced();
    });
}

#[test]
fn paid_invoice_is_unknown_after_the_files_were_overwritten_in_place() {
    assert_rollback_is_detected(Node::kill_process, Node::kill_process, Node::restart);
}

#[test]
fn new_node_pays_an_invoice_from_before_its_first_start_under_a_key() {
    let (testbed, mut nodes) = Testbed::create(["sender", "receiver"]);
    nodes[1].restart();
    nodes[1].wait_until_synced();
    let invoice = nodes[1].create_invoice();
    testbed.start_chain(&mut nodes);
    assert_status(&nodes[0].pay_invoice(&invoice), "settled");
}
