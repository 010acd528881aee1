//! Collects the parts of a payment, which share one lock. See journal/parts.md.
//!
//! An incomplete set is not stored, and leaves its invoice unchanged. A part whose set is forgotten waits for its claim deadline.

use std::collections::{BTreeMap, BTreeSet};

use sablewire_api::CommandError;
use sablewire_proto::{
    HtlcId, LockHash, MAX_SLOT_COUNT, Msat, Preimage, Scid, lock::PaymentId, onion::FailureCode, proof::Htlc,
};
use sablewire_routing::MAX_PART_COUNT;

use crate::{
    Switch,
    forwarding::{HtlcKey, IncomingState, Placement},
    receiving::{InvoiceParts, InvoiceRecord},
    resolution::measure_ms_until_margin,
    runtime::Task,
};

/// How long a set may stay incomplete. It is within the default grace period of the forwarders' admission policy.
const SET_TIMEOUT_MS: u64 = 750;
/// The timeout grows by this many round trips of the first part's channel, and at most doubles.
const SET_TIMEOUT_ROUND_TRIP_COUNT: u64 = 4;
/// The claim window of a set leaves this time for its settles, or half of the time until the claim margin.
const SETTLE_WAIT_MS: u64 = 2000;
/// The parts of incomplete sets take this share of a channel's slots, within the bounds below.
const SLOT_SHARE_DIVISOR: usize = 4;
const MIN_WAITING_PART_COUNT: usize = 4;
const MAX_WAITING_PART_COUNT: usize = 64;

struct IncompleteSet {
    invoice_index: u64,
    lock_hash: LockHash,
    total: Msat,
    keys: Vec<HtlcKey>,
    /// A lost period may have completed the set.
    may_be_claimed: bool,
}

/// An invoice has one set for each lock, so that no holder of it can block another payer with a set that never completes.
#[derive(Default)]
pub(crate) struct IncompleteSets {
    /// By id. A newer set has a greater one.
    sets: BTreeMap<u64, IncompleteSet>,
    ids_by_lock: BTreeMap<(u64, LockHash), u64>,
    /// The channel of each part, the id of its set, and its own id.
    parts_by_channel: BTreeSet<(Scid, u64, HtlcId)>,
    next_id: u64,
}

/// What the receiver's onion layer says about a part.
#[derive(Clone, Copy)]
pub(super) struct PartTerms {
    pub total: Msat,
    pub payment_id: Option<PaymentId>,
    pub is_deadline_expiry: bool,
    pub may_be_claimed: bool,
}

impl IncompleteSets {
    fn remove_set(&mut self, set_id: u64) -> Option<IncompleteSet> {
        let set = self.sets.remove(&set_id)?;
        self.ids_by_lock.remove(&(set.invoice_index, set.lock_hash));
        set.keys.iter().for_each(|key| _ = self.parts_by_channel.remove(&(key.scid, set_id, key.id)));
        Some(set)
    }

    /// Returns the set id of each part on the channel `scid`, the oldest set first.
    fn list_set_ids(&self, scid: Scid) -> impl Iterator<Item = u64> {
        let parts = self.parts_by_channel.range((scid, 0, HtlcId(0))..);
        parts.take_while(move |part| part.0 == scid).map(|part| part.1)
    }
}

