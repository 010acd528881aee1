//! Many expiries or closes at once, and long outages.

use sablewire_api::{HoldAction, PaymentStatus};
use sablewire_proto::{Scid, Tick, ledger::LedgerRequest};
use sablewire_scenario::{FaultAction, NodeIndex};
use sablewire_switch::Output;

use crate::support::*;

#[test]
fn ten_thousand_htlcs_expire_on_one_tick_without_a_ledger_transaction() {
    const HUB: NodeIndex = 0;
    const EXPIRY: Tick = Tick(2000);
    let paths: Vec<_> = (1..=25).map(|sender| [sender, HUB, sender + 25]).collect();
    let mut world = start_network(&(1..=50).map(|node| [HUB, node]).collect::<Vec<_>>(), |_| {});
    for path in &paths {
        let invoices = world.execute_command(path[2], |switch| {
            [(); 400].map(|()| switch.create_invoice(build_request(HoldAction::Wait, 0)).unwrap().invoice)
        });
        let options = build_options(&world, path, Some(EXPIRY));
        world.execute_command(path[0], |switch| {
            invoices
                .unwrap()
                .into_iter()
                .for_each(|invoice| drop(switch.send_payment(invoice, options.clone()).unwrap()));
        });
    }
    world.run_for((EXPIRY.0 - 10) * TICK_MS);
    assert_eq!(world.find_switch(HUB).unwrap().list_htlcs().filter(|htlc| htlc.is_incoming).count(), 10_000);
    for path in paths.repeat(3) {
        let payment_hash = send_payment(&mut world, &path, HoldAction::Settle, 0);
        assert_eq!(get_status(&world, path[0], payment_hash), PaymentStatus::Settled);
    }
    assert_eq!(world.get_ledger_state().tick(), Tick(EXPIRY.0 + 20));
    assert_eq!(count_results(&world, PaymentStatus::Failed), 10_000);
    assert_promises(&mut world);
    assert_eq!(world.get_ledger_state().transaction_counts().total(), 0);
}

#[test]
fn node_has_at_most_64_unanswered_registry_queries() {
    const HUB: NodeIndex = 0;
    const EXPIRY: Tick = Tick(200);
    let channel_ends: Vec<_> = (1..=70).map(|node| [HUB, node]).collect();
    let mut world = start_network(&channel_ends, |_| {});
    for path in &channel_ends {
        let invoice = create_invoice(&mut world, path[1], build_request(HoldAction::Wait, 0));
        pay_invoice(&mut world, path, &invoice, Some(EXPIRY));
    }
    world.run_for(100);
    // Each channel needs its own query.
    let outputs = world.execute_command(HUB, |switch| {
        let now = switch.list_payments(0).last().unwrap().created_at_ms;
        switch.set_time(now.add_ms((EXPIRY.0 + 10) * TICK_MS).into());
        commit_and_take_outputs(switch)
    });
    let is_query = |output: &Output| matches!(output, Output::Ledger(LedgerRequest::QueryRegistry { .. }));
    assert_eq!(outputs.unwrap().into_iter().filter(is_query).count(), 64);
}

#[test]
fn thousand_closes_on_a_congested_ledger_pay_out_exactly_and_do_not_spread() {
    const SENDER: NodeIndex = 0;
    let closed_ends: Vec<_> =
        (1..=40).flat_map(|forwarder| (41..=65).map(move |receiver| [forwarder, receiver])).collect();
    let channel_ends: Vec<_> =
        closed_ends.iter().copied().chain((1..=40).map(|forwarder| [SENDER, forwarder])).collect();
    let mut world = start_network(&channel_ends, |config| config.ledger.block_capacity = 128);
    let get_action = |scid: u64| [HoldAction::Settle, HoldAction::Fail, HoldAction::Wait][scid as usize % 3];
    for (&[forwarder, receiver], scid) in closed_ends.iter().zip(1..) {
        let invoice = create_invoice(&mut world, receiver, build_request(get_action(scid), 2000));
        pay_invoice(&mut world, &[SENDER, forwarder, receiver], &invoice, None);
    }
    world.run_for(100);
    for (ends, scid) in closed_ends.iter().zip(1..) {
        world.close_channel(ends[scid as usize % 2], Scid(scid), true);
    }
    world.run_for(160 * TICK_MS);
    assert!((1..=1000).any(|scid| is_open(&world, Scid(scid))), "closes must still be queued at the expiry");
    assert_promises(&mut world);
    for (&[_, receiver], scid) in closed_ends.iter().zip(1..) {
        let expected = if get_action(scid) == HoldAction::Settle { DEPOSIT + AMOUNT } else { DEPOSIT };
        assert_eq!((is_closed(&world, Scid(scid)), get_balance(&world, receiver, Scid(scid))), (true, expected));
    }
    assert_eq!(count_results(&world, PaymentStatus::Settled), 333);
    assert!((1001..=1040).all(|scid| is_open(&world, Scid(scid))));
}

#[test]
fn outage_longer_than_the_expiry_delta_changes_no_outcome() {
    for node in [A, B, C] {
        for action in [FaultAction::PowerLoss, FaultAction::Pause, FaultAction::Isolate] {
            let mut world = start_line();
            let payment_hash = send_payment(&mut world, &[A, B, C], HoldAction::Settle, 100);
            wait_for_decision(&mut world, A, payment_hash);
            assert_eq!(get_balance(&world, C, BC), DEPOSIT);
            world.inject_fault(node, action, 2000 * TICK_MS);
            assert_promises(&mut world);
            assert_eq!(get_balance(&world, C, BC), DEPOSIT + AMOUNT);
            assert_eq!(get_status(&world, A, payment_hash), PaymentStatus::Settled);
            assert!(is_open(&world, AB) && is_open(&world, BC));
        }
    }
}

#[test]
fn failures_of_a_full_channel_are_readable_after_a_reconnection() {
    for path in [&[A, B][..], &[C, A, B]] {
        let mut world = start_network(&[[A, B], [C, A]], |_| {});
        let invoices = world.execute_command(B, |switch| {
            [(); 400].map(|()| switch.create_invoice(build_request(HoldAction::Fail, 1000)).unwrap().invoice)
        });
        let options = build_options(&world, path, None);
        world.execute_command(path[0], |switch| {
            invoices.unwrap().map(|invoice| switch.send_payment(invoice, options.clone()).unwrap().index)
        });
        world.run_for(900);
        drop_messages(&mut world, B, A);
        world.run_for(300);
        reconnect_hosts(&mut world, A, B);
        wait_until(&mut world, |world| world.resolved_payments.len() == 400);
        for (_, _, view) in &world.resolved_payments {
            assert_eq!(view.failure_reason.as_deref(), Some("payment_rejected"));
        }
        assert_promises(&mut world);
    }
}
