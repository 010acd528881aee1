//! The channel graph as flat arrays, which many processes can map from one file.

use std::{
    fs,
    io::{self, Read},
    ops::Range,
    path::Path,
};

use bytemuck::{Pod, Zeroable, cast_slice};
use sablewire_proto::{
    Msat, NodeId, OnionKey, Scid, Side,
    graph::{ChannelPolicy, GraphChannel, GraphNode, GraphSnapshot},
};

/// Names the layout. It also differs in the other byte order.
const FORMAT_TAG: u64 = u64::from_be_bytes(*b"SWGRAPH4");

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Header {
    format_tag: u64,
    network_id: [u8; 32],
    reset_count: u64,
    version: u64,
    node_count: u32,
    channel_count: u32,
    text_length: u32,
    /// The CRC-32 of all other bytes of the file.
    checksum: u32,
}

/// Nodes are sorted by id.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct NodeEntry {
    node_id: [u8; 32],
    onion_key: [u8; 32],
    /// The start of the alias, the start of the address, and its end.
    text_offsets: [u32; 3],
    is_announced: u32,
}

/// Channels are sorted by scid.
#[derive(Clone, Copy, PartialEq, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct ChannelEntry {
    scid: u64,
    capacity: u64,
    /// What the edges omit of each side's policy.
    max_in_flight: [u64; 2],
    has_policy: [u32; 2],
    pub nodes: [u32; 2],
}

/// One direction of a channel with its exact policy, in which `max_in_flight_msat` is at most the capacity.
/// A direction without a policy has `max_htlc_count` 0.
#[derive(Clone, Copy, PartialEq, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Edge {
    pub scid: u64,
    amounts: [u64; 4],
    fee_rate_ppm: u32,
    upfront_fee_ppm: u32,
    cltv_expiry_delta: u32,
    max_htlc_count: u32,
}

/// The approximate terms of an edge, compact so that a search reads few cache lines.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct EdgeCost {
    pub neighbor: u32,
    pub base_fee: f32,
    pub fee_rate: f32,
    pub min_amount: f32,
    pub max_amount: f32,
    pub max_in_flight: f32,
    pub expiry_delta_ticks: u16,
    /// The larger of the round trips that the two ends have published, or 0.
    pub round_trip_ms: u16,
}

/// The channels of one node, sorted by scid. Index `i` of each slice describes the same channel.
#[derive(Clone, Copy, Default)]
pub(crate) struct Adjacency<'a> {
    pub edges: &'a [Edge],
    pub outgoing: &'a [EdgeCost],
    pub incoming: &'a [EdgeCost],
    /// Those of `outgoing`. They are all that a search reads of most edges.
    pub neighbors: &'a [u32],
}

#[derive(Clone, Default)]
pub(crate) struct OwnedAdjacency {
    pub edges: Vec<Edge>,
    pub outgoing: Vec<EdgeCost>,
    pub incoming: Vec<EdgeCost>,
    pub neighbors: Vec<u32>,
}

enum Storage {
    Owned(Vec<u64>),
    Mapped(memmap2::Mmap),
}

#[derive(Clone, Copy)]
enum Section {
    Nodes,
    Channels,
    Edges,
    OutgoingCosts,
    IncomingCosts,
    Neighbors,
    /// The index of each node's first edge, and the number of edges.
    EdgeOffsets,
    /// The index of the first node in each bucket of ids, and the number of nodes. There are as many buckets as nodes.
    BucketOffsets,
    Text,
}

/// Whose versions a graph has. The default stands for the genesis of any network.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GraphOrigin {
    pub network_id: NodeId,
    /// As in the ledger's checkpoints.
    pub reset_count: u64,
}

/// An immutable graph snapshot.
pub struct Graph {
    storage: Storage,
    origin: GraphOrigin,
    version: u64,
    section_offsets: [usize; 10],
}

impl Default for GraphOrigin {
    fn default() -> Self {
        Self { network_id: NodeId([0; 32]), reset_count: 0 }
    }
}

impl Header {
    fn compute_checksum(self, sections: &[&[u8]]) -> u32 {
        let mut hasher = crc32fast::Hasher::new();
        hasher.update(bytemuck::bytes_of(&Self { checksum: 0, ..self }));
        sections.iter().for_each(|section| hasher.update(section));
        hasher.finalize()
    }

    fn read_file(path: &Path) -> io::Result<Option<Self>> {
        let mut header = Self::zeroed();
        match fs::File::open(path)?.read_exact(bytemuck::bytes_of_mut(&mut header)) {
            Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => Err(error),
            // The last byte of the tag is the layout.
            _ => Ok((header.format_tag >> 8 == FORMAT_TAG >> 8).then_some(header)),
        }
    }

