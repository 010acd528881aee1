//! The routes that a sender chooses, and what it reports if there is none.

use sablewire_admission::{AdmissionConfig, PolicyKind};
use sablewire_api::{FailedHop, HoldAction, InvoiceRequest, PaymentOptions, PaymentRoute, PaymentStatus, PaymentView};
use sablewire_proto::{Msat, graph::ChannelPolicy};
use sablewire_scenario::NodeIndex;
use sablewire_sim::{World, WorldConfig};

use crate::support::*;

/// Each entry is a channel with the policy of both its directions.
pub fn start_with_policies(channels: &[([NodeIndex; 2], ChannelPolicy)]) -> World {
    let mut scenario = build_scenario(&channels.iter().map(|(nodes, _)| *nodes).collect::<Vec<_>>());
    for (channel, (_, policy)) in scenario.topology.channels.iter_mut().zip(channels) {
        channel.policies = [*policy; 2];
    }
    let mut config = WorldConfig::new(TICK_MS, AdmissionConfig::default());
    (config.is_checked, config.switch.admission.policy) = (true, PolicyKind::UpfrontOnly);
    World::new(&scenario, config).unwrap()
}

fn build_policy(fee_rate_ppm: u32, cltv_expiry_delta: u16) -> ChannelPolicy {
    ChannelPolicy { base_fee_msat: Msat(0), fee_rate_ppm, cltv_expiry_delta, ..ChannelPolicy::default() }
}

fn complete_request(
    world: &mut World,
    [sender, receiver]: [NodeIndex; 2],
    request: InvoiceRequest,
    options: PaymentOptions,
) -> PaymentView {
    let invoice = create_invoice(world, receiver, request);
    let get_view =
        |world: &World| world.find_switch(sender).unwrap().find_payment_by_hash(&invoice.payment_hash).unwrap();
    world.execute_command(sender, |switch| switch.send_payment(invoice.clone(), options).unwrap());
    assert!(world.run_until(5000, |world| get_view(world).status != PaymentStatus::Pending));
    get_view(world)
}

fn complete_payment(
    world: &mut World,
    nodes: [NodeIndex; 2],
    amount_msat: Msat,
    options: PaymentOptions,
) -> PaymentView {
    complete_request(world, nodes, InvoiceRequest { amount_msat, ..InvoiceRequest::default() }, options)
}

#[track_caller]
fn assert_settled(view: &PaymentView, attempt_count: u32) {
    assert_eq!((view.status, view.attempt_count), (PaymentStatus::Settled, attempt_count), "{view:?}");
}

#[test]
fn fee_limit_selects_the_low_fee_route_with_the_longer_expiry() {
    let free = build_policy(0, 40);
    let mut world = start_with_policies(&[
        ([A, B], free),
        ([B, D], build_policy(10, 144)),
        ([A, C], free),
        ([C, D], build_policy(150, 40)),
    ]);
    let options = PaymentOptions { fee_limit_msat: Some(Msat(100)), ..PaymentOptions::default() };
    let view = complete_payment(&mut world, [A, D], AMOUNT, options);
    assert_settled(&view, 1);
    assert_eq!((view.success_fee_msat, view.upfront_fee_msat), (Msat(10), Msat(1)));
    assert_promises(&mut world);
}

#[test]
fn expiry_limit_selects_the_short_branch_after_an_unavoidable_long_delta() {
    let mut world = start_with_policies(&[
        ([A, B], build_policy(0, 40)),
        ([B, C], build_policy(0, 2016)),
        ([C, D], build_policy(1, 200)),
        ([D, 5], build_policy(1, 200)),
        ([C, 4], build_policy(2000, 40)),
        ([4, 5], build_policy(2000, 40)),
    ]);
    let view = complete_payment(&mut world, [A, 5], AMOUNT, PaymentOptions::default());
    assert_settled(&view, 1);
    assert_eq!(view.success_fee_msat, Msat(4004));
    assert_promises(&mut world);
}

