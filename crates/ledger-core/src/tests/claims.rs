use rand::{Rng, SeedableRng};
use sablewire_proto::{InstanceId, Timestamp};

use super::*;

const SINGLE_CLAIM_FEE: u64 = 1100;

impl Harness {
    /// Has one node for each of `balances`, and no channel.
    fn with_balances(balances: impl IntoIterator<Item = u64>, parameters: LedgerParameters) -> Self {
        let create_node = |(index, balance): (u64, u64)| {
            let keys = Keys::from_seed(blake3::hash(&index.to_le_bytes()).as_bytes());
            (GenesisAccount { node_id: keys.node_id(), balance_msat: Msat(balance) }, keys)
        };
        let (accounts, keys): (_, Vec<_>) = (0..).zip(balances).map(create_node).unzip();
        let state = LedgerState::from_genesis(&Genesis { accounts, ..Genesis::default() }, parameters).unwrap();
        Self { service: create_service(&state, &keys), keys, ..Self::new(0) }
    }

    fn drain_receipts(&mut self) -> Vec<Receipt> {
        let get_receipt = |event| if let LedgerEvent::Receipt { receipt, .. } = event { Some(receipt) } else { None };
        self.drain_events().into_iter().filter_map(get_receipt).collect()
    }

    fn is_registered(&self, index: u64) -> bool {
        self.service.state().get_registration(&create_lock(index, 0).hash).is_some()
    }
}

fn create_receipt(indexes: std::ops::Range<u64>, tick: u64) -> Receipt {
    Receipt::Registered(
        indexes.map(|index| Registration { opening: create_opening(index), tick: Tick(tick) }).collect(),
    )
}

#[test]
fn duplicates_take_no_block_space_and_get_the_registration() {
    const ATTACKER_COUNT: u64 = 1227;
    let mut harness = Harness::with_balances((0..=ATTACKER_COUNT).map(|_| BALANCE.0), LedgerParameters::default());
    for attacker in 0..ATTACKER_COUNT {
        let index = 1 + attacker / 409;
        harness.submit_operation(1 + attacker as usize, create_registration(index..index + 1, 9));
    }
    harness.submit_operation(A, create_registration(0..4, 2));
    let block = harness.service.propose_block().unwrap();
    let operations: Vec<_> = block.transactions.iter().map(|transaction| transaction.operation.clone()).collect();
    assert_eq!(
        operations,
        [(1, 9), (2, 9), (3, 9), (0, 2)].map(|(index, end)| create_registration(index..index + 1, end))
    );

    assert_eq!(harness.drain_receipts(), []);
    harness.service.apply_block(&block);
    let receipts = harness.drain_receipts();
    let count_receipts =
        |indexes| receipts.iter().filter(|receipt| **receipt == create_receipt(Clone::clone(&indexes), 1)).count();
    assert_eq!([1..2, 2..3, 3..4, 0..4].map(count_receipts), [409, 409, 409, 1]);
    assert_eq!(harness.get_account(A).fee_paid_msat, Msat(SINGLE_CLAIM_FEE));
    assert_eq!(harness.service.pending_transaction_count(), 0);
}

#[test]
fn full_queue_of_duplicates_does_not_evict_a_large_new_registration() {
    let attacker_count = mempool::MAX_QUEUE_WEIGHT as usize / 128;
    let mut harness = Harness::with_balances((0..=attacker_count).map(|_| BALANCE.0), LedgerParameters::default());
    (1..=attacker_count).for_each(|attacker| harness.submit_operation(attacker, create_registration(0..128, 9)));
    assert_rejected(harness.drain_receipts().pop().unwrap(), "the mempool is full");
    (1..4).for_each(|index| harness.submit_operation(A, create_registration(index * 128..(index + 1) * 128, 2)));
    harness.advance_ticks(1);
    assert!((0..512).all(|index| harness.is_registered(index)));
}

