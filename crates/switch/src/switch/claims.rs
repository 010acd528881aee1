//! Registers overdue forwards only when their fees pay for it. See journal/payment-flow.md.
//!
//! A forwarder pays its payee only if it is paid, or if the lock is registered, which makes its incoming HTLC owed too.
//! Its own registration therefore gains it no more than the success fee.

use sablewire_proto::{Msat, ledger::MAX_CLAIM_COUNT, lock::Opening};

use super::Switch;
use crate::{
    circuit::{HtlcKey, HtlcRef, IncomingState, RegistryProgress},
    waits::Task,
};

impl Switch {
    /// Claims the overdue forwards if they can share a transaction that is due anyway, or together cover their own.
    pub(super) fn claim_overdue_forwards(&mut self) {
        let Some(keys) = self.registry.take_overdue_forwards() else { return };
        let claims: Vec<_> = keys.into_iter().filter_map(|key| Some((key, self.evaluate_claim(key)?))).collect();
        let count_transactions = |claim_count: usize| claim_count.div_ceil(MAX_CLAIM_COUNT) as u64;
        let due_count = self.registry.count_claims();
        let transaction_count = count_transactions(due_count + claims.len()) - count_transactions(due_count);
        let margin = claims.iter().fold(Msat::ZERO, |sum, (_, (_, margin))| sum.saturating_add(*margin));
        if margin.0 >= transaction_count * self.ledger.transaction_fee().0 {
            claims.into_iter().for_each(|(key, (opening, _))| self.claim_htlc(HtlcRef::Incoming(key), opening));
        } else {
            self.registry.retain_overdue_forwards(claims.into_iter().map(|(key, _)| key));
        }
    }

    /// Returns the unsent claims of incoming HTLCs to `delay_claim`, which defers them on a stale channel.
    pub(super) fn withdraw_queued_claims(&mut self) {
        for (htlc, claim) in self.registry.take_claims() {
            if matches!(htlc, HtlcRef::Outgoing(_)) {
                self.registry.queue_claim(htlc, claim);
            } else if let Some((_, progress @ RegistryProgress::Claimed)) = self.state.circuits.get_progress_mut(htlc) {
                *progress = RegistryProgress::ClaimDue(self.context.now());
                self.context.waits.wake(Task::Htlc(htlc));
            }
        }
    }

    /// Returns the opening of a forward that can still be claimed, and its success fee net of the fee for one claim.
    fn evaluate_claim(&self, key: HtlcKey) -> Option<(Opening, Msat)> {
        let incoming =
            self.state.circuits.get_incoming(key).filter(|_| !self.state.recovery.is_channel_stale(key.scid))?;
        let (&IncomingState::Fulfilled(opening), RegistryProgress::ClaimDue(_)) = (&incoming.state, &incoming.registry)
        else {
            return None;
        };
        let (_, outgoing) = self.state.circuits.find_successor(key, incoming)?;
        let margin = incoming.htlc.amount.checked_sub(outgoing.htlc.amount + self.ledger.registration_fee())?;
        (self.context.tick() < incoming.htlc.lock.expiry).then_some((opening, margin))
    }
}
