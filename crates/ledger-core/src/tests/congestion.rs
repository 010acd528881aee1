use super::*;

fn count_channels(harness: &Harness, expected: [bool; 2]) -> usize {
    let is_match = |status| matches!(status, ChannelStatus::Closing { has_submitted, .. } if has_submitted == expected);
    harness.service.state().channels().filter(|channel| is_match(channel.status)).count()
}

#[test]
fn registration_enters_the_next_block_despite_a_full_mempool_and_1000_force_closes() {
    let mut harness = Harness::new(1000);
    for scid in 1..=1000 {
        harness.submit_operation(A, create_force_close(create_initial_evidence(Scid(scid))));
    }
    let claim_limit = claim_queue::compute_claim_limit(harness.service.state().parameters().tick_ms);
    for index in 1..=(claim_limit + mempool::MAX_QUEUE_WEIGHT) / 128 {
        harness.submit_operation(A, create_registration(index * 128..(index + 1) * 128, 1000));
    }
    let is_eviction = |event: &LedgerEvent| matches!(event, LedgerEvent::Receipt { receipt: Receipt::Rejected(_), .. });
    assert!(harness.drain_events().iter().any(is_eviction));

    harness.submit_operation(B, create_registration(0..128, 2));
    harness.advance_ticks(1);
    assert!((0..128).all(|index| harness.service.state().is_registered_in_time(&create_lock(index, 2))));
    assert_eq!(count_channels(&harness, [true, false]), 2048 / 16);
}

#[test]
fn queued_force_close_moves_to_the_reserved_space_when_the_peer_closes_first() {
    let mut harness = Harness::new(600);
    for scid in (1..=600).rev() {
        harness.submit_operation(B, create_force_close(create_initial_evidence(Scid(scid))));
    }
    harness.submit_operation(A, create_force_close(create_initial_evidence(SCID)));
    harness.advance_ticks(2);
    assert_eq!(count_channels(&harness, [true, true]), 1);
    assert!(harness.service.pending_transaction_count() > 300);
    harness.advance_ticks(4);
    assert_eq!((count_channels(&harness, [false, true]), harness.service.pending_transaction_count()), (599, 0));
}
