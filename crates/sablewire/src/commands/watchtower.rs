use std::{path::PathBuf, time::Duration};

use sablewire_watchtower::Watchtower;

use super::relay::parse_ledger_address;
use crate::{failure::CommandResult, node_connection::NodeConnection};

/// Answers a peer's force-close while a node is away. It needs the node's read-only token, and no seed or funds.
#[derive(clap::Args)]
pub struct Arguments {
    /// Holds what the tower has copied from the node. The first start creates it, and needs the node.
    file: PathBuf,
    /// The address of a ledger replica. Give it once for each.
    #[arg(long = "ledger-address", value_name = "HOST:PORT", required = true, value_parser = parse_ledger_address)]
    ledger_addresses: Vec<String>,
    /// How often to copy. A cheating peer can keep what it has paid since the last copy.
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(u64).range(10..))]
    interval_ms: u64,
    #[command(flatten)]
    node: NodeConnection,
}

pub fn run(arguments: Arguments) -> CommandResult {
    sablewire_node::set_hangup_blocked(true);
    sablewire_node::Logger::install(Default::default());
    arguments.node.call_api(async |client| {
        let tower = Watchtower::open(&arguments.file, &client, arguments.ledger_addresses).await?;
        tower.run(client, Duration::from_millis(arguments.interval_ms)).await
    })
}
