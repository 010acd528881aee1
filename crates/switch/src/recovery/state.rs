//! Which channels the node can rely on, and the settles whose circuits a stale disk has lost.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem::take,
};

use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_proto::{
    HtlcId, LockHash, MAX_PROOF_HTLC_COUNT, Scid, Timestamp,
    lock::Opening,
    proof::{Htlc, SettledHtlc},
};

use crate::{
    forwarding::{Fingerprint, HtlcKey},
    recovery::FirstGrant,
    resolution::SyncState,
};

/// The orphan settles that one channel may add in one run. A peer can present any number of adds as retransmitted.
const MAX_ORPHAN_SETTLE_COUNT: usize = 2 * MAX_PROOF_HTLC_COUNT;

/// The orphan settles of earlier runs that are kept for a payee that has yet to show a detached HTLC.
const MAX_UNMATCHED_SETTLE_COUNT: usize = 65_536;

/// How often one channel can be removed from `rollback_scids`. Each stale start withdraws the node's release, so a peer
/// with two releases can always let the node adopt the older one, and then show the newer one.
const MAX_CLEARED_ROLLBACK_COUNT: u8 = 3;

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
    /// From then on, no earlier process can have started a payment. While a channel is stale, its peer may still serve
    /// one, so this can be in the future.
    pub end: Timestamp,
    /// Invoices and payments with a lower index are *restored*: the lost period may have changed them.
    pub first_new_invoice_index: u64,
    pub first_new_payment_index: u64,
    /// The creation time, by its receiver's clock, of the newest invoice that a rebuilt channel has carried an attempt for.
    /// It is stored in an entry of its own.
    #[borsh(skip)]
    pub max_invoice_time: Option<Timestamp>,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct RecoveryRecord {
    pub stale_scids: BTreeSet<Scid>,
    /// The ledger may have channels that were opened in the lost period.
    pub is_channel_list_stale: bool,
    /// Only an empty disk suggests `lost_period`, which is forgotten if the ledger or every channel shows no loss.
    pub may_be_new_node: bool,
    pub has_lost_data: bool,
    pub lost_period: LostPeriod,
    /// For each channel that has been stale, the first outgoing HTLC that no lost period can have decided to pay.
    pub first_new_htlc_ids: BTreeMap<Scid, HtlcId>,
    /// For channels that were paid out without this node's evidence, what it has received too much and not refunded yet,
    /// in msat. A negative value is what it has received too little.
    pub overpayments: BTreeMap<Scid, i128>,
    /// The channels that have ended a process, and have not been rebuilt from a proven loss since. A peer that has withheld
    /// a signature can show it any number of times until it is adopted.
    pub rollback_scids: BTreeSet<Scid>,
    /// How often each channel has been removed from `rollback_scids`.
    pub cleared_rollback_counts: BTreeMap<Scid, u8>,
    /// What the last record before each start has made final, until the next grant. A copy can hold that record although a
    /// power loss has dropped it from the original.
    pub last_results: Vec<ResultIndex>,
    /// Another process has had a grant in the lost period of a stale channel. It is stored in an entry of its own.
    #[borsh(skip)]
    pub has_missed_grant: bool,
}

#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub(crate) enum ResultIndex {
    CancelledInvoice(u64) = 0,
    Payment(u64) = 1,
    /// An incoming HTLC that was accepted for an invoice, or answered.
    Hold(HtlcKey) = 2,
}