#[test]
fn claim_that_will_not_be_applied_does_not_displace_a_later_one() {
    let mut harness = Harness::with_balances([BALANCE.0, SINGLE_CLAIM_FEE, 0, BALANCE.0], LedgerParameters::default());
    harness.submit_operation(B, create_registration(9..10, 2));
    // B has spent its balance, C has none, and the deadline of D has passed.
    for (author, deadline) in [(B, 2), (C, 2), (D, 1)] {
        harness.submit_operation(author, create_registration(0..1, deadline));
    }
    assert_eq!(harness.drain_receipts().len(), 3);
    assert_eq!(harness.execute_operation(A, create_registration(0..1, 2)), create_receipt(0..1, 1));
}

#[test]
fn transfer_in_the_same_block_does_not_take_the_fee_of_a_claim() {
    let mut harness = Harness::with_balances([BALANCE.0, 2000], LedgerParameters::default());
    harness.submit_operation(B, Operation::Transfer { payee: harness.keys[A].node_id(), amount: Msat(1000) });
    [B, A].into_iter().for_each(|author| harness.submit_operation(author, create_registration(0..1, 2)));
    harness.advance_ticks(1);
    assert!(harness.is_registered(0));
}

#[test]
fn claims_beyond_the_limit_enter_later_blocks_and_leave_another_author_its_share() {
    let parameters = LedgerParameters { tick_ms: 25, ..LedgerParameters::default() };
    let (mut harness, limit) = (Harness::with_balances([BALANCE.0; 2], parameters), 8192);
    let submit_claims = |harness: &mut Harness, author, indexes: std::ops::Range<u64>| {
        for index in indexes.step_by(128) {
            harness.submit_operation(author, create_registration(index..index + 128, 9));
        }
    };
    submit_claims(&mut harness, B, limit..4 * limit);
    submit_claims(&mut harness, A, 0..limit / 4);
    for block_count in 1..=3 {
        harness.advance_ticks(1);
        assert!((0..limit / 4).all(|index| harness.is_registered(index)));
        assert_eq!(harness.service.state().registrations().len() as u64, limit / 4 + block_count * limit);
    }
    assert_eq!(harness.service.pending_transaction_count(), 0);

    harness.service.await_reconnections();
    for (first_index, expected_count) in [(4 * limit, 0), (6 * limit, limit as usize / 128)] {
        submit_claims(&mut harness, B, first_index..first_index + 2 * limit);
        harness.advance_ticks(1);
        assert_eq!(
            harness.service.pending_transaction_count(),
            expected_count,
            "only the first block follows the outage"
        );
    }
}

#[test]
fn every_timely_claim_that_is_not_rejected_is_registered_by_the_next_block() {
    for seed in 0..20 {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let balances: Vec<_> = (0..8).map(|_| rng.random_range(0..12_000)).collect();
        let mut harness = Harness::with_balances(balances, LedgerParameters::default());
        for tick in 1..5 {
            let mut expected_indexes = Vec::new();
            for _ in 0..20 {
                let (first_index, deadline) = (rng.random_range(0..tick * 20), tick + rng.random_range(0..3));
                let indexes = first_index..first_index + rng.random_range(1..4);
                harness.submit_operation(rng.random_range(0..8), create_registration(indexes.clone(), deadline));
                if tick < deadline && !matches!(harness.drain_receipts()[..], [Receipt::Rejected(_)]) {
                    expected_indexes.extend(indexes);
                }
                harness.drain_receipts();
            }
            harness.advance_ticks(1);
            assert!(expected_indexes.into_iter().all(|index| harness.is_registered(index)), "seed {seed}");
            assert!(harness.drain_receipts().iter().all(|receipt| matches!(receipt, Receipt::Registered(_))));
            assert_eq!(harness.service.pending_transaction_count(), 0, "seed {seed}");
        }
    }
}

