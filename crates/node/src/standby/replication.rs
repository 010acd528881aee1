//! The driver's end of the replication. It does not depend on how a record becomes durable locally.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use sablewire_api::MemberRole;
use sablewire_proto::ledger::{LedgerEvent, NodeGrant, Ownership, StandbyEvent};
use sablewire_switch::{ExitReason, Sequence, Switch};

use super::{
    Pair,
    membership::write_refused_version,
    pair::ReservedForPair,
    primary::{Command, PrimaryHandle},
    storage_probe::StorageProbe,
};
use crate::driver::DriverHandle;

/// With this many records awaiting the standby, further input joins one later record.
const MAX_AWAITED_RECORD_COUNT: u64 = 64;

pub struct Replication {
    pair: Arc<Pair>,
    driver: DriverHandle,
    /// `None` until this process has a grant and a standby.
    primary: Option<Arc<PrimaryHandle>>,
    submitted_sequence: Sequence,
    confirmed_sequence: Sequence,
    error: Option<anyhow::Error>,
    is_contested: bool,
    /// The ledger's record names another address as the primary.
    is_partner_primary: bool,
    /// Of the last record from the ledger.
    record_version: u64,
    /// See [`Self::defer_acquisition`].
    is_acquisition_deferred: bool,
    /// The last record shows a later grant to another address, and no standby.
    is_removed: bool,
}

impl Replication {
    pub fn new(pair: Arc<Pair>, driver: DriverHandle) -> Self {
        let (primary, submitted_sequence, confirmed_sequence, error) = Default::default();
        Self {
            pair,
            driver,
            primary,
            submitted_sequence,
            confirmed_sequence,
            error,
            is_contested: false,
            is_partner_primary: false,
            record_version: 0,
            is_acquisition_deferred: false,
            is_removed: false,
        }
    }

    /// Call it for every record before its local write, which then overlaps the standby's.
    pub fn submit_record(&mut self, sequence: Sequence, record: &[u8]) {
        self.submitted_sequence = sequence;
        self.primary.iter().for_each(|primary| primary.submit_record(sequence.0, record));
    }

    /// Returns the newest record whose outputs may leave the process, if those through `local_sequence` are durable
    /// here. Fails with `ExitReason::Superseded` once the standby has taken over.
    pub fn limit_sequence(&mut self, local_sequence: Sequence) -> anyhow::Result<Sequence> {
        self.error.take().map_or(Ok(()), Err)?;
        let sequence = match &self.primary {
            Some(primary) => Sequence(primary.limit_sequence(local_sequence.0)?),
            None => local_sequence,
        };
        self.confirmed_sequence = self.confirmed_sequence.max(sequence);
        Ok(self.confirmed_sequence)
    }

    /// Returns whether an output can have to wait for a standby.
    pub fn is_active(&self) -> bool {
        self.primary.is_some()
    }

    pub fn take_storage_probe(&self) -> Option<Arc<StorageProbe>> {
        self.primary.as_ref()?.take_storage_probe()
    }

    pub fn is_backlog_full(&self) -> bool {
        self.primary.as_ref().is_some_and(|primary| primary.count_awaited_records() >= MAX_AWAITED_RECORD_COUNT)
    }

    /// Waits until [`Self::limit_sequence`] may have another result. Cancellation safe.
    pub fn wait_for_progress(&self) -> impl Future<Output = ()> + use<> {
        let primary = self.primary.clone();
        async move {
            match primary {
                Some(primary) => primary.driver_waker.notified().await,
                None => std::future::pending().await,
            }
        }
    }

    /// Call it at each connection to the ledger. Returns whether `switch` must not ask for the node before the ledger's record is
    /// known. After `standby remove`, the ledger would grant it to the removed member, whose disk lacks the other member's records.
    pub fn defer_acquisition(&mut self, switch: &Switch) -> bool {
        let membership = self.pair.get_membership();
        self.is_acquisition_deferred = switch.get_grant().is_none()
            && self.pair.is_member()
            && (membership.lineage > 0 || self.pair.has_member_marker)
            && !membership.is_forced
            && !self.pair.is_takeover.load(Relaxed);
        self.is_acquisition_deferred
    }

    pub fn is_acquisition_deferred(&self) -> bool {
        self.is_acquisition_deferred
    }

