//! Stops, handovers and the status of a pair whose links or disks stall.

use std::{fs, process::Command};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use super::support::PairedChain;
use crate::{
    network::*,
    ownership::{ledger_control::*, link_proxy::LinkProxy, support::insert_ledger_proxies},
    testbed::*,
};

fn create_chain() -> PairedChain {
    PairedChain::create(|bob| bob.set_config_value("standby.failure_timeout_ms", 1000))
}

fn start_chain() -> PairedChain {
    let mut chain = create_chain();
    chain.start_standby();
    chain
}

#[track_caller]
fn wait_for_successful_exit(member: &mut Node) {
    let child = &mut member.process.as_mut().unwrap().child;
    wait_until("the member has exited", || child.try_wait().unwrap().is_some());
    assert!(child.wait().unwrap().success());
}

#[test]
fn stop_request_outlasts_a_takeover() {
    let mut chain = start_chain();
    chain.standby.post("/v1/standby/stop", json!({}));
    chain.primary.kill_process();
    wait_for_successful_exit(&mut chain.standby);
}

#[test]
fn drain_stops_a_standby() {
    let mut chain = start_chain();
    chain.standby.run_command(&["drain", "--stop"]);
    wait_for_successful_exit(&mut chain.standby);
}

/// Returns a pair whose standby reaches the ledger through the proxy.
fn start_chain_with_ledger_proxy() -> (PairedChain, LinkProxy) {
    let mut chain = create_chain();
    let proxy = LinkProxy::start(chain.standby.config.ledger.addresses[0].parse().unwrap());
    chain.standby.set_config_value("ledger.addresses", vec![proxy.address.to_string()]);
    chain.start_standby();
    (chain, proxy)
}

#[test]
fn standby_that_reaches_the_ledger_after_the_stop_of_the_primary_takes_over() {
    let (mut chain, proxy) = start_chain_with_ledger_proxy();
    proxy.cut_link();
    chain.primary.stop_process();
    proxy.restore_link();
    chain.wait_for_takeover();
}

#[test]
fn primary_hands_over_when_a_snapshot_stalls() {
    let mut chain = start_chain();
    chain.assert_forwards();
    chain.primary.wait_for_htlc_count(0);
    // A snapshot needs a WAL of at least 320 KiB.
    let requests = vec![json!({"amount_msat": 1000, "description": "x".repeat(400)}); 1000];
    chain.primary.post("/v1/invoices/batch", json!({"requests": requests, "omit_text": true}));
    // Each snapshot opens this file for writing, which blocks on a FIFO.
    let path = chain.primary.config.data_directory.join("history/running-time");
    let fifo_path = chain.primary.directory.join("fifo");
    assert!(Command::new("mkfifo").arg(&fifo_path).status().unwrap().success());
    fs::rename(fifo_path, path).unwrap();
    let (client, runtime) = (chain.primary.create_client().pin_member(), tokio::runtime::Runtime::new().unwrap());
    let request = serde_json::from_value(json!({"amount_msat": 1000})).unwrap();
    runtime.spawn(async move { while client.create_invoice(&request).await.is_ok() {} });
    chain.wait_for_takeover();
}

/// Starts the host daemon of `member`, which uses it from its next start.
fn start_host_daemon(member: &mut Node) -> Process {
    let directory = member.directory.join("host");
    member.set_config_value("host_directory", directory.to_str().unwrap());
    let command = create_command(&member.directory, &["host", "host", "--threads=1"]);
    let host = Process::spawn(command, member.directory.join("host.log"));
    wait_until("the host daemon listens", || directory.join("socket").exists());
    host
}

fn start_chain_with_hosted_primary() -> (PairedChain, Process) {
    let mut host = None;
    let mut chain = PairedChain::create(|bob| {
        bob.set_config_value("standby.failure_timeout_ms", 1000);
        host = Some(start_host_daemon(bob));
    });
    chain.start_standby();
    (chain, host.unwrap())
}

