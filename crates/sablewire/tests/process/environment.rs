//! What the operating system imposes on a node: resource limits, a broken stderr, file systems and users.

use std::{
    fs::{self, File},
    io::{self, Write},
    net::{TcpListener, TcpStream},
    os::unix::fs::{MetadataExt, PermissionsExt, chown, symlink},
    path::Path,
    process::{Command, Stdio},
};

use rustix::{
    fs::OFlags,
    process::{Pid, Resource, Rlimit, Signal, geteuid, kill_process, prlimit},
};
use sablewire_node::{
    config::SyncMode,
    limits::{MAX_QUEUED_LOG_BYTES, MIN_DESCRIPTOR_COUNT},
};
use serde_json::json;

use crate::{network::*, testbed::Testbed};

/// Restarts the node from a shell that first runs `setup`.
fn restart_in_shell(node: &mut Node, setup: &str, stdin: Stdio) {
    node.process = None;
    let mut command = Command::new("sh");
    command.current_dir(&node.directory).stdin(stdin).args(["-c", &format!(r#"{setup}; exec "$0" node"#)]);
    command.arg(create_command(&node.directory, &[]).get_program());
    let process = node.process.insert(Process::spawn(command, node.directory.join("node.log")));
    wait_until("the API answers", || {
        assert_eq!(process.child.try_wait().unwrap(), None);
        create_command(&node.directory, &["getinfo"]).output().unwrap().status.success()
    });
}

fn get_process_id(node: &Node) -> Pid {
    Pid::from_child(&node.process.as_ref().unwrap().child)
}

#[test]
fn node_and_commands_continue_with_an_unwritable_stderr() {
    let mut network = Network::start();
    let open_streams: [fn() -> Stdio; 2] =
        [|| File::options().write(true).open("/dev/full").unwrap().into(), || io::pipe().unwrap().1.into()];
    for open_stream in open_streams {
        restart_in_shell(&mut network.bob, "exec 2>&0", open_stream());
        network.wait_for_channels();
        get_payment_cost(&network.pay(1000));
        get_payment_cost(&network.pay(1000));
        for (arguments, expected_status) in [(["listinvoices", "--limit=1"], 0), (["pay", "invalid"], 2)] {
            let output = create_command(&network.carol.directory, &arguments).stderr(open_stream()).output().unwrap();
            assert_eq!(output.status.code(), Some(expected_status), "{arguments:?}");
        }
    }
}

/// Returns a pipe in which every write blocks until its reader reads.
fn create_full_pipe() -> (io::PipeReader, io::PipeWriter) {
    let (reader, mut writer) = io::pipe().unwrap();
    rustix::io::ioctl_fionbio(&writer, true).unwrap();
    while writer.write(b"\n").is_ok() {}
    rustix::io::ioctl_fionbio(&writer, false).unwrap();
    (reader, writer)
}

fn spawn_with_output(directory: &Path, arguments: &[&str], output: &io::PipeWriter) -> Process {
    let mut command = Command::new("sh");
    command.current_dir(directory).stdin(output.try_clone().unwrap()).args(["-c", r#"exec "$0" "$@" >&0 2>&0"#]);
    command.arg(create_command(directory, &[]).get_program()).args(arguments);
    Process::spawn(command, directory.join("shell.log"))
}

#[track_caller]
fn wait_for_exit(process: &mut Process) -> Option<i32> {
    wait_until("the process exits", || process.child.try_wait().unwrap().is_some());
    process.child.wait().unwrap().code()
}

#[test]
fn daemons_work_and_stop_while_their_stderr_is_a_full_pipe() {
    let mut network = Network::start();
    let (path, (_reader, writer)) = (network.directory.path().to_owned(), create_full_pipe());
    network.bob.stop_process();
    network.bob.set_config_value("host_directory", path.join("host").to_str().unwrap());
    kill_process(Pid::from_child(&network.ledger.child), Signal::TERM).unwrap();
    wait_for_exit(&mut network.ledger);
    network.ledger = spawn_with_output(&path, &["ledger"], &writer);
    let _host = spawn_with_output(&path, &["host", "host", "--threads=1"], &writer);
    network.bob.process = Some(spawn_with_output(&network.bob.directory, &["node"], &writer));
    wait_until("bob's API listens", || TcpStream::connect(network.bob.config.api.listen_address).is_ok());
    network.wait_for_channels();
    get_payment_cost(&network.pay(1000));

    let mut second_copy = spawn_with_output(&network.bob.directory, &["node"], &writer);
    assert_eq!(wait_for_exit(&mut second_copy), Some(2));
    for process in [network.bob.process.as_mut().unwrap(), &mut network.ledger] {
        kill_process(Pid::from_child(&process.child), Signal::TERM).unwrap();
        assert_eq!(wait_for_exit(process), Some(0));
    }
}

#[test]
fn log_counts_the_lines_that_it_has_dropped() {
    let (_testbed, [mut node]) = Testbed::create(["node"]);
    node.set_config_value("log.level", "debug");
    let (reader, writer) = create_full_pipe();
    node.process = Some(spawn_with_output(&node.directory, &["node"], &writer));
    wait_until("the API listens", || TcpStream::connect(node.config.api.listen_address).is_ok());
    // Each invalid request is logged with more than 100 bytes.
    for _ in 0..MAX_QUEUED_LOG_BYTES / 100 {
        let mut stream = TcpStream::connect(node.config.api.listen_address).unwrap();
        stream.write_all(b"\0\r\n").unwrap();
        io::read_to_string(stream).unwrap();
    }
    drop(writer);
    let log = std::thread::spawn(|| io::read_to_string(reader).unwrap());
    node.stop_process();
    let log = log.join().unwrap();
    assert!(log.contains("node started") && log.contains("in time dropped_count="), "{}", &log[log.len() - 1000..]);
}

#[test]
fn dials_to_silent_peers_leave_descriptors_for_the_api() {
    const PEER_COUNT: usize = 70;
    let aliases: [String; PEER_COUNT + 1] = std::array::from_fn(|index| format!("node{index}"));
    let (testbed, mut nodes) = Testbed::create(aliases.each_ref().map(String::as_str));
    // The kernel completes each connection to this address, and nothing answers its handshake.
    let silent_listener = TcpListener::bind("127.0.0.1:0").unwrap();
    for node in &mut nodes[1..] {
        node.set_config_value("announced_address", silent_listener.local_addr().unwrap().to_string());
    }
    testbed.start_nodes(&mut nodes);
    let [hub, peers @ ..] = &mut nodes;
    peers.iter_mut().for_each(Node::kill_process);
    std::thread::scope(|scope| {
        for peer in &*peers {
            let request = json!({"peer": peer.node_id, "capacity_msat": 1_000_000});
            scope.spawn(|| hub.post("/v1/channels", request));
        }
    });
    restart_in_shell(hub, &format!("ulimit -n {MIN_DESCRIPTOR_COUNT}"), Stdio::null());
    hub.wait_until_synced();
    let _connections: Vec<_> = (0..8).map(|_| TcpStream::connect(hub.config.api.listen_address).unwrap()).collect();
    assert_eq!(hub.get("/v1/getinfo")["channel_count"], PEER_COUNT);
    let log = hub.process.as_ref().unwrap().read_log();
    assert!(!log.contains("Too many open files"), "{log}");
}

#[test]
fn idle_connections_leave_descriptors_for_storage_and_peers() {
    sablewire_node::files::raise_descriptor_limit().unwrap();
    let mut network = Network::start();
    restart_in_shell(&mut network.bob, "ulimit -n 1024", Stdio::null());
    network.wait_for_channels();
    let addresses = [network.bob.config.listen_address, network.bob.config.api.listen_address];
    let _connections: Vec<_> =
        (0..510).flat_map(|_| addresses.map(|address| TcpStream::connect(address).unwrap())).collect();
    // These forwards fill a frame, for which bob creates his first history file.
    for _ in 0..70 {
        get_payment_cost(&network.pay(1000));
    }
    network.alice.restart();
    network.wait_for_channels();
    network.wait_until_drained();
    assert_eq!(network.bob.get("/v1/fees")["total"]["settled_count"], 70);

    let entries = fs::read_dir(format!("/proc/{}/fd", get_process_id(&network.bob))).unwrap();
    let descriptors = entries.map(|entry| entry.unwrap().file_name().to_str().unwrap().parse::<u16>().unwrap());
    assert!(descriptors.filter(|descriptor| *descriptor < sablewire_transport::RESERVED_DESCRIPTOR_COUNT).count() < 32);
}

#[test]
fn file_size_limit_is_named_in_each_sync_mode() {
    let mut network = Network::start();
    for (node, sync_mode) in [(&mut network.alice, SyncMode::Direct), (&mut network.carol, SyncMode::Buffered)] {
        node.edit_config(|config| config.wal_sync_mode = sync_mode);
        // The next write starts beyond the first limit, and crosses the second.
        for limit in [Some(4096), Some(200_001)] {
            fs::remove_file(node.directory.join("node.log")).unwrap();
            node.restart();
            node.post("/v1/invoices/batch", json!({"requests": vec![json!({"amount_msat": 1}); 50]}));
            prlimit(Some(get_process_id(node)), Resource::Fsize, Rlimit { current: limit, maximum: limit }).unwrap();
            let batch = json!({"requests": vec![json!({"amount_msat": 1, "description": "x".repeat(400)}); 500]});
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
            assert!(
                runtime
                    .block_on(node.create_client().create_invoices(&serde_json::from_value(batch).unwrap()))
                    .is_err()
            );
            let process = node.process.as_mut().unwrap();
            assert_eq!(process.child.wait().unwrap().code(), Some(3));
            assert!(process.read_log().contains(&format!("(`ulimit -f`) of {} bytes", limit.unwrap())));
        }
    }
}

#[test]
fn buffered_sync_mode_turns_direct_io_off() {
    let network = Network::start_with(|node| node.edit_config(|config| config.wal_sync_mode = SyncMode::Buffered));
    get_payment_cost(&network.pay(1000));
    let process_directory = Path::new("/proc").join(get_process_id(&network.bob).to_string());
    let mut entries = fs::read_dir(process_directory.join("fd")).unwrap().flatten();
    let entry = entries.find(|entry| entry.path().read_link().is_ok_and(|path| path.ends_with("wal.0"))).unwrap();
    let info = fs::read_to_string(process_directory.join("fdinfo").join(entry.file_name())).unwrap();
    let flags = info.lines().find_map(|line| line.strip_prefix("flags:")).unwrap();
    assert_eq!(u32::from_str_radix(flags.trim(), 8).unwrap() & OFlags::DIRECT.bits(), 0);
}

/// Only a run as root can give the seed to another user.
#[test]
fn restored_files_belong_to_the_owner_of_the_seed() {
    let mut network = Network::start();
    get_payment_cost(&network.pay(1000));
    network.wait_until_drained();
    let bob = &mut network.bob;
    bob.run_command(&["backup", "bob.backup"]);
    bob.process = None;
    fs::remove_dir_all(&bob.config.data_directory).unwrap();
    if geteuid().is_root() {
        chown(&bob.config.seed_file, Some(65_534), Some(65_533)).unwrap();
    }
    bob.run_command(&["restore", "bob.backup"]);
    let read_owner = |path: &Path| path.metadata().map(|metadata| (metadata.uid(), metadata.gid())).unwrap();
    for name in ["", "wal.0", "wal.1", "history", "history/00000000000000000000.forwards1"] {
        assert_eq!(read_owner(&bob.config.data_directory.join(name)), read_owner(&bob.config.seed_file), "{name}");
    }
}

#[test]
fn package_leaves_existing_directories_untouched() {
    let root = tempfile::tempdir().unwrap();
    let get_path = |name: &str| root.path().join(name);
    for name in ["checkout/scripts", "checkout/docs", "checkout/examples", "prefix/share", "prefix/programs"] {
        fs::create_dir_all(get_path(name)).unwrap();
    }
    fs::write(get_path("checkout/scripts/package.sh"), include_str!("../../../../scripts/package.sh")).unwrap();
    for name in ["checkout/README.md", "checkout/CHANGELOG.md", "checkout/LICENSE-MIT", "binary"] {
        fs::write(get_path(name), "#!/bin/sh\necho sablewire 1\n").unwrap();
    }
    fs::set_permissions(get_path("prefix/share"), fs::Permissions::from_mode(0o775)).unwrap();
    symlink("programs", get_path("prefix/bin")).unwrap();
    let script = r#"install binary sablewire && umask 022 &&
        tar -C prefix -xzf "$(umask 077; bash checkout/scripts/package.sh sablewire)""#;
    assert!(Command::new("sh").current_dir(&root).args(["-c", script]).status().unwrap().success());

    assert!(get_path("prefix/bin").is_symlink());
    for (name, expected_mode) in [
        ("prefix/share", 0o775),
        ("prefix/share/doc", 0o755),
        ("prefix/share/doc/sablewire/README.md", 0o644),
        ("prefix/programs/sablewire", 0o755),
    ] {
        assert_eq!(get_path(name).metadata().unwrap().mode() & 0o777, expected_mode, "{name}");
    }
}
