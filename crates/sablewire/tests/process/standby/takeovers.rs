//! Faults of either member and of the ledger.

use std::fs;

use serde_json::json;

use super::support::PairedChain;
use crate::{network::*, ownership::ledger_control::*, testbed::*};

#[test]
fn each_fault_of_the_primary_loses_nothing_and_its_member_returns_as_the_standby() {
    let mut chain = PairedChain::start();
    for member in [&chain.primary, &chain.standby] {
        copy_directory(&member.config.data_directory, &member.directory.join("old-data"));
    }
    for (index, fault) in ["kill", "pause", "isolate", "empty_disk", "stale_disk", "stale_disk"].into_iter().enumerate()
    {
        println!("fault {index}: {fault}");
        let (open_invoice, paid_invoice) = (chain.primary.create_invoice(), chain.carol.create_invoice());
        let (payment, held_invoice) =
            (chain.primary.pay_invoice(&paid_invoice), chain.carol.create_hold_invoice(60_000));
        chain.alice.start_payment(&held_invoice, json!({}));
        chain.carol.wait_for_invoice_status(&held_invoice, "accepted");
        match fault {
            "kill" => chain.primary.kill_process(),
            "pause" => chain.primary.pause_process(),
            "isolate" => _ = chain.primary.post("/v1/faults/isolation", json!({"is_isolated": true})),
            _ => chain.primary.delete_data(),
        }
        chain.wait_for_takeover();

        assert_eq!(chain.primary.start_payment(&paid_invoice, json!({})), payment);
        chain.carol.settle_invoice(&held_invoice);
        assert_status(&chain.alice.wait_for_payment(&held_invoice), "settled");
        assert_status(&chain.alice.pay_invoice(&open_invoice), "settled");
        chain.primary.wait_for_htlc_count(0);
        assert_eq!(chain.primary.get_total("success_fee_earned_msat"), (index as u64 + 1) * SUCCESS_FEE_MSAT);
        assert_eq!(chain.primary.get("/v1/forwards?status=settled")["items"].as_array().unwrap().len(), index + 1);

        let member = &mut chain.standby;
        if fault == "stale_disk" {
            copy_directory(&member.directory.join("old-data"), &member.config.data_directory);
        }
        match fault {
            "pause" => member.resume_process(),
            "isolate" => _ = member.post("/v1/faults/isolation", json!({"is_isolated": false})),
            _ => member.spawn_process(&["node"]),
        }
        chain.wait_until_in_sync();
    }
}

#[test]
fn primary_confirms_nothing_alone_until_the_ledger_has_cleared_the_flag() {
    let mut chain = PairedChain::start();
    // alice learns the graph from the ledger.
    chain.assert_forwards();
    kill_ledger(&mut chain.testbed);
    chain.assert_forwards();
    chain.standby.kill_process();
    chain.primary.wait_for_role("candidate", "disconnected");
    chain.primary.assert_refuses_requests();
    // A restart must not end the wait.
    chain.primary.spawn_process(&["node"]);
    chain.primary.wait_for_role("candidate", "disconnected");
    chain.primary.assert_refuses_requests();

    start_ledger(&mut chain.testbed);
    let status = chain.primary.wait_for_role("primary", "disconnected");
    assert!(status["warning"].is_string(), "{status}");
    chain.primary.wait_for_channels(2);
    chain.assert_forwards();
}

