//! Keysends and invoices without an amount, through the command line.

use sablewire_node::Scope;
use serde_json::json;

use crate::{network::*, testbed::*};

#[test]
fn sender_chooses_the_amount_of_a_keysend_and_of_an_invoice_without_one() {
    let (_testbed, [shop, _hub, customer]) = Testbed::create_chain(["shop", "hub", "customer"]);
    let (text, receiver) = (customer.run_command(&["invoice"]), customer.node_id.to_string());
    let text = text.trim();
    assert_command_fails(&shop.directory, &["pay", text], 2, "the request needs amount_msat");
    assert_status(&shop.run_json_command(&["pay", text, "--amount-msat", "7000"]), "settled");
    assert_eq!(shop.run_json_command(&["queryroutes", text, "7000"])["amount_msat"], 7000);
    let payment = shop.run_json_command(&["keysend", &receiver, "9000", "--idempotency-key", "refund 1"]);
    assert_status(&payment, "settled");
    let request = json!({"receiver": receiver, "amount_msat": 9000, "idempotency_key": "refund 1"});
    assert_eq!(shop.post("/v1/keysend", request), payment);

    wait_until("both payments have arrived", || customer.get_total("received_msat") == 16_000);
    let page = customer.get("/v1/invoices?settle_index=0");
    let fields =
        [0, 1].map(|index| ["amount_msat", "received_msat", "is_keysend"].map(|name| &page["items"][index][name]));
    assert_eq!(json!(fields), json!([[0, 7000, false], [9000, 9000, true]]));
    for (request, expected) in [
        (json!({"receiver": receiver}), "needs amount_msat"),
        (json!({"receiver": receiver, "amount_msat": -1}), "amount_msat"),
        (json!({"receiver": receiver, "amount_msat": 0}), "amount_msat 0 is outside"),
        (json!({"receiver": receiver, "amount_msat": 1, "fee_limit": 1}), "fee_limit"),
    ] {
        let (status, body) =
            shop.send_request(&shop.read_token(Scope::Admin), "POST", "/v1/keysend", &request.to_string());
        assert!(status == 400 && body.contains(expected), "{request}: {body}");
    }
}
