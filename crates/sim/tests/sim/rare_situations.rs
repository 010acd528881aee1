//! A checked schedule for each situation that occurs only 0.7 to 5 times in 300 seeded ones.

use sablewire_api::HoldAction::{Fail, Settle};
use sablewire_proto::graph::ChannelPolicy;
use sablewire_scenario::FaultAction::Kill;
use sablewire_sim::{
    LEDGER, Situation, World,
    campaign::cheater::{Cheat, install_cheater},
};

use crate::support::*;

type Schedule = fn() -> World;

pub const RARE_SITUATIONS: [(Situation, Schedule); 8] = [
    (Situation::SupersededUpdate, pay_through_superseded_process),
    (Situation::UnfundedLateSettle, || settle_late_without_funds(0)),
    (Situation::Carrier, || settle_late_without_funds(10)),
    (Situation::StalePayout, close_with_stale_evidence),
    (Situation::Refund, close_with_stale_evidence),
    (Situation::ReplacedPart, || crate::parts::pay_beside_empty_forwarder(B)),
    (Situation::ReplayedOnion, replay_onion),
    (Situation::Refill, crate::liquidity::refill_drained_channel),
];

#[test]
fn each_rare_situation_occurs_and_violates_no_promise() {
    for (situation, run_schedule) in RARE_SITUATIONS {
        println!("case {situation:?}");
        let mut world = run_schedule();
        assert_promises(&mut world);
        assert!(world.compute_coverage().get_count(situation) > 0, "the schedule lacks {situation:?}");
    }
}

/// Only the copy of B reaches the ledger, and it reaches no peer.
fn pay_through_superseded_process() -> World {
    let mut world = start_line();
    [A, B, C].into_iter().for_each(|node| world.partition_hosts(node, LEDGER, 5000));
    let copy = world.start_second_copy(B, 60_000).unwrap();
    [A, C].into_iter().for_each(|peer| world.partition_machines(copy, world.get_primary(peer), 5000));
    wait_until(&mut world, |world| world.get_primary(B) == copy);
    assert_route_is_usable(&mut world, &[A, B, C]);
    world
}

/// B has detached its outgoing HTLC when A returns with the settle. Its account is empty, and its channel has
/// `max_htlc_count` slots for a carrier.
fn settle_late_without_funds(max_htlc_count: u16) -> World {
    let mut world = start_network(&[[A, B], [B, C]], |config| {
        (config.switch.max_stall_ticks, config.unfunded_nodes) = (Some(60), vec![B]);
    });
    world.allow_long_outages();
    let payment_hash = send_payment(&mut world, &[A, B, C], Settle, 100);
    let policy = ChannelPolicy { max_htlc_count, ..ChannelPolicy::default() };
    world.execute_command(B, |switch| switch.set_channel_policy(BC, policy)).unwrap().unwrap();
    wait_for_decision(&mut world, A, payment_hash);
    [B, C].into_iter().for_each(|node| world.inject_fault(node, Kill, 10_000));
    world.run_for(10);
    world.inject_fault(A, Kill, 20_000);
    world
}

/// A has received two payments since its backup, and B is down for the whole dispute window. B has stored the acknowledgement
/// of the first settle, which it therefore pays by a refund.
fn close_with_stale_evidence() -> World {
    let mut world = start_network(&[[A, B]], |config| {
        (config.switch.max_stall_ticks, config.ledger.dispute_window_ticks) = (Some(60), 100);
    });
    world.allow_long_outages();
    world.back_up_disk(A);
    (0..2).for_each(|_| assert_route_is_usable(&mut world, &[B, A]));
    world.run_for(1000);
    world.inject_fault(B, Kill, 30_000);
    restore_disk(&mut world, A, Restore::Backup, 0);
    world.run_for(1000);
    world.close_channel(A, AB, true);
    world
}

fn replay_onion() -> World {
    let mut world = start_network(&[[A, B], [B, C], [C, D]], |_| {});
    install_cheater(&mut world, B, Cheat::ReplayOnion, false, 0..5000);
    let invoice = create_swap_invoice(&mut world, D, Fail);
    pay_invoice(&mut world, &[A, B, C, D], &invoice, None);
    world.run_for(5000);
    world
}
