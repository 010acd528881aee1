//! The buffer behind the resumable event stream.

use std::collections::VecDeque;

use sablewire_api::{Event, EventKind};
use sablewire_proto::Timestamp;
use tokio::sync::watch;

use crate::limits::MAX_EVENT_COUNT;

pub struct EventBuffer {
    events: VecDeque<Event>,
    next_cursor: u64,
}

impl EventBuffer {
    pub fn last_cursor(&self) -> u64 {
        self.next_cursor - 1
    }

    /// Returns the event after `cursor`, or a gap event if that is not retained or `cursor` was never issued.
    pub fn get_event_after(&self, cursor: u64) -> Option<Event> {
        let cursor_before_first = self.last_cursor() - self.events.len() as u64;
        if !(cursor_before_first..self.next_cursor).contains(&cursor) {
            return Some(Event { cursor: cursor_before_first, kind: EventKind::Gap {} });
        }
        self.events.get((cursor - cursor_before_first) as usize).cloned()
    }
}

/// Retains nothing until the first subscription, so a node without subscribers pays no time or memory.
#[derive(Default)]
pub struct EventPublisher {
    buffer: Option<watch::Sender<EventBuffer>>,
}

impl EventPublisher {
    pub fn subscribe(&mut self, now: Timestamp) -> watch::Receiver<EventBuffer> {
        // Cursors start at the time in microseconds, above those of earlier runs and below JavaScript's 2^53.
        let create_buffer = || watch::Sender::new(EventBuffer { events: VecDeque::new(), next_cursor: now.0 * 1000 });
        self.buffer.get_or_insert_with(create_buffer).subscribe()
    }

    pub fn is_enabled(&self) -> bool {
        self.buffer.is_some()
    }

    pub fn publish(&self, create_event: impl FnOnce() -> EventKind) {
        let Some(buffer) = &self.buffer else { return };
        let kind = create_event();
        buffer.send_modify(|buffer| {
            if buffer.events.len() == MAX_EVENT_COUNT {
                buffer.events.pop_front();
            }
            buffer.events.push_back(Event { cursor: buffer.next_cursor, kind });
            buffer.next_cursor += 1;
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reader_that_falls_behind_the_limit_gets_a_gap() {
        let mut publisher = EventPublisher::default();
        let buffer = publisher.subscribe(Timestamp(1));
        let cursor = buffer.borrow().last_cursor();
        let create_warning = |index: usize| EventKind::Warning { message: index.to_string() };
        (0..MAX_EVENT_COUNT).for_each(|index| publisher.publish(|| create_warning(index)));
        assert_eq!(buffer.borrow().get_event_after(cursor).unwrap().kind, create_warning(0));

        publisher.publish(|| create_warning(MAX_EVENT_COUNT));
        let gap = buffer.borrow().get_event_after(cursor).unwrap();
        assert_eq!(gap.kind, EventKind::Gap {});
        assert_eq!(buffer.borrow().get_event_after(gap.cursor).unwrap().kind, create_warning(1));
    }
}
