//! Seeded payments in parts on unpadded parallel routes, with fee limits, which the campaign's payments lack.

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use sablewire_admission::PolicyKind;
use sablewire_api::{HoldAction, InvoiceRequest, InvoiceStatus, PaymentOptions, PaymentStatus};
use sablewire_proto::{Msat, Scid};
use sablewire_scenario::FaultAction::{Isolate, Kill, Pause, PowerLoss};
use sablewire_sim::{LEDGER, World};

use crate::support::*;

/// A and E pay B, through C, D and `E + 1`.
const CHANNEL_ENDS: [[u32; 2]; 11] =
    [[A, C], [A, D], [A, E + 1], [E, C], [E, D], [C, B], [C, B], [D, B], [D, B], [E + 1, D], [E + 1, B]];

fn start_world(rng: &mut StdRng) -> World {
    let mut scenario = build_scenario(&CHANNEL_ENDS);
    for channel in &mut scenario.topology.channels {
        channel.first_balance_msat = Some(Msat(rng.random_range(0..DEPOSIT.0)));
        let policy = &mut channel.policies[0];
        policy.max_htlc_count = *[2, 4, 483].choose(rng).unwrap();
        policy.fee_rate_ppm = *[100, 100, 1000].choose(rng).unwrap();
        policy.max_htlc_msat = Msat(DEPOSIT.0 / [1, 1, 10].choose(rng).unwrap());
    }
    start_scenario(&scenario, |config| {
        config.max_latency_us = *[1000, 20_000, 150_000].choose(rng).unwrap();
        config.lease_ms = 20 + config.max_latency_us / 100;
        if rng.random_bool(0.5) {
            config.switch.admission.policy = PolicyKind::default();
        }
    })
}

fn schedule_fault(world: &mut World, rng: &mut StdRng, has_restores: bool) {
    let delay_ms =
        rng.random_range(0..world.config.max_latency_us * 6 / 1000 + 2) + [0, 0, 500, 4000].choose(rng).unwrap();
    let (node, duration_ms) = (rng.random_range(0..E + 2), *[0, 300, 3000, 30_000].choose(rng).unwrap());
    let (action, scid) = (*[Kill, Pause, Isolate, PowerLoss].choose(rng).unwrap(), rng.random_range(0..11));
    let (kind, closer) = (rng.random_range(0..8), CHANNEL_ENDS[scid][rng.random_range(0..2)]);
    let restore_ms = *[700, 1500, 6000].choose(rng).unwrap();
    world.schedule_action(delay_ms, move |world| match kind {
        0 => world.close_channel(closer, Scid(scid as u64 + 1), true),
        1 => world.inject_fault(LEDGER, action, duration_ms),
        2..5 if has_restores && world.count_backups(C) == 0 => {
            world.back_up_unsynced_write(C);
            world.schedule_action(restore_ms, |world| {
                if world.count_backups(C) > 0 {
                    restore_disk(world, C, Restore::Backup, 0)
                }
            });
        }
        _ => world.inject_fault(node, action, duration_ms),
    });
}

/// Returns the number of payments that have settled in parts.
fn run_seed(seed: u64, has_restores: bool) -> usize {
    let rng = &mut StdRng::seed_from_u64(seed);
    let world = &mut start_world(rng);
    world.run_for(2000);
    let sum_funds = |world: &World| [C, D, E + 1].map(|node| compute_gain(world, node));
    let (initial_funds, mut payments) = (sum_funds(world), Vec::new());
    for _ in 0..rng.random_range(1..4) {
        let (amount, hold_ms) = (Msat(rng.random_range(DEPOSIT.0 / 20..DEPOSIT.0)), *[0, 0, 500].choose(rng).unwrap());
        let has_amount = rng.random_bool(0.7);
        let amount_msat = if has_amount { amount } else { Msat::ZERO };
        let request = InvoiceRequest { amount_msat, ..build_request(HoldAction::Settle, hold_ms) };
        let invoice = create_invoice(world, B, request);
        for sender in [A, E].into_iter().take(rng.random_range(1..3)) {
            let options = PaymentOptions {
                amount_msat: (!has_amount).then_some(amount),
                fee_limit_msat: Some(Msat(amount.0 / [100, 1000, 3000, 8000].choose(rng).unwrap())),
                max_parts: Some(*[2, 3, 16].choose(rng).unwrap()),
                timeout_seconds: rng.random_bool(0.3).then_some(10),
                ..PaymentOptions::default()
            };
            payments.push((sender, invoice.clone(), amount, options));
        }
    }
    for (sender, invoice, _, options) in payments.clone() {
        world.execute_command(sender, |switch| switch.send_payment(invoice, options).unwrap());
    }
    (0..rng.random_range(0..5)).for_each(|_| schedule_fault(world, rng, has_restores));
    world.run_for(12_000);
    assert_promises(world);
    let (mut part_count, mut paid_hashes) = (0, Vec::new());
    for (sender, invoice, amount, options) in &payments {
        // A crash can precede the payment's first record.
        let Some(view) = world.find_switch(*sender).unwrap().find_payment_by_hash(&invoice.payment_hash) else {
            continue;
        };
        assert!(Some(view.success_fee_msat + view.upfront_fee_msat) <= options.fee_limit_msat, "{view:?} {options:?}");
        assert_ne!(view.status, PaymentStatus::Pending);
        if view.status == PaymentStatus::Settled {
            assert!(Some(view.routes.len()) <= options.max_parts.map(|count| count as usize), "{view:?}");
            let receipt = world.find_switch(B).unwrap().find_invoice(&invoice.payment_hash).unwrap();
            assert!(has_restores || receipt.received_msat == Some(*amount), "{receipt:?}");
            assert!(!paid_hashes.contains(&invoice.payment_hash), "{view:?}");
            paid_hashes.push(invoice.payment_hash);
            part_count += usize::from(view.routes.len() > 1);
        }
    }
    for (_, invoice, ..) in payments.iter().filter(|_| !has_restores) {
        let is_settled = get_invoice_status(world, B, invoice) == InvoiceStatus::Settled;
        assert_eq!(is_settled, paid_hashes.contains(&invoice.payment_hash));
    }
    let funds = sum_funds(world);
    assert!((0..3).all(|index| funds[index] >= initial_funds[index]), "{initial_funds:?} {funds:?}");
    part_count
}

#[test]
fn parts_keep_their_limits_and_cost_no_forwarder_funds() {
    let count_payments = |(seed, has_restores)| run_seed(seed, has_restores);
    assert!(combine_cases(0..100, [false, true]).map(count_payments).sum::<usize>() >= 40);
}
