//! Counts the situations that only the final state of a run shows.

use std::collections::BTreeMap;

use sablewire_api::{ForwardError, InvoiceStatus, InvoiceView, PaymentStatus};
use sablewire_proto::{ledger::ChannelStatus, lock::LockKind};

use crate::{Coverage, Situation, World};

/// The default expiry delta.
const CLOSE_EXPIRY_TICKS: u64 = 40;

impl World {
    pub fn compute_coverage(&self) -> Coverage {
        let (checker, ledger) =
            (self.checker.as_ref().expect("WorldConfig::is_checked is set"), self.get_ledger_state());
        let count_payments =
            |status| self.resolved_payments.iter().filter(|(_, _, view)| view.status == status).count();
        let switches = self.list_nodes().filter_map(|node| self.find_switch(node));
        let reasons = self.resolved_payments.iter().filter_map(|(_, _, view)| view.failure_reason.as_deref());
        let late_settles = self.plan.node_ids.iter().flat_map(|node_id| ledger.late_settles(*node_id));
        let plain_forwards: Vec<_> = checker
            .list_htlcs()
            .filter(|(_, record)| record.htlc.lock.hash.kind() == LockKind::Plain && record.next_onion_id.is_some())
            .map(|(direction, record)| (direction.payee, record.htlc.lock))
            .collect();
        let shared_locks = plain_forwards.iter().enumerate().filter(|&(index, (node, lock))| {
            plain_forwards[..index].iter().any(|(other_node, other)| {
                (other_node, other.hash) == (node, lock.hash)
                    && other.expiry.0.abs_diff(lock.expiry.0) < CLOSE_EXPIRY_TICKS
            })
        });
        let is_missed =
            |status| matches!(status, ChannelStatus::Closed { has_submitted: [first, second], .. } if first != second);
        let mut coverage = self.coverage;
        checker.count_parts(self, &mut coverage);
        coverage.add(Situation::Message, self.message_count);
        coverage.add(Situation::Fault, self.fault_count);
        coverage.add(Situation::ExpiredHtlc, switches.map(|switch| switch.totals().expired_htlc_count).sum());
        let swaps = checker.list_swaps().filter_map(|(_, incoming, outgoing)| outgoing.filter(|_| incoming.1.is_paid));
        let paid_legs: Vec<_> = swaps.map(|(_, record)| record).collect();
        let missed_attempts = checker.list_htlcs().filter(|(_, record)| {
            record.htlc.lock.hash.claim_deadline().is_some()
                && checker.payments_by_onion.contains_key(&record.onion_id)
                && !(record.is_paid || record.is_released)
        });
        let count_accepted_retries = |updates: &[InvoiceView]| {
            let mut previous_views = BTreeMap::new();
            let is_retry = |view: &&InvoiceView| {
                let current = (view.status, view.htlc_expiry_tick);
                let previous = previous_views.insert(view.invoice.payment_hash, current);
                view.status == InvoiceStatus::Accepted
                    && previous.is_some_and(|previous| previous.0 == current.0 && previous.1 < current.1)
            };
            updates.iter().filter(is_retry).count()
        };
        let parallel_forwards = checker.list_htlcs().filter(|(_, record)| {
            checker.find_htlcs(record.next_onion_id).any(|(direction, _)| Some(direction.scid) != record.next_scid)
        });
        self.count_splices().into_iter().for_each(|(situation, count)| coverage.add(situation, count as u64));
        for (situation, count) in [
            (Situation::Quote, self.refusals.iter().filter(|(_, error)| error.to_quote().is_some()).count()),
            (Situation::PrepaidForward, checker.count_prepaid_forwards(self)),
            (Situation::RedeemedVoucher, checker.count_redeemed_vouchers(self)),
            (Situation::ParallelForward, parallel_forwards.count()),
            (Situation::MissedDeadline, missed_attempts.count()),
            (
                Situation::AcceptedRetry,
                checker.nodes.iter().map(|node| count_accepted_retries(&node.invoice_updates)).sum(),
            ),
            (Situation::CompletedSwap, paid_legs.len()),
            (Situation::ForwardedSwap, paid_legs.iter().filter(|record| record.next_onion_id.is_some()).count()),
            (Situation::SettledPayment, count_payments(PaymentStatus::Settled)),
            (Situation::FailedPayment, count_payments(PaymentStatus::Failed)),
            (Situation::Registration, ledger.registrations().len()),
            (Situation::Close, ledger.channels().filter(|channel| channel.status != ChannelStatus::Open).count()),
            (
                Situation::SecondPayer,
                reasons.filter(|reason| ["invoice_already_paid", "invoice_payment_pending"].contains(reason)).count(),
            ),
            (
                Situation::ReplayedOnion,
                self.refusals.iter().filter(|(_, error)| *error == ForwardError::OnionReplayed).count(),
            ),
            (Situation::SharedLock, shared_locks.count()),
            (Situation::LateSettle, late_settles.clone().count()),
            (Situation::Refund, late_settles.filter(|settle| settle.is_refund()).count()),
            (Situation::Carrier, checker.used_carrier_locks.len()),
            (Situation::MissedWindow, ledger.channels().filter(|channel| is_missed(channel.status)).count()),
            (
                Situation::StalePayout,
                ledger.channels().filter_map(|channel| checker.find_stale_closer(self, channel)).count(),
            ),
        ] {
            coverage.add(situation, count as u64);
        }
        coverage
    }
}
