use std::time::{Duration, Instant};

use sablewire_api::{ErrorCode, HtlcState, HtlcView, STOP_GRACE_MS};
use sablewire_client::ClientError;

use crate::{
    deadline::Deadline, failure::CommandResult, node_connection::NodeConnection, pending_htlcs::describe_pending_htlcs,
};

const RESPONSE_MARGIN: Duration = Duration::from_millis(500);

/// Refuses new HTLCs and waits for the pending ones to resolve.
#[derive(clap::Args)]
pub struct Arguments {
    /// Wait at most 2 s, and then stop the node. Held HTLCs resume at its next start.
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
        // It must not drain one member of a pair and stop the other.
        let client = if arguments.stop { client.pin_member() } else { client };
        // A member that is not the primary has nothing to drain.
        let can_skip_drain = |error: &ClientError| {
            arguments.stop && matches!(error, ClientError::Api(error) if error.code == ErrorCode::NotPrimary)
        };
        let drain = async {
        match deadline.limit_request(client.set_draining(!arguments.resume)).await? {
            Err(error) if !can_skip_drain(&error) => return Err(error.into()),
            _ => {}
        }
        if arguments.resume {
            return Ok(());
        }
        let grace_end = Instant::now() + Duration::from_millis(STOP_GRACE_MS);
        // Peers keep sending HTLCs that are refused at once, so the failed ones never reach zero under load.
        let is_awaited = |htlc: &HtlcView| match arguments.stop {
            true => htlc.delays_stop() && Instant::now() < grace_end,
            false => htlc.state != HtlcState::Failed,
        };
        loop {
            let mut htlcs = match deadline.limit_request(client.list_htlcs()).await? {
                Err(error) if can_skip_drain(&error) => break,
                result => result?,
            };
            htlcs.retain(is_awaited);
            let Some(description) = describe_pending_htlcs(&htlcs) else { break };
            anyhow::ensure!(
                !deadline.has_passed(),
                "after {timeout_seconds} s, {description}; the node stays draining until `drain --resume` or a restart"
            );
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
anyhow::Ok(())
};
        if arguments.stop {
            // A node that cannot commit answers neither request, and must get the stop all the same.
            tokio::time::timeout(Duration::from_millis(STOP_GRACE_MS) + RESPONSE_MARGIN, drain).await.unwrap_or(Ok(()))?;
            deadline.limit_request(super::stop::stop_node(&client)).await??;
        } else {
            drain.await?;
            anyhow::ensure!(
                arguments.resume || deadline.limit_request(client.get_info()).await??.is_draining,
                "the node is no longer draining, because of a takeover, a restart or `drain --resume`"
            );
        }
        Ok(())
    })
}
