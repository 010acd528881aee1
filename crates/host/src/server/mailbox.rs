//! The frames that await one node, and its wake-up. Any shard can deliver to any mailbox.

use std::{
    collections::VecDeque,
    io::{self, IoSliceMut},
    os::fd::OwnedFd,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
};

use foldhash::HashMap;
use rustix::io::ReadWriteFlags;

use crate::{
    protocol::{Delivery, MAX_PAYLOAD_BYTES},
    ring::{Direction, FrameWriter, Region, write_frame},
};

/// Beyond it, the sender with the most queued bytes loses them.
const MAX_BACKLOG_BYTES: usize = 16 << 20;
/// Makes `preadv2` use the current file position.
const CURRENT_OFFSET: u64 = u64::MAX;

pub struct Mailbox {
    pub region: Arc<Region>,
    /// A semaphore that starts full. The daemon signals by reading it, because the node could make a write block: it
    /// shares the descriptor's flags, and only a read accepts `RWF_NOWAIT`.
    wake_signal: OwnedFd,
    /// 0 lets the next wake-up come at once.
    woken_at_ms: AtomicU64,
    has_backlog: AtomicBool,
    queue: Mutex<(FrameWriter, Backlog)>,
}

/// What does not fit the ring. The senders take turns.
#[derive(Default)]
struct Backlog {
    by_source: HashMap<u64, SourceQueue>,
    turns: VecDeque<u64>,
    byte_count: usize,
}

#[derive(Default)]
struct SourceQueue {
    /// Each holds whole frames.
    chunks: VecDeque<Vec<u8>>,
    byte_count: usize,
    last_delivery: Option<Delivery>,
}

impl Mailbox {
    /// Fails on a kernel whose eventfd lacks `RWF_NOWAIT`.
    pub fn new(region: Arc<Region>, wake_signal: OwnedFd) -> io::Result<Arc<Self>> {
        let queue = Mutex::new((FrameWriter::new(Arc::clone(&region), Direction::ToNode), Backlog::default()));
        let mailbox = Self { region, wake_signal, woken_at_ms: 0.into(), has_backlog: false.into(), queue };
        mailbox.send_signal()?;
        Ok(Arc::new(mailbox))
    }

    /// `sender_id` names the sender's queue. It must outlast its sessions, or each would give it another turn.
    pub fn deliver_frame(&self, sender_id: u64, delivery: Delivery, payload: &[u8]) {
        let (writer, backlog) = &mut *self.queue.lock().unwrap();
        if writer.is_full() || !backlog.turns.is_empty() {
            backlog.push_frame(sender_id, delivery, payload);
            if backlog.byte_count > MAX_BACKLOG_BYTES {
                backlog.reset_longest_queue();
            }
        } else {
            writer.push_frame(&delivery, [payload, &[]]);
            if writer.is_full() {
                self.has_backlog.store(true, SeqCst);
            }
            writer.publish_frames();
        }
    }

    /// Moves the backlog into the room that the node has made.
    pub fn refill_ring(&self) {
        if !self.has_backlog.load(SeqCst) {
            return;
        }
        let (writer, backlog) = &mut *self.queue.lock().unwrap();
        writer.publish_frames();
        while !writer.is_full()
            && let Some(chunk) = backlog.pop_chunk()
        {
            writer.push_bytes(&chunk);
        }
        writer.publish_frames();
        self.has_backlog.store(writer.is_full() || !backlog.turns.is_empty(), SeqCst);
        self.cancel_pause();
    }

    /// A pause would limit the throughput of a node that fills a ring.
    pub fn cancel_pause(&self) {
        self.woken_at_ms.store(0, SeqCst);
    }

    /// Wakes a waiting node that has work, unless it was woken within `interval_ms`. Otherwise returns when it is due.
    pub fn wake_if_due(&self, now_ms: u64, interval_ms: u64) -> Option<u64> {
        let header = self.region.get_header();
        if header.is_node_waiting.load(SeqCst) == 0 {
            return None;
        }
        let has_work = header.positions[Direction::ToNode as usize].has_unread_bytes()
            || header.durable_count.load(SeqCst) >= header.awaited_count.load(SeqCst);
        let due_ms = if has_work { 0 } else { header.wake_at_ms.load(SeqCst) };
        let due_ms = due_ms.max(self.woken_at_ms.load(SeqCst).min(now_ms) + interval_ms);
        if due_ms > now_ms {
            return Some(due_ms);
        }
        if header.is_node_waiting.swap(0, SeqCst) != 0 {
            self.woken_at_ms.store(now_ms, SeqCst);
            // It fails only if the node has emptied its own semaphore.
            _ = self.send_signal();
        }
        None
    }

    fn send_signal(&self) -> io::Result<()> {
        rustix::io::preadv2(
            &self.wake_signal,
            &mut [IoSliceMut::new(&mut [0; 8])],
            CURRENT_OFFSET,
            ReadWriteFlags::NOWAIT,
        )?;
        Ok(())
    }
}

impl Backlog {
    fn push_frame(&mut self, sender_id: u64, delivery: Delivery, payload: &[u8]) {
        let queue = self.by_source.entry(sender_id).or_insert_with(|| {
            self.turns.push_back(sender_id);
            SourceQueue::default()
        });
        if queue.chunks.back().is_none_or(|chunk| chunk.len() + payload.len() > MAX_PAYLOAD_BYTES) {
            queue.chunks.push_back(Vec::new());
        }
        let chunk = queue.chunks.back_mut().expect("a chunk was just added");
        let previous_length = chunk.len();
        write_frame(chunk, &delivery, [payload, &[]]);
        queue.last_delivery = Some(delivery);
        queue.byte_count += chunk.len() - previous_length;
        self.byte_count += chunk.len() - previous_length;
    }

    fn pop_chunk(&mut self) -> Option<Vec<u8>> {
        let source = self.turns.pop_front()?;
        let queue = self.by_source.get_mut(&source).expect("each turn has a queue");
        let chunk = queue.chunks.pop_front().expect("an empty queue is removed");
        queue.byte_count -= chunk.len();
        self.byte_count -= chunk.len();
        if queue.chunks.is_empty() {
            self.by_source.remove(&source);
        } else {
            self.turns.push_back(source);
        }
        Some(chunk)
    }

    fn reset_longest_queue(&mut self) {
        let longest = self.by_source.iter_mut().max_by_key(|(_, queue)| queue.byte_count);
        let (&source, queue) = longest.expect("the backlog exceeds its limit");
        let SourceQueue { byte_count, last_delivery, .. } = std::mem::take(queue);
        self.byte_count -= byte_count;
        self.push_frame(source, Delivery { is_reset: true, ..last_delivery.expect("a queue has a frame") }, &[]);
    }
}
