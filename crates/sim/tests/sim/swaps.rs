//! A swap has both legs or neither. B is the provider: A pays it, and it pays C or D.

use sablewire_api::{HoldAction::*, InvoiceStatus, PaymentOptions, PaymentStatus};
use sablewire_proto::{Scid, Tick, graph::ChannelPolicy, invoice::Invoice};
use sablewire_scenario::{
    FaultAction::{EmptyDisk, Kill, Pause},
    NodeIndex,
};
use sablewire_sim::{LEDGER, World};

use crate::support::*;

const CD: Scid = Scid(3);
const INCOMING_EXPIRY: Tick = Tick(300);
const OUTGOING_EXPIRY: Tick = Tick(200);
/// An outage of this length ends after both legs have expired.
const OUTAGE_MS: u64 = 320 * TICK_MS;

/// Returns the line A-B-C-D, in which B has accepted the incoming leg, and B's invoice.
fn accept_incoming_leg() -> (World, Invoice) {
    let mut world = start_network(&[[A, B], [B, C], [C, D]], |_| {});
    let incoming = create_swap_invoice(&mut world, B, Wait);
    pay_invoice(&mut world, &[A, B], &incoming, Some(INCOMING_EXPIRY));
    wait_for_invoice_status(&mut world, B, &incoming, InvoiceStatus::Accepted);
    world.expect_swap(B, incoming.payment_hash);
    (world, incoming)
}

fn send_outgoing_leg(world: &mut World, path: &[NodeIndex], expiry_tick: Option<Tick>) {
    let payee = path[path.len() - 1];
    let outgoing = create_swap_invoice(world, payee, Wait);
    pay_invoice(world, path, &outgoing, expiry_tick);
    wait_for_invoice_status(world, payee, &outgoing, InvoiceStatus::Accepted);
}

#[track_caller]
fn wait_for_invoice_status(world: &mut World, receiver: NodeIndex, invoice: &Invoice, status: InvoiceStatus) {
    wait_until(world, |world| get_invoice_status(world, receiver, invoice) == status);
}

fn set_forwarder_delta(world: &mut World, cltv_expiry_delta: u16) {
    let policy = ChannelPolicy { cltv_expiry_delta, ..ChannelPolicy::default() };
    world.execute_command(C, |switch| switch.set_channel_policy(CD, policy)).unwrap().unwrap();
    world.run_for(3 * TICK_MS);
    world.execute_command(B, |switch| switch.request_heartbeat());
    world.run_for(TICK_MS);
}

#[track_caller]
fn assert_both_legs(world: &mut World, incoming: &Invoice, expected_status: PaymentStatus) {
    wait_for_tick(world, Tick(INCOMING_EXPIRY.0 + 100));
    assert_promises(world);
    assert_eq!([A, B].map(|sender| get_status(world, sender, incoming.payment_hash)), [expected_status; 2]);
}

#[test]
fn first_hop_of_the_outgoing_leg_expires_before_the_incoming_leg() {
    for (delta, expiry_tick) in combine_cases([40, 250], [Some(Tick(INCOMING_EXPIRY.0 - 1)), None]) {
        let (mut world, incoming) = accept_incoming_leg();
        set_forwarder_delta(&mut world, delta);
        send_outgoing_leg(&mut world, &[B, C, D], expiry_tick);
        assert!(get_lock(&world, B, BC).expiry < INCOMING_EXPIRY);
        settle_swap_invoice(&mut world, D);
        assert_both_legs(&mut world, &incoming, PaymentStatus::Settled);
    }
}

#[test]
fn outgoing_leg_that_would_outlast_the_incoming_leg_is_refused() {
    let terms = [(400, None), (400, Some(OUTGOING_EXPIRY)), (40, Some(INCOMING_EXPIRY))];
    for ((delta, expiry_tick), has_route) in combine_cases(terms, [false, true]) {
        let (mut world, incoming) = accept_incoming_leg();
        set_forwarder_delta(&mut world, delta);
        let outgoing = create_swap_invoice(&mut world, D, Wait);
        let options = build_options(&world, &[B, C, D], expiry_tick);
        let options = PaymentOptions { route: options.route.clone().filter(|_| has_route), ..options };
        world.execute_command(B, |switch| switch.send_payment(outgoing, options).unwrap());
        assert_both_legs(&mut world, &incoming, PaymentStatus::Failed);
        assert_result(&world, B, incoming.payment_hash, PaymentStatus::Failed, "expiry_out_of_range");
        assert_eq!(get_totals(&world, B).outgoing_add_count, 0);
    }
}

