//! The lifecycle of channels and payments through the command line and the API.

use std::{
    io::{self, Write},
    net::TcpListener,
    process::Command,
    thread,
};

use sablewire_api::*;
use sablewire_proto::Msat;
use serde_json::json;
use tokio::task::JoinSet;

use crate::{network::*, testbed::Testbed};

#[test]
fn opening_paying_and_closing_gives_exact_ledger_balances() {
    let network = Network::start();
    let Network { alice, bob, carol, .. } = &network;
    let invoice = carol.post("/v1/invoices", json!({"amount_msat": 1_000_000, "description": "coffee"}));
    let request = json!({"invoice": invoice["invoice"], "idempotency_key": "order 1/2"});
    let payment = alice.post("/v1/payments", request.clone());
    // The default policy: 1000 msat plus 100 ppm, and 1% of that upfront.
    assert_eq!(get_payment_cost(&payment), 1_000_000 + 1100 + 11);
    assert_eq!(alice.post("/v1/payments", request), payment);
    assert_eq!(alice.run_json_command(&["pay", invoice["invoice"].as_str().unwrap()]), payment);
    assert_eq!(alice.run_json_command(&["paymentstatus", "order 1/2"]), payment);

    for scid in &network.scids {
        assert_eq!(bob.run_json_command(&["closechannel", &scid.to_string(), "--wait"])["state"], "closed");
    }
    assert_eq!(bob.run_command(&["closedchannels"]).matches("cooperative").count(), 2);
    let push_msat = CAPACITY_MSAT / 2;
    for (node, expected_msat) in [
        (alice, INITIAL_BALANCE_MSAT - push_msat - 1_001_111),
        (bob, INITIAL_BALANCE_MSAT + 1111),
        (carol, INITIAL_BALANCE_MSAT + push_msat + 1_000_000),
    ] {
        assert_eq!(network.get_balance_before_ledger_fees(node), expected_msat);
    }
}

#[test]
fn idempotency_key_opens_one_channel_despite_concurrent_requests_and_a_lost_disk() {
    let mut network = Network::start();
    let peer = network.carol.node_id.to_string();
    let arguments = ["openchannel", &peer, "1000000", "--idempotency-key", "first"];
    let open_channel = |node: &Node| get_integer(&node.run_json_command(&arguments), "/scid");
    let alice = &mut network.alice;
    let scids = std::thread::scope(|scope| {
        [(); 4].map(|()| scope.spawn(|| open_channel(alice))).map(|thread| thread.join().unwrap())
    });
    assert_eq!(scids, [scids[0]; 4]);

    alice.process = None;
    std::fs::remove_dir_all(&alice.config.data_directory).unwrap();
    alice.restart();
    alice.wait_for_channels(2);
    assert_eq!(open_channel(alice), scids[0]);
    assert_command_fails(&alice.directory, &[&arguments[..], &["--push-msat", "1"]].concat(), 2, "push_msat 0");
    assert_eq!(alice.get("/v1/getinfo")["channel_count"], 2);
    assert_ne!(
        alice.run_json_command(&["openchannel", &peer, "1000000", "--idempotency-key", "second"])["scid"],
        scids[0]
    );
}

