//! The synthetic network: a hub-heavy core, and one small region behind each target channel.
//!
//! Core nodes belong to zones, and channels connect only equal or adjacent zones, so shortest paths of three and more
//! hops exist at every size. A target channel is the only link between its region and the core.

use foldhash::HashSet;
use rand::{Rng, distr::weighted::WeightedIndex};
use sablewire_proto::{MAX_AMOUNT, Msat, Scid, graph::ChannelPolicy};

use super::{GenerateError, Parameters, Random, attacks::Target, sample_log_normal, traffic::Endpoints};
use crate::{Channel, NodeIndex, Topology};

const CHANNELS_PER_NODE: usize = 8;
/// A node's expected channel count is proportional to its rank in its zone to this power.
const DEGREE_EXPONENT: f64 = -0.75;
/// Smaller cores form a line of `LINE_ZONE_COUNT` zones; others form a ring of `RING_ZONE_COUNT`.
const MIN_RING_NODE_COUNT: usize = 200;
const LINE_ZONE_COUNT: usize = 4;
const RING_ZONE_COUNT: usize = 8;
const MEDIAN_CAPACITY_MSAT: f64 = 4e10;
const MIN_CAPACITY_MSAT: u64 = 10_000_000_000;
/// Half of the capacity is on each side, so a payer's balance covers twice its expected flow.
const CAPACITY_PER_FLOW: u64 = 4;
const IN_FLIGHT_PERCENTAGE: u64 = 45;
const EXPIRY_DELTA: u16 = 80;

pub(super) struct Network {
    pub topology: Topology,
    pub endpoints: Endpoints,
    pub targets: Vec<Target>,
}

struct NetworkBuilder<'a> {
    topology: Topology,
    random: &'a mut Random,
}

pub(super) fn build_network(parameters: &Parameters, random: &mut Random) -> Result<Network, GenerateError> {
    let Parameters { node_count, target_count, .. } = *parameters;
    // Each forwarder of a region comes with one merchant, one attacking sender and one attacking receiver.
    let forwarder_count = if node_count >= 60 * target_count { 3 } else { 2 };
    let region_node_count = 4 * forwarder_count * target_count;
    let min_node_count = region_node_count + 2 * LINE_ZONE_COUNT;
    if node_count < min_node_count {
        return Err(GenerateError(format!("nodes is {node_count}, and {target_count} targets need {min_node_count}")));
    }
    let core_count = node_count - region_node_count;
    let mut builder = NetworkBuilder { topology: Topology::default(), random };
    builder.build_core(core_count, CHANNELS_PER_NODE * node_count - region_node_count);
    let (targets, merchants) = (0..target_count)
        .map(|index| builder.build_region(index, (index % core_count) as NodeIndex, forwarder_count, core_count))
        .unzip();
    Ok(Network { topology: builder.topology, endpoints: Endpoints { core_count, merchants }, targets })
}

/// Adds capacity for the expected flow in each direction, and sets the limits that depend on the capacity.
pub(super) fn fund_channels(topology: &mut Topology, flows_msat: &[u64]) {
    for (channel, flows_msat) in topology.channels.iter_mut().zip(flows_msat.chunks(2)) {
        let flow_msat = flows_msat[0].max(flows_msat[1]).min(MAX_AMOUNT.0);
        let capacity_msat = (channel.capacity_msat.0 + CAPACITY_PER_FLOW * flow_msat).next_multiple_of(1_000_000);
        channel.capacity_msat = Msat(capacity_msat).min(MAX_AMOUNT);
        for policy in &mut channel.policies {
            policy.max_in_flight_msat = Msat(channel.capacity_msat.0 / 100 * IN_FLIGHT_PERCENTAGE);
            policy.max_htlc_msat = policy.max_in_flight_msat;
        }
    }
}

