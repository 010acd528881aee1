//! Refills a drained channel: a withdrawal from the channel with the largest surplus, and then a deposit of that amount.
//!
//! The account's own funds are never deposited. A peer that refuses withdrawals could otherwise pull them into its channel.

use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_proto::{
    Msat, Scid, encode,
    ledger::{ChannelRules, Receipt},
    splice::Splice,
};

use super::REVIEW_DELAY_MS;
use crate::{Switch, runtime::Alert};

/// The time for which a channel is no source after a failed withdrawal.
const WITHDRAWAL_BACKOFF_MS: u64 = 10_000;

/// The next splice of a refill. It is stored before it is submitted, and its nonce makes a repeat harmless.
/// A withdrawal of 0 only asks whether a lost period has made the withdrawal with that nonce.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct Refill {
    nonce: u64,
    splice: Splice,
}

impl Refill {
    fn is_query(self) -> bool {
        self.splice.amount == Msat::ZERO
    }
}

/// The withdrawable surplus of each channel, in ascending order.
pub(super) type Sources = Vec<(Msat, Scid)>;

/// A restored node finds the nonce of a channel's last refill from the ledger's `withdrawn_total`, which includes that.
fn derive_withdrawal_nonce(scid: Scid, withdrawn_total: Msat) -> u64 {
    let hash = blake3::derive_key("sablewire 1 refill nonce", &encode(&(scid, withdrawn_total)));
    u64::from_le_bytes(*hash.first_chunk().expect("a hash is longer than a nonce"))
}

impl Switch {
    pub fn has_pending_refill(&self) -> bool {
        self.state.liquidity.iter().any(|(_, channel)| channel.refill.is_some())
    }

    /// Starts or continues the refill of the channel `scid`. Returns whether it still needs one.
    pub(super) fn advance_refill(&mut self, scid: Scid, sources: &mut Option<Sources>) -> bool {
        let channel = *self.state.liquidity.find(scid).expect("a watched channel has an entry");
        if channel.refill.is_none() {
            let Some(link) = self.state.links.find(scid).filter(|_| self.context.config.liquidity.automatic_rebalance)
            else {
                return false;
            };
            // Funds that the peer has paid back outside a forward need no refill.
            let deficit = channel.flow.get_deficit().min(link.channel().remote_balance());
            if self.find_unsettled_balance(scid).is_none_or(|balance| balance >= deficit) {
                return false;
            }
            // A lost refill goes first, unless a peer that stays away delays its query.
            let awaits_query = || {
                !self.state.recovery.is_stale()
                    && self.state.liquidity.iter().any(|(_, channel)| channel.refill.is_some_and(Refill::is_query))
            };
            if !link.is_usable(self.context.now()) || !self.state.recovery.is_verified(scid) || awaits_query() {
                return true;
            }
            self.plan_refill(scid, deficit, sources.get_or_insert_with(|| self.list_sources()));
        }
        if let Some(Refill { nonce, splice }) = self.state.liquidity.find(scid).and_then(|channel| channel.refill)
            && !self.state.liquidity.submitted_scids.contains(&scid)
            && match splice.amount {
                // The deficits are known once every channel is rebuilt.
                Msat::ZERO => !self.state.recovery.is_stale() && self.query_receipt(nonce).is_ok(),
                _ => self.splice_channel(nonce, splice).is_ok(),
            }
        {
            self.state.liquidity.submitted_scids.insert(scid);
        }
        true
    }

    fn plan_refill(&mut self, scid: Scid, deficit: Msat, sources: &mut Sources) {
        let (Some(&(surplus, source_scid)), cost) = (sources.last(), self.get_action_cost()) else { return };
        // The withdrawal includes both fees, so the account needs no funds.
        let amount = deficit.min(surplus.saturating_sub(cost));
        if amount > Msat::ZERO && self.ledger.fee_debt() == Msat::ZERO && self.charge_action(scid, amount) {
            sources.pop();
            let splice = Splice { scid: source_scid, amount: amount + cost, is_withdrawal: true };
            let nonce = derive_withdrawal_nonce(source_scid, self.get_withdrawn_total(source_scid) + splice.amount);
            self.state.liquidity.get_mut(scid).refill = Some(Refill { nonce, splice });
        }
    }

