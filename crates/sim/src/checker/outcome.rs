//! The checks after the drain: payouts, the result of each circuit, and each node's accounting.

use std::collections::{BTreeMap, BTreeSet};

use sablewire_api::{ChannelState, ForwardStatus, InvoiceStatus, PaymentStatus};
use sablewire_proto::{
    Msat, PaymentHash, Scid, Side,
    ledger::{ChannelRecord, ChannelStatus},
    lock::LockKind,
};
use sablewire_scenario::NodeIndex;
use sablewire_switch::Switch;

use super::{CheckResult, Checker, Direction, HtlcRecord, late_settles::sum_fee_refunds};
use crate::World;

#[derive(Debug, Default, PartialEq)]
struct PaymentSums {
    attempt_count: u32,
    upfront_fee: Msat,
    paid_amount: Msat,
}

pub(super) fn get_switch(world: &World, node: NodeIndex) -> &Switch {
    world.find_switch(node).expect("every node runs after the drain")
}

/// Returns whether the channel was paid out without the evidence of the payer of `direction`.
pub(super) fn has_missed_window(world: &World, direction: &Direction) -> bool {
    let channel = world.get_ledger_state().get_channel(direction.scid).expect("the channel is in the genesis");
    let side = channel.find_side(&world.plan.node_ids[direction.payer as usize]).expect("the payer is an end");
    matches!(channel.status, ChannelStatus::Closed { has_submitted, .. } if !has_submitted[side.index()])
}

fn describe_pending_work(world: &World) -> Vec<String> {
    let describe_node = |node| {
        let Some(switch) = world.find_switch(node) else { return format!("node {node} is down") };
        let inactive_channels =
            switch.list_channels().filter(|view| view.state != ChannelState::Closed && !view.is_active);
        let inactive_channels: Vec<_> = inactive_channels.map(|view| (view.scid.0, view.state)).collect();
        let (payment_count, htlc) = (switch.get_info().pending_payment_count, switch.list_htlcs().next());
        format!(
            "node {node} has {payment_count} payments, inactive channels {inactive_channels:?}, first HTLC {htlc:?}"
        )
    };
    world.list_nodes().map(describe_node).collect()
}

impl Checker {
    pub fn check_outcome(&mut self, world: &World) -> CheckResult {
        ensure!(world.is_drained(), "drain", "{}", describe_pending_work(world).join("; "));
        for record in world.get_ledger_state().channels() {
            if let Some(closer) = self.find_stale_closer(world, record).filter(|_| self.is_reliable(record.scid)) {
                let (amount, peer) =
                    (self.check_refunds(world, record, closer)?, self.directions[&(record.scid, closer)].payee);
                self.nodes[peer as usize].forfeited_amount += amount;
                self.lost_scids.insert(record.scid);
                for side in Side::BOTH {
                    let direction = self.get_direction_mut((record.scid, side));
                    direction
                        .list_valued_evidence()
                        .iter()
                        .for_each(|copy| direction.record_surviving_proof(&copy.proof.header.body));
                    direction.record_watchtower_payout(world);
                }
            } else if self.is_reliable(record.scid) {
                self.check_submitted_proofs(record.scid)?;
                self.check_final_balances(world, record)?;
            }
        }
        self.check_splices(world)?;
        self.record_late_settles(world)?;
        self.check_circuits(world)?;
        self.check_prepayments(world)?;
        self.check_swaps()?;
        self.check_parts(world)?;
        self.check_payment_sums(world)?;
        self.check_payment_statuses(world)?;
        self.check_invoice_statuses(world)?;
        world.list_nodes().filter(|node| self.is_honest(*node)).try_for_each(|node| self.check_feeds(world, node))?;
        let mut intact_nodes = world.list_nodes().filter(|node| self.is_honest(*node) && !self.has_lost_data(*node));
        intact_nodes.try_for_each(|node| {
            self.check_funds(world, node)?;
            self.check_forward_events(world, node)
        })?;
        // Checking every run would slow the campaign by about a third.
        if self.digest.is_multiple_of(8) {
            world
                .list_nodes()
                .filter(|node| self.is_honest(*node))
                .try_for_each(|node| super::lists::check_lists(world, node))?;
        }
        world.list_nodes().filter(|node| self.is_honest(*node)).try_for_each(|node| self.check_books(world, node))
    }

