//! Registered preimages of HTLCs that their payee has failed or never received.

use sablewire_api::{ForwardError, HoldAction::*, HtlcState, InvoiceStatus, PaymentStatus};
use sablewire_proto::{LockHash, Msat, Tick, wire::PeerMessage};
use sablewire_scenario::FaultAction::{EmptyDisk, Kill};
use sablewire_sim::{LEDGER, Payload, campaign::cheater::register_preimages};

use crate::support::*;

#[test]
fn second_payer_of_a_registered_invoice_awaits_a_delayed_release() {
    let mut world = start_network(&[[A, B], [B, C], [D, C]], |_| {});
    let invoice = create_swap_invoice(&mut world, C, Wait);
    pay_invoice(&mut world, &[D, C], &invoice, None);
    world.run_for(50);
    world.partition_hosts(D, C, 8000);
    settle_swap_invoice(&mut world, C);
    world.run_for(10_000);
    assert!(world.get_ledger_state().get_registration(&LockHash::plain(invoice.payment_hash)).is_some());

    drop_messages(&mut world, B, A);
    pay_invoice(&mut world, &[A, B, C], &invoice, None);
    world.run_for(15_000);
    reconnect_hosts(&mut world, A, B);
    assert_promises(&mut world);
    assert_eq!(get_status(&world, A, invoice.payment_hash), PaymentStatus::Failed);
    assert_eq!(get_income(&world, B), Msat::ZERO);
}

#[test]
fn release_that_is_announced_and_withheld_fails_the_payment() {
    let mut world = start_line();
    world.mark_cheater(B);
    let invoice = create_swap_invoice(&mut world, B, Fail);
    stage_plain_lock(&mut world, &[A, B], &invoice, None);
    world.set_interceptor(|_, envelope| !matches!(envelope.payload, Payload::Peer(PeerMessage::Release { .. })));
    world.run_for(500);
    register_preimages(&mut world, B, [SWAP_PREIMAGE]);
    world.inject_fault(A, Kill, 0);
    assert_promises(&mut world);
    assert_eq!(get_status(&world, A, invoice.payment_hash), PaymentStatus::Failed);
}

#[test]
fn settle_of_a_refused_htlc_is_booked_as_surplus() {
    let mut world = start_line_with_registrant(|_| {});
    let invoice = create_swap_invoice(&mut world, C, Wait);
    register_swap_preimage(&mut world);
    stage_plain_lock(&mut world, &[D, A, B, C], &invoice, None);
    world.inject_fault(C, Kill, 1000);
    drop_messages(&mut world, B, A);
    world.run_for(20);
    assert_eq!(world.refusals, [(B, ForwardError::PeerUnavailable)]);
    let amount = get_channel(&world, A, AB).in_flight();
    wait_for_status(&mut world, D, invoice.payment_hash, PaymentStatus::Settled);
    reconnect_hosts(&mut world, A, B);
    assert_promises(&mut world);
    let totals = get_totals(&world, B);
    assert_eq!((totals.surplus_msat, totals.success_fee_earned_msat), (amount, Msat::ZERO));
}

/// The cheater's registration is timely for the first hop alone, and B passes A's settle on.
#[test]
fn cancelled_invoice_stays_cancelled_if_it_is_paid_after_a_restart() {
    let mut world = start_line_with_registrant(|_| {});
    let invoice = create_swap_invoice(&mut world, C, Wait);
    stage_plain_lock(&mut world, &[A, B, C], &invoice, Some(Tick(100)));
    wait_for_acknowledgement(&mut world, A, AB);
    // The reservation ends at tick 512.
    let outage_ticks = 600 + world.config.switch.get_detach_ticks();
    world.partition_hosts(A, B, outage_ticks * TICK_MS);
    world.partition_hosts(B, C, (outage_ticks + 50) * TICK_MS);
    world.inject_fault(B, Kill, 0);
    cancel_invoice(&mut world, C, invoice.payment_hash);
    wait_for_tick(&mut world, Tick(100));
    register_swap_preimage(&mut world);
    wait_until(&mut world, |world| get_invoice_status(world, C, &invoice) == InvoiceStatus::Cancelled);
    world.inject_fault(C, Kill, 0);
    wait_for_tick(&mut world, Tick(outage_ticks + 100));
    assert_promises(&mut world);
    assert_gain(&world, C, 1);
    assert_eq!(get_invoice_status(&world, C, &invoice), InvoiceStatus::Cancelled);
    assert_eq!(get_totals(&world, C).surplus_msat, AMOUNT);
}

#[test]
fn registration_settles_no_undelivered_payment() {
    let mut world = start_line_with_registrant(|_| {});
    let invoice = create_swap_invoice(&mut world, B, Wait);
    pay_invoice(&mut world, &[A, B], &invoice, None);
    wait_until(&mut world, |world| get_totals(world, B).incoming_add_count == 1);
    drop_messages(&mut world, A, B);
    world.run_for(20);
    register_swap_preimage(&mut world);
    let lock = get_lock(&world, A, AB);
    wait_for_tick(&mut world, lock.expiry.saturating_add(100));
    assert!(world.get_ledger_state().is_registered_in_time(&lock));
    assert_eq!(get_totals(&world, B).incoming_add_count, 1, "only the reservation has arrived");
    world.inject_fault(A, EmptyDisk, 0);
    reconnect_hosts(&mut world, A, B);
    assert_promises(&mut world);
    assert_eq!(count_results(&world, PaymentStatus::Settled), 0);
    assert_gain(&world, A, 0);
}

