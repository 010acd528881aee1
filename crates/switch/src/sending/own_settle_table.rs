//! The node's decisions to pay its own payments, for as long as only its disk has them.

use std::{
    collections::{BTreeMap, VecDeque},
    mem::take,
};

use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_proto::{HtlcId, Scid, Tick, lock::Opening, wire::RouteQueue};

use crate::{
    forwarding::{HtlcKey, RegistryProgress},
    runtime::{Outbox, Sequence},
};

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct OwnSettle {
    pub payment_index: u64,
    pub opening: Opening,
    /// A registration before this tick makes every hop owed. `None` if none does, and for an attempt of formats 1 to 3.
    pub final_expiry: Option<Tick>,
    /// The decision follows from the registry, so every process of this node makes it.
    pub is_owed: bool,
    /// The record that holds the decision.
    #[borsh(skip)]
    pub sequence: Sequence,
    #[borsh(skip)]
    pub queue: Option<RouteQueue>,
    #[borsh(skip)]
    pub registry: RegistryProgress,
}

/// Each entry has the key of its payment's outgoing HTLC, and outlasts that HTLC's record.
#[derive(Default)]
pub(crate) struct OwnSettleTable {
    settles: BTreeMap<HtlcKey, OwnSettle>,
    /// The decisions that await their record, oldest first.
    unsynced_keys: VecDeque<(Sequence, HtlcKey)>,
    changed_keys: Vec<HtlcKey>,
}

impl OwnSettleTable {
    pub fn get(&self, key: HtlcKey) -> Option<&OwnSettle> {
        self.settles.get(&key)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&HtlcKey, &OwnSettle)> {
        self.settles.iter()
    }

    pub fn list_keys(&self, scid: Scid) -> Vec<HtlcKey> {
        let range = HtlcKey { scid, id: HtlcId(0) }..=HtlcKey { scid, id: HtlcId(u64::MAX) };
        self.settles.range(range).map(|(key, _)| *key).collect()
    }

    pub fn insert(&mut self, key: HtlcKey, settle: OwnSettle) {
        self.unsynced_keys.extend((settle.sequence != Sequence::default()).then_some((settle.sequence, key)));
        self.changed_keys.push(key);
        self.settles.insert(key, settle);
    }

    pub fn remove(&mut self, key: HtlcKey) -> Option<OwnSettle> {
        self.settles.remove(&key).inspect(|_| self.changed_keys.push(key))
    }

    pub fn set_progress(&mut self, key: HtlcKey, progress: RegistryProgress) {
        if let Some(settle) = self.settles.get_mut(&key) {
            settle.registry = progress;
        }
    }

    /// Returns false if the outgoing HTLC `key` has a decision that awaits its record.
    pub fn is_durable(&self, key: HtlcKey, outbox: &Outbox) -> bool {
        self.get(key).is_none_or(|settle| outbox.is_durable(settle.sequence))
    }

    /// Returns the record of the oldest decision that `pop_durable_key` has not returned.
    pub fn find_awaited_sequence(&self) -> Option<Sequence> {
        self.unsynced_keys.front().map(|(sequence, _)| *sequence)
    }

    pub fn pop_durable_key(&mut self, outbox: &Outbox) -> Option<HtlcKey> {
        self.find_awaited_sequence().filter(|sequence| outbox.is_durable(*sequence))?;
        self.unsynced_keys.pop_front().map(|(_, key)| key)
    }

    pub fn has_changes(&self) -> bool {
        !self.changed_keys.is_empty()
    }

    pub fn take_changes(&mut self) -> Vec<HtlcKey> {
        take(&mut self.changed_keys)
    }
}
