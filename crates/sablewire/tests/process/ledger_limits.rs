//! The ledger under a limit of the operating system.

use std::{net::TcpStream, process::Command};

use crate::{network::*, testbed::*};

#[test]
fn ledger_evicts_idle_sockets_before_it_exhausts_its_descriptors() {
    let (mut testbed, mut nodes) = Testbed::create(["alice"]);
    testbed.start_nodes(&mut nodes);
    nodes[0].kill_process();
    testbed.ledger.child.kill().unwrap();
    testbed.ledger.child.wait().unwrap();
    let (path, mut command) = (testbed.directory.path(), Command::new("sh"));
    command.current_dir(path).env_clear().args(["-c", r#"ulimit -n 256; exec "$0" ledger"#]);
    command.arg(create_command(path, &[]).get_program());
    testbed.ledger = Process::spawn(command, path.join("ledger.log"));
    testbed.get_ledger_status();
    let address = &nodes[0].config.ledger.addresses[0];
    let _sockets: Vec<_> = (0..256).map(|_| TcpStream::connect(address).unwrap()).collect();
    testbed.start_nodes(&mut nodes);
    let log = testbed.ledger.read_log();
    assert!(!log.contains("cannot accept a connection") && log.contains("max_connections from 16384 to 176"));
}