#[test]
fn outgoing_leg_that_waits_after_a_restart_fails_with_the_incoming_leg() {
    let (mut world, incoming) = accept_incoming_leg();
    world.inject_fault(A, Kill, OUTAGE_MS);
    world.inject_fault(B, Kill, 0);
    wait_until(&mut world, |world| is_synced(world, B));
    let outgoing = create_swap_invoice(&mut world, C, Wait);
    pay_invoice(&mut world, &[B, C], &outgoing, None);
    assert_both_legs(&mut world, &incoming, PaymentStatus::Failed);
    assert_eq!(get_totals(&world, B).outgoing_add_count, 0);
}

#[test]
fn outgoing_leg_of_a_cancelled_swap_is_refused() {
    let (mut world, incoming) = accept_incoming_leg();
    cancel_invoice(&mut world, B, incoming.payment_hash);
    wait_for_invoice_status(&mut world, B, &incoming, InvoiceStatus::Cancelled);
    let outgoing = create_swap_invoice(&mut world, C, Wait);
    pay_invoice(&mut world, &[B, C], &outgoing, None);
    assert_both_legs(&mut world, &incoming, PaymentStatus::Failed);
    assert_eq!(get_totals(&world, B).outgoing_add_count, 0);
}

#[test]
fn fulfill_that_is_read_after_both_expiries_pays_neither_leg() {
    let (mut world, incoming) = accept_incoming_leg();
    send_outgoing_leg(&mut world, &[B, C], Some(OUTGOING_EXPIRY));
    world.partition_hosts(B, LEDGER, OUTAGE_MS + 1000);
    world.partition_hosts(C, LEDGER, OUTAGE_MS + 1000);
    world.inject_fault(B, Pause, OUTAGE_MS);
    settle_swap_invoice(&mut world, C);
    assert_both_legs(&mut world, &incoming, PaymentStatus::Failed);
    assert_eq!(world.find_switch(B).unwrap().find_payment_by_hash(&incoming.payment_hash).unwrap().preimage, None);
    assert_gain(&world, B, 0);
}

#[test]
fn provider_that_fails_after_paying_is_paid() {
    for action in [Kill, Pause, EmptyDisk] {
        let (mut world, incoming) = accept_incoming_leg();
        send_outgoing_leg(&mut world, &[B, C], Some(OUTGOING_EXPIRY));
        wait_for_acknowledgement(&mut world, A, AB);
        settle_swap_invoice(&mut world, C);
        wait_for_invoice_status(&mut world, C, &incoming, InvoiceStatus::Settled);
        world.inject_fault(B, action, OUTAGE_MS);
        world.run_for(OUTAGE_MS);
        assert_promises(&mut world);
        assert_gain(&world, A, -1);
        assert_gain(&world, B, 0);
    }
}

#[test]
fn outgoing_leg_has_a_plain_lock_whatever_its_invoice_requests() {
    let mut world = start_line();
    let outgoing = create_invoice(&mut world, C, build_request(Settle, 1000));
    let mut request = build_request(Wait, 0);
    request.payment_hash = Some(outgoing.payment_hash);
    let incoming = create_invoice(&mut world, B, request);
    pay_invoice(&mut world, &[A, B], &incoming, Some(INCOMING_EXPIRY));
    wait_for_invoice_status(&mut world, B, &incoming, InvoiceStatus::Accepted);
    pay_invoice(&mut world, &[B, C], &outgoing, Some(OUTGOING_EXPIRY));
    wait_for_invoice_status(&mut world, C, &outgoing, InvoiceStatus::Accepted);
    world.inject_fault(B, Kill, OUTAGE_MS);
    assert_both_legs(&mut world, &incoming, PaymentStatus::Settled);
    assert_gain(&world, B, 0);
}

/// C relays the fulfill, forgets it and releases. B's registration then arrives, in time for the first hop only.
#[test]
fn release_after_the_fulfill_does_not_leave_both_amounts_with_the_provider() {
    let (mut world, incoming) = accept_incoming_leg();
    send_outgoing_leg(&mut world, &[B, C, D], Some(OUTGOING_EXPIRY));
    world.partition_hosts(B, LEDGER, (OUTGOING_EXPIRY.0 + 20) * TICK_MS);
    settle_swap_invoice(&mut world, D);
    world.run_for(20);
    world.inject_fault(D, Kill, OUTAGE_MS);
    world.inject_fault(C, Kill, 0);
    wait_for_tick(&mut world, Tick(OUTGOING_EXPIRY.0 + 10));
    assert_eq!(get_channel(&world, B, BC).outgoing.release.body.htlc_ids.len(), 1);
    assert_both_legs(&mut world, &incoming, PaymentStatus::Settled);
    assert_gain(&world, D, 1);
}

