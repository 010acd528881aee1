//! What a routing operator sees and changes.

use sablewire_node::Scope;
use serde_json::{Value, json};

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
    assert!(
        explanation.contains("peer_limit_reached") && explanation.contains("max_incoming_htlc_count 1 "),
        "{explanation}"
    );
    assert!(explanation.contains("max_incoming_htlc_count of at least 2, set"), "{explanation}");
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

#[test]
fn policy_refusals_are_explained_and_observe_only_mode_forwards_them() {
    for (observe_only, expected_status) in [(false, "local_failed"), (true, "settled")] {
        let network = Network::start_with(|node| {
            node.edit_config(|config| {
                // This policy's general bucket is a fixed half of the channel.
                config.switch.admission.policy = "bolt-1071".parse().unwrap();
                config.switch.admission.observe_only = observe_only;
            })
        });
        let bob = &network.bob;
        assert_eq!(network.pay(CAPACITY_MSAT * 2 / 5)["status"] == "settled", observe_only);
        network.wait_until_drained();
        let forward = bob.run_json_command(&["explain", "0"]);
        assert_eq!(
            json!([forward["status"], forward["explanation"]["rule"]]),
            json!([expected_status, "general_bucket"])
        );
        assert!(forward["explanation"]["reason"].as_str().unwrap().contains("400000000"), "{forward}");
        assert_eq!(bob.get("/v1/admission")["observed_refusal_count"], u64::from(observe_only));
    }
}

#[test]
fn reputation_and_bucket_usage_follow_the_traffic() {
    let network = Network::start();
    let fee_msat = get_integer(&network.pay(1_000_000), "/success_fee_msat");
    network.wait_until_drained();
    network.start_held_payment(7000);
    let peers = network.bob.run_json_command(&["reputation"]);
    let get_incoming_fees = |alias: &str| {
        let peer = peers.as_array().unwrap().iter().find(|peer| peer["alias"] == alias).unwrap();
        get_integer(peer, "/reputation/incoming_fees_msat")
    };
    assert!((1..=fee_msat).contains(&get_incoming_fees("alice")) && get_incoming_fees("carol") == 0, "{peers}");
    let channel = &network.bob.get("/v1/admission")["channels"][1];
    assert_eq!(channel["buckets"]["general"], json!({"htlc_count": 1, "amount_msat": 7000}));
}

#[test]
fn alert_ranks_the_channel_that_holds_the_liquidity_above_one_with_refusals() {
    let network = Network::start();
    let [alice, bob, carol] = network.nodes();
    bob.run_command(&["updatechanpolicy", "--max-in-flight-msat", "1000000"]);
    network.start_held_payment(1_000_000);
    // The victim is carol, whose route returns over the jammed channel.
    let route = [bob.node_id, carol.node_id, bob.node_id, alice.node_id];
    wait_until("bob raises an alert", || {
        let invoice = alice.post("/v1/invoices", json!({"amount_msat": 10_000}));
        carol.post("/v1/payments", json!({"invoice": invoice["invoice"], "route": route}));
        bob.get("/v1/alerts") != json!([])
    });
    let sources = &bob.get("/v1/alerts")[0]["sources"];
    assert_eq!([&sources[0]["peer_alias"], &sources[1]["peer_alias"]], ["alice", "carol"], "{sources}");
    assert!(get_integer(sources, "/1/refused_count") >= 20, "{sources}");
}

#[test]
fn slow_jam_without_refusals_raises_an_alert_that_names_the_peer() {
    let network = Network::start();
    let (bob, alice_id) = (&network.bob, network.alice.node_id.to_string());
    bob.run_command(&["updatechanpolicy", "--max-htlc-count", "10"]);
    (0..3).for_each(|_| drop(network.start_held_payment(7000)));
    wait_until("bob raises an alert", || bob.get("/v1/alerts") != json!([]));
    let alert = &bob.get("/v1/alerts")[0];
    let source = &alert["sources"][0];
    assert_eq!(
        json!([alert["kind"], alert["scid"], alert["refused_count"], source["peer"], source["pending_htlc_count"]]),
        json!(["slots_held", network.scids[1], 0, alice_id, 3])
    );
    assert!(bob.process.as_ref().unwrap().read_log().contains("slots_held"));
    assert!(bob.run_command(&["reputation"]).contains(" 21000 "));
    assert!(bob.run_command(&["limitpeer", "alice"]).contains(&alice_id));
    assert_command_fails(&network.carol.directory, &["limitpeer", &alice_id], 2, "has no open channel");
    assert_command_fails(&bob.directory, &["ledger", "id", "-c", "missing.toml"], 2, "missing.toml");
}

/// Pays carol from alice over bob, whatever the route's failure history.
fn pay_over_bob(network: &Network, amount_msat: u64) -> Value {
    let invoice = network.carol.post("/v1/invoices", json!({"amount_msat": amount_msat}));
    let route = [network.bob.node_id, network.carol.node_id];
    network.alice.post("/v1/payments", json!({"invoice": invoice["invoice"], "route": route}))
}

