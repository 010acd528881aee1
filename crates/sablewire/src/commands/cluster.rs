//! `sablewire cluster`.

use std::path::{Path, PathBuf};

use anstream::{print, println};
use anyhow::anyhow;
use sablewire_report::format_table;
use sablewire_scenario::{Scenario, files::values::escape_control_characters};
use sablewire_testnet::{
    NetworkOptions, TestnetError,
    cluster::{Cluster, ClusterNode, build_ring_topology, serve_cluster, start_background_launcher, stop_cluster},
};

use crate::{
    failure::{CommandResult, Failure},
    launcher::run_launcher,
};

const RING_TICK_MS: u64 = 100;

/// Starts, inspects or stops a local network that stays up.
#[derive(clap::Args)]
pub struct Arguments {
    /// Holds the cluster's configuration, data and logs.
    #[arg(long, alias = "output-directory", value_name = "DIR", global = true, default_value = "sablewire-cluster")]
    directory: PathBuf,
    /// Print JSON, which includes each node's admin token.
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Starts a new network in the background. It replaces the data of a stopped one.
    Up(UpArguments),
    /// Shows the state of the ledger and of each node.
    Status,
    /// Stops every process.
    Down,
}

#[derive(clap::Args)]
struct UpArguments {
    /// A scenario whose topology and tick_ms to use. Its payments and faults are not played.
    #[arg(conflicts_with = "nodes")]
    scenario_directory: Option<PathBuf>,
    /// Without a scenario: the number of nodes, which form a ring.
    #[arg(long, value_name = "COUNT", default_value_t = 6, value_parser = clap::value_parser!(u32).range(2..=10_000))]
    nodes: u32,
    #[command(flatten)]
    options: NetworkOptions,
    /// Stay in the foreground until Ctrl-C.
    #[arg(long)]
    foreground: bool,
    /// This process is the background launcher.
    #[arg(long, hide = true)]
    detached: bool,
}

pub fn run(Arguments { directory, json, action }: Arguments) -> CommandResult {
    let print_cluster = |cluster: &Cluster| {
        match json {
            true => println!("{}", serde_json::to_string_pretty(cluster)?),
            false => print!("{}{}", format_status(cluster), format_instructions(cluster, &directory)),
        }
        anyhow::Ok(())
    };
    match action {
        Action::Up(arguments) if arguments.foreground || arguments.detached => {
            if arguments.detached {
                rustix::process::setsid()?;
            }
            let scenario = match &arguments.scenario_directory {
                Some(scenario_directory) => Scenario::read(scenario_directory).map_err(Failure::invalid_input)?,
                None => Scenario {
                    tick_ms: RING_TICK_MS,
                    topology: build_ring_topology(arguments.nodes),
                    ..Scenario::default()
                },
            };
            let on_ready = async |mut cluster: Cluster| {
                cluster.query_status().await;
                print_cluster(&cluster)
            };
            run_launcher(serve_cluster(scenario, &arguments.options, &directory, on_ready))
        }
        Action::Up(_) | Action::Status => run_launcher(async {
            let mut cluster = match action {
                Action::Up(_) => start_background_launcher(&directory).await?,
                _ => Cluster::find_running(&directory)?,
            };
            cluster.query_status().await;
            print_cluster(&cluster)?;
            let is_healthy = cluster.ledger_status.is_some() && cluster.nodes.iter().all(|node| node.info.is_some());
            if is_healthy { Ok(()) } else { Err(TestnetError::Incomplete(anyhow!("a daemon does not answer"))) }
        }),
        Action::Down => {
            match (stop_cluster(&directory)?, json) {
                (was_running, true) => println!("{}", serde_json::json!({ "was_running": was_running })),
                (true, false) => println!("Stopped the cluster. Its logs and data remain in {}.", directory.display()),
                (false, false) => println!("No cluster is running in {}.", directory.display()),
            }
            Ok(())
        }
    }
}

fn format_status(cluster: &Cluster) -> String {
    let format_node = |node: &ClusterNode| {
        let channels = node.info.as_ref().map(|info| format!("{}/{}", info.active_channel_count, info.channel_count));
        let channels = channels.unwrap_or("no answer".into());
        vec![
            escape_control_characters(&node.alias),
            channels,
            format!("http://{}", node.api_address),
            node.node_id.to_string(),
        ]
    };
    let header = ["NODE", "ACTIVE_CHANNELS", "API_AND_DASHBOARD", "NODE_ID"].map(String::from).to_vec();
    let rows: Vec<_> = [header].into_iter().chain(cluster.nodes.iter().map(format_node)).collect();
    let tick = cluster.ledger_status.as_ref().map_or("no answer".into(), |status| format!("tick {}", status.tick));
    format!("Ledger at {}: {tick}\n\n{}", cluster.ledger_addresses.join(", "), format_table(&rows, 4))
}

fn format_instructions(cluster: &Cluster, directory: &Path) -> String {
    let (payer, payee) = (&cluster.nodes[0], &cluster.nodes[cluster.nodes.len() / 2]);
    format!(
        "
Each node's configuration and log are in {directory}/network/nodes/NODE. Make a payment:
  sablewire invoice 50000000 --config {payee_config}
  sablewire pay INVOICE --config {payer_config}
  curl -H \"Authorization: Bearer $(cat {token_file})\" http://{api_address}/v1/getinfo

Join with your own node, and receive funds over a new channel:
  sablewire init my-node --alias my-node --network-id {network_id} --ledger-address {ledger_addresses}
  sablewire node --config my-node/node.toml &
  sablewire openchannel MY_NODE_ID 10000000000 --push-msat 5000000000 --allow-unknown-peer --config {payer_config}
Closing that channel moves your side to your ledger account, from which you can open channels yourself.

Stop the cluster:
  sablewire cluster down --directory {directory}
",
        directory = directory.display(),
        payee_config = payee.config_file.display(),
        payer_config = payer.config_file.display(),
        token_file = payer.config_file.with_file_name("data/admin.token").display(),
        api_address = payer.api_address,
        network_id = cluster.network_id,
        ledger_addresses = cluster.ledger_addresses.join(" --ledger-address "),
    )
}
