//! Both legs of a swap are paid, although a node loses its data between their settles.

use serde_json::json;

use super::support::*;
use crate::{network::*, testbed::*};

const PREIMAGE: &str = "1111111111111111111111111111111111111111111111111111111111111111";
/// The SHA-256 hash of `PREIMAGE`.
const PAYMENT_HASH: &str = "02d449a31fbb267c8f352e9968a79e3e5fc95c1bbeaa502fd6454ebde5a4bedc";
const EXPIRY_TICKS: u64 = 400;
/// Less than the default expiry delta.
const EXPIRY_DIFFERENCE_TICKS: u64 = 10;

fn create_swap_invoice(node: &Node) -> TestInvoice {
    let hold = json!({"duration_ms": 1000, "action": "wait"});
    node.create_invoice_with(json!({"amount_msat": AMOUNT_MSAT, "payment_hash": PAYMENT_HASH, "hold": hold}))
}

fn reveal_preimage(node: &Node) {
    node.post(&format!("/v1/invoices/{PAYMENT_HASH}/settle"), json!({"preimage": PREIMAGE}));
}

/// A swap through one forwarder. The responder has paid the initiator, and holds the initiator's payment.
struct HalfSettledSwap {
    initiator: Node,
    forwarder: Node,
    responder: Node,
    responder_invoice: TestInvoice,
    responder_cost_msat: u64,
    initial_funds: [u64; 3],
    testbed: Testbed,
}

impl HalfSettledSwap {
    /// The backups of the forwarder and the responder precede both payments. The latter has the open invoice.
    fn start() -> Self {
        let (testbed, nodes) = Testbed::create_chain(["initiator", "forwarder", "responder"]);
        let initial_funds = nodes.each_ref().map(|node| testbed.get_total_funds(node));
        let [initiator, forwarder, responder] = nodes;
        let [initiator_invoice, responder_invoice] = [&initiator, &responder].map(create_swap_invoice);
        forwarder.create_backup();
        responder.create_backup();

        let expiry_tick = testbed.get_tick() + EXPIRY_TICKS;
        initiator.start_payment(&responder_invoice, json!({"expiry_tick": expiry_tick + EXPIRY_DIFFERENCE_TICKS}));
        responder.wait_for_invoice_status(&responder_invoice, "accepted");
        responder.start_payment(&initiator_invoice, json!({"expiry_tick": expiry_tick}));
        initiator.wait_for_invoice_status(&initiator_invoice, "accepted");
        reveal_preimage(&initiator);
        let responder_cost_msat = get_payment_cost(&responder.wait_for_payment(&initiator_invoice));
        initiator.wait_for_invoice_status(&initiator_invoice, "settled");
        Self { initiator, forwarder, responder, responder_invoice, responder_cost_msat, initial_funds, testbed }
    }

    fn assert_both_legs_are_paid(&self) {
        let initiator_cost_msat = get_payment_cost(&self.initiator.wait_for_payment(&self.responder_invoice));
        let fees = [initiator_cost_msat - AMOUNT_MSAT, self.responder_cost_msat - AMOUNT_MSAT];
        let [initiator_msat, forwarder_msat, responder_msat] = self.initial_funds;
        wait_for_funds(
            &self.testbed,
            [&self.initiator, &self.forwarder, &self.responder],
            [initiator_msat - fees[0], forwarder_msat + fees[0] + fees[1], responder_msat - fees[1]],
        );
    }
}

fn assert_swap_survives_the_forwarder(lose_data: fn(&mut Node)) {
    let mut swap = HalfSettledSwap::start();
    lose_data(&mut swap.forwarder);
    swap.forwarder.restart();
    swap.forwarder.wait_for_channels(2);
    swap.responder.wait_for_channels(1);
    reveal_preimage(&swap.responder);
    swap.responder.wait_for_invoice_status(&swap.responder_invoice, "settled");
    swap.assert_both_legs_are_paid();
}

