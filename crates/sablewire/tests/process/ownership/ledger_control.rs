//! Outages and failovers of a testbed's ledger.

use std::{fs, net::SocketAddr};

use crate::{network::*, testbed::*};

const REPLICA_COUNT: u16 = 3;

pub fn kill_ledger(testbed: &mut Testbed) {
    testbed.ledger.child.kill().unwrap();
    testbed.ledger.child.wait().unwrap();
}

pub fn start_ledger(testbed: &mut Testbed) {
    let path = testbed.directory.path();
    testbed.ledger = Process::spawn(create_command(path, &["ledger"]), path.join("ledger.log"));
}

pub fn wait_for_ledger(testbed: &Testbed) {
    wait_until("the ledger answers", || {
        create_command(testbed.directory.path(), &["ledger", "status"]).output().unwrap().status.success()
    });
}

pub struct ReplicatedLedger {
    addresses: Vec<String>,
    replicas: Vec<Option<Process>>,
}

impl ReplicatedLedger {
    /// Replaces the ledger of `testbed` with replicas of the same genesis. None of `nodes` may have started.
    pub fn start(testbed: &mut Testbed, nodes: &mut [Node]) -> Self {
        kill_ledger(testbed);
        let (path, host) = (testbed.directory.path(), nodes[0].config.listen_address.ip());
        let [addresses, replication_addresses] = [9700, 9710].map(|first_port| {
            (0..REPLICA_COUNT).map(|index| SocketAddr::new(host, first_port + index).to_string()).collect::<Vec<_>>()
        });
        let mut config: toml::Table = fs::read_to_string(path.join("ledger.toml")).unwrap().parse().unwrap();
        let mut replicas = Vec::new();
        for (index, (address, replication_address)) in addresses.iter().zip(&replication_addresses).enumerate() {
            let directory = path.join(format!("replica-{index}"));
            fs::create_dir(&directory).unwrap();
            fs::copy(path.join("ledger.key"), directory.join("ledger.key")).unwrap();
            config.insert("listen_address".into(), address.clone().into());
            let text = format!(
                "{config}\n[replication]\nlisten_address = {replication_address:?}\n\
                 replica_addresses = {replication_addresses:?}\nreplica_index = {index}\nelection_timeout_ms = 1000\n"
            );
            fs::write(directory.join("ledger.toml"), text).unwrap();
            replicas.push(Some(Process::spawn(create_command(&directory, &["ledger"]), directory.join("ledger.log"))));
        }
        for node in nodes {
            node.set_config_value("ledger.addresses", addresses.clone());
            *node = Node::load(node.directory.clone());
        }
        let ledger = Self { addresses, replicas };
        ledger.follow_leader(testbed);
        ledger
    }

    pub fn kill_leader(&mut self, testbed: &Testbed) {
        let leader_index = self.follow_leader(testbed);
        self.replicas[leader_index] = None;
    }

    /// Directs the queries of `testbed` to the leader, and returns its index.
    pub fn follow_leader(&self, testbed: &Testbed) -> usize {
        let path = testbed.directory.path();
        let get_status = || {
            let mut command = create_command(path, &["ledger", "status", "--json"]);
            command.args(self.addresses.iter().map(|address| format!("--address={address}")));
            serde_json::from_slice(&command.output().unwrap().stdout).unwrap_or_default()
        };
        let status = wait_for_value("a replica leads", get_status, |status| status["leader_index"].is_u64());
        let leader_index = usize::try_from(get_integer(&status, "/leader_index")).unwrap();
        fs::write(path.join("ledger.toml"), format!("listen_address = {:?}\n", self.addresses[leader_index])).unwrap();
        leader_index
    }
}
