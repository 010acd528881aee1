//! The registrations of the next block. See journal/ledger-claims.md.
//!
//! They come first in that block, and no account changes before it. Whether a claim will be new, timely and paid is
//! therefore known at its arrival, and a later claim of the same lock can rely on it.

use std::collections::{BTreeMap, BTreeSet};

use sablewire_proto::{
    LockHash, Msat, NodeId,
    ledger::{Operation, Receipt, Transaction},
};

use crate::{LedgerState, MAX_RECONNECTION_WAIT_MS};

/// Bounds the growth of the registry, since a fee can be a debt that is never repaid.
const MAX_CLAIMS_PER_MS: u64 = 64;
/// The lower end admits a burst at short ticks, and the upper end bounds the size of a block at long ones.
const MIN_BLOCK_CLAIM_LIMIT: u64 = 1 << 13;
const MAX_BLOCK_CLAIM_LIMIT: u64 = 1 << 19;

/// Returns the limit of a block that has the claims of `duration_ms`.
pub(crate) fn compute_claim_limit(duration_ms: u64) -> u64 {
    (duration_ms * MAX_CLAIMS_PER_MS).clamp(MIN_BLOCK_CLAIM_LIMIT, MAX_BLOCK_CLAIM_LIMIT)
}

pub(crate) enum Admission {
    Queued,
    /// The next block registers all of its claims that can still be registered.
    Duplicate(Transaction),
    /// The next block has reached its limit, and the author its share of that.
    Excess(Transaction),
    Unpaid(Receipt),
}

#[derive(Clone, Copy, Default)]
struct AuthorUsage {
    claim_count: u64,
    fees: Msat,
}

#[derive(Clone, Default)]
pub(crate) struct ClaimQueue {
    /// Each has only the claims that it will register.
    transactions: Vec<Transaction>,
    lock_hashes: BTreeSet<LockHash>,
    authors: BTreeMap<NodeId, AuthorUsage>,
    /// The submitted form of each transaction that has lost a claim, for its receipt.
    originals: BTreeMap<(NodeId, u64), Transaction>,
    /// The next block also takes the claims that have accumulated at the nodes.
    pub follows_outage: bool,
}

impl ClaimQueue {
    /// `transaction` is a registration that has passed `check_pending_transaction`.
    pub fn admit_transaction(&mut self, state: &LedgerState, transaction: Transaction) -> Admission {
        let Transaction { author, nonce, operation: Operation::RegisterPreimages(claims) } = &transaction else {
            unreachable!("the caller has matched the operation")
        };
        let mut new_claims = state.find_new_claims(claims, state.get_next_tick());
        new_claims.retain(|lock_hash, _| !self.lock_hashes.contains(lock_hash));
        let claim_count = new_claims.len() as u64;
        if claim_count == 0 {
            return Admission::Duplicate(transaction);
        }
        let usage = self.authors.get(author).copied().unwrap_or_default();
        let fee = state.compute_registration_fee(claim_count);
        if let Err(reason) = state.check_credit_after(author, usage.fees, fee) {
            return Admission::Unpaid(Receipt::Rejected(reason));
        }
        let outage_ms = if self.follows_outage { MAX_RECONNECTION_WAIT_MS } else { 0 };
        let limit = compute_claim_limit(state.parameters.tick_ms + outage_ms);
        if self.lock_hashes.len() as u64 + claim_count > limit
            && usage.claim_count > limit / (self.authors.len() as u64 + 1)
        {
            return Admission::Excess(transaction);
        }
        let usage = AuthorUsage { claim_count: usage.claim_count + claim_count, fees: usage.fees.saturating_add(fee) };
        self.authors.insert(*author, usage);
        self.lock_hashes.extend(new_claims.keys());
        if new_claims.len() == claims.len() {
            self.transactions.push(transaction);
        } else {
            let operation = Operation::RegisterPreimages(new_claims.into_values().collect());
            self.transactions.push(Transaction { author: *author, nonce: *nonce, operation });
            self.originals.insert((*author, *nonce), transaction);
        }
        Admission::Queued
    }

    pub fn claim_count(&self) -> usize {
        self.lock_hashes.len()
    }

    /// Returns the first transactions of the next block.
    pub fn take_transactions(&mut self) -> Vec<Transaction> {
        self.lock_hashes.clear();
        self.authors.clear();
        self.follows_outage = false;
        std::mem::take(&mut self.transactions)
    }

    /// Returns the submitted form of `transaction`, if that differs.
    pub fn take_original(&mut self, transaction: &Transaction) -> Option<Transaction> {
        self.originals.remove(&(transaction.author, transaction.nonce))
    }
}
