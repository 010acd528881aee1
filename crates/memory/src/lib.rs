//! Memory management for a process that wakes with cold processor caches.
//!
//! A node that shares its machine with thousands of others sleeps for longer than any cache keeps its data. Each first
//! load from a cache line then takes about 300 ns, and these loads are the largest cost of a hop: see journal/cold-caches.md.

#![allow(unsafe_code)]

mod block_cache;
mod buffer_reuse;
mod depot;
mod huge_pages;
mod prefetch;

pub use block_cache::{CachingAllocator, disable_block_cache, enable_block_cache, prefetch_block_cache};
pub use buffer_reuse::set_buffer_reuse;
pub use huge_pages::{align_heap, map_huge_pages};
pub use prefetch::{prefetch_bytes, prefetch_value};
