//! Which channels the node can rely on, and the settles whose circuits a stale disk has lost.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem::take,
};

use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_proto::{
    InstanceId, LockHash, MAX_PROOF_HTLC_COUNT, Scid, Tick, Timestamp,
    lock::Opening,
    proof::{HashLock, Htlc, SettledHtlc},
};

use crate::resolver::SyncState;

/// The orphan settles that one channel may add in one run. A peer can present any number of adds as retransmitted.
const MAX_ORPHAN_SETTLE_COUNT: usize = 2 * MAX_PROOF_HTLC_COUNT;

/// What the driver has found out about the data directory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum DiskState {
    /// Nothing suggests that a durable write is missing.
    Current,
    /// The node is new, or has lost everything.
    #[default]
    Empty,
    /// A restored backup, a copy, or a disk that a witness is ahead of.
    Stale,
}

/// The time between a backup and the loss of the disk. The default means that there was none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct LostPeriod {
    /// The start of the process that found its disk stale.
    pub end: Timestamp,
    /// Invoices and payments with a lower index are *restored*: the lost period may have changed them.
    pub first_new_invoice_index: u64,
    pub first_new_payment_index: u64,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct RecoveryRecord {
    pub stale_scids: BTreeSet<Scid>,
    /// The ledger may have channels that were opened in the lost period.
    pub is_channel_list_stale: bool,
    /// Only an empty disk suggests `lost_period`, which is forgotten if no channel shows a loss.
    pub may_be_new_node: bool,
    pub has_lost_data: bool,
    pub lost_period: LostPeriod,
    /// The instances that have asked the ledger for this node, from the last granted one on.
    pub instance_ids: Vec<InstanceId>,
}

#[derive(Default)]
pub(crate) struct Recovery {
    record: RecoveryRecord,
    /// Includes the stale channels.
    unverified_scids: BTreeSet<Scid>,
    has_channel_list: bool,
    /// Paid incoming HTLCs whose outgoing HTLC may be an orphan, or may still become one.
    orphan_settles: BTreeMap<HashLock, SettledHtlc>,
    orphan_settle_counts: BTreeMap<Scid, usize>,
    is_record_changed: bool,
    changed_locks: Vec<HashLock>,
}

impl Recovery {
    pub fn get_sync_state(&self, scid: Scid) -> SyncState {
        if self.record.stale_scids.contains(&scid) {
            SyncState::Stale
        } else if self.unverified_scids.contains(&scid) {
            SyncState::Unverified
        } else {
            SyncState::Verified
        }
    }

    pub fn is_verified(&self, scid: Scid) -> bool {
        self.get_sync_state(scid) == SyncState::Verified
    }

    pub fn is_channel_stale(&self, scid: Scid) -> bool {
        self.get_sync_state(scid) == SyncState::Stale
    }

    /// No channel can hide an HTLC.
    pub fn is_complete(&self) -> bool {
        self.has_channel_list && self.unverified_scids.is_empty()
    }

    pub fn is_stale(&self) -> bool {
        self.record.is_channel_list_stale || !self.record.stale_scids.is_empty()
    }

    pub fn lost_period(&self) -> LostPeriod {
        self.record.lost_period
    }

    pub fn record(&self) -> &RecoveryRecord {
        &self.record
    }

    /// Adds a channel that the disk has, or that the ledger lists for the first time. One that is opened after the
    /// first list can hide nothing.
    pub fn add_channel(&mut self, scid: Scid) {
        if !self.has_channel_list {
            self.unverified_scids.insert(scid);
        }
        if self.record.is_channel_list_stale {
            self.record_mut().stale_scids.insert(scid);
        }
    }

    pub fn complete_channel_list(&mut self) {
        self.has_channel_list = true;
        if self.record.is_channel_list_stale {
            self.record_mut().is_channel_list_stale = false;
            self.confirm_new_node();
        }
    }

    pub fn verify_channel(&mut self, scid: Scid) {
        self.unverified_scids.remove(&scid);
        if self.is_channel_stale(scid) {
            self.record_mut().stale_scids.remove(&scid);
            self.confirm_new_node();
        }
    }

