//! Owns every HTLC record, and keeps the counters, the orphan index and the list of unsaved changes current.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_admission::{UnsettledCounts, UnsettledHtlcs};
use sablewire_proto::{CircuitTag, LockHash, Msat, Scid, Tick, proof::HashLock};

use super::htlc::{
    HtlcKey, HtlcRef, IncomingHtlc, IncomingState, OutgoingHtlc, OutgoingState, Placement, RegistryProgress,
    ReleaseDelay, Source, Successor,
};
use super::table::{HtlcTable, mark_unsaved};
use crate::runtime::clear_buffer;

#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Usage {
    pub htlc_count: u32,
    pub amount: Msat,
}

/// Sums over a channel's HTLCs.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Counters {
    /// HTLCs that hold a slot.
    pub outgoing: Usage,
    pub incoming: Usage,
    /// Outgoing HTLCs that are answered and stay in the channel until the upstream settle arrives.
    pub unsettled: Usage,
    /// Fulfilled forwards in the channel that no registration will end: their fees do not pay for one, or they have expired.
    pub unclaimable: Usage,
    /// Detached outgoing HTLCs that await their late settle.
    pub late: Usage,
    /// Fulfilled and unpaid incoming HTLCs of this node's invoices that have a claim deadline, and have not lapsed.
    pub urgent_receipts: Usage,
    /// The HTLCs of both directions that are not detached.
    pub pending_count: usize,
    pub detached_incoming_count: usize,
}

#[derive(Default)]
struct ChannelHtlcs {
    incoming: HtlcTable<IncomingHtlc>,
    outgoing: HtlcTable<OutgoingHtlc>,
    counters: Counters,
    unsettled_htlcs: UnsettledHtlcs,
}

type OrphanIndex = BTreeSet<(HashLock, HtlcKey)>;

#[derive(Default)]
struct IncomingIndices {
    orphans: OrphanIndex,
    /// The HTLCs with `ReleaseDelay::SwapLeg`, including those that were rejected because their invoice was lost.
    swap_legs: OrphanIndex,
    /// The orphans with an offer, by the channel of that offer.
    deferred_offers: BTreeSet<(Scid, HashLock, HtlcKey)>,
}

#[derive(Default)]
pub(crate) struct CircuitMap {
    channels: foldhash::HashMap<Scid, ChannelHtlcs>,
    /// A peer can create any number of these with one lock, so no event of one of them may visit the others.
    incoming_indices: IncomingIndices,
    outgoing_orphans: OrphanIndex,
    /// In the order of their first unsaved changes.
    changed: Vec<HtlcRef>,
}

/// How much of an HTLC's record has changed since the last WAL record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Extent {
    Whole,
    Delta,
}

#[derive(Clone, Copy)]
enum Change {
    Add,
    Remove,
}

impl Usage {
    pub fn add(&mut self, amount: Msat) {
        self.htlc_count += 1;
        self.amount += amount;
    }
}

impl Change {
    fn apply_to_usage(self, usage: &mut Usage, amount: Msat) {
        match self {
            Self::Add => usage.add(amount),
            Self::Remove => *usage = Usage { htlc_count: usage.htlc_count - 1, amount: usage.amount - amount },
        }
    }

    fn apply_to_count(self, count: &mut usize) {
        *count = if let Self::Add = self { *count + 1 } else { *count - 1 };
    }

    fn apply_to_index<T: Ord>(self, index: &mut BTreeSet<T>, entry: T) {
        match self {
            Self::Add => index.insert(entry),
            Self::Remove => index.remove(&entry),
        };
    }

    fn count_incoming(
        self,
        counters: &mut Counters,
        indices: &mut IncomingIndices,
        key: HtlcKey,
        incoming: &IncomingHtlc,
    ) {
        if incoming.placement == Placement::Detached {
            return self.apply_to_count(&mut counters.detached_incoming_count);
        }
        if let Successor::Unknown { offer } = &incoming.successor {
            self.apply_to_index(&mut indices.orphans, (incoming.htlc.lock, key));
            if let Some(offer) = offer {
                self.apply_to_index(&mut indices.deferred_offers, (offer.scid, incoming.htlc.lock, key));
            }
        }
        if incoming.release_delay == ReleaseDelay::SwapLeg {
            self.apply_to_index(&mut indices.swap_legs, (incoming.htlc.lock, key));
        }
        self.apply_to_count(&mut counters.pending_count);
        if let (Successor::Invoice { .. }, IncomingState::Fulfilled(_)) = (&incoming.successor, &incoming.state)
            && incoming.htlc.lock.hash.claim_deadline().is_some()
        {
            self.apply_to_usage(&mut counters.urgent_receipts, incoming.htlc.amount);
        }
        if incoming.is_unanswered() {
            self.apply_to_usage(&mut counters.incoming, incoming.htlc.amount);
        }
    }

