//! Swaps whose provider has lost the invoice of the incoming leg before it pays the outgoing one.

use sablewire_api::HoldAction::{Settle, Wait};
use sablewire_proto::Tick;
use sablewire_scenario::FaultAction::{EmptyDisk, Pause};

use crate::support::*;

#[test]
fn outgoing_leg_whose_invoice_requests_an_attempt_lock_is_not_paid_alone() {
    // An unacknowledged add is retransmitted with its onion, and an acknowledged one is adopted without it.
    for (loss_delay_ms, is_paused) in combine_cases([50, 1000], [false, true]) {
        let mut world = start_line();
        let outgoing_invoice = create_invoice(&mut world, C, build_request(Settle, 500));
        let mut request = build_request(Wait, 0);
        request.payment_hash = Some(outgoing_invoice.payment_hash);
        let incoming_invoice = create_invoice(&mut world, B, request);
        pay_invoice(&mut world, &[A, B], &incoming_invoice, Some(Tick(300)));
        world.run_for(loss_delay_ms);
        world.inject_fault(B, EmptyDisk, 0);
        world.run_for(1000);
        pay_invoice(&mut world, &[B, C], &outgoing_invoice, None);
        world.run_for(100);
        if is_paused {
            world.inject_fault(B, Pause, 20_000);
        }
        world.run_for(20_000);
        assert_promises(&mut world);
        assert_gain(&world, C, 1);
        assert_gain(&world, B, 0);
    }
}
