//! Expected failures, as in `known_issues`, for payments, forwards and their accounting.

use sablewire_api::{CommandError, HoldAction::Settle, InvoiceRequest, PaymentOptions, PaymentStatus};
use sablewire_proto::{Msat, ledger::LedgerRequest, wire::PeerMessage};
use sablewire_scenario::FaultAction::{EmptyDisk, Kill};
use sablewire_sim::{LEDGER, Payload, World, WorldConfig};

use crate::{payment_flow::start_default_network, support::*};

#[test]
#[should_panic(expected = "K6:")]
fn forwarder_spends_at_most_one_percent_of_its_income_on_delayed_settles() {
    let mut world = start_default_network(&[[A, B], [B, C]]);
    capture_messages(&mut world, |envelope| {
        envelope.target == A && matches!(envelope.payload, Payload::Peer(PeerMessage::Fulfill { .. }))
    });
    (0..10).for_each(|_| _ = send_payment(&mut world, &[A, B, C], Settle, 0));
    world.run_for(60_000);
    reconnect_hosts(&mut world, A, B);
    assert_promises(&mut world);
    assert_gain(&world, C, 10);
    let Msat(fee_msat) = world.get_ledger_state().get_account(world.plan.node_ids[B as usize]).fee_paid_msat;
    let Msat(income_msat) = get_income(&world, B);
    assert!(100 * fee_msat <= income_msat, "K6: fee_msat {fee_msat}, income_msat {income_msat}");
}

#[test]
#[should_panic(expected = "K90:")]
fn transfer_is_not_executed_after_a_restarted_node_has_refused_its_repeat() {
    let mut world = start_default_network(&[[A, B]]);
    let payee = world.plan.node_ids[B as usize];
    let next_tick = world.get_ledger_state().tick().saturating_add(1);
    wait_for_tick(&mut world, next_tick);
    world.execute_command(A, |switch| switch.transfer_funds(1, payee, AMOUNT)).unwrap().unwrap();
    world.run_for(50);
    world.partition_hosts(A, LEDGER, 5000);
    world.inject_fault(A, Kill, 0);
    world.run_for(50);
    let result = world.execute_command(A, |switch| switch.transfer_funds(1, payee, AMOUNT)).unwrap();
    assert_eq!(world.get_ledger_state().transaction_counts().transfer, 0);
    world.run_for(2000);
    let is_executed = world.get_ledger_state().transaction_counts().transfer > 0;
    assert!(!is_executed || !matches!(result, Err(CommandError::Unavailable(_))), "K90: the transfer is executed");
}

#[test]
#[should_panic(expected = "K95:")]
fn node_that_stays_cut_off_after_a_ledger_outage_forwards_default_payments() {
    let mut world = start_network(&[[A, B], [B, C]], |config| config.ledger.tick_ms = 1000);
    world.run_for(1000);
    world.inject_fault(LEDGER, Kill, 200_000);
    world.partition_hosts(B, LEDGER, 400_000);
    world.run_for(210_000);
    assert_route_is_usable(&mut world, &[A, B, C]);
    world.run_for(30_000);
    let payment_hash = send_payment(&mut world, &[A, B, C], Settle, 0);
    assert_eq!(get_status(&world, A, payment_hash), PaymentStatus::Settled, "K95: the forward is refused");
}

#[test]
#[should_panic(expected = "K246:")]
fn expiry_limit_of_an_empty_disk_admits_default_payments_after_an_outage() {
    let mut world = start_network(&[[A, B], [B, C]], |config| config.switch.max_forward_expiry_ticks = 500);
    assert_route_is_usable(&mut world, &[A, B, C]);
    world.run_for(1000);
    world.inject_fault(LEDGER, Kill, 22_000);
    world.inject_fault(B, EmptyDisk, 0);
    world.run_for(30_000);
    assert_route_is_usable(&mut world, &[A, B]);
    let payment_hash = send_payment(&mut world, &[A, B, C], Settle, 0);
    assert_eq!(get_status(&world, A, payment_hash), PaymentStatus::Settled, "K246: the forward is refused");
}

/// D withholds each settle, and C never registers. The fee of one forward does not pay for B's transaction, and no two overlap.
#[test]
fn customer_passes_a_channel_whose_withheld_settles_have_lapsed_one_at_a_time() {
    let mut scenario = build_scenario(&[[A, B], [B, C], [D, B]]);
    scenario.topology.channels[1].first_balance_msat = Some(Msat(20 * AMOUNT.0));
    let mut world = World::new(&scenario, WorldConfig::new(1000, Default::default())).unwrap();
    world.run_for(1000);
    capture_messages(&mut world, |envelope| match envelope.payload {
        Payload::Peer(PeerMessage::Fulfill { .. }) => envelope.target == D,
        Payload::Request(LedgerRequest::QueryRegistry { .. }) => envelope.source == D,
        Payload::Request(LedgerRequest::Submit(_)) => envelope.source == C,
        _ => false,
    });
    for _ in 0..25 {
        let invoice =
            create_invoice(&mut world, C, InvoiceRequest { amount_msat: Msat(800_000), ..Default::default() });
        let options = PaymentOptions { timeout_seconds: Some(1), ..build_options(&world, &[D, B, C], None) };
        world.execute_command(D, |switch| switch.send_payment(invoice, options).unwrap());
        world.run_for(4000);
    }
    world.run_for(600_000);
    let payment_hash = send_payment(&mut world, &[A, B, C], Settle, 0);
    let Msat(fee_msat) = get_totals(&world, D).upfront_fee_paid_msat;
    assert_eq!(get_status(&world, A, payment_hash), PaymentStatus::Settled, "the jam has cost {fee_msat} msat");
}
