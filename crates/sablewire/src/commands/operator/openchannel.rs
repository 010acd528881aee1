use sablewire_api::OpenChannelRequest;
use sablewire_proto::{Msat, NodeId};

use crate::{failure::CommandResult, node_connection::NodeConnection, output::OutputFormat};

/// Opens a channel with funds from the node's ledger account.
#[derive(clap::Args)]
pub struct Arguments {
    /// The peer's node id.
    peer: NodeId,
    capacity_msat: Msat,
    /// The part of the capacity to give to the peer.
    #[arg(long, default_value_t)]
    push_msat: Msat,
    /// Push even to a peer that the ledger has never heard of. The push is lost if the id is mistyped.
    #[arg(long)]
    allow_unknown_peer: bool,
    /// Repeating the command with the same key opens no second channel.
    #[arg(long)]
    idempotency_key: Option<String>,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    node: NodeConnection,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let Arguments { peer, capacity_msat, push_msat, allow_unknown_peer, idempotency_key, .. } = arguments;
    let request = OpenChannelRequest { peer, capacity_msat, push_msat, allow_unknown_peer, idempotency_key };
    let channel = arguments.node.call_api(async |client| client.open_channel(&request).await)?;
    arguments.format.print_channel(channel)
}