    pub(super) fn list_htlcs(&self) -> impl Iterator<Item = (&Direction, &HtlcRecord)> {
        self.directions.values().flat_map(|direction| direction.htlcs.iter().map(move |record| (direction, record)))
    }

    /// Returns whether `node` and all its peers are honest, and it has kept its disk.
    pub(super) fn has_exact_records(&self, node: NodeIndex) -> bool {
        !self.has_lost_data(node) && self.has_reliable_channels(node)
    }

    /// The expected payout follows the submitted evidence, so that must be current unless an end has lost data.
    fn check_submitted_proofs(&self, scid: Scid) -> CheckResult {
        for direction in Side::BOTH.map(|side| &self.directions[&(scid, side)]) {
            let sequence = direction.submitted_evidence.iter().map(|copy| copy.proof.header.body.sequence).max();
            ensure!(
                sequence.is_none_or(|sequence| sequence >= direction.received_sequence)
                    || self.has_lost_data(direction.payer)
                    || self.has_lost_data(direction.payee),
                "final balance",
                "channel {scid} closed with proof {sequence:?}, but node {} has stored proof {}",
                direction.payee,
                direction.received_sequence
            );
        }
        Ok(())
    }

    /// Decides the HTLCs that a close left in the proofs, and compares the resulting balances with both ends' views.
    fn check_final_balances(&mut self, world: &World, record: &ChannelRecord) -> CheckResult {
        let scid = record.scid;
        let paid_amounts = Side::BOTH.map(|side| {
            let direction = self.get_direction_mut((scid, side));
            let copies = direction.list_valued_evidence();
            let submitted_sequence = copies.iter().map(|copy| copy.proof.header.body.sequence).max();
            // Of two proofs with one sequence, which a data loss can cause, the ledger keeps the first.
            let mut headers = copies.iter().map(|copy| &copy.proof.header.body);
            if let Some(header) = headers.find(|header| Some(header.sequence) == submitted_sequence) {
                direction.select_received_history(header);
            }
            direction.close_history(submitted_sequence.unwrap_or(direction.received_sequence));
            // A stale payer's final proof can have a lower sequence and yet transfer more, because it settles more.
            let transferred = direction.proofs[direction.proofs.len() - 1].0.transferred;
            let forked_proof =
                copies.iter().map(|copy| &copy.proof).find(|proof| proof.header.body.transferred > transferred);
            direction.forked_amount =
                forked_proof.map_or(Msat::ZERO, |proof| proof.header.body.transferred - transferred);
            let mut values = [transferred, forked_proof.map_or(Msat::ZERO, |proof| proof.header.body.transferred)];
            for record in direction.htlcs.iter_mut().filter(|record| record.removal_sequence.is_none()) {
                let is_released = copies.iter().any(|copy| copy.release.body.htlc_ids.contains(&record.htlc.id));
                let is_settled = forked_proof.is_some_and(|proof| {
                    record.htlc.id < proof.header.body.next_htlc_id && proof.find_htlc(record.htlc.id).is_none()
                });
                let is_owed = !is_released && record.is_registered_in_time(world);
                (record.is_paid, record.is_detached) = (is_owed || (!is_released && is_settled), true);
                if is_owed {
                    values[0] += record.htlc.amount;
                    // `forked_proof` can reuse the id for another HTLC. None of its HTLCs counts if a release is newer.
                    let is_counted = forked_proof.is_some_and(|proof| {
                        proof.find_htlc(record.htlc.id) == Some(&record.htlc)
                            && copies.iter().all(|copy| copy.release.body.sequence <= proof.header.body.sequence)
                    });
                    if is_counted {
                        values[1] += record.htlc.amount;
                    }
                }
            }
            // The payee is owed the greater of the two proofs, not the settles of both.
            values[0].max(values[1])
        });
        for side in Side::BOTH {
            let (index, node) = (side.index(), self.directions[&(scid, side)].payer);
            let expected = (record.deposits[index] + record.splices.deposited[index] + paid_amounts[1 - index])
                .checked_sub(paid_amounts[index] + record.splices.withdrawn[index]);
            let actual = get_switch(world, node).find_channel(scid).map(|view| view.local_balance_msat);
            ensure!(
                actual == expected,
                "final balance",
                "node {node} has {actual:?} of channel {scid}, expected {expected:?}, status {:?}",
                record.status
            );
        }
        Ok(())
    }

