//! Networks of any shape. Configuration is edited as text and responses are read as JSON values, so that
//! `SABLEWIRE_BINARY` can select an earlier release.

use std::{
    fs,
    net::{Ipv4Addr, SocketAddr},
    path::Path,
};

use rustix::process::{Pid, Signal, kill_process};
use sablewire_node::Scope;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::network::*;

pub const AMOUNT_MSAT: u64 = 1_000_000;
/// The default policy's fee for `AMOUNT_MSAT`.
pub const SUCCESS_FEE_MSAT: u64 = 1100;
pub const TICK_MS: u64 = 50;
pub const WITNESS_DIRECTORY_VARIABLE: &str = "SABLEWIRE_WITNESS_DIRECTORY";
const LEDGER_PORT: u16 = 9730;

/// A ledger, and the directory that holds its files and those of the nodes.
pub struct Testbed {
    pub ledger: Process,
    pub directory: TempDir,
}

impl Testbed {
    /// Starts a ledger, and returns funded nodes that are not running yet.
    pub fn create<const N: usize>(aliases: [&str; N]) -> (Self, [Node; N]) {
        Self::create_with_dispute_window(aliases, 2016)
    }

    pub fn create_with_dispute_window<const N: usize>(aliases: [&str; N], window_ticks: u64) -> (Self, [Node; N]) {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path();
        let host = Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), rand::random_range(1..255));
        let format_address = |port| SocketAddr::from((host, port)).to_string();
        let ledger_address = format_address(LEDGER_PORT);
        let mut ledger_config = format!(
            "listen_address = {ledger_address:?}\n\
             [parameters]\ntick_ms = {TICK_MS}\ndispute_window_ticks = {window_ticks}\n"
        );
        fs::write(path.join("ledger.toml"), &ledger_config).unwrap();
        let network_id = run_command(path, &["ledger", "id"]);
        let mut port = LEDGER_PORT;
        let nodes = aliases.map(|alias| {
            port += 10;
            let [listen_address, api_address] = [port, port + 1].map(format_address);
            let command_line = format!(
                "init {alias} --alias {alias} --network-id {network_id} --ledger-address {ledger_address} \
                 --listen-address {listen_address} --api-address {api_address}"
            );
            run_command(path, &command_line.split_whitespace().collect::<Vec<_>>());
            let node = Node::load(path.join(alias));
            let node_id = node.node_id;
            ledger_config += &format!("[[accounts]]\nnode_id = \"{node_id}\"\nbalance_msat = {INITIAL_BALANCE_MSAT}\n");
            node
        });
        fs::write(path.join("ledger.toml"), ledger_config).unwrap();
        let ledger = Process::spawn(create_command(path, &["ledger"]), path.join("ledger.log"));
        (Self { ledger, directory }, nodes)
    }

    /// Returns running nodes, with a channel from each to the next.
    pub fn create_chain<const N: usize>(aliases: [&str; N]) -> (Self, [Node; N]) {
        let (testbed, mut nodes) = Self::create(aliases);
        testbed.start_chain(&mut nodes);
        (testbed, nodes)
    }

    /// Starts those of `nodes` that are not running, and waits until the ledger has every announcement.
    pub fn start_nodes(&self, nodes: &mut [Node]) {
        nodes.iter_mut().filter(|node| node.process.is_none()).for_each(Node::restart);
        nodes.iter().for_each(Node::wait_until_synced);
        wait_until("every node is announced", || {
            self.get_ledger_status()["transaction_counts"]["announce_node"] == nodes.len()
        });
    }

    pub fn start_chain(&self, nodes: &mut [Node]) -> Vec<u64> {
        self.start_nodes(nodes);
        nodes.windows(2).map(|pair| pair[0].open_balanced_channel(&pair[1])).collect()
    }

    pub fn get_ledger_status(&self) -> Value {
        serde_json::from_str(&run_command(self.directory.path(), &["ledger", "status", "--json"])).unwrap()
    }

    pub fn get_account(&self, node: &Node) -> Value {
        let arguments = ["ledger", "account", &node.node_id.to_string(), "--json"];
        serde_json::from_str(&run_command(self.directory.path(), &arguments)).unwrap()
    }

    pub fn get_tick(&self) -> u64 {
        get_integer(&self.get_ledger_status(), "/tick")
    }

    pub fn wait_for_tick(&self, tick: u64) {
        wait_until(&format!("tick {tick}"), || self.get_tick() >= tick);
    }

    /// Returns the node's ledger balance before ledger fees, plus its balances in unclosed channels.
    pub fn get_total_funds(&self, node: &Node) -> u64 {
        let (account, channels) = (self.get_account(node), node.get("/v1/channels"));
        let unclosed = channels.as_array().unwrap().iter().filter(|channel| channel["state"] != "closed");
        unclosed.map(|channel| get_integer(channel, "/local_balance_msat")).sum::<u64>()
            + get_integer(&account, "/balance_msat")
            + get_integer(&account, "/fee_paid_msat")
    }
}

