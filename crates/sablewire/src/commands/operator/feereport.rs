use sablewire_api::ChannelForwardTotals;
use serde_json::json;

use crate::{
    failure::CommandResult,
    node_connection::NodeConnection,
    output::{OutputFormat, print_json},
    query_options::TimeOptions,
    stderr::print_warning,
};

/// Shows the income of each outgoing channel, with success and upfront fees apart.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    time: TimeOptions,
    /// Group by incoming channel.
    #[arg(long)]
    incoming: bool,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    node: NodeConnection,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let report =
        arguments.node.query_history(async |client| client.get_fee_report(&arguments.time.to_range()).await)?;
    if !report.is_complete {
        print_warning("the report may be inexact, because forwards in its range were deleted or lost");
    }
    if arguments.format.json {
        return print_json(&report);
    }
    let create_row = |channel: &ChannelForwardTotals| {
        let totals = if arguments.incoming { channel.incoming } else { channel.outgoing };
        (totals.get_count(None) > 0).then(|| json!({"scid": channel.scid, "totals": totals}))
    };
    let mut rows: Vec<_> = report.channels.iter().filter_map(create_row).collect();
    rows.push(json!({"scid": "total", "totals": report.total}));
    let columns = &[
        ("SCID", "/scid"),
        ("SETTLED", "/totals/settled_count"),
        ("FAILED", "/totals/failed_count"),
        ("REFUSED", "/totals/local_failed_count"),
        ("SETTLED_MSAT", "/totals/settled_msat"),
        ("SUCCESS_FEE_MSAT", "/totals/success_fee_msat"),
        ("UPFRONT_FEE_MSAT", "/totals/upfront_fee_msat"),
    ];
    arguments.format.print_table(&rows, columns)
}
