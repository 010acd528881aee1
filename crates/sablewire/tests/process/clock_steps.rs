//! A wall clock that steps ahead and back has no lasting effect.

use std::{fs::File, path::PathBuf, process::Command, thread, time::SystemTime};

use serde_json::json;

use crate::{network::*, testbed::*};

const TWO_HOURS_SECONDS: u64 = 2 * 3600;
const THIRTY_DAYS_SECONDS: u64 = 30 * 86_400;

/// The wall clock of the nodes that [`Self::restart_node`] starts.
struct AdjustableClock {
    library_path: PathBuf,
    offset_path: PathBuf,
}

impl AdjustableClock {
    fn new(testbed: &Testbed) -> Self {
        let [library_path, offset_path] =
            ["clock_offset.so", "clock_offset"].map(|name| testbed.directory.path().join(name));
        let source_path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/process/clock_offset.c");
        let output = Command::new("cc").args(["-shared", "-fPIC", source_path, "-o"]).arg(&library_path).output();
        assert!(output.as_ref().is_ok_and(|output| output.status.success()), "cc failed: {output:?}");
        File::create(&offset_path).unwrap();
        Self { library_path, offset_path }
    }

    fn restart_node(&self, node: &mut Node) {
        node.restart_with_environment(&[("LD_PRELOAD", &self.library_path), ("CLOCK_OFFSET_FILE", &self.offset_path)]);
    }

    fn set_offset(&self, offset_seconds: u64) {
        File::options().write(true).open(&self.offset_path).unwrap().set_len(offset_seconds).unwrap();
    }

    /// Also requires that `node` has read the new time.
    fn step_ahead(&self, node: &Node, offset_seconds: u64) {
        let min_time_ms = get_time_ms() + offset_seconds * 1000;
        self.set_offset(offset_seconds);
        wait_until("the node follows the clock", || get_node_time_ms(node) >= min_time_ms);
    }
}

fn get_time_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

fn get_node_time_ms(node: &Node) -> u64 {
    get_integer(&node.get_invoice(&node.create_invoice()), "/created_at_ms")
}

/// Starts a sender, a forwarder and a receiver. Only the node at `node_index` uses the returned clock.
fn start_chain_with_clock(node_index: usize) -> (Testbed, AdjustableClock, [Node; 3]) {
    let (testbed, mut nodes) = Testbed::create(["sender", "forwarder", "receiver"]);
    let clock = AdjustableClock::new(&testbed);
    nodes[1].set_config_value("history.max_age_days", 7);
    nodes[1].set_config_value("history.max_size_mib", 1);
    clock.restart_node(&mut nodes[node_index]);
    testbed.start_chain(&mut nodes);
    (testbed, clock, nodes)
}

#[test]
fn node_survives_a_start_before_1970() {
    let (testbed, [node]) = Testbed::create(["node"]);
    let (clock, mut command) = (AdjustableClock::new(&testbed), create_command(&node.directory, &["node"]));
    clock.set_offset(get_time_ms() / 1000 + THIRTY_DAYS_SECONDS);
    command.env("LD_PRELOAD", &clock.library_path).env("CLOCK_OFFSET_FILE", &clock.offset_path);
    command.env("CLOCK_OFFSET_IS_NEGATIVE", "1");
    let process = Process::spawn(command, node.directory.join("node.log"));
    let is_api_answering = || create_command(&node.directory, &["getinfo"]).output().unwrap().status.success();
    wait_until("the node starts", || process.read_log().contains("node started"));
    assert!(!is_api_answering());
    let log = process.read_log();
    assert!(log.contains("the system clock is before 1970") && !log.contains("panicked"), "{log}");
    clock.set_offset(0);
    wait_until("the API answers", is_api_answering);
    node.wait_until_synced();
}

