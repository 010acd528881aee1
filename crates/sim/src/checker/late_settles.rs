//! The checks of what the ledger pays outside a payout: late settles, their carriers, and refunds.

use sablewire_proto::{
    Msat, Side,
    ledger::{ChannelRecord, ChannelStatus, LateSettle},
    proof::{Htlc, Proof},
};
use sablewire_scenario::NodeIndex;

use super::{CheckResult, Checker, Direction, HtlcRecord, claim_deadlines::decode_deadline, outcome::get_switch};
use crate::World;

fn list_late_settles<'a>(world: &'a World, direction: &Direction) -> impl Iterator<Item = &'a LateSettle> + use<'a> {
    let (scid, payee) = (direction.scid, world.plan.node_ids[direction.payee as usize]);
    world.get_ledger_state().late_settles(payee).iter().filter(move |settle| settle.scid == scid)
}

pub(super) fn sum_fee_refunds(world: &World, direction: &Direction) -> Msat {
    let refunds = list_late_settles(world, direction).filter(|settle| settle.htlc.id == LateSettle::FEE_REFUND_ID);
    refunds.map(|settle| settle.htlc.amount).sum()
}

/// Sums the HTLCs of `proof` that were registered in time, except those that `direction` records as unpaid.
fn sum_owed_forked_htlcs(world: &World, direction: &Direction, proof: &Proof) -> Msat {
    let owed = proof.htlcs.iter().filter(|htlc| {
        let registration = world.get_ledger_state().get_registration(&htlc.lock.hash);
        registration.is_some_and(|registration| registration.tick < decode_deadline(htlc.lock))
            && direction.htlcs.iter().all(|record| record.htlc != **htlc || record.is_paid)
    });
    owed.map(|htlc| htlc.amount).sum()
}

/// Returns the `transferred` of the payee's stored proof plus the transfers that only a submitted fork contains, or `None`
/// if every submitted proof is in the history of `direction`.
fn compute_debt_with_fork(world: &World, direction: &Direction) -> Option<Msat> {
    let fork = direction.submitted_evidence.iter().find(|copy| !direction.contains_header(&copy.proof.header.body))?;
    let received = direction.proofs[direction.received_sequence as usize].0;
    let find_record = |htlc: Htlc| direction.htlcs.iter().find(|record| record.htlc == htlc);
    let is_counted = |record: &HtlcRecord| {
        record.removal_sequence.is_some_and(|sequence| sequence <= received.sequence)
            || (!record.is_paid && record.is_registered_in_time(world))
    };
    let mut debt = received.transferred;
    for updates in &direction.submitted_updates {
        let fees = updates.upfront_fees.iter().filter(|(id, _)| *id >= received.next_htlc_id).map(|(_, fee)| *fee);
        let settles = updates.settles.iter().filter(|settle| !find_record(settle.to_htlc()).is_some_and(is_counted));
        debt = debt.max(received.transferred + fees.chain(settles.map(|settle| settle.amount)).sum::<Msat>());
    }
    for htlc in fork.proof.htlcs.iter().filter(|htlc| find_record(**htlc).is_none()) {
        let registration = world.get_ledger_state().get_registration(&htlc.lock.hash);
        if registration.is_some_and(|registration| registration.tick < decode_deadline(htlc.lock)) {
            debt += htlc.amount;
        }
    }
    Some(debt)
}

