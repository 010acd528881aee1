//! The latency of a test network's links. It applies on receipt, so it is the same over TCP and through a host daemon.

use std::{collections::BTreeMap, time::Duration};

use foldhash::HashMap;
use sablewire_proto::{NodeId, Timestamp};

use crate::{clock::Clock, input::Input};

struct Link {
    delay_ms: u64,
    /// Keeps the peer's inputs in order.
    last_due_time: Timestamp,
}

#[derive(Default)]
pub struct DelayQueue {
    links: HashMap<NodeId, Link>,
    /// By due time, and then in the order of arrival.
    inputs: BTreeMap<(Timestamp, u64), Input>,
    input_count: u64,
}

impl DelayQueue {
    pub fn new(delays_ms: &BTreeMap<NodeId, u32>) -> Self {
        let create_link = |delay_ms: u32| Link { delay_ms: delay_ms.into(), last_due_time: Timestamp::default() };
        Self {
            links: delays_ms.iter().map(|(peer, delay_ms)| (*peer, create_link(*delay_ms))).collect(),
            ..Self::default()
        }
    }

    pub fn get_next_due_time(&self) -> Option<Timestamp> {
        self.inputs.first_key_value().map(|((due_time, _), _)| *due_time)
    }

    /// Takes the inputs of delayed peers out of `batch`, and appends those that are due.
    pub fn exchange_inputs(&mut self, batch: &mut Vec<Input>, clock: &Clock) {
        if self.links.is_empty() {
            return;
        }
        let now = clock.read_time().monotonic;
        *batch = batch.drain(..).filter_map(|input| self.delay_input(input, now)).collect();
        while let Some(entry) = self.inputs.first_entry().filter(|entry| entry.key().0 <= now) {
            batch.push(entry.remove());
        }
    }

    /// Returns `input` if it has no delay.
    fn delay_input(&mut self, mut input: Input, now: Timestamp) -> Option<Input> {
        let (Input::PeerMessages { peer, .. }
        | Input::PeerDisconnected { peer, .. }
        | Input::PeerLeftSocket { peer, .. }) = &input
        else {
            return Some(input);
        };
        let Some(link) = self.links.get_mut(peer) else { return Some(input) };
        let mut remaining_ms = link.delay_ms;
        if let Input::PeerMessages { queued_at, _permits, .. } = &mut input {
            remaining_ms = remaining_ms.saturating_sub(queued_at.elapsed().as_millis() as u64);
            // A message on the wire is neither queueing delay nor a share of the input queue.
            (*queued_at, *_permits) = (*queued_at + Duration::from_millis(link.delay_ms), None);
        }
        link.last_due_time = link.last_due_time.max(now.add_ms(remaining_ms));
        self.input_count += 1;
        self.inputs.insert((link.last_due_time, self.input_count), input);
        None
    }
}
