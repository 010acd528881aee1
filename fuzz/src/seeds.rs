//! Valid inputs for every target, from the fixtures of the stored formats and from a simulated network.

use std::{cell::RefCell, fs, path::Path, rc::Rc, sync::Arc};

use sablewire_api::{Hold, HoldAction, InvoiceRequest, PaymentOptions};
use sablewire_archive::{Archive, MemoryDirectory, NewRecord};
use sablewire_node::{NodeConfig, seed::parse_seed};
use sablewire_proto::{
    Msat, Preimage, Scid,
    crypto::{Keyring, Keys},
    encode,
    ledger::LedgerRequest,
};
use sablewire_routing::Graph;
use sablewire_scenario::{Assignment, Fault, FaultAction, FaultTarget, Payment, Phase, PhaseName, Placement, Regions};
use sablewire_sim::{Payload, SimulatedDisk};
use sablewire_store::{Wal, WalOptions};
use serde_json::json;

use crate::{
    input::{join_parts, split_frames},
    logs::get_wal_options,
    network::{build_scenario, start_world},
    text::{NODE_CONFIG, RUN_FILE_NAMES},
};

type AddSeed<'a> = &'a dyn Fn(&str, &[Vec<u8>]);

/// Writes one subdirectory of `directory` for each target.
pub fn write_seeds(directory: &Path) {
    let add_seed = |target: &str, parts: &[Vec<u8>]| {
        let bytes = join_parts(parts);
        fs::create_dir_all(directory.join(target)).unwrap();
        fs::write(directory.join(target).join(format!("seed-{:08x}", crc32fast::hash(&bytes))), bytes).unwrap();
    };
    (1..=4).for_each(|format| add_fixture_seeds(format, &add_seed));
    add_network_seeds(&add_seed);
    add_api_seeds(&add_seed);
    add_scenario_seeds(&add_seed);
    add_storage_seeds(&add_seed);
}

/// Returns the snapshot and the records of `disk`.
fn read_log(disk: SimulatedDisk) -> Vec<Vec<u8>> {
    let (_, recovered) = Wal::open_storage(disk, WalOptions::default(), 0).unwrap();
    [vec![recovered.snapshot.unwrap_or_default()], recovered.records].concat()
}

fn add_fixture_seeds(format: u8, add_seed: AddSeed) {
    let directory = format!("{}/../crates/sablewire/tests/fixtures/format-{format}", env!("CARGO_MANIFEST_DIR"));
    let read_file = |name: &str| fs::read(format!("{directory}/{name}")).unwrap_or_default();
    let read_text = |name: &str| String::from_utf8(read_file(name)).unwrap();
    let read_directory = |name: &str| {
        read_log(SimulatedDisk::from_contents([0, 1].map(|index| read_file(&format!("{name}/wal.{index}")))))
    };
    let config = NodeConfig::parse(&read_text("bob/node.toml")).unwrap();
    for node in ["alice", "bob", "carol"] {
        let node_id = Keys::from_seed(&parse_seed(&read_text(&format!("{node}/seed"))).unwrap()).node_id();
        let ids = encode(&[node_id, config.ledger.network_id]);
        add_seed("node_records", &[vec![ids], read_directory(&format!("{node}/data"))].concat());
    }
    add_seed("ledger_storage", &read_directory("ledger-data"));
    if let Some((magic, frames)) = read_file("bob/bob.backup").split_at_checked(19) {
        add_seed("backup", &[vec![vec![format - 1], magic.to_vec()], split_frames(frames)].concat());
    }
    let frames = split_frames(&read_file("bob/data/history/00000000000000000000.forwards1"));
    if let Some((_, events)) = frames.split_first() {
        add_seed("history", &[&[vec![], vec![0]], &frames[..]].concat());
        let header = encode(&(0..9_u64, vec![4..5_u64], [0, 1_u64 << 41, 0, 1]));
        add_seed("history", &[&[vec![0], header], events, &[vec![0; 4], vec![], vec![9]], &frames[..1]].concat());
    }
    if let Some((origin, _checksum)) = read_file("bob/data/wal.origin").split_last_chunk::<4>() {
        add_seed("witness", &[origin.to_vec(), vec![0; 64]]);
        add_seed("witness", &[origin.to_vec(), vec![], encode(&([1_u64; 4], 3_u8))]);
    }
    for text in [
        config.to_toml().unwrap(),
        read_text("bob/node.toml").replace("\n# ", "\n#"),
        read_text("ledger.toml"),
        read_text("bob/seed"),
    ] {
        add_seed("config", &[text.into()]);
    }
}

