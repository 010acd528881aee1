use anyhow::anyhow;
use sablewire_api::{InvoiceSource, PaymentOptions, PaymentRequest, PaymentStatus};
use sablewire_proto::{Msat, NodeId};

use crate::{failure::CommandResult, node_connection::NodeConnection, output::OutputFormat};

/// Pays an invoice and waits for the result. Repeating the command never pays twice.
#[derive(clap::Args)]
pub struct Arguments {
    invoice: String,
    /// Names the payment for `paymentstatus`. A repeated key returns the first result, even a failure.
    #[arg(long)]
    idempotency_key: Option<String>,
    /// The limit on success and upfront fees together [default: 1% of the amount plus 50000].
    #[arg(long)]
    fee_limit_msat: Option<Msat>,
    /// Whether to endorse the payment [default: true, unless the invoice is a swap's or announces a long hold].
    #[arg(long)]
    endorsed: Option<bool>,
    /// The comma-separated node ids after this node. The route is attempted once.
    #[arg(long, value_delimiter = ',')]
    route: Option<Vec<NodeId>>,
    /// Start no attempt later than this. The result follows within one claim deadline, if the invoice allows one.
    #[arg(long)]
    timeout_seconds: Option<u32>,
    /// The most parts into which the payment is split if one route is unlikely to carry it [default: 16].
    #[arg(long)]
    max_parts: Option<u32>,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    node: NodeConnection,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let Arguments { invoice, idempotency_key, fee_limit_msat, endorsed, route, timeout_seconds, .. } = arguments;
    let options = PaymentOptions {
        idempotency_key,
        fee_limit_msat,
        endorsed,
        route,
        timeout_seconds,
        max_parts: arguments.max_parts,
        ..PaymentOptions::default()
    };
    let request = PaymentRequest { invoice: InvoiceSource::Text(invoice), options };
    let payment = arguments.node.query_history(async |client| client.pay(&request).await)?;
    arguments.format.print_fields(&payment)?;
    match payment.status {
        PaymentStatus::Settled => Ok(()),
        PaymentStatus::Failed => {
            let limit = payment.route_limit.map(|limit| format!(" (route_limit {limit})")).unwrap_or_default();
            Err(anyhow!("the payment failed: {}{limit}", payment.failure_reason.unwrap_or_default()).into())
        }
        PaymentStatus::Pending => Err(anyhow!("the node has lost the outcome of the payment").into()),
    }
}
