//! Public-key work that the driver shares with the worker threads. The driver takes part, so it never waits for a
//! worker to be scheduled, only for the chunks that workers have started.

use std::{
    collections::VecDeque,
    mem,
    sync::{
        Arc, Mutex,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use sablewire_switch::MessageCodec;
use tokio::task;

use crate::connection::Network;

/// The signatures and onions of a chunk: about 0.2 ms.
const CHUNK_OPERATION_COUNT: usize = 8;
/// A worker is woken for each this many, so that wake-ups cost a few percent of the work at most.
const OPERATIONS_PER_WORKER: usize = 32;

pub trait BatchItem: Sized + Send + 'static {
    type Output: Send;

    /// Returns the number of public-key operations that [`Self::process_items`] needs for this item.
    fn count_operations(&self) -> usize;
    /// Empties `items`, and appends one output for each.
    fn process_items(items: &mut Vec<Self>, codec: &MessageCodec, outputs: &mut Vec<Self::Output>);
}

struct Chunk<T: BatchItem> {
    items: Vec<T>,
    outputs: Vec<T::Output>,
}

pub struct SharedBatch<T: BatchItem> {
    codec: MessageCodec,
    chunks: Vec<Mutex<Chunk<T>>>,
    next_index: AtomicUsize,
    finished_count: AtomicUsize,
}

impl<T: BatchItem> SharedBatch<T> {
    /// Takes `items`, if there is enough work to share with the node's workers, or if `earlier_batches` precede them.
    pub fn start(network: &Network, items: &mut Vec<T>, earlier_batches: &VecDeque<Arc<Self>>) -> Option<Arc<Self>> {
        let thread_count = network.workers.count_threads();
        let total_count = if thread_count == 0 { 0 } else { items.iter().map(T::count_operations).sum() };
        let worker_count = thread_count.min(total_count / OPERATIONS_PER_WORKER);
        if items.is_empty() || (worker_count == 0 && earlier_batches.is_empty()) {
            return None;
        }
        let (mut chunks, mut chunk_items, mut operation_count) = (Vec::new(), Vec::new(), 0);
        let mut items = items.drain(..).peekable();
        while let Some(item) = items.next() {
            operation_count += item.count_operations();
            chunk_items.push(item);
            if operation_count >= CHUNK_OPERATION_COUNT || items.peek().is_none() {
                chunks.push(Mutex::new(Chunk { items: mem::take(&mut chunk_items), outputs: Vec::new() }));
                operation_count = 0;
            }
        }
        let batch =
            Arc::new(Self { codec: network.codec.clone(), chunks, next_index: 0.into(), finished_count: 0.into() });
        for _ in 0..worker_count.max(thread_count.min(1)) {
            let batches: Vec<_> = earlier_batches.iter().chain([&batch]).cloned().collect();
            network.workers.spawn_task(async move {
                while batches.iter().any(|batch| batch.process_next_chunk()) {
                    task::yield_now().await;
                }
            });
        }
        Some(batch)
    }

    /// Appends the outputs in the order of their items.
    pub fn finish(&self, outputs: &mut Vec<T::Output>) {
        while self.process_next_chunk() {}
        for chunk in &self.chunks {
            // A worker may have taken the chunk's index, and not its lock yet.
            outputs.append(chunk.lock().unwrap().process_items(&self.codec));
        }
    }

    /// Returns whether [`Self::finish`] would return at once.
    pub fn is_finished(&self) -> bool {
        self.finished_count.load(Relaxed) == self.chunks.len()
    }

    /// Returns false if every chunk has been started.
    pub fn process_next_chunk(&self) -> bool {
        let Some(chunk) = self.chunks.get(self.next_index.fetch_add(1, Relaxed)) else { return false };
        chunk.lock().unwrap().process_items(&self.codec);
        self.finished_count.fetch_add(1, Relaxed);
        true
    }
}

impl<T: BatchItem> Chunk<T> {
    fn process_items(&mut self, codec: &MessageCodec) -> &mut Vec<T::Output> {
        T::process_items(&mut self.items, codec, &mut self.outputs);
        &mut self.outputs
    }
}
