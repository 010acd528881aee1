//! How the operator commands find a node and call its API.

use std::{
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

#[derive(clap::Args)]
pub struct ConfigFile {
    /// The node's configuration file.
    #[arg(long = "config", short = 'c', value_name = "FILE", env = "SABLEWIRE_CONFIG", default_value = "node.toml")]
    pub config_path: PathBuf,
}

impl ConfigFile {
    pub fn load_with_seed(&self) -> CommandResult<(NodeConfig, Seed)> {
        let config = NodeConfig::load(&self.config_path).map_err(Failure::InvalidInput)?;
        let seed = read_seed_file(&config.seed_file).map_err(Failure::InvalidInput)?;
        Ok((config, seed))
    }
}

#[derive(clap::Args)]
#[command(next_help_heading = "Node connection")]
pub struct NodeConnection {
    #[command(flatten)]
    config_file: ConfigFile,
    /// The API's address, for use without the configuration file.
    #[arg(long, value_name = "HOST:PORT", env = "SABLEWIRE_API_ADDRESS", requires = "token_file")]
    api_address: Option<String>,
    /// A file with an API token [default: admin.token in the data directory].
    #[arg(long, value_name = "FILE", env = "SABLEWIRE_TOKEN_FILE")]
    token_file: Option<PathBuf>,
    /// Use TLS, and trust the PEM certificates in this file.
    #[arg(long, value_name = "FILE", env = "SABLEWIRE_CERTIFICATE_FILE")]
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

    fn create_client(&self) -> anyhow::Result<Client> {
        if let (Some(address), Some(token_file)) = (&self.api_address, &self.token_file) {
            return build_client(address, token_file, self.certificate_file.as_deref());
        }
        let config = NodeConfig::load(&self.config_file.config_path)?;
        let partner_address = sablewire_node::standby::read_partner_api_address(&config.data_directory);
        Ok(partner_address.into_iter().fold(self.create_local_client(config)?, Client::with_partner))
    }

    fn create_local_client(&self, config: NodeConfig) -> anyhow::Result<Client> {
        let mut address = config.api.listen_address;
        if address.ip().is_unspecified() {
            address = SocketAddr::from((Ipv4Addr::LOCALHOST, address.port()));
        }
        let token_file =
            self.token_file.clone().unwrap_or_else(|| get_token_path(&config.data_directory, Scope::Admin));
        let (None, Some(tls)) = (&self.certificate_file, config.api.tls) else {
            return build_client(&address.to_string(), &token_file, self.certificate_file.as_deref());
        };
        // The configured file may have been renewed since the node loaded it.
        let served_path = get_served_certificate_path(&config.data_directory);
        let path = if served_path.exists() { served_path } else { tls.certificate_file };
        Client::with_pinned_certificate(address, &read_token(&token_file)?, &path)
            .with_context(|| path.display().to_string())
    }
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
    match error.downcast_ref() {
        Some(ClientError::Api(cause)) if !matches!(cause.code, ErrorCode::Internal | ErrorCode::Unavailable) => {
            Failure::InvalidInput(error)
        }
        _ => Failure::Incomplete(error),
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
