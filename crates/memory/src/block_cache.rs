//! A cache of freed blocks in front of the system allocator, which never loads from a block.
//!
//! glibc and mimalloc link their free blocks through the blocks themselves, so each allocation waits for a cache miss.
//! This cache keeps the addresses in arrays, and takes a block's size from its `Layout`.

use std::{
    alloc::{GlobalAlloc, Layout, System},
    cell::Cell,
    ptr,
};

use crate::prefetch_value;

/// glibc's usable sizes are 8 more than a multiple of this alignment, so the small classes waste nothing.
const ALIGNMENT: usize = 16;
const HEADER_BYTES: usize = 8;
const SMALL_CLASS_COUNT: usize = 64;
const MAX_SMALL_BYTES: usize = SMALL_CLASS_COUNT * ALIGNMENT + HEADER_BYTES;
/// The other classes are multiples of this size, and those of one series also have it as their alignment, as tokio's tasks do.
const LARGE_STEP_BYTES: usize = 128;
const LARGE_CLASS_COUNT: usize = 32;
const CLASS_COUNT: usize = SMALL_CLASS_COUNT + 2 * LARGE_CLASS_COUNT;
/// The blocks that a class retains.
const STACK_CAPACITY: usize = 15;

/// Returns the index of the class that serves `layout`, and the layout of its blocks.
#[inline]
fn find_class(layout: Layout) -> Option<(usize, Layout)> {
    let (index, size, alignment) = if layout.size() <= MAX_SMALL_BYTES && layout.align() <= ALIGNMENT {
        let index = layout.size().saturating_sub(HEADER_BYTES + 1) / ALIGNMENT;
        (index, (index + 1) * ALIGNMENT + HEADER_BYTES, ALIGNMENT)
    } else if layout.size() <= LARGE_CLASS_COUNT * LARGE_STEP_BYTES && layout.align() <= LARGE_STEP_BYTES {
        let index = layout.size().saturating_sub(1) / LARGE_STEP_BYTES;
        let (series, alignment) = if layout.align() <= ALIGNMENT { (0, ALIGNMENT) } else { (1, LARGE_STEP_BYTES) };
        (SMALL_CLASS_COUNT + series * LARGE_CLASS_COUNT + index, (index + 1) * LARGE_STEP_BYTES, alignment)
    } else {
        return None;
    };
    // SAFETY: both alignments are powers of two, and the size is at most 4 KiB.
    Some((index, unsafe { Layout::from_size_align_unchecked(size, alignment) }))
}

#[repr(C, align(64))]
struct Stack {
    length: Cell<usize>,
    blocks: [Cell<*mut u8>; STACK_CAPACITY],
}

struct BlockCache {
    /// A bit for each class that has served an allocation since the last prefetch.
    used_classes: Cell<u128>,
    stacks: [Stack; CLASS_COUNT],
}

thread_local! {
    static CACHE: Cell<Option<&'static BlockCache>> = const { Cell::new(None) };
}

/// Gives the calling thread a cache. Call it only on a thread that lasts as long as the process, because nothing frees it.
pub fn enable_block_cache() {
    let stacks = [const { Stack { length: Cell::new(0), blocks: [const { Cell::new(ptr::null_mut()) }; _] } }; _];
    CACHE.set(Some(Box::leak(Box::new(BlockCache { used_classes: Cell::new(0), stacks }))));
}

/// Prefetches the stacks that have served an allocation since the previous call.
pub fn prefetch_block_cache() {
    let Some(cache) = CACHE.get() else { return };
    let mut used_classes = cache.used_classes.take();
    while used_classes != 0 {
        prefetch_value(&cache.stacks[used_classes.trailing_zeros() as usize]);
        used_classes &= used_classes - 1;
    }
}

/// The system allocator, behind a cache on each thread that has called [`enable_block_cache`].
pub struct CachingAllocator;

