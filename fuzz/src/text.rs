//! The targets for invoices, configuration files, the standby's settings, scenarios and the records of a run.

use std::fs;

use sablewire_ledger::LedgerConfig;
use sablewire_ledger_core::LedgerState;
use sablewire_node::{NodeConfig, seed::parse_seed};
use sablewire_proto::{NodeId, invoice::Invoice};
use sablewire_scenario::import::{Neighborhood, import_topology};

use crate::{input::split_parts, keyring::UnverifiedKeyring};

pub const NODE_CONFIG: &str = include_str!("../../crates/sablewire/tests/fixtures/format-3/bob/node.toml");
pub const RUN_FILE_NAMES: [&str; 15] = [
    "scenario/scenario.toml",
    "scenario/topology.json",
    "scenario/payments.csv",
    "scenario/faults.csv",
    "run.json",
    "ledger.json",
    "results.csv",
    "invoices.csv",
    "channels.csv",
    "nodes.csv",
    "revenue_samples.csv",
    "slot_samples.csv",
    "resource_samples.csv",
    "scenario/regions.csv",
    "scenario/hosts.csv",
];

/// Checks `bytes` as text, and as the content of a text with a valid checksum and signature.
pub fn check_invoice(bytes: &[u8]) {
    sablewire_sim::fuzz::check_invoice_decoder(bytes);
    let Ok(text) = bech32::encode::<bech32::Bech32m>(bech32::Hrp::parse_unchecked("sw"), bytes) else { return };
    let keyring = UnverifiedKeyring(NodeId([0; 32]));
    if let Ok(invoice) = Invoice::decode(&text, &keyring, &keyring.0) {
        assert_eq!(Invoice::decode(&invoice.encode(&keyring, &keyring.0).unwrap(), &keyring, &keyring.0), Ok(invoice));
    }
}

/// Checks `bytes` as a node's configuration, a ledger's, a genesis and a seed phrase.
pub fn check_configuration(bytes: &[u8]) {
    let (file, text) = (tempfile::NamedTempFile::new().unwrap(), String::from_utf8_lossy(bytes));
    fs::write(&file, bytes).unwrap();
    _ = NodeConfig::parse(&text).map(|config| config.to_toml());
    _ = LedgerConfig::load(file.path());
    _ = serde_json::from_slice(bytes).map(|genesis| LedgerState::from_genesis(&genesis, Default::default()));
    _ = parse_seed(&text);
}

pub fn check_standby_messages(bytes: &[u8]) {
    let directory = tempfile::tempdir().unwrap();
    let config_path = directory.path().join("node.toml");
    fs::write(&config_path, NODE_CONFIG).unwrap();
    fs::create_dir(directory.path().join("data")).unwrap();
    sablewire_node::standby::fuzz::check_messages(&config_path, &split_parts(bytes));
}

pub fn check_import(bytes: &[u8]) {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, bytes).unwrap();
    _ = import_topology(file.path(), None);
    _ = import_topology(file.path(), Some(&Neighborhood { center: "aa".into(), max_hop_count: 2, max_node_count: 3 }));
}

/// The parts are the files of `RUN_FILE_NAMES`.
pub fn check_run_files(bytes: &[u8]) {
    // The manifest must name no file outside `directory`.
    if split_parts(bytes)[0].iter().any(|byte| b"/\\".contains(byte)) {
        return;
    }
    let directory = tempfile::tempdir().unwrap();
    fs::create_dir(directory.path().join("scenario")).unwrap();
    for (name, content) in RUN_FILE_NAMES.into_iter().zip(split_parts(bytes)) {
        fs::write(directory.path().join(name), content).unwrap();
    }
    if let Ok((scenario, records)) = sablewire_audit::read_run(directory.path()) {
        sablewire_audit::audit_records(&scenario, &records);
    }
}
