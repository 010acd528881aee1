use super::*;

/// Written by the code of format 1: three lists of blocks, each with the state after it. The first list is empty.
///
/// The blocks hold every operation, 17 opens that break the default channel rules, and a force-close of channel 1 with
/// 800 listed settles. Channel 3 is still in its dispute at the end.
fn read_history() -> Vec<(Vec<Vec<u8>>, Vec<u8>)> {
    borsh::from_slice(include_bytes!("format-1-history.bin")).unwrap()
}

#[test]
fn format_1_blocks_replay_to_the_stored_state_from_any_snapshot() {
    let history = read_history();
    assert_eq!(format_1::encode_genesis(&format_1::decode_state(&history[0].1).unwrap()), history[0].1);
    for (index, (_, snapshot)) in history.iter().enumerate() {
        let mut state = format_1::decode_state(snapshot).unwrap();
        for (blocks, expected) in &history[index + 1..] {
            for block in blocks {
                state.apply_block(&format_1::decode_block(block).unwrap());
            }
            assert!(state == format_1::decode_state(expected).unwrap(), "snapshot {index}, tick {}", state.tick());
        }
        assert_eq!((state.transaction_counts().open_channel, state.transaction_counts().total()), (17, 24));
    }
}

#[test]
fn dispute_from_format_1_is_paid_out_and_explained() {
    let mut state = format_1::decode_state(&read_history()[2].1).unwrap();
    for _ in 0..state.parameters().dispute_window_ticks {
        state.apply_block(&Block { clock: ClockAction::Advance, ..Block::default() });
    }
    for (scid, expected_paid_ids) in [(Scid(1), None), (Scid(3), Some(vec![HtlcId(900)]))] {
        let status = state.get_channel(scid).unwrap().status;
        assert!(matches!(status, ChannelStatus::Closed { payouts: [Msat(99_250), Msat(100_750)], .. }));
        let answer = state.answer_payout_query(&NodeId([2; 32]), scid, &[]).unwrap();
        assert_eq!(answer.paid_proofs.map(|[proof, _]| proof.paid_ids), expected_paid_ids);
        let settles = answer.peer_state.recent_updates.settles;
        let opening = Opening::plain(Preimage([8; 32]));
        assert_eq!(settles[0], SettledHtlc { id: HtlcId(0), amount: Msat::ZERO, expiry: Tick(0), opening });
    }
}

#[test]
fn format_2_block_lacks_the_grants_and_the_tags_of_each_force_close() {
    let mut harness = Harness::new(1);
    let operations = [create_force_close(create_initial_evidence(SCID)), create_registration(0..2, 9)];
    let block = Block {
        transactions: operations.map(|operation| harness.create_transaction(A, operation).body).into(),
        ..Block::default()
    };
    let [close, registration] = [0, 1].map(|index| encode(&block.transactions[index]));
    let header = encode(&(block.rule_set, block.new_epoch_id, block.clock, 2_u32));
    let bytes = [&header, &close[..close.len() - size_of::<u32>() - size_of::<bool>()], &registration].concat();
    assert_eq!(format_2::decode_block(&bytes).unwrap(), block);
}
