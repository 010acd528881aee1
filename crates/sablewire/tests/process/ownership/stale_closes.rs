//! A restored node keeps what it received after its backup, although its peer is down beyond the dispute window.

use serde_json::json;

use super::support::*;
use crate::{network::*, testbed::*};

const DISPUTE_WINDOW_TICKS: u64 = 100;
const MAX_STALL_TICKS: u32 = 20;

fn start_channel() -> (Testbed, [Node; 2], u64) {
    let (testbed, mut nodes) = Testbed::create_with_dispute_window(["sender", "receiver"], DISPUTE_WINDOW_TICKS);
    nodes[1].set_config_value("switch.registration_timeout_ms", 500);
    let scids = testbed.start_chain(&mut nodes);
    (testbed, nodes, scids[0])
}

/// Moves `AMOUNT_MSAT` to `receiver`, net of both directions, and restores its backup while `sender` is down.
fn pay_and_restore(sender: &mut Node, receiver: &mut Node) {
    complete_payment(sender, receiver);
    complete_payment(receiver, sender);
    complete_payment(sender, receiver);
    [&sender, &receiver].iter().for_each(|node| node.wait_for_htlc_count(0));
    sender.kill_process();
    receiver.restore_backup();
    receiver.set_config_value("switch.max_stall_ticks", MAX_STALL_TICKS);
    receiver.restart();
    receiver.wait_until_synced();
}

#[test]
fn intact_peer_returns_the_excess_of_a_stale_payout_once() {
    let (testbed, [mut sender, mut receiver], scid) = start_channel();
    let [sender_msat, receiver_msat] = [&sender, &receiver].map(|node| testbed.get_total_funds(node));
    receiver.create_backup();
    pay_and_restore(&mut sender, &mut receiver);
    receiver.start_force_close(scid);
    receiver.wait_for_payout(scid);

    let expected_funds = [sender_msat - AMOUNT_MSAT, receiver_msat + AMOUNT_MSAT];
    for _ in 0..2 {
        sender.restart();
        sender.wait_until_synced();
        sender.wait_for_payout(scid);
        testbed.wait_for_tick(testbed.get_tick() + 10);
        wait_for_funds(&testbed, [&sender, &receiver], expected_funds);
    }
}

#[test]
fn overdue_settle_in_a_backup_closes_no_channel() {
    let (testbed, [mut sender, mut receiver], _) = start_channel();
    let [sender_msat, receiver_msat] = [&sender, &receiver].map(|node| testbed.get_total_funds(node));
    // The backup has an HTLC that is owed by a registration, and lacks its settle.
    let invoice = receiver.create_hold_invoice(1000);
    sender.start_payment(&invoice, json!({}));
    let expiry_tick = get_integer(&receiver.wait_for_invoice_status(&invoice, "accepted"), "/htlc_expiry_tick");
    sender.kill_process();
    receiver.settle_invoice(&invoice);
    receiver.wait_for_invoice_status(&invoice, "settled");
    receiver.create_backup();
    sender.restart();
    [&sender, &receiver].iter().for_each(|node| node.wait_for_channels(1));
    pay_and_restore(&mut sender, &mut receiver);

    let stall_end_tick = expiry_tick.max(testbed.get_tick()) + u64::from(MAX_STALL_TICKS);
    testbed.wait_for_tick(stall_end_tick + DISPUTE_WINDOW_TICKS + 20);
    sender.restart();
    sender.wait_until_synced();
    wait_for_funds(&testbed, [&sender, &receiver], [sender_msat - 2 * AMOUNT_MSAT, receiver_msat + 2 * AMOUNT_MSAT]);
    assert_eq!(testbed.get_ledger_status()["transaction_counts"]["force_close"], 0);
}
