//! Keeps glibc's allocator from retaining freed buffers.

#![allow(unsafe_code)]

/// glibc's initial value.
const MMAP_THRESHOLD_BYTES: libc::c_int = 128 << 10;

/// Makes each large buffer return to the kernel when it is freed. By default, glibc raises the threshold to the largest
/// buffer that was ever freed, after which snapshots and merges fragment the heap and keep growing it.
pub fn pin_mmap_threshold() {
    // SAFETY: `mallopt` takes no pointer, and locks the main arena.
    unsafe { libc::mallopt(libc::M_MMAP_THRESHOLD, MMAP_THRESHOLD_BYTES) };
}

#[cfg(test)]
mod tests {
    use std::hint::black_box;

    use super::*;

    #[test]
    fn buffer_is_mapped_after_a_larger_one_was_freed() {
        pin_mmap_threshold();
        drop(black_box(vec![1_u8; 16 << 20]));
        let buffer = black_box(vec![1_u8; 8 << 20]);
        // SAFETY: `mallinfo2` only reads the allocator's counters.
        let mapped_bytes = unsafe { libc::mallinfo2() }.hblkhd;
        assert!(mapped_bytes >= buffer.len(), "mapped_bytes is {mapped_bytes}");
    }
}
