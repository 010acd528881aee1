use sablewire_api::KeysendRequest;
use sablewire_proto::{Msat, NodeId};

use super::pay::{PayOptions, report_payment};
use crate::{failure::CommandResult, node_connection::NodeConnection, output::OutputFormat};

/// Pays a node without an invoice and waits for the result. Without --idempotency-key, repeating the command pays again.
#[derive(clap::Args)]
pub struct Arguments {
    /// The receiver's node id.
    receiver: NodeId,
    amount_msat: Msat,
    #[command(flatten)]
    options: PayOptions,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    node: NodeConnection,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let options = arguments.options.into_request_options(Some(arguments.amount_msat));
    let request = KeysendRequest { receiver: arguments.receiver, options };
    let payment = arguments.node.query_history(async |client| client.send_keysend(&request).await)?;
    report_payment(payment, &arguments.format)
}
