//! Every exception to promises 7 and 8. Apart from a shared plain lock, each needs a lost disk or a cheater.
//! journal/remaining-exceptions.md argues why none can be avoided.

use std::collections::BTreeSet;

use sablewire_proto::{
    LockHash, PaymentHash,
    ledger::{ChannelStatus, CloseReason},
    lock::LockKind,
};
use sablewire_scenario::NodeIndex;

use super::{Checker, Direction, HtlcRecord};
use crate::World;

pub(super) type Hop<'a> = (&'a Direction, &'a HtlcRecord);

impl Checker {
    /// Returns whether the payee of the paid `hop` may have failed to pay the next one.
    pub(super) fn may_keep_payment(&self, world: &World, (direction, record): Hop) -> bool {
        let successor = self.find_htlcs(record.next_onion_id).next();
        if successor.is_some_and(|(outgoing, _)| !self.are_ends_honest(outgoing.scid)) {
            return true;
        }
        // An owed HTLC is never exempt.
        successor.is_none_or(|(_, successor)| needs_settle(world, successor))
            && (self.may_have_foreign_registration(world, record.htlc.lock.hash)
                || self.is_route_misled(world, record)
                || self.is_registered_unknowingly(world, record)
                || successor.is_some_and(|outgoing| self.may_have_lost_settle(world, (direction, record), outgoing)))
    }

    /// Returns whether a sender can have lost its decision to settle the first `hop` before that left the node.
    pub(super) fn may_have_lost_decision(&self, world: &World, (direction, record): Hop) -> bool {
        self.has_lost_htlc(direction.payer, record) && needs_settle(world, record)
    }

    /// Returns whether a second payer or a cheater can have registered the plain lock `hash`.
    pub(super) fn may_have_foreign_registration(&self, world: &World, hash: LockHash) -> bool {
        let list_records =
            || self.list_htlcs().map(|(_, record)| record).filter(|record| record.htlc.lock.hash == hash);
        // A sender that has lost its disk can be its own second payer.
        let count_payers = || {
            let payments = list_records().filter_map(|record| self.payments_by_onion.get(&record.onion_id));
            payments.map(|id| (id.sender, self.has_lost_data(id.sender).then_some(id))).collect::<BTreeSet<_>>().len()
        };
        hash.kind() == LockKind::Plain
            && list_records().any(|record| record.is_registered_in_time(world))
            && (self.nodes.iter().any(|node| node.is_cheater) || count_payers() > 1)
    }

    /// Returns whether `node` handled the invoice of `payment_hash` both before a rollback and before anything showed it.
    pub(super) fn has_repeated_unknowingly(&self, node: NodeIndex, payment_hash: PaymentHash) -> bool {
        let record = &self.nodes[node as usize];
        record.repeated_hashes.contains(&payment_hash)
            || (record.is_loss_hidden && record.rolled_back_hashes.contains(&payment_hash))
    }

    /// Returns whether a clock error makes an invoice, which `sender` paid at `paid_ms`, look newer than a later data loss.
    pub(super) fn is_invoice_postdated(&self, sender: NodeIndex, payment_hash: PaymentHash, paid_ms: u64) -> bool {
        let mut invoices = self.nodes.iter().flat_map(|node| &node.invoice_updates).map(|view| &view.invoice);
        let created_at =
            invoices.find(|invoice| invoice.payment_hash == payment_hash).map(|invoice| invoice.created_at_ms);
        self.nodes[sender as usize].recovery_times.range(paid_ms..).any(|(_, time)| created_at >= Some(*time))
    }

    /// Returns whether the payee of `hop` has lost its circuit, and nobody can show it that settle, or the `successor`.
    fn may_have_lost_settle(&self, world: &World, (direction, record): Hop, (_, successor): Hop) -> bool {
        let status = world.get_ledger_state().get_channel(direction.scid).map(|channel| channel.status);
        let is_unlisted = self.has_lost_htlc(direction.payer, record)
            || matches!(status, Some(ChannelStatus::Closed { reason: CloseReason::Cooperative, .. }));
        self.has_lost_htlc(direction.payee, record)
            && (is_unlisted || successor.is_detachment_lost || record.htlc.lock.hash.kind() == LockKind::Plain)
    }

    /// Returns whether the receiver behind `record` has released its HTLC, and registered it during a hidden rollback.
    fn is_registered_unknowingly(&self, world: &World, record: &HtlcRecord) -> bool {
        let mut hops = self.list_htlcs().filter(|(_, last)| {
            last.htlc.lock.hash == record.htlc.lock.hash && last.next_onion_id.is_none() && last.is_released
        });
        record.is_registered_in_time(world)
            && hops.any(|(direction, last)| {
                last.payment_hash.is_some_and(|hash| self.has_repeated_unknowingly(direction.payee, hash))
            })
    }

    /// Returns whether the route of `record` touches a cheater, or a node that relies on one after a data loss. One that is
    /// further downstream can only act through a registration, which may be timely for an earlier hop alone.
    fn is_route_misled(&self, world: &World, record: &HtlcRecord) -> bool {
        let lock = record.htlc.lock;
        let is_released = self.find_htlcs(record.next_onion_id).all(|(_, successor)| successor.is_released);
        let is_registered = record.is_registered_in_time(world)
            || (is_released
                && self
                    .list_htlcs()
                    .any(|(_, other)| other.htlc.lock.hash == lock.hash && other.is_registered_in_time(world)));
        let mut hops = self.list_htlcs().filter(|(_, other)| {
            other.htlc.lock.hash == lock.hash && (is_registered || other.htlc.lock.expiry >= lock.expiry)
        });
        hops.any(|(direction, _)| {
            self.may_contradict_itself(direction.payer) || self.may_contradict_itself(direction.payee)
        })
    }

    pub(super) fn has_lost_htlc(&self, node: NodeIndex, record: &HtlcRecord) -> bool {
        self.nodes[node as usize].last_data_loss_ms >= Some(record.added_at_ms)
    }
}

fn needs_settle(world: &World, record: &HtlcRecord) -> bool {
    record.is_released || record.is_void || !record.is_registered_in_time(world)
}
