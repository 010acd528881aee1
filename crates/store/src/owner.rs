//! Lets root act on the data of a daemon that runs as another user.

use std::{io, os::unix::fs::MetadataExt, path::Path, thread};

use rustix::{
    process::{Gid, Uid, geteuid},
    thread::{set_thread_gid, set_thread_groups, set_thread_uid},
};

/// If this process is root, runs `task` on a thread with the user and the group of `path`. The files that it creates
/// then belong to that user, and it consults that user's witness.
pub fn run_as_owner<T: Send>(path: &Path, task: impl FnOnce() -> T + Send) -> io::Result<T> {
    let Some(owner) = path.metadata().ok().filter(|owner| owner.uid() != 0 && geteuid().is_root()) else {
        return Ok(task());
    };
    let run_task = || {
        set_thread_groups(&[])?;
        set_thread_gid(Gid::from_raw(owner.gid()))?;
        set_thread_uid(Uid::from_raw(owner.uid()))?;
        Ok(task())
    };
    thread::scope(|scope| scope.spawn(run_task).join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
}
