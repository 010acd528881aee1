//! The state transitions: which transactions are valid, what they cost and what they change.

use std::collections::{BTreeMap, BTreeSet};

use sablewire_proto::{
    LockHash, MAX_AMOUNT, MAX_PROOF_HTLC_COUNT, Msat, NodeId, Scid, Side, Tick,
    graph::{GraphNode, GraphUpdate, MAX_ADDRESS_BYTES, MAX_ALIAS_BYTES},
    ledger::{
        ChannelRecord, ChannelStatus, Claim, CloseReason, LateSettle, MAX_ALLOWED_PEER_COUNT, MAX_CLAIM_COUNT,
        Operation, Receipt, Registration, Transaction,
    },
};

use crate::{Block, ClockAction, LedgerState, RuleSet, close::merge_evidence, watchtowers::has_response};

#[derive(Default)]
pub(crate) struct BlockOutcome {
    /// One for each transaction.
    pub receipts: Vec<Receipt>,
    pub changed_scids: BTreeSet<Scid>,
    /// The index of the first new late settle of each payee.
    pub first_settle_indexes: BTreeMap<NodeId, usize>,
    /// The identities whose channel rules were dropped.
    pub displaced_node_ids: Vec<NodeId>,
}

pub(crate) fn validate_announcement(node: &GraphNode) -> Result<(), String> {
    for (field, text, limit) in [("alias", &node.alias, MAX_ALIAS_BYTES), ("address", &node.address, MAX_ADDRESS_BYTES)]
    {
        if text.len() > limit {
            return Err(format!("{field} length {} exceeds the limit of {limit} bytes", text.len()));
        }
    }
    Ok(())
}

pub(crate) fn validate_channel(nodes: &[NodeId; 2], capacity: Msat) -> Result<(), String> {
    if nodes[0] == nodes[1] {
        return Err(format!("both ends of the channel are node {}", nodes[0]));
    }
    validate_amount("capacity", capacity)
}

pub(crate) fn validate_amount(field: &str, amount: Msat) -> Result<(), String> {
    if amount == Msat::ZERO || amount > MAX_AMOUNT {
        return Err(format!("{field} {amount} msat is outside the range 1 to {MAX_AMOUNT} msat"));
    }
    Ok(())
}

impl LedgerState {
    pub(crate) fn apply_block(&mut self, block: &Block) -> BlockOutcome {
        // Statements about a past tick may already be signed, so no transaction applies at one.
        if block.clock == ClockAction::Advance || (self.is_ticking && !block.transactions.is_empty()) {
            self.tick = self.tick.saturating_add(1);
        }
        self.is_ticking |= block.clock != ClockAction::Hold;
        self.checkpoints.record_block(block.new_epoch_id);
        self.last_assigned_scid = self.last_assigned_scid.max(block.last_reserved_scid);
        let displaced_node_ids = block.grants.iter().filter_map(|grant| self.store_grant(grant)).collect();
        block.standby_records.iter().for_each(|(node_id, record)| self.store_standby_record(*node_id, record));
        block
            .token_generations
            .iter()
            .for_each(|(node_id, generation)| self.store_token_generation(*node_id, *generation));
        block.disk_tokens.iter().for_each(|(node_id, token)| self.store_disk_token(*node_id, *token));
        let mut outcome = BlockOutcome { displaced_node_ids, ..BlockOutcome::default() };
        for transaction in &block.transactions {
            let receipt = match self.check_transaction(transaction, self.tick, block.rule_set) {
                Ok(fee) => {
                    self.apply_transaction(transaction, fee, block.rule_set, &mut outcome);
                    self.build_receipt(transaction)
                }
                Err(receipt) => receipt,
            };
            outcome.receipts.push(receipt);
        }
        while let Some(&(tick, scid)) = self.payout_schedule.first()
            && tick <= self.tick
        {
            self.payout_schedule.pop_first();
            outcome.changed_scids.extend(self.settle_dispute(scid, block.rule_set));
        }
        outcome
    }

    /// Returns the receipt of `transaction` if the next block would not apply it. Does not verify signatures.
    pub(crate) fn check_pending_transaction(&self, transaction: &Transaction) -> Result<(), Receipt> {
        self.check_transaction(transaction, self.get_next_tick(), RuleSet::default()).map(drop)
    }

