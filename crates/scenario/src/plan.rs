//! The keys, policies and genesis state of the network that plays a scenario.

use sablewire_admission::PolicyKind;
use sablewire_proto::{
    Msat, NodeId,
    crypto::{Keyring, Seed},
    graph::{ChannelPolicy, GraphChannel, GraphNode, GraphSnapshot},
    ledger::{Genesis, GenesisAccount, GenesisChannel},
};

use crate::{Channel, NodeIndex, Scenario};

/// Each node's ledger account at tick 0, from which it pays ledger fees.
pub const INITIAL_ACCOUNT_BALANCE: Msat = Msat(100_000_000_000);

/// Every `Vec` is indexed by [`NodeIndex`]. The seeds follow from the scenario's seed, so they are not secret.
#[derive(Clone, Debug)]
pub struct NetworkPlan {
    pub ledger_seed: Seed,
    pub node_seeds: Vec<Seed>,
    pub node_ids: Vec<NodeId>,
    /// Attackers apply no admission policy.
    pub node_policies: Vec<PolicyKind>,
    pub pays_quotes: Vec<bool>,
    pub genesis: Genesis,
}

impl NetworkPlan {
    /// `create_keyring` is `Keys::from_seed` for real nodes. `get_address` returns a node's peer address.
    pub fn new<K: Keyring>(
        scenario: &Scenario,
        policy: PolicyKind,
        create_keyring: impl Fn(&Seed) -> K,
        mut get_address: impl FnMut(NodeIndex) -> String,
    ) -> Self {
        let aliases = &scenario.topology.aliases;
        let seed_bytes = scenario.seed.to_le_bytes();
        let derive_seed =
            |alias: &String| blake3::derive_key("sablewire 1 scenario node", &[&seed_bytes, alias.as_bytes()].concat());
        let node_seeds: Vec<Seed> = aliases.iter().map(derive_seed).collect();
        let build_node = |(seed, node): (&Seed, NodeIndex)| {
            let keyring = create_keyring(seed);
            GraphNode {
                node_id: keyring.node_id(),
                onion_key: keyring.onion_key(),
                alias: aliases[node as usize].clone(),
                address: get_address(node),
            }
        };
        let nodes: Vec<GraphNode> = node_seeds.iter().zip(0..).map(build_node).collect();
        let node_ids: Vec<NodeId> = nodes.iter().map(|node| node.node_id).collect();
        let has_upfront_fees = policy.charges_upfront_fees();
        let build_channel = |channel: &Channel| GenesisChannel {
            scid: channel.scid,
            nodes: channel.nodes.map(|node| node_ids[node as usize]),
            deposits: channel.compute_deposits(),
            policies: channel
                .policies
                .map(|terms| if has_upfront_fees { terms } else { ChannelPolicy { upfront_fee_ppm: 0, ..terms } }),
        };
        let channels = scenario.topology.channels.iter().map(build_channel).collect();
        let accounts =
            node_ids.iter().map(|&node_id| GenesisAccount { node_id, balance_msat: INITIAL_ACCOUNT_BALANCE }).collect();
        let mut node_policies = vec![policy; aliases.len()];
        let mut pays_quotes = vec![true; aliases.len()];
        for &attacker in &scenario.attackers {
            pays_quotes[attacker as usize] = !scenario.attackers_decline_quotes;
            node_policies[attacker as usize] = if has_upfront_fees { PolicyKind::UpfrontOnly } else { policy };
        }
        Self {
            ledger_seed: blake3::derive_key("sablewire 1 scenario ledger", &seed_bytes),
            node_seeds,
            node_ids,
            node_policies,
            pays_quotes,
            genesis: Genesis { accounts, nodes, channels },
        }
    }

    /// Returns the graph that the ledger serves at tick 0.
    pub fn build_graph_snapshot(&self) -> GraphSnapshot {
        let build_channel = |channel: &GenesisChannel| GraphChannel {
            scid: channel.scid,
            nodes: channel.nodes,
            capacity: channel.deposits[0] + channel.deposits[1],
            policies: channel.policies.map(Some),
        };
        let channels = self.genesis.channels.iter().map(build_channel).collect();
        GraphSnapshot { version: 1, nodes: self.genesis.nodes.clone(), channels }
    }
}
