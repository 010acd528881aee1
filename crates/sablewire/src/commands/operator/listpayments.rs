use sablewire_api::PaymentStatus;

use crate::{
    failure::CommandResult,
    node_connection::NodeConnection,
    output::OutputFormat,
    query_options::{ListOptions, fill_page, parse_variant},
};

/// Lists the payments that this node has sent, oldest first. The time options select by the time of creation.
#[derive(clap::Args)]
pub struct Arguments {
    /// pending, settled or failed.
    #[arg(long, value_parser = parse_variant::<PaymentStatus>)]
    status: Option<PaymentStatus>,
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
        .query_history(async |client| fill_page(query, async |query| client.query_payments(query).await).await)?;
    let columns = &[
        ("INDEX", "/index"),
        ("STATUS", "/status"),
        ("AMOUNT_MSAT", "/amount_msat"),
        ("SUCCESS_FEE_MSAT", "/success_fee_msat"),
        ("UPFRONT_FEE_MSAT", "/upfront_fee_msat"),
        ("ATTEMPTS", "/attempt_count"),
        ("FAILURE", "/failure_reason"),
        ("IDEMPOTENCY_KEY", "/idempotency_key"),
    ];
    arguments.format.print_page(&page, columns)
}