    /// Returns the tick of the next block that has transactions.
    pub(crate) fn get_next_tick(&self) -> Tick {
        self.tick.saturating_add(self.is_ticking.into())
    }

    /// Returns the fee for applying `transaction` at `tick`, or its receipt if it is a repeat, has no effect or is
    /// invalid. Does not verify signatures.
    fn check_transaction(&self, transaction: &Transaction, tick: Tick, rule_set: RuleSet) -> Result<Msat, Receipt> {
        let is_repeat = self.accounts.get(&transaction.author).is_some_and(|account| {
            account.recent_nonces.contains(&transaction.nonce)
                || account.opened_channels.contains_key(&transaction.nonce)
        }) || self.transfers.contains_key(&(transaction.author, transaction.nonce))
            || self.splices.contains_key(&(transaction.author, transaction.nonce));
        let fee = if is_repeat {
            None
        } else {
            self.check_operation(transaction, tick, rule_set).map_err(Receipt::Rejected)?
        };
        fee.ok_or_else(|| self.build_receipt(transaction))
    }

    /// Returns the channel `scid` and the side that `author` has in it.
    pub(crate) fn find_own_channel(&self, author: &NodeId, scid: Scid) -> Result<(&ChannelRecord, Side), String> {
        let channel = self.channels.get(&scid).ok_or_else(|| format!("channel {scid} does not exist"))?;
        let side = channel.find_side(author);
        Ok((channel, side.ok_or_else(|| format!("author {author} is not a party of channel {scid}"))?))
    }

    /// Whether `transaction` is evidence for a side that has not responded in a dispute. The initiator has prepaid that.
    pub(crate) fn is_dispute_response(&self, transaction: &Transaction) -> bool {
        let (Operation::ForceClose { scid, .. } | Operation::WatchtowerResponse { scid, .. }) = transaction.operation
        else {
            return false;
        };
        self.find_own_channel(&transaction.author, scid).is_ok_and(|(channel, side)| {
            matches!(channel.status, ChannelStatus::Closing { has_submitted, .. } if !has_submitted[side.index()])
        })
    }

