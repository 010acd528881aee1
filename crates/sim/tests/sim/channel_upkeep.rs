//! Closes, fee changes, long outages and slow payers under default settings.

use sablewire_api::{ChannelState, HoldAction, InvoiceRequest, PaymentStatus};
use sablewire_proto::{Msat, PaymentHash, Tick, graph::ChannelPolicy, ledger::LedgerEvent};
use sablewire_scenario::{FaultAction::Kill, NodeIndex};
use sablewire_sim::{LEDGER, Payload, World};
use sablewire_switch::config::SwitchConfig;

use crate::{payment_flow::*, support::*};

const HOUR_MS: u64 = 3_600_000;

fn start_hold(world: &mut World, duration_ms: u64) -> PaymentHash {
    let request = InvoiceRequest { amount_msat: Msat(1000), ..build_request(HoldAction::Fail, duration_ms) };
    let invoice = create_invoice(world, C, request);
    pay_invoice(world, &[A, B, C], &invoice, None);
    world.run_for(20);
    invoice.payment_hash
}

fn get_ledger_fees(world: &World, node: NodeIndex) -> Msat {
    world.get_ledger_state().get_account(world.plan.node_ids[node as usize]).fee_paid_msat
}

#[test]
fn channel_works_while_its_close_waits_for_a_hold() {
    for (closer, has_restart) in combine_cases([B, C], [false, true]) {
        let mut world = start_default_network(&[[A, B], [B, C]]);
        start_hold(&mut world, 35 * 60_000);
        world.close_channel(closer, BC, false);
        if has_restart {
            world.inject_fault(closer, Kill, 0);
            world.run_for(1000);
        }
        for _ in 0..30 {
            start_payment(&mut world, [A, C]);
            world.run_for(60_000);
        }
        assert_all_settle(&mut world, 30);
        assert!(world.run_until(310_000, |world| is_closed(world, BC)));
        assert_promises(&mut world);
    }
}

#[test]
fn close_completes_on_a_channel_that_is_never_empty() {
    for (hold_ms, timeout_ms) in [(1000, 10_000), (600_000, HOUR_MS)] {
        let mut world = start_default_network(&[[A, B], [B, C]]);
        start_hold(&mut world, hold_ms);
        world.close_channel(B, BC, false);
        while !is_closed(&world, BC) {
            assert!(world.now_ms() < timeout_ms, "hold_ms {hold_ms}");
            world.run_for(hold_ms / 3);
            start_hold(&mut world, hold_ms);
        }
        assert_promises(&mut world);
    }
}

#[test]
fn close_can_be_cancelled_until_the_peer_is_told() {
    let mut world = start_default_network(&[[A, B], [B, C]]);
    start_hold(&mut world, 10_000);
    world.close_channel(B, BC, false);
    world.execute_command(B, |switch| switch.cancel_close(BC)).unwrap().unwrap();
    world.run_for(20_000);
    assert_eq!(world.find_switch(B).unwrap().find_channel(BC).unwrap().state, ChannelState::Open);
    world.close_channel(B, BC, false);
    world.execute_command(B, |switch| switch.cancel_close(BC)).unwrap().unwrap_err();
    assert_promises(&mut world);
}

/// After its restart, B keeps the failed HTLC in the channel until A returns.
#[test]
fn channel_works_while_its_close_waits_for_a_failed_htlc() {
    for (closer, is_cancelled) in combine_cases([B, C], [false, true]) {
        let mut world = start_default_network(&[[A, B], [B, C]]);
        start_hold(&mut world, 5000);
        world.run_for(1000);
        world.inject_fault(A, Kill, 60_000);
        world.inject_fault(B, Kill, 0);
        world.run_for(10_000);
        assert_eq!(get_channel(&world, B, BC).outgoing.proof.htlcs.len(), 1);
        world.close_channel(closer, BC, false);
        world.run_for(12_000);
        assert_route_is_usable(&mut world, &[B, C]);
        if is_cancelled {
            world.execute_command(closer, |switch| switch.cancel_close(BC)).unwrap().unwrap();
        }
        world.run_for(60_000);
        assert_eq!(is_closed(&world, BC), !is_cancelled);
        assert_promises(&mut world);
    }
}