pub struct TestInvoice {
    pub text: String,
    pub payment_hash: String,
}

impl Node {
    /// Sets the dotted `key` in node.toml. It takes effect at the next start.
    pub fn set_config_value(&mut self, key: &str, value: impl Into<toml::Value>) {
        let path = self.directory.join("node.toml");
        let mut root: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
        let mut names: Vec<_> = key.split('.').collect();
        let last_name = names.pop().unwrap();
        let table = names.into_iter().fold(&mut root, |table, name| {
            table.entry(name).or_insert(toml::Table::new().into()).as_table_mut().unwrap()
        });
        table.insert(last_name.into(), value.into());
        fs::write(path, root.to_string()).unwrap();
    }

    /// Like [`Self::restart`], with the environment variables `variables`.
    pub fn restart_with_environment(&mut self, variables: &[(&str, &Path)]) {
        self.kill_process();
        let mut command = create_command(&self.directory, &["node"]);
        command.envs(variables.iter().copied());
        self.process = Some(Process::spawn(command, self.directory.join("node.log")));
        wait_until("the API answers", || {
            create_command(&self.directory, &["getinfo"]).output().unwrap().status.success()
        });
    }

    /// Starts the node with an empty witness directory, as on another machine.
    pub fn restart_without_witness(&mut self) {
        self.restart_with_environment(&[(WITNESS_DIRECTORY_VARIABLE, &self.directory.join("witness"))]);
    }

    pub fn wait_until_synced(&self) {
        wait_until("the node reaches the ledger", || self.get("/v1/getinfo")["is_synced"] == true);
    }

    pub fn pause_process(&self) {
        kill_process(Pid::from_child(&self.process.as_ref().unwrap().child), Signal::STOP).unwrap();
    }

    pub fn resume_process(&self) {
        kill_process(Pid::from_child(&self.process.as_ref().unwrap().child), Signal::CONT).unwrap();
    }

    pub fn kill_process(&mut self) {
        self.process = None;
    }

    pub fn stop_process(&mut self) {
        self.run_command(&["stop"]);
        assert!(self.process.take().unwrap().child.wait().unwrap().success());
    }

    /// Kills the node and removes its data directory.
    pub fn delete_data(&mut self) {
        self.kill_process();
        fs::remove_dir_all(&self.config.data_directory).unwrap();
    }

    pub fn create_backup(&self) {
        self.run_command(&["backup", "node.backup"]);
    }

    /// Kills the node and replaces its data with that of [`Self::create_backup`].
    pub fn restore_backup(&mut self) {
        self.delete_data();
        self.run_command(&["restore", "node.backup"]);
    }

    /// Opens a channel with half of `CAPACITY_MSAT` on each side, and waits until both ends can use it.
    pub fn open_balanced_channel(&self, peer: &Node) -> u64 {
        let request = json!({"peer": peer.node_id, "capacity_msat": CAPACITY_MSAT, "push_msat": CAPACITY_MSAT / 2});
        let scid = get_integer(&self.post("/v1/channels", request), "/scid");
        wait_until("the channel is active", || {
            [self, peer].iter().all(|node| node.get_channel(scid)["is_active"] == true)
        });
        scid
    }

    /// Returns `null` if the node does not list the channel.
    pub fn get_channel(&self, scid: u64) -> Value {
        let channels = self.get("/v1/channels");
        channels.as_array().unwrap().iter().find(|channel| channel["scid"] == scid).cloned().unwrap_or_default()
    }

    pub fn start_force_close(&self, scid: u64) {
        self.post(&format!("/v1/channels/{scid}/close"), json!({"force": true}));
    }

    #[track_caller]
    pub fn wait_for_payout(&self, scid: u64) {
        wait_for_value("the channel is closed", || self.get_channel(scid), |channel| channel["state"] == "closed");
    }

    #[track_caller]
    pub fn wait_for_htlc_count(&self, expected_count: usize) {
        wait_for_value(
            &format!("{} has {expected_count} HTLCs", self.config.alias),
            || self.get("/v1/htlcs"),
            |htlcs| htlcs.as_array().unwrap().len() == expected_count,
        );
    }

    pub fn get_total(&self, name: &str) -> u64 {
        get_integer(&self.get("/v1/getinfo"), &format!("/totals/{name}"))
    }

