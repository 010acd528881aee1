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
    /// The finished payments from this index on, in the order of their results.
    #[arg(long, conflicts_with_all = ListOptions::FILTER_IDS)]
    result_index: Option<u64>,
    /// Wait up to 30 s for a result.
    #[arg(long, requires = "result_index")]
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
    let page = arguments.node.query_history(async |client| match arguments.result_index {
        Some(index) => client.read_payment_results(index, query.limit, arguments.wait).await,
        None => fill_page(query, async |query| client.query_payments(query).await).await,
    })?;
    let (index_column, index_option) = match arguments.result_index {
        Some(_) => (("RESULT_INDEX", "/result_index"), "--result-index"),
        None => (("INDEX", "/index"), "--start-index"),
    };
    let columns = &[
        index_column,
        ("STATUS", "/status"),
        ("AMOUNT_MSAT", "/amount_msat"),
        ("SUCCESS_FEE_MSAT", "/success_fee_msat"),
        ("UPFRONT_FEE_MSAT", "/upfront_fee_msat"),
        ("ATTEMPTS", "/attempt_count"),
        ("FAILURE", "/failure_reason"),
        ("IDEMPOTENCY_KEY", "/idempotency_key"),
        ("FAILED_SCID", "/failed_hop/scid"),
        ("RECEIVER", "/receiver"),
    ];
    arguments.format.print_page_with_option(&page, columns, index_option)
}
