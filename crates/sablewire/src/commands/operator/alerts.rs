use serde_json::json;

use crate::{
    failure::CommandResult,
    node_connection::NodeConnection,
    output::{OutputFormat, print_json},
    stderr::print_warning,
};

/// Lists the newest possible attacks and depleted channels: one row for each such channel and incoming peer.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    node: NodeConnection,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let alerts = arguments.node.call_api(async |client| {
        client.get_info().await?.standby.and_then(|status| status.warning).iter().for_each(print_warning);
        client.list_alerts().await
    })?;
    if arguments.format.json {
        return print_json(&alerts);
    }
    let rows: Vec<_> = alerts
        .iter()
        .flat_map(|alert| alert.sources.iter().map(move |source| json!({"alert": alert, "source": source})))
        .collect();
    let columns = &[
        ("ACTIVE", "/alert/is_active"),
        ("KIND", "/alert/kind"),
        ("OUT_SCID", "/alert/scid"),
        ("OUT_PEER", "/alert/peer_alias|/alert/peer"),
        ("IN_SCID", "/source/scid"),
        // The operator limits this peer, and an attacker chooses its own alias.
        ("IN_PEER", "/source/peer"),
        ("REFUSED", "/source/refused_count"),
        ("FAILED", "/source/failed_count"),
        ("PENDING", "/source/pending_htlc_count"),
        ("PENDING_MSAT", "/source/pending_msat"),
        ("SETTLED", "/source/settled_count"),
        ("UPFRONT_FEE_MSAT", "/source/upfront_fee_msat"),
        ("JAM_PAID_MSAT", "/alert/unsettled_fee_msat"),
        ("DENIED_MSAT", "/alert/denied_fee_msat"),
        ("STARTED_AT_MS", "/alert/started_at_ms"),
        ("IN_ALIAS", "/source/peer_alias"),
    ];
    arguments.format.print_table(&rows, columns)
}
