//! The faults of a schedule.

use rand::{Rng, seq::IndexedRandom};
use sablewire_proto::{Scid, graph::ChannelPolicy};
use sablewire_scenario::{FaultAction, NodeIndex, Topology};

use super::{
    DiskFault, FAULT_END_MS, LOAD_DURATION_MS, ScheduleKind,
    cheater::install_cheater,
    choose_value,
    disk_faults::{
        inject_data_loss, schedule_data_loss, schedule_data_loss_at_both_ends, schedule_stale_close,
        start_second_process,
    },
    workload::{BURST_DURATION_MS, send_command},
};
use crate::{LEDGER, Situation, World};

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
    world.schedule_action(FAULT_END_MS + 10_000, World::close_lost_channels);
    let node = world.rng.random_range(world.list_nodes());
    let sample_period_ms = |world: &mut World| {
        let times_ms = [sample_time_ms(world), sample_time_ms(world)];
        times_ms[0].min(times_ms[1])..times_ms[0].max(times_ms[1])
    };
    let choose_channel =
        |world: &mut World| topology.channels.choose(&mut world.rng).expect("the topology has channels");
    match kind.disk_fault {
        Some(DiskFault::Loss) => {
            for _ in 0..world.rng.random_range(1..=3) {
                let node_count = world.list_nodes().end;
                let node = match kind.cheat {
                    Some(_) => (node + world.rng.random_range(1..node_count)) % node_count,
                    None if world.rng.random() => node,
                    None => world.rng.random_range(0..node_count),
                };
                let period_ms = sample_period_ms(world);
                schedule_data_loss(world, node, period_ms);
            }
        }
        Some(DiskFault::SecondCopy) => {
            for _ in 0..world.rng.random_range(1..=4) {
                let time_ms = sample_time_ms(world);
                world.schedule_action(time_ms, move |world| start_second_process(world, node));
            }
        }
        Some(DiskFault::StaleClose) => {
            let (channel, period_ms) = (choose_channel(world), sample_period_ms(world));
            if kind.has_splices && super::get_current_seed().is_some_and(|seed| seed % 2 == 1) {
                super::splices::schedule_lost_withdrawals(world, channel, period_ms.clone());
            }
            schedule_stale_close(world, channel, period_ms);
        }
        Some(DiskFault::LossAtBothEnds) => {
            let (channel, period_ms) = (choose_channel(world), sample_period_ms(world));
            schedule_data_loss_at_both_ends(world, topology, channel.nodes, period_ms);
        }
        // The workload schedules these.
        Some(DiskFault::HiddenLoss | DiskFault::MemorySnapshot | DiskFault::Fork) | None => {}
    }
    for _ in 0..choose_value(&mut world.rng, &[0, 0, 2, 6]) {
        let (channel, side_index, time_ms) =
            (choose_channel(world), world.rng.random_range(0..2), sample_time_ms(world));
        let cltv_expiry_delta = choose_value(&mut world.rng, &[15, 40, 100, 200]);
        let policy = ChannelPolicy { cltv_expiry_delta, ..channel.policies[side_index] };
        let (scid, node) = (channel.scid, channel.nodes[side_index]);
        world.schedule_action(time_ms, move |world| {
            let result = send_command(world, node, move |switch| switch.set_channel_policy(scid, policy));
            world.coverage.add(Situation::ChangedDelta, matches!(result, Some(Ok(()))).into());
        });
    }
    if kind.has_closes {
        for _ in 0..world.rng.random_range(1..=3) {
            let channel = choose_channel(world);
            let (scid, node, is_forced) =
                (channel.scid, choose_value(&mut world.rng, &channel.nodes), world.rng.random_bool(0.6));
            let time_ms = sample_time_ms(world);
            world.schedule_action(time_ms, move |world| world.close_channel(node, scid, is_forced));
        }
    }
    if kind.has_long_outages {
        world.allow_long_outages();
    }
    if let Some(cheat) = kind.cheat {
        let start_ms = sample_time_ms(world);
        install_cheater(world, node, cheat, kind.has_splices, start_ms..FAULT_END_MS);
    }
}

