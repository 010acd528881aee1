//! The checker must report what its exceptions do not cover. A message that is dropped without a fault acts as a bug.

use sablewire_api::{
    HoldAction::{Settle, Wait},
    PaymentStatus,
};
use sablewire_proto::{Tick, ledger::LedgerRequest, wire::PeerMessage};
use sablewire_scenario::FaultAction::{EmptyDisk, StaleDisk};
use sablewire_sim::Payload;

use crate::support::*;

#[test]
fn second_payer_may_be_charged_only_in_an_outage() {
    for (has_outage, expected) in [(true, None), (false, Some("atomicity"))] {
        let mut world = start_network(&[[A, B], [B, C], [D, C]], |_| {});
        let invoice = create_swap_invoice(&mut world, C, Wait);
        capture_messages(&mut world, |envelope| {
            matches!(
                (envelope.target, &envelope.payload),
                (A, Payload::Peer(PeerMessage::Release { .. })) | (D, Payload::Peer(PeerMessage::Fulfill { .. }))
            )
        });
        for path in [&[D, C][..], &[A, B, C]] {
            pay_invoice(&mut world, path, &invoice, Some(Tick(200)));
            world.run_for(1000);
        }
        if has_outage {
            world.partition_hosts(A, B, 300 * TICK_MS);
        }
        settle_swap_invoice(&mut world, C);
        wait_for_status(&mut world, A, invoice.payment_hash, PaymentStatus::Settled);
        assert_eq!(world.drain_and_verify(60_000).err().map(|violation| violation.property), expected);
    }
}

/// Only a loss after the add keeps a payer from sending its notice.
#[test]
fn earlier_data_loss_excuses_no_accepted_invoice() {
    for (is_loss_later, expected) in [(true, None), (false, Some("receiver's report"))] {
        let mut world = start_line();
        world.inject_fault(A, EmptyDisk, 0);
        world.run_for(1000);
        capture_messages(&mut world, |envelope| {
            envelope.source == B
                && envelope.target != C
                && match &envelope.payload {
                    Payload::Request(LedgerRequest::Submit(transaction)) => {
                        matches!(transaction.body.operation, sablewire_proto::ledger::Operation::RegisterPreimages(_))
                    }
                    payload => matches!(payload, Payload::Peer(_)),
                }
        });
        send_payment(&mut world, &[A, B], Settle, 0);
        world.close_channel(A, AB, true);
        wait_until(&mut world, |world| is_closed(world, AB));
        if is_loss_later {
            world.back_up_disk(A);
            world.inject_fault(A, StaleDisk, 0);
        }
        assert_eq!(world.drain_and_verify(60_000).err().map(|violation| violation.property), expected);
    }
}
