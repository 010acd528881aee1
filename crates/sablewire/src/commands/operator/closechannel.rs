use std::time::Duration;

use anyhow::Context;
use sablewire_api::ChannelState;
use sablewire_client::Client;
use sablewire_proto::{Scid, ledger::CloseReason};

use crate::{
    failure::CommandResult, node_connection::NodeConnection, output::OutputFormat,
    pending_htlcs::describe_pending_htlcs, stderr::print_warning,
};

/// Starts to close a channel. A cooperative close waits for pending HTLCs, and the channel works meanwhile.
#[derive(clap::Args)]
pub struct Arguments {
    scid: Scid,
    /// Close without the peer. The funds return after the dispute window.
    #[arg(long)]
    force: bool,
    /// Wait until the ledger has paid the channel out.
    #[arg(long)]
    wait: bool,
    /// Withdraw a cooperative close that still waits for HTLCs.
    #[arg(long, conflicts_with_all = ["force", "wait"])]
    cancel: bool,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    node: NodeConnection,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let channel = arguments.node.call_api(async |client| {
        let scid = arguments.scid;
        if arguments.cancel {
            return Ok(client.cancel_close(scid).await?);
        }
        let mut channel = client.close_channel(scid, arguments.force).await?;
        if channel.close_reason == Some(CloseReason::Cooperative) {
            warn_of_pending_htlcs(&client, scid).await?;
        }
        while arguments.wait && channel.state != ChannelState::Closed {
            anyhow::ensure!(channel.state != ChannelState::Open, "the close of channel {scid} was cancelled");
            tokio::time::sleep(Duration::from_millis(200)).await;
            let mut channels = client.list_channels().await?.into_iter();
            channel = channels
                .find(|channel| channel.scid == scid)
                .with_context(|| format!("channel {scid} is not listed"))?;
        }
        Ok(channel)
    })?;
    arguments.format.print_channel(channel)
}

async fn warn_of_pending_htlcs(client: &Client, scid: Scid) -> anyhow::Result<()> {
    let mut htlcs = client.list_htlcs().await?;
    htlcs.retain(|htlc| htlc.scid == scid);
    if let Some(description) = describe_pending_htlcs(&htlcs) {
        print_warning(format_args!(
            "the close waits, because {description}; `closechannel {scid} --cancel` withdraws it"
        ));
    }
    Ok(())
}