#[test]
fn primary_hands_over_when_its_host_daemon_ends() {
    let (mut chain, host) = start_chain_with_hosted_primary();
    drop(host);
    chain.wait_for_takeover();
    let process = chain.standby.process.as_mut().unwrap();
    // A single opening of the WAL gives up after 10 s.
    std::thread::sleep(std::time::Duration::from_secs(11));
    assert_eq!(process.child.try_wait().unwrap(), None);
    let _host = start_host_daemon(&mut chain.standby);
    chain.wait_until_in_sync();
}

#[test]
fn signal_ends_a_member_that_waits_for_a_paused_host_daemon() {
    let (_testbed, [mut member]) = Testbed::create(["node"]);
    let host = start_host_daemon(&mut member);
    kill_process(Pid::from_child(&host.child), Signal::STOP).unwrap();
    member.spawn_process(&["node", "--standby"]);
    let process = member.process.as_mut().unwrap();
    wait_until("the member waits", || process.read_log().contains("waiting for the host daemon"));
    let start_time = std::time::Instant::now();
    kill_process(Pid::from_child(&process.child), Signal::TERM).unwrap();
    process.child.wait().unwrap();
    assert!(start_time.elapsed().as_secs() < 7, "{:?}", start_time.elapsed());
}

#[test]
fn first_session_of_a_hosted_standby_keeps_no_copy_of_its_empty_directory() {
    let mut chain = create_chain();
    let _host = start_host_daemon(&mut chain.standby);
    chain.start_standby();
    let mut paths = fs::read_dir(&chain.standby.config.data_directory).unwrap().map(|entry| entry.unwrap().path());
    assert_eq!(paths.find(|path| path.file_stem().unwrap() == "replaced"), None);
}

#[test]
fn primary_that_hands_over_stops_cleanly() {
    let (mut chain, _host) = start_chain_with_hosted_primary();
    chain.primary.stop_process();
    assert!(!chain.primary.config.data_directory.join("uses-shared-log").exists());
    chain.wait_for_takeover();
}

#[test]
fn stop_of_a_member_fails_if_it_cannot_record_a_clean_stop() {
    let mut chain = start_chain();
    for member in [&mut chain.standby, &mut chain.primary] {
        // The stop replaces this file by a rename.
        let path = member.config.data_directory.join("wal.origin");
        fs::remove_file(&path).and_then(|()| fs::create_dir(&path)).unwrap();
        let output = create_command(&member.directory, &["stop"]).output().unwrap();
        let member_status = member.process.as_mut().unwrap().child.wait().unwrap();
        assert_eq!([output.status.code(), member_status.code()], [Some(3); 2], "{output:?}");
    }
}

#[test]
fn deposed_primary_answers_no_query() {
    let mut chain = PairedChain::create(|bob| bob.set_config_value("standby.failure_timeout_ms", 8000));
    chain.start_standby();
    // The primary now notices nothing before its timeout, and the restarted standby takes over at once.
    chain.primary.post("/v1/faults/isolation", json!({"is_isolated": true}));
    // The isolation starts with the next heartbeat, within 1.6 s, and no status shows that.
    std::thread::sleep(std::time::Duration::from_secs(2));
    chain.standby.spawn_process(&["node"]);
    chain.standby.wait_for_role("primary", "disconnected");
    let path = format!("/v1/invoices/{}", chain.standby.create_invoice().payment_hash);
    let (status, body) = chain.primary.send_request(&chain.primary.derive_admin_token(0), "GET", &path, "");
    assert!(status == 503 && body.contains("not_primary"), "{status}: {body}");
}