    /// Returns the fee, or `None` if the operation can never have an effect.
    fn check_operation(
        &self,
        transaction: &Transaction,
        tick: Tick,
        rule_set: RuleSet,
    ) -> Result<Option<Msat>, String> {
        let (author, base_fee) = (&transaction.author, self.parameters.transaction_fee_msat);
        match &transaction.operation {
            Operation::AnnounceNode(node) => {
                validate_announcement(node)?;
                if node.node_id != *author {
                    return Err(format!("announced node_id {} differs from author {author}", node.node_id));
                }
                self.check_credit(author, if self.nodes.get(author) == Some(node) { Msat::ZERO } else { base_fee })
            }
            Operation::OpenChannel { peer, capacity, push, allows_unknown_peer, .. } => {
                validate_channel(&[*author, *peer], *capacity)?;
                if push > capacity {
                    return Err(format!("push {push} msat exceeds capacity {capacity} msat"));
                }
                if *push > Msat::ZERO && !allows_unknown_peer && !self.nodes.contains_key(peer) && !self.is_funded(peer)
                {
                    return Err(format!(
                        "peer {peer} has no announcement, balance or channel, so push {push} msat is lost if the id is \
                         mistyped; set allow_unknown_peer to open the channel regardless"
                    ));
                }
                if rule_set != RuleSet::Format1 {
                    self.check_channel_rules(author, peer, *capacity)?;
                }
                // The opener prepays the peer's first policy, so an unsolicited channel costs the peer nothing.
                let fee = base_fee + base_fee;
                self.check_balance(author, "capacity", *capacity, fee)?;
                Ok(Some(fee))
            }
            Operation::UpdatePolicy { scid, policy } => {
                let (channel, side) = self.find_open_channel(author, *scid)?;
                let is_free = channel.policies[side.index()].is_none_or(|published| published == *policy);
                self.check_credit(author, if is_free { Msat::ZERO } else { base_fee })
            }
            // A channel closes once, so the fee of a close is exempt from the credit limit.
            Operation::CooperativeClose { agreement, .. } => {
                let (channel, _) = self.find_own_channel(author, agreement.scid)?;
                let ([first, second], capacity) =
                    (channel.splices.adjust_payouts(agreement.payouts), channel.capacity());
                if first.checked_add(second) != Some(capacity) {
                    return Err(format!("payouts {first} and {second} msat do not sum to capacity {capacity} msat"));
                }
                Ok((!matches!(channel.status, ChannelStatus::Closed { .. })).then_some(base_fee))
            }
            Operation::ForceClose { scid, reason, evidence, recent_updates, circuit_tags, .. } => {
                if *reason == CloseReason::Cooperative {
                    return Err(format!("the force-close of channel {scid} cannot have the reason cooperative"));
                }
                let entry_count = recent_updates.settles.len().max(recent_updates.upfront_fees.len());
                if entry_count > MAX_PROOF_HTLC_COUNT {
                    return Err(format!(
                        "recent_updates has {entry_count} entries, and the limit is {MAX_PROOF_HTLC_COUNT}"
                    ));
                }
                let (channel, side) = self.find_own_channel(author, *scid)?;
                let htlc_count: usize = evidence.iter().map(|direction| direction.proof.htlcs.len()).sum();
                if circuit_tags.len() > htlc_count {
                    return Err(format!("circuit_tags has {} entries for {htlc_count} HTLCs", circuit_tags.len()));
                }
                match channel.status {
                    ChannelStatus::Open => Ok(Some(base_fee + base_fee)),
                    ChannelStatus::Closed { .. } => Ok(None),
                    ChannelStatus::Closing { dispute_end, has_submitted, .. } => {
                        let (submissions, peer_side) = (&self.disputes[scid], side.opposite());
                        let is_final = !has_submitted[peer_side.index()] && has_response(submissions, peer_side);
                        let (has_submitted, stored) = (has_submitted[side.index()], &submissions[side.index()]);
                        if is_final || (has_submitted && merge_evidence(stored, evidence) == *stored) {
                            Ok(None)
                        } else if tick >= dispute_end {
                            Err(format!("the dispute window of channel {scid} ended at tick {dispute_end}"))
                        } else {
                            self.check_credit(author, if has_submitted { base_fee } else { Msat::ZERO })
                        }
                    }
                }
            }
            Operation::WatchtowerResponse { scid, evidence } => {
                self.check_watchtower_response(author, *scid, evidence, tick)
            }
            Operation::RegisterPreimages(claims) => {
                if claims.len() > MAX_CLAIM_COUNT {
                    return Err(format!("claim count {} exceeds the limit of {MAX_CLAIM_COUNT}", claims.len()));
                }
                match self.find_new_claims(claims, tick).len() as u64 {
                    0 => Ok(None),
                    count => self.check_credit(author, self.compute_registration_fee(count)),
                }
            }
            Operation::SettleLate(settle) | Operation::SettleLateInChannel { settle, .. }
                if self.is_settled_late(author, settle)? =>
            {
                Ok(None)
            }
            Operation::SettleLateInChannel { settle, receipt, opening } => {
                let (scid, carrier) = (settle.scid, receipt.body.htlc);
                if (receipt.body.scid, carrier.amount, carrier.lock.hash)
                    != (scid, settle.htlc.amount, opening.compute_lock_hash())
                {
                    return Err(format!("carrier {} does not match the scid, the amount or the opening", carrier.id));
                }
                validate_amount("amount", carrier.amount)?;
                let is_closed = matches!(self.channels[&scid].status, ChannelStatus::Closed { .. });
                if is_closed || tick >= carrier.lock.deadline() || self.registry.contains_key(&carrier.lock.hash) {
                    return Err(format!("carrier {} of channel {scid} is expired, registered or paid out", carrier.id));
                }
                Ok(Some(base_fee))
            }
            Operation::SettleLate(settle) => {
                validate_amount("amount", settle.htlc.amount)?;
                // The fee may become a debt, so that a forwarder that has only the amount can pass it on.
                self.check_balance(author, "amount", settle.htlc.amount, Msat::ZERO)?;
                Ok(Some(base_fee))
            }
            Operation::Transfer { payee, amount } => {
                if payee == author {
                    return Err(format!("payee {payee} is the author of the transfer"));
                }
                validate_amount("amount", *amount)?;
                self.check_balance(author, "amount", *amount, base_fee)?;
                Ok(Some(base_fee))
            }
            Operation::Deposit { scid, amount } => self.check_deposit(author, *scid, *amount).map(Some),
            Operation::Withdraw(consent) => self.check_withdrawal(author, &consent.body, tick).map(Some),
            Operation::QueryReceipt => Ok(None),
            Operation::SetChannelRules(rules) => {
                let peer_count = rules.allowed_peers.as_ref().map_or(0, Vec::len);
                if peer_count > MAX_ALLOWED_PEER_COUNT {
                    return Err(format!(
                        "allowed_peers has {peer_count} entries, and the limit is {MAX_ALLOWED_PEER_COUNT}"
                    ));
                }
                if rule_set >= RuleSet::Format4 && self.has_free_rules(author) {
                    return self.check_free_allowlist(author, peer_count).map(|()| Some(Msat::ZERO));
                }
                if self.get_channel_rules(author) == *rules {
                    // It still enters the mempool, to replace a pending change.
                    let is_free = rule_set >= RuleSet::Format4 && base_fee == Msat::ZERO;
                    return Ok((is_free || self.is_funded(author)).then_some(Msat::ZERO));
                }
                self.check_credit(author, base_fee)
            }
        }
    }

