//! Settles that reach their payee only through the ledger.

use sablewire_api::{
    HoldAction::{Settle, Wait},
    InvoiceStatus, PaymentStatus,
};
use sablewire_proto::{PaymentHash, ledger::LedgerRequest};
use sablewire_scenario::FaultAction::{Kill, PowerLoss};
use sablewire_sim::{LEDGER, Payload, World, campaign::cheater::register_preimages};

use crate::support::*;

/// A pays `COUNT` HTLCs after B has frozen the channel to C, and nobody can register before they expire.
fn start_late_settles<const COUNT: usize>(world: &mut World) -> [PaymentHash; COUNT] {
    let payment_hashes = [(); COUNT].map(|()| send_payment(world, &[A, B, C], Settle, 1000));
    world.partition_hosts(C, LEDGER, 200 * TICK_MS);
    world.close_channel(B, BC, true);
    world.run_for(200);
    world.partition_hosts(B, LEDGER, 200 * TICK_MS);
    world.run_for(3000);
    assert!(payment_hashes.iter().all(|payment_hash| get_status(world, A, *payment_hash) == PaymentStatus::Settled));
    payment_hashes
}

#[test]
fn late_settles_survive_a_crash_at_each_write_boundary() {
    let has_crashed = |boundary_count: &u64| {
        let mut world = start_line();
        start_late_settles::<2>(&mut world);
        let fault_count = world.fault_count;
        world.get_disk(B).set_crash_point(Some(*boundary_count));
        assert_promises(&mut world);
        assert_late_settles(&world, C, 2);
        assert_gain(&world, C, 2);
        world.fault_count > fault_count
    };
    assert!((0..).take_while(has_crashed).count() >= 9);
}

/// B signs a settle that C never receives, and is down while C closes the channel with the proof before it.
#[test]
fn payer_that_misses_the_dispute_window_pays_by_a_late_settle() {
    let mut world = start_line();
    let payment_hash = send_payment(&mut world, &[A, B, C], Settle, 100);
    drop_messages(&mut world, B, C);
    world.partition_hosts(C, LEDGER, 200 * TICK_MS);
    wait_until(&mut world, |world| get_channel(world, B, BC).outgoing.proof.htlcs.is_empty());
    assert_eq!(get_status(&world, A, payment_hash), PaymentStatus::Settled);
    world.allow_long_outages();
    world.inject_fault(B, PowerLoss, get_dispute_window_ms(&world) + 300 * TICK_MS);
    world.close_channel(C, BC, true);
    assert_promises(&mut world);
    assert_eq!(get_balance(&world, C, BC), DEPOSIT);
    assert_late_settles(&world, C, 1);
    assert_eq!(get_totals(&world, C).received_msat, AMOUNT);
    assert_eq!(get_income(&world, B), get_totals(&world, A).success_fee_paid_msat);
}

#[test]
fn receiver_that_misses_the_dispute_window_reads_the_settle_from_the_payout() {
    let mut world = start_line();
    let invoice = create_invoice(&mut world, B, build_request(Settle, 100));
    pay_invoice(&mut world, &[A, B], &invoice, None);
    drop_messages(&mut world, A, B);
    world.run_for(500);
    world.inject_fault(B, Kill, get_dispute_window_ms(&world) + 1000);
    world.close_channel(A, AB, true);
    assert_promises(&mut world);
    assert_eq!(get_balance(&world, B, AB), DEPOSIT + AMOUNT);
    assert_eq!(get_invoice_status(&world, B, &invoice), InvoiceStatus::Settled);
}

