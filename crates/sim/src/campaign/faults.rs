//! The faults of a schedule.

use std::ops::Range;

use rand::{Rng, seq::IndexedRandom};
use sablewire_scenario::{FaultAction, NodeIndex, Topology};

use super::{
    FAULT_END_MS, LOAD_DURATION_MS, ScheduleKind, cheater::install_cheater, choose_value, workload::BURST_DURATION_MS,
};
use crate::{LEDGER, World};

const MAX_CLOCK_STEP_MS: u64 = 4000;
/// 3 s, 2 h and 30 days.
const WALL_CLOCK_STEPS_MS: [i64; 3] = [3000, 7_200_000, 2_592_000_000];
const MAX_CLOCK_OFFSET_MS: i64 = 600_000;
const MAX_CLOCK_DRIFT_MS_PER_SECOND: i64 = 20;

pub(super) fn schedule_faults(world: &mut World, topology: &Topology, kind: ScheduleKind, burst_times_ms: &[u64]) {
    // Most faults start while a burst of payments is in progress.
    let sample_time_ms = |world: &mut World| {
        let round_trip_ms = compute_round_trip_ms(world);
        let max_delay_ms = BURST_DURATION_MS + choose_value(&mut world.rng, &[round_trip_ms, round_trip_ms, 600, 5000]);
        (choose_value(&mut world.rng, burst_times_ms) + world.rng.random_range(0..max_delay_ms)) % LOAD_DURATION_MS
    };
    let max_fault_count = choose_value(&mut world.rng, &[3, 10, 25]);
    for _ in 0..world.rng.random_range(1..=max_fault_count) {
        let time_ms = sample_time_ms(world);
        world.schedule_action(time_ms, inject_random_fault);
    }
    world.schedule_action(FAULT_END_MS, |world| {
        world.list_nodes().chain([LEDGER]).for_each(|host| world.get_disk(host).set_crash_point(None));
    });
    let node = world.rng.random_range(world.list_nodes());
    if kind.has_data_loss() || matches!(kind, ScheduleKind::CheaterAndDataLoss(_)) {
        for _ in 0..world.rng.random_range(1..=3) {
            let node_count = world.list_nodes().end;
            let node = match kind {
                ScheduleKind::CheaterAndDataLoss(_) => (node + world.rng.random_range(1..node_count)) % node_count,
                _ if world.rng.random() => node,
                _ => world.rng.random_range(0..node_count),
            };
            let times_ms = [sample_time_ms(world), sample_time_ms(world)];
            world.schedule_action(times_ms[0].min(times_ms[1]), move |world| world.back_up_disk(node));
            world.schedule_action(times_ms[0].max(times_ms[1]), move |world| inject_data_loss(world, node));
        }
    }
    if kind == ScheduleKind::SecondCopies {
        for _ in 0..world.rng.random_range(1..=5) {
            let time_ms = sample_time_ms(world);
            world.schedule_action(time_ms, move |world| world.start_second_copy(node, 5000));
        }
    }
    if kind.has_closes() {
        for _ in 0..world.rng.random_range(1..=3) {
            let channel = topology.channels.choose(&mut world.rng).expect("the topology has channels");
            let (scid, node, is_forced) =
                (channel.scid, choose_value(&mut world.rng, &channel.nodes), world.rng.random_bool(0.6));
            let time_ms = sample_time_ms(world);
            world.schedule_action(time_ms, move |world| world.close_channel(node, scid, is_forced));
        }
    }
    if kind == ScheduleKind::DataLossAtBothEnds {
        let channel = topology.channels.choose(&mut world.rng).expect("the topology has channels");
        let times_ms = [sample_time_ms(world), sample_time_ms(world)];
        let lost_period_ms = times_ms[0].min(times_ms[1])..times_ms[0].max(times_ms[1]);
        schedule_data_loss_at_both_ends(world, topology, channel.nodes, lost_period_ms);
    }
    if kind.has_long_outages() {
        world.allow_long_outages();
    }
    if let ScheduleKind::Cheater(cheat) | ScheduleKind::CheaterAndDataLoss(cheat) = kind {
        let start_ms = sample_time_ms(world);
        install_cheater(world, node, cheat, start_ms..FAULT_END_MS);
    }
}

