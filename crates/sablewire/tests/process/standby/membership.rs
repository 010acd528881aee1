//! What a member remembers about its role and its disk across restarts and removals.

use std::fs;

use super::support::PairedChain;
use crate::{network::*, ownership::ledger_control::*, testbed::*};

/// Fails if `member` asks for the node after it has read the ledger's record.
#[track_caller]
pub(super) fn assert_remains_standby(member: &Node) {
    let has_record = |status: &serde_json::Value| status["incarnation"].as_u64() > Some(0);
    let status = wait_for_value("the member has read the record", || member.get_standby_status(), has_record);
    for _ in 0..10 {
        let next_status = member.get_standby_status();
        assert!(
            next_status["role"] == "standby" && next_status["incarnation"] == status["incarnation"],
            "{next_status}"
        );
    }
}

#[test]
fn standby_remains_one_after_a_restart_before_its_first_session() {
    let mut chain = PairedChain::create(|_| {});
    let invoice = chain.primary.create_invoice();
    chain.primary.stop_process();
    chain.standby.spawn_process(&["node", "--standby"]);
    assert_remains_standby(&chain.standby);
    for end_process in [Node::kill_process, Node::delete_data] {
        end_process(&mut chain.standby);
        chain.standby.spawn_process(&["node"]);
        assert_remains_standby(&chain.standby);
    }
    chain.primary.restart();
    chain.wait_until_in_sync();
    assert_status(&chain.primary.get_invoice(&invoice), "open");
}

#[test]
fn standby_from_a_volume_snapshot_does_not_take_over() {
    let mut chain = PairedChain::create(|bob| bob.set_config_value("standby.failure_timeout_ms", 5000));
    chain.start_standby();
    let (directory, data_directory) = (chain.standby.directory.clone(), chain.standby.config.data_directory.clone());
    copy_directory(&data_directory, &directory.join("snapshot"));
    let invoice = chain.primary.create_invoice();
    kill_ledger(&mut chain.testbed);
    chain.primary.pause_process();
    chain.standby.kill_process();
    copy_directory(&directory.join("snapshot"), &data_directory);
    start_ledger(&mut chain.testbed);
    // The second start finds the witness of the first.
    for _ in 0..2 {
        chain.standby.kill_process();
        let mut command = create_command(&directory, &["node"]);
        command.env(WITNESS_DIRECTORY_VARIABLE, directory.join("witness"));
        chain.standby.process = Some(Process::spawn(command, directory.join("node.log")));
        assert_remains_standby(&chain.standby);
    }
    chain.primary.resume_process();
    chain.standby.wait_for_role("standby", "in_sync");
    assert_status(&chain.primary.get_invoice(&invoice), "open");
    chain.primary.kill_process();
    chain.wait_for_takeover();
    assert_status(&chain.primary.get_invoice(&invoice), "open");
}

#[test]
fn former_primary_keeps_its_data_after_a_promotion_and_its_removal() {
    let mut chain = PairedChain::create(|bob| bob.set_config_value("standby.failure_timeout_ms", 2000));
    chain.start_standby();
    chain.standby.stop_process();
    chain.primary.wait_for_role("primary", "disconnected");
    chain.primary.create_invoice();
    chain.primary.kill_process();
    std::mem::swap(&mut chain.primary, &mut chain.standby);
    chain.primary.run_command(&["standby", "promote", "--accept-data-loss"]);
    chain.primary.spawn_process(&["node"]);
    chain.primary.remove_standby();
    chain.standby.spawn_process(&["node"]);
    chain.wait_until_in_sync();
    let mut paths = fs::read_dir(&chain.standby.config.data_directory).unwrap().map(|entry| entry.unwrap().path());
    assert!(paths.any(|path| path.file_stem().unwrap() == "replaced"));
}

#[test]
fn removed_former_primary_does_not_take_the_node_with_its_old_data() {
    assert_removed_member_waits(|_| {});
}