#[derive(Default)]
pub(crate) struct Recovery {
    record: RecoveryRecord,
    /// Includes the stale channels.
    unverified_scids: BTreeSet<Scid>,
    /// The channels that have not been verified since a start at which no witness ruled out a rollback of the disk. Stored
    /// with `record`, because the witness of a later start knows nothing of that rollback.
    unwitnessed_scids: BTreeSet<Scid>,
    /// The channels of the disk have been added.
    has_started: bool,
    has_channel_list: bool,
    is_marked_since_start: bool,
    /// No earlier incarnation has run from this disk since it was last found stale. It is stored with `record`.
    first_new_incarnation: u64,
    /// It is stored with `record`.
    first_grant: Option<FirstGrant>,
    /// Replaces the end of the stored lost period.
    pub(super) corrected_end: Option<Timestamp>,
    /// The channels that no process has used between that time and this start.
    unused_scids: BTreeSet<Scid>,
    /// Paid incoming HTLCs whose outgoing HTLC may be an orphan, or may still become one.
    orphan_settles: BTreeMap<Fingerprint, SettledHtlc>,
    /// The keys of the `orphan_settles` from this run. A channel that was verified before a return to a memory snapshot can
    /// hide their outgoing HTLCs, so only a later run, which verifies every channel again, may prune them.
    new_fingerprints: BTreeSet<Fingerprint>,
    orphan_settle_counts: BTreeMap<Scid, usize>,
    /// For each channel whose refund request this process has answered, the first outgoing HTLC that its payout lacks.
    first_omitted_ids: BTreeMap<Scid, HtlcId>,
    is_record_changed: bool,
    changed_fingerprints: Vec<Fingerprint>,
    /// The previous process has ended because a channel showed a rollback of its memory.
    follows_rollback: bool,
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

    /// Returns whether only a rollback of the machine's memory can have removed an HTLC of `scid` from the disk.
    pub fn is_witnessed(&self, scid: Scid) -> bool {
        !self.is_channel_stale(scid) && !self.unwitnessed_scids.contains(&scid)
    }

    pub fn unwitnessed_scids(&self) -> &BTreeSet<Scid> {
        &self.unwitnessed_scids
    }

    pub fn restore_unwitnessed_scids(&mut self, scids: BTreeSet<Scid>) {
        self.unwitnessed_scids = scids;
    }

    /// No channel can hide an HTLC.
    pub fn is_complete(&self) -> bool {
        self.has_channel_list && self.unverified_scids.is_empty()
    }

    pub fn is_stale(&self) -> bool {
        self.record.is_channel_list_stale || !self.record.stale_scids.is_empty()
    }

    /// Returns whether the stored lost period explains whatever the channel `scid` shows. A disk that was found stale in
    /// an earlier run can have been rolled back again, unless a witness has ruled that out at each start since.
    pub fn is_loss_known(&self, scid: Scid) -> bool {
        self.is_channel_stale(scid)
            && (self.is_marked_since_start
                || self.unused_scids.contains(&scid)
                || !self.unwitnessed_scids.contains(&scid))
    }

    /// Records that the channel `scid` has no signature from after the stored lost period.
    pub fn exclude_later_loss(&mut self, scid: Scid) {
        self.unused_scids.insert(scid);
    }

    pub fn get_first_new_incarnation(&self) -> u64 {
        self.first_new_incarnation
    }

    pub fn set_first_new_incarnation(&mut self, incarnation: u64) {
        (self.first_new_incarnation, self.is_record_changed) = (incarnation, true);
    }

    pub fn get_first_grant(&self) -> Option<FirstGrant> {
        self.first_grant
    }

    pub fn set_first_grant(&mut self, grant: FirstGrant) {
        (self.first_grant, self.is_record_changed) = (Some(grant), true);
    }

    pub fn lost_period(&self) -> LostPeriod {
        LostPeriod { end: self.corrected_end.unwrap_or(self.record.lost_period.end), ..self.record.lost_period }
    }

    pub fn record(&self) -> &RecoveryRecord {
        &self.record
    }

    /// Adds a channel that the disk has, or that the ledger lists for the first time. One that is opened after the
    /// first list can hide nothing.
    pub fn add_channel(&mut self, scid: Scid) {
        if !self.has_channel_list {
            self.unverified_scids.insert(scid);
            self.is_record_changed |=
                self.has_started && !self.is_marked_since_start && self.unwitnessed_scids.insert(scid);
        }
        if self.record.is_channel_list_stale {
            self.record_mut().stale_scids.insert(scid);
        }
    }

    /// Call it after adding the channels of the disk. `is_witnessed` means that the disk has every write of the last process.
    pub fn record_start(&mut self, is_witnessed: bool) {
        self.has_started = true;
        if !is_witnessed && !self.unverified_scids.is_empty() {
            (self.unwitnessed_scids, self.is_record_changed) = (self.unverified_scids.clone(), true);
        }
    }