    fn is_settled_late(&self, author: &NodeId, settle: &LateSettle) -> Result<bool, String> {
        let (_, payer) = self.find_own_channel(author, settle.scid)?;
        Ok(self.late_settle_keys.contains(&(settle.scid, payer, settle.htlc.id)))
    }

    fn check_channel_rules(&self, opener: &NodeId, peer: &NodeId, capacity: Msat) -> Result<(), String> {
        let rules = self.get_channel_rules(peer);
        if rules.allowed_peers.is_some_and(|allowed_peers| !allowed_peers.contains(opener)) {
            return Err(format!("node {opener} is not in allowed_peers of peer {peer}"));
        }
        if capacity < rules.min_capacity_msat {
            return Err(format!(
                "capacity {capacity} msat is below min_capacity_msat {} of peer {peer}",
                rules.min_capacity_msat
            ));
        }
        let opened_scids = self.accounts.get(opener).into_iter().flat_map(|account| account.opened_channels.values());
        let channel_count = opened_scids
            .map(|scid| &self.channels[scid])
            .filter(|channel| channel.nodes[1] == *peer && !matches!(channel.status, ChannelStatus::Closed { .. }))
            .count();
        if channel_count >= rules.max_channels_per_peer as usize {
            return Err(format!(
                "node {opener} has opened {channel_count} unclosed channels to peer {peer}, whose \
                 max_channels_per_peer is {}",
                rules.max_channels_per_peer
            ));
        }
        Ok(())
    }

    pub(crate) fn check_balance(&self, author: &NodeId, field: &str, amount: Msat, fee: Msat) -> Result<(), String> {
        let balance = self.get_account(*author).balance_msat;
        if balance < amount + fee {
            let fee_text = if fee == Msat::ZERO { String::new() } else { format!(" plus fee {fee} msat") };
            return Err(format!("account balance {balance} msat is below {field} {amount} msat{fee_text}"));
        }
        Ok(())
    }

    pub(crate) fn check_credit(&self, author: &NodeId, fee: Msat) -> Result<Option<Msat>, String> {
        self.check_credit_after(author, Msat::ZERO, fee).map(|()| Some(fee))
    }

    /// Fails unless `author` can pay `fee` once it has been charged `earlier_fees`.
    pub(crate) fn check_credit_after(&self, author: &NodeId, earlier_fees: Msat, fee: Msat) -> Result<(), String> {
        let account = self.accounts.get(author);
        let [balance, debt, credit_limit] = account
            .map_or([Msat::ZERO; 3], |account| [account.funds.balance_msat, account.fee_debt, account.credit_limit]);
        let payment = earlier_fees.min(balance);
        let (balance, debt) = (balance - payment, debt.saturating_add(earlier_fees - payment));
        if balance >= fee || debt < credit_limit {
            return Ok(());
        }
        Err(format!(
            "fee {fee} msat exceeds account balance {balance} msat, and the credit limit of {credit_limit} msat is reached"
        ))
    }