#[test]
fn removed_member_does_not_take_the_node_with_a_new_disk() {
    assert_removed_member_waits(Node::delete_data);
}

fn assert_removed_member_waits(change_member: fn(&mut Node)) {
    let mut chain = PairedChain::start_with_long_timeout();
    chain.primary.kill_process();
    chain.wait_for_takeover();
    chain.primary.remove_standby();
    let invoice = chain.primary.create_invoice();
    chain.primary.stop_process();
    change_member(&mut chain.standby);
    chain.standby.spawn_process(&["node"]);
    let is_decided = |status: &serde_json::Value| status["role"] == "primary" || status["role"] == "standby";
    assert_eq!(
        wait_for_value("the ledger answers", || chain.standby.get_standby_status(), is_decided)["role"],
        "standby"
    );
    assert_remains_standby(&chain.standby);
    chain.primary.restart();
    chain.wait_until_in_sync();
    assert_status(&chain.primary.get_invoice(&invoice), "open");
}

#[test]
fn standby_option_does_not_undo_a_removal() {
    let mut chain = PairedChain::create(|bob| bob.set_config_value("standby.failure_timeout_ms", 2000));
    chain.start_standby();
    chain.primary.stop_process();
    chain.wait_for_takeover();
    let node = &mut chain.primary;
    node.remove_standby();
    let mut address = node.config.listen_address;
    for port in [address.port(), address.port() + 2] {
        node.stop_process();
        address.set_port(port);
        node.set_config_value("listen_address", address.to_string());
        node.spawn_process(&["node", "--standby"]);
        node.wait_for_role("primary", "absent");
        assert!(!node.directory.join("seed.paired").exists());
    }
}

