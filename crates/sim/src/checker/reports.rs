//! Compares the status of each payment and invoice with the HTLCs that were paid. These rules hold after a data loss too.

use std::{collections::BTreeMap, hash::BuildHasher};

use sablewire_api::{InvoiceStatus, PaymentStatus, PaymentView};
use sablewire_proto::{Msat, PaymentHash, Timestamp, lock::LockKind};
use sablewire_scenario::NodeIndex;
use sablewire_switch::Switch;

use super::{CheckResult, Checker, exceptions::Hop, outcome::get_switch, parts::count_attempts};
use crate::World;

/// Distinguishes a payment from a request that is repeated after a data loss, which can have the same key and index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct PaymentId {
    pub sender: NodeIndex,
    payment_hash: PaymentHash,
    pub amount: Msat,
    index: u64,
    created_at: Timestamp,
    /// Two processes of one node can create different payments with the same `index` and `created_at`.
    idempotency_key_hash: u64,
}

struct Report {
    view: PaymentView,
    /// `None` if only the final history has the view.
    time_ms: Option<u64>,
    /// The view is from after the drain, when every peer has had the chance to reveal a rollback.
    is_final: bool,
}

impl PaymentId {
    pub fn new(sender: NodeIndex, view: &PaymentView) -> Self {
        Self {
            sender,
            payment_hash: view.payment_hash,
            amount: view.amount_msat,
            index: view.index,
            created_at: view.created_at_ms,
            idempotency_key_hash: foldhash::quality::FixedState::default().hash_one(&view.idempotency_key),
        }
    }
}

impl Checker {
    /// Records the results in the newly started `switch` that the previous process of `node` stored and did not report.
    pub(super) fn record_unreported_results(&mut self, world: &World, node: NodeIndex, switch: &Switch) {
        for view in switch.list_payments(0).filter(|view| view.status != PaymentStatus::Pending) {
            if !world.resolved_payments.iter().any(|(_, sender, result)| *sender == node && *result == view) {
                self.record_action(node, view.payment_hash);
            }
        }
        for view in switch.list_invoices(0) {
            let is_reported = self.nodes[node as usize].invoice_updates.iter().any(|update| {
                (update.invoice.payment_hash, update.status, update.resolved_at_ms)
                    == (view.invoice.payment_hash, view.status, view.resolved_at_ms)
            });
            if !is_reported && matches!(view.status, InvoiceStatus::Settled | InvoiceStatus::Cancelled) {
                self.record_action(node, view.invoice.payment_hash);
            }
        }
    }

