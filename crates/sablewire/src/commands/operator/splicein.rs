use sablewire_api::SpliceRequest;
use sablewire_proto::{Msat, Scid};

use super::transfer::generate_key;
use crate::{failure::CommandResult, node_connection::NodeConnection, output::OutputFormat};

/// Moves funds from the node's ledger account into an open channel, which keeps forwarding.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    splice: SpliceArguments,
}

#[derive(clap::Args)]
pub struct SpliceArguments {
    scid: Scid,
    amount_msat: Msat,
    /// Repeating the command with the same key moves nothing more [default: a random key].
    #[arg(long)]
    idempotency_key: Option<String>,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    node: NodeConnection,
}

pub fn run(arguments: Arguments) -> CommandResult {
    run_splice(arguments.splice, false)
}

pub fn run_splice(arguments: SpliceArguments, is_withdrawal: bool) -> CommandResult {
    let SpliceArguments { scid, amount_msat, idempotency_key, .. } = arguments;
    let request = SpliceRequest { amount_msat, idempotency_key: Some(idempotency_key.unwrap_or_else(generate_key)) };
    let channel = arguments.node.call_api(async |client| {
        if is_withdrawal { client.splice_out(scid, &request).await } else { client.splice_in(scid, &request).await }
    })?;
    arguments.format.print_channel(channel)
}