    pub fn create_invoice(&self) -> TestInvoice {
        self.create_invoice_with(json!({"amount_msat": AMOUNT_MSAT}))
    }

    pub fn create_hold_invoice(&self, duration_ms: u64) -> TestInvoice {
        let hold = json!({"duration_ms": duration_ms, "action": "wait"});
        self.create_invoice_with(json!({"amount_msat": AMOUNT_MSAT, "hold": hold}))
    }

    pub fn create_invoice_with(&self, request: Value) -> TestInvoice {
        let invoice = self.post("/v1/invoices", request);
        let [text, payment_hash] = ["/invoice", "/fields/payment_hash"]
            .map(|pointer| invoice.pointer(pointer).unwrap().as_str().unwrap().to_owned());
        TestInvoice { text, payment_hash }
    }

    pub fn get_invoice(&self, invoice: &TestInvoice) -> Value {
        self.get(&format!("/v1/invoices/{}", invoice.payment_hash))
    }

    pub fn settle_invoice(&self, invoice: &TestInvoice) {
        self.post(&format!("/v1/invoices/{}/settle", invoice.payment_hash), json!({}));
    }

    #[track_caller]
    pub fn cancel_invoice(&self, invoice: &TestInvoice) -> Value {
        self.post(&format!("/v1/invoices/{}/cancel", invoice.payment_hash), json!({}))
    }

    /// Fails at once if the invoice reaches another final status.
    #[track_caller]
    pub fn wait_for_invoice_status(&self, invoice: &TestInvoice, expected_status: &str) -> Value {
        let view = wait_for_value(
            &format!("the invoice is {expected_status}"),
            || self.get_invoice(invoice),
            |view| [expected_status, "settled", "cancelled"].iter().any(|status| view["status"] == *status),
        );
        assert_eq!(view["status"], expected_status, "{view}");
        view
    }

    /// `options` holds further fields of the request. The payment hash is the idempotency key.
    #[track_caller]
    pub fn start_payment(&self, invoice: &TestInvoice, mut options: Value) -> Value {
        options["invoice"] = json!(invoice.text);
        options["idempotency_key"] = json!(invoice.payment_hash);
        self.post("/v1/payments?wait=false", options)
    }

    pub fn get_payment(&self, invoice: &TestInvoice) -> Value {
        self.get(&format!("/v1/payments/{}", invoice.payment_hash))
    }

    /// Waits until the payment has settled or failed, or its outcome is reported as unknown.
    #[track_caller]
    pub fn wait_for_payment(&self, invoice: &TestInvoice) -> Value {
        wait_for_value(
            "the payment has a result",
            || self.get_payment(invoice),
            |payment| payment["status"] != "pending" || payment["failure_reason"] == "outcome_unknown",
        )
    }

    #[track_caller]
    pub fn pay_invoice(&self, invoice: &TestInvoice) -> Value {
        self.start_payment(invoice, json!({}));
        self.wait_for_payment(invoice)
    }

    /// Requires that the key of `invoice`, which a data loss has dropped, is refused. Returns the result without a key.
    #[track_caller]
    pub fn repeat_lost_payment(&self, invoice: &TestInvoice) -> Value {
        let request = json!({"invoice": invoice.text, "idempotency_key": invoice.payment_hash}).to_string();
        let (status, body) = self.send_request(&self.read_token(Scope::Admin), "POST", "/v1/payments", &request);
        assert_eq!(status, 409, "{body}");
        self.post("/v1/payments", json!({"invoice": invoice.text}))
    }
}

/// Returns the first value that satisfies `is_expected`. It prints each new value, for the output of a failed test.
#[track_caller]
pub fn wait_for_value(description: &str, get_value: impl Fn() -> Value, is_expected: impl Fn(&Value) -> bool) -> Value {
    let mut last_value = Value::Null;
    wait_until(description, || {
        let value = get_value();
        if value != last_value {
            println!("waiting until {description}: {value}");
            last_value = value;
        }
        is_expected(&last_value)
    });
    last_value
}

#[track_caller]
pub fn assert_status(view: &Value, expected_status: &str) {
    assert_eq!(view["status"], expected_status, "{view}");
}

/// Omits the logs, and the token files, which a node writes at each start. A file that exists keeps its inode.
pub fn copy_directory(source: &Path, target: &Path) {
    fs::create_dir_all(target).unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        let (source, target) = (entry.path(), target.join(entry.file_name()));
        if source.is_dir() {
            copy_directory(&source, &target);
        } else if source.extension().is_none_or(|extension| extension != "log" && extension != "token") {
            fs::copy(source, target).unwrap();
        }
    }
}