    fn count_outgoing(
        self,
        counters: &mut Counters,
        unsettled_htlcs: &mut UnsettledHtlcs,
        orphans: &mut OrphanIndex,
        key: HtlcKey,
        outgoing: &OutgoingHtlc,
    ) {
        if outgoing.source == Source::Unknown {
            self.apply_to_index(orphans, (outgoing.htlc.lock, key));
        }
        if outgoing.placement == Placement::InChannel {
            self.apply_to_count(&mut counters.pending_count);
        }
        match (&outgoing.state, outgoing.placement) {
            (OutgoingState::Offered, _) => self.apply_to_usage(&mut counters.outgoing, outgoing.htlc.amount),
            (OutgoingState::Answered, Placement::InChannel) => {
                self.apply_to_usage(&mut counters.unsettled, outgoing.htlc.amount);
                if outgoing.grant.as_ref().is_some_and(|grant| grant.is_unclaimable()) {
                    self.apply_to_usage(&mut counters.unclaimable, outgoing.htlc.amount);
                }
                match (self, &outgoing.grant) {
                    (Self::Add, Some(grant)) => unsettled_htlcs.add_grant(grant),
                    (Self::Remove, Some(grant)) => unsettled_htlcs.remove_grant(grant),
                    (_, None) => {}
                }
            }
            (OutgoingState::Failed(_), Placement::InChannel) if outgoing.fulfilled_at.is_some() => {
                self.apply_to_usage(&mut counters.unclaimable, outgoing.htlc.amount)
            }
            (OutgoingState::Settling(_), Placement::Detached) => {
                self.apply_to_usage(&mut counters.late, outgoing.htlc.amount)
            }
            _ => {}
        }
    }
}

fn list_by_id<T>(scid: Scid, htlcs: &HtlcTable<T>) -> impl Iterator<Item = (HtlcKey, &T)> {
    htlcs.iter().map(move |(id, htlc)| (HtlcKey { scid, id }, htlc))
}

fn find_in_index(index: &OrphanIndex, hash: LockHash) -> impl Iterator<Item = (Tick, HtlcKey)> {
    let first = (HashLock { hash, expiry: Tick(0) }, HtlcKey::MIN);
    index.range(first..).take_while(move |(lock, _)| lock.hash == hash).map(|(lock, key)| (lock.expiry, *key))
}

impl CircuitMap {
    pub fn get_counters(&self, scid: Scid) -> Counters {
        self.channels.get(&scid).map(|channel| channel.counters).unwrap_or_default()
    }

    /// Counts the unsettled forwards from `incoming_scids` to `outgoing_scid`.
    pub fn count_unsettled_forwards(&self, incoming_scids: &[Scid], outgoing_scid: Scid) -> UnsettledCounts {
        self.channels.get(&outgoing_scid).map_or(UnsettledCounts::ZERO, |channel| {
            channel.unsettled_htlcs.sum_counts(incoming_scids.iter().map(|scid| scid.0))
        })
    }

    pub fn get_incoming(&self, key: HtlcKey) -> Option<&IncomingHtlc> {
        self.channels.get(&key.scid)?.incoming.get(key.id)
    }

    pub fn get_outgoing(&self, key: HtlcKey) -> Option<&OutgoingHtlc> {
        self.channels.get(&key.scid)?.outgoing.get(key.id)
    }

    /// Returns the outgoing HTLC that the incoming HTLC `key` still pays for.
    pub fn find_successor(&self, key: HtlcKey, incoming: &IncomingHtlc) -> Option<(HtlcKey, &OutgoingHtlc)> {
        let Successor::Forward(outgoing_key) = incoming.successor else { return None };
        let outgoing = self.get_outgoing(outgoing_key).filter(|outgoing| outgoing.source == Source::Forward(key))?;
        Some((outgoing_key, outgoing))
    }

