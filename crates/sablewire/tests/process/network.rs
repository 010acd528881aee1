//! A ledger and a chain of nodes, set up with the commands of docs/getting-started.md.

use std::{
    fs::{self, File},
    io::{Read, Write},
    net::{Ipv4Addr, SocketAddr, TcpStream},
    path::{Path, PathBuf},
    process::{Child, Command, Output},
    thread,
    time::{Duration, Instant},
};

use sablewire_client::Client;
use sablewire_node::{NodeConfig, Scope, seed::read_seed_file, token::get_token_path};
use sablewire_proto::{
    NodeId,
    crypto::{Keyring, Keys},
};
use serde_json::{Value, json};
use tempfile::TempDir;

pub const INITIAL_BALANCE_MSAT: u64 = 5_000_000_000;
pub const CAPACITY_MSAT: u64 = 1_000_000_000;
pub const TIMEOUT: Duration = Duration::from_secs(60);

#[track_caller]
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let started_at = Instant::now();
    while !condition() {
        assert!(started_at.elapsed() < TIMEOUT, "timed out waiting until {description}");
        thread::sleep(Duration::from_millis(50));
    }
}

pub fn create_command(directory: &Path, arguments: &[&str]) -> Command {
    // The variable selects another build, such as an installed release.
    let mut command =
        Command::new(std::env::var_os("SABLEWIRE_BINARY").unwrap_or(env!("CARGO_BIN_EXE_sablewire").into()));
    command.current_dir(directory).env_clear().args(arguments);
    command
}

#[track_caller]
pub fn run_command(directory: &Path, arguments: &[&str]) -> String {
    let Output { status, stdout, stderr } = create_command(directory, arguments).output().unwrap();
    assert!(status.success(), "{arguments:?}: {status}: {}", String::from_utf8_lossy(&stderr));
    String::from_utf8(stdout).unwrap()
}

#[track_caller]
pub fn assert_command_fails(directory: &Path, arguments: &[&str], expected_status: i32, expected_message: &str) {
    let Output { status, stderr, .. } = create_command(directory, arguments).output().unwrap();
    let message = String::from_utf8_lossy(&stderr);
    assert!(
        status.code() == Some(expected_status) && message.contains(expected_message),
        "{arguments:?}: {status}: {message}"
    );
}

/// Kills the process when dropped, and prints its log if the test has failed.
pub struct Process {
    pub child: Child,
    log_path: PathBuf,
}

impl Process {
    pub fn spawn(mut command: Command, log_path: PathBuf) -> Self {
        let log = File::options().create(true).append(true).open(&log_path).unwrap();
        Self { child: command.stdout(log.try_clone().unwrap()).stderr(log).spawn().unwrap(), log_path }
    }

    pub fn read_log(&self) -> String {
        fs::read_to_string(&self.log_path).unwrap_or_default()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
        if thread::panicking() {
            eprintln!("{}:\n{}", self.log_path.display(), self.read_log());
        }
    }
}

pub struct Node {
    pub directory: PathBuf,
    pub node_id: NodeId,
    pub config: NodeConfig,
    pub process: Option<Process>,
}

impl Node {
    pub fn load(directory: PathBuf) -> Self {
        let config = NodeConfig::load(&directory.join("node.toml")).unwrap();
        let node_id = Keys::from_seed(&read_seed_file(&config.seed_file).unwrap()).node_id();
        Self { directory, node_id, config, process: None }
    }

    pub fn edit_config(&mut self, edit: impl FnOnce(&mut NodeConfig)) {
        edit(&mut self.config);
        fs::write(self.directory.join("node.toml"), self.config.to_toml().unwrap()).unwrap();
    }

    /// Kills the node first if it is running.
    pub fn restart(&mut self) {
        self.process = None;
        self.process =
            Some(Process::spawn(create_command(&self.directory, &["node"]), self.directory.join("node.log")));
        wait_until("the API accepts connections", || TcpStream::connect(self.config.api.listen_address).is_ok());
        wait_until("the API answers", || {
            create_command(&self.directory, &["getinfo"]).output().unwrap().status.success()
        });
    }

