//! Which entries of the ledger's list of late settles this node has booked. A loss of blocks changes their indexes.

use std::{collections::BTreeSet, mem::take};

use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_proto::{HtlcId, Scid, ledger::LateSettle};

#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Cursor {
    /// Where the next subscription starts.
    next_index: u64,
    /// The ledger has lost every booked late settle whose key is not stored.
    are_keyless_settles_undone: bool,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct ReceivedSettlesRecord {
    cursor: Cursor,
    added_keys: Vec<(Scid, HtlcId)>,
}

#[derive(Default)]
pub(crate) struct ReceivedSettles {
    cursor: Cursor,
    saved_cursor: Cursor,
    keys: BTreeSet<(Scid, HtlcId)>,
    unsaved_keys: Vec<(Scid, HtlcId)>,
}

impl ReceivedSettles {
    pub fn get_next_index(&self) -> u64 {
        self.cursor.next_index
    }

    pub fn rewind_cursor(&mut self) {
        self.cursor.next_index = 0;
    }

    /// Returns whether `settle`, the entry at `index`, is none of the `booked_count` earlier ones.
    pub fn insert_settle(&mut self, index: u64, settle: &LateSettle, booked_count: u64) -> bool {
        // Storage formats 1 to 3 have only the count. The first subscription supplies the keys.
        let was_booked_without_key = index < booked_count && self.lacks_keys(booked_count);
        let key = (settle.scid, settle.htlc.id);
        let is_new_key = self.keys.insert(key);
        self.unsaved_keys.extend(is_new_key.then_some(key));
        self.cursor.next_index = self.cursor.next_index.max(index + 1);
        is_new_key && !was_booked_without_key
    }

    /// Reports that the ledger has sent its whole list.
    pub fn complete_list(&mut self, booked_count: u64) {
        self.cursor.are_keyless_settles_undone |= self.lacks_keys(booked_count);
    }

    fn lacks_keys(&self, booked_count: u64) -> bool {
        (self.keys.len() as u64) < booked_count && !self.cursor.are_keyless_settles_undone
    }

    pub fn has_changes(&self) -> bool {
        self.cursor != self.saved_cursor || !self.unsaved_keys.is_empty()
    }

    pub fn take_change(&mut self) -> Option<ReceivedSettlesRecord> {
        self.has_changes().then(|| {
            self.saved_cursor = self.cursor;
            ReceivedSettlesRecord { cursor: self.cursor, added_keys: take(&mut self.unsaved_keys) }
        })
    }

    /// Returns `None` for the initial state.
    pub fn build_snapshot_record(&self) -> Option<ReceivedSettlesRecord> {
        (self.cursor != Cursor::default() || !self.keys.is_empty())
            .then(|| ReceivedSettlesRecord { cursor: self.cursor, added_keys: self.keys.iter().copied().collect() })
    }

    pub fn restore_record(&mut self, record: ReceivedSettlesRecord) {
        self.cursor = record.cursor;
        self.keys.extend(record.added_keys);
    }
}

#[cfg(test)]
mod tests {
    use sablewire_proto::{Msat, Preimage, Tick, lock::Opening, proof::SettledHtlc};

    use super::*;

    #[test]
    fn count_of_an_earlier_format_covers_only_the_first_list() {
        let create_settle = |id| {
            let opening = Opening::plain(Preimage([0; 32]));
            LateSettle {
                scid: Scid(1),
                htlc: SettledHtlc { id: HtlcId(id), amount: Msat(1), expiry: Tick(0), opening },
            }
        };
        let (mut settles, booked_count) = (ReceivedSettles::default(), 2);
        assert!(!settles.insert_settle(0, &create_settle(0), booked_count));
        settles.complete_list(booked_count);
        settles.rewind_cursor();
        assert!(!settles.insert_settle(0, &create_settle(0), booked_count));
        assert!(settles.insert_settle(1, &create_settle(7), booked_count));
    }
}