fn add_network_seeds(add_seed: AddSeed) {
    for (action, is_forced) in
        [(HoldAction::Settle, false), (HoldAction::Settle, true), (HoldAction::Fail, false), (HoldAction::Wait, true)]
    {
        let (mut world, envelopes) = (start_world(), Rc::new(RefCell::new(Vec::new())));
        let sink = Rc::clone(&envelopes);
        world.set_interceptor(move |_, envelope| {
            sink.borrow_mut().push(envelope.clone());
            true
        });
        let request = InvoiceRequest {
            amount_msat: Msat(1_000_000),
            hold: Some(Hold { duration_ms: 100, action }),
            payment_hash: (action == HoldAction::Wait).then(|| Preimage([1; 32]).compute_hash()),
            ..InvoiceRequest::default()
        };
        let invoice = world.execute_command(2, |switch| switch.create_invoice(request)).unwrap().unwrap().invoice;
        let text = invoice.encode(&world.get_keyring(2), &world.network_id).unwrap();
        add_seed("invoice", &[bech32::decode(&text).unwrap().1]);
        add_seed("invoice", &[text.into()]);
        world.execute_command(0, |switch| switch.send_payment(invoice, PaymentOptions::default()).unwrap());
        world.run_for(20);
        world.execute_command(0, |switch| switch.close_channel(Scid(1), is_forced).unwrap());
        for duration_ms in [0, 500, 20_000] {
            world.run_for(duration_ms);
            for node in world.list_nodes() {
                let ids = encode(&[world.plan.node_ids[node as usize], world.network_id]);
                let log = read_log(SimulatedDisk::from_contents(world.get_disk(node).get_contents()));
                add_seed("node_records", &[vec![ids], log].concat());
            }
        }
        world.inject_fault(1, FaultAction::Kill, 0);
        world.run_for(1000);
        let (mut messages, mut transactions) = (Vec::new(), Vec::new());
        for envelope in envelopes.take() {
            match envelope.payload {
                Payload::Peer(message) => {
                    add_seed("wire", &[encode(&message)]);
                    add_seed("peer_messages", &[encode(&message)]);
                    messages.extend((envelope.source == 0).then(|| encode(&message)));
                }
                Payload::Request(request) => {
                    let part = encode(&(envelope.source as u8 + 60, &request));
                    add_seed("wire", &[encode(&request)]);
                    add_seed("ledger_requests", &[&transactions[..], std::slice::from_ref(&part)].concat());
                    transactions.extend(matches!(request, LedgerRequest::Submit(_)).then_some(part));
                }
                Payload::Event(event) => add_seed("wire", &[encode(&event)]),
                _ => {}
            }
        }
        add_seed("peer_messages", &messages);
    }
    add_seed("onion", &[vec![0; 858]]);
    let encode_frame = |kind: u8, stream_id: u64, bytes: &[u8]| sablewire_proto::encode(&(kind, stream_id, bytes));
    add_seed(
        "multiplexer",
        &[encode_frame(0, 2, b"open"), encode_frame(1, 2, b"data"), encode_frame(2, 1, &[0]), encode_frame(3, 2, &[])],
    );
    sablewire_graph::fuzz::list_seeds().into_iter().for_each(|seed| add_seed("graph_service", &[seed]));
    add_seed("transport", &[vec![0, 0, 0, 3, 1], vec![2, 3, 0, 0, 0, 0]]);
    let config = NodeConfig::parse(NODE_CONFIG).unwrap();
    add_seed("standby", &sablewire_node::standby::fuzz::encode_sample_messages(config));
}

