//! Payments under default settings across long paths, resets, planned stops and closes.

use std::{
    fs, io,
    net::{Shutdown, SocketAddr, TcpListener, TcpStream},
    sync::{Arc, Mutex},
    thread,
    time::{Duration, Instant},
};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::{network::*, testbed::*};

/// Starts one payment of `sender` in each `interval`, and returns their results.
fn pay_at_interval(sender: &Node, invoices: &[TestInvoice], interval: Duration) -> Vec<Value> {
    for invoice in invoices {
        sender.start_payment(invoice, json!({}));
        thread::sleep(interval);
    }
    invoices.iter().map(|invoice| sender.wait_for_payment(invoice)).collect()
}

/// Starts a payment of 1 sat that `receiver` holds for longer than the test runs.
fn start_hold(sender: &Node, receiver: &Node) -> TestInvoice {
    let hold = json!({"duration_ms": 100_000, "action": "wait"});
    let invoice = receiver.create_invoice_with(json!({"amount_msat": 1000, "hold": hold}));
    sender.start_payment(&invoice, json!({}));
    receiver.wait_for_invoice_status(&invoice, "accepted");
    invoice
}

/// Makes peers reach `node` through a relay, which adds its sockets to `sockets`.
fn announce_relay(node: &mut Node, sockets: Arc<Mutex<Vec<TcpStream>>>) {
    let target = node.config.listen_address;
    let listener = TcpListener::bind(SocketAddr::new(target.ip(), 0)).unwrap();
    node.set_config_value("announced_address", listener.local_addr().unwrap().to_string());
    thread::spawn(move || {
        for incoming in listener.incoming().flatten() {
            let Ok(outgoing) = TcpStream::connect(target) else { continue };
            for ends in [[&incoming, &outgoing], [&outgoing, &incoming]] {
                let [mut source, mut sink] = ends.map(|socket| socket.try_clone().unwrap());
                sink.set_nodelay(true).unwrap();
                thread::spawn(move || (io::copy(&mut source, &mut sink), sink.shutdown(Shutdown::Both)));
            }
            sockets.lock().unwrap().extend([incoming, outgoing]);
        }
    });
}

#[test]
fn long_path_causes_no_overload_refusal() {
    let (testbed, mut nodes) = Testbed::create(["near", "sender", "far"]);
    nodes[2].set_config_value("testing.link_delay_ms", 600);
    testbed.start_chain(&mut nodes);
    let [near, sender, far] = &nodes;
    let invoices: Vec<_> = (0..80).map(|index| if index % 8 == 0 { near } else { far }.create_invoice()).collect();
    for payment in pay_at_interval(sender, &invoices, Duration::from_millis(80)) {
        assert_status(&payment, "settled");
    }
}

#[test]
fn payment_directly_after_a_start_settles() {
    let (testbed, mut nodes) = Testbed::create(["sender", "receiver"]);
    nodes[1].set_config_value("testing.link_delay_ms", 1000);
    testbed.start_chain(&mut nodes);
    let [mut sender, receiver] = nodes;
    let invoice = receiver.create_invoice();
    sender.restart();
    assert_status(&sender.pay_invoice(&invoice), "settled");
}

#[test]
fn planned_restart_does_not_wait_for_a_hold_and_fails_no_payment() {
    let (_testbed, [sender, mut forwarder, receiver]) = Testbed::create_chain(["sender", "forwarder", "receiver"]);
    let invoices: Vec<_> = (0..50).map(|_| receiver.create_invoice()).collect();
    let held_invoice = start_hold(&sender, &receiver);
    thread::scope(|scope| {
        let payments = scope.spawn(|| pay_at_interval(&sender, &invoices, Duration::from_millis(100)));
        let started_at = Instant::now();
        forwarder.run_command(&["drain", "--stop", "--timeout-seconds", "10"]);
        assert!(forwarder.process.take().unwrap().child.wait().unwrap().success());
        assert!(started_at.elapsed() <= Duration::from_secs(5), "the stop took {:?}", started_at.elapsed());
        forwarder.restart();
        payments.join().unwrap().iter().for_each(|payment| assert_status(payment, "settled"));
    });
    receiver.settle_invoice(&held_invoice);
    assert_status(&sender.wait_for_payment(&held_invoice), "settled");
}