    pub fn list_incoming(&self, scid: Scid) -> impl Iterator<Item = (HtlcKey, &IncomingHtlc)> {
        self.channels.get(&scid).into_iter().flat_map(move |channel| list_by_id(scid, &channel.incoming))
    }

    pub fn list_outgoing(&self, scid: Scid) -> impl Iterator<Item = (HtlcKey, &OutgoingHtlc)> {
        self.channels.get(&scid).into_iter().flat_map(move |channel| list_by_id(scid, &channel.outgoing))
    }

    pub fn list_htlcs(&self, scid: Scid) -> impl Iterator<Item = HtlcRef> {
        let incoming = self.list_incoming(scid).map(|(key, _)| HtlcRef::Incoming(key));
        incoming.chain(self.list_outgoing(scid).map(|(key, _)| HtlcRef::Outgoing(key)))
    }

    pub fn get_tag(&self, htlc: HtlcRef) -> CircuitTag {
        let tag = match htlc {
            HtlcRef::Incoming(key) => self.get_incoming(key).map(|incoming| incoming.tag),
            HtlcRef::Outgoing(key) => self.get_outgoing(key).map(|outgoing| outgoing.tag),
        };
        tag.unwrap_or(CircuitTag::EMPTY)
    }

    pub fn list_orphans(&self) -> impl Iterator<Item = HtlcRef> {
        let incoming = self.incoming_indices.orphans.iter().map(|(_, key)| HtlcRef::Incoming(*key));
        incoming.chain(self.outgoing_orphans.iter().map(|(_, key)| HtlcRef::Outgoing(*key)))
    }

    /// Returns the incoming HTLCs whose offer waits for the channel `scid`.
    pub fn list_deferred_offers(&self, scid: Scid) -> impl Iterator<Item = HtlcKey> {
        let first = (scid, HashLock { hash: LockHash([0; 32]), expiry: Tick(0) }, HtlcKey::MIN);
        self.incoming_indices
            .deferred_offers
            .range(first..)
            .take_while(move |entry| entry.0 == scid)
            .map(|entry| entry.2)
    }

    pub fn find_incoming_orphans(&self, hash: LockHash) -> impl Iterator<Item = (Tick, HtlcKey)> {
        find_in_index(&self.incoming_indices.orphans, hash)
    }

    pub fn find_swap_legs(&self, hash: LockHash) -> impl Iterator<Item = (Tick, HtlcKey)> {
        find_in_index(&self.incoming_indices.swap_legs, hash)
    }

    pub fn find_outgoing_orphans(&self, hash: LockHash) -> impl Iterator<Item = (Tick, HtlcKey)> {
        find_in_index(&self.outgoing_orphans, hash)
    }

    /// Returns the orphans of both directions that `hash` locks, each with its expiry.
    pub fn find_orphans(&self, hash: LockHash) -> impl Iterator<Item = (Tick, HtlcRef)> {
        let incoming = self.find_incoming_orphans(hash).map(|(expiry, key)| (expiry, HtlcRef::Incoming(key)));
        incoming.chain(self.find_outgoing_orphans(hash).map(|(expiry, key)| (expiry, HtlcRef::Outgoing(key))))
    }

    /// Inserts, replaces or removes an incoming HTLC, and returns the previous one.
    pub fn replace_incoming(&mut self, key: HtlcKey, incoming: Option<IncomingHtlc>) -> Option<IncomingHtlc> {
        let channel = self.channels.entry(key.scid).or_default();
        let (previous, was_changed) = channel.incoming.remove(key.id).unzip();
        self.changed.extend((was_changed != Some(true)).then_some(HtlcRef::Incoming(key)));
        if let Some(previous) = &previous {
            Change::Remove.count_incoming(&mut channel.counters, &mut self.incoming_indices, key, previous);
        }
        if let Some(incoming) = incoming {
            Change::Add.count_incoming(&mut channel.counters, &mut self.incoming_indices, key, &incoming);
            channel.incoming.insert(key.id, incoming);
        }
        previous
    }

    pub fn replace_outgoing(&mut self, key: HtlcKey, outgoing: Option<OutgoingHtlc>) -> Option<OutgoingHtlc> {
        let channel = self.channels.entry(key.scid).or_default();
        let (previous, was_changed) = channel.outgoing.remove(key.id).unzip();
        self.changed.extend((was_changed != Some(true)).then_some(HtlcRef::Outgoing(key)));
        if let Some(previous) = &previous {
            Change::Remove.count_outgoing(
                &mut channel.counters,
                &mut channel.unsettled_htlcs,
                &mut self.outgoing_orphans,
                key,
                previous,
            );
        }
        if let Some(outgoing) = outgoing {
            Change::Add.count_outgoing(
                &mut channel.counters,
                &mut channel.unsettled_htlcs,
                &mut self.outgoing_orphans,
                key,
                &outgoing,
            );
            channel.outgoing.insert(key.id, outgoing);
        }
        previous
    }

