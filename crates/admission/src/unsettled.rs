//! The fulfilled HTLCs that await their settle. Their sender holds them, so they raise its rank and have no price
//! in reputation. See journal/withheld-settles.md.

use foldhash::HashMap;

use crate::{
    pending::CLASS_COUNT,
    tuning::TUNING,
    types::{Grant, Request},
    usage::Usage,
};

/// The unsettled HTLCs of a channel that no registration will end, while they are a load that makes forwards prepay.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WithheldLoad {
    pub(crate) htlc_count: u32,
    /// They and the pending HTLCs leave unendorsed HTLCs few slots.
    pub(crate) takes_slots: bool,
}

impl WithheldLoad {
    /// Returns `None` unless the `unclaimable` HTLCs take the slots or the liquidity, together with the `pending` ones.
    pub fn detect_load(request: &Request, pending: Usage, unclaimable: Usage) -> Option<Self> {
        let Usage { htlc_count, amount_msat } = unclaimable;
        if u64::from(htlc_count) <= TUNING.usual_unsettled_count {
            return None;
        }
        let slot_limit = f64::from(request.slot_limit);
        let takes_slots = f64::from(htlc_count) > TUNING.min_withheld_share * slot_limit
            && f64::from(htlc_count + pending.htlc_count) >= TUNING.max_unpriced_slot_share * slot_limit;
        let limit_msat = request.balance_msat.saturating_add(amount_msat).min(request.max_in_flight_msat);
        let max_msat = TUNING.min_prepaid_liquidity_share * limit_msat as f64;
        let takes_liquidity =
            amount_msat as f64 >= max_msat / 2.0 && (amount_msat + pending.amount_msat) as f64 >= max_msat;
        (takes_slots || takes_liquidity).then_some(Self { htlc_count, takes_slots })
    }
}

/// The unsettled forwards of one outgoing channel, by incoming channel id.
#[derive(Default)]
pub struct UnsettledHtlcs(HashMap<u64, UnsettledCounts>);

/// The number of unsettled HTLCs in each rank class for slots.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UnsettledCounts([u16; CLASS_COUNT]);

impl UnsettledHtlcs {
    pub fn add_grant(&mut self, grant: &Grant) {
        self.change_count(grant, 1);
    }

    pub fn remove_grant(&mut self, grant: &Grant) {
        self.change_count(grant, -1);
    }

    pub fn sum_counts(&self, incoming_channel_ids: impl Iterator<Item = u64>) -> UnsettledCounts {
        let mut sums = UnsettledCounts::ZERO;
        for counts in incoming_channel_ids.filter_map(|channel_id| self.0.get(&channel_id)) {
            sums.0.iter_mut().zip(counts.0).for_each(|(sum, count)| *sum = sum.saturating_add(count));
        }
        sums
    }

    fn change_count(&mut self, grant: &Grant, change: i16) {
        let Some(channel_id) = grant.incoming_channel_id else { return };
        let counts = self.0.entry(channel_id).or_insert(UnsettledCounts::ZERO);
        let count = &mut counts.0[usize::from(grant.rank_classes[0]).min(CLASS_COUNT - 1)];
        *count = count.saturating_add_signed(change);
        if *counts == UnsettledCounts::ZERO {
            self.0.remove(&channel_id);
        }
    }
}

impl UnsettledCounts {
    pub const ZERO: Self = Self([0; CLASS_COUNT]);

    /// Returns `slot_sums` plus these counts, without the `usual_unsettled_count` HTLCs of the lowest ranks.
    pub(crate) fn add_to_slot_sums(&self, mut slot_sums: [u64; CLASS_COUNT]) -> [u64; CLASS_COUNT] {
        let mut exempt_count = TUNING.usual_unsettled_count;
        for (sum, count) in slot_sums.iter_mut().zip(self.0.map(u64::from)) {
            *sum += count.saturating_sub(exempt_count);
            exempt_count = exempt_count.saturating_sub(count);
        }
        slot_sums
    }
}
