//! A peer closes with old evidence while the node is away beyond the dispute window.

use sablewire_api::{
    HoldAction::{self, Fail, Settle, Wait},
    PaymentStatus,
};
use sablewire_proto::{
    Msat,
    ledger::{ChannelStatus, Operation},
    proof::{DirectionEvidence, ProofHeader, Signed},
};
use sablewire_scenario::FaultAction::{Kill, StaleDisk};
use sablewire_sim::{
    World,
    campaign::{
        cheater::submit_force_close,
        watchtower::{Responses, copy_responses, submit_response},
    },
};

use crate::support::*;

/// B pays A `payment_count` times. Returns A's responses after each payment.
fn pay_watched_node(world: &mut World, payment_count: usize) -> Vec<Responses> {
    let pay = |_| {
        send_payment(world, &[B, A], Settle, 0);
        let mut responses = Responses::new();
        copy_responses(world, A, &mut responses);
        responses
    };
    (0..payment_count).map(pay).collect()
}

fn start_with_cheater() -> World {
    let mut world = start_line();
    world.mark_cheater(B);
    world
}

/// B goes down with A, so that its honest switch does not replace its evidence.
fn close_with_initial_evidence(world: &mut World) {
    let outage_ms = get_dispute_window_ms(world) + 20_000;
    let initial = [0, 1].map(|index| DirectionEvidence::initial(AB, sablewire_proto::Side::BOTH[index]));
    submit_force_close(world, B, initial);
    wait_until(world, |world| !is_open(world, AB));
    world.inject_fault(B, Kill, outage_ms);
}

fn wait_for_gain(world: &mut World) -> Msat {
    wait_until(world, |world| is_closed(world, AB));
    let ChannelStatus::Closed { payouts, .. } = world.get_ledger_state().get_channel(AB).unwrap().status else {
        unreachable!()
    };
    payouts[0] - DEPOSIT
}

#[test]
fn absent_node_is_paid_by_the_best_submitted_response() {
    for (order, expected_count) in [(&[][..], 0), (&[2], 3), (&[0, 2], 3), (&[2, 0], 3), (&[1], 2)] {
        let mut world = start_with_cheater();
        let copies = pay_watched_node(&mut world, 3);
        // The ledger refuses a response while the channel is open.
        submit_response(&mut world, C, &copies[2][&(A, AB)]);
        world.run_for(500);
        assert!(is_open(&world, AB));
        world.inject_fault(A, Kill, get_dispute_window_ms(&world) + 20_000);
        close_with_initial_evidence(&mut world);
        for index in order {
            submit_response(&mut world, C, &copies[*index][&(A, AB)]);
            world.run_for(500);
        }
        assert_eq!(wait_for_gain(&mut world), Msat(expected_count * AMOUNT.0), "{order:?}");
        if expected_count == 3 {
            assert_promises(&mut world);
            assert_gain(&world, A, 3);
        }
    }
}

#[test]
fn response_that_the_node_has_not_signed_is_refused() {
    let mut world = start_with_cheater();
    let mut forged = pay_watched_node(&mut world, 1).remove(0).remove(&(A, AB)).unwrap();
    world.inject_fault(A, Kill, get_dispute_window_ms(&world) + 20_000);
    close_with_initial_evidence(&mut world);
    let response = Signed::new(forged.body.clone(), &world.get_keyring(B), &world.network_id);
    submit_response(&mut world, C, &response);
    let Operation::WatchtowerResponse { evidence, .. } = &mut forged.body.operation else { unreachable!() };
    evidence.proof.header.body.transferred += AMOUNT;
    let response = Signed::new(forged.body, &world.get_keyring(A), &world.network_id);
    submit_response(&mut world, C, &response);
    assert_eq!(wait_for_gain(&mut world), Msat::ZERO);
}

#[test]
fn node_that_returns_in_time_gets_the_better_of_its_own_and_the_towers_proof() {
    for (action, copy_index) in [(Kill, 0), (StaleDisk, 2)] {
        let mut world = start_with_cheater();
        world.back_up_disk(A);
        let copies = pay_watched_node(&mut world, 3);
        world.inject_fault(A, action, 5000);
        close_with_initial_evidence(&mut world);
        submit_response(&mut world, C, &copies[copy_index][&(A, AB)]);
        assert_eq!(wait_for_gain(&mut world), Msat(3 * AMOUNT.0), "{action:?}");
        assert_promises(&mut world);
    }
}

