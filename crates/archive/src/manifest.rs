//! What the owner of an archive stores about it.

use borsh::{BorshDeserialize, BorshSerialize};

/// The latest times among some records.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TimeBounds {
    pub created_at_ms: u64,
    pub expires_at_ms: u64,
}

impl TimeBounds {
    pub fn union(self, other: Self) -> Self {
        Self {
            created_at_ms: self.created_at_ms.max(other.created_at_ms),
            expires_at_ms: self.expires_at_ms.max(other.expires_at_ms),
        }
    }

    pub(crate) fn add_to(self, total: &mut Option<Self>) {
        *total = Some(self.union(total.unwrap_or_default()));
    }
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Manifest {
    pub(crate) next_id: u64,
    pub(crate) segments: Vec<SegmentInfo>,
    /// Of the expired records that retention has dropped.
    pub(crate) dropped: Option<TimeBounds>,
    /// Of the damaged segments that an earlier release has dropped before all their records had expired.
    pub(crate) lost: Option<TimeBounds>,
}

#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct SegmentInfo {
    pub id: u64,
    /// The `id` of the newest batch among its records. Retention starts at the lowest.
    pub batch_id: u64,
    pub record_count: u64,
    /// Of the keys in the filter.
    pub key_count: u64,
    pub bounds: TimeBounds,
    /// Estimated from a sample.
    pub median_expiry_ms: u64,
    pub block_table_offset: u64,
    pub filter_offset: u64,
    pub length: u64,
    /// The CRC-32 of the block tables and the filter.
    pub checksum: u32,
}
