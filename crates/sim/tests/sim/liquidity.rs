//! Automatic refills, and fees that follow the balance.

use sablewire_api::{InvoiceRequest, PaymentStatus};
use sablewire_proto::{Msat, graph::ChannelPolicy, wire::PeerMessage};
use sablewire_scenario::{FaultAction, INITIAL_ACCOUNT_BALANCE, NodeIndex};
use sablewire_sim::{Payload, World};
use sablewire_switch::config::LiquidityConfig;

use crate::support::*;

/// Ten of them drain a channel.
pub const LARGE_AMOUNT: Msat = Msat(DEPOSIT.0 / 10);
const REFILL_COST: Msat = Msat(2000);

pub fn start_line_with(configure: impl FnOnce(&mut LiquidityConfig)) -> World {
    let mut world = start_network(&[[A, B], [B, C]], |config| configure(&mut config.switch.liquidity));
    world.run_for(100);
    world
}

fn start_automatic_line() -> World {
    start_line_with(|config| config.automatic_rebalance = true)
}

fn start_payments(world: &mut World, path: &[NodeIndex], amount_msat: Msat, count: usize) {
    for _ in 0..count {
        let invoice = create_invoice(world, path[path.len() - 1], InvoiceRequest { amount_msat, ..Default::default() });
        pay_invoice(world, path, &invoice, None);
        world.run_for(20);
    }
}

pub fn send_payments(world: &mut World, path: &[NodeIndex], amount_msat: Msat, count: usize) {
    let settled_count = count_results(world, PaymentStatus::Settled);
    start_payments(world, path, amount_msat, count);
    world.run_for(2000);
    assert_eq!(count_results(world, PaymentStatus::Settled), settled_count + count);
}

fn get_ledger_fees(world: &World, node: NodeIndex) -> Msat {
    world.get_ledger_state().get_account(world.plan.node_ids[node as usize]).fee_paid_msat
}

pub fn get_fees(world: &World) -> (u64, u32) {
    let policy = world.get_ledger_state().get_channel(BC).unwrap().policies[0].unwrap();
    (policy.base_fee_msat.0, policy.fee_rate_ppm)
}

/// Asserts that B has refilled its outgoing channel once, without touching its account.
#[track_caller]
fn assert_one_refill(world: &World) {
    let account = world.get_ledger_state().get_account(world.plan.node_ids[B as usize]);
    assert_eq!((account.balance_msat, account.fee_paid_msat), (INITIAL_ACCOUNT_BALANCE, REFILL_COST));
    assert_eq!(get_balance(world, B, BC), DEPOSIT);
}

pub fn refill_drained_channel() -> World {
    let mut world = start_automatic_line();
    send_payments(&mut world, &[A, B, C], LARGE_AMOUNT, 6);
    world
}

#[test]
fn drained_channel_is_refilled_from_the_one_that_has_filled() {
    let mut world = start_automatic_line();
    send_payments(&mut world, &[A, B, C], LARGE_AMOUNT, 5);
    assert_eq!(get_ledger_fees(&world, B), Msat::ZERO);
    send_payments(&mut world, &[A, B, C], LARGE_AMOUNT, 1);
    assert_one_refill(&world);
    assert_promises(&mut world);
}

#[test]
fn refill_survives_a_crash_at_any_step() {
    for delay_ms in (0..400).step_by(20) {
        let mut world = start_automatic_line();
        start_payments(&mut world, &[A, B, C], Msat(6 * LARGE_AMOUNT.0), 1);
        world.run_for(delay_ms);
        world.inject_fault(B, FaultAction::PowerLoss, 100);
        world.run_for(15_000);
        assert_one_refill(&world);
        assert_promises(&mut world);
    }
}

#[test]
fn income_of_balanced_traffic_pays_for_no_refill() {
    let mut world = start_automatic_line();
    let policy = ChannelPolicy { fee_rate_ppm: 0, ..ChannelPolicy::default() };
    world.execute_command(B, |switch| switch.set_channel_policy(BC, policy).unwrap());
    world.run_for(10_000);
    let fees = get_ledger_fees(&world, B);
    // Three base fees are less than twice the cost.
    send_payments(&mut world, &[A, B, C], Msat(2 * LARGE_AMOUNT.0), 3);
    for _ in 0..10 {
        send_payments(&mut world, &[A, B, C], AMOUNT, 3);
        send_payments(&mut world, &[C, B, A], AMOUNT, 3);
    }
    assert_eq!(get_ledger_fees(&world, B), fees);
    send_payments(&mut world, &[A, B, C], LARGE_AMOUNT, 2);
    assert_eq!(get_ledger_fees(&world, B), fees + REFILL_COST);
}

#[test]
fn large_channel_is_refilled_from_many_small_ones() {
    let ends: Vec<_> = [[B, C]].into_iter().chain([A].into_iter().chain(D..D + 19).map(|payer| [payer, B])).collect();
    let mut scenario = build_scenario(&ends);
    scenario.topology.channels[1..].iter_mut().for_each(|channel| channel.capacity_msat = LARGE_AMOUNT);
    let mut config = start_automatic_line().config;
    config.is_checked = false;
    let mut world = World::new(&scenario, config).unwrap();
    world.run_for(100);
    for &[payer, _] in &ends[1..] {
        send_payments(&mut world, &[payer, B, C], Msat(LARGE_AMOUNT.0 / 25), 10);
    }
    world.run_for(10_000);
    assert!(get_balance(&world, B, AB) >= Msat(DEPOSIT.0 / 2), "{}", get_balance(&world, B, AB));
}

