//! Which node a command calls, and its exit status.

use std::{fs, thread};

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

#[test]
fn commands_name_a_damaged_file_that_may_hold_their_item() {
    let (testbed, mut nodes) = Testbed::create(["alice", "bob"]);
    nodes.iter_mut().for_each(|node| node.set_config_value("switch.result_batch_size", 1));
    testbed.start_chain(&mut nodes);
    let invoice = nodes[1].create_invoice();
    assert_command_fails(&nodes[0].directory, &["paymentstatus", &invoice.payment_hash], 2, "no payment has");
    assert_status(&nodes[0].pay_invoice(&invoice), "settled");
    nodes[1].wait_for_invoice_status(&invoice, "settled");
    for (node, command) in [(&nodes[0], "paymentstatus"), (&nodes[1], "settleinvoice"), (&nodes[1], "cancelinvoice")] {
        wait_until("the command names the file", || {
            for entry in fs::read_dir(node.config.data_directory.join("results")).into_iter().flatten().flatten() {
                _ = fs::File::options().write(true).truncate(true).open(entry.path());
            }
            let output = create_command(&node.directory, &[command, &invoice.payment_hash]).output().unwrap();
            output.status.code() == Some(3) && String::from_utf8_lossy(&output.stderr).contains("-paid.")
        });
    }
}

#[test]
fn drain_fails_if_the_node_has_stopped_draining() {
    let network = Network::start();
    let (bob, payment_hash) = (&network.bob, network.start_held_payment(1000));
    thread::scope(|scope| {
        scope.spawn(|| assert_command_fails(&bob.directory, &["drain"], 3, "no longer draining"));
        wait_until("bob is draining", || bob.get("/v1/getinfo")["is_draining"] == true);
        bob.run_command(&["drain", "--resume"]);
        network.settle_held_payment(&payment_hash);
    });
}

#[test]
fn stop_fails_if_the_node_cannot_record_a_clean_stop() {
    let (_testbed, [mut node]) = Testbed::create_chain(["node"]);
    // The stop replaces this file by a rename.
    let path = node.config.data_directory.join("wal.origin");
    fs::remove_file(&path).and_then(|()| fs::create_dir(&path)).unwrap();
    let output = create_command(&node.directory, &["stop"]).output().unwrap();
    let node_status = node.process.as_mut().unwrap().child.wait().unwrap();
    assert_eq!([output.status.code(), node_status.code()], [Some(3); 2], "{output:?}");
}
