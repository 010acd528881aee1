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
    #[command(flatten)]
    list: ListOptions,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    node: NodeConnection,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let query = arguments.list.to_query(arguments.status);
    let page = arguments
        .node
        .query_history(async |client| fill_page(query, async |query| client.query_invoices(query).await).await)?;
    let columns = &[
        ("INDEX", "/index"),
        ("STATUS", "/status"),
        ("AMOUNT_MSAT", "/amount_msat"),
        ("PAYMENT_HASH", "/payment_hash"),
        ("DESCRIPTION", "/description"),
    ];
    arguments.format.print_page(&page, columns)
}
