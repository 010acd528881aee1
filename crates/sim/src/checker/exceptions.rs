//! Every exception to promises 7 and 8, one for each row of the limits in docs/protocol.md. Apart from a shared plain lock,
//! each needs a lost disk or a cheater. journal/remaining-exceptions.md says why each remains.

use std::{collections::BTreeSet, ops::RangeInclusive};

use sablewire_proto::{
    PaymentHash,
    ledger::{ChannelStatus, CloseReason},
    lock::LockKind,
};
use sablewire_scenario::NodeIndex;

use super::{Checker, Direction, HtlcRecord, RECONNECT_MARGIN_MS};
use crate::{LEDGER, World};

pub(super) type Hop<'a> = (&'a Direction, &'a HtlcRecord);

impl Checker {
    /// Returns whether the payee of the paid `hop` may have failed to pay the next one.
    pub(super) fn may_keep_payment(&self, world: &World, hop @ (_, record): Hop) -> bool {
        let successor = self.find_htlcs(record.next_onion_id).next();
        if record.next_scid.is_some_and(|scid| !self.is_reliable(scid))
            && successor.is_none_or(|hop| !self.is_hop_reliable(hop))
        {
            return true;
        }
        // An owed HTLC is never exempt.
        successor.is_none_or(|(_, successor)| needs_settle(world, successor))
            && (self.may_have_foreign_registration(world, hop)
                || self.is_route_misled(world, hop)
                || self.is_registered_unknowingly(world, hop)
                || successor.is_some_and(|outgoing| self.may_have_lost_settle(world, hop, outgoing)))
    }

    /// Returns whether a sender has lost its decision to settle the first `hop`, which it stored within `decision_ms`.
    pub(super) fn may_have_lost_decision(
        &self,
        world: &World,
        (direction, record): Hop,
        decision_ms: RangeInclusive<u64>,
    ) -> bool {
        self.has_lost_writes(direction.payer, decision_ms) && needs_settle(world, record)
    }

    /// Returns whether `hop` can have been paid because a cheater, or another payment, registered its plain lock. Without
    /// a cheater, an outage, a force-close or a lost disk on its route must have delayed the release.
    pub(super) fn may_have_foreign_registration(&self, world: &World, hop @ (_, record): Hop) -> bool {
        let (hash, route) = (record.htlc.lock.hash, self.list_route(hop));
        // A sender that has lost its disk can be its own second payer.
        let count_payers = || {
            let records = self.list_htlcs().map(|(_, record)| record).filter(|record| record.htlc.lock.hash == hash);
            let payments = records.filter_map(|record| self.payments_by_onion.get(&record.onion_id));
            payments.map(|id| (id.sender, self.has_lost_data(id.sender).then_some(id))).collect::<BTreeSet<_>>().len()
        };
        let pending_ms = route[0].1.added_at_ms..=route[0].1.removed_at_ms.unwrap_or(u64::MAX);
        let expiries = route.iter().flat_map(|(_, record)| [Some(record.htlc.lock.expiry), record.next_expiry]);
        let expiry_times_ms = expiries.filter_map(|expiry| self.tick_times_ms.get(&expiry?));
        let has_outage = |(direction, record): &Hop| {
            let is_last_hop = self.find_htlcs(record.next_onion_id).next().is_none();
            let is_held = is_last_hop
                && record.released_at_tick.is_none_or(|tick| tick.saturating_add(2) >= record.htlc.lock.expiry);
            // After a restart, a retransmitted add waits until a session or the payout has verified its next channel.
            let awaited_direction = self.directions.values().find(|next| {
                is_last_hop
                    && (Some(next.scid), next.payer) == (record.next_scid, direction.payee)
                    && self.outages.iter().any(|(node, _)| *node == direction.payee)
            });
            let covers_expiry = self.outages.iter().any(|(node, period_ms)| {
                let start_ms = period_ms.start().saturating_sub(RECONNECT_MARGIN_MS);
                let period_ms = start_ms..=period_ms.end() + world.config.lease_ms + RECONNECT_MARGIN_MS;
                ([direction.payer, direction.payee, LEDGER].contains(node)
                    || awaited_direction.is_some_and(|next| next.payee == *node))
                    && expiry_times_ms.clone().any(|time_ms| period_ms.contains(time_ms))
            });
            covers_expiry
                || awaited_direction.is_some_and(|next| is_held && !next.submitted_evidence.is_empty())
                // A rebuild also adopts the adds from after the loss, without their onions, and holds them until the expiry.
                || (is_held && self.has_lost_writes(direction.payee, 0..=*pending_ms.end()))
                || direction.submitted_evidence.iter().any(|copy| copy.proof.htlcs.contains(&record.htlc))
                || [direction.payer, direction.payee].iter().any(|node| self.has_lost_writes(*node, pending_ms.clone()))
        };
        hash.kind() == LockKind::Plain
            && route[0].1.is_registered_in_time(world)
            && (self.cheater_locks.contains(&hash) || (count_payers() > 1 && route.iter().any(has_outage)))
    }

