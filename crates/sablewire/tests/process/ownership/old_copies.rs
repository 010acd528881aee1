//! A restart of the ledger does not make an old copy of a node its owner, or its disk current.

use std::{thread, time::Duration};

use serde_json::json;

use super::{ledger_control::*, support::*};
use crate::{network::*, testbed::*};

/// The time by which the copy reaches the ledger before the original. It is far shorter than a lease.
const RECONNECTION_DELAY: Duration = Duration::from_millis(300);

#[test]
fn old_copy_that_starts_during_a_ledger_outage_exits() {
    let (mut testbed, mut nodes) = Testbed::create(["sender", "receiver"]);
    let original_proxy = insert_ledger_proxy(&mut nodes[1]);
    testbed.start_chain(&mut nodes);
    let [sender, mut original] = nodes;
    let mut copy = copy_node(&original);
    let copy_proxy = insert_ledger_proxy(&mut copy);
    let invoice = complete_payment(&sender, &original);

    kill_ledger(&mut testbed);
    original_proxy.cut_link();
    copy.restart_without_witness();
    start_ledger(&mut testbed);
    wait_until("the copy reaches the ledger", || copy_proxy.get_downloaded_bytes() > 0);
    thread::sleep(RECONNECTION_DELAY);
    original_proxy.restore_link();

    assert_process_exits(&mut copy, &mut original);
    assert_status(&original.get_invoice(&invoice), "settled");
    complete_payment(&sender, &original);
    let info = original.get("/v1/getinfo");
    assert_eq!([&info["is_stale"], &info["has_lost_data"]], [false, false]);
}

#[test]
fn old_copy_of_a_stopped_node_is_stale_after_a_ledger_restart() {
    let (mut testbed, [mut sender, mut original]) = Testbed::create_chain(["sender", "receiver"]);
    let [sender_msat, receiver_msat] = [&sender, &original].map(|node| testbed.get_total_funds(node));
    let invoice = original.create_invoice();
    original.stop_process();
    let mut copy = copy_node(&original);
    original.restart();
    [&original, &sender].iter().for_each(|node| node.wait_for_channels(1));
    assert_status(&sender.pay_invoice(&invoice), "settled");
    original.wait_for_invoice_status(&invoice, "settled");
    original.kill_process();
    sender.kill_process();
    kill_ledger(&mut testbed);
    start_ledger(&mut testbed);

    copy.restart_without_witness();
    copy.wait_until_synced();
    assert_eq!(copy.get("/v1/getinfo")["is_stale"], true);
    assert_status(&copy.get_invoice(&invoice), "outcome_unknown");
    let response = try_post(&copy, &format!("/v1/invoices/{}/cancel", invoice.payment_hash), &json!({}));
    assert_eq!(response["code"], "conflict", "{response}");

    sender.restart();
    wait_for_funds(&testbed, [&sender, &copy], [sender_msat - AMOUNT_MSAT, receiver_msat + AMOUNT_MSAT]);
}

#[test]
fn old_copy_of_a_stopped_node_contradicts_nothing_before_it_reaches_the_ledger() {
    let (mut testbed, [peer, mut original]) = Testbed::create_chain(["peer", "original"]);
    let received_invoice = original.create_invoice();
    original.stop_process();
    let mut copy = copy_node(&original);
    original.restart();
    [&original, &peer].iter().for_each(|node| node.wait_for_channels(1));
    assert_status(&peer.pay_invoice(&received_invoice), "settled");
    let sent_invoice = complete_payment(&original, &peer);
    kill_ledger(&mut testbed);

    copy.restart_without_witness();
    let request = json!({"invoice": sent_invoice.text, "idempotency_key": sent_invoice.payment_hash});
    let views = [
        try_post(&copy, "/v1/payments?wait=false", &request),
        try_post(&copy, &format!("/v1/invoices/{}/cancel", received_invoice.payment_hash), &json!({})),
        try_get(&copy, &format!("/v1/invoices/{}", received_invoice.payment_hash)),
        try_get(&copy, &format!("/v1/payments/{}", sent_invoice.payment_hash)),
    ];
    assert!(views.iter().all(|view| view["status"] != "failed" && view["status"] != "cancelled"), "{}", json!(views));
}
