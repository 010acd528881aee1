//! A node is cut off from the ledger alone, and a copy of its directory starts on another machine.

use std::{
    collections::BTreeSet,
    thread,
    time::{Duration, Instant},
};

use serde_json::{Value, json};

use super::{ledger_control::ReplicatedLedger, link_proxy::LinkProxy, support::*};
use crate::{network::*, testbed::*};

/// How long the superseded process gets to report a wrong result.
const OBSERVATION_PERIOD: Duration = Duration::from_secs(3);
const HOLD_MS: u64 = 30_000;

/// Returns every status that one of `nodes` reports for each of `invoices` under `/v1/{resource}`.
fn collect_statuses(nodes: [&Node; 2], resource: &str, invoices: &[TestInvoice]) -> Vec<BTreeSet<String>> {
    let mut status_sets = vec![BTreeSet::new(); invoices.len()];
    let started_at = Instant::now();
    wait_until("the observation period ends", || {
        let has_ended = started_at.elapsed() > OBSERVATION_PERIOD;
        for (invoice, statuses) in invoices.iter().zip(&mut status_sets) {
            let views = nodes.map(|node| try_get(node, &format!("/v1/{resource}/{}", invoice.payment_hash)));
            statuses.extend(views.iter().filter_map(|view| view["status"].as_str().map(str::to_owned)));
        }
        has_ended
    });
    status_sets
}

fn try_payment(node: &Node, invoice: &TestInvoice) -> Value {
    try_post(
        node,
        "/v1/payments?wait=false",
        &json!({"invoice": invoice.text, "idempotency_key": invoice.payment_hash}),
    )
}

fn assert_only_the_copy_forwards(has_failover: bool) {
    let (mut testbed, mut nodes) = Testbed::create(["sender", "forwarder", "receiver"]);
    let mut replicated_ledger = has_failover.then(|| ReplicatedLedger::start(&mut testbed, &mut nodes));
    let proxies = insert_ledger_proxies(&mut nodes[1]);
    testbed.start_chain(&mut nodes);
    let [sender_msat, forwarder_msat, receiver_msat] = nodes.each_ref().map(|node| testbed.get_total_funds(node));
    let [sender, mut original, receiver] = nodes;
    let start_hold = || {
        let invoice = receiver.create_hold_invoice(HOLD_MS);
        sender.start_payment(&invoice, json!({}));
        receiver.wait_for_invoice_status(&invoice, "accepted");
        invoice
    };

    // The copy knows only the first of these holds.
    let mut invoices = vec![start_hold()];
    let mut copy = copy_node(&original);
    invoices.push(start_hold());
    proxies.iter().for_each(LinkProxy::cut_link);
    invoices.push(start_hold());
    if let Some(ledger) = &mut replicated_ledger {
        ledger.kill_leader(&testbed);
    }
    copy.restart_without_witness();
    [(&copy, 2), (&sender, 1), (&receiver, 1)].iter().for_each(|(node, count)| node.wait_for_channels(*count));

    invoices.iter().for_each(|invoice| receiver.settle_invoice(invoice));
    for _ in 0..30 {
        let hold = json!({"duration_ms": 300, "action": "settle"});
        let invoice = receiver.create_invoice_with(json!({"amount_msat": AMOUNT_MSAT, "hold": hold}));
        sender.start_payment(&invoice, json!({"route": [copy.node_id, receiver.node_id]}));
        invoices.push(invoice);
        // Spreads the payments over several redials of the original.
        thread::sleep(OBSERVATION_PERIOD / 30);
    }
    let payments: Vec<_> = invoices.iter().map(|invoice| sender.wait_for_payment(invoice)).collect();
    assert_eq!(original.get_total("incoming_add_count"), 3, "the original has received adds after the takeover");
    proxies.iter().for_each(LinkProxy::restore_link);
    assert_process_exits(&mut original, &mut copy);

    let cost_msat: u64 = payments.iter().map(get_payment_cost).sum();
    let received_msat = AMOUNT_MSAT * invoices.len() as u64;
    for invoice in &invoices {
        receiver.wait_for_invoice_status(invoice, "settled");
    }
    if let Some(ledger) = &replicated_ledger {
        ledger.follow_leader(&testbed);
    }
    wait_for_funds(
        &testbed,
        [&sender, &copy, &receiver],
        [sender_msat - cost_msat, forwarder_msat + cost_msat - received_msat, receiver_msat + received_msat],
    );
    assert_eq!(testbed.get_ledger_status()["transaction_counts"]["force_close"], 0);
}

#[test]
fn only_one_process_of_a_forwarder_serves_its_peers() {
    assert_only_the_copy_forwards(false);
}

