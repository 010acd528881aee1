use sablewire_api::{GraphChannelView, GraphNodeView};
use sablewire_client::ClientError;
use sablewire_proto::NodeId;
use serde::Serialize;

use super::describegraph::{CHANNEL_COLUMNS, read_channels};
use crate::{
    failure::CommandResult,
    node_connection::NodeConnection,
    output::{OutputFormat, print_json, write_stdout},
};

/// Shows any node of the network with its channels.
#[derive(clap::Args)]
pub struct Arguments {
    node_id: NodeId,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    node: NodeConnection,
}

#[derive(Serialize)]
struct NodeDescription {
    #[serde(flatten)]
    node: GraphNodeView,
    channels: Vec<GraphChannelView>,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let description = arguments.node.query_state(async |client| -> Result<_, ClientError> {
        let node = client.get_graph_node(&arguments.node_id).await?;
        Ok(NodeDescription { node, channels: read_channels(&client, Some(arguments.node_id)).await? })
    })?;
    if arguments.format.json {
        return print_json(&description);
    }
    arguments.format.print_fields(&description.node)?;
    write_stdout(b"\n")?;
    arguments.format.print_table(&description.channels, CHANNEL_COLUMNS)
}
