//! Every exception to promises 7 and 8, from the limits in docs/protocol.md.
//! Each needs a lost disk or a cheater. journal/remaining-exceptions.md says why each remains.

use sablewire_proto::{
    PaymentHash,
    ledger::{ChannelStatus, CloseReason},
    lock::LockKind,
};
use sablewire_scenario::NodeIndex;

use super::{Checker, Direction, HtlcRecord, RECONNECT_MARGIN_MS};
use crate::World;

pub(super) type Hop<'a> = (&'a Direction, &'a HtlcRecord);

impl Checker {
    /// Returns whether the payee of the paid `hop` may have failed to pay the next one.
    pub(super) fn may_keep_payment(&self, world: &World, hop @ (_, record): Hop) -> bool {
        let successor = self.find_htlcs(record.next_onion_id).next();
        // The successor can be on a parallel channel of the one that the onion names.
        let is_named_channel_unreliable = record.next_scid.is_some_and(|scid| !self.is_reliable(scid));
        if successor.map_or(is_named_channel_unreliable, |hop| !self.is_hop_reliable(hop)) {
            return true;
        }
        // An owed HTLC is never exempt.
        successor.is_none_or(|(_, successor)| needs_settle(world, successor))
            && (self.may_have_foreign_registration(world, hop)
                || self.is_abandoned_add_owed_by_retry(world, record)
                || self.is_route_misled(world, hop)
                || self.is_registered_unknowingly(world, hop)
                || self.precedes_forgotten_forward(world, hop)
                || successor.is_some_and(|outgoing| self.may_have_lost_settle(world, hop, outgoing)))
    }

    /// Returns whether a cheater has both released and registered the route of the first `hop`, and the sender has lost the
    /// decision to pay that overrides the release before its report at `time_ms`.
    pub(super) fn is_registration_voided_by_cheater(
        &self,
        world: &World,
        hop @ (direction, record): Hop,
        time_ms: u64,
    ) -> bool {
        record.is_released
            && record.is_registered_in_time(world)
            && self.has_lost_writes(direction.payer, record.added_at_ms..=time_ms)
            && self.list_route(hop).iter().any(|(direction, _)| !self.is_honest(direction.payee))
    }

    /// Returns whether `hop` can have been paid because a cheater registered its plain lock.
    pub(super) fn may_have_foreign_registration(&self, world: &World, hop @ (_, record): Hop) -> bool {
        let hash = record.htlc.lock.hash;
        hash.kind() == LockKind::Plain
            && self.cheater_locks.contains(&hash)
            && self.list_route(hop)[0].1.is_registered_in_time(world)
    }

    /// Returns whether the receiver of the unpaid last `hop` can lack the notice that nobody will pay it.
    pub(super) fn may_lack_notice(&self, world: &World, hop: Hop) -> bool {
        let route = self.list_route(hop);
        let may_lack_record = |node: NodeIndex, htlc: &HtlcRecord| {
            let record = &self.nodes[node as usize];
            self.has_lost_writes(node, htlc.added_at_ms..=u64::MAX)
                || record.stale_start_ms.max(record.unrecovered_start_ms) >= Some(htlc.added_at_ms)
        };
        let (direction, first) = route[0];
        let status = world.get_ledger_state().get_channel(direction.scid).map(|channel| channel.status);
        (may_lack_record(direction.payer, first) && matches!(status, Some(ChannelStatus::Closed { .. })))
            || route.iter().any(|&hop @ (direction, record)| {
                !self.is_hop_reliable(hop)
                    || (record.is_paid
                        && self.has_lost_data(direction.payee)
                        && may_lack_record(direction.payee, record))
            })
    }

    /// Returns whether `node` handled the invoice of `payment_hash` both before a rollback and before anything showed it.
    pub(super) fn has_repeated_unknowingly(&self, node: NodeIndex, payment_hash: PaymentHash) -> bool {
        let record = &self.nodes[node as usize];
        record.repeated_hashes.contains(&payment_hash)
            || (record.is_loss_hidden && record.rolled_back_hashes.contains(&payment_hash))
    }

    /// Returns whether `node` released `record` from a memory snapshot that precedes the add of its `successor`.
    pub(super) fn has_forgotten_forward(&self, node: NodeIndex, record: &HtlcRecord, successor: &HtlcRecord) -> bool {
        record.is_released_from_snapshot && self.has_lost_writes(node, successor.added_at_ms..=successor.added_at_ms)
    }

    /// Returns whether `hop` was registered in time although its successor was released, because a downstream node has
    /// released a forwarded HTLC from a memory snapshot.
    fn precedes_forgotten_forward(&self, world: &World, hop @ (_, record): Hop) -> bool {
        let route = self.list_route(hop);
        route[0].1.is_registered_in_time(world)
            && self.find_htlcs(record.next_onion_id).all(|(_, successor)| successor.is_released)
            && route.iter().any(|&(direction, other)| {
                other.htlc.lock.expiry < record.htlc.lock.expiry
                    && self
                        .find_htlcs(other.next_onion_id)
                        .any(|(_, successor)| self.has_forgotten_forward(direction.payee, other, successor))
            })
    }