    /// Returns whether an unreliable channel, whose history the checker can lack, has carried an HTLC for that invoice of `node`.
    pub(super) fn may_have_unrecorded_htlc(&self, node: NodeIndex, payment_hash: PaymentHash) -> bool {
        self.sent_last_hops
            .iter()
            .any(|&(payee, hash, scid)| (payee, hash) == (node, payment_hash) && !self.is_reliable(scid))
    }

    /// Returns whether the receiver of the unpaid last `hop` can lack the notice that nobody will pay it.
    pub(super) fn may_lack_notice(&self, hop: Hop) -> bool {
        self.list_route(hop).iter().any(|(direction, record)| {
            !self.is_hop_reliable((direction, record))
                || self.has_lost_writes(direction.payer, record.added_at_ms..=u64::MAX)
                || self.nodes[direction.payer as usize].unrecovered_start_ms >= Some(record.added_at_ms)
        })
    }

    /// Returns whether `node` handled the invoice of `payment_hash` both before a rollback and before anything showed it.
    pub(super) fn has_repeated_unknowingly(&self, node: NodeIndex, payment_hash: PaymentHash) -> bool {
        let record = &self.nodes[node as usize];
        record.repeated_hashes.contains(&payment_hash)
            || (record.is_loss_hidden && record.rolled_back_hashes.contains(&payment_hash))
    }

    /// Returns whether `node` can keep a result for `payment_hash` from an abandoned fork, or from a memory snapshot whose clock has not stepped.
    pub(super) fn may_keep_wrong_result(&self, node: NodeIndex, payment_hash: PaymentHash) -> bool {
        self.nodes[node as usize].unwithdrawn_hashes.contains(&payment_hash)
    }

    /// Returns whether the application asked `node`, after a data loss, to settle the cancelled invoice of `payment_hash`.
    pub(super) fn is_cancellation_overridden(&self, node: NodeIndex, payment_hash: PaymentHash) -> bool {
        self.nodes[node as usize].overridden_cancellations.contains(&payment_hash)
    }

    /// Returns whether the detached `hop` has a plain lock and a cheating upstream payer, which can settle it without a fulfill.
    pub(super) fn may_have_unsolicited_settle(&self, hop @ (_, record): Hop) -> bool {
        record.is_detached
            && !record.is_fulfilled
            && record.htlc.lock.hash.kind() == LockKind::Plain
            && self.list_route(hop).iter().any(|(direction, _)| !self.is_honest(direction.payer))
    }

    /// Counts the paid `hops` that repeat the onion of another paid one, which an unreliable channel of their route can have
    /// replayed to a node that has lost its replay tags.
    pub(super) fn count_paid_replays(&self, hops: &[Hop]) -> usize {
        let mut onion_ids = BTreeSet::new();
        let paid_hops = hops.iter().filter(|(direction, record)| record.is_paid && self.has_lost_data(direction.payer));
        paid_hops
            .filter(|hop| {
                !onion_ids.insert(hop.1.onion_id)
                    && self.list_route(**hop).iter().any(|other| !self.is_hop_reliable(*other))
            })
            .count()
    }

