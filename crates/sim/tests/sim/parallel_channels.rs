//! A forwarder uses any channel to the next peer whose terms the HTLC meets.

use sablewire_api::{HoldAction, PaymentStatus};
use sablewire_proto::{Msat, Scid, graph::ChannelPolicy, wire::PeerMessage};
use sablewire_sim::{Payload, World};

use crate::{routing::start_with_policies, support::*};

const PARALLEL: Scid = Scid(3);

/// The channel `BC` is the cheapest, unless `base_fee_msat` is 1000. It has one slot.
fn start_parallel_network(base_fee_msat: u64) -> World {
    let policy = ChannelPolicy::default();
    start_with_policies(&[
        ([A, B], policy),
        ([B, C], ChannelPolicy { max_htlc_count: 1, ..policy }),
        ([B, C], ChannelPolicy { base_fee_msat: Msat(base_fee_msat), ..policy }),
    ])
}

fn count_outgoing_htlcs(world: &World, scid: Scid) -> usize {
    get_channel(world, B, scid).outgoing.proof.htlcs.len()
}

#[test]
fn full_channel_is_replaced_only_by_one_whose_fee_is_paid() {
    for (base_fee_msat, expected_count) in [(1000, 3), (1001, 1)] {
        let mut world = start_parallel_network(base_fee_msat);
        (0..3).for_each(|_| _ = send_payment(&mut world, &[A, B, C], HoldAction::Settle, 1000));
        assert_eq!([BC, PARALLEL].map(|scid| count_outgoing_htlcs(&world, scid)), [1, expected_count - 1]);
        assert_promises(&mut world);
        assert_eq!(count_results(&world, PaymentStatus::Settled), expected_count);
    }
}

#[test]
fn retransmitted_add_waits_for_the_parallel_channel_that_has_its_successor() {
    let mut world = start_parallel_network(1000);
    send_payment(&mut world, &[A, B, C], HoldAction::Settle, 500);
    world.back_up_disk(B);
    // A receives no acknowledgement, so it retransmits the second add.
    drop_messages(&mut world, B, A);
    let payment_hash = send_payment(&mut world, &[A, B, C], HoldAction::Settle, 3000);
    assert_eq!(count_outgoing_htlcs(&world, PARALLEL), 1);
    world.set_interceptor(|_, envelope| {
        !matches!(&envelope.payload, Payload::Peer(PeerMessage::Reestablish(message)) if message.scid == PARALLEL)
    });
    restore_disk(&mut world, B, Restore::HiddenRollback, 0);
    world.run_for(1000);
    assert_eq!(get_status(&world, A, payment_hash), PaymentStatus::Pending);
    world.set_interceptor(|_, _| true);
    reconnect_hosts(&mut world, B, C);
    assert_promises(&mut world);
    assert_eq!(count_results(&world, PaymentStatus::Settled), 2);
}
