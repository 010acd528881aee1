//! What the ledger reports to its operator.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Msat, NodeId};

/// The applied transactions by operation. Repeats, rejections and transactions without effect are not counted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct TransactionCounts {
    pub announce_node: u64,
    pub open_channel: u64,
    pub update_policy: u64,
    pub cooperative_close: u64,
    pub force_close: u64,
    pub dispute_response: u64,
    pub register_preimages: u64,
    #[serde(default)]
    pub settle_late: u64,
    #[serde(default)]
    pub transfer: u64,
    #[serde(default)]
    pub set_channel_rules: u64,
    #[serde(default)]
    pub splice: u64,
}

impl TransactionCounts {
    pub fn total(&self) -> u64 {
        let close_count = self.cooperative_close + self.force_close + self.dispute_response;
        let setting_count = self.announce_node + self.update_policy + self.set_channel_rules;
        let funding_count = self.open_channel + self.transfer + self.splice;
        setting_count + funding_count + close_count + self.register_preimages + self.settle_late
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct AccountRecord {
    pub node_id: NodeId,
    pub balance_msat: Msat,
    /// The fees taken from the balance so far, which exclude `fee_debt_msat`.
    pub fee_paid_msat: Msat,
    /// The fees that the balance could not cover. The next payout repays them.
    pub fee_debt_msat: Msat,
    /// The late settles that the account has received, less those that it has paid. Only a list of all accounts has it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub net_late_settle_msat: Option<i64>,
}
