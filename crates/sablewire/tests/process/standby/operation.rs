//! Set-up, switchover and removal, and what moves with the node.

use std::{
    fs,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
};

use sablewire_api::{InvoiceSource, PaymentOptions, PaymentRequest, PaymentStatus};
use serde_json::json;

use super::support::PairedChain;
use crate::{network::*, ownership::ledger_control::*, testbed::*};

#[test]
fn history_results_settings_and_revocations_move_to_the_standby() {
    let mut chain = PairedChain::create(|bob| {
        bob.set_config_value("switch.result_batch_size", 4);
        bob.set_config_value("switch.admission.observe_only", true);
        bob.set_config_value("api.token_generation", 3);
    });
    let add_records = |chain: &PairedChain| {
        for _ in 0..10 {
            chain.assert_forwards();
            assert_status(&chain.primary.pay_invoice(&chain.carol.create_invoice()), "settled");
        }
    };
    add_records(&chain);
    chain.start_standby();
    let list_results = |chain: &PairedChain| {
        let entries = fs::read_dir(chain.standby.config.data_directory.join("results")).unwrap();
        Vec::from_iter(entries.map(|entry| entry.unwrap().file_name()))
    };
    let first_results = list_results(&chain);
    add_records(&chain);
    // Enough records cause a second checkpoint, which replaces merged files.
    let cancel_invoices =
        |count| (0..count).for_each(|_| _ = chain.primary.cancel_invoice(&chain.primary.create_invoice()));
    // It needs 1,024 records, whose duration depends on the machine. Each request has its own timeout.
    cancel_invoices(500);
    wait_until("a later checkpoint has deleted a result file", || {
        cancel_invoices(100);
        let results = list_results(&chain);
        first_results.iter().any(|name| !results.contains(name))
    });
    add_records(&chain);
    chain.primary.post("/v1/chanpolicy", json!({"base_fee_msat": 777}));
    chain.primary.wait_for_htlc_count(0);

    let paths = ["/v1/payments", "/v1/invoices?limit=1000", "/v1/forwards"];
    let expected = paths.map(|path| chain.primary.get(path));
    chain.primary.delete_data();
    chain.wait_for_takeover();
    assert_eq!(paths.map(|path| chain.primary.get(path)), expected);
    assert_eq!(chain.primary.get("/v1/channels")[0]["policy"]["base_fee_msat"], 777);
    assert_eq!(chain.primary.get("/v1/admission")["is_observe_only"], true);
    let get_status = |generation| {
        chain.primary.send_request(&chain.primary.derive_admin_token(generation), "GET", "/v1/getinfo", "").0
    };
    assert_eq!([0, 3].map(get_status), [401, 200]);
}

#[test]
fn switchover_fails_no_payment_that_has_a_single_attempt() {
    let mut chain = PairedChain::start();
    chain.assert_forwards();
    let PairedChain { alice, primary, standby, carol, .. } = &mut chain;
    let (is_done, route) = (AtomicBool::new(false), [primary.node_id, carol.node_id]);
    thread::scope(|scope| {
        let switchovers = scope.spawn(|| {
            for _ in 0..4 {
                // The command finds the primary from either member.
                assert_eq!(standby.run_json_command(&["standby", "switchover"])["state"], "in_sync");
                std::mem::swap(primary, standby);
                primary.wait_for_role("primary", "in_sync");
            }
        });
        for _ in 0..4 {
            scope.spawn(|| {
                while !is_done.load(Relaxed) {
                    let invoice = carol.create_invoice_with(json!({"amount_msat": 1000}));
                    assert_status(
                        &alice.post("/v1/payments", json!({"invoice": invoice.text, "route": route})),
                        "settled",
                    );
                }
            });
        }
        let result = switchovers.join();
        is_done.store(true, Relaxed);
        result.unwrap();
    });
}

#[test]
fn client_and_commands_follow_a_primary_that_never_answers() {
    let mut chain = PairedChain::start();
    let (client, runtime) = (chain.primary.create_client(), tokio::runtime::Runtime::new().unwrap());
    let pipeline = runtime.block_on(client.open_pipeline()).unwrap();
    chain.primary.pause_process();
    let options = PaymentOptions { idempotency_key: Some("key".into()), ..PaymentOptions::default() };
    let request = PaymentRequest { invoice: InvoiceSource::Text(chain.carol.create_invoice().text), options };
    let payment = runtime.block_on(async { tokio::time::timeout(TIMEOUT, client.pay(&request)).await });
    assert_eq!(payment.unwrap().unwrap().status, PaymentStatus::Settled);
    wait_until("the pipeline to the paused member is closed", || pipeline.is_closed());
    assert_status(&chain.primary.run_json_command(&["paymentstatus", "key"]), "settled");
    chain.primary.kill_process();
    assert_status(&chain.primary.run_json_command(&["paymentstatus", "key"]), "settled");
}

#[test]
fn stop_hands_over_and_removal_ends_the_warnings() {
    let mut chain = PairedChain::start();
    let read_metrics = |member: &Node| member.send_request(&member.derive_admin_token(0), "GET", "/metrics", "").1;
    for (member, expected) in [(&chain.primary, "sablewire_is_primary 1"), (&chain.standby, "sablewire_is_primary 0")] {
        let metrics = read_metrics(member);
        assert!(metrics.contains(expected) && metrics.contains("sablewire_standby_is_in_sync 1"), "{metrics}");
    }
    assert_command_fails(&chain.primary.directory, &["standby", "remove"], 2, "stop the standby first");

    chain.primary.stop_process();
    chain.wait_for_takeover();
    assert!(read_metrics(&chain.primary).contains("sablewire_standby_is_in_sync 0"));
    let alerts = create_command(&chain.primary.directory, &["alerts"]).output().unwrap();
    assert!(String::from_utf8_lossy(&alerts.stderr).contains("no record is replicated"), "{alerts:?}");

    chain.primary.run_command(&["standby", "remove"]);
    kill_ledger(&mut chain.testbed);
    chain.primary.restart();
    assert_eq!(chain.primary.get("/v1/getinfo")["standby"], json!(null));
}

#[test]
fn interrupted_payment_has_an_unknown_outcome_if_no_member_takes_over() {
    let mut chain = PairedChain::start();
    chain.standby.kill_process();
    chain.primary.wait_for_role("primary", "disconnected");
    let client = chain.primary.create_client().with_partner(chain.standby.config.api.listen_address);
    let (invoice, runtime) = (chain.carol.create_hold_invoice(60_000), tokio::runtime::Runtime::new().unwrap());
    let options = PaymentOptions { idempotency_key: Some("key".into()), ..PaymentOptions::default() };
    let request = PaymentRequest { invoice: InvoiceSource::Text(invoice.text.clone()), options };
    let payment = runtime.spawn(async move { client.pay(&request).await });
    chain.carol.wait_for_invoice_status(&invoice, "accepted");
    chain.primary.kill_process();
    let error = runtime.block_on(payment).unwrap().unwrap_err();
    assert!(error.may_have_executed(), "{error}");
}
