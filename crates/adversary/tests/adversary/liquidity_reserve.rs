//! The liquidity reserve on whole nodes, with the channel policy and the ticks of `sablewire init`.

use sablewire_admission::AdmissionConfig;
use sablewire_adversary::{Environment, Graph, list_cases};
use sablewire_proto::{Msat, Tick};
use sablewire_scenario::{NodeIndex, Outcome, Payment, PaymentClass, Scenario, Topology};
use sablewire_sim::simulate_scenario;

const TICK_MS: u64 = 1000;
/// Of the target, which is the channel from node 0 to node 1.
const BALANCE_MSAT: u64 = 1_000_000_000;
const PAYMENT_MSAT: u64 = 1_000_000;
const PAYMENT_COUNT: u64 = 50;
const CUSTOMER_PATH: [NodeIndex; 4] = [2, 0, 1, 3];
const STRANGER_PATH: [NodeIndex; 4] = [4, 0, 1, 5];

fn build_scenario(payments: Vec<Payment>) -> Scenario {
    let mut topology = Topology { aliases: (0..6).map(|node| format!("node{node}")).collect(), channels: Vec::new() };
    topology.connect_nodes([0, 1], Msat(2 * BALANCE_MSAT));
    for nodes in [CUSTOMER_PATH, STRANGER_PATH].as_flattened().chunks(2) {
        topology.connect_nodes([nodes[0], nodes[1]], Msat(20 * BALANCE_MSAT));
    }
    Scenario { tick_ms: TICK_MS, topology, payments, ..Scenario::default() }
}

fn build_payment(time_ms: u64, path: &[NodeIndex], amount_msat: u64) -> Payment {
    let (sender, receiver, route) = (path[0], path[path.len() - 1], Some(path[1..].into()));
    Payment { time_ms, sender, receiver, amount_msat: Msat(amount_msat), route, ..Payment::default() }
}

fn count_settled_payments(scenario: &Scenario) -> u64 {
    let records = simulate_scenario(scenario, &AdmissionConfig::default(), |_| {}).unwrap();
    records.results.iter().filter(|result| result.is_settled()).count() as u64
}

#[test]
fn customer_keeps_paying_while_a_stranger_holds_large_htlcs() {
    // With paths of three nodes, the target's peer is the receiver, and no later hop enforces a price.
    for (case_name, node_count, interval_ms, hold_ms) in [
        ("frequent payments", 4, 100, 0),
        ("hold at the peer", 3, 100, 0),
        ("infrequent payments", 4, 15_000, 0),
        ("long holds", 4, 1000, 30_000),
    ] {
        let jam_start_ms = PAYMENT_COUNT * interval_ms + hold_ms + 1000;
        let payments = [0, jam_start_ms + 2000].into_iter().flat_map(|start_ms| {
            (0..PAYMENT_COUNT).map(move |index| Payment {
                hold_ms,
                ..build_payment(start_ms + index * interval_ms, &CUSTOMER_PATH[..node_count], PAYMENT_MSAT)
            })
        });
        let remaining_msat = BALANCE_MSAT - PAYMENT_COUNT * PAYMENT_MSAT;
        let jams =
            [999, 900, 750, 500, 250, 125, 62, 31, 16, 8, 4, 2, 1].into_iter().zip(0..).map(|(permille, index)| {
                Payment {
                    class: PaymentClass::Attack,
                    outcome: Outcome::Timeout,
                    expiry_tick: Some(Tick(jam_start_ms / TICK_MS + 800)),
                    ..build_payment(
                        jam_start_ms + 100 * index,
                        &STRANGER_PATH[..node_count],
                        remaining_msat / 1000 * permille,
                    )
                }
            });
        let scenario = build_scenario(payments.chain(jams).collect());
        assert_eq!(count_settled_payments(&scenario), 2 * PAYMENT_COUNT, "{case_name}");
    }
}

#[test]
fn long_holds_leave_the_balance_that_a_busy_channel_needs() {
    for node_count in [3, 4] {
        // The customer pays 80% of the balance within 40 s.
        let payments = (0..400).map(|index| build_payment(100 * index, &CUSTOMER_PATH[..node_count], 2 * PAYMENT_MSAT));
        let holds = (0..3).map(|index| Payment {
            class: PaymentClass::Attack,
            outcome: Outcome::Fail,
            hold_ms: 900_000,
            ..build_payment(5000 + 100 * index, &STRANGER_PATH[..node_count], BALANCE_MSAT / 100 * 16)
        });
        assert_eq!(count_settled_payments(&build_scenario(payments.chain(holds).collect())), 400, "{node_count} nodes");
    }
}

#[test]
fn idle_channel_forwards_its_whole_balance() {
    for permille in [750, 900, 999] {
        let mut scenario = build_scenario(vec![build_payment(0, &STRANGER_PATH, BALANCE_MSAT / 1000 * permille)]);
        scenario.topology.channels[0].policies[0].max_in_flight_msat = Msat(BALANCE_MSAT);
        assert_eq!(count_settled_payments(&scenario), 1, "{permille} permille of the balance");
    }
}

#[test]
fn victims_keep_their_success_in_the_init_case_with_large_htlcs() {
    let case = list_cases().into_iter().find(|case| case.name == "init-large-htlcs").unwrap();
    let environment = Environment::new(&Graph::HubHeavy, 1).unwrap();
    let measurement = case.measure_policy(&environment, &AdmissionConfig::default()).unwrap();
    assert!(measurement.victim_retention.unwrap() >= 0.99, "{measurement:?}");
}
