//! Applies the configuration file again at each SIGHUP.

use std::{path::PathBuf, sync::Arc};

use sablewire_proto::crypto::Seed;
use serde_json::Value;
use tokio::signal::unix::Signal;

use crate::{
    api::{Api, Credentials},
    config::{NodeConfig, describe_policy_risk},
    driver::DriverHandle,
    logger::Logger,
    tls::ServerIdentity,
    token::read_generation,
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
    let mut config = NodeConfig { switch: requested.switch.clone(), ..current.clone() };
    // A half-written file can parse, and a lower limit deletes forwards irreversibly.
    config.history.max_size_mib = requested.history.max_size_mib.max(current.history.max_size_mib);
    config.history.max_age_days = requested.history.max_age_days.max(current.history.max_age_days);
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

fn warn_about_policy(config: &NodeConfig) {
    if let Some(warning) = describe_policy_risk(&config.switch.default_policy) {
        tracing::warn!("switch.default_policy: {warning}");
    }
}

impl Reloader {
    pub async fn handle_signals(mut self, mut hangups: Signal) {
        warn_about_policy(&self.config);
        while hangups.recv().await.is_some() {
            match Box::pin(self.reload_config()).await {
                Ok(changed_keys) => tracing::info!(?changed_keys, "configuration reloaded"),
                Err(error) => tracing::error!("cannot reload the configuration: {error:#}"),
            }
        }
    }

    /// Returns the keys that it has changed. An invalid file changes nothing.
    async fn reload_config(&mut self) -> anyhow::Result<Vec<String>> {
        let requested = crate::standby::apply_inherited_settings(NodeConfig::load(&self.config_path)?)?;
        let min_generation = read_generation(&self.config.data_directory).max(self.config.api.token_generation);
        anyhow::ensure!(
            requested.api.token_generation >= min_generation,
            "{}: api.token_generation {} is revoked, and must be at least {min_generation}",
            self.config_path.display(),
            requested.api.token_generation
        );
        let config = merge_reloadable_keys(&self.config, &requested);
        let values = serde_json::to_value(&config)?;
        let changed_keys = list_changed_keys("", &serde_json::to_value(&self.config)?, &values);
        let keys = list_changed_keys("", &values, &serde_json::to_value(&requested)?);
        let tls = config.api.tls.as_ref().map(ServerIdentity::load).transpose()?;

        self.api.set_credentials(Credentials::issue(&config, &self.seed, tls)?);
        if config.api.token_generation > min_generation {
            self.api.close_connections();
        }
        self.logger.set_level(config.log.level);
        self.config = config.clone();
        self.api.pair.set_config(&config);
        warn_about_policy(&config);
        let call = self.driver.call(move |driver| {
            driver.switch.set_config(config.switch);
            driver.set_history_config(config.history);
            Ok(())
        });
        call.await?;
        if !keys.is_empty() {
            tracing::warn!(?keys, "these changes take effect only at a restart");
        }
        Ok(changed_keys)
    }
}