#[test]
fn sender_avoids_a_depleted_parallel_channel_after_one_failure() {
    let mut world = start_with_policies(&[
        ([A, B], build_policy(0, 40)),
        ([B, C], build_policy(10, 40)),
        ([B, C], build_policy(20, 40)),
    ]);
    assert_settled(&complete_payment(&mut world, [B, C], DEPOSIT, PaymentOptions::default()), 1);
    assert_eq!(get_balance(&world, B, BC), Msat::ZERO);
    assert_settled(&complete_payment(&mut world, [A, C], AMOUNT, PaymentOptions::default()), 2);
    for options in [PaymentOptions::default(), build_options(&world, &[A, B, C], None)] {
        world.run_for(20_000);
        assert_settled(&complete_payment(&mut world, [A, C], AMOUNT, options), 1);
    }
    assert_promises(&mut world);
}

#[test]
fn unknown_channel_failure_refreshes_the_graph_and_retries() {
    // The checker models only the channels of the genesis state.
    let mut world = start_network(&[[A, B], [B, C]], |config| {
        (config.is_checked, config.switch.heartbeat_interval_ms) = (false, 10_000);
        // With the old fee, B would use the new channel without a failure.
        config.switch.default_policy.base_fee_msat = Msat(2000);
    });
    world.run_for(100);
    let receiver = world.plan.node_ids[C as usize];
    world.execute_command(B, |switch| {
        switch.close_channel(BC, false).unwrap();
        switch.open_channel(1, receiver, DEPOSIT, Msat::ZERO, false).unwrap();
    });
    assert!(world.run_until(2000, |world| {
        is_closed(world, BC) && world.find_switch(B).unwrap().get_info().active_channel_count == 2
    }));
    assert_settled(&complete_payment(&mut world, [A, C], AMOUNT, PaymentOptions::default()), 2);
}

#[test]
fn accepted_channel_is_usable_before_its_first_policy_is_published() {
    // The checker models only the channels of the genesis state.
    let mut world = start_network(&[[A, B]], |config| (config.is_checked, config.ledger.tick_ms) = (false, 4000));
    let (peer, push) = (world.plan.node_ids[B as usize], DEPOSIT + DEPOSIT);
    world.execute_command(A, |switch| switch.open_channel(1, peer, push, push, false).unwrap());
    wait_until(&mut world, |world| get_info(world, B).active_channel_count == 2);
    world.run_for(100);
    assert_settled(&complete_payment(&mut world, [B, A], DEPOSIT + AMOUNT, PaymentOptions::default()), 1);
}

#[test]
fn first_hop_can_spend_its_whole_balance_including_an_htlc_that_just_failed() {
    let mut world = start_line();
    let request = InvoiceRequest { amount_msat: DEPOSIT, ..build_request(HoldAction::Fail, 0) };
    let view = complete_request(&mut world, [A, B], request, PaymentOptions::default());
    assert_eq!(view.failure_reason.as_deref(), Some("payment_rejected"));
    assert_settled(&complete_payment(&mut world, [A, B], DEPOSIT, PaymentOptions::default()), 1);
    assert_promises(&mut world);
}

#[test]
fn failure_names_the_limit_that_no_route_meets() {
    let policy = ChannelPolicy::default();
    for (hop_count, policy, amount, expected) in [
        (2, ChannelPolicy { max_htlc_count: 0, ..policy }, AMOUNT, ["no_route", "connectivity"]),
        (11, policy, AMOUNT, ["no_route", "hop_count"]),
        (2, policy, DEPOSIT, ["no_route", "local_balance"]),
        (2, ChannelPolicy { max_in_flight_msat: AMOUNT, ..policy }, AMOUNT, ["no_route", "channel_maximum"]),
        (2, ChannelPolicy { min_htlc_msat: Msat(2), ..policy }, Msat(1), ["no_route", "channel_minimum"]),
        (2, ChannelPolicy { upfront_fee_ppm: 100_001, ..policy }, AMOUNT, ["no_route", "upfront_fee_rate"]),
        (3, build_policy(0, 1200), AMOUNT, ["no_route", "expiry"]),
        (2, build_policy(60_000, 40), AMOUNT, ["fee_limit_exceeded", "fee"]),
    ] {
        let mut world = start_with_policies(&(0..hop_count).map(|node| ([node, node + 1], policy)).collect::<Vec<_>>());
        let view = complete_payment(&mut world, [A, hop_count], amount, PaymentOptions::default());
        assert_eq!([view.failure_reason.as_deref(), view.route_limit.as_deref()], expected.map(Some));
        assert_eq!((view.status, view.attempt_count), (PaymentStatus::Failed, 0));
    }
}

