//! Keeps the channels of a forwarder earning: it refills them by splices, and raises the fees of those that stay low.
//!
//! Each action costs ledger fees. It is paid from the success fees of the forwards that have drained that channel, which
//! must be twice its cost. It owns the [`LiquidityTable`].

mod fees;
mod flow;
mod refills;
mod table;

use sablewire_proto::{Msat, Scid, channel::Channel};
use serde::{Deserialize, Serialize};

use flow::Flow;
pub(crate) use table::{LiquidityEntry, LiquidityTable};

use crate::{
    Switch,
    channel::LinkTable,
    runtime::{Context, Task},
};

/// A review follows a forward by this delay, so that many forwards share it.
const REVIEW_DELAY_MS: u64 = 100;
/// A channel that still needs an action is reviewed at this interval.
const REVIEW_INTERVAL_MS: u64 = 1000;
/// The fees that have drained a channel must be this many times the cost of an action.
const MIN_INCOME_MULTIPLE: u64 = 2;
/// Forwards must move this part of a channel's funds, net, to pay for an action. The base fees of small payments would
/// otherwise pay for the actions that one large and cheap payment provokes.
const MIN_VOLUME_DIVISOR: u64 = 4;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LiquidityConfig {
    /// Refills each channel that forwards have drained from one that they have filled. A forwarder then keeps earning under
    /// one-way traffic. It is off by default because it spends ledger fees and moves funds without a command. Turn it on
    /// if the alert `depleted` recurs; see journal/liquidity-management.md.
    pub automatic_rebalance: bool,
    /// The factor on the fees of a channel that forwards have almost drained. It sells the last funds dearer, and steers
    /// payers to other routes. It is 1, and so off, by default, because each change costs a ledger fee and overrides the
    /// operator's fees. Raise it on a node that cannot refill; see journal/liquidity-management.md.
    pub max_fee_multiplier: u32,
    /// The most that both spend in 24 hours.
    pub daily_budget_msat: Msat,
}

impl Default for LiquidityConfig {
    fn default() -> Self {
        Self { automatic_rebalance: false, max_fee_multiplier: 1, daily_budget_msat: Msat(10_000_000) }
    }
}

impl LiquidityConfig {
    fn is_enabled(&self) -> bool {
        self.automatic_rebalance || self.max_fee_multiplier > 1
    }
}

impl LiquidityTable {
    /// Records a settled forward of the outgoing `amount` between the incoming and the outgoing one of `scids`.
    pub fn record_forward(
        &mut self,
        context: &mut Context,
        links: &LinkTable,
        scids @ [incoming_scid, outgoing_scid]: [Scid; 2],
        [amount, fee]: [Msat; 2],
        transaction_fee: Msat,
    ) {
        if !context.config.liquidity.is_enabled() {
            return;
        }
        let [Some(incoming), Some(outgoing)] = scids.map(|scid| links.find(scid).map(|link| link.channel())) else {
            return;
        };
        let min_income = u128::from(MIN_INCOME_MULTIPLE * 2 * transaction_fee.0);
        // A small channel on the other side bounds what one refill can move.
        let compute_max_income = |flow: &Flow, channel: &Channel, other: &Channel| {
            let funds = channel.local_balance().saturating_add(flow.get_deficit()).min(other.capacity());
            let min_volume = u128::from(funds.0 / MIN_VOLUME_DIVISOR).max(1);
            Msat((min_income * u128::from(amount.0)).div_ceil(min_volume).try_into().unwrap_or(u64::MAX))
        };
        let flow = &mut self.get_mut(incoming_scid).flow;
        flow.add_inflow(amount + fee, compute_max_income(flow, incoming, outgoing));
        let flow = &mut self.get_mut(outgoing_scid).flow;
        flow.add_outflow(amount, fee.min(compute_max_income(flow, outgoing, incoming)));
        self.watch_channel(outgoing_scid);
        self.schedule_review(context, REVIEW_DELAY_MS);
    }

    fn schedule_review(&mut self, context: &mut Context, delay_ms: u64) {
        let time = context.now().add_ms(delay_ms);
        if self.review_time.is_none_or(|scheduled_time| time < scheduled_time) {
            self.review_time = Some(time);
            context.schedule_after(Task::ReviewLiquidity, delay_ms);
        }
    }
}

