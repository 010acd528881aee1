//! Frames that await a ring or a trunk. Their senders take turns.

use std::collections::VecDeque;

use borsh::BorshSerialize;
use foldhash::HashMap;

use crate::{protocol::MAX_PAYLOAD_BYTES, ring::write_frame};

/// `H` is the header of a frame.
pub struct Backlog<H> {
    by_sender: HashMap<u64, SenderQueue<H>>,
    turns: VecDeque<u64>,
    byte_count: usize,
}

struct SenderQueue<H> {
    /// Each holds whole frames, with at most `MAX_PAYLOAD_BYTES` and one header.
    chunks: VecDeque<Vec<u8>>,
    byte_count: usize,
    last_header: H,
}

impl<H: BorshSerialize + Copy> Backlog<H> {
    pub fn new() -> Self {
        Self { by_sender: HashMap::default(), turns: VecDeque::new(), byte_count: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.turns.is_empty()
    }

    pub fn count_senders(&self) -> usize {
        self.turns.len()
    }

    pub fn push_frame(&mut self, sender_id: u64, header: H, payload: &[u8]) {
        let queue = self.by_sender.entry(sender_id).or_insert_with(|| {
            self.turns.push_back(sender_id);
            SenderQueue { chunks: VecDeque::new(), byte_count: 0, last_header: header }
        });
        if queue.chunks.back().is_none_or(|chunk| chunk.len() + payload.len() > MAX_PAYLOAD_BYTES) {
            queue.chunks.push_back(Vec::with_capacity(size_of::<(u32, H)>() + payload.len()));
        }
        let chunk = queue.chunks.back_mut().expect("a chunk was just added");
        let previous_length = chunk.len();
        write_frame(chunk, &header, [payload, &[]]);
        queue.last_header = header;
        queue.byte_count += chunk.len() - previous_length;
        self.byte_count += chunk.len() - previous_length;
    }

    pub fn pop_chunk(&mut self) -> Option<Vec<u8>> {
        let sender_id = self.turns.pop_front()?;
        let queue = self.by_sender.get_mut(&sender_id).expect("each turn has a queue");
        let chunk = queue.chunks.pop_front().expect("an empty queue is removed");
        queue.byte_count -= chunk.len();
        self.byte_count -= chunk.len();
        if queue.chunks.is_empty() {
            self.by_sender.remove(&sender_id);
        } else {
            self.turns.push_back(sender_id);
        }
        Some(chunk)
    }

    /// Beyond `max_bytes`, drops the longest queue, and returns its sender and its last header.
    pub fn drop_excess(&mut self, max_bytes: usize) -> Option<(u64, H)> {
        if self.byte_count <= max_bytes {
            return None;
        }
        let sender_id = *self.by_sender.iter().max_by_key(|(_, queue)| queue.byte_count)?.0;
        let queue = self.by_sender.remove(&sender_id)?;
        self.turns.retain(|id| *id != sender_id);
        self.byte_count -= queue.byte_count;
        Some((sender_id, queue.last_header))
    }
}