#[test]
fn draining_sender_starts_no_attempt() {
    for (drain_ms, expected_status) in [(3000, PaymentStatus::Settled), (15_000, PaymentStatus::Failed)] {
        let mut world = start_line();
        let invoice = create_invoice(&mut world, C, build_request(sablewire_api::HoldAction::Settle, 0));
        world.execute_command(B, |switch| switch.set_draining(true));
        pay_with_retries(&mut world, A, &invoice).unwrap();
        world.run_for(300);
        world.execute_command(A, |switch| switch.set_draining(true));
        world.execute_command(B, |switch| switch.set_draining(false));
        world.run_for(drain_ms);
        assert_eq!(get_totals(&world, A).outgoing_add_count, 1);
        world.execute_command(A, |switch| switch.set_draining(false));
        assert_promises(&mut world);
        assert_eq!(get_status(&world, A, invoice.payment_hash), expected_status);
    }
}

#[test]
fn refusal_for_the_incoming_peer_is_retried_through_another_peer() {
    let (cheap, expensive) = (build_policy(0, 40), build_policy(5000, 40));
    let mut world =
        start_with_policies(&[([A, B], cheap), ([A, C], cheap), ([B, D], cheap), ([C, D], expensive), ([D, E], cheap)]);
    let limits = sablewire_api::PeerLimits { max_incoming_msat: Some(Msat(1)), ..Default::default() };
    let peer = world.plan.node_ids[B as usize];
    world.execute_command(D, |switch| switch.set_peer_limits(peer, limits));
    assert_settled(&complete_payment(&mut world, [A, E], AMOUNT, PaymentOptions::default()), 2);
    assert_promises(&mut world);
}

#[test]
fn refusal_for_a_closing_incoming_channel_is_retried_on_a_parallel_one() {
    let mut world = start_network(&[[A, B], [A, B], [B, C]], |_| {});
    let invoice = create_invoice(&mut world, C, build_request(HoldAction::Settle, 0));
    world.set_link_conditions([A, B], 100, None);
    pay_with_retries(&mut world, A, &invoice).unwrap();
    world.run_for(10);
    let scid = world.find_switch(A).unwrap().list_htlcs().next().unwrap().scid;
    world.close_channel(B, scid, false);
    assert_promises(&mut world);
    assert_settled(&world.resolved_payments[0].2, 2);
}

#[test]
fn policy_refusal_for_a_pair_is_retried_through_another_peer() {
    let mut scenario = build_scenario(&[[A, B], [A, C], [B, D], [C, D], [D, E]]);
    scenario.topology.channels[3].policies = [build_policy(5000, 40); 2];
    scenario.topology.channels[4].policies[0].max_htlc_count = 60;
    let mut world = World::new(&scenario, WorldConfig::new(TICK_MS, AdmissionConfig::default())).unwrap();
    (0..30).for_each(|_| assert_route_is_usable(&mut world, &[A, C, D, E]));
    (0..60).for_each(|_| _ = send_payment(&mut world, &[B, D, E], HoldAction::Wait, 0));
    let refused_count = get_totals(&world, D).refused_forward_count;
    let view = complete_payment(&mut world, [A, E], AMOUNT, PaymentOptions::default());
    assert_eq!(get_totals(&world, D).refused_forward_count, refused_count + 1);
    assert_settled(&view, 2);
}