    fn get_origin(&self) -> GraphOrigin {
        GraphOrigin { network_id: NodeId(self.network_id), reset_count: self.reset_count }
    }
}

impl ChannelEntry {
    pub fn new(channel: &GraphChannel, nodes: [u32; 2]) -> Self {
        Self {
            scid: channel.scid.0,
            capacity: channel.capacity.0,
            max_in_flight: channel.policies.map(|policy| policy.map_or(0, |policy| policy.max_in_flight_msat.0)),
            has_policy: channel.policies.map(|policy| policy.is_some().into()),
            nodes,
        }
    }

    /// `ends` has the id and the channels of each of `nodes`.
    pub fn to_channel(self, ends: [(NodeId, Adjacency); 2]) -> GraphChannel {
        let scid = Scid(self.scid);
        let policies = [0, 1].map(|index| {
            let edges = ends[index].1.edges;
            let edge = edges[find_edge_index(edges, scid).ok().filter(|_| self.has_policy[index] != 0)?];
            Some(ChannelPolicy { max_in_flight_msat: Msat(self.max_in_flight[index]), ..edge.to_policy() })
        });
        GraphChannel { scid, nodes: ends.map(|(node_id, _)| node_id), capacity: Msat(self.capacity), policies }
    }
}

impl Edge {
    pub fn new(channel: &GraphChannel, payer: Side) -> Self {
        let policy =
            channel.policies[payer.index()].unwrap_or(ChannelPolicy { max_htlc_count: 0, ..Default::default() });
        let max_in_flight_msat = policy.max_in_flight_msat.min(channel.capacity);
        Self {
            scid: channel.scid.0,
            amounts: [policy.base_fee_msat, policy.min_htlc_msat, policy.max_htlc_msat, max_in_flight_msat]
                .map(|amount| amount.0),
            fee_rate_ppm: policy.fee_rate_ppm,
            upfront_fee_ppm: policy.upfront_fee_ppm,
            cltv_expiry_delta: policy.cltv_expiry_delta.into(),
            max_htlc_count: policy.max_htlc_count.into(),
        }
    }

    /// The largest HTLC that the policy allows.
    pub fn max_amount(&self) -> Msat {
        let policy = self.to_policy();
        policy.max_htlc_msat.min(policy.max_in_flight_msat)
    }

    pub fn to_policy(self) -> ChannelPolicy {
        let [base_fee_msat, min_htlc_msat, max_htlc_msat, max_in_flight_msat] = self.amounts.map(Msat);
        ChannelPolicy {
            base_fee_msat,
            fee_rate_ppm: self.fee_rate_ppm,
            upfront_fee_ppm: self.upfront_fee_ppm,
            cltv_expiry_delta: self.cltv_expiry_delta as u16,
            max_htlc_count: self.max_htlc_count as u16,
            min_htlc_msat,
            max_htlc_msat,
            max_in_flight_msat,
        }
    }
}

impl EdgeCost {
    fn new(channel: &GraphChannel, payer: Side, neighbor: u32) -> Self {
        let edge = Edge::new(channel, payer);
        let (policy, max_amount) = (edge.to_policy(), edge.max_amount());
        Self {
            neighbor,
            base_fee: policy.base_fee_msat.0 as f32,
            fee_rate: policy.fee_rate_ppm as f32 / 1e6,
            min_amount: policy.min_htlc_msat.0 as f32,
            max_amount: if policy.max_htlc_count == 0 { 0.0 } else { max_amount.0 as f32 },
            max_in_flight: policy.max_in_flight_msat.0 as f32,
            expiry_delta_ticks: policy.cltv_expiry_delta,
            round_trip_ms: 0,
        }
    }
}

impl OwnedAdjacency {
    /// Adds or replaces `channel` in the list of its node on `side`.
    pub fn upsert_channel(&mut self, channel: &GraphChannel, side: Side, neighbor: u32) {
        let (edge, outgoing) = (Edge::new(channel, side), EdgeCost::new(channel, side, neighbor));
        let incoming = EdgeCost::new(channel, side.opposite(), neighbor);
        match find_edge_index(&self.edges, channel.scid) {
            Ok(index) => {
                (self.edges[index], self.outgoing[index], self.incoming[index]) = (edge, outgoing, incoming);
                self.neighbors[index] = neighbor;
            }
            Err(index) => {
                self.edges.insert(index, edge);
                self.outgoing.insert(index, outgoing);
                self.incoming.insert(index, incoming);
                self.neighbors.insert(index, neighbor);
            }
        }
    }

