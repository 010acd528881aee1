//! Tells glibc's allocator which freed buffers to retain.

/// Without `is_enabled`, each buffer above glibc's initial threshold returns to the kernel when it is freed. By default, glibc raises
/// that threshold to the largest buffer that was ever freed, after which snapshots and merges fragment the heap and keep growing it.
///
/// A busy node enables the reuse, because each of its cycles would fault in megabytes, and interrupt its other threads to unmap them.
/// Small blocks then go to the depot.
#[cfg(target_env = "gnu")]
pub fn set_buffer_reuse(is_enabled: bool) {
    crate::depot::reset_depot(is_enabled);
    let (mmap_threshold_bytes, trim_threshold_bytes) =
        if is_enabled { (4 << 20, 16 << 20) } else { (128 << 10, 128 << 10) };
    // SAFETY: these functions take no pointer, and lock the arenas.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, mmap_threshold_bytes);
        libc::mallopt(libc::M_TRIM_THRESHOLD, trim_threshold_bytes);
        libc::malloc_trim(0);
    }
}

#[cfg(not(target_env = "gnu"))]
pub fn set_buffer_reuse(_: bool) {}

#[cfg(all(test, target_env = "gnu"))]
mod tests {
    use std::hint::black_box;

    use super::*;

    #[test]
    fn buffer_is_mapped_after_a_larger_one_was_freed() {
        let _guard = crate::depot::TEST_LOCK.lock();
        set_buffer_reuse(false);
        drop(black_box(vec![1_u8; 16 << 20]));
        let buffer = black_box(vec![1_u8; 8 << 20]);
        // SAFETY: `mallinfo2` only reads the allocator's counters.
        let mapped_bytes = unsafe { libc::mallinfo2() }.hblkhd;
        assert!(mapped_bytes >= buffer.len(), "mapped_bytes is {mapped_bytes}");
    }
}