#[test]
fn fee_limit_of_a_plain_lock_counts_each_routes_own_upfront_fee_twice() {
    let build_fees = |base_fee_msat, upfront_fee_ppm| ChannelPolicy {
        base_fee_msat: Msat(base_fee_msat),
        upfront_fee_ppm,
        ..build_policy(0, 40)
    };
    let (first, second) = (build_fees(1000, 100_000), build_fees(1150, 10_000));
    let mut world = start_with_policies(&[([A, B], first), ([A, C], second), ([B, D], first), ([C, D], second)]);
    let invoice = create_swap_invoice(&mut world, D, HoldAction::Wait);
    let options = PaymentOptions { fee_limit_msat: Some(Msat(1150 + 2 * 11)), ..PaymentOptions::default() };
    world.execute_command(A, |switch| switch.send_payment(invoice.clone(), options).unwrap());
    world.run_for(2000);
    assert_eq!(get_status(&world, A, invoice.payment_hash), PaymentStatus::Pending);
    settle_swap_invoice(&mut world, D);
    assert_promises(&mut world);
    assert_settled(&world.resolved_payments[0].2, 1);
}

#[test]
fn plain_lock_is_reserved_only_if_the_balance_covers_both_upfront_fees() {
    let policy = ChannelPolicy { base_fee_msat: Msat(1000), upfront_fee_ppm: 100_000, ..build_policy(0, 40) };
    for (has_route, shortfall_msat) in combine_cases([false, true], [0, 1]) {
        let mut world = start_with_policies(&[([A, B], policy), ([B, C], policy)]);
        let balance = world.find_switch(A).unwrap().list_channels().next().unwrap().local_balance_msat;
        let invoice = create_invoice(
            &mut world,
            C,
            InvoiceRequest {
                amount_msat: balance - Msat(1000 + 2 * 100) + Msat(shortfall_msat),
                payment_hash: Some(SWAP_PREIMAGE.compute_hash()),
                ..build_request(HoldAction::Wait, 0)
            },
        );
        let options = if has_route { build_options(&world, &[A, B, C], None) } else { PaymentOptions::default() };
        world.execute_command(A, |switch| switch.send_payment(invoice.clone(), options).unwrap());
        world.run_for(2000);
        let expected = if shortfall_msat == 0 { (PaymentStatus::Pending, 200) } else { (PaymentStatus::Failed, 0) };
        let view = world.find_switch(A).unwrap().find_payment_by_hash(&invoice.payment_hash).unwrap();
        assert_eq!((view.status, view.upfront_fee_msat.0), expected, "{view:?}");
    }
}

/// Moves the whole balance of each of `payer`'s `channel_count` channels with `payee` to that peer.
fn deplete_channels(world: &mut World, [payer, payee]: [NodeIndex; 2], channel_count: usize) {
    for _ in 0..channel_count {
        assert_settled(&complete_payment(world, [payer, payee], DEPOSIT, PaymentOptions::default()), 1);
    }
}

#[test]
fn payment_keeps_its_route_and_failing_hop_across_a_restart() {
    let mut world = start_network(&[[A, B], [B, C]], |config| config.switch.result_batch_size = 1);
    let mut views = Vec::new();
    for action in [HoldAction::Settle, HoldAction::Fail] {
        views.push(complete_request(&mut world, [A, C], build_request(action, 0), PaymentOptions::default()));
    }
    let node_id = world.plan.node_ids[C as usize];
    let expected_route = PaymentRoute { amount_msat: AMOUNT, success_fee_msat: Msat(1100), scids: vec![AB, BC] };
    for (view, expected_hop) in views.iter().zip([None, Some(FailedHop { hop_index: 1, scid: BC, node_id })]) {
        assert_eq!((&view.routes[..], view.failed_hop), (std::slice::from_ref(&expected_route), expected_hop));
    }
    world.run_for(2000);
    world.inject_fault(A, sablewire_scenario::FaultAction::Kill, 0);
    world.run_for(1000);
    assert_eq!(world.find_switch(A).unwrap().list_payments(0).collect::<Vec<_>>(), views);
}