    pub fn wait_for_channels(&self, expected_count: usize) {
        wait_until("the channels are active", || self.get("/v1/getinfo")["active_channel_count"] == expected_count);
    }

    #[track_caller]
    pub fn run_command(&self, arguments: &[&str]) -> String {
        run_command(&self.directory, arguments)
    }

    #[track_caller]
    pub fn run_json_command(&self, arguments: &[&str]) -> Value {
        serde_json::from_str(&self.run_command(&[arguments, &["--json"]].concat())).unwrap()
    }

    pub fn read_token(&self, scope: Scope) -> String {
        fs::read_to_string(get_token_path(&self.config.data_directory, scope)).unwrap()
    }

    pub fn create_client(&self) -> Client {
        Client::new(self.config.api.listen_address, &self.read_token(Scope::Admin))
    }

    /// Returns the status and the body. It uses no HTTP library, to check the API apart from the project's client.
    pub fn send_request(&self, token: &str, method: &str, path: &str, body: &str) -> (u16, String) {
        let mut stream = TcpStream::connect(self.config.api.listen_address).unwrap();
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        let headers = format!("Authorization: Bearer {token}\r\nContent-Length: {}", body.len());
        // The server may answer and close before it has read an oversized request.
        let _ = stream.write_all(format!("{method} {path} HTTP/1.0\r\n{headers}\r\n\r\n{body}").as_bytes());
        let mut response = Vec::new();
        let _ = stream.read_to_end(&mut response);
        let response = String::from_utf8_lossy(&response);
        let (head, body) = response.split_once("\r\n\r\n").unwrap_or_else(|| panic!("{method} {path}: no response"));
        (head.split(' ').nth(1).unwrap().parse().unwrap(), body.to_owned())
    }

    #[track_caller]
    pub fn get(&self, path: &str) -> Value {
        self.request_json("GET", path, "")
    }

    #[track_caller]
    pub fn post(&self, path: &str, body: Value) -> Value {
        self.request_json("POST", path, &body.to_string())
    }

    #[track_caller]
    fn request_json(&self, method: &str, path: &str, body: &str) -> Value {
        let (status, body) = self.send_request(&self.read_token(Scope::Admin), method, path, body);
        assert_eq!(status, 200, "{method} {path}: {body}");
        serde_json::from_str(&body).unwrap()
    }
}

/// alice - bob - carol. Each channel starts with half of its capacity on each side.
pub struct Network {
    pub alice: Node,
    pub bob: Node,
    pub carol: Node,
    pub scids: Vec<u64>,
    pub ledger: Process,
    pub directory: TempDir,
}

impl Network {
    pub fn start() -> Self {
        Self::start_with(|_| {})
    }

