//! One node returns to a backup that it has taken at any moment of a payment in parts. A pays D over B, C and E.

use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use sablewire_api::{HoldAction, InvoiceRequest, PeerLimits};
use sablewire_proto::Msat;
use sablewire_sim::World;

use crate::support::*;

const LARGE_AMOUNT: Msat = Msat(DEPOSIT.0 / 10 * 12);
const CHANNELS: [[u32; 2]; 6] = [[A, B], [B, D], [A, C], [C, D], [A, E], [E, D]];

fn run_briefly(world: &mut World, rng: &mut ChaCha8Rng) {
    let max_ms = *[3, 3, 10, 300].choose(rng).unwrap();
    world.run_for(rng.random_range(0..max_ms));
}

/// Returns what is wrong after the schedule of `seed`.
fn run_schedule(seed: u64) -> Option<String> {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let mut world = start_network(&CHANNELS, |_| {});
    let node = *[A, B, C, D, D, D].choose(rng).unwrap();
    let restore = *[Restore::Backup, Restore::HiddenRollback].choose(rng).unwrap();
    let request = build_request(HoldAction::Settle, *[0, 0, 100, 1500].choose(rng).unwrap());
    let invoice = create_invoice(&mut world, D, InvoiceRequest { amount_msat: LARGE_AMOUNT, ..request });
    if rng.random_bool(0.4) {
        let (peer, limits) =
            (world.plan.node_ids[D as usize], PeerLimits { max_outgoing_htlc_count: Some(0), ..PeerLimits::default() });
        world.execute_command(*[B, C].choose(rng).unwrap(), |switch| switch.set_peer_limits(peer, limits));
    }
    world.run_for(100);
    pay_with_retries(&mut world, A, &invoice).unwrap();
    let mut steps = [0, 1, 2, 2];
    rand::seq::SliceRandom::shuffle(&mut steps[..], rng);
    for step in steps {
        run_briefly(&mut world, rng);
        match step {
            0 => drop(world.back_up_disk(node)),
            1 if rng.random_bool(0.3) => {
                drop(world.execute_command(D, |switch| switch.cancel_invoice(&invoice.payment_hash)))
            }
            1 => {}
            _ => {
                let [first, second] = *CHANNELS.choose(rng).unwrap();
                world.partition_hosts(first, second, *[50, 1000, 3000].choose(rng).unwrap());
            }
        }
    }
    world.run_for(*[0, 2, 200, 2500].choose(rng).unwrap());
    restore_disk(&mut world, node, restore, 0);
    world.run_for(10_000);
    let result = world.drain_and_verify(600_000);
    let gains_msat = [A, B, C, D, E].map(|node| compute_gain(&world, node));
    let amount_msat = LARGE_AMOUNT.0.cast_signed();
    // A sender that loses its disk between two settles pays in part.
    let is_complete = [0, amount_msat].contains(&gains_msat[3]) || (node == A && gains_msat[3] < amount_msat);
    let are_forwarders_exact = [1, 2, 4].iter().all(|index| (0..amount_msat / 100).contains(&gains_msat[*index]));
    (result.is_err() || !is_complete || !are_forwarders_exact)
        .then(|| format!("seed {seed}: {restore:?} of {node}, gains_msat {gains_msat:?}, {result:?}"))
}

#[test]
fn restore_of_one_node_pays_every_part_or_none() {
    // Each of the later seeds needs a rule of the receiver that the first ones do not reach.
    let seeds = (0..60).chain([148, 186, 1605]);
    let failures = Vec::from_iter(seeds.filter_map(run_schedule));
    assert!(failures.is_empty(), "{failures:#?}");
}
