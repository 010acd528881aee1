//! What a sender pays reaches its receiver in full and once, through outages, closes and a forwarder's data loss.

use serde_json::{Value, json};

use crate::{network::*, testbed::*};

const DISPUTE_WINDOW_TICKS: u64 = 100;
/// The steps between the add and the outage must fit in three quarters of this, or the receiver registers.
const EXPIRY_TICKS: u64 = 160;
/// Exceeds the default expiry delta of one forwarder.
const ROUTE_DELTA_TICKS: u64 = 50;

/// A payment that the sender has decided to pay, and whose receiver was killed after its fulfill and before any registration.
struct InterruptedPayment {
    sender: Node,
    forwarder: Node,
    receiver: Node,
    scids: Vec<u64>,
    invoice: TestInvoice,
    expiry_tick: u64,
    initial_funds: [u64; 3],
    testbed: Testbed,
}

impl InterruptedPayment {
    /// Leaves the forwarder paused before it has read the settle. Its backup holds both HTLCs, and no preimage.
    fn start() -> Self {
        let aliases = ["sender", "forwarder", "receiver"];
        let (testbed, mut nodes) = Testbed::create_with_dispute_window(aliases, DISPUTE_WINDOW_TICKS);
        nodes.iter_mut().for_each(|node| node.set_config_value("switch.registration_timeout_ms", 60_000));
        let scids = testbed.start_chain(&mut nodes);
        let initial_funds = nodes.each_ref().map(|node| testbed.get_total_funds(node));
        let [sender, forwarder, mut receiver] = nodes;

        let invoice = receiver.create_hold_invoice(1000);
        let expiry_tick = testbed.get_tick() + EXPIRY_TICKS;
        sender.start_payment(&invoice, json!({"expiry_tick": expiry_tick}));
        receiver.wait_for_invoice_status(&invoice, "accepted");
        forwarder.create_backup();
        sender.pause_process();
        receiver.settle_invoice(&invoice);
        let is_fulfilled = |htlcs: &Value| htlcs[0]["state"] == "fulfilled" && htlcs[1]["state"] == "fulfilled";
        wait_for_value("the forwarder has relayed the fulfill", || forwarder.get("/v1/htlcs"), is_fulfilled);
        receiver.kill_process();
        forwarder.pause_process();
        sender.resume_process();
        wait_for_value(
            "the sender has decided to pay",
            || sender.get_payment(&invoice),
            |payment| payment["preimage"].is_string(),
        );
        Self { sender, forwarder, receiver, scids, invoice, expiry_tick, initial_funds, testbed }
    }

    fn wait_for_expiry(&self) {
        self.testbed.wait_for_tick(self.expiry_tick + ROUTE_DELTA_TICKS);
    }

    /// Keeps the sender and the forwarder down until the receiver's channel has paid out without the HTLC.
    fn close_outgoing_channel_after_expiry(&mut self) {
        self.forwarder.kill_process();
        self.sender.wait_for_htlc_count(0);
        self.sender.kill_process();
        self.wait_for_expiry();
        assert_eq!(self.testbed.get_ledger_status()["registration_count"], 0);
        self.receiver.restart();
        self.receiver.wait_until_synced();
        self.receiver.start_force_close(self.scids[1]);
        self.receiver.wait_for_payout(self.scids[1]);
        assert_eq!(self.testbed.get_total_funds(&self.receiver), self.initial_funds[2]);
    }

    /// The forwarder loses its data after it has received the settle, and the receiver returns after the expiry.
    fn lose_forwarder_data(&mut self, lose_data: fn(&mut Node)) {
        self.forwarder.resume_process();
        // The answer to a later add acknowledges the settle, so the sender does not retransmit it.
        let cancelled_invoice = self.forwarder.create_invoice();
        self.forwarder.cancel_invoice(&cancelled_invoice);
        self.sender.wait_for_htlc_count(0);
        self.sender.wait_for_channels(1);
        assert_eq!(self.sender.pay_invoice(&cancelled_invoice)["failure_reason"], "payment_rejected");
        lose_data(&mut self.forwarder);
        self.forwarder.restart();
        self.wait_for_expiry();
        self.receiver.restart();
    }

    fn assert_receiver_is_paid(&self) {
        let Self { sender, forwarder, receiver, invoice, testbed, .. } = self;
        receiver.wait_for_invoice_status(invoice, "settled");
        let nodes = [sender, forwarder, receiver];
        nodes.iter().for_each(|node| node.wait_for_htlc_count(0));
        assert_status(&sender.wait_for_payment(invoice), "settled");
        let cost_msat = get_payment_cost(&sender.get_payment(invoice));
        let [sender_msat, forwarder_msat, receiver_msat] = self.initial_funds;
        assert_eq!(
            nodes.map(|node| testbed.get_total_funds(node)),
            [sender_msat - cost_msat, forwarder_msat + cost_msat - AMOUNT_MSAT, receiver_msat + AMOUNT_MSAT]
        );
        assert_eq!(receiver.get_total("received_msat"), AMOUNT_MSAT);
        assert!(forwarder.get_total("success_fee_earned_msat") <= SUCCESS_FEE_MSAT);
    }

    fn assert_forward_is_booked(&self) {
        let fees = wait_for_value(
            "the forward is in the history",
            || self.forwarder.get("/v1/fees"),
            |fees| fees["total"]["settled_count"] == 1,
        );
        assert_eq!([&fees["total"]["success_fee_msat"], &fees["total"]["failed_count"]], [SUCCESS_FEE_MSAT, 0]);
        assert_eq!(self.forwarder.get_total("success_fee_earned_msat"), SUCCESS_FEE_MSAT);
        assert_eq!(self.forwarder.get_total("surplus_msat"), 0);
    }
}

