//! A node without a ledger connection cannot tell whether the ticks continue.

use sablewire_api::{CommandError, ForwardError, HoldAction, PaymentStatus};
use sablewire_proto::Tick;
use sablewire_scenario::FaultAction::{Kill, Pause};
use sablewire_sim::LEDGER;

use crate::support::*;

#[test]
fn node_without_its_ledger_connection_pays_forwards_and_receives() {
    for node in [A, B, C] {
        let mut world = start_line();
        world.run_for(100);
        world.partition_hosts(node, LEDGER, 1000 * TICK_MS);
        for tick in (100..=900).step_by(100) {
            wait_for_tick(&mut world, Tick(tick));
            assert_route_is_usable(&mut world, &[A, B, C]);
        }
        assert!(!is_synced(&world, node));
        assert_promises(&mut world);
    }
}

#[test]
fn stopped_ledger_fails_no_payment_whichever_node_reconnects_last() {
    for node in [A, B, C] {
        let mut world = start_line();
        world.run_for(100);
        world.inject_fault(LEDGER, Kill, 15_000);
        world.partition_hosts(node, LEDGER, 25_000);
        for _ in 0..60 {
            world.run_for(500);
            assert_route_is_usable(&mut world, &[A, B, C]);
        }
        assert_promises(&mut world);
    }
}

/// The restarted ledger answers heartbeats while it holds its clock for D. Each node's estimate runs ahead until its next one.
#[test]
fn held_clock_fails_no_payment_for_its_upfront_fee() {
    for offset_ms in [0, 500, 1000, 1500] {
        let mut world = start_network(&[[A, B], [B, C], [C, D]], |config| config.ledger.tick_ms = 25);
        world.run_for(1000);
        world.inject_fault(D, Kill, 60_000);
        world.inject_fault(LEDGER, Kill, 100);
        world.partition_hosts(B, LEDGER, 2000 + offset_ms);
        for _ in 0..30 {
            // The upfront fee of a hold grows with its ticks.
            let invoice = create_invoice(&mut world, C, build_request(HoldAction::Settle, 10_000));
            pay_invoice(&mut world, &[A, B, C], &invoice, None);
            world.run_for(250);
        }
        assert_eq!(world.refusals, [], "offset_ms {offset_ms}");
        assert_promises(&mut world);
    }
}

#[test]
fn disconnected_receiver_reveals_no_preimage_that_may_have_expired() {
    for is_ledger_stopped in [false, true] {
        let mut world = start_line();
        let payment_hash = send_payment(&mut world, &[A, B], HoldAction::Wait, 0);
        world.inject_fault(A, Pause, 20_000);
        if is_ledger_stopped {
            world.inject_fault(LEDGER, Kill, 20_000);
        } else {
            world.partition_hosts(B, LEDGER, 20_000);
        }
        world.run_for(19_000);
        let result = world.execute_command(B, |switch| switch.settle_invoice(&payment_hash, None)).unwrap();
        assert!(matches!(result, Err(CommandError::Unavailable(_))), "{result:?}");
        wait_until(&mut world, |world| is_synced(world, B));
        let result = world.execute_command(B, |switch| switch.settle_invoice(&payment_hash, None)).unwrap();
        assert_eq!(result.is_ok(), is_ledger_stopped, "{result:?}");
        assert_promises(&mut world);
        assert_eq!(get_status(&world, A, payment_hash) == PaymentStatus::Settled, is_ledger_stopped);
    }
}

