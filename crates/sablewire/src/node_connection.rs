//! How the operator commands find a node and call its API.

use std::{
    env,
    ffi::OsString,
    net::{Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use sablewire_api::{ErrorCode, NodeInfo};
use sablewire_client::{Client, ClientError};
use sablewire_node::{
    NodeConfig, Scope, seed::read_seed_file, tls::get_served_certificate_path, token::get_token_path,
};
use sablewire_proto::{crypto::Seed, redaction::redact_path};
use sablewire_scenario::files::read_text;

use crate::{
    failure::{CommandResult, Failure},
    stderr::print_warning,
};

const CONFIG_VARIABLE: &str = "SABLEWIRE_CONFIG";

#[derive(clap::Args)]
pub struct ConfigFile {
    /// The node's configuration file [env: SABLEWIRE_CONFIG] [default: node.toml].
    #[arg(long = "config", short = 'c', value_name = "FILE")]
    config_path: Option<PathBuf>,
}

impl ConfigFile {
    pub fn get_path(&self) -> PathBuf {
        self.config_path.clone().or_else(|| read_variable(CONFIG_VARIABLE)).unwrap_or_else(|| "node.toml".into())
    }

    pub fn load_with_seed(&self) -> CommandResult<(NodeConfig, Seed)> {
        let config = NodeConfig::load(&self.get_path()).map_err(Failure::InvalidInput)?;
        let seed = read_seed_file(&config.seed_file).map_err(Failure::InvalidInput)?;
        Ok((config, seed))
    }
}

#[derive(clap::Args)]
#[command(next_help_heading = "Node connection")]
pub struct NodeConnection {
    #[command(flatten)]
    config_file: ConfigFile,
    /// The API's address, for use without the configuration file. It requires a token file [env: SABLEWIRE_API_ADDRESS].
    #[arg(long, value_name = "HOST:PORT")]
    api_address: Option<String>,
    /// A file with an API token [env: SABLEWIRE_TOKEN_FILE] [default: admin.token in the data directory].
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// Use TLS, and trust the PEM certificates in this file [env: SABLEWIRE_CERTIFICATE_FILE].
    #[arg(long, value_name = "FILE")]
    certificate_file: Option<PathBuf>,
}

impl NodeConnection {
    /// Runs `requests`. An error for which the node blames the request becomes `Failure::InvalidInput`.
    pub fn call_api<T, E: Into<anyhow::Error>>(
        &self,
        requests: impl AsyncFnOnce(Client) -> Result<T, E>,
    ) -> CommandResult<T> {
        let client = self.create_client().map_err(Failure::InvalidInput)?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.block_on(requests(client)).map_err(|error| classify_error(error.into()))
    }

    /// Like [`Self::call_api`], and first warns on stderr if the node's channels may be stale.
    pub fn query_state<T, E: Into<anyhow::Error>>(
        &self,
        requests: impl AsyncFnOnce(Client) -> Result<T, E>,
    ) -> CommandResult<T> {
        self.query_with_warnings(warn_about_state, requests)
    }

    /// Like [`Self::query_state`], and also warns if the node has lost part of its history.
    pub fn query_history<T, E: Into<anyhow::Error>>(
        &self,
        requests: impl AsyncFnOnce(Client) -> Result<T, E>,
    ) -> CommandResult<T> {
        self.query_with_warnings(warn_about_history, requests)
    }

    /// Checks before `requests`: a node could catch up between a stale answer and a later check.
    fn query_with_warnings<T, E: Into<anyhow::Error>>(
        &self,
        print_warnings: fn(&NodeInfo),
        requests: impl AsyncFnOnce(Client) -> Result<T, E>,
    ) -> CommandResult<T> {
        self.call_api(async |client| -> anyhow::Result<T> {
            print_warnings(&client.get_info().await?);
            requests(client).await.map_err(Into::into)
        })
    }

    /// An option that names a node overrides a variable that does.
    fn create_client(&self) -> anyhow::Result<Client> {
        let variable_address =
            read_variable::<OsString>("SABLEWIRE_API_ADDRESS").map(|address| address.display().to_string());
        let (mut token_file, mut certificate_file) = (self.token_file.clone(), self.certificate_file.clone());
        // The credentials of an overridden address are another node's.
        if variable_address.is_none() || self.config_file.config_path.is_none() {
            token_file = token_file.or_else(|| read_variable("SABLEWIRE_TOKEN_FILE"));
            certificate_file = certificate_file.or_else(|| read_variable("SABLEWIRE_CERTIFICATE_FILE"));
        }
        let (address, config_path) = match (self.api_address.clone(), self.config_file.config_path.clone()) {
            (None, None) => (variable_address, read_variable(CONFIG_VARIABLE)),
            options => options,
        };
        let Some(address) = address else {
            let config = NodeConfig::load(&self.config_file.get_path())?;
            let partner_address = sablewire_node::standby::read_partner_api_address(&config.data_directory);
            let client = create_local_client(config, token_file, certificate_file)?;
            return Ok(partner_address.into_iter().fold(client, Client::with_partner));
        };
        if let Some(path) = config_path {
            let local_address = get_local_address(&NodeConfig::load(&path)?);
            ensure!(
                address == local_address.to_string(),
                "the API address {address} differs from {local_address}, that of {}; name the node by only one of \
                 --api-address and --config, or of SABLEWIRE_API_ADDRESS and {CONFIG_VARIABLE}",
                path.display()
            );
        }
        let token_file = token_file.context("an API address requires --token-file or SABLEWIRE_TOKEN_FILE")?;
        build_client(&address, &token_file, certificate_file.as_deref())
    }
}

/// An empty variable counts as unset.
fn read_variable<T: From<OsString>>(name: &str) -> Option<T> {
    env::var_os(name).filter(|value| !value.is_empty()).map(T::from)
}

fn get_local_address(config: &NodeConfig) -> SocketAddr {
    let address = config.api.listen_address;
    if address.ip().is_unspecified() { (Ipv4Addr::LOCALHOST, address.port()).into() } else { address }
}

fn create_local_client(
    config: NodeConfig,
    token_file: Option<PathBuf>,
    certificate_file: Option<PathBuf>,
) -> anyhow::Result<Client> {
    let address = get_local_address(&config);
    let token_file = token_file.unwrap_or_else(|| get_token_path(&config.data_directory, Scope::Admin));
    let (None, Some(tls)) = (&certificate_file, config.api.tls) else {
        return build_client(&address.to_string(), &token_file, certificate_file.as_deref());
    };
    // The configured file may have been renewed since the node loaded it.
    let served_path = get_served_certificate_path(&config.data_directory);
    let path = if served_path.exists() { served_path } else { tls.certificate_file };
    Client::with_pinned_certificate(address, &read_token(&token_file)?, &path)
        .with_context(|| path.display().to_string())
}

fn warn_about_state(info: &NodeInfo) {
    if !info.is_synced {
        print_warning("the node has no recent ledger heartbeat, so channels may be missing and figures may be stale");
    }
    if info.unconfirmed_channel_count > 0 {
        let NodeInfo { unconfirmed_channel_count, channel_count, .. } = info;
        print_warning(format_args!(
            "{unconfirmed_channel_count} of {channel_count} channels are unconfirmed, so figures may be stale \
             until their peers answer"
        ));
    }
}

pub fn warn_about_history(info: &NodeInfo) {
    warn_about_state(info);
    if info.has_lost_data {
        print_warning("the node has lost data; totals, forwards, payments and invoices omit the lost period");
    }
}

fn classify_error(error: anyhow::Error) -> Failure {
    let Some(ClientError::Api(cause)) = error.downcast_ref() else { return Failure::Incomplete(error) };
    match cause.code {
        ErrorCode::Internal | ErrorCode::Unavailable | ErrorCode::NotPrimary => Failure::Incomplete(error),
        ErrorCode::NotFound if !cause.is_item_absent() => Failure::Incomplete(error),
        _ => Failure::InvalidInput(error),
    }
}

fn read_token(token_file: &Path) -> anyhow::Result<String> {
    let token = read_text(token_file)
        .map_err(|mut error| {
            error.path = redact_path(token_file);
            error
        })
        .context("cannot read the token file, which the node writes when it starts")?;
    ensure!(token.trim().bytes().all(|byte| byte.is_ascii_graphic()), "{} holds no API token", token_file.display());
    Ok(token)
}

fn build_client(address: &str, token_file: &Path, certificate_file: Option<&Path>) -> anyhow::Result<Client> {
    let token = read_token(token_file)?;
    match certificate_file {
        Some(path) => Client::with_tls(address, &token, path).with_context(|| path.display().to_string()),
        None => Ok(Client::new(address, &token)),
    }
}
