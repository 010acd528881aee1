//! Edits of the settings that both members share.

use std::fs;

use super::support::PairedChain;
use crate::{
    network::*,
    ownership::ledger_control::{kill_ledger, start_ledger},
    reload::{reload_config, send_hangup},
    testbed::wait_for_value,
};

const LIMIT_KEY: &str = "switch.max_paid_results_mib";
const POLICY_KEY: &str = "switch.default_policy.base_fee_msat";
const OBSERVE_KEY: &str = "switch.admission.observe_only";

impl PairedChain {
    /// No member fails while the other is paused for a few seconds.
    pub fn start_with_long_timeout() -> Self {
        Self::start_with_values(&[], &[])
    }

    fn start_with_values(primary_values: &[(&str, toml::Value)], standby_values: &[(&str, toml::Value)]) -> Self {
        let set_values = |member: &mut Node, values: &[(&str, toml::Value)]| {
            member.set_config_value("standby.failure_timeout_ms", 10_000);
            values.iter().for_each(|(key, value)| member.set_config_value(key, value.clone()));
        };
        let mut chain = Self::create(|bob| set_values(bob, primary_values));
        set_values(&mut chain.standby, standby_values);
        chain.start_standby();
        chain
    }

    fn restart_primary(&mut self) {
        self.primary.stop_process();
        self.wait_for_takeover();
        self.start_standby();
    }
}

fn read_stored_limit(member: &Node) -> i64 {
    let text = fs::read_to_string(member.config.data_directory.join("inherited-settings.toml")).unwrap();
    text.parse::<toml::Table>().unwrap()["inherited"]["switch"]["max_paid_results_mib"].as_integer().unwrap()
}