#[test]
fn peer_cannot_claim_an_htlc_that_it_has_released() {
    let mut world = start_with_cheater();
    send_payment(&mut world, &[A, B], Fail, 0);
    let invoice = create_swap_invoice(&mut world, B, Wait);
    pay_invoice(&mut world, &[A, B], &invoice, Some(EXPIRY));
    world.run_for(50);
    let evidence = sign_evidence(&world, B, AB);
    assert_eq!(evidence[0].proof.htlcs.len(), 1);
    cancel_invoice(&mut world, B, invoice.payment_hash);
    world.run_for(500);
    let mut responses = Responses::new();
    copy_responses(&mut world, A, &mut responses);
    let outage_ms = get_dispute_window_ms(&world) + 20_000;
    world.inject_fault(A, Kill, outage_ms);
    sablewire_sim::campaign::cheater::register_preimages(&mut world, B, [SWAP_PREIMAGE]);
    submit_force_close(&mut world, B, evidence);
    wait_until(&mut world, |world| !is_open(world, AB));
    world.inject_fault(B, Kill, outage_ms);
    submit_response(&mut world, C, &responses[&(A, AB)]);
    assert_eq!(wait_for_gain(&mut world), Msat::ZERO);
}

#[test]
fn replacement_costs_a_fee_only_if_it_raises_the_payout() {
    for (is_honest_close, expected_fee_count) in [(true, 0), (false, 2)] {
        let mut world = start_with_cheater();
        let copies = pay_watched_node(&mut world, 3);
        let outage_ms = get_dispute_window_ms(&world) + 20_000;
        world.inject_fault(A, Kill, outage_ms);
        let get_account_balance =
            |world: &World| world.get_ledger_state().get_account(world.plan.node_ids[A as usize]).balance_msat;
        let initial_balance = get_account_balance(&world);
        if is_honest_close {
            let evidence = sign_evidence(&world, B, AB);
            submit_force_close(&mut world, B, evidence);
            wait_until(&mut world, |world| !is_open(world, AB));
        } else {
            close_with_initial_evidence(&mut world);
        }
        for responses in &copies {
            submit_response(&mut world, C, &responses[&(A, AB)]);
            world.run_for(500);
        }
        let fee = world.get_ledger_state().parameters().transaction_fee_msat;
        assert_eq!(initial_balance - get_account_balance(&world), Msat(expected_fee_count * fee.0));
        assert_eq!(wait_for_gain(&mut world), Msat(3 * AMOUNT.0));
    }
}

/// Beside B's first evidence, the newer of two responses raises nothing, so the ledger keeps the older one.
#[test]
fn closer_cannot_replace_its_evidence_after_a_response() {
    let mut world = start_with_cheater();
    let copies = pay_watched_node(&mut world, 3);
    let outage_ms = get_dispute_window_ms(&world) + 20_000;
    world.inject_fault(A, Kill, outage_ms);
    let mut evidence = sign_evidence(&world, B, AB);
    submit_force_close(&mut world, B, evidence.clone());
    wait_until(&mut world, |world| !is_open(world, AB));
    for index in [0, 2] {
        submit_response(&mut world, C, &copies[index][&(A, AB)]);
        world.run_for(500);
    }
    let header = ProofHeader { sequence: 1000, transferred: Msat::ZERO, ..evidence[1].proof.header.body };
    evidence[1].proof.header = Signed::new(header, &world.get_keyring(B), &world.network_id);
    submit_force_close(&mut world, B, evidence);
    assert_eq!(wait_for_gain(&mut world), Msat(3 * AMOUNT.0));
}

/// A has withdrawn all that the first three responses prove, so only the fourth raises its payout above 0.
#[test]
fn replacement_costs_no_fee_while_the_payout_is_clamped() {
    let mut world = start_with_cheater();
    let mut copies = pay_watched_node(&mut world, 3);
    crate::splices::empty_channel(&mut world, A, AB);
    copies.extend(pay_watched_node(&mut world, 1));
    world.inject_fault(A, Kill, get_dispute_window_ms(&world) + 20_000);
    let get_paid_fees =
        |world: &World| world.get_ledger_state().get_account(world.plan.node_ids[A as usize]).fee_paid_msat;
    let expected_fees = get_paid_fees(&world) + world.config.ledger.transaction_fee_msat;
    close_with_initial_evidence(&mut world);
    for responses in &copies {
        submit_response(&mut world, C, &responses[&(A, AB)]);
        world.run_for(500);
    }
    assert_eq!(get_paid_fees(&world), expected_fees);
    wait_until(&mut world, |world| is_closed(world, AB) && is_synced(world, A));
    world.run_for(1000);
    assert_gain(&world, A, 4);
}

