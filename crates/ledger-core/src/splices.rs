//! Deposits into an open channel, and withdrawals from it.

use sablewire_proto::{
    MAX_AMOUNT, Msat, NodeId, Scid, Side, Tick,
    ledger::{ChannelRecord, ChannelStatus, Transaction},
    splice::{MAX_SPLICE_TOTAL, Splice, SpliceTotals, WithdrawalConsent},
};

use crate::{LedgerState, operations::validate_amount};

impl LedgerState {
    pub fn get_splice(&self, author: NodeId, nonce: u64) -> Option<Splice> {
        self.splices.get(&(author, nonce)).copied()
    }

    /// Returns the applied splices of `author`, with their nonces.
    pub fn list_splices(&self, author: NodeId) -> impl Iterator<Item = (u64, Splice)> {
        self.splices.range((author, 0)..=(author, u64::MAX)).map(|(&(_, nonce), &splice)| (nonce, splice))
    }

    /// Returns the fee.
    pub(crate) fn check_deposit(&self, author: &NodeId, scid: Scid, amount: Msat) -> Result<Msat, String> {
        let (channel, side) = self.find_open_channel(author, scid)?;
        validate_splice_amount(amount, channel.splices.deposited[side.index()])?;
        let (capacity, fee) = (channel.capacity(), self.parameters.transaction_fee_msat);
        if capacity + amount > MAX_AMOUNT {
            return Err(format!("amount {amount} msat raises capacity {capacity} msat above {MAX_AMOUNT} msat"));
        }
        self.check_balance(author, "amount", amount, fee).map(|()| fee)
    }

    /// Returns the fee. It may become a debt, since the withdrawal itself funds the account.
    pub(crate) fn check_withdrawal(
        &self,
        author: &NodeId,
        &WithdrawalConsent { withdrawal, incarnation }: &WithdrawalConsent,
        tick: Tick,
    ) -> Result<Msat, String> {
        let (channel, side) = self.find_open_channel(author, withdrawal.scid)?;
        let (amount, capacity, withdrawn) =
            (withdrawal.amount, channel.capacity(), channel.splices.withdrawn[side.index()]);
        validate_splice_amount(amount, withdrawn)?;
        if (withdrawal.side, withdrawal.previous_total) != (side, withdrawn) {
            return Err(format!(
                "the withdrawal follows {} msat of side {:?}, but author {author} has withdrawn {withdrawn} msat",
                withdrawal.previous_total, withdrawal.side
            ));
        }
        if tick >= withdrawal.expiry {
            return Err(format!("the withdrawal expired at tick {}", withdrawal.expiry));
        }
        let peer = &channel.nodes[side.opposite().index()];
        if self.get_grant(peer).is_none_or(|grant| grant.body.incarnation != incarnation) {
            return Err(format!("peer {peer} has restarted since its incarnation {incarnation} consented"));
        }
        if amount >= capacity {
            return Err(format!("amount {amount} msat leaves nothing of capacity {capacity} msat"));
        }
        let fee = self.parameters.transaction_fee_msat;
        self.check_credit(author, fee.saturating_sub(amount)).map(|_| fee)
    }

    pub(crate) fn apply_deposit(&mut self, transaction: &Transaction, scid: Scid, amount: Msat) {
        self.accounts.entry(transaction.author).or_default().funds.balance_msat -= amount;
        let splice = Splice { scid, amount, is_withdrawal: false };
        self.record_splice(transaction, splice, |totals, side| totals.add_deposit(side, amount));
    }

    pub(crate) fn apply_withdrawal(&mut self, transaction: &Transaction, consent: &WithdrawalConsent) {
        let withdrawal = &consent.withdrawal;
        self.accounts.entry(transaction.author).or_default().deposit(withdrawal.amount);
        let splice = Splice { scid: withdrawal.scid, amount: withdrawal.amount, is_withdrawal: true };
        self.record_splice(transaction, splice, |totals, _| totals.add_withdrawal(withdrawal));
    }

    fn record_splice(&mut self, transaction: &Transaction, splice: Splice, add: impl FnOnce(&mut SpliceTotals, Side)) {
        self.splices.insert((transaction.author, transaction.nonce), splice);
        let (channel, side) = self.get_checked_channel(&transaction.author, splice.scid);
        let previous_capacity = channel.capacity();
        add(&mut channel.splices, side);
        let (nodes, capacity, update) = (channel.nodes, channel.capacity(), channel.to_graph_update());
        for node_id in nodes {
            let account = self.accounts.entry(node_id).or_default();
            account.credit_limit = account.credit_limit - previous_capacity + capacity;
        }
        self.publish_graph_update(update);
    }

    pub(crate) fn find_open_channel(&self, author: &NodeId, scid: Scid) -> Result<(&ChannelRecord, Side), String> {
        let (channel, side) = self.find_own_channel(author, scid)?;
        if channel.status == ChannelStatus::Open {
            Ok((channel, side))
        } else {
            Err(format!("channel {scid} is not open"))
        }
    }
}

fn validate_splice_amount(amount: Msat, previous_total: Msat) -> Result<(), String> {
    validate_amount("amount", amount)?;
    if previous_total + amount > MAX_SPLICE_TOTAL {
        return Err(format!(
            "amount {amount} msat raises the total of {previous_total} msat above {MAX_SPLICE_TOTAL} msat"
        ));
    }
    Ok(())
}
