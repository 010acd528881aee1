//! Raises the fees of a channel as forwards drain it, and restores the operator's once it has funds again.

use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_proto::{Msat, Scid, graph::ChannelPolicy};

use super::REVIEW_DELAY_MS;
use crate::Switch;

/// The least time between two changes of a channel's fees, each of which is a ledger transaction and a graph update.
const FEE_CHANGE_INTERVAL_MS: u64 = 60_000;
/// Each level starts below this percentage of the balance that the channel had before its deficit.
const LEVEL_PERCENTAGES: [u128; 2] = [40, 15];
/// A level ends only this many points above its start.
const HYSTERESIS_POINTS: u128 = 10;

#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
struct Fees {
    base_fee: Msat,
    fee_rate_ppm: u32,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct RaisedFees {
    operator_fees: Fees,
    /// If the policy has other fees, the operator has replaced them.
    current_fees: Fees,
    level: u8,
}

impl Fees {
    fn from_policy(policy: &ChannelPolicy) -> Self {
        Self { base_fee: policy.base_fee_msat, fee_rate_ppm: policy.fee_rate_ppm }
    }

    /// The levels divide the range from 1 to `max_multiplier` evenly.
    fn raise_to_level(self, level: u8, max_multiplier: u32) -> Self {
        let raise = |fee: u64| {
            let increase = fee.saturating_mul(u64::from(max_multiplier.saturating_sub(1)) * u64::from(level));
            fee.saturating_add(increase / LEVEL_PERCENTAGES.len() as u64)
        };
        let fee_rate_ppm = raise(self.fee_rate_ppm.into()).try_into().unwrap_or(u32::MAX);
        Self { base_fee: Msat(raise(self.base_fee.0)), fee_rate_ppm }
    }
}

fn select_level(balance: Msat, deficit: Msat, current_level: u8) -> u8 {
    let (balance, total) = (u128::from(balance.0), u128::from(balance.0) + u128::from(deficit.0));
    let is_reached = |&(level, percentage): &(u8, u128)| {
        100 * balance < total * (percentage + if level <= current_level { HYSTERESIS_POINTS } else { 0 })
    };
    (1..).zip(LEVEL_PERCENTAGES).filter(is_reached).count() as u8
}

impl Switch {
    /// Call it after the ledger's record has replaced `previous_policy`, as it does after a data loss. New fees that are a
    /// level above the operator's last known ones were raised by the lost period, and are not the operator's.
    pub(crate) fn recognize_raised_fees(&mut self, scid: Scid, previous_policy: ChannelPolicy) {
        let max_multiplier = self.context.config.liquidity.max_fee_multiplier;
        let [previous_fees, fees] =
            [&previous_policy, &self.state.links.get(scid).info().policy].map(Fees::from_policy);
        if fees == previous_fees {
            return;
        }
        let table = &mut self.state.liquidity;
        let raised = table.find(scid).and_then(|channel| channel.raised_fees);
        let operator_fees = raised
            .filter(|raised| raised.current_fees == previous_fees)
            .map_or(previous_fees, |raised| raised.operator_fees);
        let mut levels = 1..=LEVEL_PERCENTAGES.len() as u8;
        if let Some(level) = levels.find(|level| operator_fees.raise_to_level(*level, max_multiplier) == fees) {
            table.get_mut(scid).raised_fees = Some(RaisedFees { operator_fees, current_fees: fees, level });
            table.watch_channel(scid);
            table.schedule_review(&mut self.context, REVIEW_DELAY_MS);
        }
    }

    /// Returns whether the fees of the channel `scid` are raised, or have yet to be.
    pub(super) fn adjust_fees(&mut self, scid: Scid) -> bool {
        let Some(balance) = self.find_unsettled_balance(scid) else { return false };
        let (link, max_multiplier) = (self.state.links.get(scid), self.context.config.liquidity.max_fee_multiplier);
        let channel = *self.state.liquidity.find(scid).expect("a watched channel has an entry");
        let (policy, fees, now) = (link.info().policy, Fees::from_policy(&link.info().policy), self.context.now());
        let raised = channel.raised_fees.filter(|raised| raised.current_fees == fees);
        let (operator_fees, current_level) = raised.map_or((fees, 0), |raised| (raised.operator_fees, raised.level));
        let deficit = channel.flow.get_deficit().min(link.channel().remote_balance());
        let level = select_level(balance, deficit, current_level);
        let new_fees = operator_fees.raise_to_level(level, max_multiplier);
        if new_fees == fees {
            return raised.is_some();
        }
        if now < channel.next_fee_change || channel.refill.is_some() || !self.state.recovery.is_verified(scid) {
            return true;
        }
        // Every other change prepays the return to the operator's fees.
        if new_fees != operator_fees && !self.charge_action(scid, deficit) {
            return true;
        }
        let channel = self.state.liquidity.get_mut(scid);
        channel.next_fee_change = now.add_ms(FEE_CHANGE_INTERVAL_MS);
        channel.raised_fees =
            (new_fees != operator_fees).then_some(RaisedFees { operator_fees, current_fees: new_fees, level });
        let policy = ChannelPolicy { base_fee_msat: new_fees.base_fee, fee_rate_ppm: new_fees.fee_rate_ppm, ..policy };
        self.state.links.get_mut(scid).set_policy(policy, now);
        self.advance_link(scid);
        true
    }
}
