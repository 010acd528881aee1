use std::time::Duration;

use sablewire_api::ErrorCode;
use sablewire_client::{Client, ClientError};

use crate::{deadline::Deadline, failure::CommandResult, node_connection::NodeConnection};

/// Stops the node at once. Pending HTLCs resume when it starts again.
#[derive(clap::Args)]
pub struct Arguments {
    /// Fail if the node has not stopped after this long.
    #[arg(long, default_value_t = 60)]
    timeout_seconds: u64,
    #[command(flatten)]
    node: NodeConnection,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let deadline = Deadline::new(arguments.timeout_seconds);
    arguments.node.call_api(async |client| anyhow::Ok(deadline.limit_request(stop_node(&client)).await??))
}

/// Returns once the node no longer answers, or has been restarted.
pub async fn stop_node(client: &Client) -> Result<(), ClientError> {
    let client = client.pin_member();
    let is_member = match client.stop_node().await {
        Err(ClientError::Api(error)) if error.code == ErrorCode::NotPrimary => {
            client.stop_member().await.map(|_| true)?
        }
        result => result?.standby.is_some(),
    };
    while is_member && client.get_standby_status().await.is_ok() {
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    while client.get_info().await.is_ok_and(|info| info.is_draining) {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    Ok(())
}
