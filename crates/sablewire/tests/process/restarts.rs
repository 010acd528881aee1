//! A restart with current data is not treated as a data loss, even if a peer never returns.

use std::{
    fs,
    net::TcpListener,
    time::{Duration, Instant},
};

use serde_json::json;

use crate::{network::*, testbed::*};

/// `stranger` opens a channel of the default minimum capacity to `node`, and never returns.
fn add_dead_peer(node: &Node, mut stranger: Node) {
    let channel = stranger.post("/v1/channels", json!({"peer": node.node_id, "capacity_msat": 1_000_000}));
    wait_until("the channel is active", || node.get_channel(get_integer(&channel, "/scid"))["is_active"] == true);
    stranger.kill_process();
}

/// Requires final results for the invoices and payments from before `end_process` and a new start.
fn assert_node_stays_current(end_process: impl Fn(&mut Node)) {
    let (testbed, mut nodes) = Testbed::create(["node", "peer", "stranger"]);
    testbed.start_nodes(&mut nodes);
    let [mut node, peer, stranger] = nodes;
    node.open_balanced_channel(&peer);
    add_dead_peer(&node, stranger);
    let [cancelled_invoice, paid_invoice] = [(); 2].map(|()| node.create_invoice());
    let [incoming_hold, outgoing_hold] = [(&peer, &node), (&node, &peer)].map(|(sender, receiver)| {
        let invoice = receiver.create_hold_invoice(90_000);
        sender.start_payment(&invoice, json!({}));
        receiver.wait_for_invoice_status(&invoice, "accepted");
        invoice
    });
    let expiring_hold = peer.create_hold_invoice(1000);
    node.start_payment(&expiring_hold, json!({"expiry_tick": testbed.get_tick() + 80}));
    peer.wait_for_invoice_status(&expiring_hold, "accepted");

    end_process(&mut node);
    node.restart();
    node.wait_for_channels(1);
    peer.wait_for_channels(1);
    assert_status(&node.cancel_invoice(&cancelled_invoice), "cancelled");
    node.cancel_invoice(&incoming_hold);
    node.wait_for_invoice_status(&incoming_hold, "cancelled");
    peer.cancel_invoice(&outgoing_hold);
    assert_status(&node.wait_for_payment(&outgoing_hold), "failed");
    assert_status(&node.wait_for_payment(&expiring_hold), "failed");
    assert_status(&peer.pay_invoice(&paid_invoice), "settled");
    let info = node.get("/v1/getinfo");
    assert_eq!([&info["is_stale"], &info["has_lost_data"]], [false, false], "{info}");
}

#[test]
fn dead_peer_withholds_no_result_after_a_clean_restart() {
    assert_node_stays_current(Node::stop_process);
}

#[test]
fn dead_peer_withholds_no_result_after_sigkill() {
    assert_node_stays_current(Node::kill_process);
}

#[test]
fn directory_that_is_moved_after_a_clean_stop_stays_current() {
    assert_node_stays_current(|node| {
        node.stop_process();
        // As in a move to another file system, every file gets a new inode.
        let new_directory = node.directory.with_file_name("moved");
        copy_directory(&node.directory, &new_directory);
        fs::remove_dir_all(&node.directory).unwrap();
        *node = Node::load(new_directory);
    });
}

/// With `is_refusal_first`, the first attempt fails before the channel of the second one is reestablished.
fn assert_pending_payment_is_retried(end_process: fn(&mut Node), is_refusal_first: bool) {
    let (testbed, mut nodes) = Testbed::create(["sender", "cheap", "expensive", "receiver", "stranger"]);
    nodes[2].set_config_value("switch.default_policy.base_fee_msat", 20_000);
    testbed.start_nodes(&mut nodes);
    let [mut sender, cheap_forwarder, expensive_forwarder, receiver, stranger] = nodes;
    for forwarder in [&cheap_forwarder, &expensive_forwarder] {
        forwarder.open_balanced_channel(&receiver);
        sender.open_balanced_channel(forwarder);
        let invoice = receiver.create_invoice();
        sender.start_payment(&invoice, json!({"route": [forwarder.node_id, receiver.node_id]}));
        receiver.wait_for_invoice_status(&invoice, "settled");
    }
    add_dead_peer(&sender, stranger);

    // The first attempt is refused, but only after the sender's restart.
    cheap_forwarder.run_command(&["drain"]);
    cheap_forwarder.pause_process();
    let invoice = receiver.create_invoice();
    sender.start_payment(&invoice, json!({"expiry_tick": testbed.get_tick() + 2000}));
    sender.wait_for_htlc_count(1);
    end_process(&mut sender);
    if is_refusal_first {
        sender.set_config_value("switch.peer_timeout_ms", 6000);
        expensive_forwarder.pause_process();
        sender.restart();
        cheap_forwarder.resume_process();
        wait_until("the first attempt is refused", || cheap_forwarder.get_total("refused_forward_count") == 1);
        cheap_forwarder.wait_for_htlc_count(0);
        expensive_forwarder.resume_process();
    } else {
        sender.restart();
        sender.wait_for_channels(1);
        assert_status(&sender.get_payment(&invoice), "pending");
        cheap_forwarder.resume_process();
    }

    let payment = sender.wait_for_payment(&invoice);
    assert_status(&payment, "settled");
    assert_eq!([&payment["attempt_count"], &payment["success_fee_msat"]], [2, 20_100]);
    receiver.wait_for_invoice_status(&invoice, "settled");
}

#[test]
fn pending_payment_makes_a_new_attempt_after_a_clean_restart() {
    assert_pending_payment_is_retried(Node::stop_process, false);
}

#[test]
fn pending_payment_makes_a_new_attempt_after_sigkill() {
    assert_pending_payment_is_retried(Node::kill_process, false);
}

#[test]
fn pending_payment_waits_for_a_peer_that_is_still_reconnecting() {
    assert_pending_payment_is_retried(Node::kill_process, true);
}

/// As when the standbys of two neighbours replace their paused primaries at once. Here only `node` can dial.
#[test]
fn dial_to_a_silent_address_ends_when_the_peer_announces_another() {
    const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
    let (testbed, mut nodes) = Testbed::create(["node", "peer"]);
    let mut address = nodes[1].config.listen_address;
    let unused_listener = TcpListener::bind((address.ip(), 0)).unwrap();
    nodes[0].set_config_value("announced_address", unused_listener.local_addr().unwrap().to_string());
    testbed.start_nodes(&mut nodes);
    let [node, mut peer] = nodes;
    let scid = node.open_balanced_channel(&peer);

    node.pause_process();
    peer.stop_process();
    let (old_listener, start_time) = (TcpListener::bind(address).unwrap(), Instant::now());
    node.resume_process();
    let _silent_socket = old_listener.accept().unwrap();
    address.set_port(address.port() + 1000);
    ["listen_address", "announced_address"].into_iter().for_each(|key| peer.set_config_value(key, address.to_string()));
    peer.restart();
    wait_until("the channel is active", || node.get_channel(scid)["is_active"] == true);
    assert!(start_time.elapsed() < HANDSHAKE_TIMEOUT, "the dial has lasted until its timeout");
}