#[test]
fn clock_awaits_the_owners_of_nodes_with_channels_for_a_bounded_time() {
    let acquire_node = |harness: &mut Harness, node: usize| {
        let acquisition = Acquisition { instance_id: InstanceId(node as u64 + 1), ..Acquisition::default() };
        harness.send_request(node, LedgerRequest::AcquireNode(Box::new(acquisition)));
    };
    for (returning_nodes, expected_end_ms) in [(&[A, B][..], 1500), (&[A, C], MAX_RECONNECTION_WAIT_MS)] {
        let mut harness = Harness::new(1);
        harness.service.await_reconnections();
        assert!(!harness.service.is_awaiting_reconnections(), "no node has run");
        [A, B, C].into_iter().for_each(|node| acquire_node(&mut harness, node));
        let block = harness.service.propose_grants().unwrap();
        harness.service.apply_block(&block);

        harness.restart_service();
        harness.service.await_reconnections();
        harness.service.set_time(1000);
        returning_nodes.iter().for_each(|node| acquire_node(&mut harness, *node));
        for node in [A, B, C] {
            harness.send_request(node, LedgerRequest::Heartbeat { sent_at: Timestamp(0), graph_version: 1 });
        }
        for (now_ms, expected) in [(expected_end_ms - 1, true), (expected_end_ms, false)] {
            harness.service.set_time(now_ms);
            assert_eq!(harness.service.is_awaiting_reconnections(), expected, "{returning_nodes:?} at {now_ms} ms");
        }
    }
}

#[test]
fn no_operation_registers_a_lock_from_its_claim_deadline_on() {
    use sablewire_proto::{ledger::LateSettle, lock::ClaimDeadline, proof::CarrierReceipt};
    for (is_carrier, deadline, expected) in [(false, 2, true), (false, 1, false), (true, 2, true), (true, 1, false)] {
        let mut harness = Harness::new(1);
        let opening = Opening { claim_deadline: ClaimDeadline::new(Tick(deadline)), ..create_opening(1) };
        let lock = HashLock { hash: opening.compute_lock_hash(), expiry: Tick(999) };
        let operation = if is_carrier {
            let receipt = harness.sign(B, CarrierReceipt { scid: SCID, htlc: Htlc { lock, ..create_htlc(1, 100, 0) } });
            let settle = LateSettle { scid: SCID, htlc: create_settled_htlc(0, 100) };
            Operation::SettleLateInChannel { settle, receipt: Box::new(receipt), opening }
        } else {
            Operation::RegisterPreimages(vec![Claim { opening, deadline: lock.expiry }])
        };
        assert_eq!(harness.service.state().build_expiry_statement(&[lock]), None);
        harness.execute_operation(A, operation);
        harness.advance_ticks(1);
        let state = harness.service.state();
        assert_eq!(state.get_registration(&lock.hash).is_some(), expected, "{is_carrier} {deadline}");
        assert_eq!(state.build_expiry_statement(&[lock]).is_none(), expected, "{is_carrier} {deadline}");
    }
}

#[test]
fn reconnections_end_once_most_nodes_are_back_and_no_other_follows() {
    let mut harness = Harness::without_min_capacity();
    for peer in [B, C] {
        harness.execute_operation(A, create_open(harness.keys[peer].node_id(), DEPOSIT, 0));
    }
    let connect_node = |harness: &mut Harness, node: usize| {
        let acquisition = Acquisition { instance_id: InstanceId(node as u64 + 1), ..Acquisition::default() };
        harness.send_request(node, LedgerRequest::AcquireNode(Box::new(acquisition)));
        harness.send_request(node, LedgerRequest::Heartbeat { sent_at: Timestamp(0), graph_version: 1 });
    };
    [A, B, C].into_iter().for_each(|node| connect_node(&mut harness, node));
    let block = harness.service.propose_grants().unwrap();
    harness.service.apply_block(&block);
    harness.restart_service();
    harness.service.await_reconnections();
    for (now_ms, returning_node, expected) in
        [(100, Some(A), false), (6000, None, false), (6100, Some(B), false), (7599, Some(A), false), (7600, None, true)]
    {
        harness.service.set_time(now_ms);
        returning_node.into_iter().for_each(|node| connect_node(&mut harness, node));
        assert_eq!(harness.service.have_reconnections_ended(), expected, "at {now_ms} ms");
    }
}
