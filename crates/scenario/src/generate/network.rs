//! The synthetic network: a hub-heavy core, and one small branch behind each target channel.
//!
//! Core nodes belong to zones, and channels connect only equal or adjacent zones, so shortest paths of three and more
//! hops exist at every size. A target channel is the only link between its branch and the core.
//! With regions, each zone is a region, and a large core has channels between any two of them.

use foldhash::HashSet;
use rand::{Rng, distr::weighted::WeightedIndex};
use sablewire_proto::{MAX_AMOUNT, Msat, Scid, graph::ChannelPolicy};

use super::{GenerateError, Parameters, Random, attacks::Target, sample_log_normal, traffic::Endpoints};
use crate::{Assignment, Channel, NodeIndex, RegionIndex, Regions, Topology};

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
/// Like those between the east of the US, Europe, the west of the US, Japan and India.
const REGION_ROUND_TRIPS_MS: [[u64; 5]; 5] = [
    [0, 85, 85, 160, 190],
    [85, 0, 150, 230, 120],
    [85, 150, 0, 105, 260],
    [160, 230, 105, 0, 130],
    [190, 120, 260, 130, 0],
];
const REPLICA_REGIONS: [RegionIndex; 3] = [0, 1, 2];
const HOT_ALIASES: [&str; 2] = ["hot-merchant", "hot-sender"];
/// A hot node has one further channel in its zone for this many payments per second.
const HOT_RATE_PER_CHANNEL: f64 = 100.0;
/// Of the unpadded channels in the core.
const ONE_SIDED_SHARE: f64 = 0.8;
const MAX_SMALL_SIDE_PERCENTAGE: u64 = 5;

pub(super) struct Network {
    pub topology: Topology,
    pub endpoints: Endpoints,
    pub targets: Vec<Target>,
    pub core_count: usize,
    pub regions: Option<Regions>,
}

struct NetworkBuilder<'a> {
    topology: Topology,
    /// By node.
    zones: Vec<u32>,
    random: &'a mut Random,
}

pub(super) fn build_network(parameters: &Parameters, random: &mut Random) -> Result<Network, GenerateError> {
    let Parameters { node_count, target_count, .. } = *parameters;
    // Each forwarder of a branch comes with one merchant, one attacking sender and one attacking receiver.
    let forwarder_count = if node_count >= 60 * target_count { 3 } else { 2 };
    let branch_node_count = 4 * forwarder_count * target_count;
    let min_node_count = branch_node_count + 2 * LINE_ZONE_COUNT;
    if node_count < min_node_count {
        return Err(GenerateError(format!("nodes is {node_count}, and {target_count} targets need {min_node_count}")));
    }
    let core_count = node_count - branch_node_count;
    let mut builder = NetworkBuilder { topology: Topology::default(), zones: Vec::new(), random };
    builder.build_core(parameters, core_count, CHANNELS_PER_NODE * node_count - branch_node_count);
    let (targets, merchants) = (0..target_count)
        .map(|index| builder.build_branch(index, (index % core_count) as NodeIndex, forwarder_count, core_count))
        .unzip();
    let hot_nodes = parameters.has_hot_nodes().then(|| list_hot_nodes(core_count).map(|node| node as NodeIndex));
    let endpoints =
        Endpoints { core_count: hot_nodes.map_or(core_count, |nodes| nodes[0] as usize), merchants, hot_nodes };
    let regions = parameters.has_regions.then(|| Regions {
        round_trip_ms: REGION_ROUND_TRIPS_MS.map(Vec::from).into(),
        assignment: Assignment { nodes: builder.zones, replicas: REPLICA_REGIONS.into() },
    });
    Ok(Network { topology: builder.topology, endpoints, targets, core_count, regions })
}

fn list_hot_nodes(core_count: usize) -> [usize; 2] {
    [core_count - 2, core_count - 1]
}

/// Moves the balances of the core's channels away from the middle, and lets each channel carry its whole capacity.
pub(super) fn skew_balances(topology: &mut Topology, core_count: usize, random: &mut Random) {
    for channel in &mut topology.channels {
        let capacity_msat = Msat(channel.capacity_msat.0.next_multiple_of(1_000_000));
        channel.capacity_msat = capacity_msat;
        for policy in &mut channel.policies {
            (policy.max_in_flight_msat, policy.max_htlc_msat) = (capacity_msat, capacity_msat);
        }
        if channel.nodes.iter().all(|&node| (node as usize) < core_count) {
            let max_percentage = if random.random_bool(ONE_SIDED_SHARE) { MAX_SMALL_SIDE_PERCENTAGE } else { 50 };
            let small_side_msat = Msat(random.random_range(0..=capacity_msat.0 / 100 * max_percentage));
            channel.first_balance_msat =
                Some(if random.random() { small_side_msat } else { capacity_msat - small_side_msat });
        }
    }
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
    fn build_core(&mut self, parameters: &Parameters, core_count: usize, channel_count: usize) {
        let is_ring = core_count >= MIN_RING_NODE_COUNT;
        let zone_count = match (parameters.has_regions, is_ring) {
            (true, _) => REGION_ROUND_TRIPS_MS.len(),
            (false, true) => RING_ZONE_COUNT,
            (false, false) => LINE_ZONE_COUNT,
        };
        self.zones = (0..core_count).map(|node| (node % zone_count) as u32).collect();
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

        let hot_shares = [parameters.hot_merchant_share, parameters.hot_sender_share];
        for ((node, alias), share) in list_hot_nodes(core_count).into_iter().zip(HOT_ALIASES).zip(hot_shares) {
            if share > 0.0 {
                self.topology.aliases[node] = alias.to_owned();
            }
            let hot_channel_count = (parameters.honest_rate * share / HOT_RATE_PER_CHANNEL).ceil() as usize;
            for _ in 0..hot_channel_count.min(channel_count / 8) {
                // The remainder excludes the node itself, which has the lowest rank in its zone.
                let peer = sample_node(self.random, node % zone_count) % (node - node % zone_count);
                self.add_channel(peer as NodeIndex, node as NodeIndex);
            }
        }

        // Small cores have too few pairs for their channels, so the second of two repeated pairs in a row becomes a
        // parallel channel.
        let mut was_repeat_rejected = false;
        while self.topology.channels.len() < channel_count {
            let zone = self.random.random_range(0..zone_count);
            let mut peer_zone = zone + usize::from(self.random.random_ratio(1, 3));
            if peer_zone != zone && parameters.has_regions && is_ring {
                peer_zone += self.random.random_range(0..zone_count - 1);
            }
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
    fn build_branch(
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
        self.zones.push(self.zones[peer as usize]);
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