    /// Makes every channel stale that has not been verified since the start.
    pub fn mark_stale(&mut self, lost_period: LostPeriod, may_be_new_node: bool) {
        let (stale_scids, is_channel_list_stale) = (self.unverified_scids.clone(), !self.has_channel_list);
        let record = self.record_mut();
        *record = RecoveryRecord { stale_scids, is_channel_list_stale, may_be_new_node, lost_period, ..take(record) };
    }

    pub fn record_data_loss(&mut self) {
        let record = self.record_mut();
        (record.has_lost_data, record.may_be_new_node) = (true, false);
    }

    /// Must be durable before the ledger hears of `instance_id`.
    pub fn add_instance(&mut self, instance_id: InstanceId) {
        if !self.record.instance_ids.contains(&instance_id) {
            self.record_mut().instance_ids.push(instance_id);
        }
    }

    /// Handles the ledger's grant to `instance_id`. Returns whether `previous_owner` ran from another disk.
    pub fn record_grant(&mut self, instance_id: InstanceId, previous_owner: Option<InstanceId>) -> bool {
        let is_foreign = previous_owner.is_some_and(|owner| !self.record.instance_ids.contains(&owner));
        if self.record.instance_ids != [instance_id] {
            self.record_mut().instance_ids = vec![instance_id];
        }
        is_foreign
    }

    pub fn add_orphan_settle(&mut self, scid: Scid, settle: SettledHtlc) {
        let count = self.orphan_settle_counts.entry(scid).or_default();
        if *count < MAX_ORPHAN_SETTLE_COUNT {
            *count += 1;
            self.set_orphan_settle(settle.to_htlc().lock, Some(settle));
        }
    }

    /// Removes the settle that pays for `outgoing`, and returns its opening. It is the one with the same lock and the
    /// next later expiry, up to `max_expiry`: a route can cross a node more than once.
    pub fn take_orphan_settle(&mut self, outgoing: &Htlc, max_expiry: Tick) -> Option<Opening> {
        let first_lock = HashLock { expiry: outgoing.lock.expiry.saturating_add(1), ..outgoing.lock };
        let (&lock, &settle) = self.orphan_settles.range(first_lock..).next()?;
        (lock.hash == outgoing.lock.hash && lock.expiry <= max_expiry && settle.amount >= outgoing.amount).then(|| {
            self.set_orphan_settle(lock, None);
            settle.opening
        })
    }

    /// Drops the settles for which no orphan exists.
    pub fn prune_orphan_settles(&mut self, has_orphan: impl Fn(LockHash) -> bool) {
        let unused_locks: Vec<_> = self.orphan_settles.keys().copied().filter(|lock| !has_orphan(lock.hash)).collect();
        unused_locks.into_iter().for_each(|lock| self.set_orphan_settle(lock, None));
    }

    pub fn orphan_settles(&self) -> &BTreeMap<HashLock, SettledHtlc> {
        &self.orphan_settles
    }

    pub fn set_orphan_settle(&mut self, lock: HashLock, settle: Option<SettledHtlc>) {
        self.changed_locks.push(lock);
        self.orphan_settles.remove(&lock);
        self.orphan_settles.extend(settle.map(|settle| (lock, settle)));
    }

    pub fn restore_record(&mut self, record: RecoveryRecord) {
        self.record = record;
    }

    pub fn has_changes(&self) -> bool {
        self.is_record_changed || !self.changed_locks.is_empty()
    }

    /// Returns whether the record has changed, and the keys of the changed orphan settles.
    pub fn take_changes(&mut self) -> (bool, Vec<HashLock>) {
        (take(&mut self.is_record_changed), take(&mut self.changed_locks))
    }

    fn confirm_new_node(&mut self) {
        if !self.is_stale() && take(&mut self.record.may_be_new_node) {
            self.record_mut().lost_period = LostPeriod::default();
        }
    }

    fn record_mut(&mut self) -> &mut RecoveryRecord {
        self.is_record_changed = true;
        &mut self.record
    }
}
