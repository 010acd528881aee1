//! Pending transactions, and their selection for blocks by weighted fair queueing between authors.

use std::collections::BTreeMap;

use sablewire_proto::{
    NodeId,
    ledger::{Operation, Transaction},
};

/// The pending weight of each class. The heaviest transactions have about 512 bytes per unit.
pub(crate) const MAX_QUEUE_WEIGHT: u64 = 1 << 17;

/// Each class has its own queue. The first two have a reserved share of every block, and take its other space in order.
#[derive(Clone, Copy)]
pub(crate) enum TransactionClass {
    DisputeResponse,
    General,
    /// Has an allowance beyond the block capacity, so it neither delays the other classes nor waits for them.
    FreeRules,
    /// A registration that the claim queue has not taken. It enters no block from here.
    DeferredRegistration,
}

/// Divides the block capacity to give a reserved share.
const SHARE_DIVISOR: u64 = 4;
const FREE_RULES_DIVISOR: u64 = 16;

/// A value from a node's configuration. Each process publishes its own, so only the newest transaction for it matters.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum NodeSetting {
    Announcement,
    ChannelRules,
}

impl NodeSetting {
    pub const ALL: [Self; 2] = [Self::Announcement, Self::ChannelRules];

    pub fn from_operation(operation: &Operation) -> Option<Self> {
        match operation {
            Operation::AnnounceNode(_) => Some(Self::Announcement),
            Operation::SetChannelRules(_) => Some(Self::ChannelRules),
            _ => None,
        }
    }
}

pub(crate) fn compute_weight(operation: &Operation) -> u64 {
    match operation {
        Operation::RegisterPreimages(claims) => 4 + claims.len() as u64,
        Operation::ForceClose { evidence, recent_updates, .. } => {
            let counts =
                evidence.iter().map(|direction| direction.proof.htlcs.len() + direction.release.body.htlc_ids.len());
            let update_count = recent_updates.settles.len() + recent_updates.upfront_fees.len();
            16 + (counts.sum::<usize>() + update_count) as u64 / 16
        }
        Operation::WatchtowerResponse { evidence, .. } => {
            16 + (evidence.proof.htlcs.len() + evidence.release.body.htlc_ids.len()) as u64 / 16
        }
        Operation::SetChannelRules(rules) => 4 + rules.allowed_peers.as_ref().map_or(0, Vec::len) as u64 / 16,
        _ => 4,
    }
}

/// Self-clocked fair queueing: a transaction's finish tag is its weight plus the later of the queue's virtual time
/// and its author's previous tag. The lowest tag goes first, so an author's backlog delays only that author.
#[derive(Clone, Default)]
struct FairQueue {
    /// Keyed by finish tag and arrival index.
    transactions: BTreeMap<(u64, u64), Transaction>,
    /// The last finish tag and the pending transaction count of each author that has any.
    authors: BTreeMap<NodeId, (u64, usize)>,
    /// The key in `transactions` of each author's setting.
    setting_keys: BTreeMap<(NodeId, NodeSetting), (u64, u64)>,
    virtual_time: u64,
    arrival_count: u64,
    weight: u64,
}

impl FairQueue {
    fn insert(&mut self, transaction: Transaction) {
        let weight = compute_weight(&transaction.operation);
        let (last_tag, pending_count) = self.authors.entry(transaction.author).or_insert((self.virtual_time, 0));
        *last_tag += weight;
        *pending_count += 1;
        self.arrival_count += 1;
        self.weight += weight;
        let key = (*last_tag, self.arrival_count);
        if let Some(setting) = NodeSetting::from_operation(&transaction.operation) {
            self.setting_keys.insert((transaction.author, setting), key);
        }
        self.transactions.insert(key, transaction);
    }

    fn pop_first(&mut self) -> Option<Transaction> {
        let key = *self.transactions.first_key_value()?.0;
        self.virtual_time = key.0;
        Some(self.remove(key))
    }

