//! An HTLC that has left its channel unpaid ends as its payment did.

use serde_json::{Value, json};

use super::{ledger_control::*, link_proxy::LinkProxy, support::*};
use crate::{network::*, testbed::*};

const SHORT_DISPUTE_WINDOW_TICKS: u64 = 100;
const LONG_DISPUTE_WINDOW_TICKS: u64 = 2016;
const MAX_STALL_TICKS: u32 = 20;
/// Exceeds the default expiry delta of one forwarder.
const ROUTE_DELTA_TICKS: u64 = 50;
const TRANSACTION_FEE_MSAT: u64 = 1000;

struct Route {
    sender: Node,
    forwarder: Node,
    receiver: Node,
    scids: Vec<u64>,
    receiver_proxy: LinkProxy,
    testbed: Testbed,
}

impl Route {
    fn start(dispute_window_ticks: u64) -> Self {
        let aliases = ["sender", "forwarder", "receiver"];
        let (testbed, mut nodes) = Testbed::create_with_dispute_window(aliases, dispute_window_ticks);
        for node in &mut nodes {
            node.set_config_value("switch.registration_timeout_ms", 60_000);
            node.set_config_value("switch.max_stall_ticks", MAX_STALL_TICKS);
            node.set_config_value("switch.admission.policy", "upfront-only");
        }
        let receiver_proxy = insert_ledger_proxy(&mut nodes[2]);
        let scids = testbed.start_chain(&mut nodes);
        let [sender, forwarder, receiver] = nodes;
        // The sender learns the route.
        complete_payment(&sender, &receiver);
        Self { sender, forwarder, receiver, scids, receiver_proxy, testbed }
    }

    fn get_nodes(&self) -> [&Node; 3] {
        [&self.sender, &self.forwarder, &self.receiver]
    }

    fn get_funds(&self) -> [u64; 3] {
        self.get_nodes().map(|node| self.testbed.get_total_funds(node))
    }

    fn empty_forwarder_account(&self) {
        let balance_msat = get_integer(&self.testbed.get_account(&self.forwarder), "/balance_msat");
        let request = json!({"node_id": self.sender.node_id, "amount_msat": balance_msat - TRANSACTION_FEE_MSAT});
        self.forwarder.post("/v1/transfers", request);
        assert_eq!(self.testbed.get_account(&self.forwarder)["balance_msat"], 0);
    }

    /// Kills every node as the sender decides to pay `payment_count` payments. The sender returns last, once the
    /// receiver's HTLCs are detached.
    fn settle_late(&mut self, payment_count: usize) -> Vec<TestInvoice> {
        let Self { sender, forwarder, receiver, testbed, .. } = self;
        let invoices: Vec<_> = (0..payment_count).map(|_| receiver.create_hold_invoice(1000)).collect();
        // Without the ledger nobody registers. The receiver still reveals no preimage once the expiry may have passed.
        kill_ledger(testbed);
        let expiry_tick = get_integer(&sender.get("/v1/getinfo"), "/tick") + 90 + 3 * payment_count as u64;
        for invoice in &invoices {
            sender.start_payment(invoice, json!({"expiry_tick": expiry_tick}));
        }
        for invoice in &invoices {
            receiver.wait_for_invoice_status(invoice, "accepted");
        }
        forwarder.create_backup();
        sender.pause_process();
        invoices.iter().for_each(|invoice| receiver.settle_invoice(invoice));
        wait_until("the forwarder has relayed every fulfill", || {
            forwarder.get("/v1/htlcs").as_array().unwrap().iter().all(|htlc| htlc["state"] == "fulfilled")
        });
        receiver.kill_process();
        forwarder.pause_process();
        sender.resume_process();
        wait_until("the sender has signed every settle", || sender.get("/v1/getinfo")["pending_htlc_count"] == 0);
        sender.kill_process();
        forwarder.kill_process();

        start_ledger(testbed);
        wait_for_ledger(testbed);
        testbed.wait_for_tick(expiry_tick + ROUTE_DELTA_TICKS);
        forwarder.restart();
        receiver.restart();
        wait_until("the HTLCs are detached", || receiver.get("/v1/getinfo")["pending_htlc_count"] == 0);
        assert_status(&receiver.get_invoice(&invoices[0]), "accepted");
        sender.restart();
        invoices.iter().for_each(|invoice| assert_status(&sender.wait_for_payment(invoice), "settled"));
        invoices
    }

    /// Has the receiver reveal a preimage to a dead forwarder, and restarts the receiver after the route's expiry.
    fn expire_revealed_invoice(&mut self) -> TestInvoice {
        let Self { sender, forwarder, receiver, receiver_proxy, testbed, .. } = self;
        let invoice = receiver.create_hold_invoice(1000);
        sender.start_payment(&invoice, json!({"route": [forwarder.node_id, receiver.node_id]}));
        let expiry_tick = get_integer(&receiver.wait_for_invoice_status(&invoice, "accepted"), "/htlc_expiry_tick");
        forwarder.kill_process();
        receiver_proxy.cut_link();
        receiver.settle_invoice(&invoice);
        receiver.kill_process();
        testbed.wait_for_tick(expiry_tick + ROUTE_DELTA_TICKS);
        assert_status(&sender.wait_for_payment(&invoice), "failed");
        receiver_proxy.restore_link();
        receiver.restart();
        receiver.wait_until_synced();
        invoice
    }

