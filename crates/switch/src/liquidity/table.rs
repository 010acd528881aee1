//! The stored state of liquidity management. It stays empty on a node that has never enabled it.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem::take,
};

use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_proto::{Msat, Scid};

use super::{fees::RaisedFees, flow::Flow, refills::Refill};
use crate::runtime::NodeTime;

const BUDGET_PERIOD_MS: u64 = 86_400_000;

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct ChannelLiquidity {
    pub(super) flow: Flow,
    pub(super) refill: Option<Refill>,
    pub(super) raised_fees: Option<RaisedFees>,
    /// The fees do not change before this time.
    pub(super) next_fee_change: NodeTime,
    /// A withdrawal has failed, and the next one waits until this time.
    pub(super) next_withdrawal: NodeTime,
}

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct BudgetPeriod {
    end: NodeTime,
    spent: Msat,
}

#[derive(BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub(crate) enum LiquidityEntry {
    Channel(Scid, ChannelLiquidity) = 0,
    Budget(BudgetPeriod) = 1,
}

#[derive(Default)]
pub(crate) struct LiquidityTable {
    channels: BTreeMap<Scid, ChannelLiquidity>,
    budget: Option<BudgetPeriod>,
    changed_scids: BTreeSet<Scid>,
    is_budget_changed: bool,
    /// The channels that the next review examines.
    watched_scids: BTreeSet<Scid>,
    /// The channels whose refill awaits a receipt in this process.
    pub(super) submitted_scids: BTreeSet<Scid>,
    pub(super) review_time: Option<NodeTime>,
}

impl LiquidityTable {
    pub(super) fn find(&self, scid: Scid) -> Option<&ChannelLiquidity> {
        self.channels.get(&scid)
    }

    pub(super) fn get_mut(&mut self, scid: Scid) -> &mut ChannelLiquidity {
        self.changed_scids.insert(scid);
        self.channels.entry(scid).or_default()
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (Scid, &ChannelLiquidity)> {
        self.channels.iter().map(|(scid, channel)| (*scid, channel))
    }

    pub(super) fn watch_channel(&mut self, scid: Scid) {
        self.watched_scids.insert(scid);
    }

    /// Returns whether there is any channel.
    pub(super) fn watch_all_channels(&mut self) -> bool {
        self.watched_scids.extend(self.channels.keys());
        self.has_watched_channels()
    }

    pub(super) fn has_watched_channels(&self) -> bool {
        !self.watched_scids.is_empty()
    }

    pub(super) fn take_watched_channels(&mut self) -> BTreeSet<Scid> {
        take(&mut self.watched_scids)
    }

    /// Returns false, and spends nothing, if `cost` would exceed the `limit` of the current period.
    pub(super) fn spend_budget(&mut self, now: NodeTime, cost: Msat, limit: Msat) -> bool {
        let new_period = BudgetPeriod { end: now.add_ms(BUDGET_PERIOD_MS), spent: Msat::ZERO };
        let period = self.budget.filter(|period| now < period.end).unwrap_or(new_period);
        let is_affordable = period.spent.saturating_add(cost) <= limit;
        if is_affordable {
            (self.budget, self.is_budget_changed) = (Some(BudgetPeriod { spent: period.spent + cost, ..period }), true);
        }
        is_affordable
    }

    /// Returns the `cost` of an action that has had no effect.
    pub(super) fn refund_budget(&mut self, cost: Msat) {
        self.budget.iter_mut().for_each(|period| period.spent = period.spent.saturating_sub(cost));
        self.is_budget_changed = true;
    }

    pub fn has_changes(&self) -> bool {
        self.is_budget_changed || !self.changed_scids.is_empty()
    }

    pub fn drain_changes(&mut self, mut write: impl FnMut(LiquidityEntry)) {
        while let Some(scid) = self.changed_scids.pop_first() {
            write(LiquidityEntry::Channel(scid, self.channels[&scid]));
        }
        if take(&mut self.is_budget_changed) {
            self.budget.into_iter().for_each(|period| write(LiquidityEntry::Budget(period)));
        }
    }

    pub fn list_snapshot_entries(&self) -> impl Iterator<Item = LiquidityEntry> {
        let channels = self.iter().map(|(scid, channel)| LiquidityEntry::Channel(scid, *channel));
        channels.chain(self.budget.map(LiquidityEntry::Budget))
    }

    pub fn restore_entry(&mut self, entry: LiquidityEntry) {
        match entry {
            LiquidityEntry::Channel(scid, channel) => _ = self.channels.insert(scid, channel),
            LiquidityEntry::Budget(period) => self.budget = Some(period),
        }
    }
}
