//! Times the operator commands on a running node with 1,000 channels and 10 million forwards, and the latency of
//! payments through it during an export. The forwards are synthetic, and only two of the channels have a live peer.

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

use network::{Network, Node, create_command};
use rand::Rng;
use sablewire_api::{ForwardError, ForwardEvent, ForwardStatus};
use sablewire_node::{Scope, get_history_directory, history::HistoryWriter};
use sablewire_proto::{Msat, NodeId, Scid, Timestamp};
use serde_json::json;

const CHANNEL_COUNT: usize = 1000;
const DEFAULT_FORWARD_COUNT: u64 = 10_000_000;
/// Above the indices of the forwards that the node itself makes during the benchmark.
const FIRST_INDEX: u64 = 1_000_000;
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
            index: FIRST_INDEX + offset,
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

fn print_latency(name: &str, run_count: usize, mut operation: impl FnMut()) {
    let time_run = |_| {
        let started_at = Instant::now();
        operation();
        started_at.elapsed()
    };
    let mut durations: Vec<Duration> = (0..run_count).map(time_run).collect();
    durations.sort();
    println!("{name:64} median {:>8.1?}  maximum {:>8.1?}", durations[run_count / 2], durations[run_count - 1]);
}

fn print_peak_memory(name: &str, node: &Node) {
    let status = fs::read_to_string(format!("/proc/{}/status", node.process.as_ref().unwrap().child.id())).unwrap();
    println!("{name:64} {}", status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap().trim());
}

fn main() {
    let forward_count = std::env::var("FORWARD_COUNT").map_or(DEFAULT_FORWARD_COUNT, |text| text.parse().unwrap());
    let network = Network::start();
    let node = &network.bob;
    let mut scids = open_channels(node, CHANNEL_COUNT - network.scids.len());
    let rare_scid = scids.pop().unwrap();
    write_history(node, &scids, rare_scid, forward_count);
    assert_eq!(node.get("/v1/fees")["total"]["upfront_fee_msat"], 11 * forward_count);

    for command in [
        "getinfo",
        "listchannels",
        "listpeers",
        "reputation",
        "feereport",
        "feereport --last-hours 240",
        "explain",
        &format!("explain {}", FIRST_INDEX + forward_count / 2),
        "listforwards",
        "listforwards --status local_failed --oldest-first",
        &format!("listforwards --outgoing-scid {}", scids[0]),
        &format!("listforwards --outgoing-scid {rare_scid}"),
        &format!("listforwards --incoming-scid {} --outgoing-scid {}", scids[500], scids[600]),
    ] {
        print_latency(command, 9, || drop(node.run_command(&command.split(' ').collect::<Vec<_>>())));
    }
    let token = node.read_token(Scope::ReadOnly);
    for path in ["/v1/channels", "/v1/peers", "/v1/admission", "/v1/alerts", "/v1/forwards?reverse=true", "/metrics"] {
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
    println!("{:64} {:.1?}", "export", started_at.elapsed());
    print_peak_memory("peak node memory after the export", node);
    print_latency("invoice and payment without an export", 200, pay);
}