#[test]
fn member_without_its_directory_and_marker_does_not_answer_as_an_empty_node() {
    let mut chain = PairedChain::create(|bob| bob.set_config_value("standby.failure_timeout_ms", 2000));
    chain.start_standby();
    let invoice_path = format!("/v1/invoices/{}", chain.primary.create_invoice().payment_hash);
    kill_ledger(&mut chain.testbed);
    let member = &mut chain.primary;
    member.delete_data();
    fs::remove_file(member.directory.join("seed.paired")).unwrap();
    // The second start finds a WAL that is no longer empty.
    for (method, path, body) in [("GET", &*invoice_path, ""), ("POST", "/v1/invoices", r#"{"amount_msat": 1000}"#)] {
        member.restart();
        let (status, body) = member.send_request(&member.derive_admin_token(0), method, path, body);
        assert_eq!(status, 503, "{method} {path}: {body}");
    }
}

#[test]
fn backup_that_is_restored_on_a_joining_standby_serves() {
    let mut chain = PairedChain::create(|_| {});
    chain.primary.run_command(&["backup", chain.standby.directory.join("node.backup").to_str().unwrap()]);
    chain.primary.kill_process();
    chain.standby.spawn_process(&["node", "--standby"]);
    chain.standby.wait_for_role("standby", "disconnected");
    chain.standby.restore_backup();
    chain.standby.spawn_process(&["node"]);
    chain.standby.wait_for_role("primary", "disconnected");
}

#[test]
fn second_start_with_the_standby_option_does_not_undo_a_removal() {
    let mut chain = PairedChain::create(|bob| bob.set_config_value("standby.failure_timeout_ms", 2000));
    chain.start_standby();
    chain.standby.stop_process();
    let node = &mut chain.primary;
    node.remove_standby();
    node.stop_process();
    kill_ledger(&mut chain.testbed);
    let mut address = node.config.listen_address;
    address.set_port(address.port() + 4);
    node.set_config_value("listen_address", address.to_string());
    for _ in 0..2 {
        node.spawn_process(&["node", "--standby"]);
        node.wait_for_role("standby", "disconnected");
    }
    start_ledger(&mut chain.testbed);
    node.wait_for_role("primary", "absent");
}

#[test]
fn restore_after_the_loss_of_both_members_names_the_promotion() {
    let mut chain = PairedChain::create(|bob| bob.set_config_value("standby.failure_timeout_ms", 5000));
    chain.start_standby();
    let node = &mut chain.primary;
    node.create_backup();
    node.pause_process();
    chain.standby.kill_process();
    let mut address = node.config.listen_address;
    for port in [address.port() + 4, address.port()] {
        node.restore_backup();
        _ = fs::remove_file(node.directory.join("seed.paired"));
        address.set_port(port);
        node.set_config_value("listen_address", address.to_string());
        if address != node.config.listen_address {
            assert_command_fails(&node.directory, &["node"], 2, "standby promote");
        }
    }
    node.spawn_process(&["node"]);
    node.wait_for_role("standby", "disconnected");
    let (_, body) = node.send_request(&node.derive_admin_token(0), "GET", "/v1/getinfo", "");
    assert!(body.contains("standby promote"), "{body}");
    node.stop_process();
    node.run_command(&["standby", "promote", "--accept-data-loss"]);
    node.restart();
    node.wait_for_channels(2);
}

/// K241.
#[test]
#[should_panic(expected = "the only member is a standby")]
fn start_with_the_standby_option_after_a_power_loss_does_not_undo_a_removal() {
    let mut chain = PairedChain::start_with_long_timeout();
    chain.standby.stop_process();
    let node = &mut chain.primary;
    node.remove_standby();
    node.kill_process();
    let mut address = node.config.listen_address;
    address.set_port(address.port() + 4);
    node.set_config_value("listen_address", address.to_string());
    let mut command = create_command(&node.directory, &["node", "--standby"]);
    command.env(WITNESS_DIRECTORY_VARIABLE, node.directory.join("witness"));
    node.process = Some(Process::spawn(command, node.directory.join("node.log")));
    let status = wait_for_value(
        "the ledger has answered",
        || node.get_standby_status(),
        |status| status["incarnation"].as_u64() > Some(0),
    );
    assert_ne!(status["role"], "standby", "the only member is a standby");
}

/// Stops the pair, and starts an empty primary with `arguments`.
fn assert_empty_primary_waits(arguments: &[&str]) {
    let mut chain = PairedChain::start_with_long_timeout();
    let invoice = chain.primary.create_invoice();
    chain.standby.stop_process();
    chain.primary.wait_for_role("primary", "disconnected");
    chain.primary.delete_data();
    chain.primary.spawn_process(arguments);
    let has_record = |status: &serde_json::Value| status["incarnation"].as_u64() > Some(0);
    let status = wait_for_value("the ledger has answered", || chain.primary.get_standby_status(), has_record);
    assert_eq!(status["role"], "standby", "the empty member has taken the node");
    chain.standby.run_command(&["standby", "promote", "--accept-data-loss"]);
    chain.standby.restart();
    chain.standby.get_invoice(&invoice);
    assert_eq!(chain.standby.get_standby_status()["incarnation"], 2);
}

#[test]
fn empty_replacement_with_the_standby_option_does_not_take_a_stopped_pair() {
    assert_empty_primary_waits(&["node", "--standby"]);
}

/// K307.
#[test]
fn empty_primary_does_not_take_a_stopped_pair() {
    assert_empty_primary_waits(&["node"]);
}

/// K307.
#[test]
fn restored_primary_of_a_stopped_pair_serves_only_after_a_promotion() {
    let mut chain = PairedChain::start_with_long_timeout();
    let node = &mut chain.primary;
    node.create_backup();
    node.create_invoice();
    chain.standby.stop_process();
    node.wait_for_role("primary", "disconnected");
    node.restore_backup();
    node.spawn_process(&["node"]);
    let is_decided = |status: &serde_json::Value| status["role"] == "primary" || status["role"] == "standby";
    assert_eq!(wait_for_value("the ledger answers", || node.get_standby_status(), is_decided)["role"], "standby");
    assert_remains_standby(node);
    node.stop_process();
    node.run_command(&["standby", "promote", "--accept-data-loss"]);
    node.restart();
    node.wait_for_channels(2);
}
