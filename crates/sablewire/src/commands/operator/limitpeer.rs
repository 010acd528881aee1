use sablewire_api::{ApiError, ErrorCode, PeerLimits};
use sablewire_client::{Client, ClientError};
use sablewire_proto::{Msat, NodeId};

use crate::{failure::CommandResult, node_connection::NodeConnection, output::OutputFormat};

/// Replaces the limits on a peer's pending HTLCs. Without options it removes them.
#[derive(clap::Args)]
pub struct Arguments {
    /// A node id, or an alias that only one peer has.
    peer: String,
    /// The most pending HTLCs from the peer.
    #[arg(long)]
    max_incoming_htlc_count: Option<u32>,
    /// The largest sum of pending HTLCs from the peer.
    #[arg(long)]
    max_incoming_msat: Option<Msat>,
    /// The most pending HTLCs to the peer.
    #[arg(long)]
    max_outgoing_htlc_count: Option<u32>,
    /// The largest sum of pending HTLCs to the peer.
    #[arg(long)]
    max_outgoing_msat: Option<Msat>,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    node: NodeConnection,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let limits = PeerLimits {
        max_incoming_htlc_count: arguments.max_incoming_htlc_count,
        max_incoming_msat: arguments.max_incoming_msat,
        max_outgoing_htlc_count: arguments.max_outgoing_htlc_count,
        max_outgoing_msat: arguments.max_outgoing_msat,
    };
    let (node_id, limits) = arguments.node.call_api(async |client| {
        let node_id = resolve_peer(&client, &arguments.peer).await?;
        client.set_peer_limits(&node_id, &limits).await.map(|limits| (node_id, limits))
    })?;
    let mut row = serde_json::json!(limits);
    row["node_id"] = node_id.to_string().into();
    let columns = &[
        ("PEER", "/node_id"),
        ("MAX_INCOMING_HTLC_COUNT", "/max_incoming_htlc_count"),
        ("MAX_INCOMING_MSAT", "/max_incoming_msat"),
        ("MAX_OUTGOING_HTLC_COUNT", "/max_outgoing_htlc_count"),
        ("MAX_OUTGOING_MSAT", "/max_outgoing_msat"),
    ];
    arguments.format.print_row(&row, columns)
}

async fn resolve_peer(client: &Client, name: &str) -> Result<NodeId, ClientError> {
    if let Ok(node_id) = name.parse() {
        return Ok(node_id);
    }
    let mut peers = client.list_peers().await?;
    peers.retain(|peer| peer.alias == name);
    match &peers[..] {
        [peer] => Ok(peer.node_id),
        _ => {
            let message = format!("{} peers have the alias {name:?}; give a node id", peers.len());
            Err(ApiError::new(ErrorCode::InvalidArgument, message).into())
        }
    }
}
