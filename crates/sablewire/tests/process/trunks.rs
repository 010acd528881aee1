//! Payments between nodes of different host daemons.

use std::{net::SocketAddr, path::Path};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use crate::{network::*, ownership::link_proxy::LinkProxy, testbed::*};

/// One add with its onion is longer.
const MIN_ADD_BYTES: usize = 600;

/// A daemon that other daemons reach through a proxy.
struct Host {
    name: &'static str,
    listen_address: SocketAddr,
    proxy: LinkProxy,
    process: Option<Process>,
}

impl Host {
    fn restart(&mut self, directory: &Path) {
        self.process = None;
        let listen_argument = format!("--trunk-listen-address={}", self.listen_address);
        let public_argument = format!("--trunk-public-address={}", self.proxy.address);
        let command =
            create_command(directory, &["host", self.name, "--threads=1", &listen_argument, &public_argument]);
        self.process = Some(Process::spawn(command, directory.join(self.name).with_extension("log")));
        wait_until("the host daemon listens", || directory.join(self.name).join("socket").exists());
    }

    fn send_signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.process.as_ref().unwrap().child), signal).unwrap();
    }
}

/// Alice is on the first host, Bob and Carol share the second, and Dave has no daemon.
struct HostedChain {
    nodes: [Node; 4],
    scids: Vec<u64>,
    hosts: [Host; 2],
    testbed: Testbed,
}

impl HostedChain {
    fn start() -> Self {
        let (testbed, mut nodes) = Testbed::create(["alice", "bob", "carol", "dave"]);
        let hosts = [("east", 9001), ("west", 9002)].map(|(name, port)| {
            let listen_address = SocketAddr::new(nodes[0].config.listen_address.ip(), port);
            let mut host = Host { name, listen_address, proxy: LinkProxy::start(listen_address), process: None };
            host.restart(testbed.directory.path());
            host
        });
        for (node, name) in nodes.iter_mut().zip(["east", "west", "west"]) {
            node.set_config_value("host_directory", testbed.directory.path().join(name).to_str().unwrap());
            node.set_config_value("log.level", "debug");
        }
        let scids = testbed.start_chain(&mut nodes);
        Self { nodes, scids, hosts, testbed }
    }

    fn wait_for_stream_count(&self, expected_count: usize) {
        let count_streams = |node: &Node| node.process.as_ref().unwrap().read_log().matches("has_trunk=true").count();
        wait_until("the stream is on the trunk", || {
            self.nodes[..2].iter().all(|node| count_streams(node) >= expected_count)
        });
    }

    /// Pays in both directions, and returns the bytes that the accepting daemon has sent on the trunk meanwhile.
    fn exchange_payments(&self) -> usize {
        let count_bytes = || self.hosts.iter().map(|host| host.proxy.get_downloaded_bytes()).sum::<usize>();
        let [alice, .., dave] = &self.nodes;
        wait_until("every channel is active", || {
            let is_active =
                |(pair, scid): (&[Node], _)| pair.iter().all(|node| node.get_channel(scid)["is_active"] == true);
            self.nodes.windows(2).zip(self.scids.iter().copied()).all(is_active)
        });
        let previous_bytes = count_bytes();
        for (sender, receiver) in [(alice, dave), (dave, alice)] {
            let invoice = receiver.create_invoice();
            assert_status(&sender.pay_invoice(&invoice), "settled");
            receiver.wait_for_invoice_status(&invoice, "settled");
        }
        count_bytes() - previous_bytes
    }
}

#[test]
fn peers_leave_a_cut_trunk_and_return_to_it() {
    let chain = HostedChain::start();
    let [alice, .., dave] = &chain.nodes;
    chain.wait_for_stream_count(1);
    assert!(chain.exchange_payments() > MIN_ADD_BYTES);
    let invoice = dave.create_hold_invoice(60_000);
    alice.start_payment(&invoice, json!({}));
    dave.wait_for_invoice_status(&invoice, "accepted");

    chain.hosts.iter().for_each(|host| host.proxy.cut_link());
    dave.settle_invoice(&invoice);
    assert_status(&alice.wait_for_payment(&invoice), "settled");
    assert_eq!(chain.exchange_payments(), 0);
    chain.hosts.iter().for_each(|host| host.proxy.restore_link());
    chain.wait_for_stream_count(2);
    assert!(chain.exchange_payments() > MIN_ADD_BYTES);
}

#[test]
fn silent_host_gets_no_htlc_and_its_restart_brings_a_new_trunk() {
    let mut chain = HostedChain::start();
    chain.wait_for_stream_count(1);
    chain.exchange_payments();
    chain.hosts[1].send_signal(Signal::STOP);
    let alice = &chain.nodes[0];
    wait_until("the idle channel is inactive", || alice.get_channel(chain.scids[0])["is_active"] == false);
    assert!(!alice.process.as_ref().unwrap().read_log().contains("lost its trunk"));
    chain.hosts[1].send_signal(Signal::CONT);
    chain.exchange_payments();
    chain.hosts[1].restart(chain.testbed.directory.path());
    chain.wait_for_stream_count(2);
    assert!(chain.exchange_payments() > MIN_ADD_BYTES);
}

#[test]
fn trunk_address_that_no_daemon_can_dial_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    for (options, expected_message) in [
        (&["--trunk-listen-address=0.0.0.0:9700"][..], "cannot dial the trunk listen address 0.0.0.0:9700"),
        (&["--trunk-listen-address=127.0.0.1:0", "--trunk-public-address=east"], "\"east\" is not a host:port"),
    ] {
        assert_command_fails(directory.path(), &[&["host", "host"], options].concat(), 2, expected_message);
    }
}