#[test]
fn sender_leaves_a_forwarder_whose_parallel_channels_are_empty() {
    let (cheap, dear) = (build_policy(0, 40), build_policy(1000, 40));
    let mut channels = vec![([B, D], cheap); 8];
    channels.extend([([A, B], cheap), ([A, C], cheap), ([C, D], dear)]);
    let mut world = start_with_policies(&channels);
    deplete_channels(&mut world, [B, D], 8);
    assert_settled(&complete_payment(&mut world, [A, D], AMOUNT, PaymentOptions::default()), 2);
    assert_promises(&mut world);
}

#[test]
fn sender_makes_one_attempt_towards_a_receiver_that_is_known_to_be_full() {
    let mut channels = vec![([B, C], build_policy(0, 40)); 4];
    channels.push(([A, B], build_policy(0, 40)));
    let mut world = start_with_policies(&channels);
    deplete_channels(&mut world, [B, C], 4);
    // The second attempt has parts, which each channel might have carried.
    for expected_attempt_count in [2, 1, 1] {
        let view = complete_payment(&mut world, [A, C], AMOUNT, PaymentOptions::default());
        assert_eq!(view.failure_reason.as_deref(), Some("insufficient_balance"));
        assert_eq!(view.attempt_count, expected_attempt_count);
    }
    assert_promises(&mut world);
}

#[test]
fn sender_returns_to_a_refilled_channel_within_seconds() {
    let (cheap, dear) = (build_policy(100, 40), build_policy(1000, 40));
    let mut world = start_with_policies(&[([A, B], cheap), ([B, D], cheap), ([A, C], cheap), ([C, D], dear)]);
    deplete_channels(&mut world, [B, D], 1);
    let pay_each_second = |world: &mut World, payment_count: usize| -> Vec<PaymentView> {
        let pay = |_| {
            world.run_for(1000);
            complete_payment(world, [A, D], AMOUNT, PaymentOptions::default())
        };
        (0..payment_count).map(pay).collect()
    };
    let views = pay_each_second(&mut world, 30);
    assert!(views.iter().all(|view| view.success_fee_msat == Msat(1000)));
    let wasted_count: u32 = views.iter().map(|view| view.attempt_count - 1).sum();
    assert!(wasted_count <= 9, "{wasted_count} failed attempts in 30 s");

    assert_settled(&complete_payment(&mut world, [D, B], DEPOSIT, PaymentOptions::default()), 1);
    for view in &pay_each_second(&mut world, 8)[5..] {
        assert_eq!((view.success_fee_msat, view.attempt_count), (Msat(100), 1));
    }
    assert_promises(&mut world);
}

#[test]
fn held_payments_spread_over_parallel_channels() {
    let policy = ChannelPolicy { max_htlc_count: 10, ..ChannelPolicy::default() };
    let mut world = start_with_policies(&[
        ([A, B], ChannelPolicy::default()),
        ([B, C], policy),
        ([B, C], policy),
        ([B, C], policy),
    ]);
    for _ in 0..24 {
        let invoice = create_invoice(&mut world, C, build_request(HoldAction::Settle, 2000));
        pay_with_retries(&mut world, A, &invoice).unwrap();
    }
    assert_promises(&mut world);
    assert_eq!(world.resolved_payments.len(), 24);
    world.resolved_payments.iter().for_each(|(_, _, view)| assert_settled(view, 1));
}

#[test]
fn sender_leaves_a_cheap_route_whose_first_or_later_hop_is_long() {
    let (cheap, dear) = (build_policy(100, 40), build_policy(1000, 40));
    for (long_link, max_slow_count) in [([A, B], 0), ([B, D], 3)] {
        let mut world = start_with_policies(&[([A, B], cheap), ([B, D], cheap), ([A, C], cheap), ([C, D], dear)]);
        crate::payment_flow::replace_link(&mut world, long_link, 200, None);
        let fees: Vec<_> = (0..20)
            .map(|_| complete_payment(&mut world, [A, D], AMOUNT, PaymentOptions::default()).success_fee_msat)
            .collect();
        assert!(fees[max_slow_count..].iter().all(|fee| *fee == Msat(1000)), "{long_link:?}: {fees:?}");
    }
}
