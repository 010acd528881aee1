//! The faults that replace or duplicate a node's disk.

use std::ops::Range;

use rand::Rng;
use sablewire_scenario::{Channel, FaultAction, NodeIndex, Topology};

use super::{
    FAULT_END_MS, choose_value,
    faults::{compute_round_trip_ms, limit_duration_ms, sample_delay_ms, sample_duration_ms},
    swap::SWAP_DESCRIPTION,
    workload::send_command,
};
use crate::{LEDGER, World};

/// Backs up `node` at the start of `period_ms`, and replaces its disk at the end.
pub(super) fn schedule_data_loss(world: &mut World, node: NodeIndex, period_ms: Range<u64>) {
    world.schedule_action(period_ms.start, move |world| {
        if world.rng.random_bool(0.25) { world.back_up_unsynced_write(node) } else { _ = world.back_up_disk(node) }
    });
    world.schedule_action(period_ms.end, move |world| inject_data_loss(world, node));
}

pub(super) fn inject_data_loss(world: &mut World, node: NodeIndex) {
    if world.can_rebuild_from_peers(node) {
        replace_disk(world, node);
    }
}

/// Backs up `node` within a round trip and restores it soon afterwards, while one neighbor is unreachable.
pub(super) fn schedule_hidden_data_loss(world: &mut World, node: NodeIndex) {
    let round_trip_ms = compute_round_trip_ms(world);
    let delay_ms = sample_delay_ms(world, &[1, round_trip_ms, round_trip_ms]);
    world.schedule_action(delay_ms, move |world| {
        let (index, delay_ms) = (world.back_up_disk(node), sample_delay_ms(world, &[2 * round_trip_ms, 600, 5000]));
        world.schedule_action(delay_ms, move |world| restore_beside_silent_neighbor(world, node, index));
    });
}

/// Makes a node of `path` store an answer to the payment that has just started, abandon that write, answer again, and
/// then return to the abandoned write.
pub(super) fn schedule_fork(world: &mut World, path: &[NodeIndex]) {
    let hop_index = world.rng.random_range(0..path.len());
    let (node, round_trip_ms) = (path[hop_index], compute_round_trip_ms(world));
    let arrival_ms = world.rng.random_range(0..=(hop_index as u64 + 1) * round_trip_ms / 8);
    // The first answer is then a refusal.
    if let Some(&next_node) = path.get(hop_index + 1).filter(|_| world.rng.random()) {
        world.partition_hosts(node, next_node, arrival_ms);
    }
    let common_index = world.back_up_disk(node);
    let schedule_return = move |world: &mut World| {
        let delay_ms = 800 + sample_delay_ms(world, &[1000, 3000, world.config.lease_ms + 1000]);
        world.schedule_action(delay_ms, move |world| {
            restore_beside_silent_neighbor(world, node, world.count_backups(node) - 1);
        });
    };
    if world.rng.random() {
        world.schedule_action(arrival_ms / 2, move |world| world.back_up_unsynced_write(node));
        return schedule_return(world);
    }
    world.schedule_action(arrival_ms, move |world| {
        if world.can_rebuild_from_peers(node) {
            world.back_up_disk(node);
            match world.rng.random_range(0..4) {
                0 => world.inject_fault(node, FaultAction::EmptyDisk, 0),
                1 => world.restore_backup(node, common_index, 0),
                _ => world.roll_back_to_backup(node, common_index, 0),
            }
            schedule_return(world);
        }
    });
}

/// Starts a copy of `node`. Usually the original cannot renew its lease, and some peers cannot reach the copy.
pub(super) fn start_second_process(world: &mut World, node: NodeIndex) {
    let (original, lease_ms) = (world.get_primary(node), world.config.lease_ms);
    let sample_outage_ms = move |world: &mut World| {
        let duration_ms = lease_ms + sample_delay_ms(world, &[1000, 4000, 12_000]);
        limit_duration_ms(world, duration_ms)
    };
    let (outage_ms, lifetime_ms) =
        (sample_outage_ms(world), choose_value(&mut world.rng, &[lease_ms, FAULT_END_MS, FAULT_END_MS]));
    let Some(copy) = world.start_second_copy(node, limit_duration_ms(world, lifetime_ms)) else { return };
    match world.rng.random_range(0..8) {
        0 => {}
        1 => world.inject_host_fault(original, FaultAction::Pause, outage_ms),
        2 => world.inject_host_fault(original, FaultAction::Kill, outage_ms),
        _ => world.partition_machines(original, world.get_primary(LEDGER), outage_ms),
    }
    for peer in world.list_neighbors(node).to_vec() {
        let outage_ms = sample_outage_ms(world);
        if peer != LEDGER && world.rng.random() {
            world.partition_machines(copy, world.get_primary(peer), outage_ms);
            // The ledger tells the peer of the new grant as soon as it can.
            if world.rng.random_bool(0.7) {
                world.partition_hosts(peer, LEDGER, outage_ms);
            }
        }
        // The ledger and the peers must not forget the newer grant in a restart.
        if world.rng.random_bool(0.4) {
            let delay_ms = sample_delay_ms(world, &[1, lease_ms + 500, outage_ms]);
            world.schedule_action(delay_ms, move |world| {
                let duration_ms = sample_duration_ms(world);
                world.inject_fault(peer, FaultAction::PowerLoss, duration_ms);
            });
        }
    }
    if world.rng.random_bool(0.25) {
        let delay_ms = sample_outage_ms(world);
        world.schedule_action(delay_ms, move |world| cancel_invoices(world, node));
    }
}

