//! `sablewire import`.

use std::path::PathBuf;

use anstream::println;
use sablewire_scenario::import::{Neighborhood, import_topology};

use crate::failure::{CommandResult, Failure};

/// Converts lnd's describegraph or Core Lightning's listchannels output, or a SimLN file, into a topology file
#[derive(clap::Args)]
pub struct Arguments {
    /// The JSON output of `lncli describegraph` or `lightning-cli listchannels`, or a SimLN file with `sim_network`
    graph_file: PathBuf,
    /// The topology file to write, for `generate --topology`
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// Keep only the neighborhood of the node with this public key or alias
    #[arg(long, value_name = "NODE")]
    center: Option<String>,
    /// The radius of the neighborhood
    #[arg(long, value_name = "N", default_value_t = 3, requires = "center")]
    max_hops: usize,
    /// The size of the neighborhood; nearer nodes come first, then those with more capacity
    #[arg(long, value_name = "N", default_value_t = 100, requires = "center")]
    max_nodes: usize,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let Arguments { graph_file, output, center, max_hops: max_hop_count, max_nodes: max_node_count } = arguments;
    let neighborhood = center.map(|center| Neighborhood { center, max_hop_count, max_node_count });
    let (topology, summary) = import_topology(&graph_file, neighborhood.as_ref()).map_err(Failure::invalid_input)?;
    if output.canonicalize().ok() == Some(graph_file.canonicalize()?) {
        return Err(Failure::invalid_input(anyhow::anyhow!("--output {} is the input file", output.display())));
    }
    topology.write(&output)?;
    println!("Wrote {}: {} nodes, {} channels", output.display(), topology.node_count(), topology.channels.len());
    for line in summary.format_lines() {
        println!("{line}");
    }
    if neighborhood.is_some() {
        println!("The center's alias is {:?}", topology.get_alias(0));
    }
    Ok(())
}
