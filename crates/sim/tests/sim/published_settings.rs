//! The ledger ends with a node's newest policy and channel rules, whichever older transactions were pending.

use sablewire_api::{HoldAction, InvoiceStatus};
use sablewire_proto::{
    Msat,
    graph::ChannelPolicy,
    ledger::{ChannelRules, LedgerRequest},
};
use sablewire_scenario::{FaultAction, NodeIndex};
use sablewire_sim::{LEDGER, Payload, World};
use sablewire_switch::config::SwitchConfig;

use crate::support::*;

/// Long enough for a restart within one tick.
const LONG_TICK_MS: u64 = 4000;

fn start_pair() -> World {
    start_network(&[[A, B]], |config| config.ledger.tick_ms = LONG_TICK_MS)
}

/// An `increase_msat` of 0 gives the initial policy.
fn build_policy(increase_msat: u64) -> ChannelPolicy {
    let policy = ChannelPolicy::default();
    ChannelPolicy { base_fee_msat: policy.base_fee_msat + Msat(increase_msat), ..policy }
}

fn set_policy(world: &mut World, node: NodeIndex, increase_msat: u64) {
    world.execute_command(node, |switch| switch.set_channel_policy(AB, build_policy(increase_msat))).unwrap().unwrap();
    world.run_for(5);
}

#[track_caller]
fn assert_final_policy(world: &mut World, increase_msat: u64) {
    world.run_for(5 * LONG_TICK_MS);
    let local_policy = world.find_switch(A).unwrap().find_channel(AB).unwrap().policy;
    let published_policy = world.get_ledger_state().get_channel(AB).unwrap().policies[0].unwrap();
    assert_eq!([local_policy, published_policy], [build_policy(increase_msat); 2]);
}

#[test]
fn reverted_policy_survives_a_change_of_the_peer() {
    let mut world = start_pair();
    capture_messages(&mut world, |envelope| {
        envelope.source == A && matches!(envelope.payload, Payload::Request(LedgerRequest::Submit(_)))
    });
    for (node, increase_msat) in [(A, 1), (A, 0), (B, 1)] {
        set_policy(&mut world, node, increase_msat);
    }
    world.run_for(2 * LONG_TICK_MS);
    reconnect_hosts(&mut world, A, LEDGER);
    assert_final_policy(&mut world, 0);
}

#[test]
fn policy_follows_the_queued_one_of_an_earlier_process() {
    for action in [FaultAction::Kill, FaultAction::EmptyDisk] {
        let mut world = start_pair();
        set_policy(&mut world, B, 1);
        set_policy(&mut world, A, 1);
        world.inject_fault(A, action, 0);
        // The simulated ledger notices the end of a lease only at a request or a tick.
        world.schedule_action(500, |world| _ = world.execute_command(B, |switch| switch.request_heartbeat()));
        world.run_for(1000);
        set_policy(&mut world, A, 0);
        assert_final_policy(&mut world, 0);
    }
}

#[test]
fn backup_does_not_publish_its_pending_policy_over_a_newer_one() {
    for (restore, increase_msat) in combine_cases(list_revealed_restores(), [0, 2]) {
        let mut world = start_pair();
        set_policy(&mut world, A, 1);
        world.back_up_disk(A);
        set_policy(&mut world, A, increase_msat);
        assert_final_policy(&mut world, increase_msat);
        restore_disk(&mut world, A, restore, 0);
        assert_final_policy(&mut world, increase_msat);
    }
}

#[test]
fn policy_that_is_set_after_a_restore_is_published() {
    for restore in list_revealed_restores() {
        let mut world = start_pair();
        world.back_up_disk(A);
        restore_disk(&mut world, A, restore, 10);
        world.partition_hosts(A, LEDGER, 1000);
        world.run_for(500);
        set_policy(&mut world, A, 1);
        assert_final_policy(&mut world, 1);
    }
}

#[test]
fn queued_channel_rules_do_not_replace_newer_ones() {
    for is_reloaded in [false, true] {
        let mut world = start_pair();
        let config = world.config.switch.clone();
        let channel_rules = ChannelRules { max_channels_per_peer: 100, ..ChannelRules::default() };
        world.execute_command(A, |switch| switch.set_config(SwitchConfig { channel_rules, ..config.clone() }));
        if is_reloaded {
            world.execute_command(A, |switch| switch.set_config(config));
        }
        world.run_for(5);
        world.inject_fault(A, FaultAction::Kill, if is_reloaded { 10 * LONG_TICK_MS } else { 0 });
        world.run_for(5 * LONG_TICK_MS);
        let rules = world.get_ledger_state().get_channel_rules(&world.plan.node_ids[A as usize]);
        assert_eq!(rules, ChannelRules::default(), "is_reloaded {is_reloaded}");
    }
}

#[test]
fn alias_follows_a_pending_announcement() {
    // The first is the alias in the genesis.
    for expected_alias in ["0", "newest"] {
        let mut world = start_pair();
        for alias in ["pending", expected_alias] {
            world.execute_command(A, |switch| switch.set_alias(alias.into()));
        }
        world.run_for(5 * LONG_TICK_MS);
        let state = world.get_ledger_state();
        assert!(state.build_graph_snapshot().nodes.iter().any(|node| node.alias == expected_alias));
        assert_eq!(state.transaction_counts().announce_node, 2);
    }
}

#[test]
fn queued_force_close_takes_effect_only_if_the_next_process_has_it() {
    for (action, is_expected_open) in [(FaultAction::Kill, false), (FaultAction::StaleDisk, true)] {
        let mut world = start_pair();
        world.back_up_disk(A);
        world.close_channel(A, AB, true);
        world.run_for(5);
        world.inject_fault(A, action, 100);
        world.run_for(1000);
        let invoice = create_invoice(&mut world, A, build_request(HoldAction::Settle, 0));
        world.run_for(5 * LONG_TICK_MS);
        assert_eq!(get_invoice_status(&world, A, &invoice), InvoiceStatus::Open);
        assert_eq!(is_open(&world, AB), is_expected_open);
    }
}
