//! Compares the status of each payment and invoice with the HTLCs that were paid. These rules hold after a data loss too.

use std::collections::{BTreeMap, BTreeSet};

use sablewire_api::{ChannelState, InvoiceStatus, PaymentStatus, PaymentView};
use sablewire_proto::{PaymentHash, Timestamp};
use sablewire_scenario::NodeIndex;

use super::{CheckResult, Checker, Direction, HtlcRecord, outcome::get_switch};
use crate::World;

/// Distinguishes a payment from a request that is repeated after a data loss, which can have the same key and index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct PaymentId {
    sender: NodeIndex,
    payment_hash: PaymentHash,
    created_at: Timestamp,
}

impl PaymentId {
    pub fn new(sender: NodeIndex, view: &PaymentView) -> Self {
        Self { sender, payment_hash: view.payment_hash, created_at: view.created_at_ms }
    }
}

type Hop<'a> = (&'a Direction, &'a HtlcRecord);

impl Checker {
    /// Checks every result that a sender has ever reported, and its final payment history.
    pub(super) fn check_payment_statuses(&self, world: &World) -> CheckResult {
        let mut paid_attempts = BTreeMap::new();
        for hop @ (direction, record) in self.list_htlcs().filter(|(_, record)| record.is_paid) {
            let Some(payment_id) = self.payments_by_onion.get(&record.onion_id) else { continue };
            ensure!(
                paid_attempts.insert(*payment_id, hop).is_none() || self.may_contradict_itself(direction.payer),
                "one paid attempt",
                "{payment_id:?} was paid twice"
            );
        }
        for node in world.list_nodes().filter(|node| !self.may_contradict_itself(*node)) {
            let results = world.resolved_payments.iter().filter(|(_, sender, _)| *sender == node);
            for view in results.map(|(_, _, view)| view).chain(get_switch(world, node).list_payments(0)) {
                let paid_attempt = paid_attempts.get(&PaymentId::new(node, view));
                match view.status {
                    PaymentStatus::Pending => {}
                    PaymentStatus::Failed => {
                        ensure!(paid_attempt.is_none(), "failed payment is unpaid", "node {node} paid {view:?}");
                    }
                    PaymentStatus::Settled => {
                        ensure!(
                            paid_attempt.map_or_else(
                                || self.may_lack_paid_attempt(world, node, view),
                                |hop| self.is_delivered(world, *hop, false)
                            ),
                            "settled payment is paid",
                            "node {node} reports {view:?}, but no attempt paid the receiver"
                        );
                    }
                }
            }
        }
        Ok(())
    }

    fn may_lack_paid_attempt(&self, world: &World, node: NodeIndex, view: &PaymentView) -> bool {
        let payment_id = PaymentId::new(node, view);
        let mut attempts =
            self.list_htlcs().filter(|(_, record)| self.payments_by_onion.get(&record.onion_id) == Some(&payment_id));
        // A sender that has lost a payment can repeat it, and lose the attempt of the repetition too.
        let is_paid_by_lost_payment =
            self.has_lost_data(node) && self.list_receipts().any(|(_, hash)| hash == view.payment_hash);
        is_paid_by_lost_payment || attempts.any(|hop| self.is_delivered(world, hop, false))
    }

    /// Returns whether the funds of `hop` reached the receiver, or a hop after which nothing is promised.
    /// `may_be_late` means that an earlier hop can have been paid after this one failed. An owed HTLC is never exempt.
    fn is_delivered(&self, world: &World, (direction, record): Hop, may_be_late: bool) -> bool {
        if self.may_contradict_itself(direction.payee)
            || record.is_partly_paid
            || (record.is_paid && record.next_onion_id.is_none())
        {
            return true;
        }
        let (payment_hash, is_registered) = (record.htlc.lock.payment_hash, record.is_registered_in_time(world));
        let needs_settle = record.is_released || !is_registered;
        if !record.is_paid {
            // A payer can lose its decision to settle with its disk, or make it only after `max_stall_ticks`.
            return needs_settle
                && (may_be_late || self.has_lost_htlc(direction.payer, record) || self.has_long_outage);
        }
        let successor = self.find_htlcs(record.next_onion_id).max_by_key(|(_, successor)| successor.is_paid);
        // The payee learns of such a settle a dispute window later, when later hops may be removed or closed.
        let is_shown_only_by_payout = (needs_settle || self.has_lost_htlc(direction.payee, record))
            && record.removal_sequence.is_none_or(|sequence| sequence > direction.received_sequence);
        // A payer that finds the hash registered pays, even if the payee's failure is in transit or lost.
        let is_paid_by_foreign_registration = is_registered && self.may_have_foreign_registration(world, payment_hash);
        let may_be_late = may_be_late || is_shown_only_by_payout || is_paid_by_foreign_registration;
        successor.map_or(may_be_late, |successor| self.is_delivered(world, successor, may_be_late))
    }

