//! Invoices that share a payment hash, and the deadlines of holds.

use sablewire_node::Scope;
use serde_json::json;

use crate::{network::*, testbed::*};

const HOLD_MS: u64 = 60_000;

#[test]
fn another_invoice_with_a_paid_hash_is_a_conflict() {
    let (_testbed, [first_receiver, sender, second_receiver]) = Testbed::create_chain(["first", "sender", "second"]);
    let paid_invoice = first_receiver.create_invoice_with(json!({"amount_msat": 1000}));
    let payment = sender.run_json_command(&["pay", &paid_invoice.text]);
    let other_invoice =
        second_receiver.run_command(&["invoice", "777000", "--payment-hash", &paid_invoice.payment_hash]);

    assert_command_fails(&sender.directory, &["pay", other_invoice.trim()], 2, &paid_invoice.payment_hash);
    let (token, request) = (sender.read_token(sablewire_node::Scope::Admin), json!({"invoice": other_invoice.trim()}));
    let (status, body) = sender.send_request(&token, "POST", "/v1/payments", &request.to_string());
    assert_eq!(status, 409, "{body}");
    assert_eq!(sender.run_json_command(&["pay", &paid_invoice.text]), payment);
    assert_eq!(sender.get_total("sent_msat"), 1000);
}

#[test]
fn hold_that_no_htlc_can_cover_is_refused() {
    let (_testbed, [receiver]) = Testbed::create_chain(["receiver"]);
    assert_command_fails(&receiver.directory, &["invoice", "1000", "--hold-ms", "86400000"], 2, "86400000");
    assert_eq!(receiver.get("/v1/invoices")["items"], json!([]));
}

#[test]
fn accepted_hold_shows_a_deadline_that_covers_its_duration() {
    let (_testbed, [sender, _forwarder, receiver]) = Testbed::create_chain(["sender", "forwarder", "receiver"]);
    let invoice = receiver.create_hold_invoice(HOLD_MS);
    let start_tick = get_integer(&receiver.get("/v1/getinfo"), "/tick");
    sender.start_payment(&invoice, json!({}));
    let view = receiver.wait_for_invoice_status(&invoice, "accepted");

    let expiry_tick = get_integer(&view, "/htlc_expiry_tick");
    assert_eq!(receiver.get("/v1/htlcs")[0]["expiry_tick"], expiry_tick);
    let duration_ms = get_integer(&view, "/hold_deadline_ms") - get_integer(&view, "/accepted_at_ms");
    assert!((HOLD_MS..=(expiry_tick - start_tick) * TICK_MS).contains(&duration_ms), "{view}");
}

#[test]
fn hold_is_not_accepted_over_a_route_that_shortens_it() {
    let (testbed, mut nodes) = Testbed::create(["sender", "forwarder", "receiver"]);
    // This leaves the last hop fewer than 500 ticks, and the hold needs 1,200.
    nodes[1].set_config_value("switch.default_policy.cltv_expiry_delta", 2016);
    testbed.start_chain(&mut nodes);
    let [sender, _, receiver] = &nodes;
    assert_status(&sender.pay_invoice(&receiver.create_invoice()), "settled");

    let invoice = receiver.create_hold_invoice(HOLD_MS);
    sender.start_payment(&invoice, json!({}));
    wait_until("the payment fails", || {
        assert_status(&receiver.get_invoice(&invoice), "open");
        sender.get_payment(&invoice)["status"] == "failed"
    });
}

#[test]
fn hold_is_refused_until_its_limit_is_known() {
    let (mut testbed, [mut node]) = Testbed::create(["node"]);
    crate::ownership::ledger_control::kill_ledger(&mut testbed);
    node.restart();
    let request = r#"{"amount_msat": 1000, "hold": {"duration_ms": 999999999, "action": "wait"}}"#;
    let get_status = || node.send_request(&node.read_token(Scope::Invoice), "POST", "/v1/invoices", request).0;
    assert_eq!(get_status(), 503);
    crate::ownership::ledger_control::start_ledger(&mut testbed);
    node.wait_until_synced();
    assert_eq!(get_status(), 400);
}
