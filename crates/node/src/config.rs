//! The node's TOML configuration. docs/operating.md lists every key.

use std::{
    collections::BTreeMap,
    fs,
    net::{Ipv4Addr, SocketAddr},
    num::NonZeroU16,
    path::{Path, PathBuf},
};

use anyhow::{Context, anyhow, ensure};
use sablewire_host::HostClient;
use sablewire_proto::{
    MAX_EXPIRY_TICKS, NodeId,
    graph::{ChannelPolicy, MAX_ADDRESS_BYTES, MAX_ALIAS_BYTES},
    ledger::MAX_ALLOWED_PEER_COUNT,
    redaction::{describe_toml_error, redact_value},
};
pub use sablewire_store::SyncMode;
use sablewire_store::shared::TailServer;
pub use sablewire_switch::config::SwitchConfig;
use serde::{Deserialize, Serialize};

/// One day. The switch multiplies its timeouts, so a far larger value would overflow during a payment.
const MAX_DURATION_MS: u64 = 86_400_000;
const MAX_COUNT: u64 = u32::MAX as u64;

/// Relative paths start at the directory of the configuration file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    pub alias: String,
    /// The address on which the node accepts peer connections.
    pub listen_address: SocketAddr,
    /// The `host:port` that peers dial. The default is `listen_address`.
    pub announced_address: Option<String>,
    /// Holds a 24-word seed phrase, or the seed as 64 hexadecimal digits.
    #[serde(default = "default_seed_file")]
    pub seed_file: PathBuf,
    #[serde(default = "default_data_directory")]
    pub data_directory: PathBuf,
    /// The directory of a `sablewire host` process, which commits the records of many nodes in one write and delivers
    /// their messages. It is off by default because those nodes then stop together. Set it where hundreds of nodes share
    /// a machine. See journal/host-daemon.md.
    #[serde(alias = "shared_log_directory")]
    pub host_directory: Option<PathBuf>,
    /// `buffered` takes a page for each record, nearly tripling a small node's WAL. Select it where direct I/O is slow.
    /// See journal/wal.md.
    #[serde(default, skip_serializing_if = "is_default")]
    pub wal_sync_mode: SyncMode,
    /// A graph file that the nodes of one machine share through a memory map, and that a relay keeps current. Without
    /// it the node stores its own.
    pub graph_file: Option<PathBuf>,
    /// The threads for connections, cryptography and the API. With 0, one thread runs the whole node. By default
    /// they start and exit with the load.
    pub worker_threads: Option<usize>,
    /// A busy node handles its input at most once in this interval, which saves CPU time and writes. It is 0 by default
    /// because it adds up to twice the interval to each payment. Set it where many nodes share a machine
    /// without a host daemon. See journal/batching.md.
    #[serde(default)]
    pub batch_interval_ms: u8,
    pub ledger: LedgerEndpoint,
    #[serde(default)]
    pub api: ApiConfig,
    #[serde(default)]
    pub switch: SwitchConfig,
    #[serde(default)]
    pub history: HistoryConfig,
    #[serde(default, skip_serializing_if = "is_default")]
    pub standby: StandbyConfig,
    #[serde(default)]
    pub log: LogConfig,
    #[serde(default)]
    pub testing: TestingConfig,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LedgerEndpoint {
    /// The ledger's public key.
    pub network_id: NodeId,
    /// The `host:port` of each replica.
    pub addresses: Vec<String>,
    /// The `host:port` of relays, which the node prefers to a direct connection. See docs/relays.md.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub relay_addresses: Vec<String>,
}