/// Backs up the disk of `node` within a round trip and restores it soon afterwards, while one neighbor is unreachable.
pub(super) fn schedule_hidden_data_loss(world: &mut World, node: NodeIndex) {
    let round_trip_ms = compute_round_trip_ms(world);
    let [backup_delay_ms, lost_duration_ms] =
        [[1, round_trip_ms, round_trip_ms], [2 * round_trip_ms, 600, 5000]].map(|limits_ms| {
            let limit_ms = choose_value(&mut world.rng, &limits_ms);
            world.rng.random_range(0..limit_ms)
        });
    world.schedule_action(backup_delay_ms, move |world| world.back_up_disk(node));
    world.schedule_action(backup_delay_ms + lost_duration_ms, move |world| {
        let neighbors = world.list_neighbors(node).to_vec();
        let silent_neighbor = choose_value(&mut world.rng, &neighbors);
        let (outage_ms, silence_ms) =
            (sample_duration_ms(world), world.rng.random_range(0..FAULT_END_MS - world.now_ms()));
        if world.can_rebuild_from_peers(node) {
            if world.rng.random() {
                world.roll_back_disk(node, outage_ms);
            } else {
                world.inject_fault(node, FaultAction::StaleDisk, outage_ms);
            }
            world.partition_hosts(node, silent_neighbor, silence_ms);
            if world.rng.random_bool(0.25) {
                world.schedule_action(outage_ms + 1, move |world| cancel_invoices(world, node));
            }
        }
    });
}

/// Takes the end of `path` down within a round trip, for long enough that a payment which its sender has just settled
/// expires unregistered. Meanwhile, `kind` can close channels of the path and take the disk of one of its nodes.
pub(super) fn schedule_late_settle(world: &mut World, path: Vec<NodeIndex>, kind: ScheduleKind) {
    let hop_time_ms = compute_round_trip_ms(world) / 8 + 1;
    let max_delay_ms = 2 * hop_time_ms * path.len() as u64 + world.config.switch.settle_delay_ms / 4;
    let delay_ms = world.rng.random_range(max_delay_ms / 3..=max_delay_ms);
    world.schedule_action(delay_ms, move |world| {
        let max_outage_ms = FAULT_END_MS - world.now_ms();
        for &node in &path[world.rng.random_range(1..path.len())..] {
            let outage_ms = world.rng.random_range(max_outage_ms / 3..max_outage_ms);
            world.inject_fault(node, FaultAction::PowerLoss, outage_ms);
        }
        let node = choose_value(&mut world.rng, &path);
        if kind.has_data_loss() {
            let delay_ms = world.rng.random_range(0..2000);
            world.schedule_action(delay_ms, move |world| inject_data_loss(world, node));
        }
        for &node in path.iter().filter(|_| kind.has_closes()) {
            let scids: Vec<_> = world
                .get_ledger_state()
                .find_channels(world.plan.node_ids[node as usize])
                .map(|record| record.scid)
                .collect();
            let (scid, delay_ms) = (choose_value(&mut world.rng, &scids), world.rng.random_range(0..max_outage_ms));
            world.schedule_action(delay_ms, move |world| world.close_channel(node, scid, true));
        }
    });
}

fn cancel_invoices(world: &mut World, node: NodeIndex) {
    world.execute_command(node, |switch| {
        let payment_hashes: Vec<_> = switch.list_invoices(0).map(|view| view.invoice.payment_hash).collect();
        payment_hashes.iter().for_each(|payment_hash| _ = switch.cancel_invoice(payment_hash));
    });
}

fn inject_data_loss(world: &mut World, node: NodeIndex) {
    if world.can_rebuild_from_peers(node) {
        replace_disk(world, node);
    }
}

fn replace_disk(world: &mut World, node: NodeIndex) {
    let duration_ms = sample_duration_ms(world);
    match world.rng.random_range(0..3) {
        0 => world.inject_fault(node, FaultAction::StaleDisk, duration_ms),
        1 => world.inject_fault(node, FaultAction::EmptyDisk, duration_ms),
        _ => world.roll_back_disk(node, duration_ms),
    }
}

