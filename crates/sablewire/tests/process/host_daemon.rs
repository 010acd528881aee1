//! A node at the limits of its host daemon.

use std::os::unix::process::ExitStatusExt;

use rustix::process::{Pid, Signal, kill_process};
use sablewire_node::Scope;
use serde_json::json;

use crate::{network::*, testbed::*};

fn start_hosted_node() -> (Testbed, Process, Node) {
    let (testbed, [mut node]) = Testbed::create(["alice"]);
    let path = testbed.directory.path();
    let host = Process::spawn(create_command(path, &["host", "host", "--threads=1"]), path.join("host.log"));
    wait_until("the host daemon listens", || path.join("host/socket").exists());
    node.set_config_value("host_directory", path.join("host").to_str().unwrap());
    node.restart();
    node.wait_until_synced();
    (testbed, host, node)
}

#[test]
fn record_over_the_limit_of_the_daemon_is_durable() {
    const BATCH_COUNT: u64 = 125;
    let (testbed, _host, mut node) = start_hosted_node();
    // Without a lease no invoice expires, so the next heartbeat cancels all of them in one record of over 64 MiB.
    let ledger_pid = Pid::from_child(&testbed.ledger.child);
    kill_process(ledger_pid, Signal::STOP).unwrap();
    node.restart();
    let request = json!({"amount_msat": 1000, "description": "x".repeat(400), "expiry_ms": 1});
    let batch = json!({"requests": vec![request; 1000], "omit_text": true}).to_string();
    for _ in 0..BATCH_COUNT {
        assert_eq!(node.send_request(&node.read_token(Scope::Admin), "POST", "/v1/invoices/batch", &batch).0, 200);
    }
    let earlier_invoice = node.create_invoice();
    let get_last_status = |node: &Node| {
        node.get(&format!("/v1/invoices?start_index={}", BATCH_COUNT * 1000 - 1))["items"][0]["status"].clone()
    };
    assert_eq!(get_last_status(&node), "open");
    kill_process(ledger_pid, Signal::CONT).unwrap();
    wait_until("the invoices have expired", || get_last_status(&node) == "cancelled");

    let later_invoice = node.create_invoice();
    kill_process(ledger_pid, Signal::STOP).unwrap();
    node.restart();
    assert_eq!(get_last_status(&node), "cancelled");
    assert_eq!(node.get("/v1/getinfo")["has_lost_data"], false);
    [earlier_invoice, later_invoice].iter().for_each(|invoice| assert_status(&node.get_invoice(invoice), "open"));
}

#[test]
fn copy_of_a_hosted_node_leaves_the_session_of_the_original() {
    let (testbed, _host, node) = start_hosted_node();
    let copy_path = testbed.directory.path().join("copy");
    node.pause_process();
    copy_directory(&node.directory, &copy_path);
    node.resume_process();
    assert_eq!(create_command(&copy_path, &["node"]).output().unwrap().status.code(), Some(2));
    node.create_invoice();
    assert_eq!(node.process.as_ref().unwrap().read_log().matches("connected to the host daemon").count(), 1);
}

/// Sends `signal` to the daemon, and stops the node with `command`.
fn assert_stop_fails_without_loss(signal: Signal, command: &[&str]) {
    let (testbed, host, mut node) = start_hosted_node();
    let invoice = node.create_invoice();
    kill_process(Pid::from_child(&host.child), signal).unwrap();
    assert_eq!(create_command(&node.directory, command).output().unwrap().status.code(), Some(3));
    let child = &mut node.process.as_mut().unwrap().child;
    wait_until("the node has exited", || child.try_wait().unwrap().is_some());
    assert_eq!(child.wait().unwrap().code(), Some(3));
    assert!(node.process.as_ref().unwrap().read_log().contains("the next start needs it"));
    drop(host);
    let path = testbed.directory.path();
    let _host = Process::spawn(create_command(path, &["host", "host", "--threads=1"]), path.join("host.log"));
    node.restart();
    assert_status(&node.get_invoice(&invoice), "open");
}

#[test]
fn stop_commands_end_a_node_whose_daemon_is_down() {
    assert_stop_fails_without_loss(Signal::KILL, &["drain", "--stop", "--timeout-seconds=20"]);
}

#[test]
fn stop_ends_a_node_whose_daemon_is_paused() {
    assert_stop_fails_without_loss(Signal::STOP, &["stop", "--timeout-seconds=20"]);
}

#[test]
fn daemon_ignores_sighup() {
    let (_testbed, mut host, _node) = start_hosted_node();
    for signal in [Signal::HUP, Signal::TERM] {
        kill_process(Pid::from_child(&host.child), signal).unwrap();
    }
    assert_eq!(host.child.wait().unwrap().signal(), Some(Signal::TERM.as_raw()));
}
