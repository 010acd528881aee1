//! Turns a link's staged changes into proofs and releases, and applies those of the peer.

use std::{cell::Cell, mem::take, sync::Arc};

use sablewire_proto::{
    HtlcId, LockHash, MAX_PROOF_HTLC_COUNT, Msat,
    channel::{Ordering, Violation},
    proof::{Htlc, Release, Signed},
    wire::{Add, MAX_UPDATE_ADD_COUNT, MAX_UPDATE_STATEMENT_COUNT, PeerMessage, Removal, Update},
};

use super::{Link, LinkEvent, StagedRemoval, session::MAX_RELEASE_FAILURE_COUNT};
use crate::{
    forwarding::{CircuitMap, Offer},
    runtime::Context,
};

/// A link is quiet if it has signed at most one update with adds in this many settle delays.
const QUIET_DELAY_COUNT: u64 = 4;
/// A link frees a larger buffer of staged removals.
const MAX_RETAINED_REMOVAL_COUNT: usize = 8;

fn get_or_compute(cache: &Cell<Option<Msat>>, compute: impl Fn() -> Msat) -> Msat {
    let amount = cache.get().unwrap_or_else(&compute);
    debug_assert_eq!(amount, compute());
    cache.set(Some(amount));
    amount
}

impl Link {
    pub fn spendable_balance(&self) -> Msat {
        self.compute_balance_with(Msat::ZERO)
    }

    /// Returns the spendable balance once the staged removals have returned the amounts of unpaid HTLCs.
    pub fn compute_balance_after_removals(&self) -> Msat {
        let sum_amounts =
            || self.staged.removals.iter().map(|(id, removal)| self.find_unpaid_amount(*id, removal)).sum();
        self.compute_balance_with(get_or_compute(&self.sums.unpaid_amount, sum_amounts))
    }

    fn compute_balance_with(&self, returned_amount: Msat) -> Msat {
        let balance = get_or_compute(&self.sums.spendable_balance, || self.channel.spendable_balance());
        (balance + returned_amount)
            .saturating_sub(self.staged.added_amount.saturating_add(self.compute_unspendable_amount()))
    }

    fn find_unpaid_amount(&self, id: HtlcId, removal: &StagedRemoval) -> Msat {
        let htlc = if removal.kind.opening().is_none() { self.channel.outgoing.proof.find_htlc(id) } else { None };
        htlc.map_or(Msat::ZERO, |htlc| htlc.amount)
    }

    pub fn sum_staged_fees(&self) -> Msat {
        self.staged.adds.iter().map(|add| add.upfront_fee).sum()
    }

    pub fn is_proof_full(&self) -> bool {
        self.channel.outgoing.proof.htlcs.len() + self.staged.adds.len() >= MAX_PROOF_HTLC_COUNT
    }

    pub fn staged_removal_count(&self) -> usize {
        self.staged.removals.len()
    }

    /// Returns whether the staged changes must be signed before an add of `debit`. Removals return funds and entries of
    /// the proof only then.
    pub fn needs_proof_before_add(&self, debit: Msat) -> bool {
        self.staged.adds.len() >= MAX_UPDATE_ADD_COUNT
            || (!self.staged.removals.is_empty() && (debit > self.spendable_balance() || self.is_proof_full()))
    }

    pub(in crate::channel::link) fn is_quiet(&self, context: &Context) -> bool {
        context.now().ms_since(self.add_times[0]) > QUIET_DELAY_COUNT * context.config.settle_delay_ms
    }

    pub(in crate::channel::link) fn stage_add(&mut self, offer: Offer) -> Htlc {
        let id = HtlcId(self.channel.outgoing.proof.header.body.next_htlc_id.0 + self.staged.adds.len() as u64);
        let htlc = Htlc { id, amount: offer.amount, lock: offer.lock };
        self.staged.adds.push(Add { htlc, upfront_fee: offer.upfront_fee });
        self.staged.routing.push(offer.routing);
        self.staged.added_amount += offer.amount + offer.upfront_fee;
        htlc
    }

    pub(in crate::channel::link) fn stage_removal(&mut self, id: HtlcId, removal: StagedRemoval) {
        let unpaid_amount = self.sums.unpaid_amount.take().map(|sum| sum + self.find_unpaid_amount(id, &removal));
        let removals = &mut self.staged.removals;
        let result = match removals.back() {
            Some((last_id, _)) if id <= *last_id => removals.binary_search_by_key(&id, |(id, _)| *id),
            _ => Err(removals.len()),
        };
        match result {
            Ok(index) => removals[index].1 = removal,
            Err(index) => {
                removals.insert(index, (id, removal));
                self.sums.unpaid_amount.set(unpaid_amount);
            }
        }
    }