#[test]
fn hold_settles_after_its_estimated_deadline_has_passed_in_a_pause_of_the_ledger() {
    for action in [HoldAction::Wait, HoldAction::Settle] {
        let mut world = start_line();
        let invoice = create_invoice(&mut world, B, build_request(action, 110 * TICK_MS));
        world.run_for(100);
        let expiry = world.get_ledger_state().tick().saturating_add(100);
        pay_invoice(&mut world, &[A, B], &invoice, Some(expiry));
        wait_for_tick(&mut world, Tick(expiry.0 - 30));
        world.inject_fault(LEDGER, Pause, 120 * TICK_MS);
        world.run_for(110 * TICK_MS);
        if action == HoldAction::Wait {
            let settle_invoice = |world: &mut sablewire_sim::World| {
                world.execute_command(B, |switch| switch.settle_invoice(&invoice.payment_hash, None)).unwrap()
            };
            let result = settle_invoice(&mut world);
            assert!(matches!(result, Err(CommandError::Unavailable(_))), "{result:?}");
            wait_for_tick(&mut world, Tick(expiry.0 - 20));
            settle_invoice(&mut world).unwrap();
        }
        assert_promises(&mut world);
        assert_eq!(get_status(&world, A, invoice.payment_hash), PaymentStatus::Settled);
    }
}

#[test]
fn disconnected_forwarder_refuses_an_expired_htlc() {
    let mut world = start_line();
    let invoice = create_invoice(&mut world, C, build_request(HoldAction::Settle, 0));
    world.run_for(100);
    world.partition_hosts(B, LEDGER, 30_000);
    world.run_for(5000);
    world.inject_fault(B, Pause, 15_000);
    pay_invoice(&mut world, &[A, B, C], &invoice, Some(Tick(150)));
    world.run_for(20);
    world.inject_fault(A, Pause, 20_000);
    world.run_for(16_000);
    assert!(matches!(world.refusals[..], [(B, ForwardError::ExpiryOutOfRange { .. })]), "{:?}", world.refusals);
    assert_promises(&mut world);
}

fn start_line_with_expiry_limit() -> sablewire_sim::World {
    let mut world = start_network(&[[A, B], [B, C]], |config| config.switch.max_forward_expiry_ticks = 500);
    world.run_for(1000);
    world
}

#[test]
fn forward_expiry_limit_admits_default_payments_after_an_outage() {
    for restart_delay_ms in [Some(21_000), Some(24_000), None] {
        let mut world = start_line_with_expiry_limit();
        world.inject_fault(LEDGER, Kill, 22_000);
        world.partition_hosts(A, LEDGER, 27_000);
        world.run_for(restart_delay_ms.unwrap_or(22_000));
        if restart_delay_ms.is_some() {
            world.inject_fault(B, Kill, 0);
        }
        world.run_for(2000);
        for _ in 0..70 {
            assert_route_is_usable(&mut world, &[A, B, C]);
            world.run_for(1000);
        }
        let invoice = create_invoice(&mut world, C, build_request(HoldAction::Settle, 0));
        let expiry = world.get_ledger_state().tick().saturating_add(510);
        pay_invoice(&mut world, &[A, B, C], &invoice, Some(expiry));
        assert_promises(&mut world);
        assert_result(&world, A, invoice.payment_hash, PaymentStatus::Failed, "expiry_out_of_range");
    }
}

#[test]
fn payment_with_a_given_expiry_waits_for_the_tick() {
    for (is_ledger_stopped, has_route) in combine_cases([true, false], [true, false]) {
        let mut world = start_line();
        let invoice = create_invoice(&mut world, C, build_request(HoldAction::Settle, 0));
        world.run_for(100);
        if is_ledger_stopped {
            world.inject_fault(LEDGER, Kill, 22_000);
        } else {
            world.partition_hosts(A, LEDGER, 22_000);
        }
        let mut options = build_options(&world, &[A, B, C], Some(Tick(150)));
        if !has_route {
            options.route = None;
            world.partition_hosts(B, LEDGER, 24_000);
        }
        world.run_for(10_000);
        world.execute_command(A, |switch| switch.send_payment(invoice.clone(), options).unwrap());
        world.run_for(20_000);
        assert_promises(&mut world);
        if is_ledger_stopped {
            assert_eq!(get_status(&world, A, invoice.payment_hash), PaymentStatus::Settled);
        } else {
            assert_result(&world, A, invoice.payment_hash, PaymentStatus::Failed, "expiry_out_of_range");
        }
    }
}