#[test]
fn edit_or_refused_reload_after_a_takeover_keeps_the_other_inherited_keys() {
    let primary_values = [(LIMIT_KEY, 1024.into()), (OBSERVE_KEY, true.into())];
    let mut chain = PairedChain::start_with_values(&primary_values, &[(LIMIT_KEY, 1.into())]);
    chain.primary.stop_process();
    chain.wait_for_takeover();
    let member = &mut chain.primary;
    member.set_config_value("switch.admission.policy", "none");
    let (path, assert_settings) = (member.directory.join("node.toml"), |member: &Node| {
        let admission = member.get("/v1/admission");
        assert!(admission["policy"] == "none" && admission["is_observe_only"] == true, "{admission}");
        assert_eq!(read_stored_limit(member), 1024);
    });
    let valid_text = fs::read_to_string(&path).unwrap();
    ["api.tls.certificate_file", "api.tls.key_file"].iter().for_each(|key| member.set_config_value(key, "missing"));
    assert!(reload_config(member).contains("cannot reload"));
    fs::write(path, valid_text).unwrap();
    assert!(reload_config(member).contains(r#"changed_keys=["switch.admission.policy"]"#));
    assert_settings(member);
    member.restart();
    assert_settings(member);
}

#[test]
fn edit_applies_after_a_restart_of_the_primary_or_a_reload_of_the_standby() {
    let mut chain = PairedChain::start_with_long_timeout();
    chain.primary.set_config_value("alias", "edited");
    chain.primary.set_config_value(OBSERVE_KEY, true);
    chain.primary.set_config_value(LIMIT_KEY, 100);
    chain.restart_primary();
    wait_for_value("the edit applies", || chain.primary.get("/v1/getinfo"), |info| info["alias"] == "edited");
    assert_eq!(chain.primary.get("/v1/admission")["is_observe_only"], true);

    chain.standby.set_config_value(OBSERVE_KEY, false);
    assert!(reload_config(&mut chain.standby).contains("configuration reloaded"));
    assert_eq!(chain.primary.get("/v1/admission")["is_observe_only"], false);
    assert_eq!(read_stored_limit(&chain.primary), 4096, "only the standby's file has the lower limit");

    chain.primary.set_config_value(LIMIT_KEY, 100);
    chain.restart_primary();
    wait_until("the limit of both files applies", || {
        [&chain.primary, &chain.standby].map(read_stored_limit) == [100; 2]
    });
    assert_eq!(chain.primary.get("/v1/getinfo")["alias"], "edited");
}

#[test]
fn reload_is_reported_only_once_the_standby_has_stored_it() {
    let mut chain = PairedChain::start_with_long_timeout();
    chain.standby.pause_process();
    chain.primary.set_config_value(LIMIT_KEY, 8192);
    let log = send_hangup(&mut chain.primary, &["reload"]);
    assert!(log.contains("waits for the ledger or the other member"), "{log}");
    chain.standby.resume_process();
    let process = chain.primary.process.as_ref().unwrap();
    wait_until("the reload is reported", || process.read_log().contains("configuration reloaded"));
    assert_eq!(read_stored_limit(&chain.standby), 8192);
}

#[test]
fn edit_of_both_files_does_not_undo_a_newer_value_at_a_later_reload() {
    let PairedChain { primary, standby, .. } = &mut PairedChain::start_with_long_timeout();
    let assert_newer_value_stays = |member: &mut Node, other_member: &mut Node, fee_msat: i64| {
        other_member.set_config_value(POLICY_KEY, fee_msat);
        for value in [fee_msat, fee_msat + 1] {
            member.set_config_value(POLICY_KEY, value);
            assert!(reload_config(member).contains("configuration reloaded"));
        }
        let log = reload_config(other_member);
        assert!(log.contains("changed_keys=[]"), "{log}");
    };
    assert_newer_value_stays(primary, standby, 2000);
    assert_newer_value_stays(standby, primary, 3000);
}

#[test]
fn edit_in_a_file_that_was_invalid_does_not_undo_a_newer_value() {
    let PairedChain { primary, standby, .. } = &mut PairedChain::start_with_long_timeout();
    let assert_newer_value_stays = |member: &mut Node, other_member: &mut Node, fee_msat: i64| {
        other_member.set_config_value(POLICY_KEY, fee_msat);
        let path = other_member.directory.join("node.toml");
        let valid_text = fs::read_to_string(&path).unwrap();
        fs::write(&path, format!("{valid_text}[")).unwrap();
        for value in [fee_msat, fee_msat + 1] {
            member.set_config_value(POLICY_KEY, value);
            assert!(reload_config(member).contains("configuration reloaded"));
        }
        fs::write(path, valid_text).unwrap();
        assert!(reload_config(other_member).contains("changed_keys=[]"), "the old edit has replaced the newer value");
        other_member.set_config_value(POLICY_KEY, fee_msat + 2);
        assert!(reload_config(other_member).contains(&format!("changed_keys=[{POLICY_KEY:?}]")));
    };
    assert_newer_value_stays(primary, standby, 2000);
    assert_newer_value_stays(standby, primary, 3000);
}

#[test]
fn edit_of_an_absent_standby_does_not_undo_a_revert_at_the_primary() {
    let mut chain = PairedChain::start_with_long_timeout();
    chain.standby.stop_process();
    chain.standby.set_config_value(OBSERVE_KEY, true);
    for value in [true, false] {
        chain.primary.set_config_value(OBSERVE_KEY, value);
        assert!(reload_config(&mut chain.primary).contains("configuration reloaded"));
    }
    chain.start_standby();
    assert!(reload_config(&mut chain.standby).contains("configuration reloaded"));
    assert_eq!(chain.primary.get("/v1/admission")["is_observe_only"], false);
}

#[test]
fn revert_at_the_standby_is_reported_only_once_the_primary_has_applied_it() {
    let mut chain = PairedChain::start_with_long_timeout();
    chain.primary.pause_process();
    // Each reload logs at once that this key needs a restart.
    chain.standby.set_config_value("worker_threads", 1);
    for (value, marker) in [(true, "only at a restart"), (false, "reload")] {
        chain.standby.set_config_value(OBSERVE_KEY, value);
        let log = send_hangup(&mut chain.standby, &[marker]);
        assert!(!log.contains("configuration reloaded"), "{log}");
    }
    chain.primary.resume_process();
    let process = chain.standby.process.as_ref().unwrap();
    wait_until("the reloads are reported", || process.read_log().contains("configuration reloaded"));
    assert_eq!(chain.primary.get("/v1/admission")["is_observe_only"], false);
}

/// Stops the standby, and changes its addresses and `OBSERVE_KEY`.
fn edit_standby_with_its_address(chain: &mut PairedChain) {
    chain.standby.stop_process();
    let (peer_address, api_address) = (chain.standby.config.listen_address, chain.standby.config.api.listen_address);
    chain.standby.set_config_value("listen_address", api_address.to_string());
    chain.standby.set_config_value("api.listen_address", peer_address.to_string());
    chain.standby = Node::load(chain.standby.directory.clone());
    chain.standby.set_config_value(OBSERVE_KEY, true);
}

#[test]
fn edit_with_a_new_address_survives_a_restart_and_a_takeover_before_the_first_session() {
    let mut chain = PairedChain::start_with_long_timeout();
    kill_ledger(&mut chain.testbed);
    chain.primary.kill_process();
    edit_standby_with_its_address(&mut chain);
    for _ in 0..2 {
        chain.standby.spawn_process(&["node"]);
        chain.standby.wait_for_role("standby", "disconnected");
    }
    start_ledger(&mut chain.testbed);
    chain.standby.wait_for_role("primary", "disconnected");
    assert_eq!(chain.standby.get("/v1/admission")["is_observe_only"], true);
}

#[test]
fn edit_applies_together_with_a_new_address_of_the_standby() {
    let mut chain = PairedChain::start_with_long_timeout();
    edit_standby_with_its_address(&mut chain);
    chain.start_standby();
    wait_until("the edit applies", || chain.primary.get("/v1/admission")["is_observe_only"] == true);
}

#[test]
fn copy_of_the_stored_settings_of_the_primary_creates_no_edits() {
    let mut chain = PairedChain::start_with_values(&[(OBSERVE_KEY, true.into())], &[]);
    assert!(reload_config(&mut chain.primary).contains("configuration reloaded"));
    chain.standby.stop_process();
    let [source, target] =
        [&chain.primary, &chain.standby].map(|member| member.config.data_directory.join("inherited-settings.toml"));
    fs::copy(source, target).unwrap();
    chain.start_standby();
    assert!(reload_config(&mut chain.standby).contains("configuration reloaded"));
    assert_eq!(chain.primary.get("/v1/admission")["is_observe_only"], true);
}

#[test]
fn restore_keeps_the_values_from_the_file_of_the_other_member() {
    let mut chain = PairedChain::start_with_long_timeout();
    chain.standby.set_config_value(OBSERVE_KEY, true);
    assert!(reload_config(&mut chain.standby).contains("configuration reloaded"));
    chain.standby.stop_process();
    chain.primary.remove_standby();
    chain.primary.create_backup();
    chain.primary.set_config_value("alias", "edited");
    chain.primary.restore_backup();
    chain.primary.restart();
    assert_eq!(chain.primary.get("/v1/admission")["is_observe_only"], true);
    assert_eq!(chain.primary.get("/v1/getinfo")["alias"], "edited");
}

#[test]
fn restore_with_the_file_of_the_other_member_creates_no_edits() {
    assert_restore_creates_no_edits(0);
}

#[test]
fn restore_with_the_file_of_the_other_member_at_a_third_address_creates_no_edits() {
    assert_restore_creates_no_edits(2);
}

/// Restores the primary's backup with the standby's file, whose `listen_address` rises by `port_offset`.
fn assert_restore_creates_no_edits(port_offset: u16) {
    let mut chain = PairedChain::start_with_values(&[(OBSERVE_KEY, true.into())], &[]);
    assert!(reload_config(&mut chain.primary).contains("configuration reloaded"));
    chain.primary.run_command(&["backup", chain.standby.directory.join("node.backup").to_str().unwrap()]);
    chain.standby.restore_backup();
    let mut address = chain.standby.config.listen_address;
    address.set_port(address.port() + port_offset);
    chain.standby.set_config_value("listen_address", address.to_string());
    chain.primary.kill_process();
    chain.standby.run_command(&["standby", "promote", "--accept-data-loss"]);
    chain.standby.set_config_value("alias", "edited");
    chain.standby.restart();
    assert_eq!(chain.standby.get("/v1/getinfo")["alias"], "edited");
    assert_eq!(chain.standby.get("/v1/admission")["is_observe_only"], true);
}

#[test]
fn restore_accepts_a_default_limit_that_the_other_member_has_raised() {
    let mut chain = PairedChain::start_with_long_timeout();
    chain.standby.set_config_value("history.max_age_days", 4000);
    reload_config(&mut chain.standby);
    chain.primary.create_backup();
    chain.standby.stop_process();
    chain.primary.restore_backup();
    let path = chain.primary.config.data_directory.join("inherited-settings.toml");
    let file: toml::Table = std::fs::read_to_string(path).unwrap().parse().unwrap();
    assert_eq!(file["inherited"]["history"]["max_age_days"].as_integer(), Some(4000));
}