    pub fn start_with(configure_node: impl Fn(&mut Node)) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path();
        // A loopback address of its own keeps a stopped node's ports from being taken by another test.
        let host = Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), rand::random_range(1..255));
        let format_address = |port| SocketAddr::from((host, port)).to_string();
        let mut ledger_config = format!("listen_address = {:?}\n[parameters]\ntick_ms = 50\n", format_address(9730));
        fs::write(path.join("ledger.toml"), &ledger_config).unwrap();
        let network_id = run_command(path, &["ledger", "id"]);

        let mut nodes = [("alice", 9740), ("bob", 9750), ("carol", 9760)].map(|(alias, port)| {
            let [ledger_address, listen_address, api_address] = [9730, port, port + 1].map(format_address);
            let command_line = format!(
                "init {alias} --json --alias {alias} --network-id {network_id} --ledger-address {ledger_address} \
                 --listen-address {listen_address} --api-address {api_address}"
            );
            let output = run_command(path, &command_line.split_whitespace().collect::<Vec<_>>());
            let node_id = serde_json::from_str::<Value>(&output).unwrap()["node_id"].as_str().unwrap().parse().unwrap();
            ledger_config += &format!("[[accounts]]\nnode_id = \"{node_id}\"\nbalance_msat = {INITIAL_BALANCE_MSAT}\n");
            let config = NodeConfig::load(&path.join(alias).join("node.toml")).unwrap();
            Node { directory: path.join(alias), node_id, config, process: None }
        });
        fs::write(path.join("ledger.toml"), ledger_config).unwrap();
        let ledger = Process::spawn(create_command(path, &["ledger"]), path.join("ledger.log"));
        for node in &mut nodes {
            configure_node(node);
            node.restart();
        }
        for node in &nodes {
            wait_until("the node reaches the ledger", || node.get("/v1/getinfo")["is_synced"] == true);
        }

        let open_channel = |pair: &[Node]| {
            let [peer, capacity, push] =
                [pair[1].node_id.to_string(), CAPACITY_MSAT.to_string(), (CAPACITY_MSAT / 2).to_string()];
            pair[0].run_json_command(&["openchannel", &peer, &capacity, "--push-msat", &push])["scid"].as_u64().unwrap()
        };
        let scids = nodes.windows(2).map(open_channel).collect();
        let [alice, bob, carol] = nodes;
        let network = Self { alice, bob, carol, scids, ledger, directory };
        network.wait_for_channels();
        network
    }

    pub fn kill_processes(self) -> TempDir {
        self.directory
    }

    pub fn get_balance_before_ledger_fees(&self, node: &Node) -> u64 {
        let output = run_command(self.directory.path(), &["ledger", "account", &node.node_id.to_string(), "--json"]);
        let account: Value = serde_json::from_str(&output).unwrap();
        get_integer(&account, "/balance_msat") + get_integer(&account, "/fee_paid_msat")
    }

    pub fn nodes(&self) -> [&Node; 3] {
        [&self.alice, &self.bob, &self.carol]
    }

    pub fn wait_for_channels(&self) {
        self.nodes().into_iter().zip([1, 2, 1]).for_each(|(node, channel_count)| node.wait_for_channels(channel_count));
    }

    pub fn wait_until_drained(&self) {
        wait_until("no HTLC is pending", || {
            self.nodes().iter().all(|node| node.get("/v1/getinfo")["pending_htlc_count"] == 0)
        });
    }

    /// Pays carol from alice, and returns the final payment.
    pub fn pay(&self, amount_msat: u64) -> Value {
        let invoice = self.carol.post("/v1/invoices", json!({"amount_msat": amount_msat}));
        self.alice.post("/v1/payments", json!({"invoice": invoice["invoice"]}))
    }

    /// Starts a payment that carol holds, and returns its payment hash, which is also its idempotency key.
    pub fn start_held_payment(&self, amount_msat: u64) -> String {
        let invoice = self.carol.run_json_command(&["invoice", &amount_msat.to_string(), "--hold-ms", "90000"]);
        let hash = invoice["fields"]["payment_hash"].as_str().unwrap();
        self.alice.post("/v1/payments?wait=false", json!({"invoice": invoice["invoice"], "idempotency_key": hash}));
        wait_until("carol holds the payment", || {
            self.carol.get(&format!("/v1/invoices/{hash}"))["status"] == "accepted"
        });
        hash.to_owned()
    }

    /// Settles a held payment and returns it.
    pub fn settle_held_payment(&self, payment_hash: &str) -> Value {
        self.carol.run_command(&["settleinvoice", payment_hash]);
        let payment = self.alice.get(&format!("/v1/payments/{payment_hash}?wait=true"));
        assert_eq!(payment["status"], "settled", "{payment}");
        payment
    }
}

#[track_caller]
pub fn get_integer(value: &Value, pointer: &str) -> u64 {
    value.pointer(pointer).and_then(Value::as_u64).unwrap_or_else(|| panic!("no integer at {pointer} in {value}"))
}

/// Returns all that a settled payment took from its sender.
pub fn get_payment_cost(payment: &Value) -> u64 {
    assert_eq!(payment["status"], "settled", "{payment}");
    ["/amount_msat", "/success_fee_msat", "/upfront_fee_msat"].iter().map(|pointer| get_integer(payment, pointer)).sum()
}
