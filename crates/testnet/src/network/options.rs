//! The settings of a test network that are not part of its scenario.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use sablewire_admission::PolicyKind;
use sablewire_scenario::{FaultTarget, NodeIndex, REPLICA_COUNTS, Scenario};
use serde::{Serialize, de::DeserializeOwned};
use toml::{Table, Value};

use super::{
    layout::Layout,
    relays::{DEFAULT_NODES_PER_RELAY, MIN_RELAYED_NETWORK_SIZE},
    sizing::count_cores,
};

#[derive(Clone, Debug, Default, clap::Args)]
pub struct NetworkOptions {
    /// The admission policy: headroom, none, upfront-only, bolt-1071 or bolt-1280.
    #[arg(long, value_name = "NAME", default_value = "headroom")]
    pub policy: PolicyKind,
    /// 1, 3 or 5. The default is the number that the scenario places, or 1, and at least 3 if a fault replaces the ledger's disk.
    #[arg(long, value_name = "COUNT")]
    pub ledger_replicas: Option<usize>,

    /// Give every honest node a standby, on another host if there is one. A fault then hits its current primary.
    #[arg(long)]
    pub standby: bool,
    /// Run the nodes under a host daemon. The default is to do so if their load would keep the machine busy.
    #[arg(long, alias = "shared-log")]
    pub host_daemon: bool,
    /// Let each node write its own log and use TCP, whatever the load.
    #[arg(long, conflicts_with = "host_daemon")]
    pub no_host_daemon: bool,
    /// Kill and pause the host daemon in turn, each for 300 ms, once in this interval.
    #[arg(long, value_name = "MS", requires = "host_daemon")]
    pub host_fault_interval_ms: Option<std::num::NonZeroU64>,
    /// Each relay to the ledger serves this many nodes of its host, and 0 starts none. The default is 4000 in a network of 500 nodes or more.
    #[arg(long, value_name = "COUNT")]
    pub nodes_per_relay: Option<usize>,
    /// Kill and pause the relays in turn, each for 2 s, with this interval between two faults.
    #[arg(long, value_name = "MS", requires = "nodes_per_relay")]
    pub relay_fault_interval_ms: Option<std::num::NonZeroU64>,
    /// Confine the daemons to this many cores, which leaves the others to the load generator.
    #[arg(long, value_name = "COUNT")]
    pub daemon_cores: Option<std::num::NonZeroUsize>,
    /// Overrides a key of every node's configuration, such as `testing.link_delay_ms=25`. Repeatable.
    #[arg(long = "node-setting", value_name = "KEY=VALUE")]
    pub node_settings: Vec<String>,
    /// The settings of single nodes, which `node_settings` override.
    #[arg(skip)]
    pub individual_node_settings: BTreeMap<NodeIndex, Vec<String>>,
    /// Overrides a key of the ledger's configuration, such as `parameters.block_capacity=1024`. Repeatable.
    #[arg(long = "ledger-setting", value_name = "KEY=VALUE")]
    pub ledger_settings: Vec<String>,
}

impl NetworkOptions {
    pub(crate) fn count_daemon_cores(&self) -> usize {
        count_cores().min(self.daemon_cores.map_or(usize::MAX, usize::from))
    }

    /// Completes the placement of `scenario` for a run on this machine, and reserves the addresses.
    pub(crate) fn place_locally(&self, scenario: &mut Scenario) -> Result<Layout> {
        let replica_count = self.select_replica_count(scenario)?;
        scenario.placement.set_replica_count(replica_count);
        scenario.check_host_faults()?;
        Layout::reserve_loopback(scenario.topology.node_count(), replica_count)
    }

    pub(crate) fn select_nodes_per_relay(&self, node_count: usize) -> usize {
        self.nodes_per_relay.unwrap_or(if node_count >= MIN_RELAYED_NETWORK_SIZE { DEFAULT_NODES_PER_RELAY } else { 0 })
    }

    pub(crate) fn select_replica_count(&self, scenario: &Scenario) -> Result<usize> {
        let disk_fault =
            scenario.faults.iter().find(|fault| fault.target == FaultTarget::Ledger && fault.action.loses_history());
        let placed_count = scenario.placement.count_replicas().unwrap_or(1);
        let count = self.ledger_replicas.unwrap_or(placed_count.max(if disk_fault.is_some() { 3 } else { 1 }));
        ensure!(REPLICA_COUNTS.contains(&count), "the ledger replica count is {count}, expected 1, 3 or 5");
        if let (1, Some(fault)) = (count, disk_fault) {
            bail!("the fault at time_ms {} replaces the ledger's disk, which needs 3 or 5 replicas", fault.time_ms);
        }
        Ok(count)
    }
}

/// Applies `settings`, each of which is one line of TOML, in order.
pub(crate) fn apply_settings<T: Serialize + DeserializeOwned>(config: T, settings: &[String]) -> Result<T> {
    settings.iter().try_fold(config, |config, setting| {
        let describe = || format!("invalid setting {setting:?}");
        let mut table = Table::try_from(config)?;
        merge_tables(&mut table, setting.parse().with_context(describe)?);
        table.try_into().with_context(describe)
    })
}

fn merge_tables(base: &mut Table, overrides: Table) {
    for (key, value) in overrides {
        match (base.get_mut(&key), value) {
            (Some(Value::Table(base)), Value::Table(overrides)) => merge_tables(base, overrides),
            (_, value) => drop(base.insert(key, value)),
        }
    }
}

#[cfg(test)]
mod tests {
    use sablewire_ledger::LedgerConfig;

    use super::*;

    #[test]
    fn apply_settings_changes_only_the_named_keys() {
        let mut expected = LedgerConfig::default();
        expected.parameters.tick_ms = 7;
        let config = apply_settings(expected.clone(), &["parameters.block_capacity=999".into()]).unwrap();
        expected.parameters.block_capacity = 999;
        assert_eq!(config, expected);
    }

    #[test]
    fn apply_settings_names_an_unknown_key() {
        let error = apply_settings(LedgerConfig::default(), &["parameters.capacity=1".into()]).unwrap_err();
        assert!(format!("{error:#}").contains("unknown field `capacity`"), "{error:#}");
    }
}