    /// Checks every result that a sender has ever reported, and its final payment history.
    pub(super) fn check_payment_statuses(&self, world: &World) -> CheckResult {
        let mut attempts = BTreeMap::<_, Vec<(PaymentId, Hop)>>::new();
        for hop @ (_, record) in self.list_htlcs() {
            if let Some(&id) = self.payments_by_onion.get(&record.onion_id) {
                attempts.entry((id.sender, id.payment_hash)).or_default().push((id, hop));
            }
        }
        for node in world.list_nodes().filter(|node| self.is_honest(*node)) {
            let results = world.resolved_payments.iter().filter(|(_, sender, _)| *sender == node);
            let final_reports = get_switch(world, node).list_payments(0).map(|view| {
                let time_ms = results.clone().find(|(_, _, result)| *result == view).map(|(time_ms, ..)| *time_ms);
                Report { view, time_ms, is_final: true }
            });
            let reports = results.clone().map(|(time_ms, _, view)| Report {
                view: view.clone(),
                time_ms: Some(*time_ms),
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
        // The channel of a lost settle can have returned to an earlier state.
        let is_paid = |hop: &Hop| hop.1.is_paid && (self.is_hop_reliable(*hop) || !self.has_lost_removal(*hop));
        // A failure is lost together with the release, so it must not be in the final history.
        let is_final_failure = is_final && view.status == PaymentStatus::Failed;
        let is_paid = |hop: &Hop| is_paid(hop) && (is_final_failure || !self.may_have_lost_release(world, *hop));
        let paid_count = count_attempts(own_attempts.clone().filter(is_paid).map(|hop| hop.1));
        let is_unknowing = self.has_repeated_unknowingly(node, view.payment_hash)
            && (!is_final || self.may_keep_wrong_result(node, view.payment_hash));
        ensure!(paid_count <= 1, "one paid attempt", "node {node} paid {view:?} twice");
        match view.status {
            PaymentStatus::Pending => {
                ensure!(self.has_lost_data(node), "known outcome", "node {node} reports {view:?}");
            }
            PaymentStatus::Failed => {
                let mut earlier_hops =
                    attempts.iter().map(|(_, hop)| hop).filter(|hop| Some(hop.1.added_at_ms) < time_ms);
                let is_paid = paid_count > 0
                    || earlier_hops.any(|hop| {
                        is_paid(hop) && !self.is_invoice_postdated(node, view.payment_hash, hop.1.added_at_ms)
                    });
                ensure!(!is_paid || is_unknowing, "failed payment is unpaid", "node {node} paid {view:?}");
            }
            // `check_circuits` follows a paid hop to the receiver. The checker does not value a cheater's channel.
            PaymentStatus::Settled => {
                let time_ms = time_ms.unwrap_or(world.now_ms());
                let is_excused =
                    |hop| !self.is_hop_reliable(hop) || self.is_registration_voided_by_cheater(world, hop, time_ms);
                // A hidden rollback has dropped the release that voids the registration.
                let is_release_hidden = (is_unknowing
                    || (self.nodes[node as usize].is_loss_hidden
                        && self.has_repeated_unknowingly(node, view.payment_hash)))
                    && own_attempts.clone().any(|hop| hop.1.is_released && hop.1.is_registered_in_time(world));
                let is_unrecorded = self.may_contradict_itself(node)
                    && (count_attempts(
                        own_attempts
                            .clone()
                            .map(|hop| hop.1)
                            .filter(|record| record.htlc.lock.hash.kind() == LockKind::Attempt),
                    ) < view.attempt_count as usize
                        // A refused part can be the only recorded one of its attempt.
                        || (view.routes.len() > 1 && view.routes.iter().all(|route| !self.is_reliable(route.scids[0])))
                        || own_attempts
                            .clone()
                            .max_by_key(|hop| hop.1.added_at_ms)
                            .is_some_and(|hop| hop.1.is_reservation));
                ensure!(
                    paid_count > 0 || is_unrecorded || is_release_hidden || own_attempts.any(is_excused),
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
        for node in world.list_nodes().filter(|node| self.is_honest(*node)) {
            let results = self.nodes[node as usize].invoice_updates.iter().filter(|view| view.resolved_at_ms.is_some());
            let final_views = get_switch(world, node).list_invoices(0).map(|view| (view, true));
            for (view, is_final) in final_views.chain(results.map(|view| (view.clone(), false))) {
                let payment_hash = view.invoice.payment_hash;
                let hops = last_hops.get(&(node, Some(payment_hash))).into_iter().flatten();
                let (records, unreliable_hops): (Vec<Hop>, Vec<Hop>) =
                    hops.partition(|hop| self.is_hop_reliable(**hop));
                // The checker can lack the HTLCs of an unreliable channel, or their results.
                let may_be_unrecorded = !unreliable_hops.is_empty()
                    || self.sent_last_hops.get(&(node, payment_hash)).into_iter().flatten().any(|&(scid, htlc)| {
                        !self.is_reliable(scid) && records.iter().all(|hop| (hop.0.scid, hop.1.htlc) != (scid, htlc))
                    });
                ensure!(
                    view.status != InvoiceStatus::Settled || view.received_msat >= Some(view.invoice.amount_msat),
                    "receiver's report",
                    "node {node} reports {view:?} for less than its amount"
                );
                let paid_count = self.count_full_payments(&records, view.invoice.amount_msat);
                // `check_parts` allows this only beside a cheater or after a data loss.
                let is_paid_in_part = paid_count == 0 && records.iter().any(|(_, record)| record.is_paid);
                let is_shared =
                    || records.iter().any(|hop| hop.1.is_paid && self.may_have_foreign_registration(world, *hop));
                let is_unknowing = self.has_repeated_unknowingly(node, payment_hash);
                // Nothing proves the rollback if the payer cannot list the settle, or if anybody can have opened the lock.
                let is_unproven = self.nodes[node as usize].is_loss_hidden
                    && records.iter().any(|(direction, record)| {
                        record.is_paid
                            && (self.may_be_unlisted(world, (direction, record))
                                || record.htlc.lock.hash.kind() == LockKind::Plain)
                    });
                let count_abandoned_adds = || {
                    let paid_hops = records.iter().filter(|hop| hop.1.is_paid);
                    paid_hops.filter(|hop| self.is_abandoned_add_owed_by_retry(world, hop.1)).count()
                };
                let is_registered_from_snapshot = self.may_keep_wrong_result(node, payment_hash)
                    && records.iter().any(|hop| self.is_registered_unknowingly(world, *hop));
                let is_correct = match view.status {
                    InvoiceStatus::Settled => match paid_count {
                        0 => (is_unknowing && !is_final) || is_registered_from_snapshot || may_be_unrecorded,
                        1 => true,
                        _ => is_unknowing || is_shared() || paid_count <= 1 + count_abandoned_adds(),
                    },
                    InvoiceStatus::Open | InvoiceStatus::Cancelled => {
                        (paid_count == 0 && !is_paid_in_part)
                            || (is_unknowing
                                && (!is_final || is_unproven || self.may_keep_wrong_result(node, payment_hash)))
                            || is_shared()
                    }
                    InvoiceStatus::OutcomeUnknown => self.has_lost_data(node) || may_be_unrecorded || is_paid_in_part,
                    InvoiceStatus::Accepted => {
                        may_be_unrecorded
                            || records.iter().any(|hop @ (_, record)| {
                                (record.is_fulfilled || self.claimed_locks.contains(&record.htlc.lock.hash))
                                    && !record.is_paid
                                    && self.may_lack_notice(world, *hop)
                            })
                    }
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
