//! Traces on which the model check has found a loss, replayed against the real switch.

use sablewire_api::{HoldAction::Settle, PaymentStatus};
use sablewire_proto::{
    ledger::{LedgerEvent, LedgerRequest, Operation},
    wire::PeerMessage,
};
use sablewire_scenario::FaultAction::Kill;
use sablewire_sim::{Envelope, LEDGER, Payload};

use crate::support::*;

fn is_fulfill(payload: &Payload) -> bool {
    matches!(payload, Payload::Peer(PeerMessage::Fulfill { .. }))
}

/// Selects every fulfill, every answer of the registry, and the claims of C.
fn reveals_result(envelope: &Envelope) -> bool {
    match &envelope.payload {
        Payload::Request(LedgerRequest::Submit(transaction)) => {
            envelope.source == C && matches!(transaction.body.operation, Operation::RegisterPreimages(_))
        }
        payload => is_fulfill(payload) || matches!(payload, Payload::Event(LedgerEvent::Registry(_))),
    }
}

/// B's backup precedes both the payout of its channel to C and its own claim of the incoming HTLC.
#[test]
fn payout_does_not_release_an_htlc_that_the_lost_period_has_claimed() {
    for restore in [Restore::Backup, Restore::HiddenRollback] {
        let mut world = start_line();
        let dropped_payloads = capture_messages(&mut world, |envelope| {
            reveals_result(envelope) || matches!(envelope.payload, Payload::Event(LedgerEvent::Payout(_)))
        });
        send_held_payment(&mut world, &[A, B, C], 100);
        world.run_for(200);
        world.close_channel(B, BC, true);
        wait_until(&mut world, |world| is_closed(world, BC));
        world.back_up_disk(B);

        capture_messages(&mut world, reveals_result);
        let fulfill = dropped_payloads.take().into_iter().find(is_fulfill).unwrap();
        world.inject_payload(C, B, fulfill);
        world.run_for(20);
        world.partition_hosts(B, LEDGER, 0);
        let receiver = world.plan.node_ids[C as usize];
        wait_until(&mut world, |world| !world.get_ledger_state().late_settles(receiver).is_empty());

        restore_disk(&mut world, B, restore, 0);
        world.run_for(1000);
        [A, B, C].into_iter().for_each(|node| reconnect_hosts(&mut world, node, LEDGER));
        reconnect_hosts(&mut world, A, B);
        assert_promises(&mut world);
        assert_late_settles(&world, C, 1);
        assert_gain(&world, B, 0);
    }
}

/// B's backup holds a deferred add, which its lost period refuses.
#[test]
fn deferred_add_is_not_forwarded_before_its_own_channel_is_verified() {
    let mut world = start_line();
    drop_messages(&mut world, A, B);
    let invoice = send_held_payment(&mut world, &[A, B, C], 0);
    world.partition_hosts(B, C, 2000);
    world.inject_fault(B, Kill, 0);
    reconnect_hosts(&mut world, A, B);
    world.run_for(1500);
    world.execute_command(B, |switch| switch.set_draining(true));
    world.back_up_disk(B);
    wait_for_status(&mut world, A, invoice.payment_hash, PaymentStatus::Failed);
    world.run_for(500);

    restore_disk(&mut world, B, Restore::HiddenRollback, 0);
    world.partition_hosts(A, B, 20_000);
    assert_promises(&mut world);
    assert_eq!(get_totals(&world, C).incoming_add_count, 0);
    assert_gain(&world, B, 0);
}

/// The ledger reports a queued transaction, which may be a claim of B's lost period.
#[test]
fn restored_receiver_does_not_release_while_its_earlier_transaction_is_queued() {
    let mut world = start_line();
    world.back_up_disk(B);
    let invoice = create_invoice(&mut world, B, build_request(Settle, 10_000));
    pay_invoice(&mut world, &[A, B], &invoice, Some(EXPIRY));
    world.run_for(20);
    world.set_interceptor(|_, envelope| {
        if let Payload::Event(LedgerEvent::Registry(answer)) = &mut envelope.payload {
            answer.has_foreign_submission = true;
        }
        true
    });
    restore_disk(&mut world, B, Restore::Backup, 0);
    world.run_for(2000);
    assert_eq!(get_channel(&world, A, AB).outgoing.proof.htlcs.len(), 1);

    world.set_interceptor(|_, _| true);
    world.run_for(500);
    assert_eq!(get_channel(&world, A, AB).outgoing.proof.htlcs.len(), 0);
    assert_promises(&mut world);
}
