//! Times the operator commands on a running node with 1,000 channels, a million invoices and 10 million forwards, and the
//! latency of payments through it during an export. The forwards are synthetic, and only two of the channels have a live peer.

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/process/network.rs"]
mod network;

use std::{
    fs,
    io::{BufRead, BufReader},
    process::Stdio,
    thread,
    time::{Duration, Instant, SystemTime},
};

use network::{Network, Node, create_command, wait_until};
use rand::Rng;
use sablewire_api::{ForwardError, ForwardEvent, ForwardStatus, MAX_INVOICE_BATCH_COUNT};
use sablewire_node::{Scope, get_history_directory, history::HistoryWriter};
use sablewire_proto::{Msat, NodeId, Scid, Timestamp, encode};
use sablewire_store::{SharedWal, witness::get_counter_directory};
use sablewire_switch::STORAGE_VERSION;
use serde_json::json;

const CHANNEL_COUNT: usize = 1000;
const DEFAULT_FORWARD_COUNT: u64 = 10_000_000;
const DEFAULT_INVOICE_COUNT: usize = 1_000_000;
const FORWARD_INTERVAL_MS: u64 = 250;

fn open_channels(node: &Node, channel_count: usize) -> Vec<Scid> {
    let open_channel = || {
        let channel = node.post("/v1/channels", json!({"peer": NodeId(rand::random()), "capacity_msat": 1_000_000}));
        Scid(channel["scid"].as_u64().unwrap())
    };
    thread::scope(|scope| {
        let threads: Vec<_> = (0..channel_count).map(|_| scope.spawn(open_channel)).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    })
}

/// Channels are drawn from a Zipf distribution. `rare_scid` has one forward in 50,000, the worst case for a filter.
fn write_history(node: &Node, scids: &[Scid], rare_scid: Scid, forward_count: u64) {
    let mut writer =
        HistoryWriter::open(&get_history_directory(&node.config.data_directory), node.config.history).unwrap();
    let (mut rng, ranks) = (rand::rng(), rand_distr::Zipf::new(scids.len() as f64, 1.0).unwrap());
    let start_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 - forward_count * FORWARD_INTERVAL_MS;
    for offset in 0..forward_count {
        let [incoming_scid, outgoing_scid] = [(); 2].map(|()| scids[rng.sample(ranks) as usize - 1]);
        let (status, success_fee, refusal) = match offset % 20 {
            0 => {
                (ForwardStatus::LocalFailed, 0, Some(ForwardError::SlotsFull { scid: outgoing_scid, slot_limit: 483 }))
            }
            1 => (ForwardStatus::Failed, 0, None),
            _ => (ForwardStatus::Settled, 1100, None),
        };
        let time = Timestamp(start_ms + offset * FORWARD_INTERVAL_MS);
        writer.append(ForwardEvent {
            index: offset,
            status,
            received_at_ms: time,
            resolved_at_ms: time,
            incoming_scid,
            outgoing_scid: Some(if offset.is_multiple_of(50_000) { rare_scid } else { outgoing_scid }),
            amount_msat: Msat(1_000_000),
            success_fee_msat: Msat(success_fee),
            upfront_fee_msat: Msat(11),
            is_endorsed: true,
            bucket: None,
            refusal,
        });
        writer.flush_if_full().unwrap();
    }
    writer.sync().unwrap();
}

/// The node lists only the forwards that its WAL has counted. The record has the entries `Version` and `HistoryPosition`.
fn write_history_position(node: &Node, forward_count: u64) {
    let (directory, counter_directory) = (&node.config.data_directory, get_counter_directory());
    let (mut wal, _) = SharedWal::open(directory, None, Some(&counter_directory), Default::default()).unwrap();
    wal.append(&encode(&(0u8, STORAGE_VERSION, 13u8, forward_count, Msat::ZERO))).unwrap();
    wal.close().unwrap();
}

/// They expire, and so move to the result files.
fn create_invoices(node: &Node, invoice_count: usize) {
    let build_request = |index| json!({"amount_msat": 1000, "expiry_ms": 1000, "label": format!("order-{index}")});
    for first_index in (0..invoice_count).step_by(MAX_INVOICE_BATCH_COUNT) {
        let requests = Vec::from_iter((first_index..first_index + MAX_INVOICE_BATCH_COUNT).map(build_request));
        node.post("/v1/invoices/batch", json!({"requests": requests, "omit_text": true}));
    }
    let path = format!("/v1/invoices?start_index={}", invoice_count - 1);
    wait_until("the last invoice has expired", || node.get(&path)["items"][0]["status"] == "cancelled");
}

fn print_latency(name: &str, run_count: usize, mut operation: impl FnMut()) {
    let time_run = |_| {
        let started_at = Instant::now();
        operation();
        started_at.elapsed()
    };
    let mut durations: Vec<Duration> = (0..run_count).map(time_run).collect();
    durations.sort();
    println!("{name:88} median {:>8.1?}  maximum {:>8.1?}", durations[run_count / 2], durations[run_count - 1]);
}

