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

mod books;
mod claim_deadlines;
mod coverage;
mod direction;
mod driver;
mod exceptions;
mod feeds;
mod late_settles;
mod lists;
mod outcome;
mod ownership;
mod parts;
mod prepayments;
mod reports;
mod splices;
mod step;
mod swaps;

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::BuildHasher,
    ops::RangeInclusive,
};

use sablewire_api::{ForwardEvent, HtlcState, InvoiceView};
use sablewire_proto::{
    HtlcId, InstanceId, LockHash, Msat, PaymentHash, Scid, Side, Tick, Timestamp, ledger::LateSettle,
};
use sablewire_scenario::{NodeIndex, Topology};
use sablewire_switch::Output;

use self::{
    direction::{Direction, HtlcRecord, OnionId},
    ownership::Incarnations,
    reports::PaymentId,
};
use crate::{HostId, World};

/// Exceeds the time that two hosts need to connect and to start their sessions.
const RECONNECT_MARGIN_MS: u64 = 500;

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
    /// The times of the writes that the node has lost.
    lost_periods_ms: Vec<RangeInclusive<u64>>,
    started_at_ms: u64,
    /// The start time of the last process that has reported a stale disk.
    stale_start_ms: Option<u64>,
    /// A second process has been started from a copy of its disk.
    has_had_copy: bool,
    /// The ledger has given the node to such a process.
    was_copy_granted: bool,
    /// No `StaleDisk` alert has followed the last such grant.
    has_unreported_grant: bool,
    /// The number of injected data losses and grants to a copy. One of them can add several `lost_periods_ms`.
    loss_count: u32,
    /// The times of the unsynced writes that it has lost, and has then got back from a copy.
    restored_write_times_ms: Vec<u64>,
    /// The most that it has lost by missing the dispute window of a stale peer.
    forfeited_amount: Msat,
    /// What it has received by transfers, and what it has sent.
    transferred_amounts: [Msat; 2],
    /// By nonce.
    splice_requests: BTreeMap<u64, splices::SpliceRequest>,
    /// The deposits that the ledger has refused to automatic refills.
    failed_refill_amounts: Vec<Msat>,
    /// The channels of which this cheater withdraws funds that its switch keeps spending.
    overdrawn_scids: BTreeSet<Scid>,
    peer_incarnations: BTreeMap<NodeIndex, Incarnations>,
    /// The disk was rolled back, and nothing has shown that to the node yet.
    is_loss_hidden: bool,
    /// The last rollback included the memory, so the process relies on the channels that it had verified.
    is_memory_lost: bool,
    has_ever_lost_memory: bool,
    /// A process has ended with `ExitReason::Rollback`.
    has_exited_for_rollback: bool,
    /// The time of its last start with a hidden loss or a stale channel. Evidence after it can be of a second loss.
    unrecovered_start_ms: Option<u64>,
    /// The next call of `record_start` is for a process that resumes from a memory snapshot.
    is_resume_pending: bool,
    /// The running process has resumed from a memory snapshot with a stale channel. It attributes the evidence on that
    /// channel to the earlier data loss, so its `StaleDisk` alert does not reveal the rollback.
    has_resumed_stale: bool,
    /// The invoices that the node has paid, accepted or reported on.
    handled_hashes: BTreeSet<PaymentHash>,
    /// Those of them from before a hidden loss.
    rolled_back_hashes: BTreeSet<PaymentHash>,
    /// Those that it handled again while that loss was hidden.
    repeated_hashes: BTreeSet<PaymentHash>,
    /// Those of them that it handled from a memory snapshot or before restoring an abandoned fork. Their results are final.
    unwithdrawn_hashes: BTreeSet<PaymentHash>,
    /// The locks that it sent to the ledger while a loss was hidden.
    unknowingly_claimed_locks: BTreeSet<LockHash>,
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
    /// The channel and the HTLC of every add that was sent to the receiver of an invoice, in any history.
    sent_last_hops: foldhash::HashMap<(NodeIndex, PaymentHash), Vec<(Scid, sablewire_proto::proof::Htlc)>>,
    /// The channel and the HTLC of every add of a part that was sent, in any history.
    sent_parts: Vec<(Scid, sablewire_proto::proof::Htlc)>,
    /// The HTLCs that ask their payee to forward, by expiry.
    deadlines: BTreeSet<(Tick, DirectionId, HtlcId)>,
    /// The HTLCs with a claim deadline, by the tick at which their payer must have decided them.
    decision_ticks: BTreeSet<(Tick, DirectionId, HtlcId)>,
    requested_closes: BTreeSet<Scid>,
    /// The channels whose ends have both lost their data, or that were paid out by stale evidence alone.
    lost_scids: BTreeSet<Scid>,
    /// The channels that were force-closed during a delayed rebuild.
    delayed_rebuild_scids: BTreeSet<Scid>,
    /// The locks that a cheater has registered or has sent an HTLC with.
    cheater_locks: BTreeSet<LockHash>,
    /// The locks whose opening an honest node has sent to the ledger, in time or not.
    claimed_locks: BTreeSet<LockHash>,
    /// The processes that have asked for a node which another machine had.
    copy_instance_ids: Vec<InstanceId>,
    /// The late settles that each node has tried to pay from its account.
    submitted_settles: Vec<(NodeIndex, LateSettle)>,
    /// Of the carriers by which the ledger has paid a late settle.
    used_carrier_locks: BTreeSet<LockHash>,
    /// The nodes that pay one leg of a swap because they have accepted the other.
    swaps: Vec<(NodeIndex, PaymentHash)>,
    has_long_outage: bool,
}