    fn check_circuits(&self, world: &World) -> CheckResult {
        for (direction, record) in self.list_htlcs() {
            let (node, scid, htlc) = (direction.payee, direction.scid, record.htlc);
            ensure!(
                !record.is_void
                    || ((self.has_long_outage || self.delayed_rebuild_scids.contains(&scid))
                        && has_missed_window(world, direction))
                    || self.has_lost_data(direction.payer),
                "upfront fees",
                "the payout of channel {scid} omits the add of {htlc:?}"
            );
            if record.next_onion_id.is_none() || !self.is_hop_reliable((direction, record)) {
                continue;
            }
            // A cheating payee can hide the successor from a node that has lost data.
            let paid_count = self
                .find_htlcs(record.next_onion_id)
                .filter(|(outgoing, successor)| {
                    successor.is_paid
                        && (self.is_hop_reliable((outgoing, successor)) || !self.has_lost_data(node))
                        && !self.has_forgotten_forward(node, record, successor)
                        && !self.is_abandoned_add_owed(world, (direction, record), successor)
                })
                .count();
            let received_count = if self.may_repeat_onions(direction.payer) {
                self.find_htlcs(Some(record.onion_id))
                    .filter(|(other, copy)| other.payee == node && copy.is_paid)
                    .count()
            } else {
                usize::from(record.is_paid)
            };
            ensure!(
                paid_count <= received_count || self.is_replaced_by_stored_copy((direction, record)),
                "no loss",
                "node {node} paid {paid_count} successors of {htlc:?} on channel {scid}, whose is_paid is {}",
                record.is_paid
            );
            ensure!(
                self.find_htlcs(record.next_onion_id).any(|(_, successor)| successor.is_paid)
                    || !record.is_paid
                    || self.may_keep_payment(world, (direction, record)),
                "atomicity",
                "node {node} was paid {htlc:?} on channel {scid} and did not pay the next hop"
            );
        }
        Ok(())
    }

    /// Returns whether the payee never stored the unpaid add `record`, but stored and was paid for its onion on another channel.
    /// `check_circuits` compares the successors of that onion with the stored copy.
    fn is_replaced_by_stored_copy(&self, (direction, record): (&Direction, &HtlcRecord)) -> bool {
        !record.is_paid
            && record.add_sequence > direction.received_sequence
            && self.find_htlcs(Some(record.onion_id)).any(|hop @ (other, copy)| {
                (other.payer, other.payee, copy.next_onion_id)
                    == (direction.payer, direction.payee, record.next_onion_id)
                    && copy.add_sequence <= other.received_sequence
                    && copy.is_paid
                    && self.is_hop_reliable(hop)
            })
    }