fn print_peak_memory(name: &str, node: &Node) {
    let status = fs::read_to_string(format!("/proc/{}/status", node.process.as_ref().unwrap().child.id())).unwrap();
    println!("{name:88} {}", status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap().trim());
}

fn main() {
    let forward_count = std::env::var("FORWARD_COUNT").map_or(DEFAULT_FORWARD_COUNT, |text| text.parse().unwrap());
    let invoice_count = std::env::var("INVOICE_COUNT").map_or(DEFAULT_INVOICE_COUNT, |text| text.parse().unwrap());
    let mut network = Network::start();
    let mut scids = open_channels(&network.bob, CHANNEL_COUNT - network.scids.len());
    let rare_scid = scids.pop().unwrap();
    network.bob.run_command(&["stop"]);
    network.bob.process.take().unwrap().child.wait().unwrap();
    write_history(&network.bob, &scids, rare_scid, forward_count);
    write_history_position(&network.bob, forward_count);
    network.bob.restart();
    let node = &network.bob;
    wait_until("the live peers reconnect", || node.get("/v1/getinfo")["active_channel_count"] == network.scids.len());
    create_invoices(node, invoice_count);
    assert_eq!(node.get("/v1/fees")["total"]["upfront_fee_msat"], 11 * forward_count);

    let middle_ms = &node.get(&format!("/v1/invoices?start_index={}", invoice_count / 2))["items"][0]["created_at_ms"];
    for command in [
        "getinfo",
        "listchannels",
        "listpeers",
        "reputation",
        "alerts",
        "listhtlcs",
        "listinvoices",
        &format!("listinvoices --start-index {} --limit 1000", invoice_count / 2),
        "listinvoices --reverse --limit 1000",
        "listinvoices --status open",
        "listinvoices --status settled --reverse",
        &format!("listinvoices --start-ms {middle_ms}"),
        &format!("listinvoices --end-ms {middle_ms} --reverse"),
        &format!("listinvoices --start-ms {middle_ms} --end-ms {middle_ms}"),
        &format!("listinvoices --label order-{}", invoice_count / 3),
        "listinvoices --settle-index 0",
        "listpayments",
        "listmovements --limit 1000",
        "closedchannels",
        "describegraph",
        "feereport",
        "feereport --last-hours 240",
        "explain",
        &format!("explain {}", forward_count / 2),
        "listforwards",
        "listforwards --status local_failed --oldest-first",
        &format!("listforwards --outgoing-scid {}", scids[0]),
        &format!("listforwards --outgoing-scid {rare_scid}"),
        &format!("listforwards --incoming-scid {} --outgoing-scid {}", scids[500], scids[600]),
    ] {
        print_latency(command, 9, || drop(node.run_command(&command.split(' ').collect::<Vec<_>>())));
    }
    let token = node.read_token(Scope::ReadOnly);
    // The requests of the dashboard, and the metrics.
    for path in [
        "/v1/getinfo",
        "/v1/channels",
        "/v1/peers",
        "/v1/admission",
        "/v1/alerts",
        &format!("/v1/htlcs?scid={}", scids[0]),
        &format!("/v1/fees?start_ms={}", SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() - 86_400_000),
        "/v1/fees/series?interval_ms=2000&interval_count=61",
        "/v1/fees/series?interval_ms=60000&interval_count=61",
        "/v1/fees/series?interval_ms=3600000&interval_count=25",
        "/v1/fees/series?interval_ms=86400000&interval_count=31",
        &format!("/v1/fees/series?interval_ms=86400000&interval_count=31&outgoing_scid={}", scids[0]),
        "/v1/forwards?status=local_failed&reverse=true&limit=1000",
        &format!("/v1/forwards?status=local_failed&reverse=true&limit=1000&outgoing_scid={}", scids[500]),
        "/v1/invoices?end_ms=1",
        "/v1/invoices?end_ms=1&reverse=true",
        "/v1/watchtower",
        "/metrics",
    ] {
        print_latency(path, 9, || assert_eq!(node.send_request(&token, "GET", path, "").0, 200));
    }

    print_peak_memory("peak node memory before the export", node);
    let started_at = Instant::now();
    let mut export = create_command(&node.directory, &["export"]).stdout(Stdio::piped()).spawn().unwrap();
    let mut rows = BufReader::with_capacity(1 << 20, export.stdout.take().unwrap());
    rows.skip_until(b'\n').unwrap();
    let pay = || assert_eq!(network.pay(1000)["status"], "settled");
    thread::scope(|scope| {
        let counter =
            scope.spawn(move || std::iter::repeat(()).take_while(|()| rows.skip_until(b'\n').unwrap() > 0).count());
        print_latency("invoice and payment during the export", 200, pay);
        assert!(!counter.is_finished(), "the export ended before the payments");
        assert_eq!(counter.join().unwrap() as u64, forward_count);
    });
    assert!(export.wait().unwrap().success());
    println!("{:88} {:.1?}", "export", started_at.elapsed());
    print_peak_memory("peak node memory after the export", node);
    print_latency("invoice and payment without an export", 200, pay);
}