impl Switch {
    /// Adds the part `key`, which the invoice `record` could accept, to its set. The invoice accepts a complete set.
    pub(super) fn collect_part(
        &mut self,
        record: &InvoiceRecord,
        key: HtlcKey,
        htlc: &Htlc,
        PartTerms { total, payment_id, is_deadline_expiry, may_be_claimed }: PartTerms,
    ) -> Result<(), FailureCode> {
        let (index, lock_hash, sets) = (record.index, htlc.lock.hash, &self.incomplete_sets);
        let set_id = sets.ids_by_lock.get(&(index, lock_hash)).copied().unwrap_or(sets.next_id);
        let earlier_keys = match sets.sets.get(&set_id) {
            Some(set) if set.total != total || set.keys.len() == MAX_PART_COUNT => {
                return Err(FailureCode::PaymentRejected);
            }
            set => set.map_or(&[][..], |set| &set.keys),
        };
        if self.sum_pending_parts(earlier_keys).saturating_add(htlc.amount) >= total {
            let Self { context, state, incomplete_sets, .. } = self;
            let mut keys = incomplete_sets.remove_set(set_id).map(|set| set.keys).unwrap_or_default();
            keys.retain(|key| state.circuits.get_incoming(*key).is_some_and(|part| part.is_unanswered()));
            keys.push(key);
            context.waits.cancel(Task::IncompleteSet { set_id });
            let remaining_ms =
                measure_ms_until_margin(context, htlc.lock.deadline()).saturating_sub(record.invoice.hold_ms);
            let max_claim_window_ms = remaining_ms - SETTLE_WAIT_MS.min(remaining_ms.div_ceil(2));
            let parts = InvoiceParts { total, paid_amount: Msat::ZERO, max_claim_window_ms, is_deadline_expiry, keys };
            state.invoices.record_accepted_parts(index, parts);
            state.invoices.accept_htlc(context, record, key, htlc, payment_id);
            return Ok(());
        }
        self.make_room_for_part(set_id, key.scid)?;
        let Self { context, state, incomplete_sets, .. } = self;
        let set = incomplete_sets.sets.entry(set_id).or_insert_with(|| {
            let extra_ms = SET_TIMEOUT_ROUND_TRIP_COUNT * u64::from(state.links.get(key.scid).get_round_trip_ms());
            context.schedule_after(Task::IncompleteSet { set_id }, SET_TIMEOUT_MS + extra_ms.min(SET_TIMEOUT_MS));
            incomplete_sets.ids_by_lock.insert((index, lock_hash), set_id);
            incomplete_sets.next_id += 1;
            IncompleteSet { invoice_index: index, lock_hash, total, keys: Vec::new(), may_be_claimed }
        });
        set.keys.push(key);
        set.may_be_claimed |= may_be_claimed;
        incomplete_sets.parts_by_channel.insert((key.scid, set_id, key.id));
        Ok(())
    }

    pub(crate) fn fail_incomplete_set(&mut self, set_id: u64) {
        let Some(set) = self.incomplete_sets.remove_set(set_id) else { return };
        self.context.waits.cancel(Task::IncompleteSet { set_id });
        for key in set.keys {
            if self.is_part_pending(key) {
                self.reject_incoming(key, FailureCode::PartsTimeout, set.may_be_claimed);
            }
        }
    }

    /// Fulfills every part that the invoice `index` has accepted, or none.
    pub(super) fn reveal_to_parts(&mut self, index: u64, preimage: Preimage) -> Result<(), CommandError> {
        let Some(parts) = self.state.invoices.get_parts(index) else { return Ok(()) };
        let keys = parts.keys.clone();
        if self.sum_pending_parts(&keys) < parts.total {
            return Err(CommandError::Conflict(format!("a part of invoice {} has failed", preimage.compute_hash())));
        }
        let mut openings = Vec::new();
        for key in keys {
            if self.exceeds_exposure_limit(key.scid, Msat::ZERO) {
                return Err(CommandError::Unavailable(format!("channel {} has too many unpaid HTLCs", key.scid)));
            } else if self.is_part_pending(key) {
                openings.push((key, self.prepare_opening(key, preimage)?));
            }
        }
        openings.into_iter().for_each(|(key, opening)| self.fulfill_incoming(key, opening));
        Ok(())
    }

    /// Fails another set than `set_id` if the channel `scid` has too many waiting parts: the smallest one for the invoice of
    /// the oldest. An honest set completes within a round trip or two, so a flood of incomplete ones rarely displaces it.
    fn make_room_for_part(&mut self, set_id: u64, scid: Scid) -> Result<(), FailureCode> {
        let slot_count = usize::from(self.state.links.get(scid).peer_policy().max_htlc_count.min(MAX_SLOT_COUNT));
        let max_count = (slot_count / SLOT_SHARE_DIVISOR).clamp(MIN_WAITING_PART_COUNT, MAX_WAITING_PART_COUNT);
        let sets = &self.incomplete_sets;
        if sets.list_set_ids(scid).count() >= max_count {
            let list_others = || sets.list_set_ids(scid).filter(|id| *id != set_id).map(|id| (id, &sets.sets[&id]));
            let (_, oldest) = list_others().next().ok_or(FailureCode::IncomingChannelCongested)?;
            let rivals = list_others().filter(|(_, set)| set.invoice_index == oldest.invoice_index);
            let smallest = rivals.min_by_key(|(_, set)| self.sum_pending_parts(&set.keys));
            self.fail_incomplete_set(smallest.expect("the oldest set is among them").0);
        }
        Ok(())
    }

    fn is_part_pending(&self, key: HtlcKey) -> bool {
        self.state.circuits.get_incoming(key).is_some_and(|incoming| {
            matches!(incoming.state, IncomingState::Pending) && incoming.placement == Placement::InChannel
        })
    }

    fn sum_pending_parts(&self, keys: &[HtlcKey]) -> Msat {
        let parts = keys.iter().filter(|key| self.is_part_pending(**key));
        parts.filter_map(|key| self.state.circuits.get_incoming(*key)).map(|incoming| incoming.htlc.amount).sum()
    }
}