    /// Returns whether `successor` is an undelivered add from an abandoned fork, which the registration of another payment
    /// or of the sender's retry has made owed after a different disk released `hop`.
    pub(super) fn is_abandoned_add_owed(&self, world: &World, hop: Hop, successor: &HtlcRecord) -> bool {
        self.is_abandoned_add_registered(world, hop, successor)
            && (self.has_plain_lock_retry(hop) || self.may_have_foreign_registration(world, hop))
    }

    /// Returns whether `record` is an undelivered add from an abandoned fork, which the registration for the sender's retry
    /// can have made owed. Its onion is erased, so its payee keeps the amount.
    pub(super) fn is_abandoned_add_owed_by_retry(&self, world: &World, record: &HtlcRecord) -> bool {
        self.list_htlcs().any(|predecessor| {
            predecessor.1.next_onion_id == Some(record.onion_id)
                && self.is_abandoned_add_registered(world, predecessor, record)
                && self.has_plain_lock_retry(predecessor)
        })
    }

    /// Returns whether the sender of `hop` has used its plain lock in a later attempt, of any request.
    fn has_plain_lock_retry(&self, hop: Hop) -> bool {
        let (first_direction, first) = self.list_route(hop)[0];
        first.htlc.lock.hash.kind() == LockKind::Plain
            && self.list_htlcs().any(|(direction, retry)| {
                (direction.payer, retry.htlc.lock.hash) == (first_direction.payer, first.htlc.lock.hash)
                    && retry.added_at_ms > first.added_at_ms
                    && retry.onion_id != first.onion_id
                    && self.payments_by_onion.contains_key(&retry.onion_id)
            })
    }

    /// Returns whether `hop` is released, and `successor` is an undelivered add from another fork with a timely registration.
    fn is_abandoned_add_registered(&self, world: &World, (direction, record): Hop, successor: &HtlcRecord) -> bool {
        let forwarder = &self.nodes[direction.payee as usize];
        let pending_ms = record.added_at_ms..=record.removed_at_ms.unwrap_or(u64::MAX);
        // A power loss that drops a copied write forks the history without incrementing `loss_count`.
        let has_restored_write = forwarder.restored_write_times_ms.iter().any(|time_ms| pending_ms.contains(time_ms));
        record.is_released
            && (forwarder.loss_count > 1 || has_restored_write)
            && successor.sent_onion_id == super::direction::ERASED_ONION_ID
            && successor.is_registered_in_time(world)
    }

    /// Returns whether one end of the channel `scid` has refused the other's connections for half of `max_stall_ticks`. The
    /// start after a rollback does so until the expiry of each stored outgoing HTLC that the lost period has removed.
    pub(super) fn is_rebuild_delayed(&self, world: &World, scid: sablewire_proto::Scid) -> bool {
        let first = &self.directions[&(scid, sablewire_proto::Side::First)];
        let (nodes, margin_ticks) = ([first.payer, first.payee], world.config.switch.get_detach_ticks() / 2);
        self.list_htlcs().any(|(direction, record)| {
            let payer = &self.nodes[direction.payer as usize];
            let is_only_removal_lost = payer.lost_periods_ms.iter().any(|period_ms| {
                record.added_at_ms <= *period_ms.start() + RECONNECT_MARGIN_MS
                    && record.removed_at_ms.is_some_and(|time_ms| period_ms.contains(&time_ms))
            });
            nodes.contains(&direction.payer)
                && nodes.contains(&direction.payee)
                && payer.has_exited_for_rollback
                && is_only_removal_lost
                && world.get_ledger_state().tick() < record.htlc.lock.expiry.saturating_add(margin_ticks)
        })
    }

    /// Returns whether `node` can keep a result for `payment_hash` from a memory snapshot or an abandoned fork.
    pub(super) fn may_keep_wrong_result(&self, node: NodeIndex, payment_hash: PaymentHash) -> bool {
        self.nodes[node as usize].unwithdrawn_hashes.contains(&payment_hash)
    }

    /// Returns whether a clock error makes an invoice, which `sender` paid at `paid_ms`, look newer than a later data loss.
    pub(super) fn is_invoice_postdated(&self, sender: NodeIndex, payment_hash: PaymentHash, paid_ms: u64) -> bool {
        let mut invoices = self.nodes.iter().flat_map(|node| &node.invoice_updates).map(|view| &view.invoice);
        let created_at =
            invoices.find(|invoice| invoice.payment_hash == payment_hash).map(|invoice| invoice.created_at_ms);
        self.nodes[sender as usize].recovery_times.range(paid_ms..).any(|(_, time)| created_at >= Some(*time))
    }

    /// Returns whether the payee of `hop` has lost the receipt of its settle, and nobody can show it that settle, or the
    /// `successor`.
    fn may_have_lost_settle(&self, world: &World, (direction, record): Hop, outgoing: Hop) -> bool {
        let is_unlisted = self.may_be_unlisted(world, (direction, record));
        let settled_ms = record.removed_at_ms.filter(|_| !record.is_detached);
        // Only the payee has the tag of a lost detachment.
        let (next_direction, successor) = outgoing;
        let is_tag_lost = successor.is_detached
            && (successor.is_acknowledgement_lost || self.has_lost_removal(outgoing))
            && self.has_lost_data(next_direction.payee);
        is_tag_lost
            || (is_unlisted
                && settled_ms.is_some_and(|time_ms| self.has_lost_writes(direction.payee, time_ms..=u64::MAX)))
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
