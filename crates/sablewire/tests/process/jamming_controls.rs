//! What a routing operator sees and changes.

use sablewire_node::Scope;
use serde_json::json;

use crate::network::*;

#[test]
fn operator_finds_a_jamming_peer_limits_it_and_exports_the_income() {
    let hostile_alias = "\u{1b}[2J\u{202e}=1+1\"\n<b>";
    let mut network = Network::start_with(|node| {
        node.edit_config(|config| config.alias = config.alias.replace("alice", hostile_alias));
    });
    let (bob, outgoing_scid) = (&network.bob, network.scids[1]);
    let alice_id = network.alice.node_id.to_string();
    let route = [bob.node_id, network.carol.node_id];
    let attempt_payment = |network: &Network| {
        let invoice = network.carol.post("/v1/invoices", json!({"amount_msat": 10_000}));
        network.alice.post("/v1/payments", json!({"invoice": invoice["invoice"], "route": route}))["status"].clone()
    };

    let payment_hash = network.start_held_payment(10_000);
    bob.run_command(&["limitpeer", &alice_id, "--max-incoming-htlc-count", "1"]);
    assert_eq!(bob.get("/v1/alerts"), json!([]));
    (0..25).for_each(|_| assert_eq!(attempt_payment(&network), "failed"));
    let alert = &bob.run_json_command(&["alerts"])[0];
    assert_eq!([&alert["scid"], &alert["peer_alias"]], [&json!(outgoing_scid), &json!("carol")]);
    let source = &alert["sources"][0];
    assert_eq!(
        json!([source["peer"], source["refused_count"], source["pending_htlc_count"]]),
        json!([alice_id, 25, 1])
    );
    let explanation = bob.run_command(&["explain"]);
    assert!(explanation.contains("peer_limit_reached") && explanation.contains("at least 2 HTLCs"), "{explanation}");
    let metrics = bob.send_request(&bob.read_token(Scope::ReadOnly), "GET", "/metrics", "").1;
    assert!(metrics.contains("\nsablewire_refused_forward_total 25\n") && !metrics.contains("=1+1"), "{metrics}");
    for command in ["alerts", "listpeers", "listchannels"] {
        let table = bob.run_command(&[command]);
        assert!(table.contains(r#"\u{1b}[2J\u{202e}=1+1"\n<b>"#), "{table}");
    }

    network.bob.restart();
    network.wait_for_channels();
    assert_eq!(attempt_payment(&network), "failed", "the limit survives a restart");
    network.bob.run_command(&["limitpeer", hostile_alias]);
    assert_eq!(attempt_payment(&network), "settled");
    network.bob.run_command(&["limitpeer", "carol", "--max-outgoing-msat", "19999"]);
    assert_eq!(attempt_payment(&network), "failed");
    network.settle_held_payment(&payment_hash);
    network.wait_until_drained();

    let export = network.bob.run_command(&["export"]);
    let mut reader = csv::Reader::from_reader(export.as_bytes());
    let rows: Vec<std::collections::HashMap<String, String>> = reader.deserialize().map(Result::unwrap).collect();
    assert_eq!(rows.len(), 29);
    let sender_totals = &network.alice.get("/v1/getinfo")["totals"];
    for (column, total) in
        [("success_fee_msat", "success_fee_paid_msat"), ("upfront_fee_msat", "upfront_fee_paid_msat")]
    {
        assert_eq!(sender_totals[total], rows.iter().map(|row| row[column].parse::<u64>().unwrap()).sum::<u64>());
        assert_eq!(
            sender_totals[total],
            network.bob.run_json_command(&["feereport", "--last-hours", "1"])["total"][column]
        );
    }
    let arguments = ["listforwards", "--status", "local_failed", "--outgoing-scid", &outgoing_scid.to_string()];
    assert_eq!(network.bob.run_json_command(&arguments)["items"].as_array().unwrap().len(), 27);
}

#[test]
fn fee_increase_fails_no_payment_while_it_propagates() {
    let network = Network::start();
    network.bob.run_command(&["updatechanpolicy", "--base-fee-msat", "7000", "--fee-rate-ppm", "0"]);
    wait_until("alice pays the new fee", || {
        let payment = network.pay(1000);
        assert_eq!(json!([payment["status"], payment["attempt_count"]]), json!(["settled", 1]));
        payment["success_fee_msat"] == 7000
    });
}
