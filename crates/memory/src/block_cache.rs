//! A cache of freed blocks in front of the system allocator, which never loads from a block.
//!
//! glibc and mimalloc link their free blocks through the blocks themselves, so each allocation waits for a cache miss.
//! This cache keeps the addresses in arrays, and takes a block's size from its `Layout`.

use std::{
    alloc::{GlobalAlloc, Layout, System},
    cell::Cell,
    ptr,
};

use crate::{
    depot::{Magazine, store_magazine, take_magazine},
    prefetch_value,
};

/// glibc's usable sizes are 8 more than a multiple of this alignment, so the small classes waste nothing.
const ALIGNMENT: usize = 16;
const HEADER_BYTES: usize = 8;
const SMALL_CLASS_COUNT: usize = 64;
const MAX_SMALL_BYTES: usize = SMALL_CLASS_COUNT * ALIGNMENT + HEADER_BYTES;
/// The other classes are multiples of this size, and those of one series also have it as their alignment, as tokio's tasks do.
const LARGE_STEP_BYTES: usize = 128;
const LARGE_CLASS_COUNT: usize = 32;
pub(crate) const CLASS_COUNT: usize = SMALL_CLASS_COUNT + 2 * LARGE_CLASS_COUNT;
/// The blocks that a class retains.
pub(crate) const STACK_CAPACITY: usize = 15;

/// Returns the index of the class that serves `layout`, and the layout of its blocks.
#[inline]
fn find_class(layout: Layout) -> Option<(usize, Layout)> {
    let index = if layout.size() <= MAX_SMALL_BYTES && layout.align() <= ALIGNMENT {
        layout.size().saturating_sub(HEADER_BYTES + 1) / ALIGNMENT
    } else if layout.size() <= LARGE_CLASS_COUNT * LARGE_STEP_BYTES && layout.align() <= LARGE_STEP_BYTES {
        let series = usize::from(layout.align() > ALIGNMENT);
        SMALL_CLASS_COUNT + series * LARGE_CLASS_COUNT + layout.size().saturating_sub(1) / LARGE_STEP_BYTES
    } else {
        return None;
    };
    Some((index, compute_class_layout(index)))
}

#[inline]
pub(crate) fn compute_class_layout(index: usize) -> Layout {
    let (size, alignment) = match index.checked_sub(SMALL_CLASS_COUNT) {
        None => ((index + 1) * ALIGNMENT + HEADER_BYTES, ALIGNMENT),
        Some(index) if index < LARGE_CLASS_COUNT => ((index + 1) * LARGE_STEP_BYTES, ALIGNMENT),
        Some(index) => ((index % LARGE_CLASS_COUNT + 1) * LARGE_STEP_BYTES, LARGE_STEP_BYTES),
    };
    // SAFETY: both alignments are powers of two, and the size is at most 4 KiB.
    unsafe { Layout::from_size_align_unchecked(size, alignment) }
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
    static CACHE: Cell<*mut BlockCache> = const { Cell::new(ptr::null_mut()) };
}

/// The reference must not be kept beyond the calling function.
#[inline]
fn get_cache<'a>() -> Option<&'a BlockCache> {
    // SAFETY: the pointer is null or from `enable_block_cache`, and only `disable_block_cache` on this thread frees it.
    unsafe { CACHE.get().as_ref() }
}

/// Gives the calling thread a cache. Only [`disable_block_cache`] frees it.
pub fn enable_block_cache() {
    let stacks = [const { Stack { length: Cell::new(0), blocks: [const { Cell::new(ptr::null_mut()) }; _] } }; _];
    CACHE.set(Box::into_raw(Box::new(BlockCache { used_classes: Cell::new(0), stacks })));
}