    fn evict_last(&mut self) -> Option<Transaction> {
        let (key, transaction) = self.transactions.last_key_value()?;
        self.authors.get_mut(&transaction.author)?.0 = key.0 - compute_weight(&transaction.operation);
        Some(self.remove(*key))
    }

    fn remove(&mut self, key: (u64, u64)) -> Transaction {
        let transaction = self.transactions.remove(&key).expect("the caller found the key");
        self.weight -= compute_weight(&transaction.operation);
        if let Some(setting) = NodeSetting::from_operation(&transaction.operation) {
            self.setting_keys.remove(&(transaction.author, setting));
        }
        let (_, pending_count) = self.authors.get_mut(&transaction.author).expect("a pending author has an entry");
        *pending_count -= 1;
        if *pending_count == 0 {
            self.authors.remove(&transaction.author);
        }
        transaction
    }
}

#[derive(Clone, Default)]
pub(crate) struct Mempool {
    queues: [FairQueue; 4],
}

impl Mempool {
    /// Returns the evicted transactions, which are the newest of the authors with the largest backlog.
    pub fn insert(&mut self, class: TransactionClass, transaction: Transaction) -> Vec<Transaction> {
        let queue = &mut self.queues[class as usize];
        queue.insert(transaction);
        std::iter::from_fn(|| if queue.weight > MAX_QUEUE_WEIGHT { queue.evict_last() } else { None }).collect()
    }

    /// Removes the transaction of `author` for `setting`. Call it before inserting another one.
    pub fn remove_setting(&mut self, author: NodeId, setting: NodeSetting) -> Option<Transaction> {
        self.queues.iter_mut().find_map(|queue| Some(queue.remove(*queue.setting_keys.get(&(author, setting))?)))
    }

    /// Removes and returns the transactions of the general class that satisfy `predicate`.
    pub fn extract_general(&mut self, predicate: impl Fn(&Transaction) -> bool) -> Vec<Transaction> {
        let queue = &mut self.queues[TransactionClass::General as usize];
        let keys: Vec<_> = queue.transactions.iter().filter(|entry| predicate(entry.1)).map(|entry| *entry.0).collect();
        keys.into_iter().map(|key| queue.remove(key)).collect()
    }

    /// Removes the first deferred registration in the fair order.
    pub fn pop_deferred_registration(&mut self) -> Option<Transaction> {
        self.queues[TransactionClass::DeferredRegistration as usize].pop_first()
    }

    /// Removes transactions for one block. Those for which `should_include` is false are dropped and take no space.
    pub fn select_transactions(
        &mut self,
        block_capacity: u64,
        mut should_include: impl FnMut(&Transaction) -> bool,
    ) -> Vec<Transaction> {
        let mut selected = Vec::new();
        // Returns the weight that it has selected, which is at most `budget`.
        let mut select_from_queue = |queue: &mut FairQueue, share: u64, budget: u64| {
            let mut selected_weight = 0;
            // A weight counts as at most the share, so that every valid transaction fits in some block.
            while let Some((_, transaction)) = queue.transactions.first_key_value()
                && let weight = compute_weight(&transaction.operation).min(share)
                && selected_weight + weight <= budget
            {
                if let Some(transaction) = queue.pop_first().filter(&mut should_include) {
                    selected_weight += weight;
                    selected.push(transaction);
                }
            }
            selected_weight
        };
        let [queues @ .., free_rules_queue, _] = &mut self.queues;
        let allowance = block_capacity.div_ceil(FREE_RULES_DIVISOR);
        select_from_queue(free_rules_queue, allowance, allowance);
        let (mut free_weight, share) = (block_capacity, block_capacity / SHARE_DIVISOR);
        for is_reserved_pass in [true, false] {
            for queue in queues.iter_mut() {
                free_weight -= select_from_queue(queue, share, if is_reserved_pass { share } else { free_weight });
            }
        }
        selected
    }
}
