//! The totals, the fee report and the forward history agree with each other and with the payouts.

use serde_json::json;

use crate::{network::*, testbed::*};

#[test]
fn upfront_fee_that_arrives_with_a_payout_is_in_every_report() {
    let (testbed, mut nodes) = Testbed::create_with_dispute_window(["sender", "forwarder", "receiver"], 100);
    nodes[1].set_config_value("testing.enable_fault_injection", true);
    let scids = testbed.start_chain(&mut nodes);
    let [sender, forwarder, receiver] = &mut nodes;
    let initial_msat = testbed.get_total_funds(forwarder);

    forwarder.post("/v1/faults/isolation", json!({"is_isolated": true}));
    let invoice = receiver.create_invoice();
    sender.start_payment(&invoice, json!({"expiry_tick": testbed.get_tick() + 60}));
    sender.wait_for_htlc_count(1);
    sender.start_force_close(scids[0]);
    wait_until("the ledger has the close", || testbed.get_ledger_status()["transaction_counts"]["force_close"] == 1);
    forwarder.post("/v1/faults/isolation", json!({"is_isolated": false}));
    forwarder.wait_for_payout(scids[0]);

    let fee_msat = get_integer(&sender.wait_for_payment(&invoice), "/upfront_fee_msat");
    assert_eq!((fee_msat, testbed.get_total_funds(forwarder)), (11, initial_msat + 11));
    wait_until("the totals have the fee", || forwarder.get_total("upfront_fee_earned_msat") == fee_msat);
    for _ in 0..2 {
        let forwards = forwarder.get("/v1/forwards");
        let rows = forwards["items"].as_array().unwrap();
        let reported_fees = [
            forwarder.get_total("upfront_fee_earned_msat"),
            get_integer(&forwarder.get("/v1/fees"), "/total/upfront_fee_msat"),
            rows.iter().map(|row| get_integer(row, "/upfront_fee_msat")).sum(),
        ];
        assert_eq!(reported_fees, [fee_msat; 3]);
        forwarder.restart();
        forwarder.wait_until_synced();
    }
}

#[test]
fn fee_series_ends_with_the_present_and_names_an_invalid_parameter() {
    let network = crate::network::Network::start();
    let (bob, fee_msat) = (&network.bob, network.pay(1000)["success_fee_msat"].clone());
    network.wait_until_drained();
    for (scid, expected_fee_msat) in [(network.scids[0], 0), (network.scids[1], fee_msat.as_u64().unwrap())] {
        let series = bob.get(&format!("/v1/fees/series?outgoing_scid={scid}"));
        let fees =
            series["intervals"].as_array().unwrap().iter().map(|interval| &interval["total"]["success_fee_msat"]);
        assert_eq!((fees.len(), fees.filter_map(|fee| fee.as_u64()).sum()), (24, expected_fee_msat), "{series}");
    }
    let token = bob.read_token(sablewire_node::Scope::ReadOnly);
    for (query, expected_text) in [
        ("interval_ms=0", "interval_ms 0"),
        ("interval_ms=0&end_ms=5", "interval_ms 0"),
        ("interval_ms=18446744073709551615", "before 1970"),
        ("end_ms=5", "before 1970"),
        ("interval_count=0", "interval_count 0"),
        ("interval_count=401", "interval_count 401"),
    ] {
        let (status, body) = bob.send_request(&token, "GET", &format!("/v1/fees/series?{query}"), "");
        assert!(status == 400 && body.contains(expected_text), "{query}: {status} {body}");
    }
    assert_eq!(bob.send_request(&token, "GET", "/v1/htlcs?scid=404", "").0, 404);
}
