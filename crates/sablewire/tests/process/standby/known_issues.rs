//! Expected failures for the bugs of docs/known-issues.md with a node that moves to another machine.

use std::fs;

use super::support::PairedChain;
use crate::{network::*, ownership::ledger_control::*, testbed::*};

#[test]
#[should_panic(expected = "K211:")]
fn restored_node_serves_after_the_loss_of_both_members() {
    let mut chain = PairedChain::start_with_long_timeout();
    let node = &mut chain.primary;
    node.create_backup();
    node.pause_process();
    chain.standby.kill_process();
    node.restore_backup();
    _ = fs::remove_file(node.directory.join("seed.paired"));
    let mut address = node.config.listen_address;
    address.set_port(address.port() + 4);
    node.set_config_value("listen_address", address.to_string());
    node.spawn_process(&["node"]);
    let mut exit_status = None;
    wait_until("the node has exited or has reached the ledger", || {
        exit_status = node.process.as_mut().unwrap().child.try_wait().unwrap();
        let output = create_command(&node.directory, &["getinfo", "--json"]).output().unwrap();
        let info: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
        exit_status.is_some() || info["is_synced"] == true
    });
    if let Some(status) = exit_status {
        let log = node.process.as_ref().unwrap().read_log();
        assert!(
            status.code() == Some(2) && log.contains("the ledger reserves this node for its members"),
            "{status}: {log}"
        );
    }
    assert_eq!(exit_status, None, "K211: the node needs a promotion");
}

#[test]
#[should_panic(expected = "K231:")]
fn revocation_on_a_new_machine_survives_a_start_on_the_old_one() {
    let (mut testbed, [mut node]) = Testbed::create_chain(["node"]);
    node.stop_process();
    let original_path = node.directory.join("original");
    fs::rename(&node.config.data_directory, &original_path).unwrap();
    copy_directory(&original_path, &node.config.data_directory);
    node.restart_without_witness();
    node.wait_until_synced();
    let revoked_token = node.revoke_tokens(1);
    assert_eq!(node.request_transfer(&node.derive_admin_token(1)), 200);
    kill_ledger(&mut testbed);
    node.delete_data();
    // The old machine has neither the new machine's files nor its configuration.
    fs::rename(original_path, &node.config.data_directory).unwrap();
    _ = fs::remove_file(node.directory.join("seed.token-generation"));
    node.set_config_value("api.token_generation", 0);
    node.restart();
    let (status, _) = node.send_request(&revoked_token, "HEAD", "/v1/backup", "");
    assert_ne!(status, 200, "K231: the revoked token has its access");
}
