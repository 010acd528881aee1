//! Independent bookkeeping of every proof, release and HTLC, and the promises that must hold for them.
//!
//! The checker reads what nodes store, send and report, and recomputes every sum itself. It pairs an incoming HTLC with
//! its outgoing one by peeling the onion, never by asking the forwarder.

/// Returns a [`Violation`] of `property` unless `condition` holds.
macro_rules! ensure {
    ($condition:expr, $property:literal, $($detail:tt)+) => {
        let is_satisfied: bool = $condition;
        if !is_satisfied {
            return Err(crate::Violation { property: $property, detail: format!($($detail)+) });
        }
    };
}

mod direction;
mod driver;
mod exceptions;
mod outcome;
mod reports;
mod step;

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::BuildHasher,
};

use sablewire_api::{ForwardEvent, HtlcState, InvoiceView};
use sablewire_proto::{HtlcId, LockHash, PaymentHash, Scid, Side, Tick, Timestamp};
use sablewire_scenario::{NodeIndex, Topology};
use sablewire_switch::{Output, Switch};

use self::{
    direction::{Direction, HtlcRecord, OnionId},
    reports::PaymentId,
};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{property}: {detail}")]
pub struct Violation {
    pub property: &'static str,
    pub detail: String,
}

type CheckResult = Result<(), Violation>;
/// A channel and its payer.
type DirectionId = (Scid, Side);

#[derive(Clone, Default)]
struct NodeRecord {
    outgoing_directions: Vec<DirectionId>,
    is_cheater: bool,
    last_data_loss_ms: Option<u64>,
    /// The disk was rolled back, and nothing has shown that to the node yet.
    is_loss_hidden: bool,
    /// The invoices that the node has paid, accepted or reported on.
    handled_hashes: BTreeSet<PaymentHash>,
    /// Those of them from before a hidden loss.
    rolled_back_hashes: BTreeSet<PaymentHash>,
    /// Those that it handled again while that loss was hidden.
    repeated_hashes: BTreeSet<PaymentHash>,
    /// By the time of each loss, the least value that the wall clock can give for a start after it.
    recovery_times: BTreeMap<u64, Timestamp>,
    invoice_updates: Vec<InvoiceView>,
    /// By index, because a restart repeats the events since the last snapshot.
    forward_events: BTreeMap<u64, ForwardEvent>,
}

#[derive(Default)]
pub(crate) struct Checker {
    pub digest: u64,
    violation: Option<Violation>,
    nodes: Vec<NodeRecord>,
    directions: BTreeMap<DirectionId, Direction>,
    htlcs_by_onion: foldhash::HashMap<OnionId, Vec<(DirectionId, HtlcId)>>,
    /// The onions that a forwarder can obtain by peeling another.
    inner_onions: foldhash::HashSet<OnionId>,
    /// The payment of each attempt, by the onion of its first hop.
    payments_by_onion: foldhash::HashMap<OnionId, PaymentId>,
    /// The HTLCs that ask their payee to forward, by expiry.
    deadlines: BTreeSet<(Tick, DirectionId, HtlcId)>,
    requested_closes: BTreeSet<Scid>,
    /// The locks whose opening an honest node has sent to the ledger, in time or not.
    claimed_locks: BTreeSet<LockHash>,
    has_long_outage: bool,
}

impl Checker {
    pub fn new(topology: &Topology) -> Self {
        let mut checker = Self { nodes: vec![NodeRecord::default(); topology.node_count()], ..Self::default() };
        for channel in &topology.channels {
            for side in Side::BOTH {
                checker.nodes[channel.nodes[side.index()] as usize].outgoing_directions.push((channel.scid, side));
                checker.directions.insert((channel.scid, side), Direction::new(channel, side));
            }
        }
        checker
    }

    pub fn update_digest(&mut self, time_us: u64, record: &[u8]) {
        self.digest = foldhash::quality::FixedState::default().hash_one((self.digest, time_us, record));
    }

    /// Records the forward events of a commit. If its write fails, later events replace them under the same indices.
    pub fn record_forward_events(&mut self, node: NodeIndex, outputs: &[Output]) {
        for output in outputs {
            if let Output::Forward(event) = output {
                self.nodes[node as usize].forward_events.insert(event.index, (**event).clone());
            }
        }
    }

    pub fn record_invoice_update(&mut self, node: NodeIndex, view: &InvoiceView) {
        self.nodes[node as usize].invoice_updates.push(view.clone());
        self.record_action(node, view.invoice.payment_hash);
    }

