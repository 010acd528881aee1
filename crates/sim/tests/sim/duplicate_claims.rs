//! Duplicate claims cannot make an honest claim miss its expiry.

use sablewire_api::{HoldAction::Settle, PaymentStatus};
use sablewire_proto::Preimage;
use sablewire_scenario::NodeIndex;
use sablewire_sim::campaign::cheater::{Cheat, install_cheater, register_preimages};

use crate::support::*;

/// The forwarder B is paid, withholds its settle from C, and has other identities repeat one claim for each block.
#[test]
fn forwarder_cannot_keep_a_payment_by_filling_blocks_with_duplicate_claims() {
    const SINGLE_CLAIM_WEIGHT: u64 = 5;
    const BLOCK_CAPACITY: u64 = 16;
    const FILLED_BLOCK_COUNT: NodeIndex = 140;
    let group_size = (BLOCK_CAPACITY / SINGLE_CLAIM_WEIGHT) as NodeIndex;
    let attackers = D..D + group_size * FILLED_BLOCK_COUNT;
    let attacker_channels = attackers.clone().step_by(2).map(|node| [node, node + 1]);
    let channel_ends: Vec<_> = [[A, B], [B, C]].into_iter().chain(attacker_channels).collect();
    let mut world = start_network(&channel_ends, |config| config.ledger.block_capacity = BLOCK_CAPACITY);
    attackers.clone().for_each(|node| world.mark_cheater(node));
    install_cheater(&mut world, B, Cheat::WithholdSettle, false, 0..20_000);
    let payment_hash = send_payment(&mut world, &[A, B, C], Settle, 0);
    wait_for_status(&mut world, A, payment_hash, PaymentStatus::Settled);
    let lock = get_channel(&world, C, BC).incoming.proof.htlcs[0].lock;
    assert!(lock.expiry.0 < u64::from(FILLED_BLOCK_COUNT), "the expiry is {}", lock.expiry);
    for (index, first_node) in attackers.step_by(group_size as usize).enumerate() {
        for node in first_node..first_node + group_size {
            register_preimages(&mut world, node, [Preimage([index as u8; 32])]);
        }
        world.run_for(5);
    }
    wait_for_tick(&mut world, lock.expiry);
    assert!(world.get_ledger_state().is_registered_in_time(&lock));
    assert_promises(&mut world);
    assert_eq!(get_balance(&world, C, BC), DEPOSIT + AMOUNT);
}