    pub(crate) fn compute_registration_fee(&self, claim_count: u64) -> Msat {
        self.parameters.transaction_fee_msat + Msat(self.parameters.registration_fee_msat.0 * claim_count)
    }

    /// Returns the claims that would be registered at `tick`, one for each lock.
    pub(crate) fn find_new_claims(&self, claims: &[Claim], tick: Tick) -> BTreeMap<LockHash, Claim> {
        let timely_claims = claims.iter().filter(|claim| tick < claim.deadline);
        timely_claims
            .map(|claim| (claim.opening.compute_lock_hash(), *claim))
            .filter(|(lock_hash, _)| lock_hash.claim_deadline().is_none_or(|deadline| tick < deadline.to_tick()))
            .filter(|(lock_hash, _)| !self.registry.contains_key(lock_hash))
            .collect()
    }

    pub(crate) fn build_receipt(&self, transaction: &Transaction) -> Receipt {
        if let Operation::RegisterPreimages(claims) = &transaction.operation {
            let hashes = claims.iter().take(MAX_CLAIM_COUNT).map(|claim| claim.opening.compute_lock_hash());
            return Receipt::Registered(hashes.filter_map(|lock_hash| self.get_registration(&lock_hash)).collect());
        }
        if let Operation::SettleLateInChannel { receipt, .. } = &transaction.operation {
            return Receipt::Registered(Vec::from_iter(self.get_registration(&receipt.body.htlc.lock.hash)));
        }
        if let Some(&(payee, amount)) = self.transfers.get(&(transaction.author, transaction.nonce)) {
            return Receipt::Transferred { payee, amount };
        }
        if let Some(splice) = self.get_splice(transaction.author, transaction.nonce) {
            return Receipt::Spliced(splice);
        }
        let account = self.accounts.get(&transaction.author);
        let scid = account.and_then(|account| account.opened_channels.get(&transaction.nonce));
        scid.map_or(Receipt::Applied, |scid| Receipt::ChannelOpened(*scid))
    }

    /// Applies a transaction that passed `check_transaction`.
    fn apply_transaction(
        &mut self,
        transaction: &Transaction,
        fee: Msat,
        rule_set: RuleSet,
        outcome: &mut BlockOutcome,
    ) {
        let changed_scid = self.apply_operation(transaction, rule_set, outcome);
        outcome.changed_scids.extend(changed_scid);
        // Free channel rules create no account, which would be permanent.
        if rule_set >= RuleSet::Format4 && fee == Msat::ZERO && !self.accounts.contains_key(&transaction.author) {
            return;
        }
        let account = self.accounts.entry(transaction.author).or_default();
        account.charge_fee(fee);
        account.record_nonce(transaction.nonce);
    }

