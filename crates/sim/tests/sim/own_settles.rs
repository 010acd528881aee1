//! A sender reports `settled` only once its peer or the ledger has a copy of the decision to pay.

use sablewire_api::{
    HoldAction::{Fail, Settle},
    InvoiceRequest, PaymentStatus,
};
use sablewire_proto::{PaymentHash, Tick};
use sablewire_scenario::{
    FaultAction::{EmptyDisk, Isolate, Kill, Pause},
    NodeIndex,
};
use sablewire_sim::{LEDGER, World};
use sablewire_store::Wal;

use crate::support::*;

const OUTAGE_MS: u64 = 60_000;

/// Runs until A has decided to pay along `path`, and kills the other nodes before the settle leaves.
fn decide_and_kill_payees(world: &mut World, path: &[NodeIndex]) -> PaymentHash {
    let payment_hash = send_payment(world, path, Settle, 100);
    wait_for_decision(world, A, payment_hash);
    path[1..].iter().for_each(|node| world.inject_fault(*node, Kill, OUTAGE_MS));
    payment_hash
}

#[test]
fn settled_payment_survives_the_loss_of_its_senders_disk() {
    for path in [&[A, B][..], &[A, B, C]] {
        let mut world = start_line();
        let payment_hash = send_payment(&mut world, path, Settle, 100);
        wait_for_status(&mut world, A, payment_hash, PaymentStatus::Settled);
        path[1..].iter().for_each(|node| world.inject_fault(*node, Kill, OUTAGE_MS));
        world.inject_fault(A, EmptyDisk, 0);
        world.run_for(OUTAGE_MS);
        assert_promises(&mut world);
        assert_gain(&world, path[path.len() - 1], 1);
    }
}

#[test]
fn registration_settles_a_payment_whose_peer_is_down() {
    for is_restarted in [false, true] {
        let mut world = start_line();
        let payment_hash = decide_and_kill_payees(&mut world, &[A, B, C]);
        world.run_for(100);
        if is_restarted {
            world.inject_fault(A, Kill, 0);
        }
        world.run_for(10_000);
        assert_eq!(get_status(&world, A, payment_hash), PaymentStatus::Settled);
        world.inject_fault(A, EmptyDisk, 0);
        world.run_for(OUTAGE_MS);
        assert_promises(&mut world);
        assert_gain(&world, C, 1);
    }
}

/// Returns the status of a registered payment on `path`, from an older storage format, while its payees are down.
fn register_attempt_without_final_expiry(path: &[u32], expiry_tick: Option<Tick>) -> PaymentStatus {
    let mut world = start_line();
    let invoice = create_invoice(&mut world, path[path.len() - 1], build_request(Settle, 3000));
    pay_invoice(&mut world, path, &invoice, expiry_tick);
    world.run_for(100);
    let last_lock = get_lock(&world, path[path.len() - 2], [AB, BC][path.len() - 2]);
    let final_expiry = last_lock.expiry;
    let payment = world.execute_command(A, |switch| switch.find_payment_by_hash(&invoice.payment_hash));
    // The fields of the `AttemptDetails` entry. Storage formats 1 to 3 load with a `final_expiry` of `None`.
    let details =
        [&payment.flatten().unwrap().index.to_le_bytes()[..], &[1], &final_expiry.0.to_le_bytes(), &[0]].concat();
    let mut snapshot = world.find_switch(A).unwrap().encode_snapshot();
    let offset = snapshot.windows(details.len()).rposition(|bytes| bytes == details).unwrap();
    snapshot.splice(offset + 8..offset + 17, [0]);
    world.inject_fault(A, Kill, 100);
    let (mut wal, _) = Wal::open_storage(world.get_disk(A).clone(), world.config.wal, 0).unwrap();
    wal.write_snapshot(&snapshot).unwrap();
    wait_for_decision(&mut world, A, invoice.payment_hash);
    path[1..].iter().for_each(|node| world.inject_fault(*node, Kill, 2 * OUTAGE_MS));
    world.run_for(OUTAGE_MS);
    let status = get_status(&world, A, invoice.payment_hash);
    assert_promises(&mut world);
    status
}

#[test]
fn registration_settles_an_attempt_that_was_stored_without_its_final_expiry() {
    for (path, expiry_tick) in [(&[A, B][..], None), (&[A, B, C], Some(EXPIRY))] {
        assert_eq!(register_attempt_without_final_expiry(path, expiry_tick), PaymentStatus::Settled, "path {path:?}");
    }
}

#[test]
#[should_panic(expected = "K274:")]
fn registration_settles_a_stored_attempt_with_several_hops_and_no_given_expiry() {
    assert_eq!(register_attempt_without_final_expiry(&[A, B, C], None), PaymentStatus::Settled, "K274: it is pending");
}

#[test]
fn payment_without_a_timely_registration_waits_for_its_peer_or_a_close() {
    for is_closed in [false, true] {
        let mut world = start_line();
        let payment_hash = decide_and_kill_payees(&mut world, &[A, B, C]);
        world.partition_hosts(A, LEDGER, 7000);
        world.run_for(20_000);
        assert_eq!(get_status(&world, A, payment_hash), PaymentStatus::Pending);
        if is_closed {
            world.close_channel(A, AB, true);
            world.run_for(1000);
            assert_eq!(get_status(&world, A, payment_hash), PaymentStatus::Settled);
        }
        world.run_for(OUTAGE_MS);
        assert_promises(&mut world);
        assert_eq!(get_status(&world, A, payment_hash), PaymentStatus::Settled);
        assert_gain(&world, C, 1);
    }
}

#[test]
fn unsynced_decision_does_not_pay_a_failed_payment() {
    let mut world = start_line();
    let payment_hash = send_payment(&mut world, &[A, B], Settle, 2000);
    world.run_for(1900);
    world.back_up_unsynced_write(A);
    wait_until(&mut world, |world| world.count_backups(A) == 1);
    world.inject_fault(B, Isolate, 20_000);
    wait_for_status(&mut world, A, payment_hash, PaymentStatus::Failed);
    restore_disk(&mut world, A, Restore::Backup, 0);
    world.run_for(30_000);
    assert_gain(&world, B, 0);
    assert_promises(&mut world);
}

/// A third node registers the plain lock while the receiver is paused. The receiver then releases the HTLC.
#[test]
fn foreign_registration_of_a_plain_lock_does_not_settle_a_payment() {
    let mut world = start_line_with_registrant(|_| {});
    let payment_hash = Some(SWAP_PREIMAGE.compute_hash());
    let invoice = create_invoice(&mut world, B, InvoiceRequest { payment_hash, ..build_request(Fail, 4000) });
    stage_plain_lock(&mut world, &[A, B], &invoice, Some(Tick(120)));
    wait_for_acknowledgement(&mut world, A, AB);
    world.back_up_disk(A);
    world.inject_fault(B, Pause, 20_000);
    register_swap_preimage(&mut world);
    wait_for_decision(&mut world, A, invoice.payment_hash);
    world.run_for(1000);
    assert_eq!(get_status(&world, A, invoice.payment_hash), PaymentStatus::Pending);
    restore_disk(&mut world, A, Restore::Backup, 0);
    world.run_for(20_000);
    assert_promises(&mut world);
}