fn assert_responder_claims_its_leg(lose_data: fn(&mut Node)) {
    let mut swap = HalfSettledSwap::start();
    lose_data(&mut swap.responder);
    swap.responder.restart();
    swap.assert_both_legs_are_paid();
}

#[test]
fn both_legs_are_paid_after_the_forwarder_lost_its_disk() {
    assert_swap_survives_the_forwarder(Node::delete_data);
}

#[test]
fn both_legs_are_paid_after_the_forwarder_was_restored() {
    assert_swap_survives_the_forwarder(Node::restore_backup);
}

#[test]
fn responder_claims_its_leg_after_it_lost_its_disk() {
    assert_responder_claims_its_leg(Node::delete_data);
}

#[test]
fn responder_claims_its_leg_after_it_was_restored() {
    assert_responder_claims_its_leg(Node::restore_backup);
}

#[test]
fn restored_responder_claims_its_leg_from_a_restarted_peer() {
    let mut swap = HalfSettledSwap::start();
    swap.responder.restore_backup();
    swap.forwarder.restart();
    swap.responder.restart();
    swap.assert_both_legs_are_paid();
}

#[test]
fn sender_learns_the_preimage_during_a_force_close() {
    let (testbed, mut nodes) = Testbed::create_with_dispute_window(["sender", "receiver"], 1_000_000);
    let scid = testbed.start_chain(&mut nodes)[0];
    let [sender, receiver] = &nodes;
    let invoice = create_swap_invoice(receiver);
    sender.start_payment(&invoice, json!({"expiry_tick": testbed.get_tick() + EXPIRY_TICKS}));
    receiver.wait_for_invoice_status(&invoice, "accepted");
    receiver.start_force_close(scid);
    wait_until("the sender has submitted its evidence", || {
        get_integer(&testbed.get_ledger_status(), "/transaction_counts/dispute_response") == 1
    });
    reveal_preimage(receiver);
    assert_eq!(sender.wait_for_payment(&invoice)["preimage"], PREIMAGE);
}

#[test]
fn cancel_fails_if_the_outgoing_leg_settles_during_its_wait() {
    let (testbed, [initiator, provider]) = Testbed::create_chain(["initiator", "provider"]);
    let [initiator_invoice, provider_invoice] = [&initiator, &provider].map(create_swap_invoice);
    initiator.start_payment(&provider_invoice, json!({"expiry_tick": testbed.get_tick() + EXPIRY_TICKS}));
    provider.wait_for_invoice_status(&provider_invoice, "accepted");
    provider.start_payment(&initiator_invoice, json!({}));
    initiator.wait_for_invoice_status(&initiator_invoice, "accepted");
    let record_count = provider.get_total("wal_record_count");
    let response = std::thread::scope(|scope| {
        let request = scope.spawn(|| try_post(&provider, &format!("/v1/invoices/{PAYMENT_HASH}/cancel"), &json!({})));
        wait_until("the cancellation is stored", || provider.get_total("wal_record_count") > record_count);
        reveal_preimage(&initiator);
        request.join().unwrap()
    });
    // A slow machine can reach the end of the wait first.
    assert!(response["code"] == "conflict" || response["status"] == "accepted", "response {response}");
    provider.wait_for_invoice_status(&provider_invoice, "settled");
}

#[test]
fn burst_of_reservations_raises_no_alert() {
    let (testbed, [sender, forwarder, receiver]) = Testbed::create_chain(["sender", "forwarder", "receiver"]);
    let build_request = |index: u8| json!({"amount_msat": 1000, "payment_hash": format!("{index:064x}")});
    let invoices: Vec<_> = (0..110).map(|index| receiver.create_invoice_with(build_request(index))).collect();
    let options = json!({"expiry_tick": testbed.get_tick() + 2000, "route": [forwarder.node_id, receiver.node_id]});
    invoices.iter().for_each(|invoice| _ = sender.start_payment(invoice, options.clone()));
    invoices.iter().for_each(|invoice| _ = receiver.wait_for_invoice_status(invoice, "accepted"));
    assert_eq!(try_get(&forwarder, "/v1/alerts"), json!([]));
}
