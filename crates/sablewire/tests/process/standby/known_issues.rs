//! Each test shows an open bug, and is expected to fail.

use std::fs;

use super::support::PairedChain;
use crate::reload::reload_config;

#[test]
#[should_panic(expected = "the old edit has replaced the newer value")]
fn edit_in_a_file_that_was_invalid_does_not_undo_a_newer_value() {
    const KEY: &str = "switch.default_policy.base_fee_msat";
    let PairedChain { primary, standby, .. } = &mut PairedChain::start_with_long_timeout();
    standby.set_config_value(KEY, 2000);
    let path = standby.directory.join("node.toml");
    let valid_text = fs::read_to_string(&path).unwrap();
    fs::write(&path, format!("{valid_text}[")).unwrap();
    for fee_msat in [2000, 2001] {
        primary.set_config_value(KEY, fee_msat);
        assert!(reload_config(primary).contains("configuration reloaded"));
    }
    fs::write(path, valid_text).unwrap();
    assert!(reload_config(standby).contains("changed_keys=[]"), "the old edit has replaced the newer value");
}
