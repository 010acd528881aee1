use std::num::NonZeroU64;

use sablewire_api::{Hold, HoldAction, InvoiceRequest};
use sablewire_proto::{Msat, PaymentHash};

use crate::{
    failure::CommandResult,
    node_connection::NodeConnection,
    output::{OutputFormat, print_json, write_stdout},
};

/// Creates an invoice and prints its text.
#[derive(clap::Args)]
pub struct Arguments {
    /// Omit it to let the payer choose the amount.
    amount_msat: Option<NonZeroU64>,
    /// A unique name. The same command then prints the same invoice again.
    #[arg(long)]
    label: Option<String>,
    /// Text for the payer, at most 400 bytes.
    #[arg(long, default_value_t)]
    description: String,
    /// How long the invoice can be paid [default: one hour].
    #[arg(long)]
    expiry_ms: Option<u64>,
    /// Hold the payment until `settleinvoice` or `cancelinvoice`, and ask the payer to allow this long for it.
    #[arg(long)]
    hold_ms: Option<u64>,
    /// Use this hash, whose preimage `settleinvoice` must supply.
    #[arg(long)]
    payment_hash: Option<PaymentHash>,
    /// The extra time that a claim deadline must leave this node [default: 1000 for each full 100000000 msat].
    #[arg(long, conflicts_with_all = ["hold_ms", "payment_hash"])]
    min_claim_window_ms: Option<u32>,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    node: NodeConnection,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let Arguments { label, description, expiry_ms, payment_hash, min_claim_window_ms, .. } = arguments;
    let amount_msat = Msat(arguments.amount_msat.map_or(0, NonZeroU64::get));
    let hold = arguments.hold_ms.map(|duration_ms| Hold { duration_ms, action: HoldAction::Wait });
    let request =
        InvoiceRequest { amount_msat, label, description, expiry_ms, hold, payment_hash, min_claim_window_ms };
    let invoice = arguments.node.call_api(async |client| client.create_invoice(&request).await)?;
    if arguments.format.json { print_json(&invoice) } else { Ok(write_stdout((invoice.text + "\n").as_bytes())?) }
}
