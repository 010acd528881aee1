use std::{net::SocketAddr, num::NonZeroU8, path::PathBuf, time::Duration};

use sablewire_host::{HostOptions, HostServer, TrunkOptions};
use sablewire_node::files::raise_descriptor_limit;
use sablewire_proto::NodeId;

use super::relay;
use crate::failure::{CommandResult, Failure};

/// Commits the records of many nodes on this machine in shared writes, and delivers their messages.
#[derive(clap::Args)]
#[command(alias = "sharedlog")]
pub struct Arguments {
    /// The `host_directory` of those nodes.
    directory: PathBuf,
    /// One serves about 400 busy nodes. The default is a quarter of the cores.
    #[arg(long, value_name = "COUNT")]
    threads: Option<NonZeroU8>,
    /// On a saturated machine, a node is woken at most once in this interval on average. The default is 20.
    #[arg(long, value_name = "MS")]
    max_batch_interval_ms: Option<u8>,
    /// Exchange the messages of peers on other machines with their host daemons, which connect to this address.
    #[arg(long, value_name = "IP:PORT")]
    trunk_listen_address: Option<SocketAddr>,
    /// What other host daemons dial. The default is the listen address.
    #[arg(long, value_name = "HOST:PORT", requires = "trunk_listen_address")]
    trunk_public_address: Option<String>,
    /// Also be the nodes' relay to the ledger, at this address, and keep graph.bin in the directory current for them.
    #[arg(long, value_name = "IP:PORT", requires_all = ["network_id", "ledger_addresses"])]
    relay_listen_address: Option<SocketAddr>,
    /// The ledger's public key, for the relay.
    #[arg(long, value_name = "ID", requires = "relay_listen_address")]
    network_id: Option<NodeId>,
    /// The address of a ledger replica, for the relay. Give it once for each.
    #[arg(long = "ledger-address", value_name = "HOST:PORT", requires = "relay_listen_address")]
    #[arg(value_parser = relay::parse_ledger_address)]
    ledger_addresses: Vec<String>,
}

pub fn run(arguments: Arguments) -> CommandResult {
    // The daemon has no configuration to reload, and its exit would stall every node. Its threads inherit the mask.
    sablewire_node::set_hangup_blocked(true);
    sablewire_node::Logger::install(Default::default());
    let descriptor_limit = raise_descriptor_limit()?;
    let mut options = HostOptions::default();
    options.thread_count = arguments.threads.map_or(options.thread_count, |count| count.get().into());
    if let Some(interval_ms) = arguments.max_batch_interval_ms {
        options.max_batch_interval = Duration::from_millis(interval_ms.into());
    }
    let public_address = arguments.trunk_public_address;
    options.trunks =
        arguments.trunk_listen_address.map(|listen_address| TrunkOptions { listen_address, public_address });
    options.trunks.iter().try_for_each(TrunkOptions::validate).map_err(Failure::invalid_input)?;
    let server = HostServer::start(&arguments.directory, options)?;
    let start_relay = |(listen_address, network_id)| {
        let (ledger_addresses, graph_file) = (arguments.ledger_addresses, Some(arguments.directory.join("graph.bin")));
        // The relay's clients must not take the descriptors of the nodes' sessions.
        relay::start_relay(
            relay::Arguments { listen_address, network_id, ledger_addresses, graph_file },
            descriptor_limit / 4,
        )
    };
    let _relay_runtime = arguments.relay_listen_address.zip(arguments.network_id).map(start_relay).transpose()?;
    Err(server.wait_for_failure().into())
}
