use sablewire_api::ChannelState;

use crate::{failure::CommandResult, node_connection::NodeConnection, output::OutputFormat};

/// Lists the closed channels with their payouts and reasons.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    node: NodeConnection,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let mut channels = arguments.node.query_state(async |client| client.list_channels().await)?;
    channels.retain(|channel| channel.state == ChannelState::Closed);
    let columns = &[
        ("SCID", "/scid"),
        ("PEER", "/peer_alias|/peer"),
        ("REASON", "/close_reason"),
        ("CAPACITY_MSAT", "/capacity_msat"),
        ("LOCAL_PAYOUT_MSAT", "/local_balance_msat"),
        ("REMOTE_PAYOUT_MSAT", "/remote_balance_msat"),
    ];
    arguments.format.print_table(&channels, columns)
}
