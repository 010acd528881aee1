use sablewire_api::{GraphChannelQuery, GraphChannelView, GraphNodeQuery, GraphNodeView, GraphPage, MAX_PAGE_LIMIT};
use sablewire_client::{Client, ClientError};
use sablewire_proto::NodeId;
use serde::Serialize;

use crate::{
    failure::CommandResult,
    node_connection::NodeConnection,
    output::{Column, OutputFormat, print_json, write_stdout},
};

pub const CHANNEL_COLUMNS: &[Column] = &[
    ("SCID", "/scid"),
    ("CAPACITY_MSAT", "/capacity_msat"),
    ("NODE_1", "/node_1/alias|/node_1/node_id"),
    ("BASE_FEE_1", "/node_1/policy/base_fee_msat"),
    ("PPM_1", "/node_1/policy/fee_rate_ppm"),
    ("NODE_2", "/node_2/alias|/node_2/node_id"),
    ("BASE_FEE_2", "/node_2/policy/base_fee_msat"),
    ("PPM_2", "/node_2/policy/fee_rate_ppm"),
];

/// Lists every node and channel of the network, as this node knows them.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    node: NodeConnection,
}

#[derive(Serialize)]
struct GraphDescription {
    nodes: Vec<GraphNodeView>,
    channels: Vec<GraphChannelView>,
}

async fn join_pages<T, K>(
    read_page: impl AsyncFn(Option<K>) -> Result<GraphPage<T, K>, ClientError>,
) -> Result<Vec<T>, ClientError> {
    let (mut items, mut after) = (Vec::new(), None);
    loop {
        let page = read_page(after).await?;
        items.extend(page.items);
        after = page.next_after;
        if after.is_none() {
            return Ok(items);
        }
    }
}

/// Returns all channels, or those of `node_id`.
pub async fn read_channels(client: &Client, node_id: Option<NodeId>) -> Result<Vec<GraphChannelView>, ClientError> {
    join_pages(async |after| {
        client.list_graph_channels(&GraphChannelQuery { after, limit: MAX_PAGE_LIMIT, node_id }).await
    })
    .await
}

pub fn run(arguments: Arguments) -> CommandResult {
    let graph = arguments.node.query_state(async |client| -> Result<_, ClientError> {
        let read_nodes = async |after| client.list_graph_nodes(&GraphNodeQuery { after, limit: MAX_PAGE_LIMIT }).await;
        Ok(GraphDescription { nodes: join_pages(read_nodes).await?, channels: read_channels(&client, None).await? })
    })?;
    if arguments.format.json {
        return print_json(&graph);
    }
    let columns =
        &[("ALIAS", "/alias"), ("CHANNELS", "/channel_count"), ("ADDRESS", "/address"), ("NODE_ID", "/node_id")];
    arguments.format.print_table(&graph.nodes, columns)?;
    write_stdout(b"\n")?;
    arguments.format.print_table(&graph.channels, CHANNEL_COLUMNS)
}
