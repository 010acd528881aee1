//! Holds the freed blocks that do not fit into their threads' caches, while a node is busy.
//!
//! Such a node allocates and frees thousands of equal blocks at a time, and often on different threads. glibc would merge
//! and split each of them under a lock. See journal/serial-path.md.

use std::{
    alloc::{GlobalAlloc, System},
    sync::{
        Mutex,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
};

use crate::block_cache::{CLASS_COUNT, STACK_CAPACITY, compute_class_layout};

const MAX_CLASS_BYTES: usize = 4 << 20;
const MAX_CLASS_MAGAZINE_COUNT: usize = 512;
const MAX_TOTAL_BYTES: usize = 32 << 20;

/// The blocks of a full stack.
pub(crate) struct Magazine(pub [*mut u8; STACK_CAPACITY]);

// SAFETY: a magazine owns its blocks, and any thread may free a block.
unsafe impl Send for Magazine {}

/// No list grows beyond its capacity, because an allocation under its lock could need that lock.
#[repr(align(64))]
struct MagazineList(Mutex<Vec<Magazine>>);

static IS_ENABLED: AtomicBool = AtomicBool::new(false);
static TOTAL_BYTES: AtomicUsize = AtomicUsize::new(0);
static LISTS: [MagazineList; CLASS_COUNT] = [const { MagazineList(Mutex::new(Vec::new())) }; _];

fn compute_magazine_bytes(class: usize) -> usize {
    STACK_CAPACITY * compute_class_layout(class).size()
}

/// Returns whether the depot has taken the blocks.
#[inline]
pub(crate) fn store_magazine(class: usize, build_magazine: impl FnOnce() -> Magazine) -> bool {
    if !IS_ENABLED.load(Relaxed) || TOTAL_BYTES.load(Relaxed) >= MAX_TOTAL_BYTES {
        return false;
    }
    let Ok(mut magazines) = LISTS[class].0.try_lock() else { return false };
    let has_room = magazines.len() < magazines.capacity();
    if has_room {
        magazines.push(build_magazine());
        TOTAL_BYTES.fetch_add(compute_magazine_bytes(class), Relaxed);
    }
    has_room
}

/// It does not wait for a thread that has been preempted with the lock.
#[inline]
pub(crate) fn take_magazine(class: usize) -> Option<Magazine> {
    let magazine = IS_ENABLED.load(Relaxed).then(|| LISTS[class].0.try_lock().ok()?.pop())??;
    TOTAL_BYTES.fetch_sub(compute_magazine_bytes(class), Relaxed);
    Some(magazine)
}

/// Frees every block of the depot, and lets it take further ones only if `is_enabled`.
pub(crate) fn reset_depot(is_enabled: bool) {
    IS_ENABLED.store(is_enabled, Relaxed);
    for (class, list) in LISTS.iter().enumerate() {
        let capacity = (MAX_CLASS_BYTES / compute_magazine_bytes(class)).min(MAX_CLASS_MAGAZINE_COUNT);
        let empty_list = Vec::with_capacity(if is_enabled { capacity } else { 0 });
        let magazines = std::mem::replace(&mut *list.0.lock().expect("nothing panics under the lock"), empty_list);
        TOTAL_BYTES.fetch_sub(magazines.len() * compute_magazine_bytes(class), Relaxed);
        for block in magazines.into_iter().flat_map(|magazine| magazine.0) {
            // SAFETY: the block has come from `System` with the layout of its class, and only the magazine had it.
            unsafe { System.dealloc(block, compute_class_layout(class)) };
        }
    }
}

#[cfg(test)]
pub(crate) fn get_depot_bytes() -> usize {
    TOTAL_BYTES.load(Relaxed)
}

/// Held by each test that enables or disables the depot.
#[cfg(test)]
pub(crate) static TEST_LOCK: Mutex<()> = Mutex::new(());