    pub fn remove_channel(&mut self, scid: Scid) {
        if let Ok(index) = find_edge_index(&self.edges, scid) {
            self.edges.remove(index);
            self.outgoing.remove(index);
            self.incoming.remove(index);
            self.neighbors.remove(index);
        }
    }
}

/// Rises with `node_id`. Chosen ids can fill one bucket, whose search then takes as long as one without buckets.
fn compute_bucket(node_id: &NodeId, bucket_count: usize) -> usize {
    let prefix = u32::from_be_bytes(*node_id.0.first_chunk().expect("an id has 32 bytes"));
    ((u64::from(prefix) * bucket_count as u64) >> 32) as usize
}

pub(crate) fn find_edge_index(edges: &[Edge], scid: Scid) -> Result<usize, usize> {
    edges.binary_search_by_key(&scid.0, |edge| edge.scid)
}

impl Default for Graph {
    fn default() -> Self {
        Self::from_snapshot(&GraphSnapshot::default())
    }
}

impl Graph {
    pub fn from_snapshot(snapshot: &GraphSnapshot) -> Self {
        Self::with_origin(snapshot, GraphOrigin::default())
    }

    pub fn with_origin(snapshot: &GraphSnapshot, origin: GraphOrigin) -> Self {
        let mut announcements = std::collections::BTreeMap::new();
        announcements.extend(snapshot.channels.iter().flat_map(|channel| channel.nodes).map(|node_id| (node_id, None)));
        announcements.extend(snapshot.nodes.iter().map(|node| (node.node_id, Some(node))));
        let node_ids: Vec<NodeId> = announcements.keys().copied().collect();

        let mut adjacencies = vec![OwnedAdjacency::default(); node_ids.len()];
        let mut channels = Vec::with_capacity(snapshot.channels.len());
        let mut sorted_channels = Vec::from_iter(&snapshot.channels);
        sorted_channels.sort_by_key(|channel| channel.scid);
        for channel in sorted_channels {
            let nodes = channel.nodes.map(|node_id| node_ids.partition_point(|other| *other < node_id) as u32);
            channels.push(ChannelEntry::new(channel, nodes));
            for side in Side::BOTH {
                adjacencies[nodes[side.index()] as usize].upsert_channel(channel, side, nodes[side.opposite().index()]);
            }
        }

        let (mut nodes, mut merged, mut text) = (Vec::new(), OwnedAdjacency::default(), Vec::<u8>::new());
        let mut edge_offsets = vec![0];
        for ((node_id, announcement), adjacency) in announcements.into_iter().zip(adjacencies) {
            let (alias, address) = announcement.map_or(("", ""), |node| (node.alias.as_str(), node.address.as_str()));
            merged.edges.extend(adjacency.edges);
            merged.outgoing.extend(adjacency.outgoing);
            merged.incoming.extend(adjacency.incoming);
            merged.neighbors.extend(adjacency.neighbors);
            edge_offsets.push(merged.edges.len() as u32);
            nodes.push(NodeEntry {
                node_id: node_id.0,
                onion_key: announcement.map_or([0; 32], |node| node.onion_key.0),
                text_offsets: ["", alias, address].map(|part| {
                    text.extend(part.as_bytes());
                    text.len() as u32
                }),
                is_announced: announcement.is_some().into(),
            });
        }
        let count_nodes_before =
            |bucket| node_ids.partition_point(|id| compute_bucket(id, node_ids.len()) < bucket) as u32;
        let bucket_offsets = Vec::from_iter((0..=node_ids.len()).map(count_nodes_before));
        text.resize(text.len().next_multiple_of(8), 0);
        let mut header = Header {
            format_tag: FORMAT_TAG,
            network_id: origin.network_id.0,
            reset_count: origin.reset_count,
            version: snapshot.version,
            node_count: nodes.len() as u32,
            channel_count: channels.len() as u32,
            text_length: text.len() as u32,
            checksum: 0,
        };
        let sections: [&[u8]; 9] = [
            cast_slice(&nodes),
            cast_slice(&channels),
            cast_slice(&merged.edges),
            cast_slice(&merged.outgoing),
            cast_slice(&merged.incoming),
            cast_slice(&merged.neighbors),
            cast_slice(&edge_offsets),
            cast_slice(&bucket_offsets),
            &text,
        ];
        header.checksum = header.compute_checksum(&sections);
        let bytes = [&[bytemuck::bytes_of(&header)], &sections[..]].concat().concat();
        let words = bytes.chunks_exact(8).map(bytemuck::pod_read_unaligned).collect();
        Self::from_storage(Storage::Owned(words)).expect("the sections match the header")
    }

