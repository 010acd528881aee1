//! The replicated state and its queries.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    io,
};

use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_proto::{
    CircuitTag, HtlcId, LockHash, Msat, NodeId, Scid, Side, Tick,
    graph::{GraphNode, GraphSnapshot, GraphUpdate},
    ledger::{
        Account, AccountRecord, ChannelRecord, ChannelRules, ChannelStatus, DiskToken, FinalState, LateSettle,
        LedgerEvent, LedgerParameters, MAX_INLINE_UPDATE_COUNT, NodeGrant, PaidProof, Registration, StandbyRecord,
        Transaction, TransactionCounts, TransferTotals,
    },
    proof::{ChannelEvidence, HashLock, Signed},
    splice::Splice,
};

use crate::{CheckpointHistory, grants::GrantTable};

/// The applied nonces that are retained for each author.
pub(crate) const MAX_NONCE_COUNT: usize = 4096;
/// The graph updates that are retained. The graph service keeps its own, longer log.
pub(crate) const MAX_GRAPH_UPDATE_COUNT: usize = 8192;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum ClockAction {
    /// Leaves the tick unchanged: for transactions before the start, and for blocks without transactions.
    #[default]
    Hold = 0,
    /// Ends `wait_for_start`, still at tick 0.
    Start = 1,
    Advance = 2,
}

/// The rules under which a block was first applied, and under which it must be replayed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum RuleSet {
    /// Has no channel rules, paid proofs or storage fees.
    Format1 = 0,
    /// Also of format 3. Rejects the channel rules of an author that cannot pay their fee.
    Format2 = 1,
    #[default]
    Format4 = 2,
}

/// One step of the state machine. The mempool has already verified every signature in it.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Block {
    pub rule_set: RuleSet,
    /// Makes this block the first of an epoch.
    pub new_epoch_id: Option<u64>,
    pub clock: ClockAction,
    pub transactions: Vec<Transaction>,
    pub grants: Vec<Signed<NodeGrant>>,
    pub standby_records: Vec<(NodeId, StandbyRecord)>,
    pub token_generations: BTreeMap<NodeId, u32>,
    /// No scid up to this one is assigned any more, because lost blocks may have done so.
    pub last_reserved_scid: Scid,
    pub disk_tokens: BTreeMap<NodeId, DiskToken>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct AccountState {
    pub funds: Account,
    pub fee_debt: Msat,
    /// The capacity of the account's unclosed channels: a debt of this size consumes any payout that it could defend.
    pub credit_limit: Msat,
    pub scids: Vec<Scid>,
    pub recent_nonces: VecDeque<u64>,
    /// The channel that each nonce opened, retained as long as the channel's record.
    pub opened_channels: BTreeMap<u64, Scid>,
}

impl AccountState {
    pub fn deposit(&mut self, amount: Msat) {
        self.funds.balance_msat += amount;
        self.repay_debt();
    }

    pub fn charge_fee(&mut self, fee: Msat) {
        self.fee_debt = self.fee_debt.saturating_add(fee);
        self.repay_debt();
    }

    pub fn record_nonce(&mut self, nonce: u64) {
        if self.recent_nonces.len() == MAX_NONCE_COUNT {
            self.recent_nonces.pop_front();
        }
        self.recent_nonces.push_back(nonce);
    }

    fn repay_debt(&mut self) {
        let repayment = self.fee_debt.min(self.funds.balance_msat);
        self.fee_debt -= repayment;
        self.funds.balance_msat -= repayment;
        self.funds.fee_paid_msat += repayment;
    }
}