fn are_overlapping(first: &RangeInclusive<u64>, second: &RangeInclusive<u64>) -> bool {
    first.start() <= second.end() && second.start() <= first.end()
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
            record.unwithdrawn_hashes.extend(record.is_memory_lost.then_some(payment_hash));
        }
    }

    pub fn record_start(&mut self, world: &World, host: HostId, wall_time: Timestamp) {
        let (node, switch) = (host.node, world.find_host_switch(host).expect("the process has started"));
        if self.nodes[node as usize].is_loss_hidden && self.nodes[node as usize].is_memory_lost {
            self.record_unreported_results(world, node, switch);
        }
        let record = &mut self.nodes[node as usize];
        let is_resumed = std::mem::take(&mut record.is_resume_pending);
        record.has_resumed_stale = is_resumed && switch.get_info().is_stale;
        if self.has_lost_data(node) && (self.nodes[node as usize].is_loss_hidden || switch.get_info().is_stale) {
            self.nodes[node as usize].unrecovered_start_ms = Some(world.now_ms());
        }
        // A new process can contradict nothing before its grant, which must reveal a missing token.
        let stored_token = world.get_ledger_state().get_disk_token(&world.plan.node_ids[node as usize]);
        self.nodes[node as usize].is_loss_hidden &= is_resumed || switch.get_disk_tokens().matches_token(stored_token);
        // A crash can follow the write of a fulfill and precede its message.
        for view in switch.list_htlcs().filter(|view| view.is_incoming && view.state == HtlcState::Fulfilled) {
            let mut directions = self.directions.values_mut();
            let direction = directions.find(|direction| (direction.scid, direction.payee) == (view.scid, node));
            if let Some(record) = direction.and_then(|direction| direction.find_htlc_mut(view.id)) {
                record.is_fulfilled = true;
            }
        }
        let record = &mut self.nodes[node as usize];
        record.started_at_ms = world.now_ms();
        if let Some(loss_ms) =
            record.lost_periods_ms.last().map(|period_ms| *period_ms.end()).filter(|_| !record.has_had_copy)
        {
            let time = record.recovery_times.entry(loss_ms).or_insert(wall_time);
            *time = wall_time.min(*time);
        }
    }

    pub fn record_clock_step(&mut self, node: NodeIndex, step_ms: i64) {
        for time in self.nodes[node as usize].recovery_times.values_mut() {
            time.0 = time.0.saturating_add_signed(step_ms.min(0));
        }
    }

    /// Records that `node` has lost its writes of `period_ms`. If that `is_hidden`, it cannot notice at its start.
    pub fn record_data_loss(&mut self, node: NodeIndex, period_ms: RangeInclusive<u64>, is_hidden: bool) {
        let record = &mut self.nodes[node as usize];
        record.lost_periods_ms.push(period_ms);
        record.loss_count += 1;
        record.is_memory_lost = false;
        (record.is_loss_hidden, record.rolled_back_hashes) = (is_hidden, record.handled_hashes.clone());
        self.directions.values_mut().for_each(|direction| direction.record_disk_change(node));
    }

    /// Follows [`Self::record_data_loss`] if the process continues from a snapshot.
    pub fn record_memory_loss(&mut self, node: NodeIndex) {
        self.nodes[node as usize].is_memory_lost = true;
        self.nodes[node as usize].is_resume_pending = true;
        self.nodes[node as usize].has_ever_lost_memory = true;
        for direction in self.directions.values_mut().filter(|direction| direction.payee == node) {
            direction.is_payee_session_from_snapshot = true;
        }
    }

    /// Records that `node` restores an abandoned fork, whose results a hidden rollback may have contradicted since.
    pub fn record_abandoned_fork_restore(&mut self, node: NodeIndex) {
        let record = &mut self.nodes[node as usize];
        record.unwithdrawn_hashes.extend(record.repeated_hashes.iter().copied());
    }

    pub fn record_restored_write(&mut self, node: NodeIndex, time_ms: u64) {
        self.nodes[node as usize].restored_write_times_ms.push(time_ms);
    }

    fn is_honest(&self, node: NodeIndex) -> bool {
        !self.nodes[node as usize].is_cheater
    }

    fn has_lost_data(&self, node: NodeIndex) -> bool {
        !self.nodes[node as usize].lost_periods_ms.is_empty()
    }

    fn has_lost_writes(&self, node: NodeIndex, period_ms: RangeInclusive<u64>) -> bool {
        self.nodes[node as usize].lost_periods_ms.iter().any(|lost_ms| are_overlapping(lost_ms, &period_ms))
    }

    /// Returns whether `node` must keep to what it has signed on the channel `scid`.
    fn is_bound(&self, node: NodeIndex, scid: Scid) -> bool {
        self.is_honest(node) && !self.lost_scids.contains(&scid)
    }

    fn has_reliable_channels(&self, node: NodeIndex) -> bool {
        self.nodes[node as usize].outgoing_directions.iter().all(|(scid, _)| self.is_reliable(*scid))
    }

    /// Returns whether `node` cheats, or relies on an unreliable channel after a data loss. It may then reuse sequences.
    fn may_contradict_itself(&self, node: NodeIndex) -> bool {
        !self.is_honest(node) || (self.has_lost_data(node) && !self.has_reliable_channels(node))
    }

    /// An onion that a cheater or a channel in `lost_scids` replays passes every node that has lost its replay tags.
    fn may_repeat_onions(&self, node: NodeIndex) -> bool {
        let has_replay_source = || !self.lost_scids.is_empty() || self.nodes.iter().any(|record| record.is_cheater);
        !self.is_honest(node) || (self.has_lost_data(node) && has_replay_source())
    }

    /// Returns whether both ends are honest, and one of them or the ledger has the newest proofs.
    fn is_reliable(&self, scid: Scid) -> bool {
        let direction = &self.directions[&(scid, Side::First)];
        self.is_bound(direction.payer, scid) && self.is_honest(direction.payee)
    }

    /// Returns whether the result of `record` is known: its channel is reliable, or honest ends removed it before any loss.
    fn is_hop_reliable(&self, (direction, record): exceptions::Hop) -> bool {
        self.is_reliable(direction.scid)
            || (self.is_honest(direction.payer)
                && self.is_honest(direction.payee)
                && !record.is_detached
                && record.removal_sequence.is_some_and(|sequence| sequence <= direction.surviving_sequence))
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
