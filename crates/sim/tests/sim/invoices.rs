//! Invoices that several senders pay, that share a hash, or that cannot be honoured.

use sablewire_api::{
    CommandError,
    HoldAction::{Settle, Wait},
    InvoiceRequest, InvoiceStatus, PaymentStatus,
};
use sablewire_proto::{MAX_HOLD_TICKS, Msat, PaymentHash, invoice::Invoice, ledger::LedgerEvent, lock::LockKind};
use sablewire_scenario::FaultAction::Kill;
use sablewire_sim::{LEDGER, Payload};

use crate::support::*;

/// C registers for the first payer, and its releases of the others, or B's, are delayed past every expiry.
#[test]
fn only_one_of_three_senders_pays_an_invoice() {
    for silent_node in [C, B] {
        let mut world = start_network(&[[A, B], [B, C], [D, B], [E, B]], |_| {});
        let invoice = create_invoice(&mut world, C, build_request(Settle, 0));
        capture_messages(&mut world, move |envelope| {
            envelope.source == silent_node && ![C, LEDGER].contains(&envelope.target)
        });
        for sender in [A, D, E] {
            pay_invoice(&mut world, &[sender, B, C], &invoice, None);
            world.run_for(20);
        }
        let lock = get_lock(&world, A, AB);
        assert_eq!(get_totals(&world, C).incoming_add_count, 3);
        wait_for_tick(&mut world, lock.expiry.saturating_add(60));
        assert!(world.get_ledger_state().is_registered_in_time(&lock));
        [A, C, D, E].into_iter().for_each(|peer| reconnect_hosts(&mut world, B, peer));
        assert_promises(&mut world);
        let statuses = [A, D, E].map(|sender| get_status(&world, sender, invoice.payment_hash));
        assert_eq!(statuses, [PaymentStatus::Settled, PaymentStatus::Failed, PaymentStatus::Failed]);
        assert_gain(&world, C, 1);
        assert_eq!(get_income(&world, B), get_totals(&world, A).success_fee_paid_msat);
    }
}

#[test]
fn other_invoice_with_a_pending_or_paid_hash_is_a_conflict() {
    for (amount_msat, is_paid) in combine_cases([AMOUNT, Msat(777_000)], [false, true]) {
        let mut world = start_line();
        let invoice = create_swap_invoice(&mut world, B, Wait);
        let request =
            InvoiceRequest { amount_msat, payment_hash: Some(invoice.payment_hash), ..InvoiceRequest::default() };
        let other_invoice = create_invoice(&mut world, C, request);
        pay_with_retries(&mut world, A, &invoice).unwrap();
        world.run_for(20);
        if is_paid {
            settle_swap_invoice(&mut world, B);
            wait_for_status(&mut world, A, invoice.payment_hash, PaymentStatus::Settled);
        }
        for _ in 0..2 {
            assert!(matches!(pay_with_retries(&mut world, A, &other_invoice), Err(CommandError::Conflict(_))));
            assert_eq!(pay_with_retries(&mut world, A, &invoice).unwrap().attempt_count, 1);
            world.inject_fault(A, Kill, 0);
            world.run_for(500);
        }
        assert_promises(&mut world);
        assert_gain(&world, C, 0);
    }
}

/// B would otherwise use the lock of the HTLC that it forwards as the hash of a swap.
#[test]
fn payment_hash_with_the_attempt_lock_prefix_is_refused() {
    let mut world = start_line();
    let invoice = send_held_payment(&mut world, &[A, B, C], 1000);
    let lock_hash = get_lock(&world, B, BC).hash;
    assert_eq!(lock_hash.kind(), LockKind::Attempt);
    let payment_hash = PaymentHash(lock_hash.0);
    let request = InvoiceRequest { payment_hash: Some(payment_hash), ..build_request(Wait, 0) };
    let mut errors = vec![world.execute_command(B, |switch| switch.create_invoice(request)).unwrap().unwrap_err()];
    for lock_kind in [LockKind::Plain, LockKind::Attempt] {
        errors.push(
            pay_with_retries(&mut world, A, &Invoice { payment_hash, lock_kind, ..invoice.clone() }).unwrap_err(),
        );
    }
    for error in errors {
        assert!(
            matches!(&error, CommandError::InvalidArgument(message) if message.contains("payment_hash")),
            "{error}"
        );
    }
    assert_promises(&mut world);
    assert_eq!(get_totals(&world, A).outgoing_add_count, 1);
}

