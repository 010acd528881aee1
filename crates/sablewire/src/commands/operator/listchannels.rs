use sablewire_api::ChannelState;

use crate::{failure::CommandResult, node_connection::NodeConnection, output::OutputFormat};

/// Lists the channels that are open or closing.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    node: NodeConnection,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let mut channels = arguments.node.query_state(async |client| client.list_channels().await)?;
    channels.retain(|channel| channel.state != ChannelState::Closed);
    arguments.format.print_channels(&channels)
}