#[test]
fn members_warn_while_no_takeover_is_possible() {
    let (chain, proxy) = start_chain_with_ledger_proxy();
    let wait_for_warnings = |is_expected: bool| {
        for member in [&chain.primary, &chain.standby] {
            wait_for_value(
                "the warning has changed",
                || member.get_standby_status(),
                |status| status["warning"].as_str().is_some_and(|text| text.contains("the ledger")) == is_expected,
            );
        }
    };
    proxy.cut_link();
    wait_for_warnings(true);
    proxy.restore_link();
    wait_for_warnings(false);
    chain.standby.post("/v1/faults/isolation", json!({"is_isolated": true}));
    chain.standby.wait_for_role("standby", "disconnected");
}

#[test]
fn pair_serves_after_a_stall_of_its_link_during_a_ledger_outage() {
    let mut chain = start_chain();
    kill_ledger(&mut chain.testbed);
    chain.standby.pause_process();
    chain.primary.wait_for_role("candidate", "disconnected");
    chain.standby.resume_process();
    chain.primary.wait_for_role("primary", "catching_up");
    chain.primary.create_invoice();
    chain.standby.kill_process();
    chain.primary.assert_refuses_requests();
}

#[test]
fn switchover_and_removal_have_no_effect_during_a_ledger_outage() {
    for action in ["switchover", "remove"] {
        let mut chain = start_chain();
        if action == "remove" {
            chain.standby.stop_process();
            chain.primary.wait_for_role("primary", "disconnected");
        }
        kill_ledger(&mut chain.testbed);
        let output = create_command(&chain.primary.directory, &["standby", action]).output().unwrap();
        assert!(!output.status.success(), "{output:?}");
        chain.primary.create_invoice();
    }
}

#[test]
fn deposed_primary_answers_no_command_of_an_open_pipeline() {
    let mut chain = PairedChain::create(|bob| bob.set_config_value("standby.failure_timeout_ms", 8000));
    chain.start_standby();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let pipeline = runtime.block_on(chain.primary.create_client().open_pipeline()).unwrap();
    // An empty batch writes no record.
    let create_batch = || serde_json::from_value(json!({"requests": []})).unwrap();
    runtime.block_on(pipeline.create_invoices(create_batch())).unwrap();
    chain.primary.post("/v1/faults/isolation", json!({"is_isolated": true}));
    // The isolation starts with the next heartbeat, within 1.6 s, and no status shows that.
    std::thread::sleep(std::time::Duration::from_secs(2));
    chain.standby.spawn_process(&["node"]);
    chain.standby.wait_for_role("primary", "disconnected");
    let result = runtime.block_on(async {
        tokio::time::timeout(std::time::Duration::from_secs(1), pipeline.create_invoices(create_batch())).await
    });
    assert!(!matches!(result, Ok(Ok(_))), "the deposed primary has answered");
}

#[test]
fn reloads_during_a_switchover_end_no_member() {
    let mut chain = start_chain();
    let pid = Pid::from_child(&chain.primary.process.as_ref().unwrap().child);
    std::thread::scope(|scope| {
        let switchover = scope.spawn(|| {
            chain.primary.run_command(&["standby", "switchover"]);
            let process = chain.primary.process.as_mut().unwrap();
            wait_until("the former primary has started again", || process.read_log().contains("standby started"));
        });
        while !switchover.is_finished() {
            kill_process(pid, Signal::HUP).unwrap();
            std::thread::sleep(std::time::Duration::from_millis(3));
        }
    });
}

#[test]
fn members_warn_while_the_host_daemon_of_the_standby_is_down() {
    let mut chain = create_chain();
    let host = start_host_daemon(&mut chain.standby);
    chain.start_standby();
    drop(host);
    [&chain.primary, &chain.standby].iter().for_each(|member| wait_for_warning(member, "the standby's host daemon"));
    assert!(!create_command(&chain.primary.directory, &["standby", "switchover"]).output().unwrap().status.success());
    let _host = start_host_daemon(&mut chain.standby);
    wait_until("the warning has ended", || chain.primary.get("/v1/standby")["warning"].is_null());
}

