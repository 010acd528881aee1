use sablewire_api::PolicyUpdate;
use sablewire_node::config::describe_policy_risk;
use sablewire_proto::{Msat, Scid};

use crate::{failure::CommandResult, node_connection::NodeConnection, output::OutputFormat, stderr::print_warning};

/// Changes fees and limits. The previous fees stay acceptable for ten minutes.
#[derive(clap::Args)]
pub struct Arguments {
    /// The channel [default: every open channel].
    #[arg(long)]
    scid: Option<Scid>,
    /// The fixed part of the success fee.
    #[arg(long)]
    base_fee_msat: Option<Msat>,
    /// The proportional part of the success fee, in millionths of the amount.
    #[arg(long)]
    fee_rate_ppm: Option<u32>,
    /// The upfront fee, in millionths of the success fee.
    #[arg(long)]
    upfront_fee_ppm: Option<u32>,
    /// The ticks between the outgoing and the incoming expiry.
    #[arg(long)]
    cltv_expiry_delta: Option<u16>,
    /// The outgoing slots, at most 483.
    #[arg(long)]
    max_htlc_count: Option<u16>,
    /// The smallest outgoing HTLC.
    #[arg(long)]
    min_htlc_msat: Option<Msat>,
    /// The largest outgoing HTLC.
    #[arg(long)]
    max_htlc_msat: Option<Msat>,
    /// The largest sum of pending outgoing HTLCs.
    #[arg(long)]
    max_in_flight_msat: Option<Msat>,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    node: NodeConnection,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let update = PolicyUpdate {
        scid: arguments.scid,
        base_fee_msat: arguments.base_fee_msat,
        fee_rate_ppm: arguments.fee_rate_ppm,
        upfront_fee_ppm: arguments.upfront_fee_ppm,
        cltv_expiry_delta: arguments.cltv_expiry_delta,
        max_htlc_count: arguments.max_htlc_count,
        min_htlc_msat: arguments.min_htlc_msat,
        max_htlc_msat: arguments.max_htlc_msat,
        max_in_flight_msat: arguments.max_in_flight_msat,
    };
    let channels = arguments.node.call_api(async |client| client.update_policy(&update).await)?;
    if let Some(warning) = channels.iter().find_map(|channel| describe_policy_risk(&channel.policy)) {
        print_warning(warning);
    }
    let columns = &[
        ("SCID", "/scid"),
        ("PEER", "/peer_alias|/peer"),
        ("BASE_FEE_MSAT", "/policy/base_fee_msat"),
        ("FEE_RATE_PPM", "/policy/fee_rate_ppm"),
        ("UPFRONT_FEE_PPM", "/policy/upfront_fee_ppm"),
        ("CLTV_EXPIRY_DELTA", "/policy/cltv_expiry_delta"),
        ("MAX_HTLC_COUNT", "/policy/max_htlc_count"),
        ("MIN_HTLC_MSAT", "/policy/min_htlc_msat"),
        ("MAX_HTLC_MSAT", "/policy/max_htlc_msat"),
        ("MAX_IN_FLIGHT_MSAT", "/policy/max_in_flight_msat"),
    ];
    arguments.format.print_table(&channels, columns)
}
