use sablewire_proto::Scid;

use crate::{failure::CommandResult, node_connection::NodeConnection, output::OutputFormat};

/// Shows any channel of the network with the policies of its two nodes.
#[derive(clap::Args)]
pub struct Arguments {
    scid: Scid,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    node: NodeConnection,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let channel = arguments.node.query_state(async |client| client.get_graph_channel(arguments.scid).await)?;
    arguments.format.print_fields(&channel)
}
