//! Data directories of each stored format, which every later release must open.

use std::{
    fs,
    net::TcpListener,
    path::{Path, PathBuf},
};

use serde_json::json;
use tempfile::TempDir;

use crate::{network::*, testbed::*};

/// The default policy's upfront fee for `AMOUNT_MSAT`.
const UPFRONT_FEE_MSAT: u64 = 11;
/// A held payment expires in 1920 ticks, and the upfront fee is for 300.
const HELD_UPFRONT_FEE_MSAT: u64 = UPFRONT_FEE_MSAT * 1920 / 300;

const CURRENT_FORMAT_VERSION: u32 = 5;

fn get_fixture_directory(format_version: u32) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/fixtures/format-{format_version}"))
}

/// Starts the copy of a fixture as on a new machine, since the witnesses of an earlier run of the test are ahead of it.
pub fn start_fixture_ledger(path: &Path, format_version: u32) -> Process {
    let create_ledger_command = || {
        let mut command = create_command(path, &["ledger"]);
        command.env(WITNESS_DIRECTORY_VARIABLE, path.join("witness"));
        command
    };
    if format_version > 1 {
        let output = create_ledger_command().arg("trust-disk").output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }
    Process::spawn(create_ledger_command(), path.join("ledger.log"))
}

fn start_fixture(directory: TempDir, format_version: u32) -> Network {
    let path = directory.path();
    let ledger = start_fixture_ledger(path, format_version);
    let mut nodes = ["alice", "bob", "carol"].map(|alias| Node::load(path.join(alias)));
    nodes.iter_mut().for_each(Node::restart_without_witness);
    let [alice, bob, carol] = nodes;
    let scids = bob.get("/v1/channels").as_array().unwrap().iter().map(|view| get_integer(view, "/scid")).collect();
    let network = Network { alice, bob, carol, scids, ledger, directory };
    network.wait_for_channels();
    network
}

#[test]
fn htlcs_of_format_1_resolve_with_exact_balances() {
    assert_stored_htlcs_resolve(1);
}

#[test]
fn htlcs_of_format_2_resolve_with_exact_balances() {
    assert_stored_htlcs_resolve(2);
}

#[test]
fn htlcs_of_format_3_resolve_with_exact_balances() {
    assert_stored_htlcs_resolve(3);
}

#[test]
fn htlcs_of_format_4_resolve_with_exact_balances() {
    assert_stored_htlcs_resolve(4);
}

#[test]
fn htlcs_of_format_5_resolve_with_exact_balances() {
    assert_stored_htlcs_resolve(5);
}

fn assert_stored_htlcs_resolve(format_version: u32) {
    let directory = tempfile::tempdir().unwrap();
    copy_directory(&get_fixture_directory(format_version), directory.path());
    // The stored graph fixes the addresses, so this port is a lock against a concurrent run of the test.
    let host = Node::load(directory.path().join("bob")).config.listen_address.ip();
    let mut address_lock = None;
    wait_until("the fixture's address is free", || {
        address_lock = TcpListener::bind((host, 9729)).ok();
        address_lock.is_some()
    });
    let network = start_fixture(directory, format_version);
    let Network { alice, bob, carol, .. } = &network;
    assert_eq!(network.nodes().map(|node| get_integer(&node.get("/v1/getinfo"), "/pending_htlc_count")), [2, 4, 2]);
    assert_eq!(bob.run_json_command(&["verifybackup", "bob.backup"])["pending_htlc_count"], 2);

    let payments = alice.get("/v1/payments");
    let [first_hash, second_hash] = [1, 2].map(|index| payments["items"][index]["payment_hash"].as_str().unwrap());
    network.settle_held_payment(first_hash);
    carol.run_command(&["cancelinvoice", second_hash]);
    assert_eq!(alice.get(&format!("/v1/payments/{second_hash}?wait=true"))["failure_reason"], "payment_rejected");
    let invoice = fs::read_to_string(carol.directory.join("invoice.txt")).unwrap();
    assert_eq!(alice.run_json_command(&["pay", &invoice])["status"], "settled");
    network.wait_until_drained();

    let received_msat = 3 * AMOUNT_MSAT;
    // The open invoice of format 1 has a plain lock.
    let reservation_count = u64::from(format_version == 1);
    let fee_msat = 3 * SUCCESS_FEE_MSAT + (2 + reservation_count) * UPFRONT_FEE_MSAT + 2 * HELD_UPFRONT_FEE_MSAT;
    let total = &bob.get("/v1/fees")["total"];
    assert_eq!(get_integer(total, "/success_fee_msat") + get_integer(total, "/upfront_fee_msat"), fee_msat);
    for scid in &network.scids {
        bob.run_command(&["closechannel", &scid.to_string(), "--wait"]);
    }
    for (node, expected_msat) in [
        (alice, INITIAL_BALANCE_MSAT - CAPACITY_MSAT / 2 - received_msat - fee_msat),
        (bob, INITIAL_BALANCE_MSAT + fee_msat),
        (carol, INITIAL_BALANCE_MSAT + CAPACITY_MSAT / 2 + received_msat),
    ] {
        assert_eq!(network.get_balance_before_ledger_fees(node), expected_msat);
        let info = node.get("/v1/getinfo");
        assert_eq!([&info["has_lost_data"], &info["is_stale"]], [false, false]);
    }
}

/// Writes one settled payment, one held payment in the snapshots, one in the records after them, and an open invoice.
#[test]
#[ignore = "replaces the committed fixture, which must not change once its format is released"]
fn regenerate_fixture() {
    let mut network = Network::start();
    // The ledger's second snapshot is the first that holds the channels. It replaces an empty frame.
    let read_frame_header = || fs::read(network.directory.path().join("ledger-data/wal.0")).unwrap()[..44].to_vec();
    let initial_header = read_frame_header();
    wait_until("the ledger has written a snapshot", || read_frame_header() != initial_header);

    network.pay(AMOUNT_MSAT);
    network.wait_until_drained();
    network.start_held_payment(AMOUNT_MSAT);
    for node in [&mut network.alice, &mut network.bob, &mut network.carol] {
        let file_name = format!("{}.backup", node.config.alias);
        node.run_command(&["backup", &file_name]);
        node.process = None;
        fs::remove_dir_all(&node.config.data_directory).unwrap();
        node.run_command(&["restore", &file_name]);
        node.restart();
    }
    network.wait_for_channels();
    network.start_held_payment(AMOUNT_MSAT);
    let invoice = network.carol.post("/v1/invoices", json!({"amount_msat": AMOUNT_MSAT, "expiry_ms": u64::MAX}));
    fs::write(network.carol.directory.join("invoice.txt"), invoice["invoice"].as_str().unwrap()).unwrap();

    // The copy of a killed node's directory would be stale.
    for node in [&mut network.alice, &mut network.bob, &mut network.carol] {
        node.stop_process();
    }
    let (directory, fixture_directory) = (network.kill_processes(), get_fixture_directory(CURRENT_FORMAT_VERSION));
    if fixture_directory.exists() {
        fs::remove_dir_all(&fixture_directory).unwrap();
    }
    copy_directory(directory.path(), &fixture_directory);
}
