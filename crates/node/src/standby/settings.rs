//! The part of the configuration that describes the node and not its machine. A standby inherits it from the primary.

use std::{fs, io};

use anyhow::Context;
use sablewire_store::files;
use serde::{Deserialize, Serialize};

use super::messages::SettingsMessage;
use crate::{
    config::{HistoryConfig, NodeConfig, SwitchConfig},
    token,
};

const FILE_NAME: &str = "inherited-settings.toml";

#[derive(PartialEq, Serialize, Deserialize)]
struct NodeSettings {
    alias: String,
    switch: SwitchConfig,
    history: HistoryConfig,
}

#[derive(Serialize, Deserialize)]
struct SettingsFile {
    inherited: NodeSettings,
    /// What the configuration file had at the time. An edit of it is newer than `inherited`, and ends its effect.
    replaced: NodeSettings,
}

impl From<&NodeConfig> for NodeSettings {
    fn from(config: &NodeConfig) -> Self {
        Self { alias: config.alias.clone(), switch: config.switch.clone(), history: config.history }
    }
}

pub fn encode_settings(config: &NodeConfig) -> SettingsMessage {
    SettingsMessage {
        token_generation: token::read_generation(&config.data_directory).max(config.api.token_generation),
        toml: toml::to_string(&NodeSettings::from(config)).expect("the settings were read from TOML"),
    }
}

/// `config` is that of the configuration file alone.
pub fn store_settings(config: &NodeConfig, message: &SettingsMessage) -> anyhow::Result<()> {
    token::raise_generation(&config.data_directory, message.token_generation)?;
    let inherited = toml::from_str(&message.toml).context("this release cannot read the primary's settings")?;
    let (file, path) = (SettingsFile { inherited, replaced: config.into() }, config.data_directory.join(FILE_NAME));
    if file.inherited != file.replaced {
        tracing::info!(
            ?path,
            "alias, [switch] or [history] differs from the primary's, which applies after a takeover"
        );
        files::replace_private_file(&path, toml::to_string(&file)?.as_bytes())?;
    } else if path.exists() {
        fs::remove_file(&path).and_then(|()| files::sync_parent_directory(&path))?;
    }
    Ok(())
}

/// Returns `config` with the settings of the last primary that its member has followed.
pub fn apply_inherited_settings(config: NodeConfig) -> anyhow::Result<NodeConfig> {
    let path = config.data_directory.join(FILE_NAME);
    if !path.exists() {
        return Ok(config);
    }
    let file = fs::read_to_string(&path).and_then(|text| toml::from_str(&text).map_err(io::Error::other));
    let SettingsFile { inherited, replaced } = file.with_context(|| format!("cannot read {}", path.display()))?;
    if replaced != NodeSettings::from(&config) {
        tracing::warn!("the configuration file has changed, and replaces the settings of the previous primary");
        fs::remove_file(&path).with_context(|| format!("cannot remove {}", path.display()))?;
        return Ok(config);
    }
    tracing::warn!(?path, "using the alias, [switch] and [history] of the previous primary");
    let NodeSettings { alias, switch, history } = inherited;
    Ok(NodeConfig { alias, switch, history, ..config })
}
