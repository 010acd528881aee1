use sablewire_api::{MovementKind, MovementQuery};

use super::export::write_download;
use crate::{
    failure::CommandResult,
    history_damage::HistoryDamage,
    node_connection::NodeConnection,
    output::OutputFormat,
    query_options::{ListOptions, fill_page, parse_variant},
};

/// Lists every change of the node's funds with the resulting balance, oldest first.
#[derive(clap::Args)]
pub struct Arguments {
    /// opening_balance, receipt, payment, attempt_fees, routing_income, surplus, ledger_fees, transfer_in, transfer_out,
    /// channel_open, channel_close, splice_in, splice_out, unpaid_forwards or adjustment.
    #[arg(long, value_parser = parse_variant::<MovementKind>)]
    kind: Option<MovementKind>,
    /// Write all matching movements as CSV.
    #[arg(long, conflicts_with_all = ["json", "limit"])]
    csv: bool,
    #[command(flatten)]
    list: ListOptions,
    #[command(flatten)]
    damage: HistoryDamage,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    node: NodeConnection,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let query = arguments.list.to_query(arguments.kind);
    if arguments.csv {
        return arguments.node.query_history(async |client| {
            write_download(client.export_movements(&query.into()).await?, &arguments.damage, "movements").await
        });
    }
    let page = arguments.node.query_history(async |client| {
        fill_page(query, async |query| client.list_movements(&MovementQuery::from(*query)).await).await
    })?;
    let columns = &[
        ("INDEX", "/index"),
        ("TIME", "/time_ms"),
        ("KIND", "/kind"),
        ("AMOUNT_MSAT", "/amount_msat"),
        ("BALANCE_MSAT", "/balance_msat"),
        ("SCID", "/scid"),
        ("CHANNEL_CHANGE_MSAT", "/channel_change_msat"),
        ("REFERENCE", "/reference"),
    ];
    arguments.format.print_page(&page, columns)
}
