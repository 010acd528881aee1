use sablewire_api::InvoiceStatus;

use crate::{
    failure::CommandResult,
    node_connection::NodeConnection,
    output::OutputFormat,
    query_options::{ListOptions, fill_page, parse_variant},
};

/// Lists the invoices, oldest first. The time options select by the time of creation.
#[derive(clap::Args)]
pub struct Arguments {
    /// open, accepted, settled, cancelled or outcome_unknown.
    #[arg(long, value_parser = parse_variant::<InvoiceStatus>)]
    status: Option<InvoiceStatus>,
    /// Only the invoice with this label. With --json it has its text.
    #[arg(long, conflicts_with_all = ListOptions::FILTER_IDS, conflicts_with = "settle_index")]
    label: Option<String>,
    /// The settled invoices from this index on, in the order of their settlement.
    #[arg(long, conflicts_with_all = ListOptions::FILTER_IDS)]
    settle_index: Option<u64>,
    /// Wait up to 30 s for a settlement.
    #[arg(long, requires = "settle_index")]
    wait: bool,
    #[command(flatten)]
    list: ListOptions,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    node: NodeConnection,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let query = arguments.list.to_query(arguments.status);
    let page = arguments.node.query_history(async |client| match (&arguments.label, arguments.settle_index) {
        (Some(label), _) => client.list_invoices_by_label(label).await,
        (_, Some(index)) => client.read_settlements(index, query.limit, arguments.wait).await,
        _ => fill_page(query, async |query| client.query_invoices(query).await).await,
    })?;
    let (index_column, index_option) = match arguments.settle_index {
        Some(_) => (("SETTLE_INDEX", "/settle_index"), "--settle-index"),
        None => (("INDEX", "/index"), "--start-index"),
    };
    let columns = &[
        index_column,
        ("STATUS", "/status"),
        ("AMOUNT_MSAT", "/amount_msat"),
        ("PAYMENT_HASH", "/payment_hash"),
        ("DESCRIPTION", "/description"),
        ("LABEL", "/label"),
        ("RECEIVED_MSAT", "/received_msat"),
    ];
    arguments.format.print_page_with_option(&page, columns, index_option)
}