    /// Returns whether the switch may ask for the node. Otherwise the process ends, and becomes a standby.
    pub fn resume_acquisition(&mut self) -> bool {
        self.is_acquisition_deferred = false;
        if self.is_removed {
            tracing::warn!("another member has had the node since this one, and may have newer data");
            self.error.get_or_insert(ExitReason::Superseded.into());
        }
        !self.is_removed
    }

    /// Call it before `switch` gets `event`. Returns whether it should get it.
    pub fn observe_event(&mut self, event: &LedgerEvent, switch: &Switch) -> bool {
        let result = match event {
            LedgerEvent::Standby(event) => self.handle_standby_event(event, switch),
            LedgerEvent::Ownership(Ownership::Granted(grant)) if switch.get_grant().is_none() => {
                self.handle_grant(grant.body, switch)
            }
            LedgerEvent::Ownership(Ownership::Contested) => {
                self.is_contested = true;
                Ok(())
            }
            LedgerEvent::Ownership(Ownership::Refused) => {
                let has_other_owner = self.is_contested || switch.get_grant().is_some();
                if switch.is_disk_token_missing() && !has_other_owner && !self.is_partner_primary {
                    tracing::warn!("data_directory lacks a write that the ledger has seen; the other member is newer");
                }
                self.pair.is_second_copy.store(has_other_owner && !self.is_partner_primary, Relaxed);
                self.pair.reservation.lock().unwrap().take_if(|_| has_other_owner);
                // After a refused takeover, `DiskClaim::Current` can still succeed.
                if !has_other_owner && !self.is_partner_primary && !self.pair.is_takeover.load(Relaxed) {
                    let result = write_refused_version(&self.pair.get_config().data_directory, self.record_version);
                    self.error = self.error.take().or(result.err());
                }
                // The connections stay open until the peers have heard of the new primary.
                return !self.primary.as_ref().is_some_and(|primary| primary.is_handing_over());
            }
            _ => Ok(()),
        };
        self.error = self.error.take().or(result.err());
        true
    }

    fn handle_standby_event(&mut self, event: &StandbyEvent, switch: &Switch) -> anyhow::Result<()> {
        if let StandbyEvent::Record(record) = event {
            self.record_version = record.version;
            self.is_partner_primary = record.primary.address != self.pair.member.address;
            self.is_removed = self.is_partner_primary
                && record.standby.is_none()
                && record.incarnation > switch.get_disk_incarnation();
            let standby = record.standby.as_ref().filter(|_| record.find_partner(&self.pair.member.address).is_none());
            *self.pair.reservation.lock().unwrap() =
                standby.map(|standby| ReservedForPair(record.primary.address.clone(), standby.address.clone()));
        }
        match (event, switch.get_grant()) {
            (StandbyEvent::Record(record), None) => {
                record.find_partner(&self.pair.member.address).map_or(Ok(()), |partner| self.pair.set_partner(partner))
            }
            (StandbyEvent::Offer(standby), Some(grant)) => {
                self.start_primary(grant.body)?.send_command(Command::Connect(standby.clone()));
                Ok(())
            }
            _ => Ok(()),
        }
    }

    fn handle_grant(&mut self, grant: NodeGrant, switch: &Switch) -> anyhow::Result<()> {
        crate::unused_seed::remove_marker(&self.pair.get_config().seed_file);
        self.pair.may_replace_lost_disk.store(false, Relaxed);
        if self.pair.is_member() {
            let may_lack_writes = switch.is_disk_unconfirmed()
                || switch.is_disk_token_missing()
                || self.pair.may_be_rolled_back.load(Relaxed);
            self.pair.update_membership(|membership| {
                (membership.session, membership.was_refused, membership.is_forced) = (None, false, false);
                membership.update_lineage(grant, may_lack_writes);
            })?;
            self.start_primary(grant)?;
        }
        self.pair.update_status(|status| {
            // The thread may already have seen a newer grant.
            if status.incarnation <= grant.incarnation {
                (status.role, status.incarnation) = (MemberRole::Primary, grant.incarnation);
            }
        });
        Ok(())
    }

    fn start_primary(&mut self, grant: NodeGrant) -> anyhow::Result<&PrimaryHandle> {
        if self.primary.is_none() {
            self.primary =
                Some(PrimaryHandle::spawn(&self.pair, self.driver.clone(), grant, self.submitted_sequence.0)?);
        }
        Ok(self.primary.as_ref().expect("it was just started"))
    }
}
