//! The check that the parts of an attempt deliver its whole amount, or nothing.

use std::collections::{BTreeMap, BTreeSet};

use sablewire_api::PaymentStatus;
use sablewire_proto::{LockHash, Msat};

use super::{CheckResult, Checker, HtlcRecord, PaymentId, exceptions::Hop};
use crate::{Coverage, Situation, World};

/// Returns the number of payments among `records`, in which the parts of one attempt count once.
pub(super) fn count_attempts<'a>(records: impl Iterator<Item = &'a HtlcRecord>) -> usize {
    let mut part_locks = BTreeSet::new();
    records.map(|record| record.htlc.lock.hash).filter(|hash| !hash.is_part() || part_locks.insert(*hash)).count()
}

impl Checker {
    /// Returns how often the paid ones among `last_hops` have delivered the full amount: `invoice_amount`, or the sender's if
    /// the invoice has none.
    pub(super) fn count_full_payments(&self, last_hops: &[Hop], invoice_amount: Msat) -> usize {
        let paid_records = || last_hops.iter().map(|(_, record)| *record).filter(|record| record.is_paid);
        let is_full = |hash: LockHash| {
            let parts = paid_records().filter(|record| record.htlc.lock.hash == hash);
            let hops = self.list_htlcs().filter(|(_, record)| record.htlc.lock.hash == hash);
            let totals = hops.filter_map(|(_, record)| Some(self.payments_by_onion.get(&record.onion_id)?.amount));
            parts.map(|record| record.htlc.amount).sum::<Msat>() >= totals.fold(invoice_amount, Msat::max)
        };
        count_attempts(
            paid_records().filter(|record| !record.htlc.lock.hash.is_part() || is_full(record.htlc.lock.hash)),
        )
    }

    pub(super) fn check_parts(&self, world: &World) -> CheckResult {
        for (hash, first_hops) in self.group_parts() {
            let (direction, first) = first_hops[0];
            let amount = self.payments_by_onion[&first.onion_id].amount;
            let hops = self.list_htlcs().filter(|(_, record)| record.htlc.lock.hash == hash);
            let last_hops = hops.filter(|(_, record)| record.next_onion_id.is_none() && record.payment_hash.is_some());
            let delivered: Msat = last_hops.filter(|hop| hop.1.is_paid).map(|hop| hop.1.htlc.amount).sum();
            ensure!(
                delivered == Msat::ZERO
                    || delivered == amount
                    || (delivered < amount && self.may_have_lost_part(world, &first_hops))
                    || !self.is_honest(direction.payer)
                    || self.has_unrecorded_part(hash)
                    || self.has_misled_part(world, &first_hops),
                "every part or none",
                "the parts of node {} with {hash:?} have delivered {delivered} of {amount} msat",
                direction.payer
            );
        }
        Ok(())
    }

    /// Returns whether a cheater has released a part of the attempt with `hash`, or has misled a node into that.
    pub(super) fn may_lack_paid_part(&self, world: &World, hash: LockHash) -> bool {
        self.group_parts().get(&hash).is_some_and(|first_hops| self.has_misled_part(world, first_hops))
    }

    pub(super) fn count_parts(&self, world: &World, coverage: &mut Coverage) {
        for first_hops in self.group_parts().into_values() {
            let is_paid = first_hops.iter().any(|hop| hop.1.is_paid);
            for (situation, is_reached) in [
                (Situation::PaymentInParts, is_paid),
                (Situation::RegisteredParts, is_paid && first_hops[0].1.is_registered_in_time(world)),
                (Situation::ReplacedPart, is_paid && first_hops.iter().any(|hop| !hop.1.is_paid)),
                (Situation::FailedParts, !is_paid),
            ] {
                coverage.add(situation, is_reached.into());
            }
        }
    }

    /// Returns the first hops of each attempt in parts.
    fn group_parts(&self) -> BTreeMap<LockHash, Vec<Hop<'_>>> {
        let mut attempts = BTreeMap::<_, Vec<_>>::new();
        for hop @ (_, record) in self.list_htlcs().filter(|(_, record)| record.htlc.lock.hash.is_part()) {
            if self.payments_by_onion.contains_key(&record.onion_id) {
                attempts.entry(record.htlc.lock.hash).or_default().push(hop);
            }
        }
        attempts
    }

    /// Returns whether the sender has lost its disk between two settles, which is a limit in docs/protocol.md. It must not have
    /// reported the payment as settled.
    fn may_have_lost_part(&self, world: &World, first_hops: &[Hop]) -> bool {
        let (direction, first) = first_hops[0];
        let id = self.payments_by_onion[&first.onion_id];
        let is_reported = world
            .resolved_payments
            .iter()
            .any(|(_, sender, view)| view.status == PaymentStatus::Settled && PaymentId::new(*sender, view) == id);
        let mut settle_times_ms = first_hops.iter().filter(|hop| hop.1.is_paid).map(|hop| hop.1.removed_at_ms);
        !is_reported
            && !first.is_registered_in_time(world)
            && settle_times_ms
                .any(|time_ms| self.has_lost_writes(direction.payer, time_ms.unwrap_or(first.added_at_ms)..=u64::MAX))
    }

    /// Returns whether a part with `hash` has crossed a channel whose history the checker no longer follows.
    fn has_unrecorded_part(&self, hash: LockHash) -> bool {
        self.sent_parts.iter().any(|&(scid, htlc)| {
            htlc.lock.hash == hash
                && !self.is_reliable(scid)
                && self.list_htlcs().all(|(direction, record)| (direction.scid, record.htlc) != (scid, htlc))
        })
    }

    /// Returns whether a part has an unreliable hop, a release from a memory snapshot, or a forwarder that may keep its amount.
    fn has_misled_part(&self, world: &World, first_hops: &[Hop]) -> bool {
        first_hops.iter().flat_map(|hop| self.list_route(*hop)).any(|hop @ (_, record)| {
            !self.is_hop_reliable(hop)
                || (record.next_scid.is_some_and(|scid| !self.is_reliable(scid))
                    && self.find_htlcs(record.next_onion_id).next().is_none())
                || record.is_released_from_snapshot
                || (record.is_paid && record.next_onion_id.is_some() && self.may_keep_payment(world, hop))
        })
    }
}
