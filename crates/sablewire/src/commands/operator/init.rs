use std::{io, net::SocketAddr, path::PathBuf};

use anyhow::{Context, anyhow};
use sablewire_node::{
    NodeConfig,
    config::ApiConfig,
    files::{create_private_directory, create_private_file},
    seed::{format_seed_phrase, parse_seed},
};
use sablewire_proto::{
    NodeId,
    crypto::{Keyring, Keys},
};

use crate::{
    failure::{CommandResult, Failure},
    output::OutputFormat,
    stderr::print_diagnostic,
};

/// Creates a node's directory with a new seed phrase and a commented configuration file.
#[derive(clap::Args)]
pub struct Arguments {
    directory: PathBuf,
    /// The node's public name.
    #[arg(long)]
    alias: String,
    /// The ledger's public key.
    #[arg(long)]
    network_id: NodeId,
    /// The ledger's address. Repeat it for each replica.
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:9730")]
    ledger_address: Vec<String>,
    /// The address for peer connections.
    #[arg(long, default_value = "127.0.0.1:9735")]
    listen_address: SocketAddr,
    /// The address that peers dial [default: the listen address].
    #[arg(long, value_name = "HOST:PORT")]
    announced_address: Option<String>,
    /// The loopback address of the API and the dashboard.
    #[arg(long, default_value_t = ApiConfig::default().listen_address)]
    api_address: SocketAddr,
    /// Read an existing seed phrase from stdin.
    #[arg(long)]
    recover: bool,
    #[command(flatten)]
    format: OutputFormat,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let config_text = format!(
        include_str!("../../../assets/node.toml.template"),
        alias = toml::Value::from(arguments.alias),
        listen_address = arguments.listen_address,
        announced_address_line = match arguments.announced_address {
            Some(address) => format!("announced_address = {}", toml::Value::from(address)),
            None => r#"# announced_address = "node.example.com:9735""#.to_owned(),
        },
        network_id = arguments.network_id,
        ledger_addresses = toml::Value::from(arguments.ledger_address),
        api_address = arguments.api_address,
    );
    let config = NodeConfig::parse(&config_text).map_err(Failure::InvalidInput)?;
    let (seed_file, config_file) = (arguments.directory.join(config.seed_file), arguments.directory.join("node.toml"));
    if let Some(path) = [&seed_file, &config_file].into_iter().find(|path| path.exists()) {
        return Err(Failure::InvalidInput(anyhow!("{} exists, and init never overwrites a file", path.display())));
    }
    let seed = match arguments.recover {
        true => parse_seed(&io::read_to_string(io::stdin())?).context("seed phrase").map_err(Failure::InvalidInput)?,
        false => rand::random(),
    };

    create_private_directory(&arguments.directory)
        .and_then(|()| create_private_file(&seed_file, format!("{}\n", format_seed_phrase(&seed)).as_bytes()))
        .and_then(|_| create_private_file(&config_file, config_text.as_bytes()))
        .and_then(|_| if arguments.recover { Ok(()) } else { sablewire_node::unused_seed::create_marker(&seed_file) })
        .with_context(|| format!("cannot write to directory {}", arguments.directory.display()))?;
    if !arguments.recover {
        print_diagnostic(format_args!(
            "The 24 words in {} control the node's funds. Keep a copy offline.",
            seed_file.display()
        ));
    }
    arguments.format.print_fields(&serde_json::json!({
        "node_id": Keys::from_seed(&seed).node_id(),
        "config_file": config_file.to_string_lossy(),
        "seed_file": seed_file.to_string_lossy(),
    }))
}
