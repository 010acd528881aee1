//! `sablewire generate`.

use std::path::PathBuf;

use anstream::println;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use sablewire_scenario::{
    FaultAction, Topology,
    files::values::parse_variant,
    generate::{Preset, generate_scenario},
};

use crate::failure::{CommandResult, Failure};

/// Writes a scenario. Each option overrides the preset's value
#[derive(clap::Args)]
pub struct Arguments {
    /// The kind of scenario
    #[arg(value_parser = build_preset_parser())]
    preset: Preset,
    /// The directory for the scenario's files
    #[arg(long, value_name = "DIR")]
    output_directory: PathBuf,
    /// The number of nodes, attackers included; it scales the channels, the rate and the targets
    #[arg(long, value_name = "N", conflicts_with = "topology")]
    nodes: Option<usize>,
    /// Equal seeds and options give equal files
    #[arg(long, value_name = "N", default_value_t = 1)]
    seed: u64,
    /// Use this topology file, in SimLN's format, and add attackers to it
    #[arg(long, value_name = "FILE")]
    topology: Option<PathBuf>,
    /// Honest payments per second
    #[arg(long, value_name = "RATE")]
    rate: Option<f64>,
    /// The skew of the senders' and receivers' popularity; 0 is uniform
    #[arg(long, value_name = "EXPONENT")]
    zipf_exponent: Option<f64>,
    /// The share of the honest payments that one merchant receives
    #[arg(long, value_name = "SHARE")]
    hot_merchant_share: Option<f64>,
    /// The share of the honest payments that one node sends
    #[arg(long, value_name = "SHARE")]
    hot_sender_share: Option<f64>,
    /// Mostly one-sided channels without added capacity, and circulating demand that a maximum flow carries
    #[arg(long, conflicts_with = "topology")]
    unpadded: bool,

    /// The duration of a ledger tick
    #[arg(long, value_name = "MS", help_heading = "Timing")]
    tick_ms: Option<u64>,
    /// The duration of the warm-up phase; 0 omits a phase
    #[arg(long, value_name = "MS", help_heading = "Timing")]
    warmup_ms: Option<u64>,
    /// The duration of the baseline phase
    #[arg(long, value_name = "MS", help_heading = "Timing")]
    baseline_ms: Option<u64>,
    /// The duration of the attack phase
    #[arg(long, value_name = "MS", help_heading = "Timing")]
    attack_ms: Option<u64>,
    /// The duration of the recovery phase
    #[arg(long, value_name = "MS", help_heading = "Timing")]
    recovery_ms: Option<u64>,

    /// The number of target channels
    #[arg(long, value_name = "N", help_heading = "Attack")]
    targets: Option<usize>,
    /// Target only the channels on which this alias forwards
    #[arg(long, value_name = "ALIAS", requires = "topology", help_heading = "Attack")]
    target_node: Option<String>,
    /// Quick jams per second and target
    #[arg(long, value_name = "RATE", help_heading = "Attack")]
    quick_jam_rate: Option<f64>,
    /// The mean hold of a quick jam
    #[arg(long, value_name = "MS", help_heading = "Attack")]
    quick_jam_hold_ms: Option<u64>,
    /// Slow jams per target
    #[arg(long, value_name = "N", help_heading = "Attack")]
    slow_jams: Option<usize>,
    /// The hold of the slow jams and of the mass expiry
    #[arg(long, value_name = "TICKS", help_heading = "Attack")]
    slow_jam_ticks: Option<u64>,
    /// Jams per target that are each sent again as soon as they have failed
    #[arg(long, value_name = "N", help_heading = "Attack")]
    renewed_holds: Option<usize>,
    /// The hold of a renewed jam
    #[arg(long, value_name = "MS", help_heading = "Attack")]
    renewed_hold_ms: Option<u64>,
    /// HTLCs across the whole network that expire on one tick
    #[arg(long, value_name = "N", help_heading = "Attack")]
    mass_expiry_htlcs: Option<usize>,

    /// Kills, pauses and isolations in the less busy half of the honest nodes
    #[arg(long, value_name = "N", help_heading = "Faults")]
    outages: Option<usize>,
    /// Further faults, of any honest node or the ledger
    #[arg(long, value_name = "N", help_heading = "Faults")]
    faults: Option<usize>,
    /// The kinds of --faults, from kill, pause, isolate, power_loss, stale_disk, empty_disk [default: the first three]
    #[arg(long, value_name = "KIND,...", value_delimiter = ',', value_parser = parse_variant::<FaultAction>)]
    #[arg(requires = "faults", help_heading = "Faults")]
    fault_kinds: Option<Vec<FaultAction>>,
    /// The mean duration of an outage or a fault
    #[arg(long, value_name = "MS", help_heading = "Faults")]
    fault_duration_ms: Option<u64>,
}

fn build_preset_parser() -> impl TypedValueParser<Value = Preset> {
    PossibleValuesParser::new(Preset::ALL.map(Preset::name))
        .try_map(|name| Preset::ALL.into_iter().find(|preset| preset.name() == name).ok_or("unknown preset"))
}

pub fn run(arguments: Arguments) -> CommandResult {
    let topology = arguments.topology.as_deref().map(Topology::read).transpose().map_err(Failure::invalid_input)?;
    let node_count = topology.as_ref().map(Topology::node_count).or(arguments.nodes);
    let node_count = node_count.unwrap_or(arguments.preset.default_node_count());
    let mut parameters = arguments.preset.build_parameters(node_count, arguments.seed);
    parameters.topology = topology;
    parameters.target_node = arguments.target_node;
    parameters.is_unpadded |= arguments.unpadded;
    macro_rules! apply_overrides {
        ($($option:ident => $parameter:ident,)*) => {
            $(parameters.$parameter = arguments.$option.unwrap_or(parameters.$parameter);)*
        };
    }
    apply_overrides! {
        rate => honest_rate,
        zipf_exponent => zipf_exponent,
        hot_merchant_share => hot_merchant_share,
        hot_sender_share => hot_sender_share,
        renewed_holds => renewed_hold_count,
        renewed_hold_ms => renewed_hold_ms,
        tick_ms => tick_ms,
        warmup_ms => warmup_ms,
        baseline_ms => baseline_ms,
        attack_ms => attack_ms,
        recovery_ms => recovery_ms,
        targets => target_count,
        quick_jam_rate => quick_jam_rate,
        quick_jam_hold_ms => quick_jam_hold_ms,
        slow_jams => slow_jam_count,
        slow_jam_ticks => slow_jam_ticks,
        mass_expiry_htlcs => mass_expiry_count,
        outages => outage_count,
        faults => fault_count,
        fault_kinds => fault_actions,
        fault_duration_ms => fault_duration_ms,
    }
    let scenario = generate_scenario(&parameters).map_err(Failure::invalid_input)?;
    scenario.write(&arguments.output_directory)?;
    println!(
        "Wrote {}: {} nodes ({} attackers), {} channels ({} targeted), {} payments and {} faults over {} s",
        arguments.output_directory.display(),
        scenario.topology.node_count(),
        scenario.attackers.len(),
        scenario.topology.channels.len(),
        scenario.target_channels.len(),
        scenario.payments.len(),
        scenario.faults.len(),
        scenario.compute_duration_ms() as f64 / 1000.0,
    );
    Ok(())
}
