mod absences;
mod channel_rules;
mod claims;
mod closes;
mod congestion;
mod disk_tokens;
mod migration;
mod node_ownership;
mod payouts;
mod transactions;
mod transfers;

use std::sync::Arc;

use sablewire_proto::{
    AttemptSecret, HtlcId, Msat, NodeId, Preimage, Scid, Side, Tick,
    crypto::{Keyring, Keys, Signable},
    encode,
    graph::{ChannelPolicy, GraphNode},
    ledger::*,
    lock::Opening,
    proof::{
        ChannelEvidence, DirectionEvidence, HashLock, Htlc, Proof, ProofHeader, Release, SettledHtlc, Signed,
        hash_htlcs,
    },
};

use super::*;

/// Node indexes. A is the first side of every genesis channel and B the second. C and D have no account.
const A: usize = 0;
const B: usize = 1;
const C: usize = 2;
const D: usize = 3;
const SCID: Scid = Scid(1);
const BALANCE: Msat = Msat(1_000_000_000);
const DEPOSIT: u64 = 1000;
const WINDOW: u64 = 20;
const LEDGER_SEED: [u8; 32] = [0; 32];

struct Harness {
    service: LedgerService,
    network_id: NodeId,
    keys: Vec<Keys>,
    last_nonce: u64,
}

/// Odd indexes open an attempt lock, and even ones a plain lock.
fn create_opening(index: u64) -> Opening {
    Opening {
        preimage: Preimage(blake3::hash(&index.to_le_bytes()).into()),
        attempt_secret: (index % 2 == 1).then_some(AttemptSecret([7; 16])),
        claim_deadline: None,
        is_part: false,
    }
}

fn create_open(peer: NodeId, capacity: u64, push: u64) -> Operation {
    let (capacity, push) = (Msat(capacity), Msat(push));
    Operation::OpenChannel { peer, capacity, push, policy: ChannelPolicy::default(), allows_unknown_peer: true }
}

fn create_announcement(keys: &Keys, alias: &str) -> Operation {
    let (node_id, onion_key) = (keys.node_id(), keys.onion_key());
    Operation::AnnounceNode(GraphNode { node_id, onion_key, alias: alias.into(), address: String::new() })
}

fn create_settled_htlc(id: u64, amount: u64) -> SettledHtlc {
    SettledHtlc::new(&create_htlc(id, amount, 10), create_opening(id))
}

fn create_lock(index: u64, expiry: u64) -> HashLock {
    HashLock { hash: create_opening(index).compute_lock_hash(), expiry: Tick(expiry) }
}

fn create_htlc(id: u64, amount: u64, expiry: u64) -> Htlc {
    Htlc { id: HtlcId(id), amount: Msat(amount), lock: create_lock(id, expiry) }
}

fn create_registration(indexes: std::ops::Range<u64>, deadline: u64) -> Operation {
    let claims = indexes.map(|index| Claim { opening: create_opening(index), deadline: Tick(deadline) });
    Operation::RegisterPreimages(claims.collect())
}

fn create_initial_evidence(scid: Scid) -> ChannelEvidence {
    Side::BOTH.map(|payer| DirectionEvidence::initial(scid, payer))
}

fn create_force_close(evidence: ChannelEvidence) -> Operation {
    let scid = evidence[0].proof.header.body.scid;
    Operation::ForceClose {
        scid,
        reason: CloseReason::OperatorRequest,
        evidence: Box::new(evidence),
        recent_updates: Default::default(),
        circuit_tags: Vec::new(),
        is_stale: false,
    }
}

/// Each node's connection id is its index.
fn create_service(state: &LedgerState, keys: &[Keys]) -> LedgerService {
    assert_eq!(state.find_missing_channel(), None);
    let mut service =
        LedgerService::new(borsh::from_slice(&encode(state)).unwrap(), Arc::new(Keys::from_seed(&LEDGER_SEED)));
    for (index, keys) in keys.iter().enumerate() {
        service.open_connection(ConnectionId(index as u64), keys.node_id());
    }
    service
}

impl Harness {
    fn new(channel_count: u64) -> Self {
        let keys: Vec<_> = (1..=4).map(|seed| Keys::from_seed(&[seed; 32])).collect();
        let nodes = [keys[A].node_id(), keys[B].node_id()];
        let (deposits, policies) = ([Msat(DEPOSIT); 2], [ChannelPolicy::default(); 2]);
        let genesis = Genesis {
            accounts: nodes.map(|node_id| GenesisAccount { node_id, balance_msat: BALANCE }).to_vec(),
            nodes: Vec::new(),
            channels: (1..=channel_count)
                .map(|scid| GenesisChannel { scid: Scid(scid), nodes, deposits, policies })
                .collect(),
        };
        let parameters = LedgerParameters { dispute_window_ticks: WINDOW, ..LedgerParameters::default() };
        let service = create_service(&LedgerState::from_genesis(&genesis, parameters).unwrap(), &keys);
        Self { service, network_id: Keys::from_seed(&LEDGER_SEED).node_id(), keys, last_nonce: 0 }
    }