    /// Returns whether a cheater, another payment, or a receiver that forgot its release can have registered the hash.
    fn may_have_foreign_registration(&self, world: &World, payment_hash: PaymentHash) -> bool {
        let mut last_hops = self
            .list_htlcs()
            .filter(|(_, record)| record.next_onion_id.is_none() && record.htlc.lock.payment_hash == payment_hash);
        self.may_be_leaked(world, &payment_hash)
            || last_hops.any(|(direction, record)| {
                record.is_paid || (record.is_released && self.has_lost_htlc(direction.payee, record))
            })
    }

    fn has_lost_htlc(&self, node: NodeIndex, record: &HtlcRecord) -> bool {
        self.nodes[node as usize].last_data_loss_ms >= Some(record.added_at_ms)
    }

    /// Returns the payee and the hash of each paid last hop.
    fn list_receipts(&self) -> impl Iterator<Item = (NodeIndex, PaymentHash)> {
        let last_hops = self.list_htlcs().filter(|(_, record)| record.next_onion_id.is_none() && record.is_paid);
        last_hops.map(|(direction, record)| (direction.payee, record.htlc.lock.payment_hash))
    }

    /// Returns whether `node` can be paid for `payment_hash` without a settle or a registration of its own.
    fn may_miss_receipt(&self, world: &World, node: NodeIndex, payment_hash: PaymentHash) -> bool {
        self.may_be_leaked(world, &payment_hash)
            || self.list_htlcs().any(|(direction, record)| {
                direction.payee == node && record.is_partly_paid && record.htlc.lock.payment_hash == payment_hash
            })
    }

    /// Another node's fork or leak can cause a payout that an intact `node` cannot tell from its own data loss.
    fn may_have_unexplained_payout(&self, world: &World, node: NodeIndex) -> bool {
        get_switch(world, node).list_channels().any(|view| view.state == ChannelState::Closed)
            && world.list_nodes().any(|other| self.has_lost_data(other) || !self.is_honest(other))
    }

    /// Checks every status that a receiver has ever reported, and its final invoice history.
    pub(super) fn check_invoice_statuses(&self, world: &World) -> CheckResult {
        let received: BTreeSet<_> = self.list_receipts().collect();
        for node in world.list_nodes().filter(|node| self.has_honest_channels(*node)) {
            let updates = &self.nodes[node as usize].resolved_invoices;
            for view in get_switch(world, node).list_invoices(0).chain(updates) {
                let payment_hash = view.invoice.payment_hash;
                let is_paid = received.contains(&(node, payment_hash));
                let is_correct = match view.status {
                    InvoiceStatus::Settled => is_paid,
                    InvoiceStatus::Open | InvoiceStatus::Cancelled => {
                        !is_paid || self.may_miss_receipt(world, node, payment_hash)
                    }
                    InvoiceStatus::OutcomeUnknown => {
                        self.has_lost_data(node)
                            || self.may_miss_receipt(world, node, payment_hash)
                            || (!is_paid && self.may_have_unexplained_payout(world, node))
                    }
                    InvoiceStatus::Accepted => false,
                };
                ensure!(is_correct, "receiver's report", "node {node} reports {view:?}, but is_paid is {is_paid}");
            }
        }
        Ok(())
    }
}
