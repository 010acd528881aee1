//! Expected failures, as in `known_issues`, for splices and liquidity management.

use sablewire_scenario::FaultAction;
use sablewire_sim::LEDGER;

use crate::{
    liquidity::{LARGE_AMOUNT, get_fees, send_payments, start_line_with},
    splices::complete_splice,
    support::*,
};

#[test]
#[should_panic(expected = "K353:")]
fn node_without_the_ledger_reconnects_a_spliced_channel() {
    let mut world = start_network(&[[A, B]], |_| {});
    world.run_for(100);
    world.partition_hosts(B, LEDGER, 20_000);
    complete_splice(&mut world, A, AB, AMOUNT, false);
    reconnect_hosts(&mut world, A, B);
    world.run_for(5000);
    assert!(world.find_switch(A).unwrap().find_channel(AB).unwrap().is_active, "K353: the channel is inactive");
}

#[test]
#[should_panic(expected = "K354:")]
fn restored_node_returns_to_the_fees_of_its_operator() {
    let mut world = start_line_with(|config| config.max_fee_multiplier = 5);
    world.back_up_disk(B);
    send_payments(&mut world, &[A, B, C], LARGE_AMOUNT, 7);
    assert_eq!(get_fees(&world), (3000, 300));
    world.inject_fault(B, FaultAction::StaleDisk, 0);
    world.run_for(2000);
    send_payments(&mut world, &[C, B, A], LARGE_AMOUNT, 7);
    world.run_for(130_000);
    assert_eq!(get_fees(&world), (1000, 100), "K354: the fees stay raised");
}