    /// Returns the bytes that the receiver downloads from the ledger between a restart and its first heartbeat. It takes
    /// the least of three restarts, because a sample can include later heartbeats and the end of the previous connection.
    fn measure_receiver_download(&mut self) -> usize {
        let samples = [(); 3].map(|()| {
            self.receiver.stop_process();
            let initial_bytes = self.receiver_proxy.get_downloaded_bytes();
            self.receiver.restart();
            self.receiver.wait_until_synced();
            self.receiver_proxy.get_downloaded_bytes() - initial_bytes
        });
        println!("bytes of each reconnection: {samples:?}");
        self.receiver.wait_for_channels(1);
        self.forwarder.wait_for_channels(2);
        samples.into_iter().min().unwrap()
    }
}

/// Requires a late settle from an empty account, which `disturb_forwarder` and the channel's close must not repeat.
fn assert_late_settle_needs_no_account(disturb_forwarder: fn(&mut Node)) {
    let mut route = Route::start(LONG_DISPUTE_WINDOW_TICKS);
    route.empty_forwarder_account();
    let [sender_msat, forwarder_msat, receiver_msat] = route.get_funds();
    let invoice = route.settle_late(1).remove(0);
    route.receiver.wait_for_invoice_status(&invoice, "settled");
    let cost_msat = get_payment_cost(&route.sender.get_payment(&invoice));
    let expected_funds =
        [sender_msat - cost_msat, forwarder_msat + cost_msat - AMOUNT_MSAT, receiver_msat + AMOUNT_MSAT];
    wait_for_funds(&route.testbed, route.get_nodes(), expected_funds);

    disturb_forwarder(&mut route.forwarder);
    route.forwarder.restart();
    let Route { forwarder, receiver, scids, testbed, .. } = &route;
    forwarder.wait_for_channels(2);
    receiver.wait_for_channels(1);
    complete_payment(forwarder, receiver);
    complete_payment(receiver, forwarder);
    wait_for_funds(testbed, route.get_nodes(), expected_funds);
    receiver.post(&format!("/v1/channels/{}/close", scids[1]), json!({}));
    [forwarder, receiver].iter().for_each(|node| node.wait_for_payout(scids[1]));
    wait_for_funds(testbed, route.get_nodes(), expected_funds);
}

#[test]
fn forwarder_with_an_empty_account_passes_a_late_settle_on() {
    assert_late_settle_needs_no_account(Node::kill_process);
}

#[test]
fn late_settle_from_an_empty_account_is_not_repeated_after_a_restore() {
    assert_late_settle_needs_no_account(Node::restore_backup);
}

#[test]
fn node_does_not_download_its_past_late_settles_again() {
    const LATE_SETTLE_COUNT: usize = 60;
    /// Half of a preimage, which every late settle contains.
    const MAX_BYTES_PER_LATE_SETTLE: usize = 16;
    let mut route = Route::start(LONG_DISPUTE_WINDOW_TICKS);
    route.receiver_proxy.limit_bandwidth(64_000);
    let initial_bytes = route.measure_receiver_download();
    for invoice in route.settle_late(LATE_SETTLE_COUNT) {
        route.receiver.wait_for_invoice_status(&invoice, "settled");
    }
    assert_eq!(route.receiver.get_total("received_late_settle_count"), LATE_SETTLE_COUNT as u64);
    let final_bytes = route.measure_receiver_download();
    assert!(
        final_bytes < initial_bytes + LATE_SETTLE_COUNT * MAX_BYTES_PER_LATE_SETTLE,
        "a reconnection takes {final_bytes} bytes, and took {initial_bytes} without late settles"
    );
}

/// Force-closes the channels with `closed_indexes` while the forwarder is down.
fn assert_unpaid_invoice_is_resolved(closed_indexes: &[usize]) {
    let mut route = Route::start(SHORT_DISPUTE_WINDOW_TICKS);
    let receiver_msat = route.get_funds()[2];
    let invoice = route.expire_revealed_invoice();
    let Route { sender, forwarder, receiver, scids, testbed, .. } = &mut route;
    let endpoints = [&*sender, &*receiver];
    closed_indexes.iter().for_each(|&index| endpoints[index].start_force_close(scids[index]));
    closed_indexes.iter().for_each(|&index| endpoints[index].wait_for_payout(scids[index]));
    sender.kill_process();
    forwarder.restart();
    receiver.wait_for_htlc_count(0);
    sender.restart();

    let is_resolved = |view: &Value| view["status"] != "accepted";
    let view = wait_for_value("the invoice is not accepted", || receiver.get_invoice(&invoice), is_resolved);
    assert!(view["status"] == "open" || view["status"] == "cancelled", "{view}");
    wait_for_funds(testbed, [receiver], [receiver_msat]);
}

#[test]
fn invoice_of_a_failed_payment_is_resolved_after_a_stall() {
    assert_unpaid_invoice_is_resolved(&[]);
}

#[test]
fn invoice_of_a_failed_payment_is_resolved_after_the_first_channel_was_force_closed() {
    assert_unpaid_invoice_is_resolved(&[0]);
}

#[test]
fn invoice_of_a_failed_payment_is_resolved_after_the_last_channel_was_force_closed() {
    assert_unpaid_invoice_is_resolved(&[1]);
}

#[test]
fn invoice_of_a_failed_payment_is_resolved_after_both_channels_were_force_closed() {
    assert_unpaid_invoice_is_resolved(&[0, 1]);
}
