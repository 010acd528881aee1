//! The network's fixed parameters and the validation of its initial state.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::{
    ChannelRecord, ChannelStatus, Genesis, LedgerState,
    mempool::MIN_BLOCK_CAPACITY,
    operations::{validate_announcement, validate_channel},
};
use crate::Msat;

/// The most that accounts and channels hold together, so that no sum of balances overflows.
const MAX_SUPPLY: Msat = Msat(1 << 63);
/// The outage that a node survives under default settings without a close or a loss: a long weekend.
const OUTAGE_TOLERANCE_MS: u64 = 4 * 86_400_000;
/// The dispute window of test networks, and the least default at any tick length.
pub const SHORT_DISPUTE_WINDOW_TICKS: u64 = 2016;

/// Returns the default of the dispute window, and of a node's force-close timeout.
pub fn compute_outage_tolerance_ticks(tick_ms: u64) -> u64 {
    OUTAGE_TOLERANCE_MS.div_ceil(tick_ms.max(1)).max(SHORT_DISPUTE_WINDOW_TICKS)
}

/// The rules that stay fixed for the lifetime of a network.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LedgerParameters {
    pub tick_ms: u64,
    pub dispute_window_ticks: u64,
    /// The transaction weight per block, which excludes registrations. A force-close weighs 16 plus 1 per 16
    /// HTLCs, released ids or listed updates, channel rules 4 plus 1 per 16 allowed peers, and any other transaction 4.
    pub block_capacity: u64,
    pub transaction_fee_msat: Msat,
    /// Added to `transaction_fee_msat` for each newly registered preimage.
    pub registration_fee_msat: Msat,
    /// Holds the clock at tick 0 until the ledger is started. Transactions are applied meanwhile.
    pub wait_for_start: bool,
}

impl Default for LedgerParameters {
    fn default() -> Self {
        Self {
            tick_ms: 1000,
            dispute_window_ticks: compute_outage_tolerance_ticks(1000),
            block_capacity: 2048,
            transaction_fee_msat: Msat(1000),
            registration_fee_msat: Msat(100),
            wait_for_start: false,
        }
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("{field}: {reason}")]
pub struct GenesisError {
    pub field: String,
    pub reason: String,
}

impl LedgerParameters {
    pub fn validate(&self) -> Result<(), GenesisError> {
        const MAX_VALUE: u64 = u32::MAX as u64;
        for (field, value, minimum) in [
            ("tick_ms", self.tick_ms, 1),
            ("dispute_window_ticks", self.dispute_window_ticks, 2),
            ("block_capacity", self.block_capacity, MIN_BLOCK_CAPACITY),
            ("transaction_fee_msat", self.transaction_fee_msat.0, 0),
            ("registration_fee_msat", self.registration_fee_msat.0, 0),
        ] {
            if !(minimum..=MAX_VALUE).contains(&value) {
                let reason = format!("{value} is outside the range {minimum} to {MAX_VALUE}");
                return Err(GenesisError { field: format!("parameters.{field}"), reason });
            }
        }
        Ok(())
    }
}

impl LedgerState {
    pub fn from_genesis(genesis: &Genesis, parameters: LedgerParameters) -> Result<Self, GenesisError> {
        parameters.validate()?;
        let create_error =
            |list: &str, index: usize, reason| GenesisError { field: format!("{list}[{index}]"), reason };
        let mut supply = Msat::ZERO;
        let mut add_supply = |amount: Msat| {
            supply = supply.saturating_add(amount);
            if supply > MAX_SUPPLY {
                return Err(format!("{amount} msat raises the total supply above {MAX_SUPPLY} msat"));
            }
            Ok(())
        };
        let mut state =
            Self { parameters, is_ticking: !parameters.wait_for_start, graph_version: 1, ..Self::default() };
        for (index, account) in genesis.accounts.iter().enumerate() {
            add_supply(account.balance_msat).map_err(|reason| create_error("accounts", index, reason))?;
            if state.accounts.contains_key(&account.node_id) {
                return Err(create_error("accounts", index, format!("duplicate node_id {}", account.node_id)));
            }
            state.accounts.entry(account.node_id).or_default().deposit(account.balance_msat);
        }
        for (index, node) in genesis.nodes.iter().enumerate() {
            validate_announcement(node).map_err(|reason| create_error("nodes", index, reason))?;
            if state.nodes.insert(node.node_id, node.clone()).is_some() {
                return Err(create_error("nodes", index, format!("duplicate node_id {}", node.node_id)));
            }
        }
        for (index, channel) in genesis.channels.iter().enumerate() {
            let capacity = channel.deposits[0].saturating_add(channel.deposits[1]);
            validate_channel(&channel.nodes, capacity)
                .and_then(|()| add_supply(capacity))
                .map_err(|reason| create_error("channels", index, reason))?;
            if state.channels.contains_key(&channel.scid) {
                return Err(create_error("channels", index, format!("duplicate scid {}", channel.scid)));
            }
            state.insert_channel(ChannelRecord {
                scid: channel.scid,
                nodes: channel.nodes,
                deposits: channel.deposits,
                policies: channel.policies.map(Some),
                status: ChannelStatus::Open,
            });
        }
        Ok(state)
    }
}
