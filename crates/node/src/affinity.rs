//! Spreads the nodes of a host daemon over the cores. See journal/lean-path.md.
//!
//! On a machine that is over 85% busy, Linux no longer looks for an idle core at a wake-up, and may move the woken thread
//! to its waker's core. The daemon wakes hundreds of nodes at once. They cannot all follow it if each may use only a few cores.

use std::sync::LazyLock;

use rand::seq::IteratorRandom;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// Random subsets of this size overlap enough for the load balancer to even out the load.
const SUBSET_CORE_COUNT: usize = 4;

static ORIGINAL_CORES: LazyLock<Option<CpuSet>> = LazyLock::new(|| sched_getaffinity(None).ok());
/// Counted before any restriction.
pub static CORE_COUNT: LazyLock<usize> = LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from));

/// Restricts the calling thread to a random subset of its cores until it is dropped. A container may refuse it.
pub struct CoreSubset(());

impl CoreSubset {
    pub fn choose() -> Self {
        LazyLock::force(&CORE_COUNT);
        if let Some(cores) = &*ORIGINAL_CORES {
            let (indices, mut subset) = ((0..CpuSet::MAX_CPU).filter(|index| cores.is_set(*index)), CpuSet::new());
            indices
                .choose_multiple(&mut rand::rng(), SUBSET_CORE_COUNT)
                .into_iter()
                .for_each(|index| subset.set(index));
            let _ = sched_setaffinity(None, &subset);
        }
        Self(())
    }
}

/// The process may replace itself next, and would inherit the subset.
impl Drop for CoreSubset {
    fn drop(&mut self) {
        restore_cores();
    }
}

/// Undoes the restriction that a new thread has inherited.
pub fn restore_cores() {
    if let Some(cores) = &*ORIGINAL_CORES {
        let _ = sched_setaffinity(None, cores);
    }
}
