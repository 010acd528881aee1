//! Runs the archive jobs and the onion jobs of a process, each from the end of one cycle until the commit of the next.

use std::sync::Arc;

use sablewire_archive::{Job, MemoryDirectory};
use sablewire_switch::{ArchiveId, Commit, JobKind, PaymentJob, Switch};

pub(super) struct ResultWriter {
    pub directory: Arc<MemoryDirectory>,
    jobs: Vec<(ArchiveId, Job)>,
    onion_jobs: Vec<PaymentJob>,
}

impl ResultWriter {
    pub fn new(directory: Arc<MemoryDirectory>) -> Self {
        Self { directory, jobs: Vec::new(), onion_jobs: Vec::new() }
    }

    pub fn has_onion_jobs(&self) -> bool {
        !self.onion_jobs.is_empty()
    }

    pub fn commit_cycle(&mut self, switch: &mut Switch, is_forced: bool, is_disk_full: bool) -> Commit {
        for (id, job) in self.jobs.drain(..) {
            self.directory.set_full(is_disk_full);
            switch.finish_archive_job(id, job.run());
        }
        self.onion_jobs.drain(..).rev().for_each(|job| switch.finish_payment_job(job.run()));
        let commit = switch.commit(is_forced);
        self.jobs.extend(std::iter::from_fn(|| switch.start_archive_job()));
        self.onion_jobs.extend(std::iter::from_fn(|| switch.start_payment_job(JobKind::Fast, 2)));
        self.onion_jobs.extend(switch.start_payment_job(JobKind::Slow, 2));
        commit
    }
}

impl Drop for ResultWriter {
    /// The end of the process leaves the file of each running job incomplete.
    fn drop(&mut self) {
        self.directory.set_full(true);
        self.jobs.drain(..).for_each(|(_, job)| _ = job.run());
    }
}
