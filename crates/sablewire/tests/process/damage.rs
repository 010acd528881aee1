//! Damaged, missing and copied files in a node's data directory.

use std::{
    fs,
    io::{Read, Write},
    net::TcpStream,
    path::{Path, PathBuf},
};

use sablewire_node::{
    Scope, get_history_directory,
    history::{discard_unsynced_writes, get_segment_path, list_segments},
};
use sablewire_store::{Wal, WalOptions};
use serde_json::json;

use crate::{network::*, testbed::*};

fn flip_bit(path: &Path, find_offset: impl FnOnce(&[u8]) -> usize) {
    let mut content = fs::read(path).unwrap();
    let offset = find_offset(&content);
    content[offset] ^= 1;
    fs::write(path, content).unwrap();
}

fn copy_directory(source: &Path, destination: &Path) {
    assert!(std::process::Command::new("cp").arg("-aT").args([source, destination]).status().unwrap().success());
}

fn list_history_files(node: &Node) -> Vec<(u64, PathBuf)> {
    let directory = get_history_directory(&node.config.data_directory);
    list_segments(&directory).unwrap().into_iter().map(|index| (index, get_segment_path(&directory, index))).collect()
}

/// Each forward gets a frame of its own in bob's history, because a query flushes it.
fn forward_payments(network: &Network, payment_count: usize) {
    for _ in 0..payment_count {
        get_payment_cost(&network.pay(1000));
        network.wait_until_drained();
        network.bob.get("/v1/forwards");
    }
}

/// After it, only the history holds the earlier forwards. Returns the path of the WAL file that is then in use.
fn force_first_snapshot(node: &Node) -> PathBuf {
    let path = node.config.data_directory.join("wal.1");
    while path.metadata().unwrap().len() == 0 {
        node.post("/v1/invoices", json!({"amount_msat": 1, "description": "x".repeat(400)}));
    }
    // The driver answers this only after the whole snapshot is written.
    node.get("/v1/getinfo");
    path
}

#[track_caller]
fn assert_export_names_gap(node: &Node, expected_indices: impl IntoIterator<Item = u64>, expected_message: &str) {
    let output = create_command(&node.directory, &["export"]).output().unwrap();
    let [rows, message] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    assert!(output.status.code() == Some(3) && message.contains(expected_message), "{}: {message}", output.status);
    let indices = rows.lines().skip(1).map(|row| row.split(',').next().unwrap().parse::<u64>().unwrap());
    assert!(indices.eq(expected_indices));
}

#[track_caller]
fn assert_verdict_at_restart(node: &mut Node, expected: &str) {
    node.restart();
    let log = node.process.as_ref().unwrap().read_log();
    let (log, _) = log.rsplit_once("node started").unwrap();
    assert!(log.rsplit("the data directory is ").next().unwrap().starts_with(expected), "expected {expected}");
}

#[test]
fn start_tells_a_kill_and_a_power_loss_from_a_copy_and_a_restore() {
    let mut network = Network::start();
    forward_payments(&network, 1);
    let bob = &mut network.bob;
    let (data_directory, copy) = (&bob.directory.join("data"), &bob.directory.join("copy"));
    bob.run_command(&["backup", "bob.backup"]);
    assert_verdict_at_restart(bob, "current");
    bob.process = None;
    discard_unsynced_writes(&get_history_directory(data_directory)).unwrap();
    assert_verdict_at_restart(bob, "current");

    for (is_clean_stop, expected) in [(true, "current"), (false, "stale")] {
        if is_clean_stop {
            bob.run_command(&["stop"]);
        }
        bob.process = None;
        copy_directory(data_directory, copy);
        fs::remove_dir_all(data_directory).unwrap();
        fs::rename(copy, data_directory).unwrap();
        assert_verdict_at_restart(bob, expected);
        assert_verdict_at_restart(bob, "current");
    }
    for (has_backup, expected) in [(true, "stale"), (false, "empty")] {
        bob.process = None;
        fs::remove_dir_all(data_directory).unwrap();
        if has_backup {
            bob.run_command(&["restore", "bob.backup"]);
        }
        assert_verdict_at_restart(bob, expected);
    }
}