#[test]
fn cancellation_waits_for_the_outgoing_leg() {
    for expected_status in [PaymentStatus::Settled, PaymentStatus::Failed] {
        let (mut world, incoming) = accept_incoming_leg();
        send_outgoing_leg(&mut world, &[B, C, D], Some(OUTGOING_EXPIRY));
        cancel_invoice(&mut world, B, incoming.payment_hash);
        world.inject_fault(B, Kill, 0);
        world.run_for(1000);
        assert_eq!(get_status(&world, A, incoming.payment_hash), PaymentStatus::Pending);
        if expected_status == PaymentStatus::Settled {
            settle_swap_invoice(&mut world, D);
        } else {
            cancel_invoice(&mut world, D, incoming.payment_hash);
        }
        world.run_for(1000);
        assert_eq!(get_status(&world, A, incoming.payment_hash), expected_status);
        assert_both_legs(&mut world, &incoming, expected_status);
    }
}

#[test]
fn cancellation_waits_for_the_outgoing_leg_of_a_lost_period() {
    for (has_reservation, payee_outage_ms) in combine_cases([false, true], [0, 3000]) {
        let (mut world, incoming) = accept_incoming_leg();
        let outgoing = create_swap_invoice(&mut world, D, Wait);
        if has_reservation {
            pay_invoice(&mut world, &[B, C, D], &outgoing, Some(OUTGOING_EXPIRY));
            wait_until(&mut world, |world| get_totals(world, C).incoming_add_count == 1);
        }
        world.back_up_disk(B);
        pay_invoice(&mut world, &[B, C, D], &outgoing, Some(OUTGOING_EXPIRY));
        wait_for_invoice_status(&mut world, D, &outgoing, InvoiceStatus::Accepted);
        world.partition_hosts(B, C, payee_outage_ms);
        restore_disk(&mut world, B, Restore::Backup, 0);
        world.run_for(1000);
        cancel_invoice(&mut world, B, incoming.payment_hash);
        world.run_for(1000);
        settle_swap_invoice(&mut world, D);
        assert_promises(&mut world);
        assert_gain(&world, D, 1);
        assert_gain(&world, A, -1);
    }
}

#[test]
fn initiator_cancels_without_waiting_for_its_own_leg() {
    let (mut world, incoming) = accept_incoming_leg();
    send_outgoing_leg(&mut world, &[B, A], None);
    cancel_invoice(&mut world, A, incoming.payment_hash);
    world.run_for(1000);
    assert_eq!(get_status(&world, B, incoming.payment_hash), PaymentStatus::Failed);
    assert_both_legs(&mut world, &incoming, PaymentStatus::Failed);
}

/// B has no invoice with the hash, so only `max_expiry_tick` marks its payment as a leg.
#[test]
fn max_expiry_tick_bounds_a_leg_across_a_restart() {
    for (outage_ms, expected_status) in [(0, PaymentStatus::Settled), (OUTAGE_MS, PaymentStatus::Failed)] {
        let mut world = start_network(&[[A, B], [B, C], [C, D]], |_| {});
        let invoice = create_invoice(&mut world, D, build_request(Wait, 0));
        let options = PaymentOptions { max_expiry_tick: Some(Tick(150)), ..PaymentOptions::default() };
        world.inject_fault(C, Kill, 500);
        world.run_for(20);
        world.execute_command(B, |switch| switch.send_payment(invoice.clone(), options).unwrap());
        world.inject_fault(B, Kill, 0);
        wait_for_invoice_status(&mut world, D, &invoice, InvoiceStatus::Accepted);
        let lock = get_lock(&world, B, BC);
        assert_eq!((lock.hash.0, lock.expiry), (invoice.payment_hash.0, Tick(150)));
        [B, C, D].into_iter().for_each(|node| world.partition_hosts(node, LEDGER, outage_ms));
        world.execute_command(D, |switch| switch.settle_invoice(&invoice.payment_hash, None).unwrap());
        wait_for_status(&mut world, B, invoice.payment_hash, expected_status);
        assert_eq!(world.get_ledger_state().is_registered_in_time(&lock), expected_status == PaymentStatus::Settled);
        assert_promises(&mut world);
    }
}
