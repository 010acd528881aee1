//! Payments that exceed the largest HTLC of their channels, and faults that hit one of their parts.

use rand::{Rng, seq::IndexedRandom};
use sablewire_proto::{Msat, PaymentHash};
use sablewire_scenario::{FaultAction, NodeIndex};

use super::{
    ScheduleKind, choose_value,
    faults::{compute_round_trip_ms, sample_delay_ms, sample_duration_ms},
};
use crate::World;

/// Exceeds every other payment with its fees.
pub(super) const LOW_MAX_HTLC: Msat = Msat(1_300_000);
const POLL_INTERVAL_MS: u64 = 1;
const MAX_POLL_COUNT: u32 = 100;

pub(super) fn sample_large_amount(rng: &mut impl Rng) -> Msat {
    Msat(rng.random_range(LOW_MAX_HTLC.0..3 * LOW_MAX_HTLC.0))
}

/// Interrupts the first hop of one part of `payment_hash`, before or after the fulfills have reached `sender`.
pub(super) fn schedule_part_fault(world: &mut World, kind: ScheduleKind, sender: NodeIndex, payment_hash: PaymentHash) {
    poll_for_parts(world, kind, sender, payment_hash, MAX_POLL_COUNT);
}

fn poll_for_parts(
    world: &mut World,
    kind: ScheduleKind,
    sender: NodeIndex,
    payment_hash: PaymentHash,
    poll_count: u32,
) {
    let list_first_hops = |switch: &sablewire_switch::Switch| -> Vec<_> {
        let htlcs = switch.list_htlcs().filter(|htlc| !htlc.is_incoming && htlc.payment_hash == payment_hash);
        htlcs.filter_map(|htlc| Some((htlc.scid, switch.find_channel(htlc.scid)?.peer))).collect()
    };
    let first_hops = world.find_switch(sender).map(list_first_hops).unwrap_or_default();
    let Some(&(scid, peer)) = first_hops.choose(&mut world.rng) else {
        if poll_count > 0 {
            world.schedule_action(POLL_INTERVAL_MS, move |world| {
                poll_for_parts(world, kind, sender, payment_hash, poll_count - 1)
            });
        }
        return;
    };
    let peer = world.list_nodes().find(|node| world.plan.node_ids[*node as usize] == peer).expect("a peer is a node");
    let delay_ms = sample_delay_ms(world, &[compute_round_trip_ms(world) / 4, compute_round_trip_ms(world)]);
    world.schedule_action(delay_ms, move |world| {
        let duration_ms = sample_duration_ms(world);
        match choose_value(&mut world.rng, &[None, None, Some(peer), Some(sender)]) {
            Some(node) => world.inject_fault(node, FaultAction::PowerLoss, duration_ms),
            None => world.partition_hosts(sender, peer, duration_ms),
        }
        if kind.has_closes && world.rng.random_bool(0.3) {
            let node = choose_value(&mut world.rng, &[sender, peer]);
            world.close_channel(node, scid, true);
        }
    });
}
