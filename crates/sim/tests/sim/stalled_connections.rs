//! Connections that stay open and deliver nothing, as behind a TCP proxy whose other leg has died.

use sablewire_api::{HoldAction, PaymentStatus};
use sablewire_proto::wire::PeerMessage;
use sablewire_sim::Payload;

use crate::support::*;

#[test]
fn stalled_connection_is_replaced() {
    // The second connection stalls before its session has started.
    for (has_payment, stalled_count, stalled_sources) in
        [(true, 1, &[A, B][..]), (false, 1, &[A, B]), (true, 2, &[A, B]), (true, 1, &[A]), (true, 1, &[B])]
    {
        let (mut world, mut connection_indices) = (start_network(&[[A, B]], |_| {}), [0; 2]);
        world.run_for(1000);
        world.set_interceptor(move |_, envelope| {
            let Payload::Peer(message) = &envelope.payload else { return true };
            let connection_index = &mut connection_indices[envelope.source as usize];
            *connection_index += u32::from(matches!(message, PeerMessage::Reestablish(_)));
            *connection_index >= stalled_count || !stalled_sources.contains(&envelope.source)
        });
        let first_hash = has_payment.then(|| send_payment(&mut world, &[A, B], HoldAction::Settle, 0));
        world.run_for(70_000);
        let second_hash = send_payment(&mut world, &[A, B], HoldAction::Settle, 0);
        world.run_for(1000);
        let case = (has_payment, stalled_count, stalled_sources);
        assert_eq!(get_status(&world, A, second_hash), PaymentStatus::Settled, "{case:?}");
        assert!(first_hash.is_none_or(|hash| get_status(&world, A, hash) != PaymentStatus::Pending), "{case:?}");
    }
}

#[test]
fn stalled_connection_of_a_closing_channel_is_replaced() {
    let mut world = start_network(&[[A, B]], |config| config.ledger.dispute_window_ticks = 10_000);
    let invoice = create_swap_invoice(&mut world, B, HoldAction::Wait);
    pay_invoice(&mut world, &[A, B], &invoice, Some(sablewire_proto::Tick(2400)));
    world.run_for(1000);
    world.close_channel(B, AB, true);
    world.run_for(1000);
    // The fulfill is repeated only on a new connection.
    let mut fulfill_count = 0;
    world.set_interceptor(move |_, envelope| {
        let Payload::Peer(message) = &envelope.payload else { return true };
        fulfill_count += u32::from(matches!(message, PeerMessage::Fulfill { .. }));
        fulfill_count > 1
    });
    settle_swap_invoice(&mut world, B);
    world.run_for(40_000);
    assert_eq!(get_status(&world, A, invoice.payment_hash), PaymentStatus::Settled);
    let messages = record_messages(&mut world, B, A);
    world.run_for(70_000);
    assert!(!messages.borrow().iter().any(|message| matches!(message, PeerMessage::Fulfill { .. })));
}