#[test]
fn export_names_a_deleted_history_file_and_swapped_ones() {
    let network = Network::start_with(|node| node.edit_config(|config| config.history.max_size_mib = 1));
    let Network { alice, bob, carol, .. } = &network;
    while list_history_files(bob).len() < 3 {
        let batch = json!({"requests": vec![json!({"amount_msat": 1000}); 100], "omit_text": true});
        let invoices = carol.post("/v1/invoices/batch", batch);
        let lines = (0..100).map(|id| json!({"id": id, "command": {"pay": {"invoice": invoices[id]["fields"]}}}));
        let body = lines.map(|line| line.to_string() + "\n").collect::<String>();
        alice.send_request(&alice.read_token(Scope::Admin), "POST", "/v1/pipeline", &body);
    }
    network.wait_until_drained();
    let last_index = get_integer(&bob.get("/v1/forwards?reverse=true"), "/items/0/index");
    let [(_, first_path), (middle_index, middle_path), (end_index, _)] = list_history_files(bob).try_into().unwrap();

    let middle_content = fs::read(&middle_path).unwrap();
    fs::remove_file(&middle_path).unwrap();
    let message = format!("forwards {middle_index} to {} are missing", end_index - 1);
    assert_export_names_gap(bob, (0..middle_index).chain(end_index..=last_index), &message);

    fs::rename(&first_path, middle_path).unwrap();
    fs::write(first_path, middle_content).unwrap();
    assert_export_names_gap(bob, end_index..=last_index, "has the content of 00000000000000000000.forwards1");
}

#[test]
fn flipped_history_bit_is_named_and_costs_only_its_frame() {
    const MESSAGE: &str = "forwards 1 to 1 are missing: 00000000000000000000.forwards1 is damaged";
    let mut network = Network::start();
    forward_payments(&network, 2);
    let path = &list_history_files(&network.bob)[0].1;
    let last_offset = fs::read(path).unwrap().len() - 1;
    forward_payments(&network, 1);
    flip_bit(path, |_| last_offset);

    let bob = &mut network.bob;
    assert_command_fails(&bob.directory, &["backup", "bob.backup"], 3, MESSAGE);
    assert_command_fails(&bob.directory, &["verifybackup", "bob.backup"], 2, MESSAGE);
    bob.run_command(&["verifybackup", "bob.backup", "--allow-damaged-history"]);
    assert_export_names_gap(bob, [0, 2], MESSAGE);
    assert!(bob.get("/v1/forwards")["warnings"][0].as_str().unwrap().contains(MESSAGE));
    assert_eq!(bob.get("/v1/fees")["is_complete"], false);

    bob.process = None;
    fs::remove_dir_all(&bob.config.data_directory).unwrap();
    bob.run_command(&["restore", "bob.backup"]);
    bob.restart();
    assert_export_names_gap(bob, [0, 2], MESSAGE);
}

#[test]
fn flipped_bit_in_the_last_wal_record_keeps_the_earlier_forwards() {
    let mut network = Network::start();
    forward_payments(&network, 2);
    let path = force_first_snapshot(&network.bob);
    forward_payments(&network, 1);
    network.bob.process = None;
    let find_last_payload = |content: &[u8]| content.windows(4).rposition(|bytes| bytes == b"SWAL").unwrap() + 44;
    flip_bit(&path, find_last_payload);
    network.bob.restart();
    assert!(get_integer(&network.bob.get("/v1/fees"), "/total/settled_count") >= 2);
    let log = network.bob.process.as_ref().unwrap().read_log();
    assert!(log.contains("stale: the WAL lacks records that had been synced"));

    network.wait_for_channels();
    get_payment_cost(&network.pay(777_000));
    network.wait_until_drained();
    let page = network.bob.get("/v1/forwards?reverse=true");
    assert!(get_integer(&page, "/items/0/amount_msat") > 777_000 && page["warnings"] == json!([]), "{page}");
}

#[test]
fn wal_that_lost_its_last_forward_keeps_the_earlier_ones() {
    let mut network = Network::start();
    forward_payments(&network, 2);
    let path = force_first_snapshot(&network.bob);
    let old_content = fs::read(&path).unwrap();
    forward_payments(&network, 1);
    network.bob.process = None;
    fs::write(path, old_content).unwrap();
    network.bob.restart();
    assert_eq!(network.bob.get("/v1/fees")["total"]["settled_count"], 2);
}

#[test]
fn deleted_wal_file_is_named_and_not_recreated() {
    let mut network = Network::start();
    network.bob.process = None;
    for file_name in ["wal.0", "wal.1"] {
        let bob = &mut network.bob;
        // A restore writes to both files.
        bob.restart();
        bob.run_command(&["backup", &format!("{file_name}.backup")]);
        bob.process = None;
        fs::remove_dir_all(&bob.config.data_directory).unwrap();
        bob.run_command(&["restore", &format!("{file_name}.backup")]);

        let [path, moved_path] = [&bob.config.data_directory, &bob.directory].map(|parent| parent.join(file_name));
        fs::rename(&path, &moved_path).unwrap();
        assert_command_fails(&bob.directory, &["node"], 3, &format!("{file_name} is missing"));
        assert!(!path.exists());
        fs::rename(moved_path, path).unwrap();
    }
}

