//! Huge pages for the executable's code, which all of its processes share, and for the start of the heap.

use std::{
    ffi::{c_int, c_void},
    ptr,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

/// The executable's build.rs aligns the segments to it.
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// Since Linux 6.1. `libc` defines it only for glibc.
const MADV_COLLAPSE: c_int = 25;

/// 0 until [`align_heap`] has run.
static HEAP_START: AtomicUsize = AtomicUsize::new(0);

/// Moves the program break to a multiple of the huge page size, which takes no memory. glibc starts its heap there if
/// this precedes the first allocation, and so it belongs in the executable's `.init_array`.
pub extern "C" fn align_heap() {
    let start = get_program_break().next_multiple_of(HUGE_PAGE_BYTES);
    // SAFETY: the break only grows, and glibc's allocator accepts breaks that others have set.
    if unsafe { libc::brk(ptr::without_provenance_mut(start)) } == 0 {
        HEAP_START.store(start, Relaxed);
    }
}

fn get_program_break() -> usize {
    // SAFETY: an increment of 0 changes nothing.
    unsafe { libc::sbrk(0) }.addr()
}

/// A node that sleeps among thousands of others wakes with an empty TLB and cold page tables. Call it on the main thread.
/// It takes up to 2 MiB, and the kernel may refuse it.
pub fn map_huge_pages() {
    // SAFETY: the callback ignores its data pointer.
    unsafe { libc::dl_iterate_phdr(Some(advise_executable), ptr::null_mut()) };
    #[cfg(target_env = "gnu")]
    if let start @ 1.. = HEAP_START.load(Relaxed) {
        /// Below the threshold at which glibc maps a block separately.
        const BLOCK_BYTES: usize = 64 << 10;
        // SAFETY: it takes no pointer. The heap then grows in such steps, and keeps that much when it shrinks.
        unsafe { libc::mallopt(libc::M_TOP_PAD, HUGE_PAGE_BYTES as c_int) };
        let blocks = (0..HUGE_PAGE_BYTES / BLOCK_BYTES)
            .take_while(|_| get_program_break() < start + HUGE_PAGE_BYTES)
            .map(|_| Vec::<u8>::with_capacity(BLOCK_BYTES));
        std::hint::black_box(Vec::from_iter(blocks));
        advise_range(start, HUGE_PAGE_BYTES);
    }
}

/// The first object is the executable, and the result ends the iteration.
unsafe extern "C" fn advise_executable(object: *mut libc::dl_phdr_info, _: usize, _: *mut c_void) -> c_int {
    // SAFETY: `dl_iterate_phdr` passes a valid object, which has `dlpi_phnum` headers.
    let (object, headers) =
        unsafe { (&*object, std::slice::from_raw_parts((*object).dlpi_phdr, (*object).dlpi_phnum.into())) };
    for header in headers.iter().filter(|header| header.p_type == libc::PT_LOAD && header.p_flags & libc::PF_W == 0) {
        advise_range((object.dlpi_addr + header.p_vaddr) as usize, header.p_memsz as usize);
    }
    1
}

/// Covers the huge pages that lie entirely in the range.
fn advise_range(start: usize, length: usize) {
    let first_page = start.next_multiple_of(HUGE_PAGE_BYTES);
    let length = (start + length).saturating_sub(first_page) / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
    for advice in [libc::MADV_HUGEPAGE, MADV_COLLAPSE] {
        // SAFETY: neither advice changes any content.
        unsafe { libc::madvise(ptr::without_provenance_mut(first_page), length, advice) };
    }
}
