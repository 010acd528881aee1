use sablewire_api::ForwardQuery;

use crate::{
    failure::CommandResult,
    node_connection::NodeConnection,
    output::OutputFormat,
    query_options::{ForwardFilter, PageOptions},
};

/// Lists finished forwards, refusals included, newest first.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    filter: ForwardFilter,
    #[command(flatten)]
    page: PageOptions,
    /// Start at the oldest forward.
    #[arg(long)]
    oldest_first: bool,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    node: NodeConnection,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let PageOptions { start_index, limit } = arguments.page;
    let query = ForwardQuery { start_index, limit, reverse: !arguments.oldest_first, ..arguments.filter.to_query() };
    let page = arguments.node.query_history(async |client| client.list_forwards(&query).await)?;
    let columns = &[
        ("INDEX", "/index"),
        ("RESOLVED_AT_MS", "/resolved_at_ms"),
        ("STATUS", "/status"),
        ("IN_SCID", "/incoming_scid"),
        ("OUT_SCID", "/outgoing_scid"),
        ("AMOUNT_MSAT", "/amount_msat"),
        ("SUCCESS_FEE_MSAT", "/success_fee_msat"),
        ("UPFRONT_FEE_MSAT", "/upfront_fee_msat"),
        ("BUCKET", "/bucket"),
        ("REFUSAL", "/explanation/rule"),
    ];
    arguments.format.print_page(&page, columns)
}
