//! `splicein`, `spliceout`, `rebalance`, and the alert on a depleted channel.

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

fn get_local_balance(node: &Node, scid: u64) -> u64 {
    let channels = node.get("/v1/channels");
    let channel = channels.as_array().unwrap().iter().find(|channel| channel["scid"] == scid).unwrap();
    get_integer(channel, "/local_balance_msat")
}

#[test]
fn rebalance_takes_the_cheaper_method_within_its_limit() {
    let network = Network::start();
    let (alice, from_scid) = (&network.alice, network.scids[0]);
    let request = json!({"peer": alice.node_id, "capacity_msat": CAPACITY_MSAT});
    let to_scid = get_integer(&network.carol.post("/v1/channels", request), "/scid");
    network.nodes().into_iter().for_each(|node| node.wait_for_channels(2));
    let [from_text, to_text] = [from_scid, to_scid].map(|scid| scid.to_string());
    let build_arguments =
        |options: &[&'static str]| [&["rebalance", &*from_text, &*to_text, "1000000"], options].concat();
    let (balance_msat, account_msat) =
        (get_local_balance(alice, from_scid), alice.get("/v1/getinfo")["account"].clone());

    // The two forwarders charge 2,200 msat.
    let arguments = build_arguments(&["--fee-limit-msat", "1999"]);
    assert_command_fails(&alice.directory, &arguments, 2, "splices cost 2000 msat, and no circular route");
    for _ in 0..2 {
        let result = alice.run_json_command(&build_arguments(&["--idempotency-key", "first"]));
        assert_eq!((&result["method"], &result["fee_msat"]), (&json!("splice"), &json!(2000)));
    }
    assert_eq!([from_scid, to_scid].map(|scid| get_local_balance(alice, scid)), [balance_msat - 1_002_000, 1_000_000]);
    assert_eq!(alice.get("/v1/getinfo")["account"]["balance_msat"], account_msat["balance_msat"]);

    for node in [&network.bob, &network.carol] {
        node.post("/v1/chanpolicy", json!({"base_fee_msat": 0}));
    }
    wait_until("the graph has the lower fees", || {
        [network.scids[1], to_scid]
            .iter()
            .all(|scid| alice.get(&format!("/v1/graph/channels/{scid}")).to_string().contains(r#""base_fee_msat":0"#))
    });
    for key in ["second", "second", "first"] {
        let result = alice.run_json_command(&build_arguments(&["--idempotency-key", key]));
        let expected = if key == "first" { (json!("splice"), 2000) } else { (json!("circular"), 202) };
        assert_eq!((result["method"].clone(), get_integer(&result, "/fee_msat")), expected);
    }
    let arguments = ["rebalance", &to_text, &from_text, "1000000", "--idempotency-key", "second"];
    assert_command_fails(&alice.directory, &arguments, 2, "idempotency_key belongs to a rebalance");
    network.wait_until_drained();
    assert_eq!([from_scid, to_scid].map(|scid| get_local_balance(alice, scid)), [balance_msat - 2_002_202, 2_000_000]);
}

#[test]
fn depleted_channel_raises_an_alert() {
    let network = Network::start();
    let (bob, scid) = (&network.bob, network.scids[1]);
    assert_eq!(post_splice(bob, scid, "spliceout", get_local_balance(bob, scid) - 1_500_000, "key").0, 200);
    network.pay(1_000_000);
    network.wait_until_drained();
    assert_eq!(bob.get("/v1/alerts"), json!([]));
    let invoice = network.carol.post("/v1/invoices", json!({"amount_msat": 1_000_000}));
    let request = json!({"invoice": invoice["invoice"], "route": [bob.node_id, network.carol.node_id]});
    assert_eq!(network.alice.post("/v1/payments", request)["status"], "failed");
    wait_until("the alert starts", || bob.get("/v1/alerts") != json!([]));
    let alert = &bob.get("/v1/alerts")[0];
    assert_eq!(
        [&alert["kind"], &alert["scid"], &alert["refused_count"]],
        [&json!("depleted"), &json!(scid), &json!(1)]
    );
}

#[test]
fn concurrent_repeats_of_a_rebalance_have_one_result() {
    let network = Network::start();
    let (bob, [from_scid, to_scid]) = (&network.bob, [network.scids[1], network.scids[0]]);
    let (token, balance_msat) = (bob.read_token(Scope::Admin), get_local_balance(bob, to_scid));
    for index in 0..5 {
        let body = json!({"from_scid": from_scid, "to_scid": to_scid, "amount_msat": 1000, "idempotency_key": format!("key-{index}")}).to_string();
        std::thread::scope(|scope| {
            for _ in 0..12 {
                scope.spawn(|| {
                    let (status, text) = bob.send_request(&token, "POST", "/v1/rebalance", &body);
                    assert_eq!(status, 200, "{text}");
                });
            }
        });
    }
    assert_eq!(get_local_balance(bob, to_scid), balance_msat + 5000);
}

#[test]
fn circular_rebalance_is_not_repeated_after_a_data_loss() {
    let mut network = Network::start();
    let request = json!({"peer": network.alice.node_id, "capacity_msat": CAPACITY_MSAT});
    let to_scid = get_integer(&network.carol.post("/v1/channels", request), "/scid");
    network.nodes().into_iter().for_each(|node| node.wait_for_channels(2));
    let [from_text, to_text] = [network.scids[0], to_scid].map(|scid| scid.to_string());
    let arguments = ["rebalance", &from_text, &to_text, "1000000", "--fee-limit-msat", "5000"];
    let keyless_arguments = [&arguments[..], &["--method", "circular"]].concat();
    let keyed_arguments = [&keyless_arguments[..], &["--idempotency-key", "first"]].concat();
    wait_until("the graph has the circle", || {
        network.alice.get(&format!("/v1/graph/channels/{to_scid}")).to_string().matches("base_fee_msat").count() == 2
    });
    network.alice.run_command(&["backup", "alice.backup"]);
    network.alice.run_command(&keyed_arguments);
    network.wait_until_drained();

    let alice = &mut network.alice;
    alice.process = None;
    std::fs::remove_dir_all(&alice.config.data_directory).unwrap();
    alice.run_command(&["restore", "alice.backup"]);
    alice.restart();
    alice.wait_for_channels(2);
    assert_command_fails(&alice.directory, &keyed_arguments, 2, "may have made a circular payment before a data loss");
    assert_eq!(get_local_balance(alice, to_scid), 1_000_000);
    alice.run_command(&keyless_arguments);
    wait_until("the second amount has arrived", || get_local_balance(alice, to_scid) == 2_000_000);
}
