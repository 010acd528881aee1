//! What the switch needs from the node's configuration.

use std::sync::Arc;

use sablewire_proto::crypto::Keyring;
use sablewire_routing::Graph;
use sablewire_switch::{Entropy, Environment, config::Identity};

use crate::{config::NodeConfig, results::ResultDirectory};

pub fn create_environment(config: &NodeConfig, keyring: Arc<dyn Keyring>, graph: Arc<Graph>) -> Environment {
    Environment {
        identity: Identity {
            network_id: config.ledger.network_id,
            alias: config.alias.clone(),
            address: config.get_announced_address(),
        },
        config: config.switch.clone(),
        keyring,
        graph,
        result_directory: Arc::new(ResultDirectory::new(&config.data_directory)),
        entropy: Entropy::System,
        has_predecessor_ended: false,
        ended_instance_id: None,
    }
}