impl Checker {
    /// Counts the HTLCs that the ledger paid after they had left their channel, each of which must have been unpaid. A
    /// carrier must be paid exactly if it has funded one.
    pub(super) fn record_late_settles(&mut self, world: &World) -> CheckResult {
        let reliable_ids: Vec<_> =
            self.directions.keys().copied().filter(|(scid, _)| self.is_reliable(*scid)).collect();
        for direction in self.directions.values().filter(|direction| !self.is_reliable(direction.scid)) {
            for settle in list_late_settles(world, direction) {
                let record = direction.htlcs.get(settle.htlc.id.0 as usize);
                let is_paid = record.is_some_and(|record| record.is_paid && self.is_hop_reliable((direction, record)));
                ensure!(!is_paid, "paid once", "{settle:?} pays an HTLC that is paid already");
            }
        }
        for id in reliable_ids {
            self.check_fee_refund(world, &self.directions[&id])?;
            let direction = self.get_direction_mut(id);
            for settle in
                list_late_settles(world, direction).filter(|settle| settle.htlc.id != LateSettle::FEE_REFUND_ID)
            {
                let record = direction
                    .find_htlc_mut(settle.htlc.id)
                    .filter(|record| record.htlc == settle.htlc.to_htlc() && !record.is_paid);
                let is_unpaid = record.map(|record| record.is_paid = true).is_some();
                ensure!(is_unpaid, "paid once", "{settle:?} pays an HTLC that is paid already or does not exist");
            }
            for HtlcRecord { htlc, is_paid, .. } in self.directions[&id].htlcs.iter().filter(|record| record.is_carrier)
            {
                // A block can contain a duplicate late settle, which has no effect and registers no lock.
                let is_used = self.used_carrier_locks.contains(&htlc.lock.hash)
                    && world.get_ledger_state().get_registration(&htlc.lock.hash).is_some();
                ensure!(
                    *is_paid == is_used,
                    "paid once",
                    "carrier {htlc:?} has is_paid {is_paid} and is_used {is_used}"
                );
            }
        }
        Ok(())
    }

    /// Checks that the payer of `direction` has paid the upfront fees that its payout lacks, if it has kept its data.
    fn check_fee_refund(&self, world: &World, direction: &Direction) -> CheckResult {
        let actual = sum_fee_refunds(world, direction);
        let expected: Msat =
            direction.htlcs.iter().filter(|record| record.is_void).map(|record| record.upfront_fee).sum();
        ensure!(
            actual == expected || (actual < expected && self.has_lost_data(direction.payer)),
            "upfront fees",
            "node {} has paid {actual} msat for the adds that the payout of channel {} lacks, expected {expected}",
            direction.payer,
            direction.scid
        );
        Ok(())
    }

    /// Returns the side by whose stale evidence alone the ledger has paid out `channel`, if it has.
    pub(super) fn find_stale_closer(&self, world: &World, channel: &ChannelRecord) -> Option<Side> {
        let ChannelStatus::Closed { has_submitted, .. } = channel.status else { return None };
        let side = Side::BOTH.into_iter().find(|side| !has_submitted[side.opposite().index()])?;
        let [outgoing, incoming] = [side, side.opposite()].map(|payer| &self.directions[&(channel.scid, payer)]);
        let is_outdated = |direction: &Direction| {
            direction
                .submitted_evidence
                .iter()
                .map(|copy| copy.sequence())
                .max()
                .is_some_and(|sequence| sequence < direction.received_sequence)
                || direction.submitted_evidence.iter().any(|copy| !direction.contains_header(&copy.proof.header.body))
                || direction.submitted_evidence.iter().any(|copy| {
                    let mut voided = direction
                        .htlcs
                        .iter()
                        .filter(|record| record.is_released && record.is_registered_in_time(world));
                    voided.any(|record| {
                        copy.proof.htlcs.contains(&record.htlc) && !copy.release.body.contains(record.htlc.id)
                    })
                })
        };
        (self.has_lost_data(outgoing.payer) && (is_outdated(outgoing) || is_outdated(incoming))).then_some(side)
    }