    pub fn complete_channel_list(&mut self, now: Timestamp) {
        self.has_channel_list = true;
        if self.record.is_channel_list_stale {
            self.record_mut().is_channel_list_stale = false;
            self.end_lost_period(now);
        }
    }

    pub fn verify_channel(&mut self, scid: Scid, next_htlc_id: HtlcId, now: Timestamp) {
        self.unverified_scids.remove(&scid);
        self.is_record_changed |= self.unwitnessed_scids.remove(&scid);
        if self.is_channel_stale(scid) {
            if *self.record.first_new_htlc_ids.entry(scid).or_insert(next_htlc_id) == HtlcId(0) {
                self.record.first_new_htlc_ids.remove(&scid);
            }
            self.record_mut().stale_scids.remove(&scid);
            self.end_lost_period(now);
        }
    }

    /// Stores `next_htlc_id` as the first new outgoing HTLC of `scid`, if that channel is stale and has none yet.
    pub fn record_first_new_htlc_id(&mut self, scid: Scid, next_htlc_id: HtlcId) {
        if self.is_channel_stale(scid) && !self.record.first_new_htlc_ids.contains_key(&scid) {
            self.record_mut().first_new_htlc_ids.insert(scid, next_htlc_id);
        }
    }

    /// Removes the first new outgoing HTLC id of `scid`, if that channel is stale.
    pub fn clear_first_new_htlc_id(&mut self, scid: Scid) {
        if self.is_channel_stale(scid) {
            self.record_mut().first_new_htlc_ids.remove(&scid);
        }
    }

    /// Makes every channel stale that has not been verified since the start.
    pub fn mark_stale(&mut self, lost_period: LostPeriod, may_be_new_node: bool) {
        let (stale_scids, is_channel_list_stale) = (self.unverified_scids.clone(), !self.has_channel_list);
        self.is_marked_since_start = true;
        (self.first_grant, self.corrected_end) = (self.first_grant.map(FirstGrant::restart_recovery), None);
        // `lost_period` covers every earlier rollback.
        self.unwitnessed_scids.clear();
        let record = self.record_mut();
        record.first_new_htlc_ids.retain(|scid, _| !stale_scids.contains(scid));
        *record = RecoveryRecord { stale_scids, is_channel_list_stale, may_be_new_node, lost_period, ..take(record) };
    }

    /// Makes an empty disk current, unless a missed grant or a channel has shown a loss. Its channels stay unverified.
    pub fn confirm_new_node(&mut self) {
        if self.record.may_be_new_node {
            self.record_mut().stale_scids.clear();
            self.end_lost_period(Timestamp::default());
        }
    }

    pub fn record_data_loss(&mut self) {
        let record = self.record_mut();
        (record.has_lost_data, record.may_be_new_node) = (true, false);
    }

    pub fn record_missed_grant(&mut self) {
        self.record_mut().has_missed_grant = true;
    }

    /// Keeps the lost period open until `time`, or until no channel is stale. A new node has no predecessor with another disk.
    pub fn extend_lost_period(&mut self, time: Timestamp) {
        if self.is_stale() && !self.record.may_be_new_node && self.record.lost_period.end < time {
            self.record_mut().lost_period.end = time;
        }
    }

    pub fn raise_max_invoice_time(&mut self, time: Timestamp) {
        if time > self.record.lost_period.max_invoice_time.unwrap_or_default() {
            self.record_mut().lost_period.max_invoice_time = Some(time);
        }
    }

    pub fn get_overpayment(&self, scid: Scid) -> Option<i128> {
        self.record.overpayments.get(&scid).copied()
    }

    pub fn set_overpayment(&mut self, scid: Scid, overpayment: Option<i128>) {
        if self.get_overpayment(scid) != overpayment {
            self.record_mut().overpayments.remove(&scid);
            self.record.overpayments.extend(overpayment.map(|overpayment| (scid, overpayment)));
        }
    }

    pub fn get_first_omitted_id(&self, scid: Scid) -> Option<HtlcId> {
        self.first_omitted_ids.get(&scid).copied()
    }

    pub fn set_first_omitted_id(&mut self, scid: Scid, id: Option<HtlcId>) {
        self.first_omitted_ids.remove(&scid);
        self.first_omitted_ids.extend(id.map(|id| (scid, id)));
    }