/// Everything that is durable. Create it with [`LedgerState::from_genesis`].
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(init = sum_transfers)]
pub struct LedgerState {
    pub(crate) parameters: LedgerParameters,
    pub(crate) tick: Tick,
    pub(crate) is_ticking: bool,
    pub(crate) accounts: BTreeMap<NodeId, AccountState>,
    pub(crate) nodes: BTreeMap<NodeId, GraphNode>,
    pub(crate) channels: BTreeMap<Scid, ChannelRecord>,
    pub(crate) last_assigned_scid: Scid,
    /// The evidence for each closing channel, indexed by the submitter's side.
    pub(crate) disputes: BTreeMap<Scid, Box<[ChannelEvidence; 2]>>,
    /// By channel and submitter. Retained as long as the channel's record.
    pub(crate) final_states: BTreeMap<(Scid, Side), FinalState>,
    /// The tick at which each closing channel is next considered for its payout.
    pub(crate) payout_schedule: BTreeSet<(Tick, Scid)>,
    pub(crate) registry: BTreeMap<LockHash, Registration>,
    pub(crate) graph_version: u64,
    pub(crate) graph_updates: VecDeque<GraphUpdate>,
    #[borsh(serialize_with = "serialize_counts", deserialize_with = "deserialize_counts")]
    pub(crate) transaction_counts: TransactionCounts,
    /// Of each channel that a dispute has paid out, indexed by the payer's side.
    pub(crate) paid_proofs: BTreeMap<Scid, Box<[PaidProof; 2]>>,
    /// By payee, in the order of their application.
    pub(crate) late_settles: BTreeMap<NodeId, Vec<LateSettle>>,
    /// The channel, payer and HTLC id of each entry of `late_settles`.
    pub(crate) late_settle_keys: BTreeSet<(Scid, Side, HtlcId)>,
    /// The payee and the amount, by author and nonce.
    pub(crate) transfers: BTreeMap<(NodeId, u64), (NodeId, Msat)>,
    /// Derived from `transfers`.
    #[borsh(skip)]
    pub(crate) transfer_totals: BTreeMap<NodeId, TransferTotals>,
    /// A node with neither an entry nor a tombstone has the default rules.
    pub(crate) channel_rules: BTreeMap<NodeId, ChannelRules>,
    pub(crate) checkpoints: CheckpointHistory,
    pub(crate) grant_table: GrantTable,
    /// By channel and payer, from the payee's evidence, or else the payer's. The payout drops those of the paid HTLCs.
    pub(crate) circuit_tags: BTreeMap<(Scid, Side), Vec<(HtlcId, CircuitTag)>>,
    /// The payee and the index of each entry of `late_settles` that a carrier has paid.
    pub(crate) carried_settles: BTreeSet<(NodeId, u64)>,
    /// The submitters in `disputes` whose disks were stale.
    pub(crate) stale_submitters: BTreeSet<(Scid, Side)>,
    /// Each is retained as long as its node's grant.
    pub(crate) standby_records: BTreeMap<NodeId, StandbyRecord>,
    /// Each is positive, and is retained as long as its node's grant.
    pub(crate) token_generations: BTreeMap<NodeId, u32>,
    /// Each is retained as long as its node's grant.
    pub(crate) disk_tokens: BTreeMap<NodeId, DiskToken>,
    /// By author and nonce.
    pub(crate) splices: BTreeMap<(NodeId, u64), Splice>,
}

/// The stored counts end before `splice`, as in storage format 4. That count is the length of `LedgerState::splices`.
const STORED_COUNT_BYTES: usize = 10 * size_of::<u64>();

fn serialize_counts(counts: &TransactionCounts, writer: &mut impl io::Write) -> io::Result<()> {
    writer.write_all(&sablewire_proto::encode(counts)[..STORED_COUNT_BYTES])
}

fn deserialize_counts(reader: &mut impl io::Read) -> io::Result<TransactionCounts> {
    let mut bytes = [0; size_of::<TransactionCounts>()];
    reader.read_exact(&mut bytes[..STORED_COUNT_BYTES])?;
    borsh::from_slice(&bytes)
}

impl LedgerState {
    pub fn parameters(&self) -> &LedgerParameters {
        &self.parameters
    }

    pub fn tick(&self) -> Tick {
        self.tick
    }

    pub fn is_ticking(&self) -> bool {
        self.is_ticking
    }

    pub fn checkpoints(&self) -> &CheckpointHistory {
        &self.checkpoints
    }

    pub fn graph_version(&self) -> u64 {
        self.graph_version
    }

    pub fn transaction_counts(&self) -> TransactionCounts {
        TransactionCounts { splice: self.splices.len() as u64, ..self.transaction_counts }
    }

    /// Returns an empty account for an unknown `node_id`.
    pub fn get_account(&self, node_id: NodeId) -> AccountRecord {
        let (funds, fee_debt_msat) =
            self.accounts.get(&node_id).map(|account| (account.funds, account.fee_debt)).unwrap_or_default();
        AccountRecord {
            node_id,
            balance_msat: funds.balance_msat,
            fee_paid_msat: funds.fee_paid_msat,
            fee_debt_msat,
            net_late_settle_msat: None,
        }
    }

    /// Whether `node_id` has a balance or an unclosed channel.
    pub fn is_funded(&self, node_id: &NodeId) -> bool {
        self.accounts
            .get(node_id)
            .is_some_and(|account| account.funds.balance_msat.max(account.credit_limit) > Msat::ZERO)
    }

    pub fn accounts(&self) -> impl ExactSizeIterator<Item = AccountRecord> {
        let mut sums = BTreeMap::<NodeId, i64>::new();
        let settles =
            self.late_settles.iter().flat_map(|(payee, settles)| std::iter::repeat(payee).zip(0..).zip(settles));
        for ((payee, _), settle) in
            settles.filter(|&((payee, index), _)| !self.carried_settles.contains(&(*payee, index)))
        {
            for node_id in self.channels[&settle.scid].nodes {
                let (sum, amount_msat) = (sums.entry(node_id).or_default(), settle.htlc.amount.0.cast_signed());
                *sum = sum.saturating_add(if node_id == *payee { amount_msat } else { -amount_msat });
            }
        }
        self.accounts.keys().map(move |node_id| AccountRecord {
            net_late_settle_msat: sums.get(node_id).copied(),
            ..self.get_account(*node_id)
        })
    }

    pub fn get_channel(&self, scid: Scid) -> Option<&ChannelRecord> {
        self.channels.get(&scid)
    }