    /// Handles a lost period's withdrawals from the channel `scid`. The last one may be a refill that lacks its deposit.
    pub(super) fn look_for_lost_refill(&mut self, scid: Scid) {
        let nonce = derive_withdrawal_nonce(scid, self.get_withdrawn_total(scid));
        let table = &mut self.state.liquidity;
        let is_known = table.iter().any(|(other_scid, channel)| {
            channel.refill.is_some_and(|refill| {
                !refill.is_query() && (other_scid == scid || refill.nonce.wrapping_sub(nonce) <= 1)
            })
        });
        if self.context.config.liquidity.automatic_rebalance && !is_known && !table.submitted_scids.contains(&scid) {
            let splice = Splice { scid, amount: Msat::ZERO, is_withdrawal: true };
            table.get_mut(scid).refill = Some(Refill { nonce, splice });
            table.watch_channel(scid);
            table.schedule_review(&mut self.context, REVIEW_DELAY_MS);
        }
    }

    /// Deposits the withdrawal of `amount` with `nonce` in the channel with the largest deficit, unless it has been deposited.
    fn resume_lost_refill(&mut self, nonce: u64, amount: Msat) {
        let (amount, table) = (amount.saturating_sub(self.get_action_cost()), &mut self.state.liquidity);
        let targets = table.iter().filter(|(_, channel)| channel.refill.is_none());
        let target = targets.map(|(scid, channel)| (channel.flow.get_deficit(), scid)).max();
        if let Some((_, scid)) = target.filter(|(deficit, _)| *deficit > Msat::ZERO) {
            let splice = Splice { scid, amount, is_withdrawal: false };
            table.get_mut(scid).refill = Some(Refill { nonce: nonce.wrapping_add(1), splice });
            table.watch_channel(scid);
            self.advance_refill(scid, &mut None);
        }
    }

    fn get_withdrawn_total(&self, scid: Scid) -> Msat {
        let channel = self.state.links.get(scid).channel();
        channel.splices.withdrawn[channel.side.index()]
    }

    fn list_sources(&self) -> Sources {
        let (table, now) = (&self.state.liquidity, self.context.now());
        let busy_scids: Vec<_> = table.iter().filter_map(|(_, channel)| Some(channel.refill?.splice.scid)).collect();
        let candidates = table.iter().filter(|(scid, channel)| {
            channel.flow.get_surplus() > Msat::ZERO && channel.next_withdrawal <= now && !busy_scids.contains(scid)
        });
        let mut sources: Sources = candidates
            .filter_map(|(scid, channel)| {
                let link = self.state.links.find(scid).filter(|link| link.is_open() && link.is_usable(now))?;
                // The peer's own minimum is unknown.
                let max_amount = link.channel().capacity().saturating_sub(ChannelRules::default().min_capacity_msat);
                Some((channel.flow.get_surplus().min(link.spendable_balance()).min(max_amount), scid))
            })
            .collect();
        sources.sort_unstable();
        sources
    }

    /// Continues the refill whose splice has `nonce`. Returns false if there is none.
    pub(crate) fn handle_refill_receipt(&mut self, nonce: u64, receipt: &Receipt) -> bool {
        let (cost, table) = (self.get_action_cost(), &mut self.state.liquidity);
        let mut refills = table.submitted_scids.iter().filter_map(|&scid| Some((scid, table.find(scid)?.refill?)));
        let Some((scid, Refill { splice, .. })) = refills.find(|(_, refill)| refill.nonce == nonce) else {
            return false;
        };
        table.submitted_scids.remove(&scid);
        table.get_mut(scid).refill = None;
        match (receipt, splice.is_withdrawal) {
            (Receipt::Spliced(lost), true) if splice.amount == Msat::ZERO => {
                self.resume_lost_refill(nonce, lost.amount)
            }
            (_, true) if splice.amount == Msat::ZERO => {}
            (Receipt::Spliced(_), true) => {
                let splice = Splice { scid, amount: splice.amount - cost, is_withdrawal: false };
                // A restored disk derives the same nonce, and so repeats no deposit.
                table.get_mut(scid).refill = Some(Refill { nonce: nonce.wrapping_add(1), splice });
                self.advance_refill(scid, &mut None);
            }
            (Receipt::Spliced(_), false) => {}
            (_, true) => {
                table.get_mut(splice.scid).next_withdrawal = self.context.now().add_ms(WITHDRAWAL_BACKOFF_MS);
                self.refund_action(scid);
            }
            (_, false) => {
                self.context.raise_alert(Alert::RefillFailed { scid, amount: splice.amount });
            }
        }
        true
    }
}