impl NetworkBuilder<'_> {
    /// Node `i` has rank `i / zone_count` in zone `i % zone_count`, so the lowest indices are the hubs.
    fn build_core(&mut self, core_count: usize, channel_count: usize) {
        let is_ring = core_count >= MIN_RING_NODE_COUNT;
        let zone_count = if is_ring { RING_ZONE_COUNT } else { LINE_ZONE_COUNT };
        let build_distribution = |zone: usize| {
            let ranks = 1..=(core_count - zone).div_ceil(zone_count);
            WeightedIndex::new(ranks.map(|rank| (rank as f64).powf(DEGREE_EXPONENT))).expect("each zone has a node")
        };
        let distributions: Vec<_> = (0..zone_count).map(build_distribution).collect();
        let sample_node = |random: &mut Random, zone: usize| random.sample(&distributions[zone]) * zone_count + zone;
        let mut pairs = HashSet::default();

        // A spanning tree: the hubs in a line, and every other node attached to a higher-ranked node of its zone.
        self.topology.add_node("n0");
        for node in 1..core_count {
            self.topology.add_node(format!("n{node}"));
            let zone = node % zone_count;
            let parent = if node < zone_count { node - 1 } else { sample_node(self.random, zone) % (node - zone) };
            pairs.insert([parent, node]);
            self.add_channel(parent as NodeIndex, node as NodeIndex);
        }

        // Small cores have too few pairs for their channels, so the second of two repeated pairs in a row becomes a
        // parallel channel.
        let mut was_repeat_rejected = false;
        while self.topology.channels.len() < channel_count {
            let zone = self.random.random_range(0..zone_count);
            let peer_zone = zone + usize::from(self.random.random_ratio(1, 3));
            let (node, peer) = (sample_node(self.random, zone), sample_node(self.random, peer_zone % zone_count));
            if node == peer || (peer_zone == zone_count && !is_ring) {
                continue;
            }
            was_repeat_rejected = !pairs.insert([node.min(peer), node.max(peer)]) && !was_repeat_rejected;
            if !was_repeat_rejected {
                self.add_channel(node as NodeIndex, peer as NodeIndex);
            }
        }
    }

    /// Attaches a gateway to `hub`, and relays to the gateway. Attackers join at the hub, at its best-connected
    /// peers and next to each merchant, so most of them share an honest node's reputation with the victims.
    fn build_region(
        &mut self,
        index: usize,
        hub: NodeIndex,
        forwarder_count: usize,
        core_count: usize,
    ) -> (Target, Vec<NodeIndex>) {
        let hub_channels = self.topology.channels.iter().filter(|channel| channel.nodes.contains(&hub));
        let mut hub_peers: Vec<_> = hub_channels.flat_map(|channel| channel.nodes).collect();
        hub_peers.retain(|&peer| peer != hub && (peer as usize) < core_count);
        hub_peers.sort_unstable();
        hub_peers.dedup();

        let gateway = self.attach_node(format!("gateway{index}"), hub);
        let mut target = Target::new(self.topology.channels.last().expect("the gateway has a channel"), 0);
        // The longest jam passes a peer of the hub, the hub, the gateway and a relay.
        target.route_expiry_ticks = 4 * u64::from(EXPIRY_DELTA);
        let mut merchants = Vec::new();
        for forwarder_index in 0..forwarder_count {
            let (mut inbound, mut outbound) = (vec![hub], vec![gateway]);
            if forwarder_index > 0 {
                inbound.insert(0, hub_peers[self.random.random_range(0..hub_peers.len().min(8))]);
                outbound.push(self.attach_node(format!("relay{index}-{forwarder_index}"), gateway));
            }
            let forwarder = outbound[outbound.len() - 1];
            merchants.push(self.attach_node(format!("merchant{index}-{forwarder_index}"), forwarder));
            inbound.insert(0, self.attach_node(format!("jam-source{index}-{forwarder_index}"), inbound[0]));
            outbound.push(self.attach_node(format!("jam-sink{index}-{forwarder_index}"), forwarder));
            target.inbound_paths.push(inbound);
            target.outbound_paths.push(outbound);
        }
        (target, merchants)
    }

    fn attach_node(&mut self, alias: String, peer: NodeIndex) -> NodeIndex {
        let node = self.topology.add_node(alias);
        self.add_channel(peer, node);
        node
    }

    fn add_channel(&mut self, first: NodeIndex, second: NodeIndex) {
        let capacity_msat = Msat(MIN_CAPACITY_MSAT + sample_log_normal(self.random, MEDIAN_CAPACITY_MSAT, 1.0) as u64);
        let policies = [(); 2].map(|()| {
            let fee_rate_ppm = sample_log_normal(self.random, 100.0, 0.5).clamp(20.0, 500.0) as u32;
            ChannelPolicy {
                base_fee_msat: Msat(10 * u64::from(fee_rate_ppm)),
                fee_rate_ppm,
                cltv_expiry_delta: EXPIRY_DELTA,
                min_htlc_msat: Msat(1000),
                ..ChannelPolicy::default()
            }
        });
        let scid = Scid(self.topology.channels.len() as u64 + 1);
        self.topology.channels.push(Channel {
            scid,
            capacity_msat,
            nodes: [first, second],
            first_balance_msat: None,
            policies,
        });
    }
}
