//! The inputs and outputs of an admission decision.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{excess::Excess, refusal::Refusal, signal::Headroom, unsettled::UnsettledCounts};

/// A peer's public key.
pub type PeerId = [u8; 32];

/// An incoming and an outgoing account id.
pub(crate) type Pair = (u64, u64);

/// The rank classes of an HTLC within its pair: for slots, and for liquidity.
pub(crate) type RankClasses = [u8; 2];

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Link {
    pub peer: PeerId,
    pub channel_id: u64,
}

/// An HTLC that fits the outgoing channel's hard limits.
#[derive(Clone, Debug)]
pub struct Request {
    pub now_ms: u64,
    /// `None` for the node's own payment.
    pub incoming: Option<Link>,
    pub outgoing: Link,
    pub amount_msat: u64,
    /// The outgoing channel's advertised fee terms.
    pub base_fee_msat: u64,
    pub fee_rate_ppm: u32,
    pub remaining_ticks: u64,
    /// The ticks until the HTLC's slot is free at the latest. At most `remaining_ticks`.
    pub max_hold_ticks: u64,
    pub tick_ms: u64,
    /// An HTLC that can hold its slot for longer is long.
    pub short_hold_ms: u64,
    pub is_endorsed: bool,
    pub headroom: Headroom,
    /// The outgoing channel's slot limit.
    pub slot_limit: u32,
    /// The outgoing channel's spendable plus in-flight balance.
    pub balance_msat: u64,
    /// The outgoing channel's in-flight cap.
    pub max_in_flight_msat: u64,
    /// The incoming channel's limits, or 0 for the node's own payment.
    pub incoming_slot_limit: u32,
    pub incoming_liquidity_limit_msat: u64,
    /// The incoming peer's forwards on the outgoing channel that are fulfilled and not yet settled.
    pub unsettled_counts: UnsettledCounts,
}

impl Request {
    pub(crate) fn compute_liquidity_limit_msat(&self) -> u64 {
        self.balance_msat.min(self.max_in_flight_msat)
    }

    /// Returns the advertised fee for `amount_msat`, at least 1 msat. The fee that a sender offers never counts.
    pub(crate) fn compute_fee_msat(&self, amount_msat: u64) -> f64 {
        (self.base_fee_msat as f64 + amount_msat as f64 * f64::from(self.fee_rate_ppm) / 1e6).max(1.0)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[derive(schemars::JsonSchema)]
#[serde(rename_all = "snake_case")]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Bucket {
    General = 0,
    Protected = 1,
    Congestion = 2,
}

/// An admitted HTLC. The caller stores it until the HTLC is resolved.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Grant {
    /// The flag of the outgoing HTLC.
    pub is_endorsed: bool,
    /// The signal of the outgoing HTLC.
    pub headroom: Headroom,
    pub bucket: Bucket,
    pub(crate) incoming_channel_id: Option<u64>,
    pub(crate) outgoing_channel_id: u64,
    pub(crate) amount_msat: u64,
    pub(crate) fee_msat: f32,
    pub(crate) tick_ms: u32,
    pub(crate) balance_msat: f32,
    pub(crate) added_at_ms: u64,
    pub(crate) rank_classes: RankClasses,
    pub(crate) excess: Excess,
    pub(crate) charge: Charge,
}

/// What a pending HTLC is counted against, besides the outgoing channel.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub(crate) enum Charge {
    None = 0,
    /// Observe-only mode admitted an HTLC that this rule refuses.
    Observed(Refusal) = 1,
    Allowance {
        cost: f32,
    } = 2,
    /// A slow resolution forfeits up to `pair_msat` of the pair's fees and `outgoing_msat` of the outgoing channel's.
    Collateral {
        locked_msat: f32,
        pair_msat: f32,
        outgoing_msat: f32,
    } = 3,
    Bolt1071 {
        risk_msat: f32,
    } = 4,
    /// `slot_mask` selects among the pair's assigned slots in a general bucket of `general_slot_count` slots.
    Bolt1280 {
        risk_msat: f32,
        slot_mask: u32,
        general_slot_count: u16,
    } = 5,
}

impl Grant {
    /// Returns a grant in the general bucket that passes both signals through.
    pub(crate) fn from_request(request: &Request) -> Self {
        let is_long = request.max_hold_ticks.saturating_mul(request.tick_ms) > request.short_hold_ms;
        Self {
            is_endorsed: request.is_endorsed,
            headroom: request.headroom,
            bucket: Bucket::General,
            incoming_channel_id: request.incoming.map(|link| link.channel_id),
            outgoing_channel_id: request.outgoing.channel_id,
            amount_msat: request.amount_msat,
            fee_msat: request.compute_fee_msat(request.amount_msat) as f32,
            tick_ms: clamp_tick_ms(request.tick_ms),
            balance_msat: request.balance_msat as f32,
            added_at_ms: request.now_ms,
            rank_classes: RankClasses::default(),
            excess: Excess { is_long, ..Excess::default() },
            charge: Charge::None,
        }
    }

    /// Returns the number of HTLCs that the channel would carry if every sender held as many, for its reputation, as this one.
    pub fn get_slot_rank(&self) -> u32 {
        self.headroom.decode_rank().slots as u32
    }

    /// Records whether the forward's advertised fee is below `claim_cost_msat`, which is what its registration costs.
    pub fn set_claim_cost(&mut self, claim_cost_msat: u64) {
        self.excess.is_unclaimable = self.fee_msat < claim_cost_msat as f32;
    }

    /// Returns whether the forward pays too little for its registration, so that its sender can withhold the settle for free.
    pub fn is_unclaimable(&self) -> bool {
        self.excess.is_unclaimable
    }

    /// The rule that would have refused this HTLC without observe-only mode.
    pub fn observed_refusal(&self) -> Option<Refusal> {
        if let Charge::Observed(refusal) = self.charge { Some(refusal) } else { None }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Resolution {
    pub now_ms: u64,
    /// From the add to the fulfill or the failure, without this node's own downtime.
    pub hold_ms: u64,
    pub is_fulfilled: bool,
    /// The outgoing peer was disconnected or unresponsive at some time during the hold.
    pub was_peer_offline: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Settlement {
    pub now_ms: u64,
    /// From the fulfill to the incoming peer's settle or removal, without this node's own downtime.
    pub delay_ms: u64,
    /// The success fee was earned.
    pub is_paid: bool,
    /// The incoming peer was disconnected or unresponsive at some time during the delay.
    pub was_peer_offline: bool,
}

/// A settled payment to this node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Receipt {
    pub now_ms: u64,
    pub tick_ms: u64,
    pub channel_id: u64,
    pub amount_msat: u64,
}

pub(crate) fn clamp_tick_ms(tick_ms: u64) -> u32 {
    tick_ms.clamp(1, u32::MAX.into()) as u32
}