    /// Compares the attempts, fees and amounts that intact senders report with the HTLCs of their first hops.
    fn check_payment_sums(&self, world: &World) -> CheckResult {
        let forwarded_onions: BTreeSet<_> = self.list_htlcs().filter_map(|(_, record)| record.next_onion_id).collect();
        let mut unused_reservation_counts = BTreeMap::<(NodeIndex, PaymentHash), i32>::new();
        let mut part_locks = BTreeSet::new();
        let mut sent = foldhash::HashMap::<(NodeIndex, PaymentHash), PaymentSums>::default();
        for (direction, record) in self.list_htlcs() {
            if let Some(payment_hash) = record.payment_hash.filter(|_| !forwarded_onions.contains(&record.onion_id)) {
                let sums = sent.entry((direction.payer, payment_hash)).or_default();
                // A plain lock continues the attempt of its reservation.
                let hash = record.htlc.lock.hash;
                let is_further_part = hash.is_part() && !part_locks.insert((direction.payer, payment_hash, hash));
                sums.attempt_count += u32::from(hash.kind() == LockKind::Attempt && !is_further_part);
                *unused_reservation_counts.entry((direction.payer, payment_hash)).or_default() +=
                    i32::from(record.is_reservation) - i32::from(record.htlc.lock.hash.kind() == LockKind::Plain);
                sums.upfront_fee += record.upfront_fee;
                if record.is_paid {
                    sums.paid_amount += record.htlc.amount;
                }
            }
        }
        for node in world.list_nodes().filter(|node| self.has_exact_records(*node)) {
            let switch = get_switch(world, node);
            let mut reported = BTreeMap::<PaymentHash, PaymentSums>::new();
            for view in switch.list_payments(0) {
                ensure!(view.status != PaymentStatus::Pending, "sender's report", "node {node} reports {view:?}");
                let sums = reported.entry(view.payment_hash).or_default();
                sums.attempt_count += view.attempt_count;
                sums.upfront_fee += view.upfront_fee_msat;
                sums.paid_amount += view.success_fee_msat;
                if view.status == PaymentStatus::Settled {
                    sums.paid_amount += view.amount_msat;
                }
            }
            for (payment_hash, actual) in reported {
                let mut expected = sent.remove(&(node, payment_hash)).unwrap_or_default();
                // The sender books a part that it did not have to pay as surplus.
                if (Msat(1)..actual.paid_amount).contains(&expected.paid_amount)
                    && part_locks.iter().any(|&(payer, other, hash)| {
                        (payer, other) == (node, payment_hash) && self.may_lack_paid_part(world, hash)
                    })
                {
                    expected.paid_amount = actual.paid_amount;
                }
                let unused_count = unused_reservation_counts.get(&(node, payment_hash)).copied().unwrap_or_default();
                ensure!(
                    unused_count >= 0,
                    "sender's report",
                    "node {node} sent more plain locks than reservations for {payment_hash:?}"
                );
                ensure!(
                    actual == expected,
                    "sender's report",
                    "node {node} reports {actual:?} for {payment_hash:?}, expected {expected:?}"
                );
            }
        }
        let is_intact = |node: NodeIndex| !self.has_lost_data(node) && !self.nodes[node as usize].is_cheater;
        for (_, node, view) in world.resolved_payments.iter().filter(|(_, node, _)| is_intact(*node)) {
            let current = get_switch(world, *node).find_payment(&view.idempotency_key);
            ensure!(
                current.as_ref().is_none_or(|current| current == view),
                "sender's report",
                "node {node} changed {view:?} to {current:?}"
            );
        }
        Ok(())
    }

    /// Compares the forward events of `node` with its totals and with the HTLCs that asked it to forward.
    fn check_forward_events(&self, world: &World, node: NodeIndex) -> CheckResult {
        let switch = get_switch(world, node);
        let totals = switch.totals();
        let (all_events, superseded) = (&self.nodes[node as usize].forward_events, switch.get_superseded_forwards());
        for (index, failed) in superseded.iter() {
            let is_same_forward = all_events.get(index).is_some_and(|settled| {
                (failed.status, settled.status) == (ForwardStatus::Failed, ForwardStatus::Settled)
                    && (failed.incoming_scid, failed.received_at_ms) == (settled.incoming_scid, settled.received_at_ms)
                    && (failed.amount_msat, failed.upfront_fee_msat) == (settled.amount_msat, settled.upfront_fee_msat)
            });
            ensure!(
                is_same_forward && all_events.get(&failed.index) == Some(failed),
                "forward history",
                "event {index} of node {node} supersedes the unrelated {failed:?}"
            );
        }
        let events = all_events.range(..switch.next_forward_index()).map(|(_, event)| event);
        let events = events.filter(|event| superseded.values().all(|failed| failed.index != event.index));
        let counts = [ForwardStatus::Settled, ForwardStatus::Failed, ForwardStatus::LocalFailed]
            .map(|status| events.clone().filter(|event| event.status == status).count() as u64);
        let success_fee: Msat = events.clone().map(|event| event.success_fee_msat).sum();
        let upfront_fee: Msat = events.map(|event| event.upfront_fee_msat).sum();
        ensure!(
            counts == [totals.settled_forward_count, totals.failed_forward_count, totals.refused_forward_count]
                && (success_fee, upfront_fee) == (totals.success_fee_earned_msat, totals.upfront_fee_earned_msat),
            "forward history",
            "node {node} logged {counts:?} events with fees of {success_fee} and {upfront_fee} msat, but reports {totals:?}"
        );
        if !self.has_exact_records(node) {
            return Ok(());
        }
        let paid_htlcs = self.list_htlcs().filter(|(direction, record)| direction.payee == node && record.is_paid);
        let fees = paid_htlcs.filter_map(|(_, record)| {
            let (_, successor) = self.find_htlcs(record.next_onion_id).find(|(_, successor)| successor.is_paid)?;
            Some(record.htlc.amount - successor.htlc.amount)
        });
        let expected_fee: Msat = fees.sum();
        ensure!(
            success_fee == expected_fee,
            "forward history",
            "node {node} logged {success_fee} msat of success fees, expected {expected_fee}"
        );
        Ok(())
    }

