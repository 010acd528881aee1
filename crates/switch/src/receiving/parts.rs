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
    receiving::InvoiceRecord,
    resolution::measure_ms_until_margin,
    runtime::{NodeTime, Task},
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
    lock_hash: LockHash,
    total: Msat,
    started_at: NodeTime,
    keys: Vec<HtlcKey>,
    /// A lost period may have completed the set.
    may_be_claimed: bool,
}

#[derive(Default)]
pub(crate) struct IncompleteSets {
    /// By invoice index.
    sets: BTreeMap<u64, IncompleteSet>,
    /// The channel of each part, the start and the invoice index of its set, and its id.
    parts_by_channel: BTreeSet<(Scid, NodeTime, u64, HtlcId)>,
}

/// What the receiver's onion layer says about a part.
#[derive(Clone, Copy)]
pub(super) struct PartTerms {
    pub total: Msat,
    pub payment_id: Option<PaymentId>,
    pub may_be_claimed: bool,
}

impl IncompleteSets {
    fn remove_set(&mut self, index: u64) -> Option<IncompleteSet> {
        let set = self.sets.remove(&index)?;
        set.keys.iter().for_each(|key| _ = self.parts_by_channel.remove(&(key.scid, set.started_at, index, key.id)));
        Some(set)
    }

    /// Returns the invoice index of each part on the channel `scid`, the oldest set first.
    fn list_invoice_indices(&self, scid: Scid) -> impl Iterator<Item = u64> {
        let parts = self.parts_by_channel.range((scid, NodeTime(0), 0, HtlcId(0))..);
        parts.take_while(move |part| part.0 == scid).map(|part| part.2)
    }
}

impl Switch {
    /// Adds the part `key`, which the invoice `record` could accept, to its set. The invoice accepts a complete set.
    pub(super) fn collect_part(
        &mut self,
        record: &InvoiceRecord,
        key: HtlcKey,
        htlc: &Htlc,
        PartTerms { total, payment_id, may_be_claimed }: PartTerms,
    ) -> Result<(), FailureCode> {
        let (index, lock_hash) = (record.index, htlc.lock.hash);
        let earlier_keys = match self.incomplete_sets.sets.get(&index) {
            Some(set) if set.lock_hash != lock_hash => return Err(FailureCode::InvoicePaymentPending),
            Some(set) if set.total != total || set.keys.len() == MAX_PART_COUNT => {
                return Err(FailureCode::PaymentRejected);
            }
            set => set.map_or(&[][..], |set| &set.keys),
        };
        if self.sum_pending_parts(earlier_keys).saturating_add(htlc.amount) >= total {
            let Self { context, state, incomplete_sets, .. } = self;
            let mut keys = incomplete_sets.remove_set(index).map(|set| set.keys).unwrap_or_default();
            keys.retain(|key| state.circuits.get_incoming(*key).is_some_and(|part| part.is_unanswered()));
            keys.push(key);
            context.waits.cancel(Task::IncompleteSet { index });
            let remaining_ms =
                measure_ms_until_margin(context, htlc.lock.deadline()).saturating_sub(record.invoice.hold_ms);
            let max_claim_window_ms = remaining_ms - SETTLE_WAIT_MS.min(remaining_ms.div_ceil(2));
            state.invoices.record_accepted_parts(index, total, max_claim_window_ms, keys);
            state.invoices.accept_htlc(context, record, key, htlc, payment_id);
            return Ok(());
        }
        self.make_room_for_part(index, key.scid)?;
        let Self { context, state, incomplete_sets, .. } = self;
        let set = incomplete_sets.sets.entry(index).or_insert_with(|| {
            let extra_ms = SET_TIMEOUT_ROUND_TRIP_COUNT * u64::from(state.links.get(key.scid).get_round_trip_ms());
            context.schedule_after(Task::IncompleteSet { index }, SET_TIMEOUT_MS + extra_ms.min(SET_TIMEOUT_MS));
            IncompleteSet { lock_hash, total, started_at: context.now(), keys: Vec::new(), may_be_claimed }
        });
        set.keys.push(key);
        set.may_be_claimed |= may_be_claimed;
        incomplete_sets.parts_by_channel.insert((key.scid, set.started_at, index, key.id));
        Ok(())
    }

    /// Fails the parts of the incomplete set of the invoice `index`.
    pub(crate) fn fail_incomplete_set(&mut self, index: u64) {
        let Some(set) = self.incomplete_sets.remove_set(index) else { return };
        self.context.waits.cancel(Task::IncompleteSet { index });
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

    /// Fails the oldest other set on the channel `scid` if that has too many waiting parts. An honest set completes within
    /// a round trip or two, so a flood of incomplete ones rarely displaces it.
    fn make_room_for_part(&mut self, index: u64, scid: Scid) -> Result<(), FailureCode> {
        let slot_count = usize::from(self.state.links.get(scid).peer_policy().max_htlc_count.min(MAX_SLOT_COUNT));
        let max_count = (slot_count / SLOT_SHARE_DIVISOR).clamp(MIN_WAITING_PART_COUNT, MAX_WAITING_PART_COUNT);
        if self.incomplete_sets.list_invoice_indices(scid).count() >= max_count {
            let oldest_index = self.incomplete_sets.list_invoice_indices(scid).find(|other| *other != index);
            self.fail_incomplete_set(oldest_index.ok_or(FailureCode::IncomingChannelCongested)?);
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
