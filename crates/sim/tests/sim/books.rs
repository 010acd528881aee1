//! The movements of a node's funds.

use sablewire_api::{HoldAction::*, Movement, MovementKind, MovementKind::*, MovementQuery};
use sablewire_proto::{Msat, Timestamp};
use sablewire_scenario::{FaultAction::*, NodeIndex};
use sablewire_sim::World;

use crate::support::*;

fn list_movements(world: &mut World, node: NodeIndex) -> Vec<Movement> {
    world.execute_command(node, |switch| switch.book_recent_fees());
    world.find_switch(node).unwrap().create_movement_reader().list_movements(&MovementQuery::default()).collect()
}

fn list_amounts(world: &mut World, node: NodeIndex, kind: MovementKind) -> Vec<i64> {
    let movements = list_movements(world, node).into_iter().filter(|movement| movement.kind == kind);
    movements.map(|movement| movement.amount_msat).collect()
}

#[test]
fn fees_are_summed_by_second_and_each_payment_has_a_movement() {
    let mut world = start_line();
    for _ in 0..3 {
        world.run_for(3000 - world.now_ms() % 1000);
        for action in [Settle, Fail, Settle] {
            send_payment(&mut world, &[A, B, C], action, 0);
        }
        world.run_for(600);
        world.inject_fault(B, PowerLoss, 0);
    }
    assert_promises(&mut world);
    // The default policy takes 1,100 msat for a success, and 1% of that for each attempt.
    assert_eq!(list_amounts(&mut world, A, Payment), [-1_001_100; 6]);
    assert_eq!(list_amounts(&mut world, A, AttemptFees), [-33; 3]);
    assert_eq!(list_amounts(&mut world, B, RoutingIncome), [2233; 3]);
    assert_eq!(list_amounts(&mut world, C, Receipt), [1_000_000; 6]);
}

#[test]
fn restored_node_books_its_lost_period_as_one_adjustment_while_htlcs_are_pending() {
    for restore in list_restores() {
        let mut world = start_line();
        world.back_up_disk(B);
        for _ in 0..4 {
            send_payment(&mut world, &[A, B, C], Settle, 0);
        }
        world.run_for(1000);
        restore_disk(&mut world, B, restore, 0);
        world.run_for(300);
        send_held_payment(&mut world, &[A, B, C], 20_000);
        world.run_for(10_000);
        assert_eq!(get_info(&world, B).pending_htlc_count, 2);
        assert_eq!(list_amounts(&mut world, B, Adjustment), [4 * 1111]);
        assert_promises(&mut world);
        assert_eq!(list_amounts(&mut world, B, Adjustment), [4 * 1111]);
    }
}

#[test]
fn transfer_that_arrives_during_an_outage_is_booked_once() {
    let mut world = start_line();
    world.inject_fault(C, Kill, 3000);
    let payee = world.plan.node_ids[C as usize];
    for nonce in [1, 1, 2] {
        world.execute_command(A, |switch| switch.transfer_funds(nonce, payee, Msat(500 * nonce))).unwrap().unwrap();
        world.run_for(500);
    }
    world.inject_fault(sablewire_sim::LEDGER, Kill, 0);
    world.run_for(10_000);
    assert_eq!(list_amounts(&mut world, C, TransferIn), [1500]);
    let transfers = list_movements(&mut world, A).into_iter().filter(|movement| movement.kind == TransferOut);
    let transfers = Vec::from_iter(transfers.map(|movement| (movement.amount_msat, movement.node_id)));
    assert_eq!(transfers, [(-500, Some(payee)), (-1000, Some(payee))]);
    assert!([A, C].into_iter().all(|node| list_amounts(&mut world, node, Adjustment).is_empty()));
}

#[test]
fn pages_equal_a_filter_of_all_movements_across_files_and_clock_steps() {
    let mut world = start_network(&[[A, B], [B, C]], |config| config.switch.result_batch_size = 2);
    for step_ms in [0, 600_000, -600_000, -500, -3000] {
        world.step_wall_clock(A, step_ms);
        for _ in 0..7 {
            send_payment(&mut world, &[A, B, C], Settle, 0);
            world.run_for(400);
        }
    }
    let all = list_movements(&mut world, A);
    assert_eq!(all.windows(2).filter(|pair| pair[1].time_ms < pair[0].time_ms).count(), 2);
    let reader = world.find_switch(A).unwrap().create_movement_reader();
    let times = Vec::from_iter(all.iter().step_by(9).map(|movement| Some(movement.time_ms)).chain([None]));
    for ((start_ms, end_ms), (reverse, kind)) in combine_cases(
        combine_cases(times.clone(), times),
        [(false, None), (true, None), (false, Some(Payment)), (true, Some(Payment)), (true, Some(ChannelOpen))],
    ) {
        let range = start_ms.unwrap_or_default()..end_ms.unwrap_or(Timestamp(u64::MAX));
        let is_match =
            |movement: &&Movement| range.contains(&movement.time_ms) && kind.is_none_or(|kind| kind == movement.kind);
        let mut expected = Vec::from_iter(all.iter().filter(is_match).cloned());
        if reverse {
            expected.reverse();
        }
        let (mut query, mut actual) =
            (MovementQuery { start_index: None, limit: 5, reverse, kind, start_ms, end_ms }, Vec::new());
        loop {
            let mut page = reader.read_page(&query);
            actual.append(&mut page.items);
            query.start_index = page.next_index;
            if page.next_index.is_none() {
                break;
            }
        }
        assert_eq!(actual, expected);
    }
}
