//! A machine reboots from a volume snapshot, which keeps the inodes and removes the witness.

use std::{
    fs,
    path::{Path, PathBuf},
};

use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};

use super::{membership::assert_remains_standby, support::PairedChain};
use crate::{network::*, testbed::*};

const HEARTBEAT_INTERVAL_MS: i64 = 100;

struct VolumeSnapshot(Vec<(PathBuf, Vec<u8>)>);

impl VolumeSnapshot {
    fn capture(directory: &Path, writer: &Process) -> Self {
        let pid = Pid::from_child(&writer.child);
        kill_process(pid, Signal::STOP).unwrap();
        waitid(WaitId::Pid(pid), WaitIdOptions::STOPPED | WaitIdOptions::NOWAIT).unwrap();
        let files = read_files(directory);
        kill_process(pid, Signal::CONT).unwrap();
        Self(files)
    }

    fn restore_files(&self) {
        self.0.iter().for_each(|(path, content)| fs::write(path, content).unwrap());
    }
}

fn read_files(path: &Path) -> Vec<(PathBuf, Vec<u8>)> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|entry| read_files(&entry.unwrap().path())).collect(),
        Err(_) => Vec::from_iter(path.is_file().then(|| (path.to_owned(), fs::read(path).unwrap()))),
    }
}

/// Returns once the ledger has stored a token that `node` has created after the call. Each transfer takes a heartbeat, a
/// write and a block.
fn wait_for_exchange(node: &Node, payee: &Node) {
    for _ in 0..6 {
        let get_balance = || get_integer(&node.get("/v1/getinfo"), "/account/balance_msat");
        let previous_msat = get_balance();
        node.post("/v1/transfers", serde_json::json!({"node_id": payee.node_id, "amount_msat": 1}));
        wait_until("a heartbeat shows the transfer", || get_balance() < previous_msat);
    }
}

#[test]
fn rolled_back_primary_does_not_serve_after_both_members_have_rebooted() {
    assert_rolled_back_primary_waits(true);
}

/// K307.
#[test]
fn rolled_back_primary_does_not_take_a_stopped_pair() {
    assert_rolled_back_primary_waits(false);
}

fn assert_rolled_back_primary_waits(is_standby_in_sync: bool) {
    let mut chain = PairedChain::create(|node| {
        node.set_config_value("standby.failure_timeout_ms", 10_000);
        node.set_config_value("switch.heartbeat_interval_ms", HEARTBEAT_INTERVAL_MS);
    });
    chain.start_standby();
    let PairedChain { primary, standby, alice, .. } = &mut chain;
    let snapshot = VolumeSnapshot::capture(&primary.config.data_directory, primary.process.as_ref().unwrap());
    let invoice = alice.create_invoice();
    assert_status(&primary.pay_invoice(&invoice), "settled");
    wait_for_exchange(primary, alice);
    if is_standby_in_sync {
        primary.pause_process();
        standby.kill_process();
    } else {
        standby.stop_process();
        primary.wait_for_role("primary", "disconnected");
    }
    primary.kill_process();
    snapshot.restore_files();

    let mut command = create_command(&primary.directory, &["node"]);
    command.env(WITNESS_DIRECTORY_VARIABLE, primary.directory.join("witness"));
    primary.process = Some(Process::spawn(command, primary.directory.join("node.log")));
    let is_decided = |status: &serde_json::Value| status["role"] == "primary" || status["role"] == "standby";
    assert_eq!(wait_for_value("the ledger answers", || primary.get_standby_status(), is_decided)["role"], "standby");
    assert!(primary.process.as_ref().unwrap().read_log().contains("data_directory lacks a write"));
    assert_remains_standby(primary);
    standby.run_command(&["standby", "promote", "--accept-data-loss"]);
    standby.restart_without_witness();
    standby.wait_for_role("primary", "in_sync");
    assert_status(&standby.get_payment(&invoice), "settled");
}

#[test]
fn rollback_of_the_host_daemons_directory_is_revealed() {
    let (testbed, [mut node, payee]) = Testbed::create(["alice", "bob"]);
    let path = testbed.directory.path();
    let start_host = |witness_name: &str| {
        _ = fs::remove_file(path.join("host/socket"));
        let mut command = create_command(path, &["host", "host", "--threads=1"]);
        command.env(WITNESS_DIRECTORY_VARIABLE, path.join(witness_name));
        let host = Process::spawn(command, path.join("host.log"));
        wait_until("the host daemon listens", || path.join("host/socket").exists());
        host
    };
    let host = start_host("first-boot");
    node.set_config_value("host_directory", path.join("host").to_str().unwrap());
    node.set_config_value("switch.heartbeat_interval_ms", HEARTBEAT_INTERVAL_MS);
    node.restart();
    node.wait_until_synced();
    let invoice = node.create_invoice();
    let snapshot = VolumeSnapshot::capture(&path.join("host"), &host);
    assert_status(&node.cancel_invoice(&invoice), "cancelled");
    wait_for_exchange(&node, &payee);
    node.kill_process();
    drop(host);
    snapshot.restore_files();

    let _host = start_host("second-boot");
    node.restart_without_witness();
    node.wait_until_synced();
    assert_status(&node.get_invoice(&invoice), "outcome_unknown");
}