#[tokio::test]
async fn pipeline_returns_results_as_they_finish_on_worker_threads() {
    let network = Network::start_with(|node| node.edit_config(|config| config.worker_threads = Some(2)));
    let sender = network.alice.create_client().open_pipeline().await.unwrap();
    let receiver = network.carol.create_client().open_pipeline().await.unwrap();
    let mut requests = vec![InvoiceRequest { amount_msat: Msat(10_000), ..InvoiceRequest::default() }; 11];
    requests[0].hold = Some(Hold { duration_ms: 90_000, action: HoldAction::Wait });
    let invoices = receiver.create_invoices(InvoiceBatchRequest { requests, omit_text: true }).await.unwrap();
    let held_hash = invoices[0].fields.payment_hash;

    let mut payments = JoinSet::new();
    for invoice in invoices {
        let request =
            PaymentRequest { invoice: InvoiceSource::Fields(invoice.fields), options: PaymentOptions::default() };
        let sender = sender.clone();
        payments.spawn(async move { sender.pay(request).await.unwrap() });
    }
    for _ in 0..10 {
        assert_eq!(payments.join_next().await.unwrap().unwrap().status, PaymentStatus::Settled);
    }
    let invalid_request =
        PaymentRequest { invoice: InvoiceSource::Text("sw1".into()), options: PaymentOptions::default() };
    assert!(!sender.pay(invalid_request).await.unwrap_err().may_have_executed());
    network.carol.run_command(&["cancelinvoice", &held_hash.to_string()]);
    let held_payment = payments.join_next().await.unwrap().unwrap();
    assert_eq!((held_payment.payment_hash, held_payment.status), (held_hash, PaymentStatus::Failed));

    let client = network.alice.create_client();
    let first_page = client.list_payments(0, 7).await.unwrap();
    let last_page = client.list_payments(first_page.next_index.unwrap(), 7).await.unwrap();
    assert_eq!((first_page.items.len(), last_page.items.len(), last_page.next_index), (7, 4, None));
}

#[tokio::test]
async fn event_stream_resumes_at_its_cursor_and_reports_a_restart_as_a_gap() {
    let mut network = Network::start();
    let client = network.alice.create_client();
    let cursor = client.stream_events(None).await.unwrap().read_event().await.unwrap().cursor;
    let payments = [network.pay(1000), network.pay(2000)];
    network.alice.run_command(&["closechannel", &network.scids[0].to_string(), "--wait"]);

    let mut events = client.stream_events(Some(cursor)).await.unwrap();
    assert_eq!(events.read_event().await.unwrap(), Event { cursor, kind: EventKind::Subscribed {} });
    for payment in payments {
        assert_eq!(
            events.read_event().await.unwrap().kind,
            EventKind::Payment(serde_json::from_value(payment).unwrap())
        );
    }
    let Event { cursor, kind } = events.read_event().await.unwrap();
    assert!(matches!(&kind, EventKind::Channel(channel) if channel.state != ChannelState::Open), "{kind:?}");

    network.alice.restart();
    let mut events = client.stream_events(Some(cursor)).await.unwrap();
    events.read_event().await.unwrap();
    assert_eq!(events.read_event().await.unwrap().kind, EventKind::Gap {});
}

#[test]
fn link_delay_applies_to_each_message() {
    let network = Network::start_with(|node| node.edit_config(|config| config.testing.link_delay_ms = 50));
    let payment = network.pay(1000);
    assert_eq!(payment["status"], "settled");
    assert!(get_integer(&payment, "/resolved_at_ms") - get_integer(&payment, "/created_at_ms") >= 4 * 50);
}

#[test]
#[ignore = "needs python3; .ci/run includes it"]
fn python_example_pays_an_invoice() {
    let network = Network::start();
    let mut command = Command::new("python3");
    command.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/pay.py"));
    for node in [&network.alice, &network.carol] {
        command
            .arg(format!("http://{}", node.config.api.listen_address))
            .arg(node.config.data_directory.join("admin.token"));
    }
    let output = command.arg("25000").output().unwrap();
    assert!(output.status.success(), "{output:?}");
    network.wait_until_drained();
    assert_eq!(network.carol.get("/v1/getinfo")["totals"]["received_msat"], 25_000);
}