#[test]
fn outage_over_a_weekend_closes_a_channel_only_with_a_configured_stall_limit() {
    for has_stall_limit in [false, true] {
        // The simulator's own configuration has a limit of 2,016 ticks.
        let mut world = start_network(&[[A, B], [B, C]], |config| {
            config.ledger.tick_ms = 1000;
            if !has_stall_limit {
                config.switch = SwitchConfig::default();
            }
        });
        world.allow_long_outages();
        let payment_hash = send_payment(&mut world, &[A, B, C], HoldAction::Settle, 100);
        wait_for_decision(&mut world, A, payment_hash);
        world.inject_fault(B, Kill, if has_stall_limit { HOUR_MS } else { 64 * HOUR_MS });
        assert!(world.run_until(65 * HOUR_MS, |world| world.find_switch(B).is_some()));
        assert_eq!(is_open(&world, BC), !has_stall_limit);
        assert_eq!(world.drain_and_verify(HOUR_MS), Ok(()));
        assert_eq!(get_status(&world, A, payment_hash), PaymentStatus::Settled);
        assert_gain(&world, C, 1);
    }
}

#[test]
fn long_dispute_window_does_not_extend_a_heartbeat() {
    let mut world = start_network(&[[A, B]], |config| config.ledger.dispute_window_ticks = 1_000_000);
    world.partition_hosts(A, LEDGER, 2000 * TICK_MS);
    for (tick, expected) in [(900, PaymentStatus::Settled), (1300, PaymentStatus::Pending)] {
        wait_for_tick(&mut world, Tick(tick));
        let payment_hash = send_payment(&mut world, &[A, B], HoldAction::Settle, 0);
        assert_eq!(get_status(&world, A, payment_hash), expected, "tick {tick}");
    }
    world.run_for(10_000);
    assert_eq!(get_header(&world, A, AB).next_htlc_id.0, 1, "the second payment has no attempt");
}

#[test]
fn slow_honest_payer_causes_no_registration() {
    for ((round_trip_ms, kbit_per_second), has_deadlines) in combine_cases([(0, Some(64)), (4000, None)], [false, true])
    {
        let mut world = start_network_with_deadlines(&[[A, B], [B, C]], has_deadlines);
        replace_link(&mut world, [A, B], round_trip_ms, kbit_per_second);
        for _ in 0..150 {
            start_payment(&mut world, [A, C]);
            world.run_for(7);
        }
        assert_all_settle(&mut world, 150);
        assert_promises(&mut world);
        assert_eq!([B, C].map(|node| get_ledger_fees(&world, node)), [Msat::ZERO; 2], "round_trip_ms {round_trip_ms}");
    }
}

#[test]
fn payer_that_delays_every_settle_does_not_drain_the_forwarder() {
    for (batch_size, has_deadlines) in combine_cases([1, 2], [false, true]) {
        let mut world = start_network_with_deadlines(&[[A, B], [B, C]], has_deadlines);
        for _ in 0..10 {
            (0..batch_size).for_each(|_| start_payment(&mut world, [A, C]));
            drop_messages(&mut world, A, B);
            world.run_for(100_000);
            reconnect_hosts(&mut world, A, B);
            world.run_for(1000);
        }
        assert_all_settle(&mut world, 10 * batch_size);
        assert_promises(&mut world);
        let (ledger_fees, income) = (get_ledger_fees(&world, B), get_income(&world, B));
        assert!(ledger_fees <= income, "ledger_fees {ledger_fees}, income {income}");
        if has_deadlines {
            // The nodes claim within one tick, and only the first claim of a lock has a fee.
            let fees = get_ledger_fees(&world, A) + ledger_fees + get_ledger_fees(&world, C);
            assert_eq!(fees, Msat(10 * (1000 + 100 * batch_size as u64)));
        } else {
            // Two forwards pay for a shared registration, which spares the receiver its own.
            assert_eq!(get_ledger_fees(&world, C) == Msat::ZERO, batch_size == 2);
        }
    }
}

