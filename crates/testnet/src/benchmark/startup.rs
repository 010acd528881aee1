//! How soon an idle network of real processes is usable, after its launch and after the loss of the ledger's leader.

use std::{path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use sablewire_scenario::generate::{Preset, generate_scenario};
use tokio::time::{Instant, sleep};

use crate::{
    NetworkOptions, TestnetError,
    network::{LocalNode, Network, RESPONSE_TIMEOUT, is_usable, layout::Layout, provision::provision_network},
};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Lets the restarted replica catch up, and the nodes that have connected directly return to their relays.
const SETTLING_TIME: Duration = Duration::from_secs(6);

#[derive(Clone, Debug, clap::Args)]
pub struct StartupOptions {
    /// The nodes, each with 8 channels on average
    #[arg(long, value_name = "N", default_value_t = 1000)]
    nodes: usize,
    /// How often to kill the leader. With any, the ledger has 3 replicas by default
    #[arg(long, value_name = "COUNT", default_value_t = 3)]
    failovers: u32,
    /// The network's data goes into a temporary directory inside this one
    #[arg(long, value_name = "DIR", default_value = ".")]
    directory: PathBuf,
    #[command(flatten)]
    network: NetworkOptions,
}

/// Passes each line of the result to `report` as soon as it is measured.
pub async fn measure_startup(mut options: StartupOptions, report: impl Fn(String)) -> Result<(), TestnetError> {
    let directory = tempfile::tempdir_in(&options.directory).context("invalid --directory");
    let directory = directory.map_err(TestnetError::InvalidInput)?;
    let mut provision = || {
        let mut parameters = Preset::Peacetime.build_parameters(options.nodes, 1);
        parameters.honest_rate = 1.0;
        let mut scenario = generate_scenario(&parameters)?;
        scenario.payments.clear();
        options.network.ledger_replicas.get_or_insert(if options.failovers > 0 { 3 } else { 1 });
        let replica_count = options.network.select_replica_count(&scenario)?;
        ensure!(replica_count > 1 || options.failovers == 0, "--failovers {} needs 3 or 5 replicas", options.failovers);
        let layout = Layout::reserve_loopback(scenario.topology.node_count(), replica_count)?;
        provision_network(&scenario, &options.network, layout, directory.path())
    };
    let network = provision().map_err(TestnetError::InvalidInput)?;
    let measure = async {
        report(format!("relays: {}", network.relays.processes.len()));
        let launch_time = Instant::now();
        network.start().await?;
        report(format!("launch: all nodes usable after {:.1?}", launch_time.elapsed()));
        network.ledger.start_clock().await?;
        for _ in 0..options.failovers {
            sleep(SETTLING_TIME).await;
            let [election, sessions, usable] = measure_failover(&network).await?;
            report(format!(
                "failover: new leader after {election:.1?}, all sessions after {sessions:.1?}, all nodes usable after {usable:.1?}"
            ));
        }
        Ok(())
    };
    Ok(network.supervise(measure).await?)
}

/// Returns the times from the kill until a new leader answers, until it has every session, and until every node was usable.
async fn measure_failover(network: &Network) -> Result<[Duration; 3]> {
    let leader_index = network.ledger.get_status().await?.leader_index as usize;
    let leader = &network.replicas[leader_index].as_ref().expect("every replica is local").process;
    let kill_time = Instant::now();
    let deadline = kill_time + RESPONSE_TIMEOUT;
    leader.kill().await?;
    let mut session_count = network.ledger.get_status().await?.connection_count;
    let election_duration = kill_time.elapsed();
    while session_count < network.nodes.len() as u64 {
        ensure!(Instant::now() < deadline, "the new leader has {session_count} sessions after {RESPONSE_TIMEOUT:?}");
        sleep(POLL_INTERVAL).await;
        session_count = network.ledger.get_status().await?.connection_count;
    }
    let session_duration = kill_time.elapsed();
    let wait_for_node = |node: Arc<LocalNode>| async move { node.wait_until(is_usable, POLL_INTERVAL, deadline).await };
    network.query_local_nodes("Reconnecting", wait_for_node).await?;
    let usable_duration = kill_time.elapsed();
    leader.start().await?;
    Ok([election_duration, session_duration, usable_duration])
}
