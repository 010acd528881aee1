use std::time::Duration;

use sablewire_api::{StandbyState, StandbyStatus};
use sablewire_client::Client;
use sablewire_node::standby::force_promotion;
use tokio::time::{sleep, timeout};

use crate::{
    failure::CommandResult,
    node_connection::{ConfigFile, NodeConnection},
    output::OutputFormat,
    stderr::print_diagnostic,
};

const SYNC_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Shows and controls the node's standby. `sablewire node --standby` starts one.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Shows this member's role, and whether the standby is in sync.
    Status(Request),
    /// Makes the standby the primary, and the primary the standby. Waits up to 5 s until that one is in sync.
    Switchover(Request),
    /// Removes a stopped standby from the node.
    Remove(Request),
    /// Makes this stopped member the primary at its next start, after the other member's disk was lost while this one
    /// was out of sync.
    Promote {
        /// Accept that the node loses what only the other member had, as after a restore from a backup.
        #[arg(long, required = true)]
        accept_data_loss: bool,
        #[command(flatten)]
        config_file: ConfigFile,
    },
}

#[derive(clap::Args)]
struct Request {
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    node: NodeConnection,
}

/// The former primary starts again as the standby, and does not answer meanwhile.
async fn switch_over(client: Client) -> anyhow::Result<StandbyStatus> {
    let mut status = client.switch_over().await?;
    let wait_until_in_sync = async {
        while status.state != StandbyState::InSync {
            sleep(POLL_INTERVAL).await;
            if let Ok(new_status) = client.get_standby_status().await {
                status = new_status;
            }
        }
    };
    _ = timeout(SYNC_TIMEOUT, wait_until_in_sync).await;
    Ok(status)
}

pub fn run(arguments: Arguments) -> CommandResult {
    match arguments.action {
        Action::Status(Request { format, node }) => {
            format.print_fields(&node.call_api(async |client| client.pin_member().get_standby_status().await)?)
        }
        Action::Switchover(Request { format, node }) => format.print_fields(&node.call_api(switch_over)?),
        Action::Remove(Request { format, node }) => {
            format.print_fields(&node.call_api(async |client| client.remove_standby().await)?)
        }
        Action::Promote { config_file, .. } => {
            force_promotion(&config_file.load_with_seed()?.0)?;
            print_diagnostic(format_args!("Start this member. It then catches up from its peers and the ledger."));
            Ok(())
        }
    }
}
