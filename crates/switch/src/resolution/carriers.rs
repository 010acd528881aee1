//! The carriers that this process has added. They are not stored: one whose opening is forgotten expires, or is owed.

use std::collections::BTreeMap;

use sablewire_proto::lock::Opening;

use crate::forwarding::HtlcKey;

#[derive(Default)]
pub(crate) struct CarrierTable {
    /// By the detached HTLC that the carrier pays for.
    carriers: BTreeMap<HtlcKey, HtlcKey>,
    /// The detached HTLC and the carrier's opening, by carrier.
    subjects: BTreeMap<HtlcKey, (HtlcKey, Opening)>,
}

impl CarrierTable {
    pub fn insert_carrier(&mut self, detached_key: HtlcKey, carrier_key: HtlcKey, opening: Opening) {
        self.carriers.insert(detached_key, carrier_key);
        self.subjects.insert(carrier_key, (detached_key, opening));
    }

    pub fn find_carrier(&self, detached_key: HtlcKey) -> Option<HtlcKey> {
        self.carriers.get(&detached_key).copied()
    }

    pub fn find_subject(&self, carrier_key: HtlcKey) -> Option<(HtlcKey, Opening)> {
        self.subjects.get(&carrier_key).copied()
    }

    pub fn remove_carrier(&mut self, detached_key: HtlcKey) {
        if let Some(carrier_key) = self.carriers.remove(&detached_key) {
            self.subjects.remove(&carrier_key);
        }
    }
}
