//! What a pair's pending HTLCs say about its next one: its rank, and whether the pair has stalled.
//!
//! A rank orders HTLCs as weighted fair queueing would. It is the load that a channel would carry if every sender held
//! as much, in proportion to its reputation, as this HTLC's sender does. So senders with the share `s` of the
//! reputation hold about `s * r` at ranks up to `r`, however many identities they use. Each hop checks the received
//! rank against its own records, so forging a lower one gains nothing. A higher one hides an HTLC from its sender's
//! later ones, so the pair limit and the backlog also have bounds that ignore ranks.

use crate::{
    signal::Rank,
    stall::Progress,
    tuning::TUNING,
    types::{Grant, RankClasses, Request},
    usage::{Change, Usage},
};

/// Class `c` holds the ranks up to `2^c`, and the last class also all greater ones.
pub(crate) const CLASS_COUNT: usize = 40;
/// The unit in which liquidity is ranked.
const UNIT_MSAT: u64 = 1000;

pub(crate) struct PendingHtlcs {
    /// The slots, and the units of liquidity, that each rank class holds.
    class_sums: [[u64; CLASS_COUNT]; 2],
    all_progress: Progress,
    endorsed_progress: Progress,
    /// The last fulfill that was not tiny, since the pair last had no pending HTLC.
    pub served_at_ms: Option<u64>,
}

impl PendingHtlcs {
    pub const EMPTY: Self = Self {
        class_sums: [[0; CLASS_COUNT]; 2],
        all_progress: Progress::EMPTY,
        endorsed_progress: Progress::EMPTY,
        served_at_ms: None,
    };

    pub fn apply_change(&mut self, change: Change, grant: &Grant) {
        let sizes = compute_sizes(grant.amount_msat);
        for ((sums, class), size) in self.class_sums.iter_mut().zip(grant.rank_classes).zip(sizes) {
            let sum = &mut sums[usize::from(class).min(CLASS_COUNT - 1)];
            *sum = if change == Change::Occupy { sum.saturating_add(size) } else { sum.saturating_sub(size) };
        }
        self.all_progress.apply_change(change, grant.added_at_ms);
        if grant.is_endorsed {
            self.endorsed_progress.apply_change(change, grant.added_at_ms);
        }
    }

    pub fn record_fulfill(&mut self) {
        self.all_progress.record_fulfill();
        self.endorsed_progress.record_fulfill();
    }

    pub fn has_customers(&self, now_ms: u64) -> bool {
        self.served_at_ms.is_some_and(|time_ms| now_ms.saturating_sub(time_ms) as f64 <= TUNING.customer_window_ms)
    }

    /// Returns the lowest rank, no lower than the received one, that the pair's HTLCs leave for `request`. `stall`
    /// multiplies only what the pair holds, so that the stalls of successive hops do not compound.
    pub fn find_rank(&self, request: &Request, stall: f64) -> (Rank, RankClasses) {
        let (claimed, size) = (request.headroom.decode_rank(), compute_sizes(request.amount_msat)[1] as f64);
        let slot_sums = request.unsettled_counts.add_to_slot_sums(self.class_sums[0]);
        let (slots, slot_class) = find_free_class(&slot_sums, claimed.slots, 1.0, stall);
        let (liquidity, liquidity_class) = find_free_class(&self.class_sums[1], claimed.liquidity * size, size, stall);
        (Rank { slots, liquidity: liquidity / size }, [slot_class, liquidity_class])
    }

    /// Returns what `classes` and all lower ones hold.
    pub fn sum_usage_through(&self, classes: RankClasses) -> Usage {
        let [htlc_count, unit_count] = [0, 1].map(|index| {
            self.class_sums[index][..=usize::from(classes[index])].iter().copied().fold(0, u64::saturating_add)
        });
        Usage { htlc_count: htlc_count as u32, amount_msat: unit_count.saturating_mul(UNIT_MSAT) }
    }

    /// Honest swaps are slow and unendorsed, so only endorsed HTLCs stall an endorsed one.
    pub fn get_progress(&self, is_endorsed: bool) -> &Progress {
        if is_endorsed { &self.endorsed_progress } else { &self.all_progress }
    }
}

fn compute_sizes(amount_msat: u64) -> [u64; 2] {
    [1, amount_msat.div_ceil(UNIT_MSAT).max(1)]
}

fn find_free_class(sums: &[u64; CLASS_COUNT], claimed: f64, size: f64, stall: f64) -> (f64, u8) {
    let (mut class, mut bound, mut load) = (0, 1.0, size + sums[0] as f64);
    while claimed.max(load) > bound && class + 1 < CLASS_COUNT {
        class += 1;
        bound *= 2.0;
        load += sums[class] as f64;
    }
    (claimed.max(stall * load), class as u8)
}