/// A returns after the expiry. The registry answers first, and then only the `Reestablish` shows the release.
#[test]
fn registration_does_not_pay_an_attempt_whose_release_is_announced() {
    for restore in list_restores() {
        let mut world = start_line_with_registrant(|_| {});
        let invoice = create_swap_invoice(&mut world, B, Wait);
        stage_plain_lock(&mut world, &[A, B], &invoice, Some(Tick(100)));
        wait_for_acknowledgement(&mut world, A, AB);
        // The next update stores that acknowledgement.
        send_payment(&mut world, &[A, B], Wait, 0);
        world.back_up_disk(A);
        let releases = capture_messages(&mut world, |envelope| {
            matches!(envelope.payload, Payload::Peer(PeerMessage::Release { .. }))
        });
        cancel_invoice(&mut world, B, invoice.payment_hash);
        register_swap_preimage(&mut world);
        assert_eq!(releases.borrow().len(), 1);
        assert!(world.get_ledger_state().is_registered_in_time(&get_lock(&world, A, AB)));
        restore_disk(&mut world, A, restore, 110 * TICK_MS);
        world.partition_hosts(A, B, 150 * TICK_MS);
        assert_promises(&mut world);
        assert_eq!(count_results(&world, PaymentStatus::Settled), 0);
        assert_gain(&world, A, 0);
        assert!(is_open(&world, AB));
    }
}

/// B forgets the fulfill that it relayed, and fails the forward on a frozen channel. A registers after that.
#[test]
fn failed_forward_that_the_ledger_pays_is_passed_on() {
    let mut world = start_network(&[[A, B], [B, C], [D, A]], |_| {});
    let invoice = create_invoice(&mut world, C, build_request(Settle, 0));
    drop_messages(&mut world, A, D);
    pay_invoice(&mut world, &[D, A, B, C], &invoice, Some(Tick(100)));
    world.run_for(20);
    let [incoming_lock, outgoing_lock] = [get_lock(&world, A, AB), get_lock(&world, B, BC)];
    world.partition_hosts(A, LEDGER, 120 * TICK_MS);
    world.inject_fault(C, Kill, 200 * TICK_MS);
    world.inject_fault(B, Kill, 0);
    world.run_for(1000);
    world.close_channel(B, AB, true);
    wait_for_tick(&mut world, Tick(115));
    assert_eq!(world.find_switch(B).unwrap().list_channel_htlcs(AB).next().unwrap().state, HtlcState::Failed);
    assert_eq!(get_channel(&world, B, AB).incoming.release.body.htlc_ids, []);
    wait_for_tick(&mut world, incoming_lock.expiry);
    assert!(
        (outgoing_lock.expiry..incoming_lock.expiry).contains(&find_registration_tick(&world, incoming_lock).unwrap())
    );
    reconnect_hosts(&mut world, A, D);
    assert_promises(&mut world);
    assert_eq!(get_status(&world, D, invoice.payment_hash), PaymentStatus::Settled);
    assert_gain(&world, C, 1);
}

#[test]
fn payment_with_a_plain_lock_settles_during_the_dispute_window() {
    for (closer, outage_ms) in combine_cases([A, B], [None, Some(1000)]) {
        let mut world = start_line();
        let invoice = create_swap_invoice(&mut world, C, Wait);
        pay_invoice(&mut world, &[A, B, C], &invoice, None);
        world.run_for(50);
        let expiry = get_lock(&world, A, AB).expiry;
        world.close_channel(closer, AB, true);
        world.run_for(4 * TICK_MS);
        outage_ms.into_iter().for_each(|outage_ms| world.inject_fault(A, Kill, outage_ms));
        settle_swap_invoice(&mut world, C);
        wait_for_status(&mut world, A, invoice.payment_hash, PaymentStatus::Settled);
        assert!(world.get_ledger_state().tick() < expiry);
        assert_promises(&mut world);
        assert_gain(&world, C, 1);
    }
}

#[test]
fn evidence_of_an_unreachable_payee_decides_a_plain_lock_during_the_dispute_window() {
    for is_released in [false, true] {
        let mut world = start_line_with_registrant(|_| {});
        let invoice = create_swap_invoice(&mut world, C, Wait);
        stage_plain_lock(&mut world, &[A, B, C], &invoice, Some(Tick(200)));
        wait_for_acknowledgement(&mut world, A, AB);
        drop_messages(&mut world, B, A);
        if is_released {
            cancel_invoice(&mut world, C, invoice.payment_hash);
        } else {
            settle_swap_invoice(&mut world, C);
        }
        world.run_for(100);
        world.inject_fault(A, Kill, 9000);
        world.set_interceptor(|_, _| true);
        world.close_channel(B, AB, true);
        register_swap_preimage(&mut world);
        world.run_for(1000);
        world.inject_fault(B, Kill, 30_000);
        wait_for_tick(&mut world, Tick(250));
        assert!(!is_open(&world, AB) && !is_closed(&world, AB));
        assert_eq!(get_status(&world, A, invoice.payment_hash) == PaymentStatus::Settled, !is_released);
        assert_promises(&mut world);
        assert_eq!(get_status(&world, A, invoice.payment_hash) == PaymentStatus::Settled, !is_released);
    }
}
