//! Seeded histories of payments and splices, each ended by a close from a backup while the peer is away.

use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use sablewire_api::{HoldAction, InvoiceRequest};
use sablewire_proto::{Msat, Side, proof::ChannelEvidence};
use sablewire_sim::World;

use crate::{
    spliced_refunds::close_and_request_refund, splices::complete_splice, stale_closes::close_from_backup, support::*,
};

struct History {
    world: World,
    /// B's evidence after each step.
    evidence: Vec<ChannelEvidence>,
    /// What A had received when it took its backup.
    saved_receipts: Msat,
}

/// Each payment has ended when it returns. A takes its backup during one of the steps.
fn generate_history(rng: &mut ChaCha8Rng, has_cheater: bool) -> History {
    let mut world = start_network(&[[A, B]], |_| {});
    if has_cheater {
        world.mark_cheater(B);
    }
    let (mut evidence, mut saved_receipts) = (vec![sign_evidence(&world, B, AB)], Msat::ZERO);
    let step_count = rng.random_range(3..9);
    let backup_step = rng.random_range(0..step_count - 1);
    for step in 0..step_count {
        let [node, peer] = *[[A, B], [B, A]].choose(rng).unwrap();
        let balance = get_balance(&world, node, AB);
        let amount = Msat(balance.0 / rng.random_range(1..4));
        // The capacity stays above every peer's minimum.
        let is_withdrawable = amount + AMOUNT + AMOUNT < balance + get_balance(&world, peer, AB);
        match rng.random_range(0..8) {
            0 => complete_splice(&mut world, node, AB, AMOUNT, false),
            _ if amount < AMOUNT => {}
            1..4 if is_withdrawable => complete_splice(&mut world, node, AB, amount, true),
            index => {
                let request = build_request(if index == 4 { HoldAction::Fail } else { HoldAction::Settle }, 100);
                let invoice = create_invoice(&mut world, peer, InvoiceRequest { amount_msat: amount, ..request });
                pay_invoice(&mut world, &[node, peer], &invoice, None);
                world.run_for(*[20, 300].choose(rng).unwrap());
                evidence.push(sign_evidence(&world, B, AB));
            }
        }
        if step == backup_step {
            world.back_up_disk(A);
            saved_receipts = get_totals(&world, A).received_msat;
        }
        world.run_for(500);
        evidence.push(sign_evidence(&world, B, AB));
    }
    History { world, evidence, saved_receipts }
}

#[test]
fn close_from_a_backup_changes_the_funds_of_no_honest_node() {
    let mut failures = Vec::new();
    for seed in 0..40 {
        let History { mut world, .. } = generate_history(&mut ChaCha8Rng::seed_from_u64(seed), false);
        let expected_gain_msat = compute_gain(&world, A);
        close_from_backup(&mut world, A, B, AB, Restore::Backup);
        world.run_for(10_000);
        let result = world.drain_and_verify(600_000);
        let error_msat = compute_gain(&world, A) - expected_gain_msat;
        if error_msat != 0 || result.is_err() {
            failures.push(format!("seed {seed}: A has {error_msat} msat too much, {result:?}"));
        }
    }
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
fn refund_request_takes_at_most_the_receipts_of_the_lost_period() {
    let mut failures = Vec::new();
    // In the later seeds, the ledger clamps the payout in favour of the cheater.
    for seed in (0..40).chain([317, 413]) {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let History { mut world, evidence, saved_receipts } = generate_history(rng, true);
        let lost_receipts = get_totals(&world, A).received_msat - saved_receipts;
        let min_gain_msat = compute_gain(&world, A) - lost_receipts.0.cast_signed();
        let evidence = Side::BOTH.map(|payer| evidence.choose(rng).unwrap()[payer.index()].clone());
        close_and_request_refund(&mut world, evidence);
        let gain_msat = compute_gain(&world, A);
        if gain_msat < min_gain_msat {
            failures.push(format!("seed {seed}: gain_msat is {gain_msat}, expected at least {min_gain_msat}"));
        }
    }
    assert!(failures.is_empty(), "{failures:#?}");
}
