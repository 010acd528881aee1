//! The feeds and the labels, through the API and the command line.

use std::thread;

use sablewire_node::Scope;
use serde_json::{Value, json};

use crate::{network::*, testbed::*};

#[test]
fn label_repeats_an_invoice_and_its_text_can_be_read_again() {
    let (_testbed, [alice, mut shop]) = Testbed::create_chain(["alice", "shop"]);
    let label = "größe=1 &?";
    let invoice = shop.create_invoice_with(json!({"amount_msat": 5000, "label": label}));
    assert_eq!(shop.get("/v1/invoices")["items"][0]["invoice"], invoice.text);
    assert_status(&alice.pay_invoice(&invoice), "settled");
    shop.wait_for_invoice_status(&invoice, "settled");
    shop.restart();

    assert_eq!(shop.run_command(&["invoice", "5000", "--label", label]).trim(), invoice.text);
    assert_command_fails(&shop.directory, &["invoice", "5001", "--label", label], 2, "has another amount_msat");
    let view = shop.get_invoice(&invoice);
    assert_eq!(
        [&view["invoice"], &view["label"], &view["settle_index"]],
        [&json!(invoice.text), &json!(label), &json!(0)]
    );
    assert_eq!(shop.run_json_command(&["listinvoices", "--label", label])["items"], json!([view]));
    assert_eq!(shop.get("/v1/invoices?label=other")["items"], json!([]));
    for path in ["/v1/invoices?settle_index=0&reverse=true", "/v1/payments?settle_index=0", "/v1/invoices?wait=true"] {
        assert_eq!(shop.send_request(&shop.read_token(Scope::Admin), "GET", path, "").0, 400, "{path}");
    }
}

#[test]
fn feeds_wait_for_the_next_item_and_continue_after_a_restore() {
    let (_testbed, [alice, mut shop]) = Testbed::create_chain(["alice", "shop"]);
    let empty_page = |next_index: Value| json!({"items": [], "next_index": next_index, "warnings": []});
    assert_eq!(shop.get("/v1/invoices?settle_index=0"), empty_page(Value::Null));
    assert_eq!(shop.get("/v1/invoices?settle_index=0&wait=true&timeout_ms=10"), empty_page(json!(0)));
    shop.create_backup();
    for index in 0..2 {
        thread::scope(|scope| {
            let settlements = scope.spawn(|| shop.get(&format!("/v1/invoices?settle_index={index}&wait=true")));
            let results = scope
                .spawn(|| alice.run_json_command(&["listpayments", "--result-index", &index.to_string(), "--wait"]));
            let invoice = shop.create_invoice();
            alice.start_payment(&invoice, json!({}));
            for page in [settlements, results].map(|request| request.join().unwrap()) {
                assert_eq!(page["items"][0]["payment_hash"], invoice.payment_hash, "{page}");
                assert_eq!(page["next_index"], index + 1, "{page}");
            }
        });
    }
    assert_eq!(shop.get("/v1/invoices?settle_index=0&limit=1")["next_index"], 1);

    shop.restore_backup();
    shop.restart();
    let page = shop.get("/v1/invoices?settle_index=2&wait=true");
    assert!(page["warnings"][0].as_str().unwrap().contains("the node lost data"), "{page}");
    shop.wait_for_channels(1);
    let invoice = shop.create_invoice();
    alice.start_payment(&invoice, json!({}));
    let page = shop.get(&format!("/v1/invoices?settle_index={}&wait=true", page["next_index"]));
    assert_eq!((&page["items"][0]["payment_hash"], &page["warnings"]), (&json!(invoice.payment_hash), &json!([])));
}
