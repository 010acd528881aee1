//! Which channels a node accepts, and which it opens.

use serde_json::json;

use crate::{network::*, testbed::*};

const DEFAULT_MIN_CAPACITY_MSAT: u64 = 1_000_000;
const DEFAULT_MAX_CHANNEL_COUNT: usize = 16;

fn open_channel(opener: &Node, peer: &Node, capacity_msat: u64) -> u64 {
    let arguments = ["openchannel", &peer.node_id.to_string(), &capacity_msat.to_string()];
    get_integer(&opener.run_json_command(&arguments), "/scid")
}

/// A refusal must also cost the opener nothing.
#[track_caller]
fn assert_open_is_refused(testbed: &Testbed, opener: &Node, peer: &Node, capacity_msat: u64, expected_message: &str) {
    let initial_account = testbed.get_account(opener);
    let arguments = ["openchannel", &peer.node_id.to_string(), &capacity_msat.to_string(), "--push-msat", "1"];
    assert_command_fails(&opener.directory, &arguments, 2, expected_message);
    assert_eq!(testbed.get_account(opener), initial_account);
}

#[test]
fn channel_below_the_default_minimum_is_refused() {
    let (testbed, mut nodes) = Testbed::create(["opener", "peer"]);
    testbed.start_nodes(&mut nodes);
    let [opener, peer] = &nodes;
    for capacity_msat in [1, DEFAULT_MIN_CAPACITY_MSAT - 1] {
        assert_open_is_refused(&testbed, opener, peer, capacity_msat, &DEFAULT_MIN_CAPACITY_MSAT.to_string());
    }
    open_channel(opener, peer, DEFAULT_MIN_CAPACITY_MSAT);
    peer.wait_for_channels(1);
}

#[test]
fn default_limit_counts_the_unclosed_channels_of_each_peer() {
    let (testbed, mut nodes) = Testbed::create(["opener", "other", "peer"]);
    testbed.start_nodes(&mut nodes);
    let [opener, other_opener, peer] = &nodes;
    let scids = [(); DEFAULT_MAX_CHANNEL_COUNT].map(|()| open_channel(opener, peer, DEFAULT_MIN_CAPACITY_MSAT));
    assert_open_is_refused(&testbed, opener, peer, DEFAULT_MIN_CAPACITY_MSAT, "max_channels_per_peer");
    open_channel(other_opener, peer, DEFAULT_MIN_CAPACITY_MSAT);

    opener.wait_for_channels(DEFAULT_MAX_CHANNEL_COUNT);
    opener.run_command(&["closechannel", &scids[0].to_string(), "--wait"]);
    open_channel(opener, peer, DEFAULT_MIN_CAPACITY_MSAT);
    peer.wait_for_channels(DEFAULT_MAX_CHANNEL_COUNT + 1);
}

#[test]
fn configured_rules_apply_while_the_node_is_down() {
    let (testbed, mut nodes) = Testbed::create(["allowed", "stranger", "peer"]);
    let allowed_id = nodes[0].node_id.to_string();
    nodes[2].set_config_value("switch.channel_rules.allowed_peers", vec![allowed_id]);
    nodes[2].set_config_value("switch.channel_rules.min_capacity_msat", 5000);
    nodes[2].set_config_value("switch.channel_rules.max_channels_per_peer", 1);
    testbed.start_nodes(&mut nodes);
    let [allowed_opener, stranger, peer] = &mut nodes;
    peer.kill_process();

    assert_open_is_refused(&testbed, stranger, peer, CAPACITY_MSAT, "allowed_peers");
    assert_open_is_refused(&testbed, allowed_opener, peer, 4999, "5000");
    open_channel(allowed_opener, peer, 5000);
    assert_open_is_refused(&testbed, allowed_opener, peer, 5000, "max_channels_per_peer");

    // The rules do not restrict the node's own opens.
    peer.restart();
    peer.wait_for_channels(1);
    open_channel(peer, stranger, CAPACITY_MSAT);
    peer.wait_for_channels(2);
}

#[test]
fn open_to_an_unknown_node_needs_an_override() {
    let (testbed, mut nodes) = Testbed::create(["opener", "unannounced"]);
    testbed.start_nodes(&mut nodes[..1]);
    let [opener, unannounced_peer] = &mut nodes;
    let (peer_id, capacity) = (unannounced_peer.node_id.to_string(), CAPACITY_MSAT.to_string());
    let mistyped_id = format!("{}{}", if peer_id.starts_with('0') { '1' } else { '0' }, &peer_id[1..]);
    let initial_account = testbed.get_account(opener);
    for node_id in [&mistyped_id, &peer_id] {
        let arguments = ["openchannel", node_id, &capacity, "--push-msat", "5000"];
        assert_command_fails(&opener.directory, &arguments, 2, node_id);
    }
    assert_eq!(testbed.get_account(opener), initial_account);

    opener.run_command(&["openchannel", &peer_id, &capacity, "--push-msat", "5000", "--allow-unknown-peer"]);
    opener.post(
        "/v1/channels",
        json!({"peer": peer_id, "capacity_msat": CAPACITY_MSAT, "push_msat": 5000, "allow_unknown_peer": true}),
    );
    unannounced_peer.restart();
    unannounced_peer.wait_for_channels(2);
    assert_eq!(testbed.get_total_funds(unannounced_peer), INITIAL_BALANCE_MSAT + 10_000);
}
