//! The checker must report what its exceptions do not cover. A message that is dropped without a fault acts as a bug.

use sablewire_api::HoldAction::Settle;
use sablewire_proto::ledger::LedgerRequest;
use sablewire_scenario::FaultAction::{EmptyDisk, StaleDisk};
use sablewire_sim::{Payload, World};

use crate::support::*;

/// B reveals its preimage, but neither its messages to A nor its registration arrive. A then closes the channel.
fn leave_invoice_accepted(world: &mut World) {
    capture_messages(world, |envelope| {
        envelope.source == B
            && envelope.target != C
            && match &envelope.payload {
                Payload::Request(LedgerRequest::Submit(transaction)) => {
                    matches!(transaction.body.operation, sablewire_proto::ledger::Operation::RegisterPreimages(_))
                }
                payload => matches!(payload, Payload::Peer(_)),
            }
    });
    send_payment(world, &[A, B], Settle, 0);
    world.close_channel(A, AB, true);
    wait_until(world, |world| is_closed(world, AB));
}

/// Only a loss after the add keeps a payer from sending its notice.
#[test]
fn earlier_data_loss_excuses_no_accepted_invoice() {
    for (is_loss_later, expected) in [(true, None), (false, Some("receiver's report"))] {
        let mut world = start_line();
        world.inject_fault(A, EmptyDisk, 0);
        world.run_for(1000);
        leave_invoice_accepted(&mut world);
        if is_loss_later {
            world.back_up_disk(A);
            world.inject_fault(A, StaleDisk, 0);
        }
        assert_eq!(world.drain_and_verify(60_000).err().map(|violation| violation.property), expected);
    }
}

/// B never learns that A will not pay, and has a channel with the cheater C that this payment does not use.
#[test]
fn cheater_on_another_channel_excuses_no_accepted_invoice() {
    let mut world = start_line();
    world.mark_cheater(C);
    leave_invoice_accepted(&mut world);
    assert_eq!(world.drain_and_verify(60_000).unwrap_err().property, "receiver's report");
}
