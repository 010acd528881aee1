//! The log of a process. As on a hub, records can be committed while an earlier write is in progress.

use sablewire_proto::proof::Release;
use sablewire_switch::{DiskState, Sequence, Snapshot};

use super::{HostId, World};
use crate::Situation;

#[derive(Clone, Default)]
pub(super) struct PendingWrites {
    /// Committed since the write in progress began. A crash loses them.
    pub unwritten_records: Vec<Vec<u8>>,
    /// The releases in those records, which a later one can replace before the checker sees the switch.
    pub unwritten_releases: Vec<Release>,
    pub write: Option<Write>,
}

/// It is on the disk from its start, and the switch hears of that at `end_us`.
#[derive(Clone)]
pub(super) struct Write {
    pub end_us: u64,
    sequence: Sequence,
    snapshot: Option<Snapshot>,
}

impl World {
    /// Writes the records through `sequence`, after which the switch has no unsaved change. Returns `None` after a crash.
    pub(super) fn start_write(&mut self, host: HostId, sequence: Sequence) -> Option<()> {
        let (now_us, end_us) = (self.now_us, self.now_us + self.config.write_latency_us);
        let process = self.find_running_process(host)?;
        let bytes = std::mem::take(&mut process.pending.unwritten_records).concat();
        if let Err(error) = process.wal.append(&bytes) {
            self.handle_store_error(host, &error);
            return None;
        }
        let is_snapshot_due = process.wal.should_snapshot() || process.switch.is_snapshot_due();
        let snapshot = is_snapshot_due.then(|| process.apply_input(|switch| switch.take_snapshot()));
        process.pending.write = Some(Write { end_us, sequence, snapshot });
        let releases = std::mem::take(&mut process.pending.unwritten_releases);
        self.get_host_mut(host).disk_state = DiskState::Current;
        self.get_host_mut(host).has_predecessor_ended = true;
        self.run_check(|checker, world| {
            checker.update_digest(now_us, &bytes);
            releases.iter().try_for_each(|release| checker.check_stored_release(world, host, release))?;
            checker.check_durable_state(world, host, None)
        });
        Some(())
    }

    /// Ends the write in progress, and dispatches its outputs after `delay_us`. Returns `None` after a crash.
    pub(super) fn finish_write(&mut self, host: HostId, delay_us: u64) -> Option<()> {
        let process = self.find_running_process(host)?;
        let Some(Write { sequence, snapshot, .. }) = process.pending.write.take() else { return Some(()) };
        process.apply_input(move |switch| switch.set_durable_sequence(sequence));
        let outputs = process.take_outputs();
        if let Some(Snapshot { bytes, replay_batch, obsolete_files }) = snapshot {
            self.get_host_mut(host).replay_batches.extend(replay_batch.map(|(_, record)| record));
            let process = self.find_running_process(host)?;
            if let Err(error) = process.wal.write_snapshot(&bytes) {
                // The snapshot may have become durable, after which a restart would not repeat these events.
                self.record_forward_events(host, &outputs);
                self.handle_store_error(host, &error);
                return None;
            }
            process.apply_storage_input(move |_, results| {
                obsolete_files.iter().for_each(|name| results.directory.delete_file(name))
            });
        }
        self.dispatch_outputs(host, outputs, delay_us);
        Some(())
    }

    pub(super) fn count_lost_commits(&mut self, host: HostId) {
        let process = self.get_machine(host).process.as_ref();
        let has_several = process.is_some_and(|process| !process.pending.unwritten_records.is_empty());
        self.coverage.add(Situation::CrashWithCommitsInFlight, has_several.into());
    }
}
