//! A network that drops every packet without telling either end.

use std::{
    env,
    process::Command,
    thread,
    time::{Duration, Instant},
};

use sablewire_node::Scope;
use serde_json::json;

use crate::network::*;

/// Drops every loopback packet of the calling thread's network namespace on arrival, by giving it a wrong MAC address.
const CUT_ARGUMENTS: &str = "neigh replace 0.0.0.0 lladdr 02:00:00:00:00:01 dev lo nud permanent";
const HEAL_ARGUMENTS: &str = "neigh replace 0.0.0.0 lladdr 00:00:00:00:00:00 dev lo nud permanent";

fn run_ip_command(arguments: &str) {
    assert!(Command::new("ip").args(arguments.split(' ')).status().unwrap().success(), "ip {arguments}");
}

/// Affects only the calling thread and the processes that it starts.
#[allow(unsafe_code)]
fn enter_new_network_namespace() {
    // SAFETY: only unsharing the descriptor table could invalidate anything that this process owns.
    unsafe { rustix::thread::unshare_unsafe(rustix::thread::UnshareFlags::NEWNET) }.unwrap();
    run_ip_command("link set lo up");
}

#[test]
#[ignore = "needs root and iproute2, and measures a latency"]
fn channels_and_ledger_are_usable_within_a_second_of_a_silent_cut() {
    enter_new_network_namespace();
    let network = Network::start();
    // carol fulfills this payment during the cut, so that her connection has data to retransmit.
    let request = json!({"amount_msat": 1000, "hold": {"duration_ms": 1000, "action": "settle"}});
    let invoice = network.carol.post("/v1/invoices", request);
    network.alice.post("/v1/payments?wait=false", json!({"invoice": invoice["invoice"]}));
    wait_until("carol holds the payment", || network.carol.get("/v1/invoices")["items"][0]["status"] == "accepted");

    run_ip_command(CUT_ARGUMENTS);
    thread::sleep(Duration::from_millis(env::var("CUT_MS").map_or(15_000, |text| text.parse().unwrap())));
    run_ip_command(HEAL_ARGUMENTS);
    let healed_at = Instant::now();
    let durations = thread::scope(|scope| {
        let ledger_check = scope.spawn(|| {
            let token = network.alice.read_token(Scope::Admin);
            let body = json!({"peer": network.bob.node_id, "capacity_msat": CAPACITY_MSAT}).to_string();
            wait_until("a channel opens", || {
                network.alice.send_request(&token, "POST", "/v1/channels", &body).0 == 200
            });
            healed_at.elapsed()
        });
        wait_until("a payment settles", || network.pay(1000)["status"] == "settled");
        [healed_at.elapsed(), ledger_check.join().unwrap()]
    });
    println!("a payment and a ledger transaction completed {durations:?} after the cut");
    assert!(durations.iter().all(|duration| *duration < Duration::from_secs(1)), "{durations:?}");
}
