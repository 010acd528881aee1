//! Finished payments and invoices: their final statuses, their files, and the loss of those files.

use std::{fs, os::unix::fs::MetadataExt, path::PathBuf, thread};

use rustix::process::{Pid, Resource, Rlimit, prlimit};
use sablewire_node::Scope;
use serde_json::{Value, json};

use crate::{network::*, testbed::*};

fn build_request(invoice: &TestInvoice) -> Value {
    json!({"invoice": invoice.text, "idempotency_key": invoice.payment_hash})
}

fn send_admin_request(node: &Node, method: &str, path: &str, body: &str) -> (u16, String) {
    node.send_request(&node.read_token(Scope::Admin), method, path, body)
}

fn list_all_items(node: &Node, path: &str, page_limit: usize) -> Vec<Value> {
    let (mut items, mut next_index) = (Vec::new(), Some(0));
    while let Some(start_index) = next_index {
        let page = node.get(&format!("{path}?start_index={start_index}&limit={page_limit}"));
        items.extend_from_slice(page["items"].as_array().unwrap());
        next_index = page["next_index"].as_u64();
    }
    items
}

fn get_result_directory(node: &Node) -> PathBuf {
    node.config.data_directory.join("results")
}

fn list_result_files(node: &Node) -> Vec<PathBuf> {
    fs::read_dir(get_result_directory(node)).into_iter().flatten().map(|entry| entry.unwrap().path()).collect()
}

/// Returns a sender and a receiver, and their invoices with the settled payments. Most of these are in result files.
fn start_with_archived_payments() -> (Testbed, [Node; 2], Vec<(TestInvoice, Value)>) {
    let (testbed, mut nodes) = Testbed::create(["sender", "receiver"]);
    nodes.iter_mut().for_each(|node| node.set_config_value("switch.result_batch_size", 3));
    testbed.start_chain(&mut nodes);
    let pay_new_invoice = |_| {
        let invoice = nodes[1].create_invoice();
        let payment = nodes[0].post("/v1/payments", build_request(&invoice));
        nodes[1].wait_for_invoice_status(&invoice, "settled");
        (invoice, payment)
    };
    let payments = (0..20).map(pay_new_invoice).collect();
    wait_until("results are archived", || nodes.iter().all(|node| list_result_files(node).len() >= 2));
    (testbed, nodes, payments)
}

/// Fills the WAL with open invoices, so that a snapshot replaces the records of the archived results.
fn cause_snapshot(node: &Node) {
    for _ in 0..300 {
        node.post("/v1/invoices/batch", json!({"requests": vec![json!({"amount_msat": 1}); 6], "omit_text": true}));
    }
}

#[test]
fn failed_probes_do_not_displace_a_settled_result() {
    let (testbed, mut nodes) = Testbed::create(["sender", "receiver"]);
    nodes[0].set_config_value("switch.history_limit", 1000);
    testbed.start_chain(&mut nodes);
    let [sender, receiver] = &mut nodes;
    let create_invoice =
        |expiry_ms: u64| receiver.create_invoice_with(json!({"amount_msat": 1000, "expiry_ms": expiry_ms}));
    let (probed_invoices, invoice) = ([1; 10].map(create_invoice), create_invoice(5000));
    let payment = sender.pay_invoice(&invoice);
    assert_status(&payment, "settled");
    testbed.wait_for_tick(testbed.get_tick() + 5000 / TICK_MS + 1);
    let send_probe = |invoice: &TestInvoice| sender.post("/v1/payments", json!({"invoice": invoice.text}));
    thread::scope(|scope| {
        for invoice in &probed_invoices {
            scope.spawn(move || (0..110).for_each(|_| assert_status(&send_probe(invoice), "failed")));
        }
    });

    for _ in 0..2 {
        assert_eq!(sender.post("/v1/payments", build_request(&invoice)), payment);
        let items = list_all_items(sender, "/v1/payments", 97);
        assert!(items.len() > 1100 && items.iter().enumerate().all(|(index, item)| item["index"] == index));
        sender.restart();
    }
}

#[test]
fn unpaid_invoice_is_cancelled_at_its_expiry() {
    let (_testbed, [mut receiver]) = Testbed::create_chain(["receiver"]);
    let [early, late, unexpired] = [200, 3000, u64::MAX]
        .map(|expiry_ms| receiver.create_invoice_with(json!({"amount_msat": 1, "expiry_ms": expiry_ms})));
    let view = receiver.wait_for_invoice_status(&early, "cancelled");
    assert!(get_integer(&view, "/resolved_at_ms") >= get_integer(&view, "/expires_at_ms"), "{view}");
    receiver.restart();
    receiver.wait_for_invoice_status(&late, "cancelled");
    assert_eq!(receiver.get_invoice(&early), view);
    assert_status(&receiver.get_invoice(&unexpired), "open");
}

