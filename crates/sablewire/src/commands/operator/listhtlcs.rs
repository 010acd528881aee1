use sablewire_proto::Scid;

use crate::{failure::CommandResult, node_connection::NodeConnection, output::OutputFormat};

/// Lists the pending HTLCs.
#[derive(clap::Args)]
pub struct Arguments {
    /// Only those of this channel.
    #[arg(long)]
    scid: Option<Scid>,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    node: NodeConnection,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let mut htlcs = arguments.node.query_state(async |client| client.list_htlcs().await)?;
    htlcs.retain(|htlc| arguments.scid.is_none_or(|scid| htlc.scid == scid));
    let columns = &[
        ("SCID", "/scid"),
        ("INCOMING", "/is_incoming"),
        ("ID", "/id"),
        ("STATE", "/state"),
        ("AMOUNT_MSAT", "/amount_msat"),
        ("EXPIRY_TICK", "/expiry_tick"),
        ("AGE_MS", "/age_ms"),
        ("LINKED_SCID", "/linked_scid"),
        ("PAYMENT_HASH", "/payment_hash"),
    ];
    arguments.format.print_table(&htlcs, columns)
}