// SAFETY: every block of a class comes from `System` with the layout of that class, which fits each layout that maps to
// it, and returns to `System` with the same one. A block is in at most one stack, which only its thread can reach.
unsafe impl GlobalAlloc for CachingAllocator {
    #[inline(never)]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Some((index, layout)) = find_class(layout) else { return unsafe { System.alloc(layout) } };
        if let Some(cache) = CACHE.get() {
            let stack = &cache.stacks[index];
            cache.used_classes.update(|bits| bits | 1 << index);
            if let Some(top) = stack.length.get().checked_sub(1) {
                stack.length.set(top);
                return stack.blocks[top].get();
            }
        }
        unsafe { System.alloc(layout) }
    }

    #[inline(never)]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let Some((index, layout)) = find_class(layout) else { return unsafe { System.dealloc(block, layout) } };
        if let Some(stack) = CACHE.get().map(|cache| &cache.stacks[index])
            && let Some(slot) = stack.blocks.get(stack.length.get())
        {
            slot.set(block);
            return stack.length.update(|length| length + 1);
        }
        unsafe { System.dealloc(block, layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        if find_class(layout).is_none() {
            // `calloc` need not touch fresh pages.
            return unsafe { System.alloc_zeroed(layout) };
        }
        let block = unsafe { self.alloc(layout) };
        if !block.is_null() {
            unsafe { block.write_bytes(0, layout.size()) };
        }
        block
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        let new_layout = unsafe { Layout::from_size_align_unchecked(new_size, layout.align()) };
        match (find_class(layout), find_class(new_layout)) {
            (None, None) => unsafe { System.realloc(block, layout, new_size) },
            (old_class, new_class) if old_class == new_class => block,
            _ => {
                let new_block = unsafe { self.alloc(new_layout) };
                if !new_block.is_null() {
                    unsafe { new_block.copy_from_nonoverlapping(block, layout.size().min(new_size)) };
                    unsafe { self.dealloc(block, layout) };
                }
                new_block
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn class_fits_each_layout_and_has_one_block_layout() {
        let mut block_layouts = [None; CLASS_COUNT];
        for (size, alignment) in (1..5000).flat_map(|size| (0..10).map(move |shift| (size, 1 << shift))) {
            let class = find_class(Layout::from_size_align(size, alignment).unwrap());
            assert_eq!(class.is_some(), size <= 4096 && alignment <= 128, "size {size}, alignment {alignment}");
            if let Some((index, layout)) = class {
                assert!(layout.size() >= size && layout.align() >= alignment, "size {size}, alignment {alignment}");
                assert_eq!(*block_layouts[index].get_or_insert(layout), layout);
            }
        }
    }

    /// Fills each block with its own byte, so that two blocks that overlap, or a short copy, change a content.
    #[test]
    fn blocks_keep_their_content_and_are_reused() {
        enable_block_cache();
        let (mut rng, mut blocks) = (ChaCha8Rng::seed_from_u64(1), Vec::new());
        let choose_size = |rng: &mut ChaCha8Rng| {
            let max_size = [40, 1100, 6000][rng.random_range(0..3)];
            rng.random_range(1..max_size)
        };
        for step in 0..20_000 {
            prefetch_block_cache();
            // SAFETY: each block is used within its layout, and freed once.
            unsafe {
                let (block, layout, expected, length) = if blocks.is_empty() || rng.random_bool(0.34) {
                    let layout = Layout::from_size_align(choose_size(&mut rng), 1 << rng.random_range(0..9)).unwrap();
                    (CachingAllocator.alloc_zeroed(layout), layout, 0, layout.size())
                } else {
                    let (block, layout, byte): (_, Layout, _) = blocks.swap_remove(rng.random_range(0..blocks.len()));
                    let new_layout = Layout::from_size_align(choose_size(&mut rng), layout.align()).unwrap();
                    let new_block = CachingAllocator.realloc(block, layout, new_layout.size());
                    (new_block, new_layout, byte, layout.size().min(new_layout.size()))
                };
                assert!(block.addr().is_multiple_of(layout.align()), "step {step}");
                assert!(std::slice::from_raw_parts(block, length).iter().all(|byte| *byte == expected), "step {step}");
                block.write_bytes(step as u8, layout.size());
                if rng.random_bool(0.32) {
                    CachingAllocator.dealloc(block, layout);
                } else {
                    blocks.push((block, layout, step as u8));
                }
            }
        }
        let lengths = CACHE.get().unwrap().stacks.iter().map(|stack| stack.length.get());
        assert!(lengths.max().is_some_and(|length| length > 0 && length <= STACK_CAPACITY));
    }
}