    /// Returns whether the payee of `hop` has lost the receipt of its settle, and nobody can show it that settle, or the
    /// `successor`.
    fn may_have_lost_settle(&self, world: &World, (direction, record): Hop, (outgoing, successor): Hop) -> bool {
        // The payee returns the tag of a detachment only if it has received and kept that update.
        let may_lack_tag = successor.removal_sequence > Some(outgoing.received_sequence)
            || self.has_lost_writes(outgoing.payee, successor.added_at_ms..=u64::MAX);
        let is_unlisted = self.may_be_unlisted(world, (direction, record));
        let settled_ms = record.removed_at_ms.filter(|_| !record.is_detached);
        (is_unlisted && settled_ms.is_some_and(|time_ms| self.has_lost_writes(direction.payee, time_ms..=u64::MAX)))
            || (successor.is_detached
                && may_lack_tag
                && (successor.is_acknowledgement_lost || self.has_lost_removal((outgoing, successor))))
    }

    /// Returns whether the payer of `hop` can be unable to list its settle.
    pub(super) fn may_be_unlisted(&self, world: &World, hop @ (direction, record): Hop) -> bool {
        let status = world.get_ledger_state().get_channel(direction.scid).map(|channel| channel.status);
        let later_settles =
            direction.htlcs.iter().filter(|other| other.is_paid && other.removal_sequence >= record.removal_sequence);
        self.has_lost_removal(hop)
            || record.is_acknowledgement_lost
            || super::outcome::has_missed_window(world, direction)
            || later_settles.count() > world.config.switch.retained_settle_count
            || matches!(status, Some(ChannelStatus::Closed { reason: CloseReason::Cooperative, .. }))
    }

    /// Returns whether the receiver behind `hop` has released its HTLC, and registered it while a rollback was hidden.
    pub(super) fn is_registered_unknowingly(&self, world: &World, hop @ (_, record): Hop) -> bool {
        let route = self.list_route(hop);
        let (direction, last) = route[route.len() - 1];
        route[0].1.is_registered_in_time(world)
            && last.is_released
            && self.nodes[direction.payee as usize].unknowingly_claimed_locks.contains(&record.htlc.lock.hash)
    }

    /// Returns whether the route of `hop` has an unreliable channel. One that is further downstream can only act through a
    /// registration, which may be timely for an earlier hop alone.
    fn is_route_misled(&self, world: &World, hop @ (_, record): Hop) -> bool {
        let route = self.list_route(hop);
        let is_released = self.find_htlcs(record.next_onion_id).all(|(_, successor)| successor.is_released);
        let is_registered =
            record.is_registered_in_time(world) || (is_released && route[0].1.is_registered_in_time(world));
        route.iter().any(|(direction, other)| {
            !self.is_hop_reliable((direction, other))
                && (is_registered || other.htlc.lock.expiry >= record.htlc.lock.expiry)
        })
    }

    /// Returns whether `hop` can be owed again because its payer has lost the release, and its payee has not shown it.
    pub(super) fn may_have_lost_release(&self, world: &World, hop @ (direction, record): Hop) -> bool {
        !self.is_hop_reliable(hop)
            && record.is_released
            && record.is_registered_in_time(world)
            && self.has_lost_writes(direction.payer, record.added_at_ms..=record.removed_at_ms.unwrap_or(u64::MAX))
    }

    pub(super) fn has_lost_removal(&self, (direction, record): Hop) -> bool {
        record.removed_at_ms.is_some_and(|time_ms| self.has_lost_writes(direction.payer, time_ms..=time_ms))
    }

    /// Returns the hops of the attempt of `hop`, from the sender on, with every copy of a replayed onion.
    pub(super) fn list_route<'a>(&'a self, hop: Hop<'a>) -> Vec<Hop<'a>> {
        let find_predecessor =
            |&(_, record): &Hop| self.list_htlcs().find(|(_, other)| other.next_onion_id == Some(record.onion_id));
        let (_, first) = std::iter::successors(Some(hop), find_predecessor).last().unwrap_or(hop);
        let find_next = |onion_id: &_| self.find_htlcs(Some(*onion_id)).find_map(|(_, record)| record.next_onion_id);
        std::iter::successors(Some(first.onion_id), find_next)
            .flat_map(|onion_id| self.find_htlcs(Some(onion_id)))
            .collect()
    }
}

fn needs_settle(world: &World, record: &HtlcRecord) -> bool {
    record.is_released || record.is_void || !record.is_registered_in_time(world)
}