#[test]
fn held_liquidity_raises_an_alert_and_explains_the_lack_of_balance() {
    let network = Network::start();
    let (bob, alice_id) = (&network.bob, network.alice.node_id.to_string());
    let invoice = network.carol.post("/v1/invoices", json!({"amount_msat": CAPACITY_MSAT * 4 / 10}));
    assert_eq!(bob.post("/v1/payments", json!({"invoice": invoice["invoice"]}))["status"], "settled");
    network.start_held_payment(50_000_000);
    wait_until("bob raises an alert", || bob.get("/v1/alerts") != json!([]));
    let alert = &bob.get("/v1/alerts")[0];
    assert_eq!(
        json!([alert["kind"], alert["is_active"], alert["sources"][0]["peer"], alert["sources"][0]["pending_msat"]]),
        json!(["liquidity_held", true, alice_id, 50_000_000])
    );
    let htlcs = bob.run_json_command(&["listhtlcs"]);
    assert!(get_integer(&htlcs, "/0/age_ms") >= 9000 && get_integer(&htlcs, "/1/age_ms") >= 9000, "{htlcs}");

    assert_eq!(pay_over_bob(&network, 60_000_000)["failure_reason"], "insufficient_balance");
    let explanation = bob.run_command(&["explain"]);
    for expected in ["balance_held", "hold 50000000 msat", &alice_id] {
        assert!(explanation.contains(expected), "{explanation}");
    }
    // This amount exceeds the balance without the hold too.
    pay_over_bob(&network, 110_000_000);
    assert_eq!(bob.run_json_command(&["explain"])["explanation"]["rule"], "insufficient_balance");
    wait_until("the alert counts the refusals", || {
        pay_over_bob(&network, 60_000_000);
        get_integer(&bob.get("/v1/alerts"), "/0/refused_count") > 0
    });
}

#[test]
fn slow_jam_after_a_flood_gets_its_own_alert() {
    let network = Network::start();
    let [alice, bob, carol] = network.nodes();
    let invoice = carol.post("/v1/invoices", json!({"amount_msat": 1000}));
    carol.run_command(&["cancelinvoice", invoice["fields"]["payment_hash"].as_str().unwrap()]);
    wait_until("bob raises an alert", || {
        for _ in 0..50 {
            alice.post("/v1/payments", json!({"invoice": invoice["invoice"], "route": [bob.node_id, carol.node_id]}));
        }
        bob.get("/v1/alerts")[0]["kind"] == "failure_flood"
    });
    bob.run_command(&["updatechanpolicy", "--max-htlc-count", "10"]);
    (0..3).for_each(|_| drop(network.start_held_payment(7000)));
    wait_until("the newest alert is slots_held", || bob.get("/v1/alerts")[0]["kind"] == "slots_held");
    assert_eq!(bob.get("/v1/alerts")[1]["kind"], "failure_flood");
}

#[test]
fn reputation_survives_a_reopened_channel() {
    let mut network = Network::start();
    assert_eq!(network.pay(1_000_000)["status"], "settled");
    network.wait_until_drained();
    for (scid, peer) in network.scids.iter().zip([&network.alice, &network.carol]) {
        network.bob.run_command(&["closechannel", &scid.to_string()]);
        network.bob.run_command(&["openchannel", &peer.node_id.to_string(), &CAPACITY_MSAT.to_string()]);
    }
    wait_until("the first channels are closed", || network.bob.get("/v1/getinfo")["channel_count"] == 2);
    for _ in 0..2 {
        let peers = network.bob.get("/v1/peers");
        for (alias, pointer) in
            [("alice", "/reputation/incoming_fees_msat"), ("carol", "/reputation/outgoing_fees_msat")]
        {
            let peer = peers.as_array().unwrap().iter().find(|peer| peer["alias"] == alias).unwrap();
            assert!(get_integer(peer, pointer) > 0, "{peer}");
        }
        network.bob.restart();
        network.wait_for_channels();
    }
}

#[test]
fn pause_of_an_honest_peer_raises_no_alert_and_a_jam_raises_one_that_survives_a_restart() {
    let mut network = Network::start();
    let [alice, bob, carol] = network.nodes();
    bob.run_command(&["updatechanpolicy", "--max-htlc-count", "10", "--scid", &network.scids[1].to_string()]);
    let expiry_tick = get_integer(&bob.get("/v1/getinfo"), "/tick") + 2000;
    let options = json!({"route": [bob.node_id, carol.node_id], "expiry_tick": expiry_tick});
    let start_payments =
        |invoices: Vec<_>| invoices.iter().for_each(|invoice| _ = alice.start_payment(invoice, options.clone()));
    let invoices = (0..40).map(|_| carol.create_invoice()).collect();
    carol.pause_process();
    start_payments(invoices);
    // Held slots are checked every 2 s from an age of 10 s.
    wait_until("the HTLCs are 13 s old", || bob.get("/v1/htlcs")[0]["age_ms"].as_u64() > Some(13_000));
    carol.resume_process();
    network.wait_until_drained();
    assert!(bob.get_total("refused_forward_count") >= 30);
    assert_eq!(bob.get("/v1/alerts"), json!([]));

    wait_until("a jam raises an alert", || {
        start_payments((0..10).map(|_| carol.create_hold_invoice(90_000)).collect());
        bob.get("/v1/alerts") != json!([])
    });
    let list_pending = || {
        let payments = alice.get("/v1/payments?limit=1000")["items"].as_array().unwrap().clone();
        Vec::from_iter(payments.into_iter().filter(|payment| payment["status"] == "pending"))
    };
    wait_until("only the holds are pending", || list_pending().len() == 10);
    let alert = bob.get("/v1/alerts")[0].clone();
    let refusals = bob.get(&format!("/v1/forwards?reverse=true&limit={}", alert["forward_count"]));
    let attempts = refusals["items"].as_array().unwrap().iter().cloned().chain(list_pending());
    let fee_msat: u64 = attempts.map(|attempt| get_integer(&attempt, "/upfront_fee_msat")).sum();
    assert_eq!(alert["upfront_fee_msat"], fee_msat, "{alert}");
    network.bob.restart();
    let restored = &network.bob.get("/v1/alerts")[0];
    assert_eq!([&restored["started_at_ms"], &restored["scid"]], [&alert["started_at_ms"], &alert["scid"]]);
    assert_eq!(network.bob.run_json_command(&["getinfo"])["version"], env!("CARGO_PKG_VERSION"));
}