#[test]
fn expired_invoices_do_not_count_as_open() {
    let (testbed, mut nodes) = Testbed::create(["receiver"]);
    nodes[0].set_config_value("switch.history_limit", 400);
    testbed.start_chain(&mut nodes);
    let [receiver] = &mut nodes;
    let requests = vec![json!({"amount_msat": 1, "expiry_ms": 500}); 1000];
    receiver.post("/v1/invoices/batch", json!({"requests": requests, "omit_text": true}));
    testbed.wait_for_tick(testbed.get_tick() + 1000 / TICK_MS);
    receiver.restart();
    receiver.create_invoice();
}

#[test]
fn backup_carries_the_archived_results() {
    let (_testbed, mut nodes, payments) = start_with_archived_payments();
    let open_invoice = nodes[1].create_invoice();
    for (node, path) in nodes.iter_mut().zip(["/v1/payments", "/v1/invoices"]) {
        let expected_items = list_all_items(node, path, 7);
        node.create_backup();
        let file_count = get_integer(&node.run_json_command(&["verifybackup", "node.backup"]), "/result_file_count");
        node.restore_backup();
        assert!(file_count > 0 && list_result_files(node).len() as u64 == file_count);

        let mut content = fs::read(node.directory.join("node.backup")).unwrap();
        let file_content = fs::read(&list_result_files(node)[0]).unwrap();
        let offset = content.windows(file_content.len()).position(|window| window == file_content).unwrap() + 100;
        fs::write(node.directory.join("truncated.backup"), &content[..offset]).unwrap();
        assert_command_fails(&node.directory, &["verifybackup", "truncated.backup"], 2, "cannot read result file");
        content[offset] ^= 1;
        fs::write(node.directory.join("damaged.backup"), content).unwrap();
        assert_command_fails(
            &node.directory,
            &["verifybackup", "damaged.backup"],
            2,
            "checksum mismatch in result file",
        );

        node.restart();
        node.wait_for_channels(1);
        assert_eq!(list_all_items(node, path, 7)[..payments.len()], expected_items[..payments.len()]);
    }
    for (invoice, payment) in &payments {
        assert_eq!(nodes[0].post("/v1/payments", build_request(invoice)), *payment);
        assert_status(&nodes[1].get_invoice(invoice), "settled");
    }
    assert_status(&nodes[1].get_invoice(&open_invoice), "outcome_unknown");
}

#[test]
fn lost_result_files_are_named_and_cause_no_second_payment() {
    let (_testbed, [mut sender, receiver], payments) = start_with_archived_payments();
    let (invoice, payment) = &payments[0];
    cause_snapshot(&sender);
    sender.stop_process();
    let intact_directory = sender.directory.join("intact-results");
    copy_directory(&get_result_directory(&sender), &intact_directory);
    let paths = list_result_files(&sender);
    for case_name in ["deleted", "truncated", "changed"] {
        for path in &paths {
            let mut content = fs::read(path).unwrap();
            content[30] ^= 1;
            match case_name {
                "deleted" => fs::remove_file(path).unwrap(),
                "truncated" => fs::write(path, &content[..20]).unwrap(),
                _ => fs::write(path, content).unwrap(),
            }
        }
        sender.restart();
        sender.wait_for_channels(1);
        for request in [build_request(invoice), json!({"invoice": invoice.text})] {
            let (status, body) = send_admin_request(&sender, "POST", "/v1/payments", &request.to_string());
            assert!(status == 409 && body.contains("payments-paid."), "{case_name}: {status} {body}");
        }
        let (status, body) = send_admin_request(&sender, "GET", &format!("/v1/payments/{}", invoice.payment_hash), "");
        assert!(status == 404 && body.contains("payments-paid."), "{case_name}: {status} {body}");
        assert!(sender.get("/v1/payments")["warnings"][0].as_str().unwrap().contains("payments-paid."));
        assert_eq!(sender.get("/v1/getinfo")["has_lost_data"], true);
        assert_command_fails(&sender.directory, &["backup", case_name], 3, "payments-paid.");
        assert_command_fails(&sender.directory, &["verifybackup", case_name], 2, "payments-paid.");
        if case_name == "deleted" {
            assert_status(&sender.pay_invoice(&receiver.create_invoice()), "settled");
        }
        sender.stop_process();
        copy_directory(&intact_directory, &get_result_directory(&sender));
    }
    sender.restart();
    assert_eq!(sender.post("/v1/payments", build_request(invoice)), *payment);
    assert_eq!(sender.get_total("sent_msat"), (payments.len() as u64 + 1) * AMOUNT_MSAT);
}