#[test]
fn daily_budget_outlasts_a_restart() {
    let mut world =
        start_line_with(|config| (config.automatic_rebalance, config.daily_budget_msat) = (true, Msat(3999)));
    send_payments(&mut world, &[A, B, C], Msat(6 * LARGE_AMOUNT.0), 1);
    assert_one_refill(&world);
    world.inject_fault(B, FaultAction::Kill, 0);
    world.run_for(2000);
    send_payments(&mut world, &[C, B, A], Msat(6 * LARGE_AMOUNT.0), 1);
    assert_eq!(get_ledger_fees(&world, B), REFILL_COST);
    let mut config = world.config.switch.clone();
    config.liquidity.daily_budget_msat = Msat(4000);
    world.execute_command(B, |switch| switch.set_config(config));
    wait_until(&mut world, |world| get_ledger_fees(world, B) == Msat(4000));
}

#[test]
fn peer_that_ignores_withdrawals_costs_nothing() {
    let mut world = start_automatic_line();
    world.set_interceptor(|_, envelope| !matches!(envelope.payload, Payload::Peer(PeerMessage::Splice { .. })));
    send_payments(&mut world, &[A, B, C], LARGE_AMOUNT, 6);
    world.run_for(60_000);
    assert_eq!(get_ledger_fees(&world, B), Msat::ZERO);
    world.set_interceptor(|_, _| true);
    world.run_for(30_000);
    assert_one_refill(&world);
}

#[test]
fn fees_follow_the_balance_at_most_once_a_minute() {
    let mut world = start_line_with(|config| config.max_fee_multiplier = 5);
    send_payments(&mut world, &[A, B, C], LARGE_AMOUNT, 7);
    assert_eq!(get_fees(&world), (3000, 300));
    send_payments(&mut world, &[A, B, C], LARGE_AMOUNT, 2);
    world.run_for(50_000);
    assert_eq!(get_fees(&world), (3000, 300));
    world.inject_fault(B, FaultAction::Kill, 0);
    wait_until(&mut world, |world| get_fees(world) == (5000, 500));
    send_payments(&mut world, &[C, B, A], LARGE_AMOUNT, 8);
    wait_until(&mut world, |world| get_fees(world) == (1000, 100));
    assert_eq!(get_ledger_fees(&world, B), Msat(3000));
}

#[test]
fn restored_node_returns_to_the_fees_of_its_operator() {
    // The backup precedes the raise, or is from its first level. The last case has no backup.
    for (action, earlier_count) in
        [(FaultAction::StaleDisk, 0), (FaultAction::StaleDisk, 7), (FaultAction::EmptyDisk, 0)]
    {
        let mut world = start_line_with(|config| config.max_fee_multiplier = 5);
        send_payments(&mut world, &[A, B, C], LARGE_AMOUNT, earlier_count);
        world.back_up_disk(B);
        send_payments(&mut world, &[A, B, C], LARGE_AMOUNT, 9 - earlier_count);
        world.run_for(61_000);
        assert_eq!(get_fees(&world), (5000, 500));
        world.inject_fault(B, action, 0);
        world.run_for(2000);
        send_payments(&mut world, &[C, B, A], LARGE_AMOUNT, 8);
        world.run_for(130_000);
        assert_eq!(get_fees(&world), (1000, 100), "{action:?} after {earlier_count} payments");
    }
}

#[test]
fn restore_does_not_lower_the_balance_that_refills_return_to() {
    // The second lost period has a refill.
    for (lost_count, later_count) in [(4, 1), (9, 2)] {
        let mut world = start_automatic_line();
        send_payments(&mut world, &[A, B, C], LARGE_AMOUNT, 1);
        crate::splices::complete_splice(&mut world, A, AB, DEPOSIT, false);
        world.back_up_disk(B);
        (0..lost_count).for_each(|_| send_payments(&mut world, &[A, B, C], LARGE_AMOUNT, 1));
        world.inject_fault(B, FaultAction::StaleDisk, 0);
        world.run_for(2000);
        send_payments(&mut world, &[A, B, C], LARGE_AMOUNT, later_count);
        assert_eq!(get_balance(&world, B, BC), DEPOSIT, "after {lost_count} lost forwards");
        assert_promises(&mut world);
    }
}

#[test]
fn restore_at_any_step_of_a_refill_completes_it() {
    for delay_ms in (0..400).step_by(20) {
        let mut world = start_automatic_line();
        send_payments(&mut world, &[A, B, C], LARGE_AMOUNT, 5);
        world.back_up_disk(B);
        start_payments(&mut world, &[A, B, C], LARGE_AMOUNT, 1);
        world.run_for(delay_ms);
        world.inject_fault(B, FaultAction::StaleDisk, 0);
        world.run_for(30_000);
        let account = world.get_ledger_state().get_account(world.plan.node_ids[B as usize]);
        assert_eq!(
            (account.balance_msat, get_balance(&world, B, BC)),
            (INITIAL_ACCOUNT_BALANCE, DEPOSIT),
            "{delay_ms}"
        );
        assert_promises(&mut world);
    }
}
