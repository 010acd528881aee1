//! `splicein` and `spliceout`.

use std::fs;

use sablewire_node::Scope;
use serde_json::json;

use crate::network::*;

fn post_splice(node: &Node, scid: u64, command: &str, amount_msat: u64, key: &str) -> (u16, String) {
    let body = json!({"amount_msat": amount_msat, "idempotency_key": key}).to_string();
    node.send_request(&node.read_token(Scope::Admin), "POST", &format!("/v1/channels/{scid}/{command}"), &body)
}

#[test]
fn splice_moves_its_amount_once_while_a_payment_is_held() {
    let mut network = Network::start();
    let (scid, account_msat) = (network.scids[0], network.get_balance_before_ledger_fees(&network.alice));
    let payment_hash = network.start_held_payment(1_000_000);
    let balance_msat = get_integer(&network.alice.get("/v1/channels"), "/0/local_balance_msat");
    let [scid_text, balance_text] = [scid, balance_msat].map(|value| value.to_string());
    let channel = network.alice.run_json_command(&["spliceout", &scid_text, &balance_text, "--idempotency-key", "out"]);
    assert_eq!(channel["local_balance_msat"], 0);
    assert_eq!(network.alice.run_json_command(&["splicein", &scid_text, "5000000"])["local_balance_msat"], 5_000_000);
    network.settle_held_payment(&payment_hash);
    network.pay(2_000_000);
    network.wait_until_drained();
    let capacity_msat = CAPACITY_MSAT - balance_msat + 5_000_000;
    wait_until("the graph has the new capacity", || {
        network.carol.get(&format!("/v1/graph/channels/{scid}"))["capacity_msat"] == capacity_msat
    });

    network.alice.process = None;
    fs::remove_dir_all(&network.alice.config.data_directory).unwrap();
    network.alice.restart();
    network.wait_for_channels();
    assert_eq!(post_splice(&network.alice, scid, "spliceout", balance_msat, "out").0, 200);
    let (status, text) = post_splice(&network.alice, scid, "splicein", balance_msat, "out");
    assert!(status == 409 && text.contains("belongs to a spliceout"), "{status} {text}");
    assert_eq!(network.get_balance_before_ledger_fees(&network.alice), account_msat + balance_msat - 5_000_000);
    assert_eq!(network.alice.get("/v1/channels")[0]["capacity_msat"], capacity_msat);
}

#[test]
fn refused_splice_moves_nothing() {
    let mut network = Network::start();
    let (scid, account_msat) = (network.scids[0], network.get_balance_before_ledger_fees(&network.alice));
    for (scid, command, amount_msat, expected_status, expected_text) in [
        (scid, "splicein", 0, 400, "amount_msat 0"),
        (scid + 100, "spliceout", 1, 404, "no channel"),
        (scid, "splicein", INITIAL_BALANCE_MSAT, 409, "account balance"),
        (scid, "spliceout", CAPACITY_MSAT + 1, 409, "exceeds the spendable balance"),
    ] {
        let (status, text) = post_splice(&network.alice, scid, command, amount_msat, "key");
        assert!(status == expected_status && text.contains(expected_text), "{status} {text}");
    }
    network.bob.process = None;
    let (status, text) = post_splice(&network.alice, scid, "spliceout", 1, "key");
    assert!(status == 409 && text.contains("the peer of channel"), "{status} {text}");
    assert_eq!(network.get_balance_before_ledger_fees(&network.alice), account_msat);
}