/// Release 0.2.0 has paid five invoices with `history_limit = 2`, and dropped two payments. The first invoice has expired.
#[test]
fn payment_that_format_2_has_dropped_gives_a_conflict() {
    let directory = tempfile::tempdir().unwrap();
    copy_directory(
        &PathBuf::from(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/dropped-payments"),
        directory.path(),
    );
    let mut sender = Node::load(directory.path().into());
    let host = [127, rand::random_range(1..255), rand::random(), rand::random_range(1..255)].into();
    sender.edit_config(|config| {
        config.listen_address.set_ip(host);
        config.api.listen_address.set_ip(host);
        (config.ledger.addresses, config.switch.result_batch_size) = (vec![format!("{host}:9730")], 1);
    });
    let ledger_config_path = directory.path().join("ledger.toml");
    let ledger_config = fs::read_to_string(&ledger_config_path).unwrap();
    fs::write(ledger_config_path, ledger_config.replace("127.141.1.117", &host.to_string())).unwrap();
    let _ledger = crate::compatibility::start_fixture_ledger(directory.path(), 2);
    for _ in 0..2 {
        sender.run_command(&["restore", "node.backup"]);
        sender.restart();
        wait_until("the payments are archived", || !list_result_files(&sender).is_empty());
        sender.wait_until_synced();
        for (index, line) in fs::read_to_string(directory.path().join("invoices.txt")).unwrap().lines().enumerate() {
            let (key, invoice) = line.split_once(' ').unwrap();
            let request = json!({"invoice": invoice, "idempotency_key": key}).to_string();
            let (status, body) = send_admin_request(&sender, "POST", "/v1/payments?wait=false", &request);
            let (expected_status, expected_text) = if index < 2 { (409, "conflict") } else { (200, "settled") };
            assert!(status == expected_status && body.contains(expected_text), "index {index}: {status} {body}");
        }
        fs::remove_file(directory.path().join("node.backup")).unwrap();
        sender.create_backup();
        sender.delete_data();
    }
}

/// The data directory may be a mount point, or have a read-only parent.
#[test]
fn restore_writes_only_inside_the_data_directory() {
    let (_testbed, [mut node]) = Testbed::create_chain(["node"]);
    let (invoice, directory) = (node.create_invoice(), node.config.data_directory.clone());
    node.create_backup();
    for subdirectory in ["", "lost+found", "restore.partial/history"] {
        node.delete_data();
        fs::create_dir_all(directory.join(subdirectory)).unwrap();
        let read_identity = || {
            (directory.metadata().unwrap().ino(), directory.parent().unwrap().metadata().unwrap().modified().unwrap())
        };
        let expected_identity = read_identity();
        node.run_command(&["restore", "node.backup"]);
        assert_eq!(read_identity(), expected_identity);
        assert!(directory.metadata().unwrap().mode() & 0o777 == 0o700 && !directory.join("restore.partial").exists());
        node.restart();
        assert_status(&node.get_invoice(&invoice), "outcome_unknown");
    }
}

#[test]
fn subdirectory_of_the_results_is_ignored() {
    let (_testbed, [mut node]) = Testbed::create_chain(["node"]);
    let (invoice, path) = (node.create_invoice(), get_result_directory(&node).join("lost+found"));
    fs::create_dir_all(&path).unwrap();
    node.restart();
    assert_status(&node.get_invoice(&invoice), "open");
    assert!(path.is_dir());
}

#[test]
fn result_files_keep_at_most_an_eighth_of_the_descriptors_for_connections() {
    let (testbed, mut nodes) = Testbed::create(["node"]);
    nodes[0].set_config_value("switch.result_batch_size", 1);
    // With this limit, only the smallest of many files are merged.
    nodes[0].set_config_value("switch.max_unpaid_results_mib", 1);
    testbed.start_chain(&mut nodes);
    let (node, limit) = (&nodes[0], Rlimit { current: Some(128), maximum: Some(128) });
    let child = &node.process.as_ref().unwrap().child;
    prlimit(Some(Pid::from_child(child)), Resource::Nofile, limit).unwrap();
    let requests = vec![json!({"amount_msat": 1, "expiry_ms": 1, "description": "x".repeat(400)}); 70];
    for _ in 0..20 {
        let old_paths = list_result_files(node);
        node.post("/v1/invoices/batch", json!({"requests": requests, "omit_text": true}));
        wait_until("a file is written", || list_result_files(node).iter().any(|path| !old_paths.contains(path)));
    }
    assert_eq!(list_all_items(node, "/v1/invoices", 1000).len(), 1400);
    node.create_backup();
    assert!(get_integer(&node.run_json_command(&["verifybackup", "node.backup"]), "/result_file_count") > 8);
    let entries = fs::read_dir(format!("/proc/{}/fd", child.id())).unwrap().map(Result::unwrap);
    let entries = entries.filter(|entry| entry.file_name().to_str().unwrap().parse::<u16>().unwrap() >= 64);
    let paths = entries.filter_map(|entry| entry.path().read_link().ok());
    assert!(paths.filter(|path| path.parent().is_some_and(|parent| parent.ends_with("results"))).count() <= 8);
}

#[test]
fn filtered_and_reversed_lists_equal_a_full_scan() {
    let (_testbed, [alice, bob]) = Testbed::create_chain(["alice", "bob"]);
    let rare_invoices = [(); 2].map(|()| {
        // These expire and move to an archive. A page reads fewer.
        let batch = json!({"requests": vec![json!({"amount_msat": 1, "expiry_ms": 1}); 1000], "omit_text": true});
        (0..5).for_each(|_| drop(bob.post("/v1/invoices/batch", batch.clone())));
        [(); 3].map(|()| bob.create_invoice())
    });
    for [paid, cancelled, _open] in &rare_invoices {
        alice.pay_invoice(paid);
        bob.wait_for_invoice_status(paid, "settled");
        bob.cancel_invoice(cancelled);
        assert_status(&alice.pay_invoice(cancelled), "failed");
    }
    let list_indices =
        |items: &[serde_json::Value]| Vec::from_iter(items.iter().map(|item| get_integer(item, "/index")));
    let read_all_pages = |node: &Node, path: &str| {
        let (mut items, mut cursor) = (Vec::new(), String::new());
        loop {
            let page = node.get(&format!("{path}{cursor}"));
            items.extend_from_slice(page["items"].as_array().unwrap());
            let Some(next_index) = page["next_index"].as_u64() else { return items };
            cursor = format!("&start_index={next_index}");
        }
    };
    wait_until("two invoices are open", || read_all_pages(&bob, "/v1/invoices?status=open&limit=1000").len() == 2);

    for (node, name, statuses) in [(&bob, "invoices", ["open", "settled"]), (&alice, "payments", ["failed", "settled"])]
    {
        let all = read_all_pages(node, &format!("/v1/{name}?limit=1000"));
        let [middle_ms, last_ms] =
            [all.len() / 2, all.len() - 1].map(|index| get_integer(&all[index], "/created_at_ms"));
        for (status, limit, start_ms, end_ms) in [
            (None, 777, 0, u64::MAX),
            (None, 1000, middle_ms, last_ms),
            (None, 1, last_ms, u64::MAX),
            (Some(statuses[0]), 1, 0, u64::MAX),
            (Some(statuses[1]), 100, 0, last_ms),
        ] {
            let mut expected = all.clone();
            expected.retain(|item| {
                status.is_none_or(|status| item["status"] == status)
                    && (start_ms..end_ms).contains(&get_integer(item, "/created_at_ms"))
            });
            let status = status.map_or(String::new(), |status| format!("&status={status}"));
            for reverse in [false, true] {
                let path =
                    format!("/v1/{name}?limit={limit}&start_ms={start_ms}&end_ms={end_ms}&reverse={reverse}{status}");
                assert!(
                    !expected.is_empty() && list_indices(&read_all_pages(node, &path)) == list_indices(&expected),
                    "{path}"
                );
                expected.reverse();
            }
        }
    }
    assert_eq!(bob.get("/v1/invoices?end_ms=1"), json!({"items": [], "next_index": null, "warnings": []}));
    // These exceed what one page reads.
    for _ in 0..9 {
        bob.post("/v1/invoices/batch", json!({"requests": vec![json!({"amount_msat": 1}); 1000], "omit_text": true}));
    }
    for (query, option) in [("reverse=false", "--start-index=0"), ("reverse=true", "--reverse")] {
        let short_page = bob.get(&format!("/v1/invoices?status=accepted&{query}"));
        assert!(short_page["items"] == json!([]) && short_page["next_index"].is_u64(), "{short_page}");
        assert!(bob.run_json_command(&["listinvoices", "--status=accepted", option])["next_index"].is_null());
    }
}