#[test]
fn close_names_the_held_htlc_and_can_be_cancelled() {
    let (testbed, mut nodes) = Testbed::create(["sender", "receiver"]);
    let scid = testbed.start_chain(&mut nodes)[0];
    let ([sender, receiver], scid_text) = (&nodes, scid.to_string());
    let held_invoice = start_hold(sender, receiver);
    let output = create_command(&sender.directory, &["closechannel", &scid_text]).output().unwrap();
    let warning = String::from_utf8(output.stderr).unwrap();
    assert!(warning.contains(&format!("outgoing HTLC 0 of channel {scid} (amount_msat 1000")), "{warning}");
    assert_status(&sender.pay_invoice(&receiver.create_invoice()), "settled");

    assert_eq!(sender.run_json_command(&["closechannel", &scid_text, "--cancel"])["state"], "open");
    assert_eq!(sender.run_json_command(&["closechannel", &scid_text])["state"], "closing");
    receiver.cancel_invoice(&held_invoice);
    sender.wait_for_payout(scid);
    assert_command_fails(&sender.directory, &["closechannel", &scid_text, "--cancel"], 2, "cannot be cancelled");
}

#[test]
fn most_payments_cross_a_connection_that_is_reset_every_second() {
    let (testbed, mut nodes) = Testbed::create(["sender", "forwarder", "receiver"]);
    let sockets = Arc::new(Mutex::new(Vec::new()));
    nodes.iter_mut().for_each(|node| announce_relay(node, Arc::clone(&sockets)));
    testbed.start_chain(&mut nodes);
    let [sender, _, receiver] = &nodes;
    let invoices: Vec<_> = (0..150).map(|_| receiver.create_invoice()).collect();
    let payments = thread::scope(|scope| {
        let payments = scope.spawn(|| pay_at_interval(sender, &invoices, Duration::from_millis(100)));
        while !payments.is_finished() {
            thread::sleep(Duration::from_millis(950));
            sockets.lock().unwrap().drain(..).for_each(|socket| drop(socket.shutdown(Shutdown::Both)));
        }
        payments.join().unwrap()
    });
    let settled_count = payments.iter().filter(|payment| payment["status"] == "settled").count();
    println!("{settled_count} of 150 settled");
    assert!(settled_count >= 120, "{settled_count} of 150 settled");
}

#[test]
fn node_that_is_ended_by_a_signal_and_moved_keeps_its_open_invoices() {
    let (_testbed, [sender, mut receiver]) = Testbed::create_chain(["sender", "receiver"]);
    for signal in [Signal::TERM, Signal::INT] {
        let invoice = receiver.create_invoice();
        let mut process = receiver.process.take().unwrap();
        kill_process(Pid::from_child(&process.child), signal).unwrap();
        let exit_status = process.child.wait().unwrap();

        let old_directory = receiver.directory.join(format!("data-{}", signal.as_raw()));
        fs::rename(&receiver.config.data_directory, &old_directory).unwrap();
        copy_directory(&old_directory, &receiver.config.data_directory);
        receiver.restart_without_witness();
        sender.wait_for_channels(1);
        assert_status(&sender.pay_invoice(&invoice), "settled");
        assert!(exit_status.success(), "{exit_status}");
    }
}

#[test]
fn new_ledger_has_a_dispute_window_of_four_days_and_an_existing_one_keeps_its_own() {
    for (tick_ms, first_setting, expected_ticks) in
        [(50, "", 6_912_000), (1000, "", 345_600), (600_000, "", 2016), (1000, "dispute_window_ticks = 2016", 2016)]
    {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path();
        let address = SocketAddr::from(([127, rand::random_range(1..255), rand::random(), 1], 9730));
        for setting in [first_setting, ""] {
            let config = format!("listen_address = \"{address}\"\n[parameters]\ntick_ms = {tick_ms}\n{setting}\n");
            fs::write(path.join("ledger.toml"), config).unwrap();
            run_command(path, &["ledger", "id"]);
            let _ledger = Process::spawn(create_command(path, &["ledger"]), path.join("ledger.log"));
            let status: Value = serde_json::from_str(&run_command(path, &["ledger", "status", "--json"])).unwrap();
            assert_eq!(get_integer(&status, "/parameters/dispute_window_ticks"), expected_ticks, "tick_ms {tick_ms}");
        }
    }
}