impl Switch {
    /// Records this node's new splices of the channel `scid`, whether or not an operator has requested them.
    pub(crate) fn record_spliced_funds(&mut self, scid: Scid, deposited: Msat, withdrawn: Msat) {
        if self.state.liquidity.find(scid).is_some() {
            // The splices of a lost period precede the forwards that they have undone, which the rebuild adds.
            let is_lost = self.state.recovery.is_channel_stale(scid);
            let flow = &mut self.state.liquidity.get_mut(scid).flow;
            flow.add_inflow(if is_lost { deposited } else { deposited.min(flow.get_deficit()) }, Msat::ZERO);
            flow.add_outflow(if is_lost { withdrawn } else { withdrawn.min(flow.get_surplus()) }, Msat::ZERO);
            if is_lost && withdrawn > Msat::ZERO {
                self.look_for_lost_refill(scid);
            }
        }
    }

    /// Counts what a lost period has transferred in `rebuilt` as forwards. Each restore would otherwise lower the balance
    /// that refills return to. Their fees are unknown, and are taken to pay for one refill.
    pub(crate) fn record_lost_transfers(&mut self, rebuilt: &Channel) {
        let (scid, min_income) = (rebuilt.scid, Msat(MIN_INCOME_MULTIPLE * self.get_action_cost().0));
        if self.state.liquidity.find(scid).is_none() {
            return;
        }
        let list_totals = |channel: &Channel| {
            [&channel.incoming, &channel.outgoing].map(|direction| direction.proof.header.body.transferred)
        };
        let ([received, sent], [known_received, known_sent]) =
            (list_totals(rebuilt), list_totals(self.state.links.get(scid).channel()));
        let flow = &mut self.state.liquidity.get_mut(scid).flow;
        flow.add_inflow(received.saturating_sub(known_received), Msat::ZERO);
        flow.add_outflow(sent.saturating_sub(known_sent), Msat::ZERO);
        if sent > known_sent && flow.get_deficit() > Msat::ZERO {
            flow.raise_income_to(min_income + Msat(min_income.0 / 4));
        }
        self.review_all_liquidity();
    }

    /// Reexamines every channel, after a start or a change of the configuration.
    pub(crate) fn review_all_liquidity(&mut self) {
        if self.state.liquidity.watch_all_channels() {
            self.state.liquidity.schedule_review(&mut self.context, REVIEW_DELAY_MS);
        }
    }

    pub(crate) fn review_liquidity(&mut self) {
        self.state.liquidity.review_time = None;
        if self.ledger.is_ready() {
            let mut sources = None;
            for scid in self.state.liquidity.take_watched_channels() {
                let needs_refill = self.advance_refill(scid, &mut sources);
                if self.adjust_fees(scid) || needs_refill {
                    self.state.liquidity.watch_channel(scid);
                }
            }
        }
        if self.state.liquidity.has_watched_channels() {
            self.state.liquidity.schedule_review(&mut self.context, REVIEW_INTERVAL_MS);
        }
    }

    /// Returns the cost of two transactions, which is that of a refill, and of a raise of the fees with its reversal.
    fn get_action_cost(&self) -> Msat {
        self.ledger.transaction_fee() + self.ledger.transaction_fee()
    }

    /// Charges one action to the daily budget and to the channel `scid`, if the income of `amount` of its deficit allows it.
    fn charge_action(&mut self, scid: Scid, amount: Msat) -> bool {
        let (cost, budget) = (self.get_action_cost(), self.context.config.liquidity.daily_budget_msat);
        let (table, min_income) = (&mut self.state.liquidity, Msat(MIN_INCOME_MULTIPLE * cost.0));
        let is_affordable = table.find(scid).is_some_and(|channel| channel.flow.compute_income(amount) >= min_income)
            && table.spend_budget(self.context.now(), cost, budget);
        if is_affordable {
            table.get_mut(scid).flow.spend_income(min_income);
        }
        is_affordable
    }

    /// Undoes [`Self::charge_action`] for an action that has had no effect.
    fn refund_action(&mut self, scid: Scid) {
        let cost = self.get_action_cost();
        self.state.liquidity.refund_budget(cost);
        self.state.liquidity.get_mut(scid).flow.refund_income(Msat(MIN_INCOME_MULTIPLE * cost.0));
    }

    /// Returns the local balance of the channel `scid` with its pending outgoing HTLCs, which a jam can hold.
    pub fn find_unsettled_balance(&self, scid: Scid) -> Option<Msat> {
        let channel = self.state.links.find(scid).filter(|link| link.is_open())?.channel();
        Some(channel.local_balance() + channel.outgoing.proof.htlcs.iter().map(|htlc| htlc.amount).sum())
    }
}