    pub fn add_orphan_settle(&mut self, scid: Scid, fingerprint: Fingerprint, settle: SettledHtlc) {
        let count = self.orphan_settle_counts.entry(scid).or_default();
        if *count < MAX_ORPHAN_SETTLE_COUNT {
            *count += 1;
            self.new_fingerprints.insert(fingerprint);
            self.set_orphan_settle(fingerprint, Some(settle));
        }
    }

    /// Removes the settle of `source`, if that pays for `outgoing`, and returns its opening.
    pub fn take_orphan_settle(&mut self, source: Fingerprint, outgoing: &Htlc) -> Option<Opening> {
        let settle = *self.orphan_settles.get(&source)?;
        (settle.opening.compute_lock_hash() == outgoing.lock.hash && settle.amount >= outgoing.amount).then(|| {
            self.set_orphan_settle(source, None);
            settle.opening
        })
    }

    /// Limits the settles of earlier runs for which no orphan exists, by dropping those with the earliest expiries.
    pub fn prune_orphan_settles(&mut self, has_orphan: impl Fn(LockHash) -> bool) {
        let unmatched = self.orphan_settles.iter().filter(|(fingerprint, settle)| {
            !self.new_fingerprints.contains(fingerprint) && !has_orphan(settle.opening.compute_lock_hash())
        });
        let mut unmatched: Vec<_> = unmatched.map(|(fingerprint, settle)| (settle.expiry, *fingerprint)).collect();
        unmatched.sort_unstable();
        for (_, fingerprint) in unmatched.into_iter().rev().skip(MAX_UNMATCHED_SETTLE_COUNT) {
            self.set_orphan_settle(fingerprint, None);
        }
    }

    pub fn orphan_settles(&self) -> &BTreeMap<Fingerprint, SettledHtlc> {
        &self.orphan_settles
    }

    pub fn set_orphan_settle(&mut self, fingerprint: Fingerprint, settle: Option<SettledHtlc>) {
        self.changed_fingerprints.push(fingerprint);
        self.orphan_settles.remove(&fingerprint);
        self.orphan_settles.extend(settle.map(|settle| (fingerprint, settle)));
    }

    pub fn restore_record(&mut self, record: RecoveryRecord) {
        (self.record, self.follows_rollback) = (record, false);
    }

    pub fn add_last_result(&mut self, result: ResultIndex) {
        self.record_mut().last_results.push(result);
    }

    pub fn take_last_results(&mut self) -> Vec<ResultIndex> {
        self.is_record_changed |= !self.record.last_results.is_empty();
        take(&mut self.record.last_results)
    }

    pub fn restore_rollback(&mut self, scid: Scid) {
        self.record.rollback_scids.insert(scid);
        self.follows_rollback = true;
    }

    /// Lets the channel `scid` end a process again. Call it only after adopting a signature that has proven a loss.
    pub fn clear_rollback(&mut self, scid: Scid) {
        let count = self.record.cleared_rollback_counts.get(&scid).copied().unwrap_or(0);
        if count < MAX_CLEARED_ROLLBACK_COUNT && self.record_mut().rollback_scids.remove(&scid) {
            self.record.cleared_rollback_counts.insert(scid, count + 1);
        }
    }

    pub fn follows_rollback(&self) -> bool {
        self.follows_rollback
    }

    pub fn has_changes(&self) -> bool {
        self.is_record_changed || !self.changed_fingerprints.is_empty()
    }

    /// Returns whether the record has changed, and the keys of the changed orphan settles.
    pub fn take_changes(&mut self) -> (bool, Vec<Fingerprint>) {
        (take(&mut self.is_record_changed), take(&mut self.changed_fingerprints))
    }

    /// Has no effect until every peer refuses the earlier processes.
    fn end_lost_period(&mut self, now: Timestamp) {
        if !self.is_stale() {
            let record = self.record_mut();
            (record.lost_period.end, record.has_missed_grant) = (record.lost_period.end.min(now), false);
            if take(&mut record.may_be_new_node) {
                record.lost_period = LostPeriod::default();
            }
        }
    }

    fn record_mut(&mut self) -> &mut RecoveryRecord {
        self.is_record_changed = true;
        &mut self.record
    }
}
