use std::time::UNIX_EPOCH;

use sablewire_api::{RebalanceMethod, RebalanceRequest};
use sablewire_proto::{Msat, Scid, Timestamp};

use super::transfer::generate_key;
use crate::{failure::CommandResult, node_connection::NodeConnection, output::OutputFormat};

/// Moves funds from one channel to another, by two splices or by a circular payment, whichever is cheaper.
#[derive(clap::Args)]
pub struct Arguments {
    /// The channel that pays the amount and the fee.
    from_scid: Scid,
    to_scid: Scid,
    amount_msat: Msat,
    /// The most to spend on fees [default: the cost of two splices].
    #[arg(long)]
    fee_limit_msat: Option<Msat>,
    /// Use only this method.
    #[arg(long)]
    method: Option<Method>,
    /// Repeating the command with the same key completes it, and moves nothing more [default: a random key].
    #[arg(long)]
    idempotency_key: Option<String>,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    node: NodeConnection,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Method {
    Splice,
    Circular,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let Arguments { from_scid, to_scid, amount_msat, fee_limit_msat, method, idempotency_key, .. } = arguments;
    let method = method.map(|method| match method {
        Method::Splice => RebalanceMethod::Splice,
        Method::Circular => RebalanceMethod::Circular,
    });
    let now = Timestamp(UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64);
    let key_created_at_ms = idempotency_key.is_none().then_some(now);
    let idempotency_key = Some(idempotency_key.unwrap_or_else(generate_key));
    let request = RebalanceRequest {
        from_scid,
        to_scid,
        amount_msat,
        fee_limit_msat,
        method,
        idempotency_key,
        key_created_at_ms,
    };
    let result = arguments.node.call_api(async |client| client.rebalance_channels(&request).await)?;
    let columns = &[
        ("METHOD", "/method"),
        ("AMOUNT_MSAT", "/amount_msat"),
        ("FEE_MSAT", "/fee_msat"),
        ("FROM_BALANCE_MSAT", "/from/local_balance_msat"),
        ("TO_BALANCE_MSAT", "/to/local_balance_msat"),
    ];
    arguments.format.print_row(&result, columns)
}
