//! The nodes and channels of a scenario.

use foldhash::HashMap;
use sablewire_proto::{Msat, Scid, graph::ChannelPolicy};

use crate::files::table::escape_formula;

/// An index into [`Topology::aliases`].
pub type NodeIndex = u32;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Topology {
    /// A topology file numbers its nodes in the order of their first channel.
    pub aliases: Vec<String>,
    pub channels: Vec<Channel>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Channel {
    pub scid: Scid,
    pub capacity_msat: Msat,
    pub nodes: [NodeIndex; 2],
    /// The first node's balance at time 0, if that is not half of the capacity.
    pub first_balance_msat: Option<Msat>,
    /// Each node's terms for what it sends. `upfront_fee_ppm` is not part of a topology file and has its default.
    pub policies: [ChannelPolicy; 2],
}

impl Channel {
    /// Returns the balances at time 0. Of two halves, the first has the remainder of an odd capacity.
    pub fn compute_deposits(&self) -> [Msat; 2] {
        let first_balance_msat = self.first_balance_msat.unwrap_or(Msat(self.capacity_msat.0.div_ceil(2)));
        [first_balance_msat, self.capacity_msat - first_balance_msat]
    }
}

impl Topology {
    pub fn node_count(&self) -> usize {
        self.aliases.len()
    }

    pub fn get_alias(&self, node: NodeIndex) -> &str {
        &self.aliases[node as usize]
    }

    /// Returns each node's channel count.
    pub fn compute_degrees(&self) -> Vec<u64> {
        let mut degrees = vec![0; self.node_count()];
        for node in self.channels.iter().flat_map(|channel| channel.nodes) {
            degrees[node as usize] += 1;
        }
        degrees
    }

    pub fn add_node(&mut self, alias: impl Into<String>) -> NodeIndex {
        self.aliases.push(alias.into());
        self.aliases.len() as NodeIndex - 1
    }

    /// Adds a channel with the default policies and an unused scid.
    pub fn connect_nodes(&mut self, nodes: [NodeIndex; 2], capacity_msat: Msat) -> &mut Channel {
        let index = self.channels.len();
        let is_unused = |scid: &Scid| self.channels.iter().all(|channel| channel.scid != *scid);
        let scid = (index as u64 + 1..u64::MAX).map(Scid).find(is_unused).expect("one scid is unused");
        self.channels.push(Channel {
            scid,
            capacity_msat,
            nodes,
            first_balance_msat: None,
            policies: Default::default(),
        });
        &mut self.channels[index]
    }

    /// Adds a node with one channel to `peer`. An `alias` that is taken gets a suffix.
    pub fn attach_node(&mut self, mut alias: String, peer: NodeIndex, capacity_msat: Msat) -> NodeIndex {
        while self.aliases.contains(&alias) {
            alias.push('x');
        }
        let node = self.add_node(alias);
        self.connect_nodes([peer, node], capacity_msat);
        node
    }

    /// Returns for each node the lowest index in its connected component, over the channels that satisfy `is_included`.
    pub fn label_components(&self, is_included: impl Fn(&Channel) -> bool) -> Vec<NodeIndex> {
        fn find_root(parents: &mut [NodeIndex], mut node: NodeIndex) -> NodeIndex {
            while parents[node as usize] != node {
                parents[node as usize] = parents[parents[node as usize] as usize];
                node = parents[node as usize];
            }
            node
        }
        let mut parents: Vec<NodeIndex> = (0..self.node_count() as NodeIndex).collect();
        for channel in self.channels.iter().filter(|channel| is_included(channel)) {
            let [first, second] = channel.nodes.map(|node| find_root(&mut parents, node));
            parents[first.max(second) as usize] = first.min(second);
        }
        (0..self.node_count() as NodeIndex).map(|node| find_root(&mut parents, node)).collect()
    }
}

/// Resolves the aliases in CSV and TOML files.
pub struct AliasIndex {
    exact: HashMap<String, NodeIndex>,
    /// `None` if several aliases differ only in letter case.
    lowercase: HashMap<String, Option<NodeIndex>>,
}

impl AliasIndex {
    pub fn new(topology: &Topology) -> Self {
        let mut exact: HashMap<_, _> = topology.aliases.iter().cloned().zip(0..).collect();
        let mut lowercase = HashMap::default();
        for (alias, node) in topology.aliases.iter().zip(0..) {
            exact.insert(escape_formula(alias).into_owned(), node);
            lowercase.entry(alias.to_lowercase()).and_modify(|entry| *entry = None).or_insert(Some(node));
        }
        Self { exact, lowercase }
    }

    /// Letter case matters only between aliases that are otherwise equal.
    pub fn find_node(&self, alias: &str) -> Result<NodeIndex, String> {
        if let Some(node) = self.exact.get(alias) {
            return Ok(*node);
        }
        match self.lowercase.get(&alias.to_lowercase()) {
            Some(Some(node)) => Ok(*node),
            Some(None) => Err("several aliases in the topology differ from it only in letter case".into()),
            None => Err("the topology has no node with this alias".into()),
        }
    }
}
