use anyhow::anyhow;
use sablewire_api::{InvoiceSource, PaymentOptions, PaymentRequest, PaymentStatus, PaymentView};
use sablewire_proto::{Msat, NodeId};

use crate::{failure::CommandResult, node_connection::NodeConnection, output::OutputFormat};

/// Pays an invoice and waits for the result. Repeating the command never pays twice.
#[derive(clap::Args)]
pub struct Arguments {
    invoice: String,
    /// What the receiver gets, for an invoice without an amount.
    #[arg(long)]
    amount_msat: Option<Msat>,
    #[command(flatten)]
    options: PayOptions,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    node: NodeConnection,
}

#[derive(clap::Args)]
pub struct PayOptions {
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
}

impl PayOptions {
    pub fn into_request_options(self, amount_msat: Option<Msat>) -> PaymentOptions {
        let Self { idempotency_key, fee_limit_msat, endorsed, route, timeout_seconds, max_parts } = self;
        PaymentOptions {
            amount_msat,
            idempotency_key,
            fee_limit_msat,
            endorsed,
            route,
            timeout_seconds,
            max_parts,
            ..PaymentOptions::default()
        }
    }
}

pub fn run(arguments: Arguments) -> CommandResult {
    let options = arguments.options.into_request_options(arguments.amount_msat);
    let request = PaymentRequest { invoice: InvoiceSource::Text(arguments.invoice), options };
    let payment = arguments.node.query_history(async |client| client.pay(&request).await)?;
    report_payment(payment, &arguments.format)
}

/// Prints `payment`, and fails unless it has settled.
pub fn report_payment(payment: PaymentView, format: &OutputFormat) -> CommandResult {
    format.print_fields(&payment)?;
    match payment.status {
        PaymentStatus::Settled => Ok(()),
        PaymentStatus::Failed => {
            let limit = payment.route_limit.map(|limit| format!(" (route_limit {limit})")).unwrap_or_default();
            Err(anyhow!("the payment failed: {}{limit}", payment.failure_reason.unwrap_or_default()).into())
        }
        PaymentStatus::Pending => Err(anyhow!("the node has lost the outcome of the payment").into()),
    }
}
