//! A revoked token stays revoked through a failed reload and the loss of the machine.

use std::fs;

use sablewire_node::Scope;
use serde_json::json;

use crate::{network::*, ownership::ledger_control::*, reload::reload_config, testbed::*};

impl Node {
    /// Returns the revoked admin token.
    #[track_caller]
    pub fn revoke_tokens(&mut self, token_generation: u32) -> String {
        let token = self.read_token(Scope::Admin);
        self.set_config_value("api.token_generation", token_generation);
        let log = reload_config(self);
        assert!(log.contains("configuration reloaded"), "{log}");
        token
    }

    #[track_caller]
    pub fn wait_until_revoked(&self, token: &str) {
        fs::write(self.directory.join("revoked.token"), token).unwrap();
        wait_until("the token is revoked", || {
            let mut command = create_command(&self.directory, &["standby", "status", "--token-file", "revoked.token"]);
            String::from_utf8_lossy(&command.output().unwrap().stderr).contains("token is invalid")
        });
    }

    /// Version 0.3.0 has written neither file.
    pub fn remove_token_state(&self) {
        for path in [self.directory.join("seed.token-generation"), self.config.data_directory.join("token-state")] {
            fs::remove_file(path).unwrap();
        }
    }

    /// Returns the HTTP status.
    pub fn request_transfer(&self, token: &str) -> u16 {
        let transfer = json!({"node_id": "11".repeat(32), "amount_msat": 1000});
        self.send_request(token, "POST", "/v1/transfers", &transfer.to_string()).0
    }
}

#[tokio::test]
async fn revocation_ends_open_streams_although_a_token_file_cannot_be_written() {
    let (_testbed, [mut node]) = Testbed::create_chain(["node"]);
    let mut events = node.create_client().stream_events(None).await.unwrap();
    events.read_event().await.unwrap();
    let token_path = node.config.data_directory.join("invoice.token");
    fs::remove_file(&token_path).and_then(|()| fs::create_dir(&token_path)).unwrap();
    node.set_config_value("api.token_generation", 1);
    assert!(reload_config(&mut node).contains("cannot reload"));

    fs::remove_dir(&token_path).unwrap();
    let revoked_token = node.revoke_tokens(1);
    assert!(tokio::time::timeout(TIMEOUT, events.read_event()).await.unwrap().is_err());
    assert_eq!([&revoked_token, &node.derive_admin_token(1)].map(|token| node.request_transfer(token)), [401, 200]);
}

#[test]
fn revocation_survives_a_recovery_from_an_older_backup_or_from_the_seed() {
    let (mut testbed, [mut node]) = Testbed::create_chain(["node"]);
    node.create_backup();
    let revoked_token = node.revoke_tokens(1);
    let current_token = node.read_token(Scope::Admin);
    node.set_config_value("api.token_generation", 0);
    node.restore_backup();
    node.restart();
    node.wait_until_revoked(&revoked_token);
    node.wait_until_synced();
    assert_eq!([&revoked_token, &current_token].map(|token| node.request_transfer(token)), [401, 200]);

    kill_ledger(&mut testbed);
    node.delete_data();
    // The second start of each directory finds it current.
    for start_index in 0..4 {
        if start_index == 2 {
            node.restore_backup();
        }
        node.restart();
        let (status, body) = node.send_request(&revoked_token, "GET", "/v1/backup", "");
        assert!(status == 503 && body.contains("whether the token is revoked"), "{status}: {body}");
        assert_eq!(node.request_transfer(&revoked_token), 503);
        if start_index < 2 {
            for path in ["/v1/invoices", "/v1/payments", "/v1/invoices/0/settle", "/v1/invoices/0/cancel"] {
                assert_eq!(node.send_request(&revoked_token, "POST", path, "{}").0, 503, "{path}");
            }
            continue;
        }
        let TestInvoice { text, payment_hash } = node.create_invoice();
        for arguments in [["pay", &text], ["settleinvoice", &payment_hash], ["cancelinvoice", &payment_hash]] {
            assert_command_fails(&node.directory, &arguments, 3, "whether the token is revoked");
        }
    }
    start_ledger(&mut testbed);
    node.wait_until_revoked(&revoked_token);
    node.wait_until_synced();
    assert_eq!([&revoked_token, &current_token].map(|token| node.request_transfer(token)), [401, 200]);
}

