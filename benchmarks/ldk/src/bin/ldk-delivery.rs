//! The delivery benchmark of `crates/routing/examples/delivery`, with LDK's router and `ProbabilisticScorer`.
//!
//! Usage: `ldk-delivery TOPOLOGY_FILE [PAYMENT_COUNT] [SEED] [MAX_PARTS] [MAX_ATTEMPTS]`

#[path = "../../../../crates/routing/examples/delivery/harness.rs"]
mod harness;
#[path = "../../../../crates/routing/examples/delivery/network.rs"]
mod network;

use std::{
    collections::{BTreeMap, HashMap},
    error::Error,
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use bitcoin::{
    Network,
    constants::ChainHash,
    secp256k1::{PublicKey, Secp256k1, SecretKey},
};
use harness::{FINAL_EXPIRY_TICKS, MAX_EXPIRY_TICKS, MAX_HOP_COUNT, Part, Planner, Request};
use lightning::{
    ln::{
        channel_state::{ChannelCounterparty, ChannelDetails},
        msgs::UnsignedChannelUpdate,
        types::ChannelId,
    },
    routing::{
        gossip::{NetworkGraph, NodeId},
        router::{
            InFlightHtlcs, Path, PaymentParameters, RouteParameters, ScorerAccountingForInFlightHtlcs, find_route,
        },
        scoring::{ProbabilisticScorer, ProbabilisticScoringFeeParameters, ScoreUpdate},
    },
    types::features::{Bolt11InvoiceFeatures, ChannelFeatures, InitFeatures},
    util::logger::{Logger, Record},
};
use network::Direction;
use sablewire_proto::graph::{GraphChannel, GraphSnapshot};

struct NullLogger;

type Graph = NetworkGraph<&'static NullLogger>;

/// LDK's scid of a channel is its index plus 1.
struct LdkPlanner {
    channels: Vec<GraphChannel>,
    node_keys: Vec<PublicKey>,
    channel_keys: Vec<[PublicKey; 2]>,
    graph: Arc<Graph>,
    scorer: ProbabilisticScorer<Arc<Graph>, &'static NullLogger>,
    /// By part index.
    paths_in_flight: BTreeMap<usize, Path>,
    part_count: usize,
    /// Of the current payment, as LDK's own retries keep them.
    failed_channels: Vec<u64>,
}

impl Logger for NullLogger {
    fn log(&self, _: Record) {}
}

fn announce_channel(graph: &Graph, channel: &GraphChannel, keys: [PublicKey; 2]) {
    let (short_channel_id, capacity_sat) = (channel.scid.0 + 1, channel.capacity.0.div_ceil(1000));
    let timestamp = UNIX_EPOCH.elapsed().expect("the clock is after 1970").as_secs();
    let ids = keys.map(|key| NodeId::from_pubkey(&key));
    let (features, [first, second]) = (ChannelFeatures::empty(), [ids[0].min(ids[1]), ids[0].max(ids[1])]);
    graph
        .add_channel_from_partial_announcement(short_channel_id, Some(capacity_sat), timestamp, features, first, second)
        .expect("the channel is new");
    for (policy, id) in channel.policies.iter().flatten().zip(ids) {
        let update = UnsignedChannelUpdate {
            chain_hash: ChainHash::BITCOIN,
            short_channel_id,
            timestamp: timestamp as u32,
            message_flags: 1,
            channel_flags: u8::from(id == second) | u8::from(policy.max_htlc_count == 0) << 1,
            cltv_expiry_delta: policy.cltv_expiry_delta,
            htlc_minimum_msat: policy.min_htlc_msat.0,
            htlc_maximum_msat: policy.max_htlc_msat.min(policy.max_in_flight_msat).min(channel.capacity).0,
            fee_base_msat: policy.base_fee_msat.0.try_into().unwrap_or(u32::MAX),
            fee_proportional_millionths: policy.fee_rate_ppm,
            excess_data: Vec::new(),
        };
        graph.update_channel_unsigned(&update).expect("the update is current");
    }
}

impl LdkPlanner {
    fn describe_first_hop(&self, &(direction, balance): &(Direction, u64)) -> Option<ChannelDetails> {
        let (channel, side) = (&self.channels[direction / 2], direction % 2);
        let policy = channel.policies[side].filter(|policy| policy.max_htlc_count > 0)?;
        let mut features = InitFeatures::empty();
        features.set_variable_length_onion_optional();
        features.set_basic_mpp_optional();
        #[allow(deprecated)]
        Some(ChannelDetails {
            channel_id: ChannelId::new_zero(),
            counterparty: ChannelCounterparty {
                node_id: self.channel_keys[direction / 2][1 - side],
                features,
                unspendable_punishment_reserve: 0,
                forwarding_info: None,
                outbound_htlc_minimum_msat: None,
                outbound_htlc_maximum_msat: None,
            },
            funding_txo: None,
            channel_type: None,
            short_channel_id: Some(channel.scid.0 + 1),
            outbound_scid_alias: None,
            inbound_scid_alias: None,
            channel_value_satoshis: channel.capacity.0.div_ceil(1000),
            unspendable_punishment_reserve: None,
            user_channel_id: 0,
            feerate_sat_per_1000_weight: None,
            outbound_capacity_msat: balance,
            next_outbound_htlc_limit_msat: balance.min(policy.max_htlc_msat.0),
            next_outbound_htlc_minimum_msat: policy.min_htlc_msat.0,
            inbound_capacity_msat: channel.capacity.0 - balance,
            confirmations_required: None,
            confirmations: None,
            force_close_spend_delay: None,
            is_outbound: true,
            is_channel_ready: true,
            channel_shutdown_state: None,
            is_usable: true,
            is_announced: true,
            inbound_htlc_minimum_msat: None,
            inbound_htlc_maximum_msat: None,
            config: None,
            pending_inbound_htlcs: Vec::new(),
            pending_outbound_htlcs: Vec::new(),
            funding_redeem_script: None,
        })
    }

    /// A hop's `fee_msat` is what its payee keeps.
    fn convert_path(&self, path: &Path) -> Part {
        let mut amount = path.fee_msat() + path.final_value_msat();
        let hops = path.hops.iter().map(|hop| {
            let index = hop.short_channel_id as usize - 1;
            amount -= hop.fee_msat;
            (2 * index + usize::from(self.channel_keys[index][0] == hop.pubkey), amount + hop.fee_msat)
        });
        hops.collect()
    }
}

impl Planner for LdkPlanner {
    fn new(snapshot: &GraphSnapshot) -> Self {
        let context = Secp256k1::new();
        let derive_key = |seed: &[u8]| SecretKey::from_slice(seed).expect("the seed is random").public_key(&context);
        let keys: HashMap<_, _> =
            snapshot.nodes.iter().map(|node| (node.node_id, derive_key(&node.node_id.0))).collect();
        let channel_keys: Vec<_> = snapshot.channels.iter().map(|channel| channel.nodes.map(|id| keys[&id])).collect();
        let graph = Arc::new(Graph::new(Network::Bitcoin, &NullLogger));
        snapshot
            .channels
            .iter()
            .zip(&channel_keys)
            .for_each(|(channel, keys)| announce_channel(&graph, channel, *keys));
        Self {
            channels: snapshot.channels.clone(),
            node_keys: snapshot.nodes.iter().map(|node| keys[&node.node_id]).collect(),
            channel_keys,
            scorer: ProbabilisticScorer::new(Default::default(), graph.clone(), &NullLogger),
            graph,
            paths_in_flight: BTreeMap::new(),
            part_count: 0,
            failed_channels: Vec::new(),
        }
    }

    fn reset_history(&mut self) {
        (self.scorer, self.part_count) =
            (ProbabilisticScorer::new(Default::default(), self.graph.clone(), &NullLogger), 0);
    }

    fn plan_parts(&mut self, request: &Request) -> Vec<Part> {
        if request.attempt_index == 0 {
            self.failed_channels.clear();
        }
        let mut features = Bolt11InvoiceFeatures::empty();
        features.set_basic_mpp_optional();
        let payment_params = PaymentParameters {
            max_total_cltv_expiry_delta: MAX_EXPIRY_TICKS,
            max_path_count: request.max_part_count as u8,
            max_path_length: MAX_HOP_COUNT as u8,
            previously_failed_channels: self.failed_channels.clone(),
            ..PaymentParameters::from_node_id(self.node_keys[request.target], FINAL_EXPIRY_TICKS)
                .with_bolt11_features(features)
                .expect("the payee is not blinded")
        };
        let max_total_routing_fee_msat = Some(request.max_fee);
        let parameters =
            RouteParameters { payment_params, final_value_msat: request.amount, max_total_routing_fee_msat };
        let (source, mut in_flight) = (self.node_keys[request.source], InFlightHtlcs::new());
        self.paths_in_flight.values().for_each(|path| in_flight.process_path(path, source));
        let first_hops: Vec<_> = request.balances.iter().filter_map(|entry| self.describe_first_hop(entry)).collect();
        let route = find_route(
            &source,
            &parameters,
            &self.graph,
            Some(&first_hops.iter().collect::<Vec<_>>()),
            &NullLogger,
            &ScorerAccountingForInFlightHtlcs::new(&self.scorer, &in_flight),
            &ProbabilisticScoringFeeParameters::default(),
            &[0; 32],
        );
        let paths = route.map_or(Vec::new(), |route| route.paths);
        let parts = paths.iter().map(|path| self.convert_path(path)).collect();
        for path in paths {
            self.paths_in_flight.insert(self.part_count, path);
            self.part_count += 1;
        }
        parts
    }

    fn finish_part(&mut self, now_ms: u64, part_index: usize, failed_hop: Option<usize>, is_settled: bool) {
        let (path, now) =
            (self.paths_in_flight.remove(&part_index).expect("the part is in flight"), Duration::from_millis(now_ms));
        match failed_hop.map(|hop_index| path.hops[hop_index].short_channel_id) {
            Some(scid) => {
                self.failed_channels.push(scid);
                self.scorer.payment_path_failed(&path, scid, now);
            }
            None if is_settled => self.scorer.payment_path_successful(&path, now),
            None => self.scorer.probe_successful(&path, now),
        }
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    harness::run_benchmark::<LdkPlanner>()
}