#[test]
fn only_one_process_of_a_forwarder_serves_its_peers_after_a_ledger_failover() {
    assert_only_the_copy_forwards(true);
}

#[test]
fn two_processes_of_a_receiver_report_only_true_results() {
    let (testbed, mut nodes) = Testbed::create(["sender", "receiver"]);
    let proxy = insert_ledger_proxy(&mut nodes[1]);
    testbed.start_chain(&mut nodes);
    let [sender_msat, receiver_msat] = nodes.each_ref().map(|node| testbed.get_total_funds(node));
    let [sender, mut original] = nodes;
    let invoices: Vec<_> = (0..2).map(|_| original.create_hold_invoice(HOLD_MS)).collect();
    for invoice in &invoices {
        sender.start_payment(invoice, json!({}));
        original.wait_for_invoice_status(invoice, "accepted");
    }
    let mut copy = copy_node(&original);
    proxy.cut_link();
    copy.restart_without_witness();
    copy.wait_for_channels(1);

    // Each process gets its requests while it cannot learn of those to the other.
    let send_requests = |node: &Node, actions: [&str; 2]| {
        for (invoice, action) in invoices.iter().zip(actions) {
            try_post(node, &format!("/v1/invoices/{}/{action}", invoice.payment_hash), &json!({}));
        }
    };
    copy.pause_process();
    send_requests(&original, ["cancel", "settle"]);
    thread::sleep(OBSERVATION_PERIOD);
    sender.pause_process();
    copy.resume_process();
    send_requests(&copy, ["settle", "cancel"]);
    let status_sets = collect_statuses([&original, &copy], "invoices", &invoices);
    let is_contradiction = |statuses: &BTreeSet<String>| statuses.contains("settled") && statuses.contains("cancelled");
    assert!(!status_sets.iter().any(is_contradiction), "{status_sets:?}");
    sender.resume_process();
    proxy.restore_link();
    assert_process_exits(&mut original, &mut copy);

    // Only the requests to the copy take effect.
    for ((invoice, statuses), is_paid) in invoices.iter().zip(status_sets).zip([true, false]) {
        assert!(!statuses.contains(if is_paid { "cancelled" } else { "settled" }), "is_paid {is_paid}: {statuses:?}");
        assert_status(&sender.wait_for_payment(invoice), if is_paid { "settled" } else { "failed" });
        copy.wait_for_invoice_status(invoice, if is_paid { "settled" } else { "cancelled" });
    }
    complete_payment(&sender, &copy);
    wait_for_funds(&testbed, [&sender, &copy], [sender_msat - 2 * AMOUNT_MSAT, receiver_msat + 2 * AMOUNT_MSAT]);
}

#[test]
fn two_processes_of_a_sender_never_report_a_paid_key_as_failed() {
    let (testbed, mut nodes) = Testbed::create(["sender", "receiver"]);
    let original_proxy = insert_ledger_proxy(&mut nodes[0]);
    testbed.start_chain(&mut nodes);
    let [sender_msat, receiver_msat] = nodes.each_ref().map(|node| testbed.get_total_funds(node));
    let [mut original, receiver] = nodes;
    let mut copy = copy_node(&original);
    let copy_proxy = insert_ledger_proxy(&mut copy);
    original_proxy.cut_link();
    copy_proxy.cut_link();

    // The original pays one invoice from before the copy's start, and one from between the start and the takeover.
    let mut invoices = vec![complete_payment(&original, &receiver)];
    copy.restart_without_witness();
    invoices.push(complete_payment(&original, &receiver));
    copy_proxy.restore_link();
    copy.wait_for_channels(1);
    invoices.extend([receiver.create_invoice(), receiver.create_invoice()]);
    try_payment(&original, &invoices[2]);
    for invoice in &invoices[..2] {
        assert_ne!(copy.repeat_lost_payment(invoice)["status"], "failed");
    }
    for invoice in &invoices[2..] {
        copy.pay_invoice(invoice);
    }
    try_payment(&original, &invoices[3]);

    let status_sets = collect_statuses([&original, &copy], "payments", &invoices);
    let is_only_settled = |statuses: &BTreeSet<String>| statuses.contains("settled") && !statuses.contains("failed");
    assert!(status_sets.iter().all(is_only_settled), "{status_sets:?}");
    original_proxy.restore_link();
    assert_process_exits(&mut original, &mut copy);
    wait_for_funds(&testbed, [&copy, &receiver], [sender_msat - 4 * AMOUNT_MSAT, receiver_msat + 4 * AMOUNT_MSAT]);
}
