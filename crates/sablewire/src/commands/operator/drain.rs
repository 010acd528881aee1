use std::time::Duration;

use sablewire_api::HtlcState;

use crate::{deadline::Deadline, failure::CommandResult, node_connection::NodeConnection};

/// Refuses new HTLCs and waits for the pending ones to resolve.
#[derive(clap::Args)]
pub struct Arguments {
    /// Stop the node once it is drained.
    #[arg(long)]
    stop: bool,
    /// Fail after this long, and leave the node draining.
    #[arg(long, default_value_t = 60)]
    timeout_seconds: u64,
    /// Accept HTLCs again.
    #[arg(long, conflicts_with = "stop")]
    resume: bool,
    #[command(flatten)]
    node: NodeConnection,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let timeout_seconds = arguments.timeout_seconds;
    let deadline = Deadline::new(timeout_seconds);
    arguments.node.call_api(async |client| {
        deadline.limit_request(client.set_draining(!arguments.resume)).await??;
        if arguments.resume {
            return Ok(());
        }
        loop {
            // Peers keep sending HTLCs that are refused at once, so the failed ones never reach zero under load.
            let htlcs = deadline.limit_request(client.list_htlcs()).await??;
            let pending_count = htlcs.iter().filter(|htlc| htlc.state != HtlcState::Failed).count();
            if pending_count == 0 {
                break;
            }
            anyhow::ensure!(
                !deadline.has_passed(),
                "{pending_count} HTLCs are still pending after {timeout_seconds} s; the node stays draining"
            );
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        if arguments.stop {
            deadline.limit_request(super::stop::stop_node(&client)).await??;
        }
        Ok(())
    })
}