/// Neither of `nodes` can rebuild the other, so both may contradict what they signed. They count as cheaters.
fn schedule_data_loss_at_both_ends(
    world: &mut World,
    topology: &Topology,
    nodes: [NodeIndex; 2],
    lost_period_ms: Range<u64>,
) {
    for node in nodes {
        world.mark_cheater(node);
        let backup_time_ms = lost_period_ms.start.saturating_sub(choose_value(&mut world.rng, &[0, 0, 50, 2000]));

        world.schedule_action(backup_time_ms, move |world| world.back_up_disk(node));
        world.schedule_action(lost_period_ms.end, move |world| replace_disk(world, node));
    }
    // Their channels to each other may never be reestablished.
    for channel in topology.channels.iter().filter(|channel| channel.nodes.iter().all(|node| nodes.contains(node))) {
        let scid = channel.scid;
        world.schedule_action(FAULT_END_MS + 5000, move |world| world.close_channel(nodes[0], scid, true));
    }
}

fn compute_round_trip_ms(world: &World) -> u64 {
    8 * (world.config.max_latency_us + world.config.write_latency_us) / 1000
}

fn sample_duration_ms(world: &mut World) -> u64 {
    let max_duration_ms = choose_value(&mut world.rng, &[1, 100, 100, 100, 1000, 1000, 5000, 20_000]);
    world.rng.random_range(0..max_duration_ms).min(FAULT_END_MS - world.now_ms())
}

fn inject_random_fault(world: &mut World) {
    let hosts: Vec<NodeIndex> = world.list_nodes().chain([LEDGER]).collect();
    let (host, duration_ms) = (choose_value(&mut world.rng, &hosts), sample_duration_ms(world));
    if host != LEDGER && world.rng.random_bool(0.4) {
        let offset_ms = world.rng.random_range(-MAX_CLOCK_OFFSET_MS..=MAX_CLOCK_OFFSET_MS);
        let drift = world.rng.random_range(-MAX_CLOCK_DRIFT_MS_PER_SECOND..=MAX_CLOCK_DRIFT_MS_PER_SECOND);
        world.set_clock_skew(host, offset_ms, drift);
    }
    match world.rng.random_range(0..15) {
        0 => world.inject_fault(host, FaultAction::Kill, duration_ms),
        1 => world.inject_fault(host, FaultAction::PowerLoss, duration_ms),
        2 => world.inject_fault(host, FaultAction::Pause, duration_ms),
        3 => world.inject_fault(host, FaultAction::Isolate, duration_ms),
        // A full disk.
        4 => {
            world.get_disk(host).set_full(true);
            world.schedule_action(duration_ms.min(3000), move |world| world.get_disk(host).set_full(false));
        }
        // A partition into two groups.
        5 => {
            let group: Vec<_> = hosts.into_iter().filter(|_| world.rng.random()).collect();
            for &member in &group {
                let mut other_hosts = world.list_neighbors(member).to_vec();
                other_hosts.retain(|neighbor| !group.contains(neighbor));
                other_hosts.into_iter().for_each(|other_host| world.partition_hosts(member, other_host, duration_ms));
            }
        }
        // A partition of one connection.
        6..8 => {
            let neighbors = world.list_neighbors(host).to_vec();
            let neighbor = choose_value(&mut world.rng, &neighbors);
            world.partition_hosts(host, neighbor, duration_ms);
        }
        8 if host != LEDGER => world.advance_clock(host, duration_ms.min(MAX_CLOCK_STEP_MS)),
        // Nobody can register while every node is down, so forgotten fulfills reach their expiry.
        9 => {
            for node in world.list_nodes() {
                let staggered_duration_ms = world.rng.random_range(duration_ms / 2..=duration_ms);
                world.inject_fault(node, FaultAction::PowerLoss, staggered_duration_ms);
            }
        }
        10 if host != LEDGER => {
            let step_ms = choose_value(&mut world.rng, &WALL_CLOCK_STEPS_MS) * choose_value(&mut world.rng, &[1, -1]);
            world.step_wall_clock(host, step_ms);
            world.schedule_action(duration_ms, move |world| world.step_wall_clock(host, -step_ms));
        }
        // A crash at one of the next write boundaries.
        _ => {
            let boundary_count = world.rng.random_range(0..24);
            world.get_disk(host).set_crash_point(Some(boundary_count));
        }
    }
}
