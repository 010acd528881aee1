//! Applies the configuration file again at each SIGHUP.

use std::{path::PathBuf, sync::Arc};

use sablewire_api::{ApiError, ErrorCode};
use sablewire_proto::crypto::Seed;
use serde_json::Value;
use tokio::signal::unix::Signal;

use crate::{
    api::{Api, Credentials},
    config::NodeConfig,
    driver::DriverHandle,
    logger::Logger,
    tls::ServerIdentity,
};

pub struct Reloader {
    pub config_path: PathBuf,
    /// The configuration in effect.
    pub config: NodeConfig,
    pub seed: Seed,
    pub logger: Logger,
    pub api: Arc<Api>,
    pub driver: DriverHandle,
}

/// Returns `current` with the reloadable keys of `requested`.
fn merge_reloadable_keys(current: &NodeConfig, requested: &NodeConfig) -> NodeConfig {
    let mut config = NodeConfig { switch: requested.switch.clone(), history: requested.history, ..current.clone() };
    config.log.level = requested.log.level;
    config.api.token_generation = requested.api.token_generation;
    // Only a loopback listener may lose its TLS.
    if requested.api.tls.is_some() || current.api.listen_address.ip().is_loopback() {
        config.api.tls = requested.api.tls.clone();
    }
    config
}

fn list_changed_keys(key: &str, old: &Value, new: &Value) -> Vec<String> {
    match (old, new) {
        _ if old == new => Vec::new(),
        (Value::Object(old_fields), Value::Object(new_fields)) => {
            let names = old_fields.keys().chain(new_fields.keys().filter(|name| !old_fields.contains_key(*name)));
            names.flat_map(|name| list_changed_keys(&format!("{key}.{name}"), &old[name], &new[name])).collect()
        }
        _ => vec![key.trim_start_matches('.').to_owned()],
    }
}

impl Reloader {
    pub async fn handle_signals(mut self, mut hangups: Signal) {
        while hangups.recv().await.is_some() {
            match Box::pin(self.reload_config()).await {
                Ok(()) => tracing::info!("configuration reloaded"),
                Err(error) => tracing::error!("cannot reload the configuration: {error:#}"),
            }
        }
    }

    /// An invalid file changes nothing.
    async fn reload_config(&mut self) -> anyhow::Result<()> {
        let requested = NodeConfig::load(&self.config_path)?;
        let config = merge_reloadable_keys(&self.config, &requested);
        let keys = list_changed_keys("", &serde_json::to_value(&config)?, &serde_json::to_value(&requested)?);
        let tls = config.api.tls.as_ref().map(ServerIdentity::load).transpose()?;

        self.api.set_credentials(Credentials::issue(&config, &self.seed, tls)?);
        if config.api.token_generation != self.config.api.token_generation {
            self.api.close_connections();
        }
        self.logger.set_level(config.log.level);
        self.config = config.clone();
        let call = self.driver.call(move |driver| {
            driver.switch.set_config(config.switch);
            driver.history.set_config(config.history).map_err(|error| ApiError::new(ErrorCode::Internal, error))
        });
        call.await?;
        if !keys.is_empty() {
            tracing::warn!(?keys, "these changes take effect only at a restart");
        }
        Ok(())
    }
}