    /// Replaces the file by a rename, so that processes that map the old one are not affected.
    pub fn write_file(&self, path: impl AsRef<Path>) -> io::Result<()> {
        let temporary_path = path.as_ref().with_extension("tmp");
        fs::write(&temporary_path, self.storage.as_bytes())?;
        fs::File::open(&temporary_path)?.sync_all()?;
        fs::rename(temporary_path, path)
    }

    #[allow(unsafe_code)]
    pub fn open_file(path: impl AsRef<Path>) -> io::Result<Self> {
        // SAFETY: `write_file` never modifies a file in place, so the mapped bytes do not change.
        let mapping = unsafe { memmap2::Mmap::map(&fs::File::open(&path)?)? };
        Self::from_storage(Storage::Mapped(mapping)).filter(Self::has_valid_entries).ok_or_else(|| {
            io::Error::new(io::ErrorKind::InvalidData, format!("{} is not a graph file", path.as_ref().display()))
        })
    }

    /// Reads every page, which [`Self::open_file`] avoids.
    pub fn has_valid_checksum(&self) -> bool {
        let (header, sections) = self.storage.as_bytes().split_at(size_of::<Header>());
        let header: Header = bytemuck::pod_read_unaligned(header);
        header.compute_checksum(&[sections]) == header.checksum
    }

    /// Returns whether the file starts as a graph file of this or another release does.
    pub fn is_graph_file(path: &Path) -> io::Result<bool> {
        Header::read_file(path).map(|header| header.is_some())
    }

    /// Returns the origin and the version of a graph file. The error is `Unsupported` for that of another release.
    pub fn read_header(path: &Path) -> io::Result<(GraphOrigin, u64)> {
        let header = Header::read_file(path)?.ok_or(io::ErrorKind::InvalidData)?;
        (header.format_tag == FORMAT_TAG)
            .then(|| (header.get_origin(), header.version))
            .ok_or(io::ErrorKind::Unsupported.into())
    }

    fn from_storage(storage: Storage) -> Option<Self> {
        let header: Header = bytemuck::pod_read_unaligned(storage.as_bytes().get(..size_of::<Header>())?);
        let edge_count = 2 * header.channel_count as usize;
        let offset_table_bytes = (header.node_count as usize + 1) * size_of::<u32>();
        let lengths = [
            size_of::<Header>(),
            header.node_count as usize * size_of::<NodeEntry>(),
            header.channel_count as usize * size_of::<ChannelEntry>(),
            edge_count * size_of::<Edge>(),
            edge_count * size_of::<EdgeCost>(),
            edge_count * size_of::<EdgeCost>(),
            edge_count * size_of::<u32>(),
            offset_table_bytes,
            offset_table_bytes,
            header.text_length as usize,
        ];
        let mut offset = 0usize;
        let section_offsets = lengths.map(|length| {
            offset = offset.saturating_add(length);
            offset
        });
        let is_valid = header.format_tag == FORMAT_TAG && offset == storage.as_bytes().len();
        is_valid.then_some(Self { storage, origin: header.get_origin(), version: header.version, section_offsets })
    }

    /// Returns whether every index and offset is in range, and no cost is negative or NaN.
    fn has_valid_entries(&self) -> bool {
        let edge_count = self.get_section::<Edge>(Section::Edges).len();
        let text_length = self.get_section::<u8>(Section::Text).len();
        let is_range = |offsets: &[u32], length| offsets.is_sorted() && offsets[offsets.len() - 1] as usize <= length;
        let (node_count, channels) = (self.node_count(), self.get_section::<ChannelEntry>(Section::Channels));
        let costs =
            [Section::OutgoingCosts, Section::IncomingCosts].map(|section| self.get_section::<EdgeCost>(section));
        self.nodes().iter().all(|node| is_range(&node.text_offsets, text_length))
            && is_range(self.get_section(Section::EdgeOffsets), edge_count)
            && is_range(self.get_section(Section::BucketOffsets), node_count as usize)
            && channels.iter().flat_map(|channel| channel.nodes).all(|node_index| node_index < node_count)
            && costs.into_iter().flat_map(|costs| costs.iter().zip(self.get_section::<u32>(Section::Neighbors))).all(
                |(cost, neighbor)| {
                    cost.neighbor == *neighbor && *neighbor < node_count && cost.base_fee >= 0.0 && cost.fee_rate >= 0.0
                },
            )
    }

    pub fn version(&self) -> u64 {
        self.version
    }

    pub fn get_origin(&self) -> GraphOrigin {
        self.origin
    }

