use crate::{failure::CommandResult, operator::NodeConnection, output::OutputFormat};

/// Shows the node's identity, state, ledger balance and lifetime totals.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    node: NodeConnection,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let info = arguments.node.call_api(async |client| client.get_info().await)?;
    arguments.format.print_fields(&info)
}