    pub(in crate::channel::link) fn stage_release(&mut self, id: HtlcId) {
        self.staged.failed_ids.push(id);
    }

    /// Signs and sends the next proof, and returns its removals. Returns `None` if nothing is staged.
    pub fn sign_next_update(&mut self, context: &mut Context, circuits: &CircuitMap) -> Option<Vec<Removal>> {
        let staged = &mut self.staged;
        let (mut removals, mut statements) = (Vec::with_capacity(staged.removals.len()), Vec::new());
        // A payer can settle before its add is forwarded. The removal of a staged add belongs in the following update.
        let first_staged_id = self.channel.outgoing.proof.header.body.next_htlc_id;
        while statements.len() < MAX_UPDATE_STATEMENT_COUNT
            && staged.removals.front().is_some_and(|(id, _)| *id < first_staged_id)
        {
            let (id, StagedRemoval { kind, statement }) = staged.removals.pop_front().expect("it has a front");
            removals.push(Removal { id, kind });
            statements
                .extend(statement.filter(|statement| !statements.iter().any(|other| Arc::ptr_eq(other, statement))));
        }
        if staged.removals.is_empty() && staged.removals.capacity() > MAX_RETAINED_REMOVAL_COUNT {
            staged.removals = Default::default();
        }
        if removals.is_empty() && staged.adds.is_empty() {
            return None;
        }
        if !staged.adds.is_empty() {
            self.add_times = [self.add_times[1], context.now()];
        }
        staged.added_amount = Msat::ZERO;
        let delta = self.channel.build_delta(removals.clone(), take(&mut staged.adds));
        let update = Update { delta, routing: take(&mut staged.routing), statements, tags: Vec::new() };
        if !update.routing.is_empty() {
            self.set_add_deadline(context, update.delta.header.body.sequence);
            self.backlog.record_update(update.delta.header.body.sequence, update.routing.len());
        }
        self.send_update(context, circuits, &update);
        self.log_event(LinkEvent::UpdateSent { update, acknowledged_sequence: self.channel.acknowledged_sequence() });
        self.settle_log.prune_settles(context.config.retained_settle_count, self.channel.acknowledged_sequence());
        self.await_acknowledgement(context);
        Some(removals)
    }

    pub fn sign_release(&mut self, context: &mut Context, circuits: &CircuitMap) {
        let failed_ids = take(&mut self.staged.failed_ids);
        if !failed_ids.is_empty() {
            let failures = self.send_excess_failures(context, circuits, &failed_ids, MAX_RELEASE_FAILURE_COUNT);
            self.log_event(LinkEvent::ReleaseSent(failed_ids));
            self.send_epoch_tags(context, None, Some(&self.channel.incoming.release.body));
            self.send_message(
                context,
                PeerMessage::Release { release: self.channel.incoming.release.clone(), failures },
            );
        }
    }

    /// Applies `update` if it is the next one.
    pub fn receive_update(
        &mut self,
        update: &Update,
        opened_locks: &[Option<LockHash>],
    ) -> Result<Ordering, Violation> {
        let ordering = self.channel.validate_hashed_update(update, opened_locks)?;
        if ordering == Ordering::Next {
            if self.has_agreed_to_close() {
                return Err(Violation::UpdateAfterAgreement(update.delta.header.body.sequence));
            }
            self.log_event(LinkEvent::UpdateReceived(update.delta.clone()));
            self.store_epoch_tags(true, false);
        }
        Ok(ordering)
    }

    /// Applies `release` if it is the next one, and returns the ids that it adds.
    pub fn receive_release(
        &mut self,
        context: &mut Context,
        release: Signed<Release>,
    ) -> Result<Vec<HtlcId>, Violation> {
        if self.channel.validate_outgoing_release(&release.body)? != Ordering::Next {
            return Ok(Vec::new());
        }
        let mut released_ids = release.body.htlc_ids.clone();
        released_ids.retain(|id| !self.channel.outgoing.release.body.contains(*id));
        self.acknowledge_sequence(context, release.body.sequence);
        self.log_event(LinkEvent::ReleaseReceived(release));
        self.store_epoch_tags(false, true);
        Ok(released_ids)
    }
}