    pub fn update_incoming<R>(&mut self, key: HtlcKey, update: impl FnOnce(&mut IncomingHtlc) -> R) -> Option<R> {
        let channel = self.channels.get_mut(&key.scid)?;
        let (incoming, unsaved_extent) = channel.incoming.get_mut(key.id)?;

        Change::Remove.count_incoming(&mut channel.counters, &mut self.incoming_indices, key, incoming);
        let base = incoming.get_base();
        let result = update(incoming);
        let extent = if incoming.get_base() == base { Extent::Delta } else { Extent::Whole };
        self.changed.extend(mark_unsaved(unsaved_extent, extent).then_some(HtlcRef::Incoming(key)));
        Change::Add.count_incoming(&mut channel.counters, &mut self.incoming_indices, key, incoming);
        Some(result)
    }

    pub fn update_outgoing<R>(&mut self, key: HtlcKey, update: impl FnOnce(&mut OutgoingHtlc) -> R) -> Option<R> {
        let channel = self.channels.get_mut(&key.scid)?;
        let (outgoing, unsaved_extent) = channel.outgoing.get_mut(key.id)?;

        Change::Remove.count_outgoing(
            &mut channel.counters,
            &mut channel.unsettled_htlcs,
            &mut self.outgoing_orphans,
            key,
            outgoing,
        );
        let base = outgoing.get_base();
        let result = update(outgoing);
        let extent = if outgoing.get_base() == base { Extent::Delta } else { Extent::Whole };
        self.changed.extend(mark_unsaved(unsaved_extent, extent).then_some(HtlcRef::Outgoing(key)));
        Change::Add.count_outgoing(
            &mut channel.counters,
            &mut channel.unsettled_htlcs,
            &mut self.outgoing_orphans,
            key,
            outgoing,
        );
        Some(result)
    }

    /// Sets `may_have_lost_fulfill`, which is not stored, on every undecided outgoing HTLC.
    pub fn mark_fulfills_unknown(&mut self) {
        for outgoing in self.channels.values_mut().flat_map(|channel| channel.outgoing.values_mut()) {
            if outgoing.is_undecided() {
                outgoing.may_have_lost_fulfill = true;
            }
        }
    }

    /// Returns the lock of `htlc` and its registry progress, which is not stored.
    pub fn get_progress_mut(&mut self, htlc: HtlcRef) -> Option<(HashLock, &mut RegistryProgress)> {
        match htlc {
            HtlcRef::Incoming(key) => {
                let (incoming, _) = self.channels.get_mut(&key.scid)?.incoming.get_mut(key.id)?;
                Some((incoming.htlc.lock, &mut incoming.registry))
            }
            HtlcRef::Outgoing(key) => {
                let (outgoing, _) = self.channels.get_mut(&key.scid)?.outgoing.get_mut(key.id)?;
                Some((outgoing.htlc.lock, &mut outgoing.registry))
            }
        }
    }

    pub fn has_changes(&self) -> bool {
        !self.changed.is_empty()
    }

    /// Passes each changed HTLC to `write`. Only one that no longer exists can be passed twice.
    pub fn drain_changes(&mut self, mut write: impl FnMut(&Self, HtlcRef, Extent)) {
        for index in 0..self.changed.len() {
            let htlc @ (HtlcRef::Incoming(key) | HtlcRef::Outgoing(key)) = self.changed[index];
            let channel = self.channels.get_mut(&key.scid).expect("channels are never removed");
            let unsaved_extent = match htlc {
                HtlcRef::Incoming(_) => channel.incoming.get_mut(key.id).map(|(_, extent)| extent),
                HtlcRef::Outgoing(_) => channel.outgoing.get_mut(key.id).map(|(_, extent)| extent),
            };
            if let Some(extent) = unsaved_extent.map_or(Some(Extent::Whole), Option::take) {
                write(self, htlc, extent);
            }
        }
        clear_buffer(&mut self.changed);
    }
}