#[test]
fn revocation_survives_a_start_from_an_older_copy_without_a_witness() {
    let (mut testbed, [mut node]) = Testbed::create_chain(["node"]);
    node.stop_process();
    let copy_path = node.directory.join("copy");
    copy_directory(&node.config.data_directory, &copy_path);
    node.restart();
    let revoked_token = node.revoke_tokens(1);
    kill_ledger(&mut testbed);
    node.delete_data();
    fs::rename(copy_path, &node.config.data_directory).unwrap();
    node.set_config_value("api.token_generation", 0);
    node.restart_without_witness();
    let (status, body) = node.send_request(&revoked_token, "HEAD", "/v1/backup", "");
    assert_eq!(status, 503, "{body}");
    assert_command_fails(&node.directory, &["pay", &node.create_invoice().text], 3, "whether the token is revoked");
    start_ledger(&mut testbed);
    node.wait_until_revoked(&revoked_token);
}

#[test]
fn raise_at_the_first_start_after_a_restore_on_a_new_machine_revokes_the_tokens() {
    let (_testbed, [mut node]) = Testbed::create_chain(["node"]);
    node.revoke_tokens(1);
    node.create_backup();
    node.restore_backup();
    _ = fs::remove_file(node.directory.join("seed.token-generation"));
    node.restart();
    node.wait_until_synced();
    assert_eq!(node.request_transfer(&node.derive_admin_token(1)), 401);
}

#[test]
fn raise_revokes_the_tokens_although_the_data_directory_has_had_a_file_with_that_value() {
    let (_testbed, [mut node]) = Testbed::create_chain(["node"]);
    node.revoke_tokens(1);
    let (marker_path, record_path) =
        (node.directory.join("seed.token-generation"), node.config.data_directory.join("token-state"));
    let record = fs::read(&record_path).unwrap();
    for (is_new_machine, is_restart) in [(true, false), (false, false), (false, true)] {
        if is_new_machine {
            fs::remove_file(&marker_path).unwrap();
        }
        let token = node.read_token(Scope::Admin);
        node.set_config_value("api.token_generation", 0);
        node.restart();
        node.wait_until_synced();
        assert_eq!(node.request_transfer(&token), 200);
        if is_restart {
            node.stop_process();
            fs::write(&record_path, &record).unwrap();
            node.set_config_value("api.token_generation", 1);
            node.restart_without_witness();
            node.wait_until_synced();
        } else {
            node.revoke_tokens(1);
        }
        assert_eq!(node.request_transfer(&token), 401, "is_new_machine {is_new_machine}, is_restart {is_restart}");
    }
}

#[test]
fn upgrade_of_a_single_node_revokes_the_tokens_only_if_its_file_is_below_its_generation() {
    let (_testbed, [mut node]) = Testbed::create_chain(["node"]);
    node.revoke_tokens(2);
    for (generation, expected_status) in [(2, 200), (0, 200), (1, 401)] {
        node.stop_process();
        node.remove_token_state();
        node.set_config_value("api.token_generation", generation);
        node.restart();
        node.wait_until_synced();
        assert_eq!(node.request_transfer(&node.derive_admin_token(2)), expected_status, "generation {generation}");
    }
}

/// K290.
#[test]
#[should_panic(expected = "the raise has revoked nothing")]
fn raise_to_an_inherited_generation_at_an_upgrade_revokes_the_tokens() {
    let (_testbed, [mut node]) = Testbed::create_chain(["node"]);
    node.revoke_tokens(1);
    node.set_config_value("api.token_generation", 0);
    node.restart();
    node.stop_process();
    node.remove_token_state();
    node.set_config_value("api.token_generation", 1);
    node.restart();
    node.wait_until_synced();
    assert_eq!(node.request_transfer(&node.derive_admin_token(1)), 401, "the raise has revoked nothing");
}