#[test]
fn standby_that_is_out_of_sync_takes_over_only_when_the_operator_accepts_the_loss() {
    let mut chain = PairedChain::start();
    chain.standby.kill_process();
    chain.primary.wait_for_role("primary", "disconnected");
    chain.assert_forwards();
    chain.primary.wait_for_htlc_count(0);
    let funds_msat = chain.testbed.get_total_funds(&chain.primary);
    chain.primary.kill_process();
    chain.standby.spawn_process(&["node"]);
    wait_until("the standby has read the ledger's record", || chain.standby.get_standby_status()["incarnation"] == 1);
    chain.standby.assert_refuses_requests();

    let promotion = ["standby", "promote", "--accept-data-loss"];
    assert_command_fails(&chain.standby.directory, &promotion, 3, "stop this member first");
    chain.standby.stop_process();
    chain.standby.run_command(&promotion);
    chain.standby.spawn_process(&["node"]);
    std::mem::swap(&mut chain.primary, &mut chain.standby);
    chain.primary.wait_for_role("primary", "disconnected");
    chain.primary.wait_for_channels(2);
    assert_eq!(chain.primary.get("/v1/getinfo")["has_lost_data"], true);
    assert_eq!(chain.testbed.get_total_funds(&chain.primary), funds_msat);

    // The former primary has the only record of the forward.
    chain.standby.spawn_process(&["node"]);
    chain.wait_until_in_sync();
    let mut paths = fs::read_dir(&chain.standby.config.data_directory).unwrap().map(|entry| entry.unwrap().path());
    assert!(paths.any(|path| path.file_stem().unwrap() == "replaced" && path.join("wal.0").exists()));
}

#[test]
fn empty_primary_waits_for_an_in_sync_standby_that_was_down_too() {
    let mut chain = PairedChain::start();
    let invoice = chain.primary.create_invoice();
    kill_ledger(&mut chain.testbed);
    chain.standby.kill_process();
    chain.primary.delete_data();
    fs::remove_file(chain.primary.directory.join("seed.paired")).unwrap();
    start_ledger(&mut chain.testbed);
    chain.primary.spawn_process(&["node"]);
    chain.primary.wait_for_role("standby", "disconnected");

    chain.standby.spawn_process(&["node"]);
    chain.wait_for_takeover();
    assert_status(&chain.alice.pay_invoice(&invoice), "settled");
    chain.wait_until_in_sync();
}

#[test]
fn standby_keeps_its_data_when_the_primary_has_lost_its_own() {
    let mut chain = PairedChain::start();
    chain.assert_forwards();
    chain.standby.pause_process();
    chain.primary.wait_for_role("primary", "disconnected");
    chain.primary.delete_data();
    chain.standby.resume_process();
    chain.primary.run_command(&["standby", "promote", "--accept-data-loss"]);
    chain.primary.spawn_process(&["node"]);
    chain.wait_until_in_sync();
    let mut paths = fs::read_dir(&chain.standby.config.data_directory).unwrap().map(|entry| entry.unwrap().path());
    assert!(paths.any(|path| path.file_stem().unwrap() == "replaced"));
}

#[test]
fn standby_keeps_the_history_files_that_the_primary_has_lost() {
    let mut chain = PairedChain::create(|bob| bob.set_config_value("standby.failure_timeout_ms", 2000));
    let name = format!("history/{:020}.forwards1", 0);
    let [path, standby_path] = [&chain.primary, &chain.standby].map(|member| member.config.data_directory.join(&name));
    for fault in ["none", "flip", "delete"] {
        chain.assert_forwards();
        chain.primary.wait_for_htlc_count(0);
        chain.start_standby();
        chain.standby.stop_process();
        let expected_content = fs::read(&standby_path).unwrap();
        let mut content = expected_content.clone();
        *content.last_mut().unwrap() ^= 1;
        match fault {
            "flip" => fs::write(&path, content).unwrap(),
            "delete" => fs::remove_file(&path).unwrap(),
            _ => {}
        }
        chain.start_standby();
        chain.standby.stop_process();
        // The standby's version keeps a hidden name until a takeover merges it.
        let entries = fs::read_dir(standby_path.parent().unwrap()).unwrap();
        let mut copies = Vec::from_iter(entries.map(|entry| fs::read(entry.unwrap().path()).unwrap()));
        copies.retain(|content| *content == expected_content);
        assert_eq!(copies, [expected_content], "fault {fault}");
    }
    chain.start_standby();
    chain.primary.kill_process();
    chain.wait_for_takeover();
    assert_eq!(chain.primary.get("/v1/forwards")["items"].as_array().unwrap().len(), 3);
}
