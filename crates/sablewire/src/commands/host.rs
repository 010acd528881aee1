use std::{net::SocketAddr, num::NonZeroU8, path::PathBuf, time::Duration};

use sablewire_host::{HostOptions, HostServer, TrunkOptions};
use sablewire_node::files::raise_descriptor_limit;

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
    /// On a saturated machine, a node is woken at most once in this interval. The default is 16.
    #[arg(long, value_name = "MS")]
    max_batch_interval_ms: Option<u8>,
    /// Exchange the messages of peers on other machines with their host daemons, which connect to this address.
    #[arg(long, value_name = "IP:PORT")]
    trunk_listen_address: Option<SocketAddr>,
    /// What other host daemons dial. The default is the listen address.
    #[arg(long, value_name = "HOST:PORT", requires = "trunk_listen_address")]
    trunk_public_address: Option<String>,
}

pub fn run(arguments: Arguments) -> CommandResult {
    // The daemon has no configuration to reload, and its exit would stall every node. Its threads inherit the mask.
    sablewire_node::set_hangup_blocked(true);
    sablewire_node::Logger::install(Default::default());
    raise_descriptor_limit()?;
    let mut options = HostOptions::default();
    options.thread_count = arguments.threads.map_or(options.thread_count, |count| count.get().into());
    if let Some(interval_ms) = arguments.max_batch_interval_ms {
        options.max_batch_interval = Duration::from_millis(interval_ms.into());
    }
    let public_address = arguments.trunk_public_address;
    options.trunks =
        arguments.trunk_listen_address.map(|listen_address| TrunkOptions { listen_address, public_address });
    options.trunks.iter().try_for_each(TrunkOptions::validate).map_err(Failure::invalid_input)?;
    Err(HostServer::start(&arguments.directory, options)?.wait_for_failure().into())
}