fn set_base_fee(world: &mut World, base_fee_msat: u64) {
    let policy = ChannelPolicy { base_fee_msat: Msat(base_fee_msat), ..ChannelPolicy::default() };
    world.execute_command(B, |switch| switch.set_channel_policy(BC, policy)).unwrap().unwrap();
}

#[test]
fn quick_fee_changes_fail_no_payment() {
    let mut world = start_default_network(&[[A, B], [B, C]]);
    for index in 0..100 {
        set_base_fee(&mut world, 1001 + index);
        send_payment(&mut world, &[A, B, C], HoldAction::Settle, 0);
    }
    assert_all_settle(&mut world, 100);
    assert_promises(&mut world);
}

#[test]
fn continual_fee_changes_do_not_keep_an_old_fee_valid() {
    let mut world = start_default_network(&[[A, B], [B, C]]);
    capture_messages(&mut world, |envelope| {
        matches!(envelope.payload, Payload::Event(LedgerEvent::GraphUpdates { .. }))
    });
    for index in 0..70 {
        set_base_fee(&mut world, 1001 + index);
        world.run_for(10_000);
    }
    let payment_hash = send_payment(&mut world, &[A, B, C], HoldAction::Settle, 0);
    assert_result(&world, A, payment_hash, PaymentStatus::Failed, "fee_insufficient");
}

/// The ledger loses a force-close, and repeats it with an update that B never received. Returns B's totals after each payout.
fn repeat_payout(has_first_payout_update: bool) -> [sablewire_api::Totals; 2] {
    let mut world = start_line();
    let get_record = |world: &World| world.get_ledger_state().get_channel(AB).cloned().unwrap();
    let open_record = get_record(&world);
    let payouts = capture_messages(&mut world, |envelope| {
        envelope.target == B
            && (envelope.source == A || matches!(envelope.payload, Payload::Event(LedgerEvent::Payout(_))))
    });
    send_payment(&mut world, &[A, B, C], HoldAction::Settle, 0);
    world.close_channel(A, AB, true);
    world.run_for(get_dispute_window_ms(&world) + 10_000);
    let payout = payouts.take().into_iter().find_map(|payload| match payload {
        Payload::Event(event) => Some(event),
        _ => None,
    });
    let (payout, closed_record) = (payout.unwrap(), get_record(&world));
    let totals = world.execute_command(B, |switch| {
        let mut first_payout = payout.clone();
        if let (LedgerEvent::Payout(answer), false) = (&mut first_payout, has_first_payout_update) {
            (answer.peer_state, answer.paid_proofs) = Default::default();
            let mut record = closed_record.clone();
            if let sablewire_proto::ledger::ChannelStatus::Closed { payouts, .. } = &mut record.status {
                *payouts = record.deposits;
            }
            switch.handle_ledger_event(LedgerEvent::Channels(vec![record]));
        }
        switch.handle_ledger_event(first_payout);
        let first_totals = *switch.totals();
        for record in [open_record, closed_record] {
            switch.handle_ledger_event(LedgerEvent::Channels(vec![record]));
        }
        switch.handle_ledger_event(payout);
        [first_totals, *switch.totals()]
    });
    totals.unwrap()
}

#[test]
#[should_panic(expected = "K128:")]
fn repeated_payout_books_an_update_that_the_lost_one_lacked() {
    let [first_income, second_income] =
        repeat_payout(false).map(|totals| totals.upfront_fee_earned_msat + totals.surplus_msat);
    assert_eq!(first_income, Msat::ZERO);
    assert!(second_income > Msat::ZERO, "K128: the upfront fee is not booked");
}

#[test]
fn repeated_payout_is_booked_once() {
    let [first_totals, second_totals] = repeat_payout(true);
    assert!(first_totals.upfront_fee_earned_msat + first_totals.surplus_msat > Msat::ZERO);
    assert_eq!(first_totals, second_totals);
}
