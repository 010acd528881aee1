//! Maps the executable's code with huge pages, which all of its processes share.

#![allow(unsafe_code)]

use std::ffi::{c_int, c_void};

/// build.rs aligns the segments to it.
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// Since Linux 6.1. `libc` defines it only for glibc.
const MADV_COLLAPSE: c_int = 25;

/// A node that sleeps among thousands of others wakes with an empty TLB and cold page tables. The kernel may refuse it.
pub fn map_code_with_huge_pages() {
    // SAFETY: the callback ignores its data pointer.
    unsafe { libc::dl_iterate_phdr(Some(advise_executable), std::ptr::null_mut()) };
}

/// The first object is the executable, and the result ends the iteration.
unsafe extern "C" fn advise_executable(object: *mut libc::dl_phdr_info, _: usize, _: *mut c_void) -> c_int {
    // SAFETY: `dl_iterate_phdr` passes a valid object, which has `dlpi_phnum` headers.
    let (object, headers) =
        unsafe { (&*object, std::slice::from_raw_parts((*object).dlpi_phdr, (*object).dlpi_phnum.into())) };
    for header in headers.iter().filter(|header| header.p_type == libc::PT_LOAD && header.p_flags & libc::PF_W == 0) {
        let start = (object.dlpi_addr + header.p_vaddr) as usize;
        let first_page = start.next_multiple_of(HUGE_PAGE_BYTES);
        let length = (start + header.p_memsz as usize).saturating_sub(first_page) / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
        for advice in [libc::MADV_HUGEPAGE, MADV_COLLAPSE] {
            // SAFETY: the range is mapped, and neither advice changes its content.
            unsafe { libc::madvise(first_page as *mut c_void, length, advice) };
        }
    }
    1
}
