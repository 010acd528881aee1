//! Registered preimages of HTLCs that their payee has failed.

use sablewire_api::{HoldAction::*, PaymentStatus};
use sablewire_proto::{LockHash, Msat, wire::PeerMessage};
use sablewire_scenario::FaultAction::Kill;
use sablewire_sim::{Payload, campaign::cheater::register_preimages};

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
    assert!(world.get_ledger_state().get_registration(&LockHash::new(invoice.payment_hash, None)).is_some());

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
    world.set_interceptor(|_, envelope| !matches!(envelope.payload, Payload::Peer(PeerMessage::Release { .. })));
    pay_invoice(&mut world, &[A, B], &invoice, None);
    world.run_for(500);
    register_preimages(&mut world, B, [SWAP_PREIMAGE]);
    world.inject_fault(A, Kill, 0);
    assert_promises(&mut world);
    assert_eq!(get_status(&world, A, invoice.payment_hash), PaymentStatus::Failed);
}
