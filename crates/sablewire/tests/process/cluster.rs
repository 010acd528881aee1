//! `sablewire cluster`.

use serde_json::Value;
use tempfile::TempDir;

use crate::{
    launcher::list_daemons,
    network::{assert_command_fails, create_command, run_command},
};

/// Stops the cluster even if the test fails.
struct ClusterDirectory(TempDir);

impl Drop for ClusterDirectory {
    fn drop(&mut self) {
        let _ = create_command(self.0.path(), &["cluster", "down"]).output();
    }
}

#[test]
fn cluster_stays_up_and_forwards_until_it_is_stopped() {
    let guard = ClusterDirectory(tempfile::tempdir().unwrap());
    let directory = guard.0.path();
    let query_json = |arguments: &[&str]| -> Value {
        serde_json::from_str(&run_command(directory, &[arguments, &["--json"]].concat())).unwrap()
    };
    assert_command_fails(directory, &["cluster", "up", "missing-scenario"], 2, "scenario.toml");
    assert!(run_command(directory, &["cluster", "up", "--nodes", "4"]).contains("sablewire openchannel"));
    assert_eq!(list_daemons(directory).len(), 5);
    assert_command_fails(directory, &["cluster", "up"], 2, "already running");

    let status = query_json(&["cluster", "status"]);
    let [payer_config, payee_config] = [0, 2].map(|index| status["nodes"][index]["config_file"].as_str().unwrap());
    let invoice = query_json(&["invoice", "50000000", "--config", payee_config]);
    let payment = query_json(&["pay", invoice["invoice"].as_str().unwrap(), "--config", payer_config]);
    assert_eq!((payment["status"].as_str(), payment["hop_count"].as_u64()), (Some("settled"), Some(2)));

    run_command(directory, &["cluster", "down"]);
    assert_eq!(list_daemons(directory), []);
    assert_command_fails(directory, &["cluster", "status"], 3, "no cluster is running");
    run_command(directory, &["cluster", "up", "--nodes", "2"]);
    assert_eq!(list_daemons(directory).len(), 3);
}
