//! Which node a command calls, and its exit status.

use serde_json::Value;

use crate::{network::*, testbed::*};

#[test]
fn option_overrides_the_node_of_the_environment_and_a_conflict_is_refused() {
    let (testbed, mut nodes) = Testbed::create(["alice", "bob"]);
    testbed.start_nodes(&mut nodes);
    let [alice, bob] = &nodes;
    let address = alice.config.api.listen_address.to_string();
    for (options, config_variable, expected_alias) in [
        (&[][..], "", Some("alice")),
        (&["--config", "node.toml"], "", Some("bob")),
        (&["--api-address", &address], "node.toml", Some("alice")),
        (&[], "../alice/node.toml", Some("alice")),
        (&[], "node.toml", None),
        (&["--config", "node.toml", "--api-address", &address, "--token-file", "../alice/data/admin.token"], "", None),
    ] {
        let mut command = create_command(&bob.directory, &[&["getinfo", "--json"], options].concat());
        command.env("SABLEWIRE_API_ADDRESS", &address).env("SABLEWIRE_TOKEN_FILE", "../alice/data/admin.token");
        command.envs((!config_variable.is_empty()).then_some(("SABLEWIRE_CONFIG", config_variable)));
        let output = command.output().unwrap();
        let info: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
        let expected = (expected_alias, Some(if expected_alias.is_some() { 0 } else { 2 }));
        assert_eq!(
            (info["alias"].as_str(), output.status.code()),
            expected,
            "{options:?} {config_variable}: {output:?}"
        );
    }
}

#[test]
fn closed_stdout_does_not_change_the_exit_status() {
    let (testbed, mut nodes) = Testbed::create(["alice", "bob"]);
    testbed.start_nodes(&mut nodes);
    let invoice = nodes[1].create_invoice();
    for (arguments, expected_status) in
        [(&["pay", &invoice.text][..], 3), (&["getinfo"], 0), (&["events"], 0), (&["export"], 0)]
    {
        let (reader, writer) = std::io::pipe().unwrap();
        drop(reader);
        let output = create_command(&nodes[0].directory, arguments).stdout(writer).output().unwrap();
        assert_eq!(output.status.code(), Some(expected_status), "{arguments:?}: {output:?}");
    }
}

#[test]
fn second_process_on_one_data_directory_exits_with_status_2() {
    let (_testbed, [node]) = Testbed::create_chain(["node"]);
    for arguments in [&["node"][..], &["node", "--standby"]] {
        assert_command_fails(&node.directory, arguments, 2, "is locked by another process");
    }
    assert_eq!(node.get("/v1/getinfo")["is_synced"], true);
}

#[test]
fn tables_do_not_show_an_alias_that_is_a_node_id_as_the_peer() {
    let (testbed, mut nodes) = Testbed::create(["alice", "bob"]);
    let alias = "11".repeat(32);
    nodes[1].set_config_value("alias", &*alias);
    testbed.start_chain(&mut nodes);
    wait_until("alice knows the alias", || nodes[0].get("/v1/channels")[0]["peer_alias"] == alias);
    let table = nodes[0].run_command(&["listchannels"]);
    assert!(table.contains(&nodes[1].node_id.to_string()) && !table.contains(&alias), "{table}");
}