fn add_api_seeds(add_seed: AddSeed) {
    let mut world = start_world();
    let request = InvoiceRequest { amount_msat: Msat(1_000_000), ..InvoiceRequest::default() };
    let invoice = world.execute_command(2, |switch| switch.create_invoice(request)).unwrap().unwrap().invoice;
    let (node_ids, preimage) = (&world.plan.node_ids, Preimage([1; 32]));
    let hold = json!({"duration_ms": 100, "action": "wait"});
    let requests = [
        (
            16 + 7,
            json!({"scid": 2, "base_fee_msat": 1, "fee_rate_ppm": 1, "upfront_fee_ppm": 1, "cltv_expiry_delta": 40, "max_htlc_count": 9, "min_htlc_msat": 1, "max_htlc_msat": 9_000_000, "max_in_flight_msat": 9_000_000}),
        ),
        (16 + 9, json!({"max_incoming_htlc_count": 5, "max_outgoing_msat": 9_000_000})),
        (32, json!({"amount_msat": 100_000, "expiry_ms": 9000, "hold": hold, "payment_hash": preimage.compute_hash()})),
        (1, json!({"fee_limit_msat": 9000, "max_attempt_count": 2, "max_expiry_tick": 900, "idempotency_key": "key"})),
        (1, json!({"route": node_ids[1..], "expiry_tick": 200, "endorsed": true})),
        (32 + 3, json!({"preimage": preimage})),
        (2, json!({"invoice": invoice})),
        (5, json!({"peer": node_ids[2], "capacity_msat": 9_000_000, "push_msat": 1})),
        (6, json!({"force": true})),
        (8, json!({"node_id": node_ids[1], "amount_msat": 1})),
        (10, json!({"id": 1, "command": {"pay": {"invoice": invoice}}})),
    ];
    let encode_request = |selector: u8, body: &str| [&[selector], body.as_bytes()].concat();
    let parts = requests.each_ref().map(|(selector, body)| encode_request(*selector, &body.to_string()));
    // A mutation of decimal digits rarely reaches the limit of an integer type.
    for (index, (selector, body)) in requests.iter().enumerate() {
        let text = body.to_string();
        for offset in text.match_indices("\":").map(|(offset, _)| offset + 2) {
            let remainder = text[offset..].trim_start_matches(|character: char| character.is_ascii_digit());
            let limits = [0, u16::MAX.into(), u32::MAX.into(), 1 << 50, u64::MAX / 2, u64::MAX];
            for limit in limits.into_iter().filter(|_| offset + remainder.len() < text.len()) {
                let mut parts = parts[..6.max(index + 1)].to_vec();
                parts[index] = encode_request(*selector, &format!("{}{limit}{remainder}", &text[..offset]));
                add_seed("api", &parts);
            }
        }
    }
    add_seed("api", &parts);
    add_seed("api", &[encode_request(11, "start_index=1&limit=2&reverse=true&status=settled&end_ms=5")]);
}

fn add_scenario_seeds(add_seed: AddSeed) {
    let (mut scenario, directory) = (build_scenario(), tempfile::tempdir().unwrap());
    let read_file = |name: &str| fs::read(directory.path().join(name)).unwrap();
    scenario.phases = vec![Phase { name: PhaseName::Baseline, duration_ms: 1000 }];
    scenario.payments = vec![Payment { receiver: 2, amount_msat: Msat(1_000_000), ..Payment::default() }; 2];
    scenario.faults =
        vec![Fault { time_ms: 500, action: FaultAction::EmptyDisk, target: FaultTarget::Node(0), duration_ms: 5 }];
    let nodes = (0..scenario.topology.node_count() as u32).map(|node| node % 2).collect();
    let assignment = Assignment { nodes, replicas: vec![0] };
    let regions = Regions { round_trip_ms: vec![vec![0, 10], vec![10, 0]], assignment: assignment.clone() };
    scenario.placement =
        Placement { regions: Some(regions), host_names: vec!["east".into(), "west".into()], hosts: Some(assignment) };
    for target in [FaultTarget::Region(1), FaultTarget::Host(1)] {
        scenario.faults.push(Fault { time_ms: 900, action: FaultAction::Pause, target, duration_ms: 5 });
    }
    let records = sablewire_sim::simulate_scenario(&scenario, &Default::default(), |_| {}).unwrap();
    sablewire_audit::write_run(directory.path(), &scenario, &records).unwrap();
    add_seed("run_files", &RUN_FILE_NAMES.map(read_file));
    add_seed("import", &[read_file(RUN_FILE_NAMES[1])]);
    let policy = json!({"time_lock_delta": 80, "min_htlc": "1000", "fee_base_msat": "7", "fee_rate_milli_msat": "250"});
    let edge = json!({"channel_id": "1", "node1_pub": "aa", "node2_pub": "bb", "capacity": "500", "node1_policy": policy, "node2_policy": null});
    add_seed("import", &[json!({"nodes": [{"pub_key": "aa", "alias": "hub"}], "edges": [edge]}).to_string().into()]);
    let channel = json!({"source": "aa", "destination": "bb", "short_channel_id": "1x2x3", "amount_msat": 500_000, "active": true, "base_fee_millisatoshi": 1, "fee_per_millionth": 2, "delay": 40, "htlc_minimum_msat": "1msat", "htlc_maximum_msat": 9000});
    add_seed("import", &[json!({"channels": [channel]}).to_string().into()]);
    let plan = start_world().plan;
    Graph::from_snapshot(&plan.build_graph_snapshot()).write_file(directory.path().join("graph")).unwrap();
    add_seed("graph", &[read_file("graph")]);
    add_seed("config", &[serde_json::to_vec(&plan.genesis).unwrap()]);
}

