//! What the operating system imposes on a node: resource limits, a broken stderr, file systems and users.

use std::{
    fs::{self, File},
    io,
    net::TcpStream,
    os::unix::fs::{MetadataExt, PermissionsExt, chown, symlink},
    path::Path,
    process::{Command, Stdio},
};

use rustix::{
    fs::OFlags,
    process::{Pid, Resource, Rlimit, geteuid, prlimit},
};
use sablewire_node::config::SyncMode;
use serde_json::json;

use crate::network::*;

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
