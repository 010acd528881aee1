//! Runs the switch's archive jobs on blocking threads, which exit when idle.

use std::{thread, time::Duration};

use sablewire_switch::Switch;
use tokio::task;

use super::ResultDirectory;
use crate::driver::DriverHandle;

/// Meanwhile the results of a failed write stay in memory and in the WAL.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

pub struct ResultWriter {
    pub driver: DriverHandle,
}

impl ResultWriter {
    pub fn start_jobs(&self, switch: &mut Switch) {
        while let Some((archive_id, job)) = switch.start_archive_job() {
            let calls = self.driver.calls.clone();
            task::spawn_blocking(move || {
                let outcome = job.run();
                if let Some(error) = outcome.get_error() {
                    tracing::error!("{error}");
                    thread::sleep(RETRY_INTERVAL);
                }
                let _ =
                    calls.blocking_send(Box::new(move |driver| driver.switch.finish_archive_job(archive_id, outcome)));
            });
        }
    }
}

impl ResultDirectory {
    /// The next start deletes what this leaves.
    pub fn delete_files_in_background(&self, names: Vec<String>) {
        if names.is_empty() {
            return;
        }
        let directory = self.clone();
        task::spawn_blocking(move || {
            for name in names {
                let _ = directory.delete_file(&name).inspect_err(|error| tracing::warn!("{error}"));
            }
        });
    }
}