#[test]
fn receiver_is_paid_after_both_channels_were_force_closed() {
    let mut payment = InterruptedPayment::start();
    payment.close_outgoing_channel_after_expiry();
    payment.sender.restart();
    payment.sender.wait_until_synced();
    payment.sender.start_force_close(payment.scids[0]);
    payment.sender.wait_for_payout(payment.scids[0]);
    payment.forwarder.restart();
    payment.assert_receiver_is_paid();
    payment.assert_forward_is_booked();
}

#[test]
fn receiver_is_paid_once_if_the_settle_arrives_after_its_payout() {
    let mut payment = InterruptedPayment::start();
    payment.close_outgoing_channel_after_expiry();
    payment.sender.restart();
    payment.forwarder.restart();
    payment.assert_receiver_is_paid();
    payment.assert_forward_is_booked();

    // The restored forwarder has forgotten that it passed the amount on.
    payment.forwarder.restore_backup();
    payment.forwarder.restart();
    payment.forwarder.wait_for_channels(1);
    payment.receiver.restart();
    payment.receiver.wait_until_synced();
    payment.assert_receiver_is_paid();
}

#[test]
fn unfunded_late_settle_is_paid_once_the_account_has_funds() {
    let mut payment = InterruptedPayment::start();
    payment.close_outgoing_channel_after_expiry();
    let InterruptedPayment { sender, forwarder, receiver, invoice, testbed, .. } = &mut payment;
    forwarder.restart();
    forwarder.wait_until_synced();
    let capacity_msat = get_integer(&testbed.get_account(forwarder), "/balance_msat") - AMOUNT_MSAT / 2;
    let channel = forwarder.post("/v1/channels", json!({"peer": receiver.node_id, "capacity_msat": capacity_msat}));

    sender.restart();
    wait_until("the late settle is pending", || {
        forwarder.get("/v1/getinfo")["pending_late_settle_msat"] == AMOUNT_MSAT
    });
    forwarder.restart();
    forwarder.wait_for_channels(2);
    assert_status(&receiver.get_invoice(invoice), "accepted");
    forwarder.run_command(&["closechannel", &channel["scid"].to_string(), "--wait"]);
    payment.assert_receiver_is_paid();
    payment.assert_forward_is_booked();
}

#[test]
fn receiver_is_paid_after_the_forwarder_lost_its_disk() {
    let mut payment = InterruptedPayment::start();
    payment.lose_forwarder_data(Node::delete_data);
    payment.assert_receiver_is_paid();
}

#[test]
fn receiver_is_paid_after_the_forwarder_was_restored() {
    let mut payment = InterruptedPayment::start();
    payment.lose_forwarder_data(Node::restore_backup);
    payment.assert_receiver_is_paid();
}

#[test]
fn registration_charges_only_one_of_three_payers_of_an_invoice() {
    let (testbed, mut nodes) = Testbed::create(["forwarder", "receiver", "first", "second", "third"]);
    nodes[0].set_config_value("switch.peer_timeout_ms", 60_000);
    nodes[1].set_config_value("switch.registration_timeout_ms", 0);
    testbed.start_nodes(&mut nodes);
    for node in &nodes[1..] {
        node.open_balanced_channel(&nodes[0]);
    }
    let initial_funds = nodes.each_ref().map(|node| testbed.get_total_funds(node));
    let [forwarder, receiver, senders @ ..] = &mut nodes;

    let invoice = receiver.create_hold_invoice(1000);
    let expiry_tick = testbed.get_tick() + EXPIRY_TICKS;
    senders[0].start_payment(&invoice, json!({"expiry_tick": expiry_tick}));
    receiver.wait_for_invoice_status(&invoice, "accepted");
    receiver.pause_process();
    let cancelled_invoice = forwarder.create_invoice();
    forwarder.cancel_invoice(&cancelled_invoice);
    for sender in &*senders {
        sender.start_payment(&invoice, json!({"expiry_tick": expiry_tick}));
        sender.wait_for_htlc_count(1);
        // The answer to this later add acknowledges the first one.
        assert_eq!(sender.pay_invoice(&cancelled_invoice)["failure_reason"], "payment_rejected");
    }
    forwarder.wait_for_htlc_count(6);

    // The receiver's refusals cannot reach the senders before their expiry, and the registration is timely and newer
    // than every add.
    forwarder.kill_process();
    testbed.wait_for_tick(testbed.get_tick() + 5);
    receiver.resume_process();
    receiver.settle_invoice(&invoice);
    receiver.wait_for_invoice_status(&invoice, "settled");
    testbed.wait_for_tick(expiry_tick + ROUTE_DELTA_TICKS);
    assert_status(&senders[0].wait_for_payment(&invoice), "settled");
    forwarder.restart();

    let payments = senders.each_ref().map(|sender| sender.wait_for_payment(&invoice));
    assert_eq!(payments.each_ref().map(|payment| &payment["status"]), ["settled", "failed", "failed"]);
    nodes.iter().for_each(|node| node.wait_for_htlc_count(0));
    let upfront_fees = payments.map(|payment| get_integer(&payment, "/upfront_fee_msat"));
    let expected_funds = [
        initial_funds[0] + SUCCESS_FEE_MSAT + upfront_fees.iter().sum::<u64>(),
        initial_funds[1] + AMOUNT_MSAT,
        initial_funds[2] - upfront_fees[0] - AMOUNT_MSAT - SUCCESS_FEE_MSAT,
        initial_funds[3] - upfront_fees[1],
        initial_funds[4] - upfront_fees[2],
    ];
    assert_eq!(nodes.each_ref().map(|node| testbed.get_total_funds(node)), expected_funds);
    assert_eq!(nodes[0].get_total("success_fee_earned_msat"), SUCCESS_FEE_MSAT);
}