/// Frees the calling thread's cache, if it has one.
pub fn disable_block_cache() {
    let Some(cache) = ptr::NonNull::new(CACHE.replace(ptr::null_mut())) else { return };
    // SAFETY: the pointer is from `enable_block_cache`, and no reference to the cache outlives a call of the allocator.
    let cache = unsafe { Box::from_raw(cache.as_ptr()) };
    for (index, stack) in cache.stacks.iter().enumerate() {
        for block in &stack.blocks[..stack.length.get()] {
            // SAFETY: the block has come from `System` with the layout of its class, and only the stack had it.
            unsafe { System.dealloc(block.get(), compute_class_layout(index)) };
        }
    }
}

/// Prefetches the stacks that have served an allocation since the previous call.
pub fn prefetch_block_cache() {
    let Some(cache) = get_cache() else { return };
    let mut used_classes = cache.used_classes.take();
    while used_classes != 0 {
        prefetch_value(&cache.stacks[used_classes.trailing_zeros() as usize]);
        used_classes &= used_classes - 1;
    }
}

/// The system allocator, behind a cache on each thread that has called [`enable_block_cache`].
pub struct CachingAllocator;

// SAFETY: every block of a class comes from `System` with the layout of that class, which fits each layout that maps to
// it, and returns to `System` with the same one. A block is in at most one stack, which only its thread can reach,
// or in one magazine.
unsafe impl GlobalAlloc for CachingAllocator {
    #[inline(never)]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Some((index, layout)) = find_class(layout) else { return unsafe { System.alloc(layout) } };
        if let Some(cache) = get_cache() {
            let stack = &cache.stacks[index];
            cache.used_classes.update(|bits| bits | 1 << index);
            if stack.length.get() == 0
                && let Some(Magazine(blocks)) = take_magazine(index)
            {
                stack.blocks.iter().zip(blocks).for_each(|(slot, block)| slot.set(block));
                stack.length.set(STACK_CAPACITY);
            }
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
        if let Some(stack) = get_cache().map(|cache| &cache.stacks[index]) {
            let build_magazine = || Magazine(stack.blocks.each_ref().map(Cell::get));
            if stack.length.get() == STACK_CAPACITY && store_magazine(index, build_magazine) {
                stack.length.set(0);
            }
            if let Some(slot) = stack.blocks.get(stack.length.get()) {
                slot.set(block);
                return stack.length.update(|length| length + 1);
            }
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
        let lengths = get_cache().unwrap().stacks.iter().map(|stack| stack.length.get());
        assert!(lengths.max().is_some_and(|length| length > 0 && length <= STACK_CAPACITY));
    }

    /// Each block holds its own number, so that a block that two threads have obtained changes a content.
    #[test]
    fn batches_move_between_threads_through_the_depot() {
        let _guard = crate::depot::TEST_LOCK.lock();
        let layouts = [Layout::new::<u64>(), Layout::new::<[u64; 100]>(), Layout::from_size_align(256, 128).unwrap()];
        let (sender, receiver) = std::sync::mpsc::sync_channel::<Vec<(usize, usize)>>(2);
        crate::depot::reset_depot(true);
        let producer = std::thread::spawn(move || {
            enable_block_cache();
            for first_number in (0..100_000).step_by(1000) {
                let allocate_block = |number: usize| {
                    // SAFETY: each layout has room and the alignment for a `usize`.
                    let block = unsafe { CachingAllocator.alloc(layouts[number % 3]) }.cast::<usize>();
                    unsafe { block.write(number) };
                    (block.expose_provenance(), number)
                };
                sender.send((first_number..first_number + 1000).map(allocate_block).collect()).unwrap();
            }
            disable_block_cache();
        });
        enable_block_cache();
        for (address, number) in receiver.into_iter().flatten() {
            let block = ptr::with_exposed_provenance_mut::<usize>(address);
            // SAFETY: the producer has allocated the block with this layout, and no longer uses it.
            assert_eq!(unsafe { block.read() }, number);
            unsafe { CachingAllocator.dealloc(block.cast(), layouts[number % 3]) };
        }
        producer.join().unwrap();
        disable_block_cache();
        assert!(crate::depot::get_depot_bytes() > 0);
        crate::depot::reset_depot(false);
        assert_eq!(crate::depot::get_depot_bytes(), 0);
    }
}