    /// Checks that the stale `closer` and its peer have returned what the payout gave them too much, and no more. Returns
    /// the most that the peer has lost by missing the dispute window.
    pub(super) fn check_refunds(
        &self,
        world: &World,
        channel: &ChannelRecord,
        closer: Side,
    ) -> Result<Msat, crate::Violation> {
        let ChannelStatus::Closed { payouts, .. } = channel.status else { return Ok(Msat::ZERO) };
        let [outgoing, incoming] = [closer, closer.opposite()].map(|payer| &self.directions[&(channel.scid, payer)]);
        let widen = |amount: Msat| i128::from(amount.0);
        // A payer owes at least what its payee has stored, and at most what it has signed or could be made to pay.
        let compute_debt = |direction: &Direction| {
            let channel = get_switch(world, direction.payer).find_channel_state(direction.scid);
            let acknowledged_sequence = channel
                .filter(|_| !self.has_lost_data(direction.payer))
                .map_or(u64::MAX, |channel| channel.acknowledged_sequence());
            let unpaid = direction.htlcs.iter().filter(|record| {
                let is_removed =
                    record.removal_sequence.is_some_and(|sequence| sequence <= direction.received_sequence);
                let is_voided = record.is_released && !self.has_lost_data(direction.payer);
                !(record.is_paid || is_voided || (is_removed && !record.is_detached))
            });
            let owed: Msat =
                unpaid.filter(|record| record.is_registered_in_time(world)).map(|record| record.htlc.amount).sum();
            let settled_late = list_late_settles(world, direction).filter(|settle| {
                let record = direction.htlcs.get(settle.htlc.id.0 as usize);
                !settle.is_refund()
                    && record.is_none_or(|record| !record.is_paid && !record.is_registered_in_time(world))
            });
            let transferred = direction.proofs.iter().map(|(header, _)| header.transferred);
            let submitted = direction
                .submitted_evidence
                .iter()
                .map(|copy| copy.proof.header.body.transferred + sum_owed_forked_htlcs(world, direction, &copy.proof));
            let forked_debt = compute_debt_with_fork(world, direction);
            let signed = transferred.chain(submitted).chain(forked_debt).max().unwrap_or_default();
            let max_debt = signed + owed + settled_late.map(|settle| settle.htlc.amount).sum();
            // The payer cannot tell an unacknowledged add from one that never arrived.
            let unanswered = direction.htlcs.iter().filter(|record| record.add_sequence > acknowledged_sequence);
            let received = direction.proofs[direction.received_sequence as usize].0.transferred;
            [received.saturating_sub(unanswered.map(|record| record.upfront_fee).sum()), max_debt].map(widen)
        };
        let sum_late_settles =
            |direction| widen(list_late_settles(world, direction).map(|settle| settle.htlc.amount).sum());
        let ([min_sent, max_sent], [min_received, max_received]) = (compute_debt(outgoing), compute_debt(incoming));
        let gain = widen(payouts[closer.index()])
            - widen(channel.deposits[closer.index()])
            - super::splices::compute_net_splices(&channel.splices, closer)
            + sum_late_settles(incoming)
            - sum_late_settles(outgoing);
        let (min_gain, max_gain) = (min_received - max_sent, max_received - min_sent);
        let has_refund = list_late_settles(world, incoming).any(LateSettle::is_refund);
        let has_peer_lost_data = self.has_lost_data(incoming.payer);
        ensure!(
            (gain >= min_gain || has_peer_lost_data) && (gain <= max_gain || (has_peer_lost_data && !has_refund)),
            "refund",
            "node {} has gained {gain} msat on channel {}, expected {min_gain} to {max_gain}",
            outgoing.payer,
            channel.scid
        );
        Ok(Msat((gain - min_gain).try_into().unwrap_or(0)))
    }

    /// Checks that a node whose late settle waits for funds has a channel that cannot carry it.
    pub(super) fn check_unfunded_settle(&self, world: &World, node: NodeIndex) -> CheckResult {
        let switch = get_switch(world, node);
        for (_, settle) in
            self.submitted_settles.iter().filter(|(payer, settle)| *payer == node && self.is_reliable(settle.scid))
        {
            let amount = settle.htlc.amount;
            let is_paid = Side::BOTH.iter().any(|side| {
                list_late_settles(world, &self.directions[&(settle.scid, *side)]).any(|other| other == settle)
            });
            let can_carry = switch.find_channel(settle.scid).is_some_and(|view| {
                view.is_active && view.local_balance_msat >= amount && view.policy.max_htlc_count > 0
            });
            ensure!(
                is_paid || !can_carry,
                "late settle without an account",
                "node {node} has not passed on {settle:?}"
            );
        }
        Ok(())
    }
}
