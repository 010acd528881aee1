//! Names the stored data that a thread is loading, for the executable's panic hook.
//!
//! A replay runs the functions of the live state, which assert its invariants. Data with valid checksums can violate any of
//! them, and a release build cannot catch a panic.

use std::{
    cell::RefCell,
    path::{Path, PathBuf},
};

thread_local! {
    static LOADED_PATH: RefCell<Option<PathBuf>> = const { RefCell::new(None) };
}

/// Runs `load`, which reads the file or directory `path`.
pub fn run_with_loaded_path<T>(path: &Path, load: impl FnOnce() -> T) -> T {
    let previous_path = LOADED_PATH.replace(Some(path.to_owned()));
    let result = load();
    LOADED_PATH.set(previous_path);
    result
}

/// Returns `None` outside [`run_with_loaded_path`].
pub fn get_loaded_path() -> Option<PathBuf> {
    LOADED_PATH.try_with(|path| path.borrow().clone()).ok()?
}