#[test]
fn wrong_seed_is_refused_by_a_directory_that_has_only_invoices() {
    let network = Network::start();
    let directory = network.directory.path().join("dave");
    let network_id = network.bob.config.ledger.network_id.to_string();
    run_command(network.directory.path(), &["init", "dave", "--alias", "dave", "--network-id", &network_id]);
    let mut dave = Node::load(directory);
    let host = network.bob.config.listen_address.ip();
    dave.edit_config(|config| {
        config.ledger = network.bob.config.ledger.clone();
        (config.listen_address, config.api.listen_address) = ((host, 9770).into(), (host, 9771).into());
    });
    dave.restart();
    dave.run_command(&["invoice", "1000"]);
    dave.process = None;

    fs::write(&dave.config.seed_file, "07".repeat(32)).unwrap();
    let mut process = Process::spawn(create_command(&dave.directory, &["node"]), dave.directory.join("refusal.log"));
    wait_until("the node exits", || process.child.try_wait().unwrap().is_some());
    let message = process.read_log();
    assert!(message.contains("seed") && message.contains(&dave.node_id.to_string()), "{message}");
}

/// Returns the header section and the body.
fn download_over_http_1_0(node: &Node, path: &str) -> (String, Vec<u8>) {
    let (mut stream, mut response) = (TcpStream::connect(node.config.api.listen_address).unwrap(), Vec::new());
    write!(stream, "GET {path} HTTP/1.0\r\nAuthorization: Bearer {}\r\n\r\n", node.read_token(Scope::Admin)).unwrap();
    stream.read_to_end(&mut response).unwrap();
    let body = response.split_off(response.windows(4).position(|bytes| bytes == b"\r\n\r\n").unwrap() + 4);
    (String::from_utf8(response).unwrap(), body)
}

#[test]
fn http_1_0_download_reaches_its_content_length_only_without_damage() {
    let network = Network::start();
    forward_payments(&network, 2);
    for is_damaged in [false, true] {
        for path in ["/v1/forwards.csv", "/v1/backup"] {
            let (headers, body) = download_over_http_1_0(&network.bob, path);
            let expected_length = body.len() + usize::from(is_damaged);
            assert!(headers.contains(&format!("content-length: {expected_length}\r\n")), "{path}: {headers}");
            assert_eq!(headers.contains("sablewire-warning: forwards 1 to 1 are missing"), is_damaged, "{headers}");
        }
        flip_bit(&list_history_files(&network.bob)[0].1, |content| content.len() - 1);
    }
}

/// The stored deposits are 0, so they cannot fund the stored proofs.
#[test]
fn inconsistent_data_with_valid_checksums_gives_an_error_that_names_its_path() {
    let (_testbed, [mut alice, bob]) = Testbed::create_chain(["alice", "bob"]);
    assert_status(&alice.pay_invoice(&bob.create_invoice()), "settled");
    alice.create_backup();
    alice.stop_process();
    let clear_deposits = |bytes: &mut [u8]| {
        for amount in [CAPACITY_MSAT, CAPACITY_MSAT / 2].map(u64::to_le_bytes) {
            while let Some(offset) = bytes.windows(8).position(|window| window == amount) {
                bytes[offset..offset + 8].fill(0);
            }
        }
    };

    let backup_path = alice.directory.join("node.backup");
    let mut backup = fs::read(&backup_path).unwrap();
    let (header, payload) = backup["sablewire backup 2\n".len()..].split_at_mut(8);
    let payload = &mut payload[..u32::from_le_bytes(*header.first_chunk().unwrap()) as usize];
    clear_deposits(payload);
    header[4..].copy_from_slice(&crc32fast::hash(payload).to_le_bytes());
    fs::write(backup_path, backup).unwrap();
    assert_command_fails(&alice.directory, &["verifybackup", "node.backup"], 2, "node.backup is inconsistent");

    let (_, mut recovered) = Wal::open(&alice.config.data_directory, WalOptions::default()).unwrap();
    alice.delete_data();
    let (mut wal, _) = Wal::open(&alice.config.data_directory, WalOptions::default()).unwrap();
    recovered.snapshot.iter_mut().chain(&mut recovered.records).for_each(|bytes| clear_deposits(bytes));
    recovered.snapshot.iter().for_each(|snapshot| wal.write_snapshot(snapshot).unwrap());
    recovered.records.iter().for_each(|record| wal.append(record).unwrap());
    drop(wal);
    assert_command_fails(&alice.directory, &["node"], 2, "data is inconsistent");
}
