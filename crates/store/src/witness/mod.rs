//! Tells a restart from a restore: whether a log's directory still holds every record that was ever confirmed.
//!
//! The evidence is an *origin* file in the directory, which names the files that the log was written to, and a
//! *counter* in tmpfs, which holds the log's newest durable position. Missing evidence never makes a log stale.
//! See journal/witness.md.
//!
//! [`crate::SharedWal`] contains a [`Witness`]. With a plain [`Wal`], call [`Witness::open`] before the first write,
//! [`Witness::advance`] after each write and before anything that depends on it leaves the process, and
//! [`Witness::record_clean_stop`] after the last.

mod counter;
mod garbage_collection;
mod instance_lock;
mod origin;
mod verdict;

use std::{
    io,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

pub(crate) use counter::Counter;
pub use counter::{DIRECTORY_VARIABLE, get_counter_directory};
pub use instance_lock::InstanceLock;
pub(crate) use origin::ORIGIN_FILE_NAME;
pub use verdict::{StaleReason, Verdict};

use self::{
    origin::{FileId, Origin, read_file_ids},
    verdict::CounterFault,
};
use crate::{StoreError, Wal, WalPosition};

/// How often [`Witness::poll_warning`] examines the counter's file.
pub(crate) const REPAIR_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Debug)]
pub struct Witness {
    directory: PathBuf,
    origin: Origin,
    counter: Option<Counter>,
    was_empty: bool,
    has_end_proof: bool,
    /// See [`Self::withhold_end_proof`].
    is_end_proof_withheld: bool,
    next_repair_time: Instant,
    reported_fault: Option<CounterFault>,
    /// At the opening, the counter proved that no record is missing.
    pub has_matching_counter: bool,
}

/// Excludes every copy of a log's directory. Taking it changes nothing in that directory.
pub(crate) struct WitnessLock {
    directory: PathBuf,
    file_ids: [FileId; 2],
    stored_origin: Option<Origin>,
    is_origin_invalid: bool,
    origin: Origin,
    counter: Option<Counter>,
}

impl WitnessLock {
    /// `has_shared_tail` applies only if the origin file is missing or invalid.
    pub(crate) fn acquire(
        directory: &Path,
        counter_directory: Option<&Path>,
        log_id: u64,
        has_shared_tail: bool,
    ) -> Result<Self, StoreError> {
        let wrap_error = |error| StoreError::Open { path: directory.join(ORIGIN_FILE_NAME), error };
        let directory = directory.canonicalize().map_err(wrap_error)?;
        let file_ids = read_file_ids(&directory).map_err(wrap_error)?;
        let (stored_origin, is_origin_invalid) = match Origin::read_file(&directory) {
            Ok(origin) if origin.log_id == log_id => (Some(origin), false),
            Ok(_) => (None, true),
            Err(error) if error.kind() == io::ErrorKind::InvalidData => (None, true),
            Err(error) if error.kind() == io::ErrorKind::NotFound => (None, false),
            Err(error) => return Err(wrap_error(error)),
        };
        let origin =
            stored_origin.unwrap_or_else(|| Origin { has_shared_tail, ..Origin::new(&directory, log_id, file_ids) });
        let counter = counter_directory
            .map(|counter_directory| Counter::open(counter_directory, origin.counter_id, &directory))
            .transpose()
            .map_err(|other_directory| StoreError::CopyInUse { directory: directory.clone(), other_directory })?;
        Ok(Self { directory, file_ids, stored_origin, is_origin_invalid, origin, counter })
    }
}

impl Witness {
    /// Judges `wal`, which was just opened in `directory`. `counter_directory` is normally [`get_counter_directory`].
    ///
    /// Fails with [`StoreError::CopyInUse`] if another process has a copy of `directory` open.
    pub fn open(directory: &Path, counter_directory: Option<&Path>, wal: &Wal) -> Result<Self, StoreError> {
        Self::open_at(
            WitnessLock::acquire(directory, counter_directory, wal.next_id.log_id, false)?,
            wal.get_position(),
        )
    }