#[test]
fn hold_is_refused_or_honoured_until_its_shown_deadline() {
    let (mut world, max_hold_ms) = (start_line(), MAX_HOLD_TICKS * TICK_MS);
    for hold_ms in [max_hold_ms + 1, 24 * 3_600_000] {
        let result = world.execute_command(C, |switch| switch.create_invoice(build_request(Settle, hold_ms)));
        assert!(matches!(result, Some(Err(CommandError::InvalidArgument(_)))), "{result:?}");
    }
    let invoice = create_invoice(&mut world, C, build_request(Wait, max_hold_ms));
    pay_with_retries(&mut world, A, &invoice).unwrap();
    wait_until(&mut world, |world| get_invoice_status(world, C, &invoice) == InvoiceStatus::Accepted);
    let view = world.find_switch(C).unwrap().find_invoice(&invoice.payment_hash).unwrap();
    assert_eq!(view.htlc_expiry_tick, Some(get_lock(&world, B, BC).expiry));
    let shown_hold_ms = view.hold_deadline_ms.unwrap().ms_since(view.accepted_at_ms.unwrap());
    assert!(shown_hold_ms >= max_hold_ms, "shown_hold_ms is {shown_hold_ms}");
    world.run_for(shown_hold_ms);
    world.execute_command(C, |switch| switch.settle_invoice(&invoice.payment_hash, None).unwrap());
    assert_promises(&mut world);
    assert_gain(&world, C, 1);
}

/// The payee of the other leg registers the preimage. B's application settles too late or never, and A never settles.
#[test]
fn swap_leg_that_is_owed_is_never_released() {
    for is_settled_late in [true, false] {
        let mut world = start_line_with_registrant(|_| {});
        let invoice = create_swap_invoice(&mut world, B, Wait);
        pay_invoice(&mut world, &[A, B], &invoice, Some(EXPIRY));
        world.run_for(20);
        register_swap_preimage(&mut world);
        capture_messages(&mut world, |envelope| {
            envelope.target == A && matches!(envelope.payload, Payload::Event(LedgerEvent::Registry(_)))
        });
        wait_for_tick(&mut world, EXPIRY);
        if is_settled_late {
            let result =
                world.execute_command(B, |switch| switch.settle_invoice(&invoice.payment_hash, Some(SWAP_PREIMAGE)));
            assert!(matches!(result, Some(Err(CommandError::Unavailable(_)))));
        }
        world.run_for(10 * TICK_MS);
        assert_eq!(get_invoice_status(&world, B, &invoice), InvoiceStatus::Settled);
        reconnect_hosts(&mut world, A, LEDGER);
        assert_promises(&mut world);
        assert_gain(&world, B, 1);
    }
}

#[test]
fn accepted_invoice_shows_when_its_htlc_was_detached() {
    let mut world = start_network(&[[A, B], [B, C]], |config| config.switch.max_stall_ticks = Some(100));
    let invoice = create_invoice(&mut world, C, build_request(Settle, 1000));
    let get_view =
        |world: &sablewire_sim::World| world.find_switch(C).unwrap().find_invoice(&invoice.payment_hash).unwrap();
    pay_invoice(&mut world, &[A, B, C], &invoice, None);
    world.run_for(900);
    assert_eq!(get_view(&world).detached_at_ms, None);
    world.inject_fault(A, Kill, 60_000);
    // A would pay if B's fulfill preceded the registry's answer.
    world.partition_hosts(A, B, 61_000);
    [B, C].into_iter().for_each(|node| world.partition_hosts(node, LEDGER, 20_000));
    world.run_for(40_000);
    let view = get_view(&world);
    assert_eq!((view.status, view.resolved_at_ms), (InvoiceStatus::Accepted, None));
    assert!(view.detached_at_ms > view.hold_deadline_ms);
    world.inject_fault(C, Kill, 0);
    world.run_for(1000);
    assert_eq!(get_view(&world), view);
    world.run_for(40_000);
    assert_eq!((get_view(&world).status, get_view(&world).detached_at_ms), (InvoiceStatus::Open, None));
}

#[test]
fn late_settle_command_is_refused_for_good_only_if_the_lock_is_unregistered() {
    for is_registered in [true, false] {
        let mut world = start_line_with_registrant(|_| {});
        let invoice = create_swap_invoice(&mut world, B, Wait);
        pay_invoice(&mut world, &[A, B], &invoice, Some(EXPIRY));
        world.run_for(20);
        if is_registered {
            register_swap_preimage(&mut world);
        }
        wait_for_tick(&mut world, sablewire_proto::Tick(EXPIRY.0 - 1));
        world.execute_command(B, |switch| switch.request_heartbeat());
        let mut results = (0..100).map(|_| {
            world.run_for(5);
            world
                .execute_command(B, |switch| switch.settle_invoice(&invoice.payment_hash, Some(SWAP_PREIMAGE)))
                .unwrap()
        });
        let result = results.find(|result| !matches!(result, Err(CommandError::Unavailable(_)))).unwrap();
        assert_eq!(result.is_ok(), is_registered, "{result:?}");
        assert_promises(&mut world);
        assert_gain(&world, B, is_registered.into());
    }
}