impl LedgerEndpoint {
    pub fn new(network_id: NodeId, addresses: Vec<String>) -> Self {
        Self { network_id, addresses, relay_addresses: Vec::new() }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ApiConfig {
    /// An address that is not a loopback address requires `tls`.
    pub listen_address: SocketAddr,
    /// Raising it revokes all tokens at the next start or reload. It cannot be lowered.
    pub token_generation: u32,
    pub tls: Option<TlsConfig>,
}

/// PEM files.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsConfig {
    pub certificate_file: PathBuf,
    pub key_file: PathBuf,
}

/// The retention limits of the forward history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct HistoryConfig {
    pub max_size_mib: u32,
    pub max_age_days: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StandbyConfig {
    /// The standby takes over from a primary that is silent for this long. The primary's value applies.
    pub failure_timeout_ms: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LogConfig {
    pub level: LogLevel,
    pub format: LogFormat,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LogLevel {
    Error,
    Warn,
    #[default]
    Info,
    Debug,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LogFormat {
    #[default]
    Text,
    Json,
}

/// Settings for test networks. They only degrade a node, so they are off by default.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TestingConfig {
    /// Enables `POST /v1/faults/isolation`.
    pub enable_fault_injection: bool,
    /// Times one in this many HTLCs, for `GET /v1/trace`.
    pub trace_interval: Option<std::num::NonZeroU32>,
    /// Delays every message to a peer. A link's round trip is the sum of both ends' values.
    pub link_delay_ms: u32,
    /// Delays every message from each of these peers, also through a host daemon.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub peer_delays_ms: BTreeMap<NodeId, u32>,
    /// Limits what the node sends to each peer.
    pub link_kbit_per_second: Option<std::num::NonZeroU32>,
}

impl NodeConfig {
    /// Returns the defaults for all other keys.
    pub fn new(alias: String, listen_address: SocketAddr, ledger: LedgerEndpoint) -> Self {
        Self {
            alias,
            listen_address,
            announced_address: None,
            seed_file: default_seed_file(),
            data_directory: default_data_directory(),
            host_directory: None,
            wal_sync_mode: SyncMode::default(),
            graph_file: None,
            worker_threads: None,
            batch_interval_ms: 0,
            ledger,
            api: ApiConfig::default(),
            switch: SwitchConfig::default(),
            history: HistoryConfig::default(),
            standby: StandbyConfig::default(),
            log: LogConfig::default(),
            testing: TestingConfig::default(),
        }
    }

    /// Reads and validates a configuration file, and resolves its relative paths.
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let read_config = || Self::parse(&fs::read_to_string(path)?);
        let mut config = read_config().with_context(|| path.display().to_string())?;
        let directory = crate::files::get_parent_directory(path)?;
        let tls_paths = config.api.tls.iter_mut().flat_map(|tls| [&mut tls.certificate_file, &mut tls.key_file]);
        let optional_paths = tls_paths.chain(&mut config.graph_file).chain(&mut config.host_directory);
        for path in optional_paths.chain([&mut config.seed_file, &mut config.data_directory]) {
            *path = directory.join(&path);
        }
        Ok(config)
    }

    pub fn parse(text: &str) -> anyhow::Result<Self> {
        let text = text.trim_start_matches('\u{feff}');
        let convert_error = |error: &toml::de::Error| anyhow!(describe_toml_error(text, error.span(), error.message()));
        let deserializer = toml::Deserializer::parse(text).map_err(|error| convert_error(&error))?;
        let config: Self =
            serde_path_to_error::deserialize(deserializer).map_err(|error| match error.path().iter().len() {
                0 => convert_error(error.inner()),
                _ => convert_error(error.inner()).context(error.path().to_string()),
            })?;
        config.validate()?;
        Ok(config)
    }

    pub(crate) fn create_tail_server(&self) -> Option<Box<dyn TailServer>> {
        Some(Box::new(HostClient::new(self.host_directory.clone()?)))
    }

    pub fn get_announced_address(&self) -> String {
        self.announced_address.clone().unwrap_or_else(|| self.listen_address.to_string())
    }

    /// Later errors quote a path's directories, and PEM text contains `/`.
    fn validate_file_paths(&self) -> anyhow::Result<()> {
        let tls = self.api.tls.as_ref();
        for (key, path) in [
            ("seed_file", Some(&self.seed_file)),
            ("graph_file", self.graph_file.as_ref()),
            ("api.tls.certificate_file", tls.map(|tls| &tls.certificate_file)),
            ("api.tls.key_file", tls.map(|tls| &tls.key_file)),
        ] {
            let text = path.map(|path| path.to_string_lossy()).unwrap_or_default();
            ensure!(
                !text.contains('\n') && !text.contains("-----BEGIN"),
                "{key} must be a path, but its {} bytes contain a line break or PEM text",
                text.len()
            );
        }
        Ok(())
    }

    pub(crate) fn validate(&self) -> anyhow::Result<()> {
        self.validate_file_paths()?;
        let Self { alias, listen_address, api, .. } = self;
        ensure!(alias.len() <= MAX_ALIAS_BYTES, "alias {:?} exceeds {MAX_ALIAS_BYTES} bytes", redact_value(alias));
        ensure!(
            self.announced_address.is_some() || !listen_address.ip().is_unspecified(),
            "announced_address is required, because peers cannot dial listen_address {listen_address}"
        );
        validate_address("announced_address", &self.get_announced_address())?;
        ensure!(!self.ledger.addresses.is_empty(), "ledger.addresses is empty");
        self.ledger.addresses.iter().try_for_each(|address| validate_address("ledger.addresses", address))?;
        self.ledger
            .relay_addresses
            .iter()
            .try_for_each(|address| validate_address("ledger.relay_addresses", address))?;
        ensure!(
            api.tls.is_some() || api.listen_address.ip().is_loopback(),
            "api.tls is required, because api.listen_address {} is not a loopback address",
            api.listen_address
        );
        let switch = &self.switch;
        for (key, value, range) in [
            ("worker_threads", self.worker_threads.unwrap_or(0) as u64, 0..=256),
            ("switch.settle_delay_ms", switch.settle_delay_ms, 0..=MAX_DURATION_MS),
            ("switch.claim_deadline_ms", switch.claim_deadline_ms, 1000..=MAX_DURATION_MS),
            ("switch.peer_timeout_ms", switch.peer_timeout_ms, 1..=MAX_DURATION_MS),
            ("switch.registration_timeout_ms", switch.registration_timeout_ms.unwrap_or(0), 0..=MAX_DURATION_MS),
            ("switch.heartbeat_interval_ms", switch.heartbeat_interval_ms, 1..=MAX_DURATION_MS),
            (
                "switch.max_forward_expiry_ticks",
                switch.max_forward_expiry_ticks,
                switch.final_expiry_ticks.min(MAX_EXPIRY_TICKS)..=MAX_EXPIRY_TICKS,
            ),
            ("switch.max_stall_ticks", switch.get_detach_ticks(), 1..=MAX_COUNT),
            ("switch.liquidity.max_fee_multiplier", switch.liquidity.max_fee_multiplier.into(), 1..=100),
            ("switch.history_limit", switch.history_limit as u64, 1..=MAX_COUNT),
            ("switch.result_batch_size", switch.result_batch_size as u64, 1..=4096),
            ("switch.max_paid_results_mib", switch.max_paid_results_mib.into(), 1..=MAX_COUNT),
            ("switch.max_unpaid_results_mib", switch.max_unpaid_results_mib.into(), 1..=MAX_COUNT),
            ("history.max_size_mib", self.history.max_size_mib.into(), 1..=MAX_COUNT),
            ("history.max_age_days", self.history.max_age_days.into(), 1..=MAX_COUNT),
            ("standby.failure_timeout_ms", self.standby.failure_timeout_ms, 50..=10_000),
        ] {
            ensure!(range.contains(&value), "{key} {value} is outside {} to {}", range.start(), range.end());
        }
        let peer_count = switch.channel_rules.allowed_peers.as_ref().map_or(0, Vec::len);
        ensure!(
            peer_count <= MAX_ALLOWED_PEER_COUNT,
            "switch.channel_rules.allowed_peers has {peer_count} entries, and the limit is {MAX_ALLOWED_PEER_COUNT}"
        );
        sablewire_switch::validate_policy(&switch.default_policy).context("switch.default_policy")
    }

    pub fn to_toml(&self) -> Result<String, toml::ser::Error> {
        toml::to_string(self)
    }
}

impl Default for ApiConfig {
    fn default() -> Self {
        Self { listen_address: (Ipv4Addr::LOCALHOST, 9736).into(), token_generation: 0, tls: None }
    }
}

impl Default for StandbyConfig {
    fn default() -> Self {
        Self { failure_timeout_ms: sablewire_standby::Timeouts::DEFAULT.failure_ms }
    }
}

impl Default for HistoryConfig {
    fn default() -> Self {
        Self { max_size_mib: 2048, max_age_days: 400 }
    }
}

/// Returns a warning if senders with the default settings avoid a channel that has `policy`.
pub fn describe_policy_risk(policy: &ChannelPolicy) -> Option<String> {
    let (fee_ppm, max_fee_ppm) = (policy.upfront_fee_ppm, SwitchConfig::default().max_upfront_fee_ppm);
    (fee_ppm > max_fee_ppm).then(|| {
        format!(
            "upfront_fee_ppm {fee_ppm} exceeds {max_fee_ppm}, so senders with the default switch.max_upfront_fee_ppm \
             route no payment over the channel"
        )
    })
}

pub fn validate_address(key: &str, address: &str) -> anyhow::Result<()> {
    let is_valid = |(host, port): (&str, &str)| !host.is_empty() && port.parse::<NonZeroU16>().is_ok();
    ensure!(
        address.len() <= MAX_ADDRESS_BYTES && address.rsplit_once(':').is_some_and(is_valid),
        "{key} {:?} is not a host:port of at most {MAX_ADDRESS_BYTES} bytes",
        redact_value(address)
    );
    Ok(())
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

fn default_seed_file() -> PathBuf {
    "seed".into()
}

fn default_data_directory() -> PathBuf {
    "data".into()
}
