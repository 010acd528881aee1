//! The topologies under attack.

use std::ops::Range;

use rand::{Rng, seq::IndexedRandom};
use sablewire_proto::Msat;
use sablewire_scenario::{
    NodeIndex, Topology,
    generate::{Random, sample_log_normal},
};

const NODE_COUNT: NodeIndex = 60;
const MIN_CAPACITY_MSAT: f64 = 4e10;
const MEDIAN_EXTRA_CAPACITY_MSAT: f64 = 1e11;

#[derive(Clone, Debug)]
pub enum Graph {
    /// Preferential attachment.
    HubHeavy,
    /// A ring with one random chord from every second node.
    Hubless,
    /// Two hub-heavy halves with one channel between them.
    Bridged,
    Given {
        name: String,
        topology: Topology,
    },
}

impl Graph {
    pub const SYNTHETIC: [Self; 3] = [Self::HubHeavy, Self::Hubless, Self::Bridged];

    pub fn name(&self) -> &str {
        match self {
            Self::HubHeavy => "hub-heavy",
            Self::Hubless => "hubless",
            Self::Bridged => "bridged",
            Self::Given { name, .. } => name,
        }
    }

    pub(crate) fn build_topology(&self, random: &mut Random) -> Topology {
        let half = NODE_COUNT / 2;
        let mut pairs = match self {
            Self::Given { topology, .. } => return topology.clone(),
            Self::HubHeavy => attach_preferentially(0..NODE_COUNT, random),
            Self::Bridged => {
                let halves = [0..half, half..NODE_COUNT].map(|nodes| attach_preferentially(nodes, random));
                [halves.concat(), vec![[0, half]]].concat()
            }
            Self::Hubless => {
                let ring = (0..NODE_COUNT).map(|node| (node, 1));
                let chords = (0..NODE_COUNT).step_by(2).map(|node| (node, random.random_range(2..NODE_COUNT - 1)));
                ring.chain(chords).map(|(node, offset)| [node, (node + offset) % NODE_COUNT]).collect()
            }
        };
        pairs.iter_mut().for_each(|pair| pair.sort_unstable());
        pairs.sort_unstable();
        pairs.dedup();
        let aliases = (0..NODE_COUNT).map(|node| format!("n{node}")).collect();
        let mut topology = Topology { aliases, channels: Vec::new() };
        for nodes in pairs {
            let capacity_msat = (MIN_CAPACITY_MSAT + sample_log_normal(random, MEDIAN_EXTRA_CAPACITY_MSAT, 0.8)) as u64;
            for policy in &mut topology.connect_nodes(nodes, Msat(capacity_msat)).policies {
                policy.fee_rate_ppm = sample_log_normal(random, 100.0, 0.7) as u32;
                policy.base_fee_msat = Msat(if random.random_bool(0.3) { 0 } else { 1000 });
                policy.max_in_flight_msat = Msat(capacity_msat / 100 * 45);
                policy.max_htlc_msat = policy.max_in_flight_msat;
            }
        }
        topology
    }
}

fn attach_preferentially(nodes: Range<NodeIndex>, random: &mut Random) -> Vec<[NodeIndex; 2]> {
    let mut pairs = vec![[nodes.start, nodes.start + 1]];
    for node in nodes.skip(2) {
        let peers = [(); 2].map(|()| *pairs.as_flattened().choose(random).expect("pairs is not empty"));
        pairs.extend(peers.map(|peer| [peer, node]));
    }
    pairs
}
