//! Half-written files, doubtful settings, the wrong user, stray signals, a lost witness and a wrong clock.

use std::{
    fs,
    os::unix::{fs::MetadataExt, process::CommandExt},
    process::Command,
};

use rustix::process::{Pid, Signal, geteuid, kill_process};
use sablewire_api::{ForwardEvent, ForwardStatus};
use sablewire_node::{Scope, history};
use sablewire_proto::{Msat, Scid, Timestamp};

use crate::{network::*, testbed::*};

/// Returns what the process logs from a SIGHUP until `marker`.
#[track_caller]
fn send_hangup(process: &mut Process, marker: &str) -> String {
    let log_length = process.read_log().len();
    kill_process(Pid::from_child(&process.child), Signal::HUP).unwrap();
    wait_until("the process handles SIGHUP", || {
        assert_eq!(process.child.try_wait().unwrap(), None);
        process.read_log()[log_length..].contains(marker)
    });
    process.read_log().split_off(log_length)
}

fn reload_value(node: &mut Node, key: &str, value: impl Into<toml::Value>) -> String {
    node.set_config_value(key, value);
    send_hangup(node.process.as_mut().unwrap(), "reload")
}

fn read_log(node: &Node) -> String {
    node.process.as_ref().unwrap().read_log()
}

#[test]
fn revoked_token_stays_revoked_through_a_reload_a_restart_and_a_restore() {
    let (_testbed, [mut node]) = Testbed::create_chain(["node"]);
    let old_token = node.read_token(Scope::Admin);
    reload_value(&mut node, "api.token_generation", 1);
    let tokens = [old_token, node.read_token(Scope::Admin)];
    let get_statuses =
        |node: &Node| tokens.each_ref().map(|token| node.send_request(token, "GET", "/v1/getinfo", "").0);

    let log = reload_value(&mut node, "api.token_generation", 0);
    assert_eq!(get_statuses(&node), [401, 200]);
    assert!(log.contains("api.token_generation 0 is revoked, and must be at least 1"), "{log}");
    node.restart();
    assert_eq!(get_statuses(&node), [401, 200]);
    node.create_backup();
    node.restore_backup();
    node.restart();
    assert_eq!(get_statuses(&node), [401, 200]);
}

#[test]
fn reload_of_a_lower_history_limit_deletes_nothing() {
    let (_testbed, [mut node]) = Testbed::create_chain(["node"]);
    // The node has no channel, so it writes no history of its own.
    let directory = history::get_history_directory(&node.config.data_directory);
    let mut writer = history::HistoryWriter::open(&directory, node.config.history).unwrap();
    for index in 0..40_000 {
        writer.append(ForwardEvent {
            index,
            ..ForwardEvent::new(ForwardStatus::Settled, Scid(1), Msat(1), Timestamp(1))
        });
        writer.flush_if_full().unwrap();
    }
    let expected_segments = history::list_segments(&directory).unwrap();
    node.set_config_value("history.max_size_mib", 1);
    let log = send_hangup(node.process.as_mut().unwrap(), "reloaded");
    assert_eq!(history::list_segments(&directory).unwrap(), expected_segments);
    assert!(log.contains(r#"only at a restart keys=["history.max_size_mib"]"#), "{log}");
}

#[test]
fn reload_refuses_more_allowed_peers_than_the_ledger_accepts() {
    let (_testbed, [mut node]) = Testbed::create_chain(["node"]);
    for (peer_count, expected) in [(1025, "allowed_peers has 1025 entries"), (1024, "configuration reloaded")] {
        let peers = Vec::from_iter((0..peer_count).map(|index| format!("{index:064x}")));
        let log = reload_value(&mut node, "switch.channel_rules.allowed_peers", peers);
        assert!(log.contains(expected) && log.contains("cannot reload") == (peer_count > 1024), "{log}");
    }
}

#[test]
fn upfront_fee_that_default_senders_refuse_gets_a_warning() {
    let (_testbed, [mut node, _peer]) = Testbed::create_chain(["node", "peer"]);
    for (fee_ppm, expects_warning) in [(100_000, false), (200_000, true)] {
        let arguments = ["updatechanpolicy", "--upfront-fee-ppm", &fee_ppm.to_string()];
        let output = create_command(&node.directory, &arguments).output().unwrap();
        assert!(output.status.success());
        let log = reload_value(&mut node, "switch.default_policy.upfront_fee_ppm", fee_ppm);
        for message in [String::from_utf8(output.stderr).unwrap(), log] {
            assert_eq!(message.contains("switch.max_upfront_fee_ppm"), expects_warning, "{message}");
        }
    }
}

#[test]
fn ledger_survives_sighup() {
    let mut network = Network::start();
    send_hangup(&mut network.ledger, "ignoring SIGHUP");
    run_command(network.directory.path(), &["ledger", "status"]);
}

/// Only a run as root can give the ledger to another user.
#[test]
fn ledger_user_starts_a_directory_that_root_has_trusted() {
    let directory = Network::start().kill_processes();
    let path = directory.path();
    // The other user may be unable to reach the build directory.
    let program = create_command(path, &[]).get_program().to_owned();
    assert!(Command::new("cp").arg(program).arg(path.join("sablewire")).status().unwrap().success());
    if geteuid().is_root() {
        assert!(Command::new("chown").args(["-R", "65534:65533"]).arg(path).status().unwrap().success());
    }
    let data_directory = sablewire_ledger::LedgerConfig::load(&path.join("ledger.toml")).unwrap().data_directory;
    fs::rename(&data_directory, path.join("original")).unwrap();
    assert!(Command::new("cp").arg("-a").args([path.join("original"), data_directory]).status().unwrap().success());
    let variables = [(WITNESS_DIRECTORY_VARIABLE, path.join("witness"))];
    assert!(create_command(path, &["ledger", "trust-disk"]).envs(variables.clone()).status().unwrap().success());

    let (owner, mut command) = (path.metadata().unwrap(), Command::new(path.join("sablewire")));
    command.arg("ledger").current_dir(path).envs(variables).uid(owner.uid()).gid(owner.gid());
    let mut ledger = Process::spawn(command, path.join("restart.log"));
    wait_until("the ledger serves", || {
        assert_eq!(ledger.child.try_wait().unwrap(), None);
        ledger.read_log().contains("serving as the leader")
    });
    assert!(!ledger.read_log().contains("is unavailable"));
}

#[test]
fn getinfo_and_the_log_name_a_lost_witness() {
    let (_testbed, [mut node]) = Testbed::create(["node"]);
    let witness_directory = node.directory.join("witness");
    let assert_warning = |node: &Node, expected: &str| {
        wait_until(&format!("the log has {expected:?}"), || read_log(node).contains(expected));
        let info = node.get("/v1/getinfo");
        assert!(info["witness_warning"].as_str().is_some_and(|warning| warning.contains(expected)), "{info}");
    };
    for _ in 0..2 {
        node.restart_with_environment(&[(WITNESS_DIRECTORY_VARIABLE, &witness_directory)]);
        node.create_invoice();
        assert!(node.get("/v1/getinfo").get("witness_warning").unwrap().is_null());
    }
    fs::remove_dir_all(&witness_directory).unwrap();
    assert_warning(&node, "has been written again");

    node.kill_process();
    fs::remove_dir_all(&witness_directory).unwrap();
    node.restart_with_environment(&[(WITNESS_DIRECTORY_VARIABLE, &witness_directory)]);
    assert_warning(&node, "was missing at the start");
    node.restart_with_environment(&[(WITNESS_DIRECTORY_VARIABLE, &node.directory.join("node.toml"))]);
    assert_warning(&node, "is unavailable");
}