    pub fn channel_count(&self) -> usize {
        self.get_section::<ChannelEntry>(Section::Channels).len()
    }

    pub fn to_snapshot(&self) -> GraphSnapshot {
        let nodes = self.list_nodes(None).map(|(_, node)| node).collect();
        GraphSnapshot { version: self.version, nodes, channels: self.list_channels(None).collect() }
    }

    pub fn count_channels(&self, node_id: &NodeId) -> usize {
        self.find_node_index(node_id).map_or(0, |node_index| self.get_adjacency(node_index).edges.len())
    }

    #[inline]
    fn get_section<T: Pod>(&self, section: Section) -> &[T] {
        let index = section as usize;
        cast_slice(&self.storage.as_bytes()[self.section_offsets[index]..self.section_offsets[index + 1]])
    }

    fn nodes(&self) -> &[NodeEntry] {
        self.get_section(Section::Nodes)
    }

    pub fn node_count(&self) -> u32 {
        self.nodes().len() as u32
    }

    pub(crate) fn find_node_index(&self, node_id: &NodeId) -> Option<u32> {
        let offsets: &[u32] = self.get_section(Section::BucketOffsets);
        let &[start, end] = offsets[compute_bucket(node_id, offsets.len() - 1)..].first_chunk()?;
        let bucket = &self.nodes()[start as usize..end as usize];
        bucket.binary_search_by(|node| node.node_id.cmp(&node_id.0)).ok().map(|index| start + index as u32)
    }

    pub(crate) fn find_channel(&self, scid: Scid) -> Option<ChannelEntry> {
        let channels: &[ChannelEntry] = self.get_section(Section::Channels);
        channels.binary_search_by_key(&scid.0, |channel| channel.scid).ok().map(|index| channels[index])
    }

    pub(crate) fn list_channels(&self, after: Option<Scid>) -> impl Iterator<Item = GraphChannel> {
        let channels: &[ChannelEntry] = self.get_section(Section::Channels);
        let first_index = channels.partition_point(|channel| Some(Scid(channel.scid)) <= after);
        let get_end = |node_index| (self.get_keys(node_index).0, self.get_adjacency(node_index));
        channels[first_index..].iter().map(move |channel| channel.to_channel(channel.nodes.map(get_end)))
    }

    /// Returns each announced node with its index.
    pub(crate) fn list_nodes(&self, after: Option<NodeId>) -> impl Iterator<Item = (u32, GraphNode)> {
        let first_index = self.nodes().partition_point(|node| Some(NodeId(node.node_id)) <= after) as u32;
        (first_index..self.node_count()).filter_map(|node_index| Some((node_index, self.get_announcement(node_index)?)))
    }

    pub(crate) fn get_keys(&self, node_index: u32) -> (NodeId, Option<OnionKey>) {
        let node = &self.nodes()[node_index as usize];
        (NodeId(node.node_id), (node.is_announced != 0).then_some(OnionKey(node.onion_key)))
    }

    pub(crate) fn get_announcement(&self, node_index: u32) -> Option<GraphNode> {
        let offsets = self.nodes().get(node_index as usize)?.text_offsets.map(|offset| offset as usize);
        let [alias, address] = [0, 1].map(|index| {
            String::from_utf8_lossy(&self.get_section(Section::Text)[offsets[index]..offsets[index + 1]]).into_owned()
        });
        let (node_id, onion_key) = self.get_keys(node_index);
        Some(GraphNode { node_id, onion_key: onion_key?, alias, address })
    }

    #[inline]
    fn get_edge_range(&self, node_index: u32) -> Range<usize> {
        let offsets = self.get_section::<u32>(Section::EdgeOffsets).get(node_index as usize..);
        offsets.and_then(<[_]>::first_chunk).map_or(0..0, |&[start, end]| start as usize..end as usize)
    }

    #[inline]
    pub(crate) fn get_neighbors(&self, node_index: u32) -> &[u32] {
        &self.get_section(Section::Neighbors)[self.get_edge_range(node_index)]
    }

    pub(crate) fn get_adjacency(&self, node_index: u32) -> Adjacency<'_> {
        let range = self.get_edge_range(node_index);
        Adjacency {
            edges: &self.get_section(Section::Edges)[range.clone()],
            outgoing: &self.get_section(Section::OutgoingCosts)[range.clone()],
            incoming: &self.get_section(Section::IncomingCosts)[range.clone()],
            neighbors: &self.get_section(Section::Neighbors)[range],
        }
    }
}

impl Storage {
    fn as_bytes(&self) -> &[u8] {
        match self {
            Self::Owned(words) => cast_slice(words),
            Self::Mapped(mapping) => mapping,
        }
    }
}
