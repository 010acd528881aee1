//! The payments that wait for a channel whose slots this node's own attempts have filled, or four fifths of them in a burst.

use std::collections::{BTreeMap, BTreeSet};

use sablewire_proto::{NodeId, Scid, Timestamp};

use crate::{
    in_flight::{InFlightTable, compute_burst_limit},
    knowledge::Hop,
    route::{RouteHop, trace_hops},
    router::Router,
};

/// A channel on which a payment cannot take a slot now.
#[derive(Clone, Copy)]
pub struct BusyChannel {
    hop: Hop,
    slot_count: u16,
    /// Otherwise its free slots are due to earlier payments.
    pub is_full: bool,
}

/// Each channel's slot count, and the ids of its payments.
#[derive(Default)]
pub(crate) struct SlotQueues(BTreeMap<Hop, (u16, BTreeSet<u64>)>);

impl BusyChannel {
    pub fn get_scid(self) -> Scid {
        self.hop.1
    }
}

fn count_free_slots(in_flight: &InFlightTable, now: Timestamp, (pair, scid): Hop, slot_count: u16) -> u32 {
    in_flight.find_load(pair, || scid).map_or(compute_burst_limit(slot_count), |load| load.count_free_slots(now))
}

impl Router {
    /// Returns the first channel of `route` that has no slot for the payment `id`.
    pub fn find_busy_channel(
        &self,
        now: Timestamp,
        id: u64,
        source: &NodeId,
        route: &[RouteHop],
    ) -> Option<BusyChannel> {
        let hops = trace_hops(&self.graph, source, route)?;
        hops.into_iter().zip(route).find_map(|(hop, route_hop)| {
            let slot_count = route_hop.policy.max_htlc_count;
            let is_full = count_free_slots(&self.knowledge.in_flight, now, hop, slot_count) == 0;
            let first_id = self.slot_queues.0.get(&hop).and_then(|(_, ids)| ids.first());
            (is_full || first_id.is_some_and(|first_id| *first_id < id)).then_some(BusyChannel {
                hop,
                slot_count,
                is_full,
            })
        })
    }

    pub fn queue_for_slot(&mut self, id: u64, channel: BusyChannel) {
        let (slot_count, ids) = self.slot_queues.0.entry(channel.hop).or_default();
        *slot_count = channel.slot_count;
        ids.insert(id);
    }

    /// Removes as many payments from each queue as its channel has free slots, lowest id first, and passes them to `wake`.
    /// They include those that have since stopped waiting.
    pub fn release_slot_waiters(&mut self, now: Timestamp, mut wake: impl FnMut(u64)) {
        if self.slot_queues.0.is_empty() {
            return;
        }
        self.slot_queues.0.retain(|hop, (slot_count, ids)| {
            let free_count = count_free_slots(&self.knowledge.in_flight, now, *hop, *slot_count);
            (0..free_count).map_while(|_| ids.pop_first()).for_each(&mut wake);
            !ids.is_empty()
        });
    }
}
