//! The state of a link. Its submodules hold the session, the updates and the close.

mod close;
mod delays;
mod epochs;
mod session;
mod splices;
mod updates;

use std::{cell::Cell, collections::VecDeque, mem::take, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_proto::{
    CircuitTag, HtlcId, MAX_SLOT_COUNT, Msat, NodeId, Scid, Timestamp,
    channel::Channel,
    graph::ChannelPolicy,
    ledger::{ChannelRecord, ChannelStatus},
    onion::FailurePacket,
    proof::{ExpiryStatement, Release, SettledHtlc, Signed},
    wire::{Add, AddRouting, EpochTags, MAX_RECEIVED_SETTLE_COUNT, ProofDelta, RemovalKind, Update},
};

use super::{
    backlog::AddBacklog,
    info::{CloseWait, LinkInfo, LinkPhase},
    peer_delay::PeerDelay,
    round_trip::RoundTripEstimator,
    settle_log::SettleLog,
};
use crate::{
    forwarding::Usage,
    runtime::{NodeTime, Outbox, Sequence},
};

pub(crate) use epochs::Statement;

/// How long senders with an older graph may still pay a channel's previous fees.
const POLICY_GRACE_MS: u64 = 600_000;
/// The policies that are replaced within one such period are stored as one, with the lowest of each of their terms.
const POLICY_MERGE_PERIOD_MS: u64 = 60_000;

/// A change to a channel, which the same code applies when it happens and when it is replayed.
#[derive(BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub(crate) enum LinkEvent {
    /// Acknowledgements cause no write of their own. Without them, a payee's old backup could pass for the newer state.
    UpdateSent {
        update: Update,
        acknowledged_sequence: u64,
    } = 0,
    UpdateReceived(ProofDelta) = 1,
    ReleaseSent(Vec<HtlcId>) = 2,
    ReleaseReceived(Signed<Release>) = 3,
    Replaced(Box<Channel>, SettleLog) = 4,
    PlainSettleReceived(SettledHtlc, CircuitTag) = 5,
    PeerIncarnationObserved(u64) = 6,
    PayoutUndone = 7,
    EpochStarted(u64) = 8,
    EpochTagsReceived(EpochTags) = 9,
    InvoiceTimeReceived(Timestamp) = 10,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Session {
    Inactive,
    /// This node has sent its `Reestablish` this often, and awaits the peer's.
    Reestablishing {
        sent_count: u8,
    },
    /// The peer signed the updates through `retransmitted_sequence` before this connection.
    Active {
        retransmitted_sequence: u64,
        has_peer_shut_down: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Liveness {
    Idle,
    /// An update needs an acknowledgement.
    Waiting,
    Pinged {
        timeout_at: NodeTime,
        /// No update needed an acknowledgement, so any answer ends the timeout.
        is_keepalive: bool,
    },
}

pub(crate) struct StagedRemoval {
    pub kind: RemovalKind,
    pub statement: Option<Arc<Signed<ExpiryStatement>>>,
}

/// Changes that the next proof or release will contain.
#[derive(Default)]
struct Staged {
    adds: Vec<Add>,
    routing: Vec<AddRouting>,
    /// The amounts and upfront fees of `adds`.
    added_amount: Msat,
    /// In ascending order of id.
    removals: VecDeque<(HtlcId, StagedRemoval)>,
    failed_ids: Vec<HtlcId>,
}

/// What each add and each route search would otherwise compute from the HTLCs. Any change of the channel resets it.
#[derive(Default)]
struct CachedSums {
    spendable_balance: Cell<Option<Msat>>,
    /// What the staged removals return.
    unpaid_amount: Cell<Option<Msat>>,
}

/// The last outgoing proof of a WAL record. The peer can have received it once that is durable.
#[derive(Clone, Copy, Default, PartialEq)]
struct CommittedProof {
    sequence: u64,
    next_htlc_id: HtlcId,
}

pub(crate) struct Link {
    info: LinkInfo,
    channel: Channel,
    settle_log: SettleLog,
    /// The last HTLCs with a plain lock that the peer has paid, oldest first.
    received_settles: VecDeque<(SettledHtlc, CircuitTag)>,
    /// The peer's last incarnation that has used the channel, or 0.
    peer_incarnation: u64,
    /// The ledger has lost a payout that this node had booked.
    was_payout_undone: bool,
    epochs: epochs::EpochState,
    /// The creation time of the newest invoice that the peer has tried to pay on this channel.
    peer_invoice_time: Timestamp,
    splices: splices::SpliceSession,
    session: Session,
    liveness: Liveness,
    /// The peer has not answered since a step of the wall clock, which can indicate a return to a memory snapshot.
    may_be_rolled_back: bool,
    /// The sequence of each unacknowledged update with adds of this session, and when it is overdue. Oldest first.
    add_deadlines: VecDeque<(u64, NodeTime)>,
    /// The end of the peer's last disconnection or timeout.
    responsive_since: NodeTime,
    /// An active session has ended since the start.
    was_disconnected: bool,
    /// The end of the time in which the peer catches up after a disconnection.
    catching_up_until: NodeTime,
    /// Until when a session is expected. `None` before the ledger has listed the channel.
    connecting_until: Option<NodeTime>,
    /// Until then, adds are signed without a session, for the peer's next process to receive.
    takeover_deadline: NodeTime,
    /// The keepalive intervals that have ended since the peer's last message.
    silent_interval_count: u8,
    round_trip: RoundTripEstimator,
    delay: PeerDelay,
    backlog: AddBacklog,
    close_wait: Option<CloseWait>,
    /// For the peer's next release.
    excess_failures: Vec<(HtlcId, FailurePacket)>,
    staged: Staged,
    sums: CachedSums,
    /// When the last two updates with adds were signed, the older first.
    add_times: [NodeTime; 2],
    durable_proof: CommittedProof,
    /// The later proofs, each with its record, oldest first.
    committed_proofs: VecDeque<(Sequence, CommittedProof)>,
    is_rebuilt_since_start: bool,
    is_policy_set_since_start: bool,
    is_info_changed: bool,
    unsaved_events: Vec<LinkEvent>,
}

impl Link {
    pub(super) fn new(info: LinkInfo) -> Self {
        Self {
            channel: Channel::new(info.record.scid, info.side, info.record.deposits),
            info,
            settle_log: SettleLog::default(),
            received_settles: VecDeque::new(),
            peer_incarnation: 0,
            was_payout_undone: false,
            epochs: Default::default(),
            peer_invoice_time: Timestamp::default(),
            splices: Default::default(),
            session: Session::Inactive,
            liveness: Liveness::Idle,
            may_be_rolled_back: false,
            add_deadlines: VecDeque::new(),
            responsive_since: NodeTime(0),
            was_disconnected: false,
            catching_up_until: NodeTime(0),
            connecting_until: None,
            takeover_deadline: NodeTime(0),
            silent_interval_count: 0,
            round_trip: RoundTripEstimator::default(),
            delay: PeerDelay::default(),
            backlog: AddBacklog::default(),
            close_wait: None,
            excess_failures: Vec::new(),
            staged: Staged::default(),
            sums: CachedSums::default(),
            add_times: Default::default(),
            durable_proof: CommittedProof::default(),
            committed_proofs: VecDeque::new(),
            is_rebuilt_since_start: false,
            is_policy_set_since_start: false,
            is_info_changed: true,
            unsaved_events: Vec::new(),
        }
    }

    pub fn info(&self) -> &LinkInfo {
        &self.info
    }

    pub fn channel(&self) -> &Channel {
        &self.channel
    }

    pub fn settle_log(&self) -> &SettleLog {
        &self.settle_log
    }

    /// Returns the least round trip of the current session, or 0 before the first sample.
    pub fn get_round_trip_ms(&self) -> u16 {
        self.round_trip.get_minimum_ms().try_into().unwrap_or(u16::MAX)
    }

    pub fn scid(&self) -> Scid {
        self.channel.scid
    }

    pub fn peer(&self) -> NodeId {
        self.info.record.nodes[self.info.side.opposite().index()]
    }

    pub fn peer_policy(&self) -> ChannelPolicy {
        self.info.record.policies[self.info.side.opposite().index()].unwrap_or_default()
    }

    pub fn slot_limit(&self) -> u32 {
        self.info.policy.max_htlc_count.min(MAX_SLOT_COUNT).into()
    }

    pub fn is_open(&self) -> bool {
        self.info.phase == LinkPhase::Open
    }

    /// The phase allows new HTLCs.
    pub fn is_in_service(&self) -> bool {
        matches!(self.info.phase, LinkPhase::Open | LinkPhase::CloseRequested { .. })
            && !matches!(self.close_wait, Some(CloseWait::Refusing { .. }))
    }

    pub fn is_frozen(&self) -> bool {
        matches!(self.info.phase, LinkPhase::Frozen(_) | LinkPhase::PaidOut)
    }

    /// The ledger has paid out, whether or not the node has booked that.
    pub fn is_closed(&self) -> bool {
        matches!(self.info.record.status, ChannelStatus::Closed { .. })
    }

    pub fn set_record(&mut self, mut record: ChannelRecord) {
        // If the ledger has lost the only splice, the proofs can still exceed the deposits.
        record.splices.count = record.splices.count.max(self.info.record.splices.count.min(1));
        // Only its receipt confirms an own policy, because an older transaction may be queued behind `record`.
        if self.info.is_policy_published {
            // A stale disk has an old policy, and the ledger the current one.
            match record.policies[self.info.side.index()] {
                Some(policy) if policy != self.info.policy => self.info_mut().policy = policy,
                Some(_) => {}
                None => self.info_mut().is_policy_published = false,
            }
        }
        if self.info.record != record {
            (self.channel.splices, self.sums) = (record.splices, CachedSums::default());
            self.info_mut().record = record;
        }
        if self.info.phase == LinkPhase::PaidOut && !self.is_closed() {
            self.log_event(LinkEvent::PayoutUndone);
        }
    }

    pub fn was_payout_undone(&self) -> bool {
        self.was_payout_undone
    }

    /// Lets the ledger's next record replace the stored policy of a stale disk, which a lost period may have changed.
    pub fn withdraw_stored_policy(&mut self) {
        if !self.is_policy_set_since_start && !self.info.is_policy_published {
            self.info_mut().is_policy_published = true;
        }
    }

    /// Requires a transaction even for an unchanged `policy`, since one of an earlier process may still be queued.
    pub fn set_policy(&mut self, policy: ChannelPolicy, now: NodeTime) {
        if self.info.policy != policy {
            let info = self.info_mut();
            info.previous_policies.retain(|(_, grace_end)| now < *grace_end);
            let grace_end = NodeTime(now.add_ms(POLICY_GRACE_MS).0.next_multiple_of(POLICY_MERGE_PERIOD_MS));
            match info.previous_policies.first_mut().filter(|(_, newest_end)| *newest_end == grace_end) {
                Some((merged, _)) => {
                    merged.base_fee_msat = merged.base_fee_msat.min(info.policy.base_fee_msat);
                    merged.fee_rate_ppm = merged.fee_rate_ppm.min(info.policy.fee_rate_ppm);
                    merged.upfront_fee_ppm = merged.upfront_fee_ppm.min(info.policy.upfront_fee_ppm);
                    merged.cltv_expiry_delta = merged.cltv_expiry_delta.min(info.policy.cltv_expiry_delta);
                }
                None => info.previous_policies.insert(0, (info.policy, grace_end)),
            }
            info.policy = policy;
        }
        (self.info_mut().is_policy_published, self.is_policy_set_since_start) = (false, true);
    }

    pub fn record_published_policy(&mut self, policy: ChannelPolicy) {
        self.info_mut().is_policy_published = self.info.policy == policy;
    }

    pub fn record_usage(&mut self, usage: Usage) {
        let peak = self.info.peak_usage;
        if usage.htlc_count > peak.htlc_count || usage.amount > peak.amount {
            self.info_mut().peak_usage =
                Usage { htlc_count: usage.htlc_count.max(peak.htlc_count), amount: usage.amount.max(peak.amount) };
        }
    }

    pub fn mark_rebuilt(&mut self) {
        (self.info_mut().was_rebuilt, self.is_rebuilt_since_start) = (true, true);
    }

    pub fn is_rebuilt_since_start(&self) -> bool {
        self.is_rebuilt_since_start
    }

    pub fn replace_channel(&mut self, channel: Channel) {
        let mut settle_log = self.settle_log.clone();
        if channel.outgoing.proof != self.channel.outgoing.proof {
            // The adopted proof may supersede the unacknowledged ones.
            settle_log.truncate_after(self.channel.acknowledged_sequence());
        }
        self.store_epoch_tags(
            channel.incoming.proof != self.channel.incoming.proof,
            channel.outgoing.release != self.channel.outgoing.release,
        );
        self.log_event(LinkEvent::Replaced(Box::new(channel), settle_log));
    }

    /// Returns events that recreate the stored state, apart from the `LinkInfo`.
    pub fn list_snapshot_events(&self) -> impl Iterator<Item = LinkEvent> {
        let settles = self.received_settles.iter().map(|&(settle, tag)| LinkEvent::PlainSettleReceived(settle, tag));
        settles.chain(self.was_payout_undone.then_some(LinkEvent::PayoutUndone)).chain([
            LinkEvent::PeerIncarnationObserved(self.peer_incarnation),
            LinkEvent::InvoiceTimeReceived(self.peer_invoice_time),
            LinkEvent::EpochStarted(self.epochs.epoch),
            LinkEvent::EpochTagsReceived(self.epochs.peer_tags),
            LinkEvent::Replaced(Box::new(self.channel.clone()), self.settle_log.clone()),
        ])
    }

    /// Keeps a paid incoming HTLC for its payer, since it may be the leg of a swap.
    pub fn record_plain_settle(&mut self, settle: SettledHtlc, tag: CircuitTag) {
        self.log_event(LinkEvent::PlainSettleReceived(settle, tag));
    }

    pub fn record_peer_incarnation(&mut self, incarnation: u64) {
        if self.peer_incarnation != incarnation {
            self.log_event(LinkEvent::PeerIncarnationObserved(incarnation));
        }
    }

    pub fn record_invoice_time(&mut self, created_at: Timestamp) {
        if created_at > self.peer_invoice_time {
            self.log_event(LinkEvent::InvoiceTimeReceived(created_at));
        }
    }

    pub fn apply_event(&mut self, event: &LinkEvent) {
        self.sums = CachedSums::default();
        let channel = &mut self.channel;
        match event {
            &LinkEvent::UpdateSent { ref update, acknowledged_sequence } => {
                for removal in &update.delta.removals {
                    if let Some(opening) = removal.kind.opening()
                        && let Some(htlc) = channel.outgoing.proof.find_htlc(removal.id)
                    {
                        let sequence = update.delta.header.body.sequence;
                        self.settle_log.append_settle(sequence, SettledHtlc::new(htlc, opening), acknowledged_sequence);
                    }
                }
                channel.acknowledge_sequence(acknowledged_sequence);
                channel.apply_outgoing_update(update.clone());
            }
            LinkEvent::UpdateReceived(delta) => channel.apply_incoming_delta(delta),
            &LinkEvent::PlainSettleReceived(settle, tag) => {
                if self.received_settles.len() == MAX_RECEIVED_SETTLE_COUNT {
                    self.received_settles.pop_front();
                }
                self.received_settles.push_back((settle, tag));
            }
            LinkEvent::PeerIncarnationObserved(incarnation) => self.peer_incarnation = *incarnation,
            LinkEvent::PayoutUndone => self.was_payout_undone = true,
            LinkEvent::InvoiceTimeReceived(time) => self.peer_invoice_time = *time,
            LinkEvent::EpochStarted(epoch) => self.epochs.epoch = *epoch,
            LinkEvent::EpochTagsReceived(tags) => self.epochs.peer_tags = *tags,
            LinkEvent::ReleaseSent(failed_ids) => channel.release_incoming(failed_ids),
            LinkEvent::ReleaseReceived(release) => channel.apply_outgoing_release(release.clone()),
            LinkEvent::Replaced(replacement, settle_log) => {
                (*channel, self.settle_log) = (Channel::clone(replacement), settle_log.clone());
                channel.splices = self.info.record.splices;
            }
        }
    }

    pub(super) fn set_info(&mut self, info: LinkInfo) {
        (self.channel.splices, self.sums) = (info.record.splices, CachedSums::default());
        *self.info_mut() = info;
    }

    fn info_mut(&mut self) -> &mut LinkInfo {
        self.is_info_changed = true;
        &mut self.info
    }

    pub(super) fn has_changes(&self) -> bool {
        self.is_info_changed || !self.unsaved_events.is_empty()
    }

    /// Returns what the record `sequence` must hold. Nothing that is signed so far leaves before that record is durable.
    pub(super) fn take_changes(&mut self, sequence: Sequence) -> (Option<&LinkInfo>, Vec<LinkEvent>) {
        let header = &self.channel.outgoing.proof.header.body;
        let proof = CommittedProof { sequence: header.sequence, next_htlc_id: header.next_htlc_id };
        if proof != self.committed_proofs.back().map_or(self.durable_proof, |(_, last)| *last) {
            self.committed_proofs.push_back((sequence, proof));
        }
        (take(&mut self.is_info_changed).then_some(&self.info), take(&mut self.unsaved_events))
    }

    fn find_durable_proof(&mut self, outbox: &Outbox) -> CommittedProof {
        while let Some(&(_, proof)) = self.committed_proofs.front().filter(|(sequence, _)| outbox.is_durable(*sequence))
        {
            self.durable_proof = proof;
            self.committed_proofs.pop_front();
        }
        self.durable_proof
    }

    fn log_event(&mut self, event: LinkEvent) {
        self.apply_event(&event);
        self.unsaved_events.push(event);
    }
}