    /// Returns the channel whose record changed.
    fn apply_operation(
        &mut self,
        transaction: &Transaction,
        rule_set: RuleSet,
        outcome: &mut BlockOutcome,
    ) -> Option<Scid> {
        let author = transaction.author;
        match &transaction.operation {
            Operation::AnnounceNode(node) => {
                if self.nodes.insert(author, node.clone()).as_ref() != Some(node) {
                    self.transaction_counts.announce_node += 1;
                    self.publish_graph_update(GraphUpdate::UpsertNode(node.clone()));
                }
                None
            }
            &Operation::OpenChannel { peer, capacity, push, policy, .. } => {
                let mut candidates = (self.last_assigned_scid.0 + 1..u64::MAX).map(Scid);
                let scid = candidates.find(|scid| !self.channels.contains_key(scid)).expect("an scid is unassigned");
                self.last_assigned_scid = scid;
                let account = self.accounts.entry(author).or_default();
                account.funds.balance_msat -= capacity;
                account.opened_channels.insert(transaction.nonce, scid);
                let channel = ChannelRecord {
                    scid,
                    nodes: [author, peer],
                    deposits: [capacity - push, push],
                    policies: [Some(policy), None],
                    splices: Default::default(),
                    status: ChannelStatus::Open,
                };
                self.transaction_counts.open_channel += 1;
                self.publish_graph_update(GraphUpdate::UpsertChannel(channel.to_graph_channel()));
                self.insert_channel(channel);
                Some(scid)
            }
            &Operation::UpdatePolicy { scid, policy } => {
                let (channel, side) = self.get_checked_channel(&author, scid);
                if channel.policies[side.index()].replace(policy) == Some(policy) {
                    return None;
                }
                let update = GraphUpdate::UpsertChannel(channel.to_graph_channel());
                self.transaction_counts.update_policy += 1;
                self.publish_graph_update(update);
                Some(scid)
            }
            Operation::CooperativeClose { agreement, .. } => {
                let (channel, side) = self.get_checked_channel(&author, agreement.scid);
                let payouts = channel.splices.adjust_payouts(agreement.payouts);
                self.transaction_counts.cooperative_close += 1;
                self.close_channel(agreement.scid, side, CloseReason::Cooperative, payouts, rule_set);
                Some(agreement.scid)
            }
            Operation::ForceClose { scid, reason, evidence, recent_updates, circuit_tags, is_stale } => {
                // A restore after the first submission does not discredit that.
                let (_, side) = self.get_checked_channel(&author, *scid);
                if *is_stale && !self.final_states.contains_key(&(*scid, side)) {
                    self.stale_submitters.insert((*scid, side));
                }
                self.record_evidence(&author, *scid, *reason, evidence, recent_updates, circuit_tags);
                Some(*scid)
            }
            Operation::RegisterPreimages(claims) => {
                self.transaction_counts.register_preimages += 1;
                for (lock_hash, Claim { opening, .. }) in self.find_new_claims(claims, self.tick) {
                    self.registry.insert(lock_hash, Registration { opening, tick: self.tick });
                }
                None
            }
            Operation::SettleLate(settle) => {
                let (payee, _) = self.record_late_settle(&author, settle, outcome);
                self.transfer_funds(author, payee, settle.htlc.amount);
                None
            }
            &Operation::SettleLateInChannel { ref settle, opening, .. } => {
                let position = self.record_late_settle(&author, settle, outcome);
                self.carried_settles.insert(position);
                self.registry.insert(opening.compute_lock_hash(), Registration { opening, tick: self.tick });
                None
            }
            &Operation::Transfer { payee, amount } => {
                self.transaction_counts.transfer += 1;
                self.record_transfer(author, transaction.nonce, payee, amount);
                self.transfer_funds(author, payee, amount);
                None
            }
            &Operation::Deposit { scid, amount } => {
                self.apply_deposit(transaction, scid, amount);
                Some(scid)
            }
            Operation::Withdraw(consent) => {
                self.apply_withdrawal(transaction, &consent.body);
                Some(consent.body.withdrawal.scid)
            }
            Operation::WatchtowerResponse { scid, evidence } => {
                self.record_watchtower_response(&author, *scid, evidence);
                None
            }
            Operation::QueryReceipt => None,
            Operation::SetChannelRules(rules) => {
                if self.get_channel_rules(&author) != *rules {
                    self.transaction_counts.set_channel_rules += 1;
                    self.channel_rules.insert(author, rules.clone());
                }
                None
            }
        }
    }

    /// Returns the payee, and the index of `settle` in its list.
    fn record_late_settle(
        &mut self,
        author: &NodeId,
        settle: &LateSettle,
        outcome: &mut BlockOutcome,
    ) -> (NodeId, u64) {
        let (channel, payer) = self.get_checked_channel(author, settle.scid);
        let payee = channel.nodes[payer.opposite().index()];
        self.transaction_counts.settle_late += 1;
        self.late_settle_keys.insert((settle.scid, payer, settle.htlc.id));
        let settles = self.late_settles.entry(payee).or_default();
        outcome.first_settle_indexes.entry(payee).or_insert(settles.len());
        settles.push(*settle);
        (payee, settles.len() as u64 - 1)
    }

    fn transfer_funds(&mut self, payer: NodeId, payee: NodeId, amount: Msat) {
        self.accounts.entry(payer).or_default().funds.balance_msat -= amount;
        self.copy_tombstone(payee);
        self.accounts.entry(payee).or_default().deposit(amount);
    }

    pub(crate) fn get_checked_channel(&mut self, author: &NodeId, scid: Scid) -> (&mut ChannelRecord, Side) {
        let (_, side) = self.find_own_channel(author, scid).expect("check_transaction found the channel");
        (self.channels.get_mut(&scid).expect("check_transaction found the channel"), side)
    }
}