/// Takes the end of `path` down within a round trip, for long enough that a payment which its sender has just settled
/// expires unregistered. Meanwhile, `kind` can close channels of the path and take the disk of one of its nodes.
pub(super) fn schedule_late_settle(world: &mut World, path: Vec<NodeIndex>, kind: ScheduleKind) {
    let hop_time_ms = compute_round_trip_ms(world) / 8 + 1;
    let max_delay_ms = 2 * hop_time_ms * path.len() as u64 + world.config.switch.settle_delay_ms / 4;
    let delay_ms = world.rng.random_range(max_delay_ms / 3..=max_delay_ms);
    let (result_count, is_exact) = (world.resolved_payments.len(), kind.has_long_outages || world.rng.random());
    if is_exact {
        poll_for_settle(world, path, kind, result_count, 2 * max_delay_ms);
    } else {
        world.schedule_action(delay_ms, move |world| stop_route(world, &path, kind));
    }
}

/// Calls [`stop_route`] as soon as the sender has a result after the first `result_count`, or after `timeout_ms`.
fn poll_for_settle(world: &mut World, path: Vec<NodeIndex>, kind: ScheduleKind, result_count: usize, timeout_ms: u64) {
    if timeout_ms == 0 || world.resolved_payments[result_count..].iter().any(|(_, sender, _)| *sender == path[0]) {
        stop_route(world, &path, kind);
    } else {
        world.schedule_action(1, move |world| poll_for_settle(world, path, kind, result_count, timeout_ms - 1));
    }
}

fn list_scids(world: &World, node: NodeIndex) -> Vec<Scid> {
    world.get_ledger_state().find_channels(world.plan.node_ids[node as usize]).map(|record| record.scid).collect()
}

fn stop_route(world: &mut World, path: &[NodeIndex], kind: ScheduleKind) {
    let max_outage_ms = FAULT_END_MS - world.now_ms();
    let first_index = if world.rng.random() { 1 } else { world.rng.random_range(1..path.len()) };
    // The settle then arrives after the nodes behind have detached their HTLCs.
    if kind.has_long_outages && world.rng.random_bool(0.85) {
        world.partition_hosts(path[first_index - 1], path[first_index], max_outage_ms);
    }
    for &node in &path[first_index..] {
        // A channel without slots takes no carrier, so the late settle has to wait for funds.
        if kind.has_long_outages && world.config.unfunded_nodes.contains(&node) && world.rng.random_bool(0.5) {
            let policy = ChannelPolicy { max_htlc_count: 0, ..ChannelPolicy::default() };
            for scid in list_scids(world, node) {
                send_command(world, node, move |switch| switch.set_channel_policy(scid, policy));
            }
        }
        let outage_ms = world.rng.random_range(max_outage_ms / 3..max_outage_ms);
        world.inject_fault(node, FaultAction::PowerLoss, outage_ms);
    }
    let node = choose_value(&mut world.rng, path);
    if kind.disk_fault == Some(DiskFault::Loss) && kind.cheat.is_none() {
        let delay_ms = world.rng.random_range(0..2000);
        world.schedule_action(delay_ms, move |world| inject_data_loss(world, node));
    }
    for &node in path.iter().filter(|_| kind.has_closes) {
        let scids = list_scids(world, node);
        let (scid, delay_ms) = (choose_value(&mut world.rng, &scids), world.rng.random_range(0..max_outage_ms));
        world.schedule_action(delay_ms, move |world| world.close_channel(node, scid, true));
    }
}

pub(super) fn compute_round_trip_ms(world: &World) -> u64 {
    8 * (world.config.max_latency_us + world.config.write_latency_us) / 1000
}

/// Returns a value below one of `limits_ms`, or 0.
pub(super) fn sample_delay_ms(world: &mut World, limits_ms: &[u64]) -> u64 {
    let limit_ms = choose_value(&mut world.rng, limits_ms);
    world.rng.random_range(0..limit_ms.max(1))
}

pub(super) fn sample_duration_ms(world: &mut World) -> u64 {
    let duration_ms = sample_delay_ms(world, &[1, 100, 100, 100, 1000, 1000, 5000, 20_000]);
    limit_duration_ms(world, duration_ms)
}

/// Shortens a fault that starts now, so that it ends by [`FAULT_END_MS`].
pub(super) fn limit_duration_ms(world: &World, duration_ms: u64) -> u64 {
    duration_ms.min(FAULT_END_MS.saturating_sub(world.now_ms()))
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
            // Another machine may be the primary when the fault ends.
            let disk = world.get_disk(host).clone();
            disk.set_full(true);
            world.schedule_action(duration_ms.min(3000), move |world| {
                [&disk, world.get_disk(host)].into_iter().for_each(|disk| disk.set_full(false));
            });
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