/// Makes one end of `channel` lose `period_ms` and force-close, while the other end is down.
pub(super) fn schedule_stale_close(world: &mut World, channel: &Channel, period_ms: Range<u64>) {
    let side_index = world.rng.random_range(0..2);
    let (scid, node, peer) = (channel.scid, channel.nodes[side_index], channel.nodes[1 - side_index]);
    schedule_data_loss(world, node, period_ms.clone());
    world.schedule_action(period_ms.end, move |world| {
        let max_outage_ms = FAULT_END_MS - world.now_ms();
        let outage_ms = world.rng.random_range(max_outage_ms * 2 / 3..=max_outage_ms);
        let action = choose_value(&mut world.rng, &[FaultAction::Kill, FaultAction::Isolate, FaultAction::Pause]);
        world.inject_fault(peer, action, outage_ms);
        // Otherwise only an overdue settle could start a close.
        if world.rng.random_bool(0.8) {
            for delay_ms in [300, 2000, 6000] {
                world.schedule_action(delay_ms, move |world| world.close_channel(node, scid, true));
            }
        }
    });
}

/// Neither of `nodes` can rebuild the other, so both may contradict what they signed on their common channels.
pub(super) fn schedule_data_loss_at_both_ends(
    world: &mut World,
    topology: &Topology,
    nodes: [NodeIndex; 2],
    period_ms: Range<u64>,
) {
    for channel in topology.channels.iter().filter(|channel| channel.nodes.iter().all(|node| nodes.contains(node))) {
        let scid = channel.scid;
        world.schedule_action(period_ms.end, move |world| world.mark_channel_lost(scid));
    }
    for node in nodes {
        let backup_time_ms = period_ms.start.saturating_sub(choose_value(&mut world.rng, &[0, 0, 50, 2000]));
        world.schedule_action(backup_time_ms, move |world| _ = world.back_up_disk(node));
        world.schedule_action(period_ms.end, move |world| replace_disk(world, node));
    }
}

fn restore_beside_silent_neighbor(world: &mut World, node: NodeIndex, index: usize) {
    if !world.can_rebuild_from_peers(node) {
        return;
    }
    let (neighbors, outage_ms) = (world.list_neighbors(node).to_vec(), sample_duration_ms(world));
    if world.config.snapshot_nodes.contains(&node) {
        world.resume_from_backup(node, index, outage_ms);
    } else if world.rng.random() {
        world.roll_back_to_backup(node, index, outage_ms);
    } else {
        world.restore_backup(node, index, outage_ms);
    }
    let silence_ms = sample_delay_ms(world, &[limit_duration_ms(world, u64::MAX)]);
    let silent_neighbor = choose_value(&mut world.rng, &neighbors);
    world.partition_hosts(node, silent_neighbor, silence_ms);
    if world.rng.random_bool(0.25) {
        let delay_ms = outage_ms + 1 + sample_delay_ms(world, &[1, world.config.lease_ms + 1000]);
        world.schedule_action(delay_ms, move |world| cancel_invoices(world, node));
    }
}

fn cancel_invoices(world: &mut World, node: NodeIndex) {
    send_command(world, node, |switch| {
        let views = switch.list_invoices(0).filter(|view| view.invoice.description != SWAP_DESCRIPTION);
        let payment_hashes: Vec<_> = views.map(|view| view.invoice.payment_hash).collect();
        payment_hashes.iter().for_each(|payment_hash| _ = switch.cancel_invoice(payment_hash));
    });
}

fn replace_disk(world: &mut World, node: NodeIndex) {
    let (duration_ms, newest_index) = (sample_duration_ms(world), world.count_backups(node).saturating_sub(1));
    let index = if world.rng.random_bool(0.7) { newest_index } else { world.rng.random_range(0..=newest_index) };
    match world.rng.random_range(0..3) {
        0 => world.restore_backup(node, index, duration_ms),
        1 => world.inject_fault(node, FaultAction::EmptyDisk, duration_ms),
        _ => world.roll_back_to_backup(node, index, duration_ms),
    }
}
