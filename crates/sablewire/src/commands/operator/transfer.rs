use sablewire_api::Transfer;
use sablewire_proto::{Msat, NodeId};

use crate::{failure::CommandResult, node_connection::NodeConnection, output::OutputFormat, stderr::print_diagnostic};

/// Moves funds from the node's ledger account to another, and waits for the ledger. It cannot be undone.
#[derive(clap::Args)]
pub struct Arguments {
    /// The payee's node id. The ledger accepts any, even a mistyped one.
    node_id: NodeId,
    amount_msat: Msat,
    /// Repeating the command with the same key moves nothing more [default: a random key].
    #[arg(long)]
    idempotency_key: Option<String>,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    node: NodeConnection,
}

pub fn generate_key() -> String {
    let key = format!("{:032x}", rand::random::<u128>());
    print_diagnostic(format_args!("If this command is interrupted, repeat it with --idempotency-key {key}"));
    key
}

pub fn run(arguments: Arguments) -> CommandResult {
    let Arguments { node_id, amount_msat, idempotency_key, .. } = arguments;
    let transfer =
        Transfer { node_id, amount_msat, idempotency_key: Some(idempotency_key.unwrap_or_else(generate_key)) };
    arguments.format.print_fields(&arguments.node.call_api(async |client| client.transfer_funds(&transfer).await)?)
}