    pub(crate) fn open_at(lock: WitnessLock, position: WalPosition) -> Result<Self, StoreError> {
        let WitnessLock { directory, file_ids, stored_origin, is_origin_invalid, mut origin, mut counter } = lock;
        let value = counter.as_ref().map(|counter| counter.value).unwrap_or_default();
        // A counter of another boot may lack its last writes: it can prove a loss, but not that nothing is missing.
        let is_counter_ahead = value.confirmed > (origin.epoch, position);
        let has_matching_counter = origin.stale_reason.is_none()
            && counter.as_ref().is_some_and(|counter| counter.fault.is_none())
            && value.confirmed.0 == origin.epoch
            && position.is_within_one_write_of(value.confirmed.1);
        let was_stopped_cleanly = origin.stop_position == Some(position);
        let is_copy = !origin.has_files(file_ids);
        let stale_reason = if is_counter_ahead || origin.stop_position > Some(position) {
            Some(StaleReason::RecordsMissing)
        } else if is_copy && !was_stopped_cleanly {
            Some(StaleReason::Copied)
        } else {
            (is_origin_invalid && !position.is_initial()).then_some(StaleReason::InvalidOrigin)
        };
        // This directory may diverge from its other versions now, so its next record must outrank all of theirs.
        if is_copy || stale_reason.is_some() || origin.epoch < value.max_epoch {
            origin.epoch = origin.epoch.max(value.max_epoch).saturating_add(1);
        }
        if let Some(counter) = &mut counter {
            if has_matching_counter {
                counter.set_confirmed(value.confirmed.0, position);
            }
            counter.set_max_epoch(origin.epoch);
            counter.fault.take_if(|fault| *fault == CounterFault::Missing && position.is_initial());
        }
        origin = Origin { file_ids, stop_position: None, stale_reason: origin.stale_reason.or(stale_reason), ..origin };
        if stored_origin != Some(origin) {
            origin.write_file(&directory)?;
        }
        Ok(Self {
            directory,
            origin,
            counter,
            was_empty: position.is_initial(),
            has_end_proof: origin.stale_reason.is_none() && (was_stopped_cleanly || has_matching_counter),
            is_end_proof_withheld: false,
            next_repair_time: Instant::now() + REPAIR_INTERVAL,
            reported_fault: None,
            has_matching_counter,
        })
    }

    /// Returns whether the directory is current, and the process that last wrote to it has provably ended: it stopped
    /// cleanly, or this process has taken the lock of the counter that it advanced in this boot.
    ///
    /// It says nothing about earlier writers, or about a process that runs a copy of the directory on another machine.
    pub fn has_predecessor_ended(&self) -> bool {
        self.get_verdict() == Verdict::Current && self.has_end_proof
    }

    /// Repairs the counter, and describes its latest fault since the opening.
    pub fn check_counter(&mut self) -> Option<String> {
        self.counter.as_mut()?.repair_file();
        self.describe_fault()
    }

    /// Like [`Self::check_counter`], but returns each fault once, and is cheap enough to call at every tick.
    pub fn poll_warning(&mut self) -> Option<String> {
        let (counter, now) = (self.counter.as_mut()?, Instant::now());
        if now >= self.next_repair_time {
            self.next_repair_time = now + REPAIR_INTERVAL;
            counter.repair_file();
        }
        if counter.fault == self.reported_fault {
            return None;
        }
        self.reported_fault.clone_from(&counter.fault);
        self.describe_fault()
    }

    fn describe_fault(&self) -> Option<String> {
        let counter = self.counter.as_ref()?;
        Some(format!("the witness file {} {}", counter.path.display(), counter.fault.as_ref()?))
    }

    pub fn get_verdict(&self) -> Verdict {
        match self.origin.stale_reason {
            Some(reason) => Verdict::Stale(reason),
            None if self.was_empty => Verdict::Empty,
            None => Verdict::Current,
        }
    }

    /// Durably makes the verdict [`Verdict::Stale`], for evidence that only the caller has.
    pub fn mark_stale(&mut self, reason: StaleReason) -> Result<(), StoreError> {
        self.has_end_proof = false;
        self.update_origin(Origin { stale_reason: self.origin.stale_reason.or(Some(reason)), ..self.origin })
    }

    /// Call it once the log itself records the verdict. Until then, every opening repeats a [`Verdict::Stale`].
    pub fn acknowledge_verdict(&mut self) -> Result<(), StoreError> {
        if std::mem::take(&mut self.is_end_proof_withheld)
            && let Some(counter) = &mut self.counter
        {
            counter.set_confirmed(self.origin.epoch, counter.value.confirmed.1);
        }
        self.update_origin(Origin { stale_reason: None, ..self.origin })
    }

    /// Call it before a write that precedes the owner's first record. If this opening has no proof of its predecessor's end,
    /// the counter gives the next opening none either, until [`Self::acknowledge_verdict`]. It still reveals a loss.
    pub(crate) fn withhold_end_proof(&mut self) {
        self.is_end_proof_withheld = !self.has_end_proof;
    }

    /// Reports that the log is durable up to `position`. Makes one write to tmpfs.
    pub fn advance(&mut self, position: WalPosition) {
        match &mut self.counter {
            Some(counter) if self.is_end_proof_withheld => counter.set_lower_bound(self.origin.epoch, position),
            Some(counter) => counter.set_confirmed(self.origin.epoch, position),
            None => {}
        }
    }

    /// Lets the directory be moved or copied. No record may follow `position` until the next opening.
    pub fn record_clean_stop(&mut self, position: WalPosition) -> Result<(), StoreError> {
        self.update_origin(Origin { stop_position: Some(position), has_shared_tail: false, ..self.origin })
    }

    pub(crate) fn has_shared_tail(&self) -> bool {
        self.origin.has_shared_tail
    }

    pub(crate) fn set_shared_tail(&mut self, has_shared_tail: bool) -> Result<(), StoreError> {
        self.update_origin(Origin { has_shared_tail, ..self.origin })
    }

    fn update_origin(&mut self, origin: Origin) -> Result<(), StoreError> {
        if origin != self.origin {
            origin.write_file(&self.directory)?;
            self.origin = origin;
        }
        Ok(())
    }
}
