//! alice - bob - carol, where bob runs on two members.

use std::{fs, net::TcpStream};

use sablewire_node::{Scope, derive_token, seed::read_seed_file};
use serde_json::Value;

use crate::{network::*, testbed::*};

pub struct PairedChain {
    pub alice: Node,
    pub primary: Node,
    pub standby: Node,
    pub carol: Node,
    pub testbed: Testbed,
}

impl PairedChain {
    /// Returns a running chain whose standby has not been started.
    pub fn create(configure_bob: impl FnOnce(&mut Node)) -> Self {
        let (testbed, mut nodes) = Testbed::create(["alice", "bob", "carol"]);
        nodes[1].set_config_value("testing.enable_fault_injection", true);
        let standby = nodes[1].create_member();
        configure_bob(&mut nodes[1]);
        testbed.start_chain(&mut nodes);
        let [alice, primary, carol] = nodes;
        Self { alice, primary, standby, carol, testbed }
    }

    pub fn start() -> Self {
        let mut chain = Self::create(|_| {});
        chain.start_standby();
        chain
    }

    pub fn start_standby(&mut self) {
        self.standby.spawn_process(&["node", "--standby"]);
        self.wait_until_in_sync();
    }

    #[track_caller]
    pub fn wait_until_in_sync(&self) {
        self.primary.wait_for_role("primary", "in_sync");
        self.standby.wait_for_role("standby", "in_sync");
    }

    /// Waits until the standby serves both channels, and exchanges the two fields.
    #[track_caller]
    pub fn wait_for_takeover(&mut self) {
        std::mem::swap(&mut self.primary, &mut self.standby);
        wait_until("the standby is the primary", || self.primary.get_standby_status()["role"] == "primary");
        self.primary.wait_for_channels(2);
        let info = self.primary.get("/v1/getinfo");
        assert!(info["is_stale"] == false && info["has_lost_data"] == false, "{info}");
    }

    #[track_caller]
    pub fn assert_forwards(&self) {
        assert_status(&self.alice.pay_invoice(&self.carol.create_invoice()), "settled");
    }
}

impl Node {
    /// Sets up the directory of a second machine with this node's seed.
    pub fn create_member(&self) -> Node {
        let directory = self.directory.with_extension("standby");
        fs::create_dir(&directory).unwrap();
        for name in ["seed", "node.toml"] {
            fs::copy(self.directory.join(name), directory.join(name)).unwrap();
        }
        let mut member = Node::load(directory.clone());
        for (key, mut address) in
            [("listen_address", self.config.listen_address), ("api.listen_address", self.config.api.listen_address)]
        {
            address.set_port(address.port() + 2);
            member.set_config_value(key, address.to_string());
        }
        Node::load(directory)
    }

    pub fn spawn_process(&mut self, arguments: &[&str]) {
        self.kill_process();
        self.process =
            Some(Process::spawn(create_command(&self.directory, arguments), self.directory.join("node.log")));
    }

    /// Returns `null` while the process changes its role.
    pub fn get_standby_status(&self) -> Value {
        if TcpStream::connect(self.config.api.listen_address).is_err() {
            return Value::Null;
        }
        let output = create_command(&self.directory, &["standby", "status", "--json"]).output().unwrap();
        serde_json::from_slice(&output.stdout).unwrap_or_default()
    }

    #[track_caller]
    pub fn wait_for_role(&self, role: &str, state: &str) -> Value {
        wait_for_value(
            &format!("{} is {role} and {state}", self.directory.display()),
            || self.get_standby_status(),
            |status| status["role"] == role && status["state"] == state,
        )
    }

    /// Waits until this member is the primary, and has noticed that its standby has stopped.
    pub fn remove_standby(&self) {
        wait_until("the standby is removed", || {
            create_command(&self.directory, &["standby", "remove"]).output().unwrap().status.success()
        });
    }

    pub fn derive_admin_token(&self, token_generation: u32) -> String {
        derive_token(&read_seed_file(&self.config.seed_file).unwrap(), Scope::Admin, token_generation)
    }

    /// Asserts that the member refuses to create an invoice, as one that is not the primary.
    #[track_caller]
    pub fn assert_refuses_requests(&self) {
        let (status, body) =
            self.send_request(&self.derive_admin_token(0), "POST", "/v1/invoices", r#"{"amount_msat": 1}"#);
        assert!(status == 503 && body.contains("not_primary"), "{status}: {body}");
    }
}
