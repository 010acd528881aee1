//! The daemon's TOML configuration. docs/ledger.md lists every key.

use std::{
    net::SocketAddr,
    path::{Path, PathBuf},
    time::Duration,
};

use sablewire_ledger_core::LedgerState;
use sablewire_proto::ledger::{Genesis, GenesisAccount, LedgerParameters, compute_outage_tolerance_ticks};
use serde::{Deserialize, Serialize};

use crate::LedgerError;

/// Relative paths start at the directory of the configuration file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LedgerConfig {
    /// The address for nodes and queries.
    pub listen_address: SocketAddr,
    /// Holds the ledger's seed as 64 hexadecimal digits, and is created if it is missing. Replicas share one seed.
    pub key_file: PathBuf,
    pub data_directory: PathBuf,
    /// A JSON [`Genesis`]. Like `accounts`, it is read only while the data directory is empty.
    pub genesis_file: Option<PathBuf>,
    pub max_connections: usize,
    /// Genesis accounts, in addition to those of `genesis_file`.
    pub accounts: Vec<GenesisAccount>,
    pub parameters: LedgerParameters,
    /// The file omits `parameters.dispute_window_ticks`, so an existing network keeps the window that it has.
    #[serde(skip)]
    pub has_default_dispute_window: bool,
    pub replication: Option<ReplicationConfig>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReplicationConfig {
    /// The address for the other replicas.
    pub listen_address: SocketAddr,
    /// The `host:port` of every replica's `replication.listen_address`, in the same order on all of them.
    pub replica_addresses: Vec<String>,
    /// This replica's index in `replica_addresses`.
    pub replica_index: usize,
    /// A leader that is silent for this long is replaced. A disk sync plus a round trip must fit in it.
    #[serde(default = "ReplicationConfig::default_election_timeout_ms")]
    pub election_timeout_ms: u32,
    /// Does what `sablewire ledger trust-disk` does, at the first start that has it. Refuses a copied or stale disk.
    #[serde(default)]
    pub trust_local_disk: bool,
    /// Lets a rebooted replica join while another is unreachable. It is off because a volume snapshot that is restored
    /// during a reboot leaves no evidence, and can then lose confirmed transactions. Turn it on for a disk that is never
    /// rolled back. See journal/ledger-stale-disks.md.
    #[serde(default)]
    pub trust_disk_after_reboot: bool,
}

impl Default for LedgerConfig {
    fn default() -> Self {
        Self {
            listen_address: ([127, 0, 0, 1], 9730).into(),
            key_file: "ledger.key".into(),
            data_directory: "ledger-data".into(),
            genesis_file: None,
            max_connections: 16_384,
            accounts: Vec::new(),
            parameters: LedgerParameters::default(),
            has_default_dispute_window: false,
            replication: None,
        }
    }
}

impl LedgerConfig {
    /// Reads and validates the file at `path`, and resolves its relative paths.
    pub fn load(path: &Path) -> Result<Self, LedgerError> {
        let text = read_text(path)?;
        let convert_error = |error: toml::de::Error| {
            LedgerError::in_file(
                path,
                sablewire_proto::redaction::describe_toml_error(&text, error.span(), error.message()),
            )
        };
        let mut config: Self = toml::from_str(&text).map_err(convert_error)?;
        let table: toml::Table = text.parse().map_err(convert_error)?;
        if table.get("parameters").and_then(|parameters| parameters.get("dispute_window_ticks")).is_none() {
            config.has_default_dispute_window = true;
            config.parameters.dispute_window_ticks = compute_outage_tolerance_ticks(config.parameters.tick_ms);
        }
        config.validate().map_err(|reason| LedgerError::in_file(path, reason))?;
        for file in [&mut config.key_file, &mut config.data_directory].into_iter().chain(&mut config.genesis_file) {
            *file = path.with_file_name(&*file);
        }
        Ok(config)
    }

    pub fn to_toml(&self) -> Result<String, toml::ser::Error> {
        toml::to_string(self)
    }

    pub(crate) fn validate(&self) -> Result<(), String> {
        self.parameters.validate().map_err(|error| error.to_string())?;
        if !(1..=1_000_000).contains(&self.max_connections) {
            return Err(format!("max_connections: {} is outside the range 1 to 1000000", self.max_connections));
        }
        self.replication.as_ref().map_or(Ok(()), ReplicationConfig::validate)
    }

    /// Returns the configured parameters for an existing network that has `stored` ones.
    pub(crate) fn resolve_parameters(&self, stored: &LedgerParameters) -> LedgerParameters {
        let source = if self.has_default_dispute_window { stored } else { &self.parameters };
        LedgerParameters { dispute_window_ticks: source.dispute_window_ticks, ..self.parameters }
    }

    pub(crate) fn replica_index(&self) -> u64 {
        self.replication.as_ref().map_or(0, |replication| replication.replica_index as u64)
    }

    pub(crate) fn replica_count(&self) -> u64 {
        self.replication.as_ref().map_or(1, |replication| replication.replica_addresses.len() as u64)
    }

    pub(crate) fn election_timeout(&self) -> Option<Duration> {
        self.replication.as_ref().map(|replication| Duration::from_millis(replication.election_timeout_ms.into()))
    }

    pub(crate) fn build_genesis_state(&self) -> Result<LedgerState, LedgerError> {
        let mut genesis = Genesis::default();
        if let Some(path) = &self.genesis_file {
            genesis = serde_path_to_error::deserialize(&mut serde_json::Deserializer::from_str(&read_text(path)?))
                .map_err(|error| LedgerError::in_file(path, error))?;
        }
        genesis.accounts.extend_from_slice(&self.accounts);
        let source = self.genesis_file.as_deref().unwrap_or(Path::new("configuration"));
        LedgerState::from_genesis(&genesis, self.parameters).map_err(|error| LedgerError::in_file(source, error))
    }
}

impl ReplicationConfig {
    /// Returns the defaults for all other keys.
    pub fn new(listen_address: SocketAddr, replica_addresses: Vec<String>, replica_index: usize) -> Self {
        let election_timeout_ms = Self::default_election_timeout_ms();
        Self {
            listen_address,
            replica_addresses,
            replica_index,
            election_timeout_ms,
            trust_local_disk: false,
            trust_disk_after_reboot: false,
        }
    }

    fn default_election_timeout_ms() -> u32 {
        300
    }

    fn validate(&self) -> Result<(), String> {
        let (count, index, timeout_ms) = (self.replica_addresses.len(), self.replica_index, self.election_timeout_ms);
        if !matches!(count, 3 | 5) {
            return Err(format!("replication.replica_addresses: expected 3 or 5 addresses, found {count}"));
        }
        if index >= count {
            return Err(format!("replication.replica_index: {index} is not below the replica count {count}"));
        }
        if timeout_ms < 100 {
            return Err(format!("replication.election_timeout_ms: {timeout_ms} is below the minimum of 100"));
        }
        Ok(())
    }
}

/// Reads a text file without its byte order mark.
pub(crate) fn read_text(path: &Path) -> Result<String, LedgerError> {
    let text = std::fs::read_to_string(path).map_err(|error| LedgerError::in_file(path, error))?;
    Ok(text.strip_prefix('\u{feff}').map(str::to_owned).unwrap_or(text))
}
