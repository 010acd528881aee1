//! Steps of the wall clock, and a tick estimate that lags.

use sablewire_admission::PolicyKind;
use sablewire_api::{
    HoldAction::{Fail, Settle, Wait},
    InvoiceStatus, PaymentStatus,
};
use sablewire_proto::{Tick, ledger::LedgerEvent};
use sablewire_scenario::FaultAction::Kill;
use sablewire_sim::{LEDGER, Payload, World};

use crate::support::*;

const HOUR_MS: i64 = 3_600_000;
const STEPS_MS: [i64; 2] = [2 * HOUR_MS, 30 * 24 * HOUR_MS];

fn step_all_clocks(world: &mut World, step_ms: i64) {
    for node in world.list_nodes() {
        world.step_wall_clock(node, step_ms);
        // A forward step causes this request, and runs can be compared only if they have the same messages.
        world.execute_command(node, |switch| switch.request_heartbeat());
    }
}

#[test]
fn invoice_is_payable_again_once_the_clock_has_stepped_back() {
    for ((node, has_restart), step_ms) in combine_cases([(A, false), (A, true), (C, false), (C, true)], STEPS_MS) {
        let mut world = start_line();
        let invoice = create_invoice(&mut world, C, build_request(Settle, 0));
        world.step_wall_clock(node, step_ms);
        if has_restart {
            world.inject_fault(node, Kill, 0);
        }
        world.run_for(1000);
        pay_with_retries(&mut world, A, &invoice).unwrap();
        world.run_for(1000);
        let expected_reason = if node == A { "invoice_expired" } else { "payment_rejected" };
        assert_result(&world, A, invoice.payment_hash, PaymentStatus::Failed, expected_reason);

        world.step_wall_clock(node, -step_ms);
        let expected_time = invoice.created_at_ms.add_ms(2000);
        assert_eq!(pay_with_retries(&mut world, A, &invoice).unwrap().created_at_ms, expected_time);
        assert_eq!(create_invoice(&mut world, C, build_request(Settle, 0)).created_at_ms, expected_time);
        assert_promises(&mut world);
        assert_eq!(get_invoice_status(&world, C, &invoice), InvoiceStatus::Settled);
    }
}

/// Holds, a registration and an expiry are pending across the step. The run must equal one without a step.
#[test]
fn clock_step_changes_no_reputation_and_no_timer() {
    let run_with_step = |step_ms: i64, (has_restart, ledger_ms)| {
        let mut world = start_network(&[[A, B], [B, C]], |config| {
            config.switch.admission.policy = PolicyKind::Headroom;
            config.max_latency_us = 0;
        });
        // Each link has a fixed latency, because the heartbeat after a step would shift all later random ones.
        for (ends, round_trip_ms) in [[A, B], [B, C], [A, LEDGER], [B, LEDGER], [C, LEDGER]]
            .into_iter()
            .zip([1, 2, ledger_ms, ledger_ms, ledger_ms])
        {
            world.set_link_conditions(ends, round_trip_ms, None);
        }
        for (action, hold_ms) in [(Settle, 0), (Settle, 1000), (Fail, 1500), (Wait, 0), (Settle, 9000)] {
            send_payment(&mut world, &[A, B, C], action, hold_ms);
        }
        // Any forward step changes how pending HTLCs are removed, so both runs start with a short one.
        step_all_clocks(&mut world, 200);
        step_all_clocks(&mut world, -200);
        step_all_clocks(&mut world, step_ms);
        // A payment would wait for that heartbeat.
        world.run_for(2 * ledger_ms);
        send_payment(&mut world, &[A, B, C], Settle, 2500);
        world.run_for(2000);
        if has_restart {
            world.inject_fault(B, Kill, 0);
        }
        world.partition_hosts(A, B, 5000);
        world.run_for(6000);
        step_all_clocks(&mut world, -step_ms);
        world.run_for(5);
        assert_route_is_usable(&mut world, &[A, B, C]);
        assert_promises(&mut world);
        assert_gain(&world, C, 5);
        assert_eq!((get_totals(&world, B).expired_htlc_count, world.get_ledger_state().registrations().len()), (1, 1));
        let results: Vec<_> =
            world.resolved_payments.iter().map(|(time_ms, _, view)| (*time_ms, view.status)).collect();
        let switch = world.find_switch(B).unwrap();
        (switch.admission().reputation().clone(), switch.admission_time_ms(), *switch.totals(), results)
    };
    for (case, step_ms) in combine_cases(combine_cases([false, true], [0, 2]), [STEPS_MS[0], STEPS_MS[1], -STEPS_MS[1]])
    {
        let expected = run_with_step(0, case);
        assert_ne!(expected.0, Default::default());
        assert_eq!(run_with_step(step_ms, case), expected);
    }
}

#[test]
fn clock_step_deletes_no_open_invoice_and_no_record_of_a_paid_one() {
    for step_ms in STEPS_MS {
        let mut world = start_network(&[[A, B]], |config| {
            (config.switch.result_batch_size, config.switch.max_paid_results_mib) = (1, 0)
        });
        let [open_invoice, paid_invoice] = [(); 2].map(|()| create_invoice(&mut world, B, build_request(Settle, 0)));
        pay_with_retries(&mut world, A, &paid_invoice).unwrap();
        world.run_for(500);
        step_all_clocks(&mut world, step_ms);
        for _ in 0..10 {
            assert_route_is_usable(&mut world, &[A, B]);
            world.run_for(200);
        }
        step_all_clocks(&mut world, -step_ms);
        assert_eq!(pay_with_retries(&mut world, A, &paid_invoice).unwrap().status, PaymentStatus::Settled);
        assert_eq!(get_invoice_status(&world, B, &paid_invoice), InvoiceStatus::Settled);
        pay_with_retries(&mut world, A, &open_invoice).unwrap();
        assert_promises(&mut world);
        assert_eq!(get_invoice_status(&world, B, &open_invoice), InvoiceStatus::Settled);
    }
}

/// The first heartbeat after B's start takes longer than the expiry delta of 40 ticks.
#[test]
fn slow_heartbeat_does_not_delay_an_expiry() {
    let mut world = start_network(&[[A, B], [B, C]], |config| config.switch.heartbeat_interval_ms = 20_000);
    let invoice = create_invoice(&mut world, C, build_request(Wait, 0));
    pay_invoice(&mut world, &[A, B, C], &invoice, Some(Tick(100)));
    world.run_for(20);
    let heartbeats = capture_messages(&mut world, |envelope| {
        envelope.target == B && matches!(envelope.payload, Payload::Event(LedgerEvent::Heartbeat(_)))
    });
    world.inject_fault(B, Kill, 0);
    wait_for_tick(&mut world, Tick(50));
    world.set_interceptor(|_, _| true);
    world.inject_payload(LEDGER, B, heartbeats.take().remove(0));
    wait_until(&mut world, |world| is_synced(world, B));
    assert!(world.get_ledger_state().tick().ticks_since(get_info(&world, B).tick) > 40);
    wait_for_status(&mut world, A, invoice.payment_hash, PaymentStatus::Failed);
    assert!(world.get_ledger_state().tick() <= Tick(102));
    assert_promises(&mut world);
}
