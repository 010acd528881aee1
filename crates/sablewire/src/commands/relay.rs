use std::{net::SocketAddr, path::PathBuf};

use sablewire_node::files::raise_descriptor_limit;
use sablewire_proto::NodeId;
use sablewire_relay::{Relay, RelayConfig};
use tokio::runtime::{Builder, Runtime};

use crate::failure::{CommandResult, Failure};

const THREAD_COUNT: usize = 2;

/// Carries the ledger sessions of many nodes over one connection, and serves the graph. It needs no key and no trust.
#[derive(clap::Args)]
pub struct Arguments {
    /// The address that the nodes have in `ledger.relay_addresses`.
    #[arg(long, value_name = "IP:PORT")]
    pub listen_address: SocketAddr,
    /// The ledger's public key.
    #[arg(long, value_name = "ID")]
    pub network_id: NodeId,
    /// The address of a ledger replica. Give it once for each.
    #[arg(long = "ledger-address", value_name = "HOST:PORT", required = true, value_parser = parse_ledger_address)]
    pub ledger_addresses: Vec<String>,
    /// Keep this file current, for the `graph_file` of this machine's nodes.
    #[arg(long, value_name = "FILE")]
    pub graph_file: Option<PathBuf>,
}

pub fn run(arguments: Arguments) -> CommandResult {
    sablewire_node::set_hangup_blocked(true);
    sablewire_node::Logger::install(Default::default());
    let _runtime = start_relay(arguments, raise_descriptor_limit()?)?;
    loop {
        std::thread::park();
    }
}

/// The relay runs as long as the returned runtime.
pub fn start_relay(arguments: Arguments, descriptor_count: u64) -> Result<Runtime, Failure> {
    let Arguments { listen_address, network_id, ledger_addresses, graph_file } = arguments;
    let descriptor_count = descriptor_count.min(u32::MAX.into()) as usize;
    let config = RelayConfig { listen_address, network_id, ledger_addresses, graph_file, descriptor_count };
    let runtime = Builder::new_multi_thread().worker_threads(THREAD_COUNT).thread_name("relay").enable_all().build()?;
    let relay = runtime.block_on(async { Relay::bind(config) }).map_err(Failure::invalid_input)?;
    runtime.spawn(relay.run());
    Ok(runtime)
}

pub fn parse_ledger_address(address: &str) -> anyhow::Result<String> {
    sablewire_node::config::validate_address("the address", address).map(|()| address.to_owned())
}
