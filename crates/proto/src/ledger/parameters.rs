//! The network's fixed parameters.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::Msat;

const MIN_BLOCK_CAPACITY: u64 = 4;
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