    /// Records that `node` has paid, accepted, fulfilled or reported on the invoice of `payment_hash`.
    pub fn record_action(&mut self, node: NodeIndex, payment_hash: PaymentHash) {
        let record = &mut self.nodes[node as usize];
        record.handled_hashes.insert(payment_hash);
        if record.is_loss_hidden && record.rolled_back_hashes.contains(&payment_hash) {
            record.repeated_hashes.insert(payment_hash);
        }
    }

    pub fn record_start(&mut self, node: NodeIndex, switch: &Switch, wall_time: Timestamp) {
        // A crash can follow the write of a fulfill and precede its message.
        for view in switch.list_htlcs().filter(|view| view.is_incoming && view.state == HtlcState::Fulfilled) {
            let mut directions = self.directions.values_mut();
            let direction = directions.find(|direction| (direction.scid, direction.payee) == (view.scid, node));
            if let Some(record) = direction.and_then(|direction| direction.find_htlc_mut(view.id)) {
                record.is_fulfilled = true;
            }
        }
        let record = &mut self.nodes[node as usize];
        if let Some(loss_ms) = record.last_data_loss_ms {
            let time = record.recovery_times.entry(loss_ms).or_insert(wall_time);
            *time = wall_time.min(*time);
        }
    }

    pub fn record_clock_step(&mut self, node: NodeIndex, step_ms: i64) {
        for time in self.nodes[node as usize].recovery_times.values_mut() {
            time.0 = time.0.saturating_add_signed(step_ms.min(0));
        }
    }

    /// Follows [`Self::record_data_loss`] if the node cannot notice the loss at its start.
    pub fn hide_data_loss(&mut self, node: NodeIndex) {
        let record = &mut self.nodes[node as usize];
        (record.is_loss_hidden, record.rolled_back_hashes) = (true, record.handled_hashes.clone());
    }

    /// Records that `node` has lost its writes from `start_ms` to `time_ms`.
    pub fn record_data_loss(&mut self, node: NodeIndex, start_ms: u64, time_ms: u64) {
        let record = &mut self.nodes[node as usize];
        (record.last_data_loss_ms, record.is_loss_hidden) = (Some(time_ms), false);
        for direction in self.directions.values_mut().filter(|direction| direction.payer == node) {
            direction.is_diverged = true;
            direction.diverged_headers.clear();
            for record in &mut direction.htlcs {
                record.is_detachment_lost |= record.detached_at_ms >= Some(start_ms);
            }
        }
    }

    fn is_honest(&self, node: NodeIndex) -> bool {
        !self.nodes[node as usize].is_cheater
    }

    fn has_lost_data(&self, node: NodeIndex) -> bool {
        self.nodes[node as usize].last_data_loss_ms.is_some()
    }

    /// Returns whether `node` and all its peers are honest.
    fn has_honest_channels(&self, node: NodeIndex) -> bool {
        self.nodes[node as usize].outgoing_directions.iter().all(|(scid, _)| self.are_ends_honest(*scid))
    }

    /// Returns whether `node` cheats, or relies on a cheater after a data loss. It may then reuse sequences.
    fn may_contradict_itself(&self, node: NodeIndex) -> bool {
        !self.is_honest(node) || (self.has_lost_data(node) && !self.has_honest_channels(node))
    }

    /// A cheater's replayed onion passes every node that has lost its replay tags.
    fn may_repeat_onions(&self, node: NodeIndex) -> bool {
        !self.is_honest(node) || (self.has_lost_data(node) && self.nodes.iter().any(|record| record.is_cheater))
    }

    fn are_ends_honest(&self, scid: Scid) -> bool {
        let direction = &self.directions[&(scid, Side::First)];
        self.is_honest(direction.payer) && self.is_honest(direction.payee)
    }

    fn get_direction_mut(&mut self, id: DirectionId) -> &mut Direction {
        self.directions.get_mut(&id).expect("every channel is in the topology")
    }

    /// Returns the HTLCs whose add carried the onion `onion_id`.
    fn find_htlcs(&self, onion_id: Option<OnionId>) -> impl Iterator<Item = (&Direction, &HtlcRecord)> {
        let keys = onion_id.and_then(|onion_id| self.htlcs_by_onion.get(&onion_id)).into_iter().flatten();
        keys.filter_map(move |(direction_id, id)| {
            let direction = &self.directions[direction_id];
            Some((direction, direction.htlcs.get(id.0 as usize).filter(|record| Some(record.onion_id) == onion_id)?))
        })
    }
}
