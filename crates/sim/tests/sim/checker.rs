//! The checker must report what its exceptions do not cover. A message that is dropped without a fault acts as a bug.

use sablewire_api::HoldAction::Settle;
use sablewire_proto::ledger::LedgerRequest;
use sablewire_scenario::FaultAction::{EmptyDisk, StaleDisk};
use sablewire_sim::Payload;

use crate::support::*;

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