/// The sender drops the first request, and refuses the token of the second.
#[test]
#[ignore = "needs python3; .ci/run includes it"]
fn python_example_reports_an_unknown_outcome_with_its_key() {
    let (_testbed, [receiver]) = Testbed::create_chain(["receiver"]);
    let sender = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut command = Command::new("python3");
    command.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/pay.py"));
    for address in [sender.local_addr().unwrap(), receiver.config.api.listen_address] {
        command.arg(format!("http://{address}")).arg(receiver.config.data_directory.join("admin.token"));
    }
    thread::spawn(move || {
        drop(sender.accept());
        let (mut stream, _) = sender.accept().unwrap();
        let response = b"HTTP/1.1 401 Unauthorized\r\nContent-Length: 14\r\n\r\n{\"message\":\"\"}";
        stream.write_all(response).unwrap();
        _ = io::copy(&mut stream, &mut io::sink());
    });
    let output = command.arg("25000").output().unwrap();
    assert_eq!(output.status.code(), Some(4), "{output:?}");
    assert!(String::from_utf8_lossy(&output.stderr).contains("with idempotency_key "), "{output:?}");
}

#[tokio::test]
async fn cancelled_close_causes_no_channel_event() {
    let network = Network::start();
    let payment_hash = network.start_held_payment(1000);
    let mut events = network.carol.create_client().stream_events(None).await.unwrap();
    events.read_event().await.unwrap();
    let close_path = format!("/v1/channels/{}/close", network.scids[1]);
    assert_eq!(network.carol.post(&close_path, json!({}))["state"], "closing");
    // The ledger's news of another channel makes the node compare all states.
    let request = json!({"peer": network.alice.node_id, "capacity_msat": CAPACITY_MSAT});
    let new_scid = get_integer(&network.carol.post("/v1/channels", request), "/scid");
    assert_eq!(network.carol.post(&close_path, json!({"cancel": true}))["state"], "open");
    network.settle_held_payment(&payment_hash);
    let mut scids = Vec::new();
    while let EventKind::Channel(channel) = events.read_event().await.unwrap().kind {
        scids.push(channel.scid.0);
    }
    assert_eq!(scids, [new_scid]);
}

#[test]
fn generated_idempotency_key_differs_from_those_of_clients() {
    let network = Network::start();
    let invoice = network.carol.post("/v1/invoices", json!({"amount_msat": 1000}));
    let pay = |key: Option<&str>| {
        network
            .alice
            .post("/v1/payments", json!({"invoice": invoice["invoice"], "idempotency_key": key, "fee_limit_msat": 0}))
    };
    let first_key = pay(None)["idempotency_key"].as_str().unwrap().to_owned();
    let client_key = format!("{}-2", first_key.rsplit_once('-').unwrap().0);
    let expected = pay(Some(&client_key));
    assert_eq!([&expected["index"], &pay(None)["index"]], [1, 2]);
    assert_eq!(pay(Some(&client_key)), expected);
    let numbered_key = format!("{}-0", invoice["fields"]["payment_hash"].as_str().unwrap());
    assert_eq!(pay(Some(&numbered_key))["index"], 3);
}

#[test]
fn invoice_fields_without_lock_kind_are_refused() {
    let (_testbed, [sender, receiver]) = crate::testbed::Testbed::create_chain(["sender", "receiver"]);
    let mut fields = receiver.post("/v1/invoices", json!({"amount_msat": 1000}))["fields"].take();
    fields.as_object_mut().unwrap().remove("lock_kind").unwrap();
    let token = sender.read_token(sablewire_node::Scope::Admin);
    let (status, body) = sender.send_request(&token, "POST", "/v1/payments", &json!({"invoice": fields}).to_string());
    assert!(status == 400 && body.contains("missing field `lock_kind`"), "{status}: {body}");
}

#[test]
fn settle_and_cancel_return_the_text_of_their_invoice() {
    let network = Network::start();
    for action in ["settle", "cancel"] {
        let path = format!("/v1/invoices/{}", network.start_held_payment(1000));
        let expected_text = network.carol.get(&path)["invoice"].clone();
        assert!(expected_text.is_string());
        assert_eq!(network.carol.post(&format!("{path}/{action}"), json!({}))["invoice"], expected_text, "{action}");
    }
}