#[test]
fn sender_pays_again_once_its_clock_is_corrected() {
    let (_testbed, clock, [sender, _forwarder, receiver]) = start_chain_with_clock(0);
    for offset_seconds in [TWO_HOURS_SECONDS, THIRTY_DAYS_SECONDS] {
        let (invoice, held_invoice) = (receiver.create_invoice(), receiver.create_hold_invoice(90_000));
        sender.start_payment(&held_invoice, json!({}));
        receiver.wait_for_invoice_status(&held_invoice, "accepted");
        clock.step_ahead(&sender, offset_seconds);
        clock.set_offset(0);
        sender.wait_for_channels(1);

        assert_status(&sender.pay_invoice(&invoice), "settled");
        receiver.settle_invoice(&held_invoice);
        assert_status(&sender.wait_for_payment(&held_invoice), "settled");
        assert!(get_node_time_ms(&sender) <= get_time_ms() + 1000);
    }
}

#[test]
fn fee_report_includes_the_forwards_after_a_clock_correction() {
    let (_testbed, clock, [sender, mut forwarder, receiver]) = start_chain_with_clock(1);
    let forward_payment = |forwarder: &Node| {
        [(forwarder, 2), (&sender, 1), (&receiver, 1)].iter().for_each(|(node, count)| node.wait_for_channels(*count));
        let invoice = receiver.create_invoice();
        assert_status(&sender.pay_invoice(&invoice), "settled");
        receiver.wait_for_invoice_status(&invoice, "settled");
    };
    let time_range = format!("start_ms={}&end_ms={}", get_time_ms() - 1000, get_time_ms() + 3_600_000);
    let assert_next_forward_is_reported = |forwarder: &Node| {
        let count_forwards = || get_integer(&forwarder.get(&format!("/v1/fees?{time_range}")), "/total/settled_count");
        let expected_count = count_forwards() + 1;
        forward_payment(forwarder);
        assert_eq!(count_forwards(), expected_count, "{}", forwarder.get("/v1/forwards"));
        let page = forwarder.get(&format!("/v1/forwards?{time_range}"));
        assert_eq!(page["items"].as_array().unwrap().len() as u64, expected_count, "{page}");
    };
    for offset_seconds in [TWO_HOURS_SECONDS, THIRTY_DAYS_SECONDS] {
        clock.step_ahead(&forwarder, offset_seconds);
        forward_payment(&forwarder);
        clock.set_offset(0);
        assert_next_forward_is_reported(&forwarder);
        clock.restart_node(&mut forwarder);
        assert_next_forward_is_reported(&forwarder);
    }
    assert_eq!(forwarder.get("/v1/fees")["total"]["settled_count"], 6);
}

#[test]
fn retention_deletes_nothing_while_the_clock_is_ahead() {
    // Retention deletes only complete files, which hold about 2,048 forwards with `history.max_size_mib = 1`.
    const CLIENT_COUNT: usize = 50;
    const FORWARDS_PER_CLIENT: usize = 45;
    let (_testbed, clock, [sender, mut forwarder, receiver]) = start_chain_with_clock(1);
    // A refusal is the cheapest kind of forward.
    forwarder.run_command(&["drain"]);
    thread::scope(|scope| {
        for _ in 0..CLIENT_COUNT {
            scope.spawn(|| {
                let route = [forwarder.node_id, receiver.node_id];
                let request = json!({"invoice": receiver.create_invoice().text, "route": route});
                for _ in 0..FORWARDS_PER_CLIENT {
                    // An overloaded sender makes no attempt.
                    wait_until("an attempt is made", || {
                        sender.post("/v1/payments", request.clone())["attempt_count"] == 1
                    });
                }
            });
        }
    });

    // Retention runs at each start.
    clock.step_ahead(&forwarder, THIRTY_DAYS_SECONDS);
    clock.restart_node(&mut forwarder);
    forwarder.wait_until_synced();
    clock.set_offset(0);
    assert_eq!(forwarder.run_command(&["export"]).lines().count() - 1, CLIENT_COUNT * FORWARDS_PER_CLIENT);
}