fn add_storage_seeds(add_seed: AddSeed) {
    let directory = tempfile::tempdir().unwrap();
    let (mut wal, _) = Wal::open(directory.path(), get_wal_options()).unwrap();
    for _ in 0..2 {
        wal.write_snapshot(b"snapshot").unwrap();
        wal.append(b"record").unwrap();
    }
    let mut files = ["wal.0", "wal.1"].map(|name| fs::read(directory.path().join(name)).unwrap());
    let length = files[0].len().max(files[1].len());
    files.iter_mut().for_each(|file| file.resize(length, 0));
    add_seed("wal", &[files.concat()]);

    let directory = Arc::new(MemoryDirectory::default());
    let record =
        NewRecord { index: 1, keys: vec![b"key".into()], sequence: Some(1), times: Default::default(), value: vec![7] };
    _ = Archive::new(directory.clone(), "archive".into()).start_batch(vec![record]).run();
    let (_, file) = directory.list_files().pop_first().unwrap();
    let (records, keys) = (file[..21].to_vec(), file[21..37].to_vec());
    add_seed("archive", &[records, keys, encode(&[1, u64::MAX]), vec![0xFF; 64], encode(&[0_u16, 1, 1, 0, 200, 50])]);

    let entry = b"entry".to_vec();
    let tail = (1_u64, 0_u32, false, [0_u64, 5], vec![(1_u64, [0_u32, 5, 0])]);
    let changes = (
        0_u64,
        (2_u64, 0_u8, [0_u32; 2]),
        (2_u64, 2_u8, &entry),
        (1_u64, 4_u8, 0_u64, &entry),
        (1_u64, 3_u8, 1_u64, 0_u32),
    );
    add_seed("host_log", &[vec![], encode(&(0_u64, vec![tail])), encode(&changes)]);
    let legacy_tail = ([1_u64; 4], &entry);
    add_seed("host_log", &[vec![1], encode(&vec![legacy_tail]), encode(&(2_u8, legacy_tail))]);
    add_seed("host_protocol", &[encode(&(15_u64, 2_u16, 9_u32, 1_u8, 1_u64))]);
    add_seed(
        "host_protocol",
        &[encode(&(0_u64, 0_u64, 9_u32, 1_u8, 1_u64)), encode(&(0_u64, 0_u64, vec![0_u8; 3000]))],
    );
    let ([local, remote], data) = ([[1_u64, 0], [2, 0]], vec![7_u8; 8]);
    let frames = [encode(&(0_u8, local, remote)), encode(&(2_u8, local, 100_u32)), encode(&(1_u8, local, true, &data))];
    let [open, credit, message] = frames.map(|frame| encode(&(10_u8, frame)));
    add_seed("host_trunk", &[vec![0], open, credit, vec![4; 50], message, vec![6; 9], vec![8], vec![2]]);
}
