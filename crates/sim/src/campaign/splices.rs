//! The splices of a schedule, and a cheater's abuse of them.

use std::ops::Range;

use rand::{Rng, seq::IndexedRandom};
use sablewire_proto::{
    Msat, Scid,
    channel::Channel,
    ledger::Operation,
    splice::{Splice, SpliceMessage, Withdrawal},
    wire::PeerMessage,
};
use sablewire_scenario::{FaultAction, NodeIndex, Topology};

use super::{
    DiskFault, FAULT_END_MS, LOAD_DURATION_MS, ScheduleKind,
    cheater::submit_operation,
    choose_value,
    disk_faults::{inject_data_loss, schedule_hidden_data_loss},
    faults::{compute_round_trip_ms, sample_delay_ms, sample_duration_ms},
    workload::{BURST_DURATION_MS, send_command},
};
use crate::{Envelope, LEDGER, Payload, Situation, World};

/// Most withdrawals take nearly the whole balance, so that the following payments depend on them.
const WITHDRAWN_PERCENTAGES: [u64; 6] = [30, 90, 99, 100, 100, 101];

pub(super) fn schedule_splices(world: &mut World, topology: &Topology, kind: ScheduleKind, burst_times_ms: &[u64]) {
    // The splices of a few channels follow each other, in both directions.
    let channel_count = world.rng.random_range(1..=3);
    let channels: Vec<_> = topology.channels.choose_multiple(&mut world.rng, channel_count).collect();
    for _ in 0..choose_value(&mut world.rng, &[3, 8, 20]) {
        let channel = choose_value(&mut world.rng, &channels);
        let side_index = world.rng.random_range(0..2);
        let (scid, node, peer) = (channel.scid, channel.nodes[side_index], channel.nodes[1 - side_index]);
        let delay_ms = sample_delay_ms(world, &[BURST_DURATION_MS, 600, LOAD_DURATION_MS]);
        let time_ms = (choose_value(&mut world.rng, burst_times_ms) + delay_ms).saturating_sub(BURST_DURATION_MS);
        world.schedule_action(time_ms % LOAD_DURATION_MS, move |world| {
            start_splice(world, node, scid);
            if world.rng.random_bool(0.25) {
                let delay_ms = sample_delay_ms(world, &[compute_round_trip_ms(world) + 2 * super::TICK_MS]);
                world.schedule_action(delay_ms, move |world| interrupt_splice(world, [node, peer], kind));
            }
        });
    }
}

/// Splices `channel` from both ends during `period_ms`, which a stale close will lack. The ledger then often clamps the payout.
pub(super) fn schedule_lost_withdrawals(
    world: &mut World,
    channel: &sablewire_scenario::Channel,
    period_ms: Range<u64>,
) {
    for node in channel.nodes {
        let (scid, lead_ms) = (channel.scid, sample_delay_ms(world, &[300, 1000, 3000]));
        let time_ms = period_ms.end.saturating_sub(lead_ms).max(period_ms.start);
        world.schedule_action(time_ms, move |world| start_splice(world, node, scid));
    }
}

fn start_splice(world: &mut World, node: NodeIndex, scid: Scid) {
    let Some(view) = world.find_switch(node).and_then(|switch| switch.find_channel(scid)) else { return };
    let is_withdrawal = view.local_balance_msat > Msat(100_000) && world.rng.random_bool(0.75);
    let amount = if is_withdrawal {
        view.local_balance_msat.0 * choose_value(&mut world.rng, &WITHDRAWN_PERCENTAGES) / 100
    } else {
        world.rng.random_range(300_000..3_000_000)
    };
    let (nonce, splice) = (world.rng.random(), Splice { scid, amount: Msat(amount), is_withdrawal });
    let send_request = move |world: &mut World| {
        world.expect_splice(node, nonce, splice);
        send_command(world, node, move |switch| switch.splice_channel(nonce, splice));
    };
    send_request(world);
    // A client that is unsure whether its request arrived repeats it.
    if world.rng.random_bool(0.3) {
        let delay_ms = sample_delay_ms(world, &[10, 300, 4000]);
        world.schedule_action(delay_ms, send_request);
    }
}

fn interrupt_splice(world: &mut World, nodes: [NodeIndex; 2], kind: ScheduleKind) {
    let (node, duration_ms) = (choose_value(&mut world.rng, &nodes), sample_duration_ms(world));
    match (world.rng.random_range(0..6), kind.disk_fault) {
        (0 | 1, Some(DiskFault::Loss)) if kind.cheat.is_none() => inject_data_loss(world, node),
        (0 | 1, Some(DiskFault::HiddenLoss | DiskFault::MemorySnapshot)) => schedule_hidden_data_loss(world, node),
        (0..3, _) => world.inject_fault(node, FaultAction::PowerLoss, duration_ms),
        (3, _) => world.partition_hosts(nodes[0], nodes[1], duration_ms),
        _ => world.partition_hosts(node, LEDGER, duration_ms),
    }
}

/// Makes the cheater `node` ignore some messages about splices, and obtain consents of which its switch knows nothing. That
/// switch keeps spending the funds. Returns whether `envelope` is delivered, and the channel of such a consent.
pub(super) fn abuse_splices(world: &mut World, node: NodeIndex, envelope: &Envelope) -> (bool, Option<Scid>) {
    let Payload::Peer(message) = &envelope.payload else { return (true, None) };
    match message {
        PeerMessage::Splice { .. } if envelope.source == node => (world.rng.random_bool(0.7), None),
        PeerMessage::Splice { scid, message } if envelope.target == node => {
            let SpliceMessage::Consent(consent) = &**message else { return (true, None) };
            world.coverage.increment(Situation::AbusedConsent);
            world.mark_overdrawn(node, *scid);
            for _ in 0..2 {
                let (operation, delay_ms) =
                    (Operation::Withdraw(Box::new(consent.clone())), sample_delay_ms(world, &[1, 1000, 7000]));
                if world.now_ms() + delay_ms < FAULT_END_MS {
                    world.schedule_action(delay_ms, move |world| submit_operation(world, node, operation));
                }
            }
            (true, Some(*scid))
        }
        PeerMessage::Update(_) if envelope.source == node && world.rng.random_bool(0.2) => {
            let channel = world.find_switch(node).and_then(|switch| switch.find_channel_state(message.scid()));
            if let Some(request) = channel.cloned().map(|channel| forge_request(world, &channel)) {
                let peer = envelope.target;
                world.schedule_action(0, move |world| world.inject_payload(node, peer, Payload::Peer(request)));
            }
            (true, None)
        }
        _ => (true, None),
    }
}

fn forge_request(world: &mut World, channel: &Channel) -> PeerMessage {
    let (scid, side) = (channel.scid, channel.side);
    let mut sequences = [channel.incoming.sequence(); 2];
    sequences[side.index()] = channel.outgoing.sequence();
    let withdrawal = Withdrawal {
        scid,
        side,
        amount: Msat(channel.local_balance().0 * choose_value(&mut world.rng, &WITHDRAWN_PERCENTAGES) / 100),
        previous_total: channel.splices.withdrawn[side.index()],
        sequences,
        expiry: world.get_ledger_state().tick().saturating_add(choose_value(&mut world.rng, &[10, 100, 1 << 40])),
    };
    PeerMessage::Splice { scid, message: Box::new(SpliceMessage::Request(withdrawal)) }
}
