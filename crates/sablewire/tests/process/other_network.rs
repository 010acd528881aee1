//! A data directory with the configuration of another network.

use std::path::Path;

use crate::{network::*, testbed::*};

#[track_caller]
fn assert_start_is_refused(node: &Node) {
    let mut command = create_command(&node.directory, &["node"]);
    // Another test may run the same fixture.
    command.env(WITNESS_DIRECTORY_VARIABLE, node.directory.join("witness"));
    let mut process = Process::spawn(command, node.directory.join("refused.log"));
    wait_until("the node exits", || {
        assert!(!process.read_log().contains("node started"));
        process.child.try_wait().unwrap().is_some()
    });
    assert!(process.read_log().contains("ledger.network_id"));
}

#[test]
fn directory_is_bound_to_the_first_network_that_answers() {
    let (_testbed, [mut node]) = Testbed::create(["alice"]);
    let [network_id, other_id] = [node.config.ledger.network_id, node.node_id].map(|id| id.to_string());
    node.set_config_value("ledger.network_id", &*other_id);
    node.restart();
    node.set_config_value("ledger.network_id", &*network_id);
    node.restart();
    node.wait_until_synced();
    let invoice = node.create_invoice();

    node.kill_process();
    node.set_config_value("ledger.network_id", other_id);
    assert_start_is_refused(&node);
    node.set_config_value("ledger.network_id", network_id);
    node.restart();
    node.wait_until_synced();
    assert_status(&node.get_invoice(&invoice), "open");
}

#[test]
fn released_formats_are_refused_on_another_network() {
    for format_version in 1..=3 {
        let directory = tempfile::tempdir().unwrap();
        let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/fixtures/format-{format_version}/bob"));
        copy_directory(&fixture, directory.path());
        let mut node = Node::load(directory.path().to_owned());
        node.set_config_value("ledger.network_id", node.node_id.to_string());
        assert_start_is_refused(&node);
    }
}