/// The backup holds the settle and the current state of the closing channel. Only the channel to A is stale.
#[test]
fn late_settle_is_paid_after_a_data_loss_on_another_channel() {
    for restore in list_restores() {
        let mut world = start_line();
        start_late_settles::<1>(&mut world);
        world.back_up_disk(B);
        send_payment(&mut world, &[B, A], Settle, 0);
        restore_disk(&mut world, B, restore, 0);
        // A shows the loss before the ledger states the expiry.
        world.set_interceptor(|_, envelope| {
            !matches!(envelope.payload, Payload::Request(LedgerRequest::QueryRegistry { .. })) || envelope.source != B
        });
        world.run_for(10_000);
        assert!(world.find_switch(B).unwrap().get_info().has_lost_data);
        reconnect_hosts(&mut world, B, LEDGER);
        assert_promises(&mut world);
        assert_late_settles(&world, C, 1);
        assert_gain(&world, C, 1);
    }
}

/// B's final proof reuses the sequence of C's newest release, which no longer names the first HTLC.
#[test]
fn forked_final_proof_does_not_revive_a_released_htlc() {
    for restore in list_restores() {
        let mut world = start_line();
        let invoice = create_swap_invoice(&mut world, C, Wait);
        pay_invoice(&mut world, &[A, B, C], &invoice, None);
        world.run_for(20);
        let second_hash = send_payment(&mut world, &[A, B, C], Wait, 0);
        send_payment(&mut world, &[B, C], Settle, 0);
        assert_eq!(get_channel(&world, B, BC).outgoing.proof.htlcs.len(), 3, "the settle is decided and unsigned");
        world.back_up_disk(B);
        for payment_hash in [invoice.payment_hash, second_hash] {
            world.execute_command(C, |switch| switch.cancel_invoice(&payment_hash).unwrap());
            world.run_for(500);
        }
        // Any other payment with this hash can cause the registration.
        register_preimages(&mut world, A, [SWAP_PREIMAGE]);
        restore_disk(&mut world, B, restore, 1000);
        world.close_channel(C, BC, true);
        assert_promises(&mut world);
        assert_eq!(get_balance(&world, B, BC), DEPOSIT - AMOUNT);
        assert_gain(&world, C, 1);
    }
}

/// The registration is late for the outgoing HTLC, and timely for the incoming one that B has released and forgotten.
#[test]
fn forgotten_release_on_a_closing_channel_causes_no_late_settle() {
    for restore in list_restores() {
        for closer in [A, B] {
            let mut world = start_line();
            let invoice = create_swap_invoice(&mut world, C, Wait);
            pay_invoice(&mut world, &[A, B, C], &invoice, None);
            world.run_for(1000);
            world.back_up_disk(B);
            world.close_channel(C, BC, true);
            assert!(
                world.run_until(10_000, |world| get_status(world, A, invoice.payment_hash) == PaymentStatus::Failed)
            );
            register_preimages(&mut world, C, [SWAP_PREIMAGE]);
            if closer == A {
                world.inject_fault(B, Kill, 500);
            }
            world.close_channel(closer, AB, true);
            world.run_for(200);
            restore_disk(&mut world, B, restore, 0);
            assert_promises(&mut world);
            assert_eq!(get_balance(&world, B, BC), DEPOSIT, "closer {closer}");
            assert_gain(&world, C, 0);
        }
    }
}

/// C forgets the fulfill that it relayed and releases the HTLC, which B learns only from the ledger.
#[test]
fn late_settle_overrides_a_release_that_reached_only_the_ledger() {
    let mut world = start_network(&[[A, B], [B, C], [C, D]], |_| {});
    let payment_hash = send_payment(&mut world, &[A, B, C, D], Settle, 100);
    world.partition_hosts(B, LEDGER, 140 * TICK_MS);
    drop_messages(&mut world, A, B);
    assert!(world.run_until(1000, |world| get_status(world, A, payment_hash) == PaymentStatus::Settled));
    world.inject_fault(C, Kill, 0);
    world.inject_fault(D, Kill, 200 * TICK_MS);
    world.run_for(1000);
    world.close_channel(B, BC, true);
    reconnect_hosts(&mut world, A, B);
    assert!(world.run_until(10_000, |world| !get_channel(world, C, BC).incoming.release.body.htlc_ids.is_empty()));
    assert_promises(&mut world);
    assert_eq!(get_totals(&world, D).received_msat, AMOUNT);
}
