//! The commands and calls that show the graph and quote routes.

use serde_json::{Value, json};

use crate::network::{CAPACITY_MSAT, Network, assert_command_fails, get_integer, get_payment_cost, wait_until};

/// Waits until Alice's graph has both policies of `channel_count` channels.
fn wait_for_graph(network: &Network, channel_count: usize) {
    wait_until("the graph is complete", || {
        let page = network.alice.get("/v1/graph/channels");
        let has_policies = |channel: &&Value| ["node_1", "node_2"].iter().all(|end| !channel[end]["policy"].is_null());
        page["items"].as_array().unwrap().iter().filter(has_policies).count() == channel_count
    });
}

#[test]
fn graph_is_listed_in_pages_and_looked_up() {
    let network = Network::start();
    let (alice, [bob_id, carol_id]) =
        (&network.alice, [&network.bob, &network.carol].map(|node| node.node_id.to_string()));
    wait_for_graph(&network, 2);
    let graph = alice.run_json_command(&["describegraph"]);
    for (kind, expected_count) in [("nodes", 3), ("channels", 2)] {
        let (mut items, mut cursor) = (Vec::new(), String::new());
        for page_index in 1..=expected_count {
            let page = alice.get(&format!("/v1/graph/{kind}?limit=1{cursor}"));
            assert_eq!(page["next_after"].is_null(), page_index == expected_count, "{page}");
            items.extend(page["items"].as_array().unwrap().clone());
            cursor = format!("&after={}", page["next_after"].to_string().trim_matches('"'));
        }
        assert_eq!(json!(items), graph[kind]);
    }

    let scid = network.scids[1].to_string();
    let channel = alice.run_json_command(&["getchaninfo", &scid]);
    assert_eq!((get_integer(&channel, "/capacity_msat"), &channel["node_1"]["alias"]), (CAPACITY_MSAT, &json!("bob")));
    assert_eq!(alice.run_json_command(&["getnodeinfo", &bob_id])["channels"], graph["channels"]);
    let carol = alice.run_json_command(&["getnodeinfo", &carol_id]);
    assert_eq!(
        [&carol["alias"], &carol["channel_count"], &carol["channels"]],
        [&json!("carol"), &json!(1), &json!([channel])]
    );
    let first_scid = &graph["channels"][0]["scid"];
    let later_channels = alice.get(&format!("/v1/graph/channels?node_id={bob_id}&after={first_scid}"));
    assert_eq!(later_channels["items"], json!([graph["channels"][1]]));
    assert!(
        alice.run_command(&["describegraph"]).lines().any(|line| line.starts_with(&scid) && line.contains("carol"))
    );

    network.bob.run_command(&["closechannel", &scid]);
    wait_for_graph(&network, 1);
    assert_command_fails(&alice.directory, &["getchaninfo", &scid], 2, "the graph has no channel");
    assert_command_fails(&alice.directory, &["getnodeinfo", &"07".repeat(32)], 2, "the graph has no node");
}

#[test]
fn quote_equals_the_fees_of_the_payment() {
    let network = Network::start();
    wait_for_graph(&network, 2);
    let invoice = network.carol.post("/v1/invoices", json!({"amount_msat": 5_000_000}));
    let (alice, invoice) = (&network.alice, invoice["invoice"].as_str().unwrap());
    let quote = alice.run_json_command(&["queryroutes", invoice]);
    let aliases = [0, 1].map(|hop_index| &quote["routes"][0]["hops"][hop_index]["alias"]);
    assert_eq!(aliases, ["bob", "carol"]);
    let node_quote = alice.run_json_command(&["queryroutes", &network.carol.node_id.to_string(), "5000000"]);
    assert_eq!(node_quote["total_fee_msat"], quote["total_fee_msat"]);

    let total_fee = get_integer(&quote, "/total_fee_msat");
    let low_limit = (total_fee - 1).to_string();
    assert_command_fails(
        &alice.directory,
        &["queryroutes", invoice, "--fee-limit-msat", &low_limit],
        3,
        "route_limit fee",
    );
    let payment = alice.run_json_command(&["pay", invoice, "--fee-limit-msat", &total_fee.to_string()]);
    assert_eq!(get_payment_cost(&payment), 5_000_000 + total_fee);
    assert_eq!(payment["success_fee_msat"], quote["routes"][0]["hops"][0]["success_fee_msat"]);
}

#[test]
fn quote_splits_an_amount_that_no_channel_has_and_refuses_bad_input() {
    let network = Network::start();
    let (alice, [alice_id, bob_id]) =
        (&network.alice, [&network.alice, &network.bob].map(|node| node.node_id.to_string()));
    alice.run_command(&["openchannel", &bob_id, &(CAPACITY_MSAT / 2).to_string()]);
    alice.wait_for_channels(2);
    wait_for_graph(&network, 3);
    let amount = CAPACITY_MSAT * 6 / 10;
    let amount_text = amount.to_string();
    let quote = alice.run_json_command(&["queryroutes", &bob_id, &amount_text, "--max-parts", "4"]);
    let amounts: Vec<_> =
        quote["routes"].as_array().unwrap().iter().map(|route| get_integer(route, "/amount_msat")).collect();
    assert!(amounts.len() > 1 && amounts.iter().sum::<u64>() == amount, "{quote}");
    for (arguments, status, message) in [
        (&[&bob_id, &amount_text[..]][..], 3, "route_limit local_balance"),
        (&[&bob_id, "1000", "--max-parts", "17"], 2, "max_parts 17 is outside 1 to 16"),
        (&[&bob_id, "0"], 2, "amount_msat 0 is outside"),
        (&[&bob_id], 2, "needs AMOUNT_MSAT"),
        (&[&alice_id, "1000"], 2, "is this node"),
        (&["bob", "1000"], 2, "must be a node id"),
        (&["bob"], 2, "invoice is malformed"),
    ] {
        assert_command_fails(&alice.directory, &[&["queryroutes"], arguments].concat(), status, message);
    }
}
