//! The validation of the initial state.

use sablewire_proto::{
    Msat,
    ledger::{ChannelRecord, ChannelStatus, Genesis, GenesisError, LedgerParameters},
};

use crate::{
    LedgerState,
    operations::{validate_announcement, validate_channel},
};

/// The most that accounts and channels hold together, so that no sum of balances overflows.
const MAX_SUPPLY: Msat = Msat(1 << 63);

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
                splices: Default::default(),
                status: ChannelStatus::Open,
            });
        }
        Ok(state)
    }
}
