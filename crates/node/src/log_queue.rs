//! Writes log lines to stderr on a thread of their own, so that a full pipe or a stalled disk blocks no other thread.
//!
//! The thread exists only while there are lines. A thread that waits for the same disk in any case writes its lines itself, so
//! a small node that logs to a file needs no second thread. journal/blocked-requests.md has the alternatives.

use std::{
    cell::Cell,
    io::{self, Write},
    mem,
    path::Path,
    sync::{Condvar, Mutex},
    thread,
    time::Duration,
};

use rustix::fs::{FileType, fstat, stat};

use crate::limits::{LOG_FLUSH_TIMEOUT, MAX_QUEUED_LOG_BYTES};

const IDLE_TIMEOUT: Duration = Duration::from_secs(1);

static QUEUE: Mutex<Queue> =
    Mutex::new(Queue { lines: Vec::new(), byte_count: 0, dropped_count: 0, has_thread: false });
static QUEUE_CHANGED: Condvar = Condvar::new();

thread_local! {
    /// Stderr is a file on the device of this thread's data directory.
    static SHARES_DISK: Cell<bool> = const { Cell::new(false) };
    static DELEGATES_DISK_WRITES: Cell<bool> = const { Cell::new(false) };
}

struct Queue {
    lines: Vec<Vec<u8>>,
    /// Includes the lines that the thread is writing.
    byte_count: usize,
    dropped_count: u64,
    has_thread: bool,
}

/// Takes each `write` as one line, and never blocks or fails.
pub struct LogWriter;

impl Write for LogWriter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut queue = QUEUE.lock().unwrap();
        if queue.byte_count == 0 && SHARES_DISK.get() && !DELEGATES_DISK_WRITES.get() {
            drop(queue);
            _ = io::stderr().write_all(line);
            return Ok(line.len());
        }
        if queue.byte_count >= MAX_QUEUED_LOG_BYTES {
            queue.dropped_count += 1;
        } else {
            queue.byte_count += line.len();
            queue.lines.push(line.to_vec());
        }
        // After a failure, the next line tries again.
        queue.has_thread = queue.has_thread || thread::Builder::new().name("log".into()).spawn(write_lines).is_ok();
        QUEUE_CHANGED.notify_all();
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Declares that the calling thread blocks on writes to `data_directory`, which need not exist yet.
pub fn set_data_directory(data_directory: &Path) {
    let directory_device = data_directory.ancestors().find_map(|path| stat(path).ok()).map(|status| status.st_dev);
    let log_file = fstat(io::stderr()).ok().filter(|status| FileType::from_raw_mode(status.st_mode).is_file());
    SHARES_DISK.set(log_file.is_some_and(|status| Some(status.st_dev) == directory_device));
}

/// Declares whether other threads make the calling thread's writes to its data directory.
pub fn set_disk_delegation(is_delegated: bool) {
    DELEGATES_DISK_WRITES.set(is_delegated);
}

fn write_lines() {
    loop {
        let wait =
            QUEUE_CHANGED.wait_timeout_while(QUEUE.lock().unwrap(), IDLE_TIMEOUT, |queue| queue.lines.is_empty());
        let (mut queue, _) = wait.unwrap();
        let lines = mem::take(&mut queue.lines);
        if lines.is_empty() {
            queue.has_thread = false;
            return;
        }
        drop(queue);
        // One write for each line keeps it whole in a pipe that other processes share.
        lines.iter().for_each(|line| _ = io::stderr().write_all(line));
        let mut queue = QUEUE.lock().unwrap();
        queue.byte_count -= lines.iter().map(Vec::len).sum::<usize>();
        let dropped_count =
            if queue.byte_count < MAX_QUEUED_LOG_BYTES { mem::take(&mut queue.dropped_count) } else { 0 };
        drop(queue);
        if dropped_count > 0 {
            tracing::error!(dropped_count, "log lines were dropped, because stderr did not accept them in time");
        }
        QUEUE_CHANGED.notify_all();
    }
}

/// Waits until the queued lines are written, for at most [`LOG_FLUSH_TIMEOUT`]. Call it before the process ends.
pub fn flush_log() {
    drop(QUEUE_CHANGED.wait_timeout_while(QUEUE.lock().unwrap(), LOG_FLUSH_TIMEOUT, |queue| queue.byte_count > 0));
}
