//! The frames that await one node, and its wake-up. Any thread can deliver to any mailbox.

use std::{
    io::{self, IoSliceMut},
    os::fd::OwnedFd,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
};

use rustix::io::ReadWriteFlags;

use super::backlog::Backlog;
use crate::{
    protocol::{Delivery, DeliveryKind},
    ring::{Direction, FrameWriter, Region},
};

/// Beyond it, the sender with the most queued bytes loses them.
const MAX_BACKLOG_BYTES: usize = 16 << 20;
/// Makes `preadv2` use the current file position.
const CURRENT_OFFSET: u64 = u64::MAX;
/// The wake-ups that a quiet node may have ahead of the interval, for the steps of one payment, which no pause could batch.
const EARLY_WAKE_COUNT: u64 = 3;
/// A node wakes at once for this many bytes, about 16 adds. They amortize a wake-up, and a pause would keep their slots occupied.
const FULL_BATCH_BYTES: u64 = 16 << 10;

pub struct Mailbox {
    pub region: Arc<Region>,
    /// A semaphore that starts full. The daemon signals by reading it, because the node could make a write block: it
    /// shares the descriptor's flags, and only a read accepts `RWF_NOWAIT`.
    wake_signal: OwnedFd,
    /// When the last wake-up would have been if none had come early. 0 lets the next one come at once.
    paced_wake_ms: AtomicU64,
    /// Delivered since the last wake-up.
    batch_bytes: AtomicU64,
    has_backlog: AtomicBool,
    /// The backlog has what does not fit the ring.
    queue: Mutex<(FrameWriter, Backlog<Delivery>)>,
}

impl Mailbox {
    /// Fails on a kernel whose eventfd lacks `RWF_NOWAIT`.
    pub fn new(region: Arc<Region>, wake_signal: OwnedFd) -> io::Result<Arc<Self>> {
        let queue = Mutex::new((FrameWriter::new(Arc::clone(&region), Direction::ToNode), Backlog::new()));
        let mailbox = Self {
            region,
            wake_signal,
            paced_wake_ms: 0.into(),
            batch_bytes: 0.into(),
            has_backlog: false.into(),
            queue,
        };
        mailbox.send_signal()?;
        Ok(Arc::new(mailbox))
    }

    /// `sender_id` names the sender's queue. It must outlast its sessions, or each would give it another turn.
    pub fn deliver_frame(&self, sender_id: u64, delivery: Delivery, payload: &[u8]) {
        let (writer, backlog) = &mut *self.queue.lock().unwrap();
        if writer.is_full() || !backlog.is_empty() {
            backlog.push_frame(sender_id, delivery, payload);
            if let Some((sender_id, last_delivery)) = backlog.drop_excess(MAX_BACKLOG_BYTES) {
                backlog.push_frame(sender_id, Delivery { kind: DeliveryKind::Reset, ..last_delivery }, &[]);
            }
        } else {
            writer.push_frame(&delivery, [payload, &[]]);
            if writer.is_full() {
                self.has_backlog.store(true, SeqCst);
            }
            writer.publish_frames();
        }
        if self.batch_bytes.fetch_add(payload.len() as u64, SeqCst) + payload.len() as u64 >= FULL_BATCH_BYTES {
            self.cancel_pause();
        }
    }

    pub fn count_waiting_senders(&self) -> usize {
        self.queue.lock().unwrap().1.count_senders()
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
        self.has_backlog.store(writer.is_full() || !backlog.is_empty(), SeqCst);
        self.cancel_pause();
    }

    /// A pause would limit the throughput of a node that fills a ring.
    pub fn cancel_pause(&self) {
        self.paced_wake_ms.store(0, SeqCst);
    }

    /// Follows a delivery, from any thread.
    pub fn wake_for_delivery(&self, now_ms: u64, interval_ms: u64) {
        // Only a shard that polls would end the pause.
        let is_polled = self.region.get_header().is_daemon_waiting.load(SeqCst) == 0;
        self.wake_if_due(now_ms, if is_polled { interval_ms } else { 0 });
    }

    /// Wakes a waiting node that has work, on average once in `interval_ms` at most. Otherwise returns when it is due.
    pub fn wake_if_due(&self, now_ms: u64, interval_ms: u64) -> Option<u64> {
        let header = self.region.get_header();
        if header.is_node_waiting.load(SeqCst) == 0 {
            return None;
        }
        let has_work = header.positions[Direction::ToNode as usize].has_unread_bytes()
            || header.durable_count.load(SeqCst) >= header.awaited_count.load(SeqCst);
        let due_ms = if has_work { 0 } else { header.wake_at_ms.load(SeqCst) };
        let [earliest_ms, paced_ms] = compute_next_wake(self.paced_wake_ms.load(SeqCst), now_ms, interval_ms);
        let due_ms = due_ms.max(earliest_ms);
        if due_ms > now_ms {
            return Some(due_ms);
        }
        if header.is_node_waiting.swap(0, SeqCst) != 0 {
            self.paced_wake_ms.store(paced_ms, SeqCst);
            self.batch_bytes.store(0, SeqCst);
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

/// Returns the earliest time of the next wake-up, and the new `paced_wake_ms` if that comes at `now_ms`.
fn compute_next_wake(paced_wake_ms: u64, now_ms: u64, interval_ms: u64) -> [u64; 2] {
    let burst_ms = EARLY_WAKE_COUNT * interval_ms;
    let next_ms = paced_wake_ms.min(now_ms + burst_ms) + interval_ms;
    [next_ms.saturating_sub(burst_ms), next_ms.max(now_ms)]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn busy_node_wakes_in_one_burst_and_then_once_in_each_interval() {
        let (mut paced_wake_ms, mut wake_times_ms) = (0, Vec::new());
        for now_ms in (1000..1070).chain(2000..2010) {
            let [earliest_ms, paced_ms] = compute_next_wake(paced_wake_ms, now_ms, 20);
            if earliest_ms <= now_ms {
                paced_wake_ms = paced_ms;
                wake_times_ms.push(now_ms);
            }
        }
        assert_eq!(wake_times_ms, [1000, 1001, 1002, 1003, 1020, 1040, 1060, 2000, 2001, 2002, 2003]);
        assert!(compute_next_wake(paced_wake_ms, 2004, 0)[0] <= 2004);
    }
}
