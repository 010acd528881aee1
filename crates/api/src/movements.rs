//! The books: every change of a node's funds.

use std::borrow::Cow;

use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_proto::{Msat, NodeId, PaymentHash, Scid, Timestamp};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{DEFAULT_PAGE_LIMIT, ListQuery, MAX_PAGE_LIMIT};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum MovementKind {
    /// The funds when the books were opened.
    #[default]
    OpeningBalance = 0,
    /// A settled invoice.
    Receipt = 1,
    /// A settled payment, with its success fee.
    Payment = 2,
    /// The upfront fees of the node's own attempts within one second.
    AttemptFees = 3,
    /// The fees of the forwards that ended within one second.
    RoutingIncome = 4,
    /// What arrived for no invoice and no forward within one second.
    Surplus = 5,
    LedgerFees = 6,
    TransferIn = 7,
    TransferOut = 8,
    /// Changes the funds only by its push.
    ChannelOpen = 9,
    ChannelClose = 10,
    SpliceIn = 11,
    SpliceOut = 12,
    /// The difference between the funds and the other movements, after a data loss or a peer's misconduct.
    Adjustment = 13,
    /// The change of what the node has paid for detached forwards and has not yet received from their payers.
    UnpaidForwards = 14,
}

/// A change of the node's funds, which are its ledger account and its share of its unclosed channels.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, JsonSchema)]
pub struct Movement {
    /// Consecutive from 0.
    pub index: u64,
    pub time_ms: Timestamp,
    pub kind: MovementKind,
    /// The change of the funds, fees included. It is negative for an expense.
    pub amount_msat: i64,
    /// The sum of `amount_msat` through this movement.
    pub balance_msat: i64,
    /// The part of the amount that is success fees, earned or paid.
    pub success_fee_msat: Msat,
    /// The part that is upfront fees, prepayments included.
    pub upfront_fee_msat: Msat,
    /// What an open, a splice or a close has added to the node's side of the channel, or has taken from it.
    pub channel_change_msat: i64,
    pub scid: Option<Scid>,
    /// The channel's peer, the payment's receiver or the transfer's payee.
    pub node_id: Option<NodeId>,
    pub payment_hash: Option<PaymentHash>,
    /// The invoice's label, or the idempotency key that the payment's request had.
    pub reference: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct MovementQuery {
    /// The first index to consider in the query's order.
    pub start_index: Option<u64>,
    #[schemars(range(min = 1, max = MAX_PAGE_LIMIT))]
    pub limit: usize,
    /// Newest first.
    pub reverse: bool,
    pub kind: Option<MovementKind>,
    /// The earliest `time_ms`.
    pub start_ms: Option<Timestamp>,
    /// Exclusive.
    pub end_ms: Option<Timestamp>,
}

impl Default for MovementQuery {
    fn default() -> Self {
        Self { start_index: None, limit: DEFAULT_PAGE_LIMIT, reverse: false, kind: None, start_ms: None, end_ms: None }
    }
}

impl From<ListQuery<MovementKind>> for MovementQuery {
    fn from(
        ListQuery { start_index, limit, reverse, status: kind, start_ms, end_ms }: ListQuery<MovementKind>,
    ) -> Self {
        Self { start_index, limit, reverse, kind, start_ms, end_ms }
    }
}

/// Prefixes an apostrophe to text that a spreadsheet would evaluate. Distinct inputs stay distinct.
pub fn escape_formula(text: &str) -> Cow<'_, str> {
    if text.starts_with(['=', '+', '-', '@', '\t', '\r', '\'']) { format!("'{text}").into() } else { text.into() }
}
