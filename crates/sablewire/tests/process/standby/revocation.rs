//! Either member revokes the tokens of both, and no takeover undoes that.

use sablewire_node::Scope;

use super::support::PairedChain;
use crate::{network::*, ownership::ledger_control::kill_ledger, reload::send_hangup, testbed::*};

#[test]
fn each_raise_revokes_the_tokens_by_a_restart_after_a_takeover_and_at_the_standby() {
    let mut chain = PairedChain::start_with_long_timeout();
    let token = chain.primary.read_token(Scope::Admin);
    chain.primary.set_config_value("api.token_generation", 1);
    chain.primary.stop_process();
    chain.wait_for_takeover();
    chain.start_standby();
    chain.primary.wait_until_revoked(&token);

    // This member has inherited generation 1, and its file has 0.
    let token = chain.primary.revoke_tokens(1);
    assert_eq!(chain.primary.request_transfer(&token), 401);
    chain.standby.wait_until_revoked(&token);

    let token = chain.standby.revoke_tokens(2);
    assert_eq!([&chain.primary, &chain.standby].map(|member| member.request_transfer(&token)), [401; 2]);
    assert_eq!(chain.primary.request_transfer(&chain.standby.read_token(Scope::Admin)), 200);
}

#[test]
fn one_edit_of_both_files_revokes_once_and_needs_no_ledger() {
    let mut chain = PairedChain::start_with_long_timeout();
    chain.standby.set_config_value("api.token_generation", 1);
    let token = chain.primary.revoke_tokens(1);
    chain.standby.wait_until_revoked(&token);
    let token = chain.standby.revoke_tokens(1);
    assert_eq!(chain.primary.request_transfer(&token), 200);

    kill_ledger(&mut chain.testbed);
    chain.standby.set_config_value("api.token_generation", 2);
    let log = send_hangup(&mut chain.standby, &["reload"]);
    assert!(log.contains("waits for the ledger"), "{log}");
    chain.primary.wait_until_revoked(&token);
}

#[test]
fn revocation_survives_a_takeover_by_a_standby_that_has_not_received_it() {
    let mut chain = PairedChain::start_with_long_timeout();
    // The reload then awaits no earlier record.
    chain.primary.get("/v1/getinfo");
    chain.standby.pause_process();
    let token = chain.primary.revoke_tokens(1);
    chain.primary.kill_process();
    chain.standby.spawn_process(&["node"]);
    chain.wait_for_takeover();
    assert_eq!(chain.primary.request_transfer(&token), 401);
}

#[test]
fn raise_at_a_member_that_has_missed_a_revocation_revokes_the_current_tokens() {
    let mut chain = PairedChain::start_with_long_timeout();
    for (generation, is_disk_lost) in [(1, false), (3, true)] {
        chain.standby.stop_process();
        if is_disk_lost {
            chain.standby.delete_data();
        }
        chain.primary.revoke_tokens(generation);
        chain.standby.set_config_value("api.token_generation", generation);
        chain.start_standby();
        let token = chain.primary.derive_admin_token(generation);
        assert_eq!(chain.primary.request_transfer(&token), 401, "the raise has revoked nothing");
    }
    // A lost disk without a raise revokes nothing.
    chain.standby.delete_data();
    chain.start_standby();
    assert_eq!(chain.primary.request_transfer(&chain.primary.derive_admin_token(4)), 200);
}

#[test]
fn raise_to_the_inherited_generation_at_an_upgrade_revokes_the_tokens_once() {
    let mut chain = PairedChain::start_with_long_timeout();
    chain.primary.revoke_tokens(1);
    chain.standby.wait_until_revoked(&chain.primary.derive_admin_token(0));
    chain.standby.stop_process();
    chain.standby.remove_token_state();
    chain.standby.set_config_value("api.token_generation", 1);
    for _ in 0..2 {
        chain.start_standby();
        let statuses =
            [1, 2].map(|generation| chain.primary.request_transfer(&chain.primary.derive_admin_token(generation)));
        assert_eq!(statuses, [401, 200]);
    }
}

#[test]
fn members_with_one_seed_file_revoke_the_tokens_only_at_a_raise() {
    let mut chain = PairedChain::create(|bob| bob.set_config_value("standby.failure_timeout_ms", 5000));
    chain.standby.set_config_value("seed_file", chain.primary.config.seed_file.to_str().unwrap());
    chain.start_standby();
    chain.primary.revoke_tokens(1);
    chain.standby.stop_process();
    chain.start_standby();
    chain.primary.stop_process();
    chain.wait_for_takeover();
    chain.start_standby();
    let token = chain.primary.derive_admin_token(1);
    assert_eq!(chain.primary.request_transfer(&token), 200);

    // The other member has now written the marker, with the value 1.
    chain.primary.stop_process();
    chain.wait_for_takeover();
    chain.standby.set_config_value("api.token_generation", 1);
    chain.start_standby();
    chain.primary.wait_until_revoked(&token);
}

/// K337.
#[test]
#[should_panic(expected = "the raise has revoked nothing")]
fn raise_at_the_first_start_of_a_member_with_the_record_of_the_other_revokes_the_tokens() {
    let mut chain = PairedChain::start_with_long_timeout();
    chain.primary.revoke_tokens(1);
    chain.standby.stop_process();
    let [source, target] =
        [&chain.primary, &chain.standby].map(|member| member.config.data_directory.join("token-state"));
    std::fs::copy(source, target).unwrap();
    chain.standby.set_config_value("api.token_generation", 1);
    let directory = &chain.standby.directory;
    let mut command = create_command(directory, &["node"]);
    command.env(WITNESS_DIRECTORY_VARIABLE, directory.join("witness"));
    chain.standby.process = Some(Process::spawn(command, directory.join("node.log")));
    chain.wait_until_in_sync();
    let status = chain.primary.request_transfer(&chain.primary.derive_admin_token(1));
    assert_eq!(status, 401, "the raise has revoked nothing");
}