    /// Every channel, closed ones too, in ascending order of scid.
    pub fn channels(&self) -> impl ExactSizeIterator<Item = &ChannelRecord> {
        self.channels.values()
    }

    pub fn find_channels(&self, node_id: NodeId) -> impl Iterator<Item = &ChannelRecord> {
        self.accounts.get(&node_id).into_iter().flat_map(|account| &account.scids).map(|scid| &self.channels[scid])
    }

    /// Returns each node that has or had a channel with `node_id`, once.
    pub(crate) fn list_peers(&self, node_id: NodeId) -> impl Iterator<Item = NodeId> {
        let ends: BTreeSet<_> = self.find_channels(node_id).flat_map(|channel| channel.nodes).collect();
        ends.into_iter().filter(move |peer| *peer != node_id)
    }

    pub fn get_channel_rules(&self, node_id: &NodeId) -> ChannelRules {
        self.channel_rules.get(node_id).or_else(|| self.find_tombstone(node_id)).cloned().unwrap_or_default()
    }

    /// Every late settle that has paid `payee`, oldest first.
    pub fn late_settles(&self, payee: NodeId) -> &[LateSettle] {
        self.late_settles.get(&payee).map_or(&[], Vec::as_slice)
    }

    pub fn get_registration(&self, lock_hash: &LockHash) -> Option<Registration> {
        self.registry.get(lock_hash).copied()
    }

    pub fn registrations(&self) -> impl ExactSizeIterator<Item = &Registration> {
        self.registry.values()
    }

    pub fn is_registered_in_time(&self, lock: &HashLock) -> bool {
        self.registry.get(&lock.hash).is_some_and(|registration| registration.tick < lock.deadline())
    }

    pub fn build_graph_snapshot(&self) -> GraphSnapshot {
        let open_channels = self.channels().filter(|channel| channel.status == ChannelStatus::Open);
        GraphSnapshot {
            version: self.graph_version,
            nodes: self.nodes.values().cloned().collect(),
            channels: open_channels.map(ChannelRecord::to_graph_channel).collect(),
        }
    }

    /// Returns the updates after `known_version`, or `None` if they are not retained.
    pub fn list_graph_updates(&self, known_version: u64) -> Option<Vec<GraphUpdate>> {
        let first_index =
            (self.graph_updates.len() as u64).checked_sub(self.graph_version.checked_sub(known_version)?)?;
        Some(self.graph_updates.range(first_index as usize..).cloned().collect())
    }

    /// Returns all retained updates, which end at [`Self::graph_version`].
    pub fn list_recent_graph_updates(&self) -> Vec<GraphUpdate> {
        self.graph_updates.iter().cloned().collect()
    }

    /// Returns the updates after `known_version` if they are few.
    pub(crate) fn build_graph_event(&self, known_version: u64) -> Option<LedgerEvent> {
        self.graph_version.checked_sub(known_version).filter(|count| (1..=MAX_INLINE_UPDATE_COUNT).contains(count))?;
        Some(LedgerEvent::GraphUpdates {
            version: self.graph_version,
            updates: self.list_graph_updates(known_version)?,
        })
    }

    pub(crate) fn publish_graph_update(&mut self, update: GraphUpdate) {
        if self.graph_updates.len() == MAX_GRAPH_UPDATE_COUNT {
            self.graph_updates.pop_front();
        }
        self.graph_updates.push_back(update);
        self.graph_version += 1;
    }

    /// Returns an scid to which the state refers without having its record. No block removes a record.
    pub fn find_missing_channel(&self) -> Option<Scid> {
        let accounts = self.accounts.values();
        (accounts.flat_map(|account| account.scids.iter().chain(account.opened_channels.values())))
            .chain(self.disputes.keys())
            .chain(self.payout_schedule.iter().map(|(_, scid)| scid))
            .chain(self.late_settles.values().flatten().map(|settle| &settle.scid))
            .find(|scid| !self.channels.contains_key(scid))
            .copied()
    }

    pub(crate) fn record_transfer(&mut self, author: NodeId, nonce: u64, payee: NodeId, amount: Msat) {
        self.transfers.insert((author, nonce), (payee, amount));
        let sent_msat = &mut self.transfer_totals.entry(author).or_default().sent_msat;
        *sent_msat = sent_msat.wrapping_add(amount.0);
        let received_msat = &mut self.transfer_totals.entry(payee).or_default().received_msat;
        *received_msat = received_msat.wrapping_add(amount.0);
    }

    fn sum_transfers(&mut self) {
        for ((author, nonce), (payee, amount)) in std::mem::take(&mut self.transfers) {
            self.record_transfer(author, nonce, payee, amount);
        }
    }

    pub(crate) fn insert_channel(&mut self, channel: ChannelRecord) {
        for node_id in channel.nodes {
            let account = self.accounts.entry(node_id).or_default();
            account.scids.push(channel.scid);
            account.credit_limit += channel.capacity();
        }
        self.channels.insert(channel.scid, channel);
    }
}
