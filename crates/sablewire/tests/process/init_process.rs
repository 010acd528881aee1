//! Commands that run as PID 1, as in a container.

use std::{fs, process::Command};

use rustix::process::{Pid, Signal, kill_process};

use crate::{network::*, testbed::*};

/// Returns the `unshare` process, whose only child is the node.
fn spawn_as_init(node: &Node) -> Process {
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--pid", "--kill-child"]);
    command.arg(create_command(&node.directory, &[]).get_program()).arg("node");
    command.current_dir(&node.directory).env(WITNESS_DIRECTORY_VARIABLE, node.directory.join("witness"));
    Process::spawn(command, node.directory.join("node.log"))
}

/// Returns the exit status.
fn terminate_child(mut process: Process) -> Option<i32> {
    let children = fs::read_to_string(format!("/proc/{0}/task/{0}/children", process.child.id())).unwrap();
    kill_process(Pid::from_raw(children.trim().parse().unwrap()).unwrap(), Signal::TERM).unwrap();
    wait_until("the node exits", || process.child.try_wait().unwrap().is_some());
    process.child.wait().unwrap().code()
}

#[test]
fn sigterm_stops_a_running_node() {
    let (_testbed, [node]) = Testbed::create(["node"]);
    let process = spawn_as_init(&node);
    wait_until("the node starts", || process.read_log().contains("node started"));
    assert_eq!(terminate_child(process), Some(0));
}

#[test]
fn sigterm_ends_a_node_that_still_reads_its_configuration() {
    let (_testbed, [node]) = Testbed::create(["node"]);
    let path = node.directory.join("node.toml");
    fs::remove_file(&path).unwrap();
    rustix::fs::mkfifoat(rustix::fs::CWD, &path, rustix::fs::Mode::RWXU).unwrap();
    let (process, mut writer) = (spawn_as_init(&node), None);
    wait_until("the node opens its configuration", || {
        let flags = rustix::fs::OFlags::WRONLY | rustix::fs::OFlags::NONBLOCK;
        writer = rustix::fs::open(&path, flags, rustix::fs::Mode::empty()).ok();
        writer.is_some()
    });
    assert_eq!(terminate_child(process), Some(143));
}
