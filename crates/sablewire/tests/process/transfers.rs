//! Transfers between ledger accounts.

use std::fs;

use sablewire_node::Scope;
use serde_json::{Value, json};

use crate::network::*;

fn post_transfer(node: &Node, request: &Value) -> (u16, String) {
    node.send_request(&node.read_token(Scope::Admin), "POST", "/v1/transfers", &request.to_string())
}

fn get_balances(network: &Network) -> [u64; 2] {
    [&network.alice, &network.carol].map(|node| network.get_balance_before_ledger_fees(node))
}

#[test]
fn transfer_is_applied_once_for_each_key_even_after_a_data_loss() {
    let mut network = Network::start();
    let ([payer_msat, payee_msat], payee) = (get_balances(&network), network.carol.node_id.to_string());
    let request = json!({"node_id": payee, "amount_msat": 7000, "idempotency_key": "first"});
    std::thread::scope(|scope| {
        for _ in 0..3 {
            scope.spawn(|| assert_eq!(network.alice.post("/v1/transfers", request.clone()), request));
        }
    });
    let info = network.alice.get("/v1/getinfo");
    assert_eq!(
        get_integer(&info, "/account/balance_msat") + get_integer(&info, "/account/fee_paid_msat"),
        payer_msat - 7000
    );
    assert_eq!(get_balances(&network), [payer_msat - 7000, payee_msat + 7000]);

    network.alice.process = None;
    fs::remove_dir_all(&network.alice.config.data_directory).unwrap();
    network.alice.restart();
    wait_until("the repeated transfer is confirmed", || post_transfer(&network.alice, &request).0 == 200);
    network.alice.run_command(&["transfer", &payee, "7000", "--idempotency-key", "first"]);
    for _ in 0..2 {
        assert_eq!(network.alice.run_json_command(&["transfer", &payee, "1"])["amount_msat"], 1);
    }
    assert_eq!(get_balances(&network), [payer_msat - 7002, payee_msat + 7002]);

    let (status, message) =
        post_transfer(&network.alice, &json!({"node_id": payee, "amount_msat": 500, "idempotency_key": "first"}));
    assert!(status == 409 && message.contains("amount_msat 7000"), "{status} {message}");
    assert_eq!(get_balances(&network), [payer_msat - 7002, payee_msat + 7002]);
}

#[test]
fn refused_transfer_moves_nothing() {
    let network = Network::start();
    let (balances, payee) = (get_balances(&network), network.carol.node_id);
    for (node_id, amount_msat, expected_status, expected_text) in [
        (payee, 0, 400, "amount_msat 0"),
        (network.alice.node_id, 1, 400, "is this node"),
        (payee, INITIAL_BALANCE_MSAT, 409, "the ledger rejected the transfer"),
    ] {
        let (status, text) = post_transfer(&network.alice, &json!({"node_id": node_id, "amount_msat": amount_msat}));
        assert!(status == expected_status && text.contains(expected_text), "{status} {text}");
    }
    assert_eq!(get_balances(&network), balances);
}
