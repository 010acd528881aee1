//! Runs blocking jobs on one value in order, either on a thread of their own or in the caller.

use std::{
    io, mem,
    sync::{Arc, mpsc},
    thread::{self, JoinHandle},
};

use anyhow::Context;
use tokio::sync::Notify;

use crate::affinity::restore_cores;

/// Beyond it, the caller blocks.
const MAX_QUEUED_JOB_COUNT: usize = 4096;

type Job<T> = Box<dyn FnOnce(&mut T) -> anyhow::Result<()> + Send>;

pub enum Worker<T> {
    /// For a small node, on which waking another thread would cost more than waiting for the disk.
    Inline(T),
    Thread {
        jobs: mpsc::SyncSender<Job<T>>,
        errors: mpsc::Receiver<anyhow::Error>,
        thread: JoinHandle<T>,
    },
    /// [`Self::set_thread`] has failed, which stops the node.
    Failed,
}

impl<T: Send + 'static> Worker<T> {
    /// Waits for every job. Later ones run on a thread with `name` if there is a `waker`, and in the caller otherwise.
    pub fn set_thread(&mut self, name: &str, waker: Option<Arc<Notify>>) -> anyhow::Result<()> {
        let value = mem::replace(self, Self::Failed).finish_jobs()?;
        *self = match waker {
            Some(waker) => {
                Self::spawn(name, value, waker).with_context(|| format!("cannot start the {name} thread"))?
            }
            None => Self::Inline(value),
        };
        Ok(())
    }

    /// The first failed job ends the thread, and wakes `waker`.
    fn spawn(name: &str, mut value: T, waker: Arc<Notify>) -> io::Result<Self> {
        let ((jobs, receiver), (error_sender, errors)) =
            (mpsc::sync_channel::<Job<T>>(MAX_QUEUED_JOB_COUNT), mpsc::channel());
        let thread = thread::Builder::new().name(name.into()).spawn(move || {
            restore_cores();
            if let Err(error) = receiver.iter().try_for_each(|job| job(&mut value)) {
                _ = error_sender.send(error);
                waker.notify_one();
            }
            value
        })?;
        Ok(Self::Thread { jobs, errors, thread })
    }

    /// The error is that of `job` or of an earlier one.
    pub fn submit_job(
        &mut self,
        job: impl FnOnce(&mut T) -> anyhow::Result<()> + Send + 'static,
    ) -> anyhow::Result<()> {
        match self {
            Self::Inline(value) => job(value),
            Self::Thread { jobs, .. } => jobs.send(Box::new(job)).or_else(|_| self.poll_error()),
            Self::Failed => self.poll_error(),
        }
    }

    pub fn poll_error(&self) -> anyhow::Result<()> {
        match self {
            Self::Inline(_) => Ok(()),
            Self::Thread { errors, .. } => errors.try_recv().map_or(Ok(()), Err),
            Self::Failed => Err(describe_failure()),
        }
    }

    /// Waits for every job.
    pub fn finish_jobs(self) -> anyhow::Result<T> {
        match self {
            Self::Inline(value) => Ok(value),
            Self::Thread { jobs, errors, thread } => {
                drop(jobs);
                let value = thread.join().expect("no job panics");
                errors.try_recv().map_or(Ok(value), Err)
            }
            Self::Failed => Err(describe_failure()),
        }
    }
}

fn describe_failure() -> anyhow::Error {
    anyhow::anyhow!("an earlier job or the start of a thread has failed")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn jobs_keep_their_order_across_changes_of_the_thread() {
        let mut worker = Worker::Inline(Vec::new());
        for index in 0..1000 {
            if index % 100 == 0 {
                worker.set_thread("test", (index % 200 == 0).then(Arc::default)).unwrap();
            }
            worker
                .submit_job(move |log| {
                    log.push((index, thread::current().name() == Some("test")));
                    Ok(())
                })
                .unwrap();
        }
        assert_eq!(worker.finish_jobs().unwrap(), Vec::from_iter((0..1000).map(|index| (index, index % 200 < 100))));
    }

    #[tokio::test]
    async fn no_job_runs_after_a_failed_one() {
        let (waker, (sender, receiver)) = (Arc::new(Notify::new()), mpsc::channel());
        let mut worker = Worker::spawn("test", sender, Arc::clone(&waker)).unwrap();
        worker.submit_job(|sender| Ok(sender.send(1)?)).unwrap();
        worker.submit_job(|_| anyhow::bail!("disk full")).unwrap();
        let result = worker.submit_job(|sender| Ok(sender.send(2)?));
        waker.notified().await;
        assert_eq!(result.and(worker.finish_jobs()).unwrap_err().to_string(), "disk full");
        assert_eq!(Vec::from_iter(receiver.try_iter()), [1]);
    }
}
