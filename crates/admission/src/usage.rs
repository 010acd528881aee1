//! A count of HTLCs with their total amount.

use std::ops::Add;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[derive(schemars::JsonSchema)]
pub struct Usage {
    pub htlc_count: u32,
    pub amount_msat: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Change {
    Occupy,
    Release,
}

impl Usage {
    pub(crate) fn from_amount(amount_msat: u64) -> Self {
        Self { htlc_count: 1, amount_msat }
    }

    pub(crate) fn apply_change(&mut self, change: Change, other: Self) {
        *self = match change {
            Change::Occupy => *self + other,
            Change::Release => Self {
                htlc_count: self.htlc_count.saturating_sub(other.htlc_count),
                amount_msat: self.amount_msat.saturating_sub(other.amount_msat),
            },
        };
    }
}

impl Add for Usage {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            htlc_count: self.htlc_count.saturating_add(other.htlc_count),
            amount_msat: self.amount_msat.saturating_add(other.amount_msat),
        }
    }
}