    /// Checks that a node reports the change in its funds, ledger fees aside. A cheating peer may add to it.
    fn check_funds(&self, world: &World, node: NodeIndex) -> CheckResult {
        let (switch, directions) = (get_switch(world, node), &self.nodes[node as usize].outgoing_directions);
        let (totals, account) =
            (switch.totals(), world.get_ledger_state().get_account(world.plan.node_ids[node as usize]));
        let [received_transfers, sent_transfers] = self.nodes[node as usize].transferred_amounts;
        let open_channels = switch.list_channels().filter(|view| view.state != ChannelState::Closed);
        let funds = account.balance_msat + open_channels.map(|view| view.local_balance_msat).sum();
        let spent = totals.sent_msat
            + totals.success_fee_paid_msat
            + totals.upfront_fee_paid_msat
            + account.fee_paid_msat
            + sent_transfers;
        let initial_funds = world.plan.genesis.accounts[node as usize].balance_msat
            + received_transfers
            + directions.iter().map(|id| self.directions[id].deposit).sum();
        let earned = totals.received_msat
            + totals.surplus_msat
            + totals.success_fee_earned_msat
            + totals.upfront_fee_earned_msat;
        let (actual, expected) = (funds + spent, initial_funds + earned);
        ensure!(
            actual + self.nodes[node as usize].forfeited_amount >= expected,
            "no loss",
            "node {node} has {} msat less than it reports",
            expected - actual
        );
        let settled_invoices = switch.list_invoices(0).filter(|view| view.status == InvoiceStatus::Settled);
        let invoiced: Msat =
            settled_invoices.map(|view| view.received_msat.unwrap_or_default().max(view.invoice.amount_msat)).sum();
        ensure!(
            totals.received_msat >= invoiced,
            "accounting",
            "node {node} has settled {invoiced} msat, but reports {totals:?}"
        );
        if !self.has_exact_records(node) {
            return Ok(());
        }
        ensure!(actual == expected, "accounting", "node {node} has {} msat more than it reports", actual - expected);
        let sum_upfront_fees = |is_counted: &dyn Fn(&Direction, &HtlcRecord) -> bool| -> Msat {
            self.list_htlcs()
                .filter(|(direction, record)| is_counted(direction, record))
                .map(|(_, record)| record.upfront_fee)
                .sum()
        };
        let incoming = self.directions.values().filter(|direction| direction.payee == node);
        let received_fees = sum_upfront_fees(&|direction, record| direction.payee == node && !record.is_void)
            + incoming.clone().map(|direction| sum_fee_refunds(world, direction)).sum();
        let sent_fees = sum_upfront_fees(&|direction, _| direction.payer == node);
        let (reported, expected) =
            (totals.upfront_fee_earned_msat + sent_fees, totals.upfront_fee_paid_msat + received_fees);
        let max_forked_fees: Msat = incoming.map(|direction| direction.forked_amount).sum();
        ensure!(
            (expected..=expected + max_forked_fees).contains(&reported),
            "upfront fees",
            "node {node} received {received_fees} msat and sent {sent_fees} msat, but reports {totals:?}"
        );
        Ok(())
    }
}
