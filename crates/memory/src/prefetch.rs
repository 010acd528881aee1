//! Starts to load cache lines without waiting for them, so that their misses overlap.

const CACHE_LINE_BYTES: usize = 64;

/// The range need not be mapped. Only x86-64 has an effect.
#[inline]
pub fn prefetch_bytes(start: usize, length: usize) {
    #[cfg(target_arch = "x86_64")]
    for address in (start & !(CACHE_LINE_BYTES - 1)..start + length).step_by(CACHE_LINE_BYTES) {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        // SAFETY: x86-64 has SSE, and a prefetch neither faults nor changes memory.
        unsafe { _mm_prefetch(std::ptr::without_provenance(address), _MM_HINT_T0) };
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = (start, length);
}

/// Covers the bytes of `value` itself, and nothing that it points to.
#[inline]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    prefetch_bytes(std::ptr::from_ref(value).addr(), size_of_val(value));
}
