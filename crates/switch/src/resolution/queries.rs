//! Batches the queries and the claims that go to the registry.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem::take,
};

use sablewire_proto::{
    Tick,
    ledger::{Claim, LedgerRequest},
    lock::Opening,
    proof::{HashLock, MAX_STATEMENT_LOCK_COUNT},
};

use super::{deadlines::compute_max_claim_delay_ms, decision::Answer};
use crate::{
    forwarding::{HtlcKey, HtlcRef, RegistryProgress},
    runtime::{Context, NodeTime, Output},
};

/// The registration timeout falls from twice the configured value to that value over this many remaining ticks. The
/// node next to a stall has a later expiry than those behind it, so it registers first and settles for them.
const REGISTRATION_STAGGER_TICKS: u64 = 500;
/// A node registers at the latest after three quarters of the time until this many ticks before the expiry.
const REGISTRATION_MARGIN_TICKS: u64 = 8;
/// Further queries wait for an answer, so that a mass expiry does not overrun the ledger connection.
const MAX_PENDING_QUERY_COUNT: usize = 64;

pub(crate) struct Query {
    pub sent_at: NodeTime,
    /// Each HTLC with its lock and the tick from which it needs an answer.
    pub subjects: Vec<(HtlcRef, (HashLock, Tick))>,
}

#[derive(Default)]
pub(crate) struct RegistryQueries {
    due: BTreeMap<HtlcRef, (HashLock, Tick)>,
    pending: BTreeMap<u64, Query>,
    next_request_id: u64,
    claims: Vec<(HtlcRef, Claim)>,
    /// Incoming HTLCs of forwards whose claim waits until a transaction is worth its fee.
    overdue_forwards: BTreeSet<HtlcKey>,
    has_new_overdue_forward: bool,
}

/// Returns how long a node that fulfills an HTLC with `expiry` now waits for the settle before it registers `opening`.
pub(crate) fn compute_claim_delay_ms(context: &Context, opening: Opening, expiry: Tick, is_tick_known: bool) -> u64 {
    let remaining_ticks = expiry.ticks_since(context.tick());
    let stagger_ticks = 2 * REGISTRATION_STAGGER_TICKS - remaining_ticks.min(REGISTRATION_STAGGER_TICKS);
    let timeout_ms = context.config.compute_registration_timeout_ms(context.ticks.tick_ms);
    let delay_ms = timeout_ms * stagger_ticks / REGISTRATION_STAGGER_TICKS;
    let max_delay_ms = context.ticks.to_ms(remaining_ticks.saturating_sub(REGISTRATION_MARGIN_TICKS)) / 4 * 3;
    let max_delay_ms = opening.claim_deadline.map_or(max_delay_ms, |deadline| {
        max_delay_ms.min(compute_max_claim_delay_ms(context, deadline.to_tick(), expiry))
    });
    if is_tick_known { delay_ms.min(max_delay_ms) } else { delay_ms }
}

fn is_same_direction(first: HtlcRef, second: HtlcRef) -> bool {
    matches!((first, second), (HtlcRef::Incoming(first), HtlcRef::Incoming(second)) | (HtlcRef::Outgoing(first), HtlcRef::Outgoing(second))
        if first.scid == second.scid)
}

impl RegistryProgress {
    /// Returns the registry's final answer, if the node has one.
    pub fn to_answer(&self) -> Option<Answer> {
        match self {
            Self::Owed(_) => Some(Answer::Owed),
            Self::Expired(_) => Some(Answer::Expired),
            Self::Idle | Self::ClaimDue(_) | Self::Claimed => None,
        }
    }
}

impl RegistryQueries {
    pub fn queue_query(&mut self, htlc: HtlcRef, lock: HashLock, due_tick: Tick) {
        self.due.insert(htlc, (lock, due_tick));
    }

    pub fn queue_claim(&mut self, htlc: HtlcRef, claim: Claim) {
        self.claims.push((htlc, claim));
    }

    pub fn count_claims(&self) -> usize {
        self.claims.len()
    }

    pub fn add_overdue_forward(&mut self, key: HtlcKey) {
        self.has_new_overdue_forward |= self.overdue_forwards.insert(key);
    }

    /// Returns `None` unless a forward or a claim has been added since the last call.
    pub fn take_overdue_forwards(&mut self) -> Option<BTreeSet<HtlcKey>> {
        (take(&mut self.has_new_overdue_forward) || !self.claims.is_empty()).then(|| take(&mut self.overdue_forwards))
    }

    pub fn retain_overdue_forwards(&mut self, keys: impl Iterator<Item = HtlcKey>) {
        self.overdue_forwards.extend(keys);
    }

    pub fn has_claims(&self) -> bool {
        !self.claims.is_empty()
    }

    pub fn take_claims(&mut self) -> Vec<(HtlcRef, Claim)> {
        take(&mut self.claims)
    }

    pub fn send_queries(&mut self, context: &mut Context) {
        while self.pending.len() < MAX_PENDING_QUERY_COUNT
            && let Some(first) = self.due.pop_first()
        {
            // A statement goes to the channel's peer, so each query covers one channel.
            let mut subjects = vec![first];
            while subjects.len() < MAX_STATEMENT_LOCK_COUNT
                && let Some(entry) = self.due.first_entry().filter(|entry| is_same_direction(*entry.key(), first.0))
            {
                subjects.push(entry.remove_entry());
            }
            self.next_request_id += 1;
            let (request_id, locks) = (self.next_request_id, subjects.iter().map(|(_, (lock, _))| *lock).collect());
            context.outbox.push_immediate(Output::Ledger(LedgerRequest::QueryRegistry { request_id, locks }));
            self.pending.insert(request_id, Query { sent_at: context.now(), subjects });
        }
    }

    pub fn take_query(&mut self, request_id: u64) -> Option<Query> {
        self.pending.remove(&request_id)
    }

    /// Returns the queries of a lost connection to the queue.
    pub fn requeue_queries(&mut self) {
        for (htlc, subject) in take(&mut self.pending).into_values().flat_map(|query| query.subjects) {
            self.due.entry(htlc).or_insert(subject);
        }
    }
}
