//! `sablewire ledger`.

use std::{path::PathBuf, sync::Arc, time::Duration};

use anstream::println;
use sablewire_ledger::{LedgerConfig, LedgerError, LedgerServer, load_or_create_keys, read_keys, trust_disk};
use sablewire_ledger_client::AdminClient;
use sablewire_proto::{NodeId, crypto::Keyring};
use serde::Serialize;
use tokio::signal::unix::{SignalKind, signal};
use tracing::level_filters::LevelFilter;
use tracing_subscriber::{filter::Targets, prelude::*};

use crate::failure::{CommandResult, Failure};

const QUERY_TIMEOUT: Duration = Duration::from_secs(8);

/// Runs the settlement service, or queries a running one
#[derive(clap::Args)]
pub struct Arguments {
    /// The ledger's TOML configuration
    #[arg(long, short = 'c', value_name = "FILE", global = true, default_value = "ledger.toml")]
    config: PathBuf,
    #[command(subcommand)]
    action: Option<Action>,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Print the network id, creating the key file if it is missing
    Id,
    /// Shows the tick, the parameters and the transaction counts
    Status(QueryOptions),
    /// Shows the balance and the fees of one account
    Account {
        node_id: NodeId,
        #[command(flatten)]
        options: QueryOptions,
    },
    /// Declares that the data directory of a stopped ledger is its newest one, as after moving it
    TrustDisk {
        /// Accept an unreplicated ledger's directory although it lacks confirmed blocks, which undoes their transactions
        #[arg(long)]
        allow_data_loss: bool,
    },
}

#[derive(clap::Args)]
struct QueryOptions {
    /// A replica to ask; repeat it for each replica [default: listen_address]
    #[arg(long = "address", value_name = "HOST:PORT")]
    addresses: Vec<String>,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let config = LedgerConfig::load(&arguments.config).map_err(convert_error)?;
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        match arguments.action {
            None => run_daemon(config).await?,
            Some(Action::Id) => println!("{}", load_or_create_keys(&config).map_err(convert_error)?.node_id()),
            Some(Action::TrustDisk { allow_data_loss }) => {
                trust_disk(&config, allow_data_loss).map_err(convert_error)?
            }
            Some(Action::Status(options)) => {
                options.print_value(options.create_client(&config)?.get_status().await?)?
            }
            Some(Action::Account { node_id, options }) => {
                options.print_value(options.create_client(&config)?.get_account(node_id).await?)?;
            }
        }
        Ok(())
    })
}

async fn run_daemon(config: LedgerConfig) -> CommandResult {
    // `openraft` logs every retry to an unreachable replica as an error; the ledger logs each outage once.
    let filter = Targets::new().with_default(LevelFilter::INFO).with_target("openraft", LevelFilter::OFF);
    tracing_subscriber::registry()
        .with(tracing_subscriber::fmt::layer().with_writer(|| sablewire_node::LogWriter).log_internal_errors(false))
        .with(filter)
        .init();

    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let mut hangup = signal(SignalKind::hangup())?;
    let mut server = LedgerServer::start(config).map_err(convert_error)?;
    let (network_id, address) = (server.network_id(), server.local_address());
    // stdout can be a full pipe.
    std::thread::spawn(move || println!("network_id = \"{network_id}\"\nlisten_address = \"{address}\""));
    loop {
        tokio::select! {
            error = server.wait_for_failure() => return Err(convert_error(error)),
            _ = interrupt.recv() => return Ok(()),
            _ = terminate.recv() => return Ok(()),
            _ = hangup.recv() => tracing::info!("ignoring SIGHUP: the ledger reads its configuration only at a start"),
        }
    }
}

impl QueryOptions {
    fn create_client(&self, config: &LedgerConfig) -> CommandResult<AdminClient> {
        let keys = Arc::new(read_keys(&config.key_file).map_err(convert_error)?);
        let addresses =
            if self.addresses.is_empty() { vec![config.listen_address.to_string()] } else { self.addresses.clone() };
        let mut client = AdminClient::new(keys.clone(), keys.node_id(), addresses);
        client.timeout = QUERY_TIMEOUT;
        Ok(client)
    }

    fn print_value(&self, value: impl Serialize) -> CommandResult {
        let text = if self.json { serde_json::to_string_pretty(&value)? } else { toml::to_string(&value)? };
        println!("{}", text.trim_end());
        Ok(())
    }
}

fn convert_error(error: LedgerError) -> Failure {
    match error {
        LedgerError::InvalidInput(_) => Failure::invalid_input(error),
        LedgerError::Failed(error) => error.into(),
    }
}