#[track_caller]
fn wait_for_warning(member: &Node, expected_text: &str) {
    let has_warning =
        |status: &serde_json::Value| status["warning"].as_str().is_some_and(|text| text.contains(expected_text));
    wait_for_value("the member warns", || member.get_standby_status(), has_warning);
}

#[test]
fn pair_serves_after_a_restart_of_the_host_daemon_during_a_ledger_outage() {
    let (mut chain, host) = start_chain_with_hosted_primary();
    kill_ledger(&mut chain.testbed);
    drop(host);
    wait_for_warning(&chain.primary, "has stalled");
    let _host = start_host_daemon(&mut chain.primary);
    chain.primary.create_invoice();
}

#[test]
fn pair_serves_after_its_connection_closes_during_a_ledger_outage() {
    let mut chain = create_chain();
    let proxy = LinkProxy::start(chain.standby.config.listen_address);
    chain.standby.set_config_value("announced_address", proxy.address.to_string());
    chain.start_standby();
    // A running node learns of a remote channel only with its next heartbeat. A new process is synced once it has the graph.
    chain.alice.restart();
    chain.alice.wait_until_synced();
    chain.alice.wait_for_channels(1);
    kill_ledger(&mut chain.testbed);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let pipeline = runtime.block_on(chain.primary.create_client().open_pipeline()).unwrap();
    let invoices = [(); 2].map(|()| {
        // The record of this invoice, or its acknowledgement, is lost with the connection.
        let batch = serde_json::from_value(json!({"requests": [{"amount_msat": 1000}]})).unwrap();
        chain.standby.pause_process();
        std::thread::scope(|scope| {
            let command = scope.spawn(|| {
                runtime.block_on(async { tokio::time::timeout(TIMEOUT, pipeline.create_invoices(batch)).await })
            });
            wait_until("a record awaits the standby", || chain.primary.get("/v1/standby")["awaited_record_count"] != 0);
            proxy.cut_link();
            chain.standby.resume_process();
            proxy.restore_link();
            command.join().unwrap().unwrap().unwrap().remove(0)
        })
    });
    chain.assert_forwards();
    chain.primary.kill_process();
    start_ledger(&mut chain.testbed);
    chain.wait_for_takeover();
    for invoice in invoices {
        assert_status(&chain.primary.get(&format!("/v1/invoices/{}", invoice.fields.payment_hash)), "open");
    }
}

#[test]
fn standby_takes_over_although_the_ledger_applies_a_withdrawn_clear() {
    let mut chain = start_chain();
    let ledger_pid = Pid::from_child(&chain.testbed.ledger.child);
    kill_process(ledger_pid, Signal::STOP).unwrap();
    chain.standby.pause_process();
    chain.primary.wait_for_role("candidate", "disconnected");
    chain.standby.resume_process();
    chain.primary.wait_for_role("primary", "catching_up");
    let invoice = chain.primary.create_invoice();
    chain.primary.kill_process();
    // The clear must precede the standby's claim.
    chain.standby.pause_process();
    kill_process(ledger_pid, Signal::CONT).unwrap();
    chain.testbed.wait_for_tick(chain.testbed.get_tick() + 2);
    chain.standby.resume_process();
    chain.wait_for_takeover();
    assert_status(&chain.primary.get_invoice(&invoice), "open");
}

#[test]
fn switchover_reaches_a_standby_whose_ledger_session_is_relayed() {
    let (mut testbed, mut nodes) = Testbed::create(["node"]);
    let ledger = ReplicatedLedger::start(&mut testbed, &mut nodes);
    let [primary] = &mut nodes;
    primary.set_config_value("standby.failure_timeout_ms", 900);
    let mut standby = primary.create_member();
    let proxies = insert_ledger_proxies(&mut standby);
    proxies[ledger.follow_leader(&testbed)].cut_link();
    primary.restart();
    standby.spawn_process(&["node", "--standby"]);
    primary.wait_for_role("primary", "in_sync");
    primary.run_command(&["standby", "switchover"]);
    standby.wait_for_role("primary", "in_sync");
}