    /// Has no channel, and no node has a minimum capacity.
    fn without_min_capacity() -> Self {
        let mut harness = Self::new(0);
        let mut state = harness.service.state().clone();
        let rules = ChannelRules { min_capacity_msat: Msat::ZERO, ..ChannelRules::default() };
        state.channel_rules.extend(harness.keys.iter().map(|keys| (keys.node_id(), rules.clone())));
        harness.service = create_service(&state, &harness.keys);
        harness
    }

    fn restart_service(&mut self) {
        self.service = create_service(self.service.state(), &self.keys);
    }

    fn sign<T: Signable>(&self, signer: usize, body: T) -> Signed<T> {
        Signed::new(body, &self.keys[signer], &self.network_id)
    }

    fn create_proof(&self, payer: usize, sequence: u64, transferred: u64, htlcs: &[Htlc]) -> Proof {
        let header = ProofHeader {
            scid: SCID,
            payer: Side::BOTH[payer],
            sequence,
            transferred: Msat(transferred),
            next_htlc_id: HtlcId(100),
            htlc_set_hash: hash_htlcs(htlcs),
        };
        Proof { header: self.sign(payer, header), htlcs: htlcs.to_vec() }
    }

    /// `release` is B's release for the direction from A, as a sequence and HTLC ids.
    fn create_evidence(&self, proofs: &[&Proof], release: Option<(u64, &[u64])>) -> ChannelEvidence {
        let mut evidence = create_initial_evidence(SCID);
        for &proof in proofs {
            evidence[proof.header.body.payer.index()].proof = proof.clone();
        }
        if let Some((sequence, ids)) = release {
            let htlc_ids = ids.iter().copied().map(HtlcId).collect();
            evidence[A].release = self.sign(B, Release { scid: SCID, payer: Side::First, sequence, htlc_ids });
        }
        evidence
    }

    fn create_transaction(&mut self, author: usize, operation: Operation) -> Signed<Transaction> {
        self.last_nonce += 1;
        self.sign(author, Transaction { author: self.keys[author].node_id(), nonce: self.last_nonce, operation })
    }

    fn send_request(&mut self, sender: usize, request: LedgerRequest) {
        self.service.handle_request(ConnectionId(sender as u64), request);
    }

    fn submit_operation(&mut self, author: usize, operation: Operation) {
        let transaction = self.create_transaction(author, operation);
        self.send_request(author, LedgerRequest::Submit(Box::new(transaction)));
    }

    fn drain_events(&mut self) -> Vec<LedgerEvent> {
        std::iter::from_fn(|| self.service.poll_event()).map(|(_, event)| event).collect()
    }

    /// Submits `transaction`, produces one block and returns the receipt.
    fn execute_transaction(&mut self, submitter: usize, transaction: &Signed<Transaction>) -> Receipt {
        self.send_request(submitter, LedgerRequest::Submit(Box::new(transaction.clone())));
        self.advance_ticks(1);
        match self.drain_events().pop() {
            Some(LedgerEvent::Receipt { nonce, receipt }) if nonce == transaction.body.nonce => receipt,
            event => panic!("expected a receipt, got {event:?}"),
        }
    }

    fn execute_operation(&mut self, author: usize, operation: Operation) -> Receipt {
        let transaction = self.create_transaction(author, operation);
        self.execute_transaction(author, &transaction)
    }

    fn compute_supply(&self) -> Msat {
        let state = self.service.state();
        let unclosed_channels =
            state.channels().filter(|channel| !matches!(channel.status, ChannelStatus::Closed { .. }));
        let account_sums = state.accounts().map(|account| account.balance_msat + account.fee_paid_msat);
        account_sums.chain(unclosed_channels.map(ChannelRecord::capacity)).sum()
    }

    /// Also checks the block capacity and the conservation of funds.
    fn advance_ticks(&mut self, tick_count: u64) {
        let supply = self.compute_supply();
        for _ in 0..tick_count {
            let block = self.service.propose_block().unwrap();
            let operations = block.transactions.iter().map(|transaction| &transaction.operation);
            let weights = operations
                .filter(|operation| !matches!(operation, Operation::RegisterPreimages(_)))
                .map(mempool::compute_weight);
            assert!(weights.sum::<u64>() <= self.service.state().parameters().block_capacity);
            self.service.apply_block(&borsh::from_slice(&encode(&block)).unwrap());
        }
        assert_eq!(self.compute_supply(), supply);
    }

    fn get_account(&self, node: usize) -> AccountRecord {
        self.service.state().get_account(self.keys[node].node_id())
    }

    fn get_payouts(&self) -> Option<[u64; 2]> {
        match self.service.state().get_channel(SCID).unwrap().status {
            ChannelStatus::Closed { payouts, .. } => Some(payouts.map(|payout| payout.0)),
            _ => None,
        }
    }
}

#[track_caller]
fn assert_rejected(receipt: Receipt, expected_text: &str) {
    assert!(matches!(&receipt, Receipt::Rejected(reason) if reason.contains(expected_text)), "{receipt:?}");
}

#[test]
fn missing_record_of_a_listed_channel_is_found() {
    let mut state: LedgerState = borsh::from_slice(&encode(Harness::new(2).service.state())).unwrap();
    state.channels.remove(&SCID);
    assert_eq!(state.find_missing_channel(), Some(SCID));
}
