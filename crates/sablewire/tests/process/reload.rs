//! SIGHUP, and certificates from an authority.

use std::{fs, path::Path};

use rustix::process::{Pid, Signal, kill_process};
use sablewire_node::{
    Scope,
    config::{LogLevel, TlsConfig},
};

use crate::network::*;

/// Returns what the node logs until it has handled the signal.
pub fn reload_config(node: &mut Node) -> String {
    send_hangup(node, &["configuration reloaded", "cannot reload"])
}

/// Returns what the node logs from a SIGHUP until one of `markers`.
pub fn send_hangup(node: &mut Node, markers: &[&str]) -> String {
    let process = node.process.as_mut().unwrap();
    let log_length = process.read_log().len();
    kill_process(Pid::from_child(&process.child), Signal::HUP).unwrap();
    wait_until("the node reloads", || {
        assert_eq!(process.child.try_wait().unwrap(), None);
        markers.iter().any(|marker| process.read_log()[log_length..].contains(marker))
    });
    process.read_log().split_off(log_length)
}

fn install_certificate(node: &mut Node, name: &str) {
    let fixtures = Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/tls"));
    let [certificate_file, key_file] = ["crt", "key"].map(|extension| {
        let path = node.directory.join("tls").with_extension(extension);
        fs::copy(fixtures.join(name).with_extension(extension), &path).unwrap();
        path
    });
    node.edit_config(|config| config.api.tls = Some(TlsConfig { certificate_file, key_file }));
}

#[tokio::test]
async fn sighup_applies_a_valid_file_and_names_the_keys_that_need_a_restart() {
    let mut network = Network::start();
    let bob = &mut network.bob;
    let old_token = bob.read_token(Scope::Admin);
    fs::write(bob.directory.join("node.toml"), "alias = 5").unwrap();
    assert!(reload_config(bob).contains("cannot reload the configuration"));
    let mut events = bob.create_client().stream_events(None).await.unwrap();
    events.read_event().await.unwrap();

    bob.edit_config(|config| {
        (config.api.token_generation, config.log.level) = (1, LogLevel::Debug);
        config.api.listen_address.set_port(9752);
    });
    assert!(reload_config(bob).contains(r#"only at a restart keys=["api.listen_address"]"#));
    bob.edit_config(|config| config.api.listen_address.set_port(9751));
    assert_eq!(bob.send_request(&old_token, "GET", "/v1/getinfo", "").0, 401);
    assert!(tokio::time::timeout(TIMEOUT, events.read_event()).await.unwrap().is_err());
    wait_until("the node logs at the new level", || bob.process.as_ref().unwrap().read_log().contains("DEBUG"));
    get_payment_cost(&network.pay(1000));
}

#[test]
fn sighup_changes_the_admission_settings_under_a_pending_payment() {
    let mut network = Network::start();
    let payment_hash = network.start_held_payment(1000);
    network.bob.edit_config(|config| {
        config.switch.admission.policy = sablewire_admission::PolicyKind::None;
        config.switch.admission.observe_only = true;
    });
    assert!(!reload_config(&mut network.bob).contains("restart"));
    let admission = network.bob.get("/v1/admission");
    assert!(admission["policy"] == "none" && admission["is_observe_only"] == true, "{admission}");
    network.settle_held_payment(&payment_hash);
    network.bob.restart();
    network.wait_for_channels();
    get_payment_cost(&network.pay(1000));
}

#[test]
fn local_commands_accept_a_certificate_for_another_name_through_its_renewal() {
    let mut network = Network::start();
    let bob = &mut network.bob;
    install_certificate(bob, "issued");
    bob.restart();
    install_certificate(bob, "test");
    bob.run_command(&["getinfo"]);

    let served_path = bob.directory.join("data/served.crt");
    let old_certificate = fs::read(&served_path).unwrap();
    reload_config(bob);
    bob.run_command(&["drain"]);
    fs::write(served_path, old_certificate).unwrap();
    assert_command_fails(&bob.directory, &["getinfo"], 3, "certificate");
}

#[test]
fn sighup_lowers_no_limit_that_deletes_results_or_closes_channels() {
    let (testbed, mut nodes) = crate::testbed::Testbed::create(["node"]);
    let keys = ["switch.max_paid_results_mib", "switch.max_stall_ticks", "switch.max_unpaid_results_mib"];
    keys.iter().for_each(|key| nodes[0].set_config_value(key, 1024));
    testbed.start_nodes(&mut nodes);
    for (value, expected_text) in [(1, "only at a restart keys"), (2048, "reloaded changed_keys")] {
        keys.iter().for_each(|key| nodes[0].set_config_value(key, value));
        let log = reload_config(&mut nodes[0]);
        assert!(log.contains(&format!("{expected_text}={keys:?}")), "{log}");
    }
}

#[test]
fn pem_files_may_start_with_a_byte_order_mark() {
    let (_testbed, [mut node]) = crate::testbed::Testbed::create_chain(["node"]);
    install_certificate(&mut node, "test");
    for path in ["tls.crt", "tls.key"].map(|name| node.directory.join(name)) {
        fs::write(&path, format!("\u{feff}{}", fs::read_to_string(&path).unwrap())).unwrap();
    }
    assert!(reload_config(&mut node).contains("configuration reloaded"));
    assert_eq!(node.run_json_command(&["getinfo"])["alias"], "node");
    assert!(sablewire_client::Client::with_tls("", "", &node.directory.join("tls.crt")).is_ok());
}