/// B forwards a held payment, and releases a later HTLC of A that its backup lacks. It force-closes from that backup, and A
/// misses the dispute window. Asserts the promises, and returns A's result and the gains of A, B and C in msat.
fn close_from_stale_forwarder(
    has_payer_watchtower: bool,
    action: HoldAction,
    hold_ms: u64,
    outage_ms: u64,
) -> (PaymentStatus, [i64; 3]) {
    let mut world = start_network(&[[A, B], [B, C]], |config| config.ledger.dispute_window_ticks = 40);
    let invoice = create_invoice(&mut world, C, build_request(action, hold_ms));
    pay_invoice(&mut world, &[A, B, C], &invoice, Some(EXPIRY));
    world.run_for(1020);
    world.back_up_disk(B);
    send_payment(&mut world, &[A, B], Fail, 0);
    world.run_for(500);
    let mut responses = Responses::new();
    copy_responses(&mut world, A, &mut responses);
    world.inject_fault(A, Kill, outage_ms);
    restore_disk(&mut world, B, Restore::Backup, 0);
    wait_until(&mut world, |world| is_synced(world, B));
    world.close_channel(B, AB, true);
    wait_until(&mut world, |world| !is_open(world, AB));
    if has_payer_watchtower {
        submit_response(&mut world, C, &responses[&(A, AB)]);
    }
    world.run_for(200_000);
    assert_promises(&mut world);
    (get_status(&world, A, invoice.payment_hash), [A, B, C].map(|node| compute_gain(&world, node)))
}

#[test]
fn stale_closer_is_paid_its_pending_htlc_without_a_watchtower() {
    let (status, [_, forwarder_gain_msat, receiver_gain_msat]) =
        close_from_stale_forwarder(false, Settle, 7000, 10_000);
    assert_eq!((status, receiver_gain_msat), (PaymentStatus::Settled, AMOUNT.0.cast_signed()));
    assert!(forwarder_gain_msat > 0, "forwarder_gain_msat is {forwarder_gain_msat}");
}

#[test]
fn stale_closer_is_paid_its_pending_htlc_after_a_response_with_a_newer_release() {
    let expected = close_from_stale_forwarder(false, Settle, 7000, 10_000);
    for hold_ms in [3000, 7000, 20_000] {
        for outage_ms in [10_000, 100_000] {
            let actual = close_from_stale_forwarder(true, Settle, hold_ms, outage_ms);
            assert_eq!(actual, expected, "hold_ms {hold_ms}, outage_ms {outage_ms}");
        }
    }
}

#[test]
fn voided_htlc_is_not_paid_if_its_hold_fails() {
    for hold_ms in [3000, 20_000] {
        let (status, gains_msat) = close_from_stale_forwarder(true, Fail, hold_ms, 10_000);
        assert_eq!((status, gains_msat[2]), (PaymentStatus::Failed, 0), "hold_ms {hold_ms}");
        assert_eq!(gains_msat, close_from_stale_forwarder(false, Fail, hold_ms, 10_000).1, "hold_ms {hold_ms}");
    }
}

/// B releases one of two HTLCs, registers both, and closes with a proof that is older than its release.
#[test]
fn returning_payer_pays_only_the_voided_htlc_that_is_unreleased() {
    let mut world = start_with_cheater();
    let released = create_swap_invoice(&mut world, B, Wait);
    pay_invoice(&mut world, &[A, B], &released, Some(EXPIRY));
    let preimage = sablewire_proto::Preimage([0x64; 32]);
    let mut request = build_request(Wait, 0);
    request.payment_hash = Some(preimage.compute_hash());
    let pending = create_invoice(&mut world, B, request);
    pay_invoice(&mut world, &[A, B], &pending, Some(EXPIRY));
    world.run_for(500);
    let evidence = sign_evidence(&world, B, AB);
    assert_eq!(evidence[0].proof.htlcs.len(), 2);
    send_payment(&mut world, &[A, B], Fail, 0);
    cancel_invoice(&mut world, B, released.payment_hash);
    world.run_for(500);
    let mut responses = Responses::new();
    copy_responses(&mut world, A, &mut responses);
    let outage_ms = get_dispute_window_ms(&world) + 20_000;
    world.inject_fault(A, Kill, outage_ms);
    sablewire_sim::campaign::cheater::register_preimages(&mut world, B, [SWAP_PREIMAGE, preimage]);
    submit_force_close(&mut world, B, evidence);
    wait_until(&mut world, |world| !is_open(world, AB));
    world.inject_fault(B, Kill, outage_ms);
    submit_response(&mut world, C, &responses[&(A, AB)]);
    assert_eq!(wait_for_gain(&mut world), Msat::ZERO);
    world.run_for(200_000);
    assert_promises(&mut world);
    let statuses = [released, pending].map(|invoice| get_status(&world, A, invoice.payment_hash));
    assert_eq!(statuses, [PaymentStatus::Failed, PaymentStatus::Settled]);
    assert_gain(&world, A, -1);
}
