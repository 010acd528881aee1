use std::time::Duration;

use sablewire_api::ChannelState;
use sablewire_proto::Scid;

use crate::{failure::CommandResult, node_connection::NodeConnection, output::OutputFormat};

/// Starts to close a channel. A cooperative close completes once no HTLC is pending.
#[derive(clap::Args)]
pub struct Arguments {
    scid: Scid,
    /// Close without the peer. The funds return after the dispute window.
    #[arg(long)]
    force: bool,
    /// Wait until the ledger has paid the channel out.
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    node: NodeConnection,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let channel = arguments.node.call_api(async |client| {
        loop {
            // The request is idempotent and returns the current state.
            let channel = client.close_channel(arguments.scid, arguments.force).await?;
            if !arguments.wait || channel.state == ChannelState::Closed {
                return anyhow::Ok(channel);
            }
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    })?;
    arguments.format.print_channel(channel)
}
