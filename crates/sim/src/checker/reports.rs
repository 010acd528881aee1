//! Compares the status of each payment and invoice with the HTLCs that were paid. These rules hold after a data loss too.

use std::collections::BTreeMap;

use sablewire_api::{InvoiceStatus, PaymentStatus, PaymentView};
use sablewire_proto::{LockHash, PaymentHash, Timestamp};
use sablewire_scenario::NodeIndex;

use super::{CheckResult, Checker, exceptions::Hop, outcome::get_switch};
use crate::World;

/// Distinguishes a payment from a request that is repeated after a data loss, which can have the same key and index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct PaymentId {
    pub sender: NodeIndex,
    payment_hash: PaymentHash,
    index: u64,
    created_at: Timestamp,
}

struct Report {
    view: PaymentView,
    time_ms: u64,
    /// The view is from after the drain, when every peer has had the chance to reveal a rollback.
    is_final: bool,
}

impl PaymentId {
    pub fn new(sender: NodeIndex, view: &PaymentView) -> Self {
        Self { sender, payment_hash: view.payment_hash, index: view.index, created_at: view.created_at_ms }
    }
}

impl Checker {
    /// Checks every result that a sender has ever reported, and its final payment history.
    pub(super) fn check_payment_statuses(&self, world: &World) -> CheckResult {
        let mut attempts = BTreeMap::<_, Vec<(PaymentId, Hop)>>::new();
        for hop @ (_, record) in self.list_htlcs() {
            if let Some(&id) = self.payments_by_onion.get(&record.onion_id) {
                attempts.entry((id.sender, id.payment_hash)).or_default().push((id, hop));
            }
        }
        for node in world.list_nodes().filter(|node| !self.may_contradict_itself(*node)) {
            let results = world.resolved_payments.iter().filter(|(_, sender, _)| *sender == node);
            let final_reports = get_switch(world, node).list_payments(0).map(|view| {
                let time_ms =
                    results.clone().find(|(_, _, result)| *result == view).map_or(0, |(time_ms, ..)| *time_ms);
                Report { view, time_ms, is_final: true }
            });
            let reports = results.clone().map(|(time_ms, _, view)| Report {
                view: view.clone(),
                time_ms: *time_ms,
                is_final: false,
            });
            for report in reports.chain(final_reports) {
                let attempts = attempts.get(&(node, report.view.payment_hash)).map_or(&[][..], Vec::as_slice);
                self.check_payment_status(world, node, report, attempts)?;
            }
        }
        Ok(())
    }

    /// `attempts` are those of every payment that `node` has made of the invoice, including the ones that it has lost.
    fn check_payment_status(
        &self,
        world: &World,
        node: NodeIndex,
        Report { view, time_ms, is_final }: Report,
        attempts: &[(PaymentId, Hop)],
    ) -> CheckResult {
        let payment_id = PaymentId::new(node, &view);
        let mut own_attempts = attempts.iter().filter(|(id, _)| *id == payment_id).map(|(_, hop)| *hop);
        let paid_count = own_attempts.clone().filter(|(_, record)| record.is_paid).count();
        let is_unknowing = !is_final && self.has_repeated_unknowingly(node, view.payment_hash);
        ensure!(paid_count <= 1, "one paid attempt", "node {node} paid {view:?} twice");
        match view.status {
            PaymentStatus::Pending => {
                ensure!(self.has_lost_data(node), "known outcome", "node {node} reports {view:?}");
            }
            PaymentStatus::Failed => {
                let mut earlier_records =
                    attempts.iter().map(|(_, (_, record))| record).filter(|record| record.added_at_ms < time_ms);
                let is_paid = paid_count > 0
                    || earlier_records.any(|record| {
                        record.is_paid && !self.is_invoice_postdated(node, view.payment_hash, record.added_at_ms)
                    });
                ensure!(!is_paid || is_unknowing, "failed payment is unpaid", "node {node} paid {view:?}");
            }
            // `check_circuits` follows a paid hop to the receiver. The checker does not value a cheater's channel.
            PaymentStatus::Settled => {
                let is_excused =
                    |hop: Hop| !self.are_ends_honest(hop.0.scid) || self.may_have_lost_decision(world, hop);
                ensure!(
                    paid_count > 0 || own_attempts.any(is_excused),
                    "settled payment is paid",
                    "node {node} reports {view:?}, but paid no attempt"
                );
            }
        }
        Ok(())
    }

    /// Checks every status that a receiver has ever reported, and its final invoice history.
    pub(super) fn check_invoice_statuses(&self, world: &World) -> CheckResult {
        let mut last_hops = BTreeMap::<_, Vec<Hop>>::new();
        for (direction, record) in self.list_htlcs().filter(|(_, record)| record.next_onion_id.is_none()) {
            last_hops.entry((direction.payee, record.payment_hash)).or_default().push((direction, record));
        }
        for node in world.list_nodes().filter(|node| self.has_honest_channels(*node)) {
            let results = self.nodes[node as usize].invoice_updates.iter().filter(|view| view.resolved_at_ms.is_some());
            let final_views = get_switch(world, node).list_invoices(0).map(|view| (view, true));
            for (view, is_final) in final_views.chain(results.map(|view| (view.clone(), false))) {
                let payment_hash = view.invoice.payment_hash;
                let records = last_hops.get(&(node, Some(payment_hash))).map_or(&[][..], Vec::as_slice);
                let paid_count = records.iter().filter(|(_, record)| record.is_paid).count();
                let is_shared = || self.may_have_foreign_registration(world, LockHash::new(payment_hash, None));
                let is_unknowing = self.has_repeated_unknowingly(node, payment_hash);
                let is_correct = match view.status {
                    InvoiceStatus::Settled => paid_count == 1 || (paid_count > 1 && (is_unknowing || is_shared())),
                    InvoiceStatus::Open | InvoiceStatus::Cancelled => {
                        paid_count == 0 || (is_unknowing && !is_final) || is_shared()
                    }
                    InvoiceStatus::OutcomeUnknown => self.has_lost_data(node),
                    // Nothing can rule out a late settle.
                    InvoiceStatus::Accepted => records.iter().any(|(direction, record)| {
                        (record.is_fulfilled || self.claimed_locks.contains(&record.htlc.lock.hash))
                            && (record.is_detached || record.removal_sequence > Some(direction.received_sequence))
                            && !record.is_paid
                    }),
                };
                ensure!(
                    is_correct,
                    "receiver's report",
                    "node {node} reports {view:?}, and was paid {paid_count} times"
                );
            }
        }
        Ok(())
    }
}
