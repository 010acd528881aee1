use anyhow::Context;
use sablewire_api::{Explanation, ForwardQuery, ForwardStatus};

use crate::{
    failure::CommandResult,
    node_connection::NodeConnection,
    output::{OutputFormat, print_json, write_stdout},
};

/// Explains a refusal: the rule, its numbers, and what would have admitted the HTLC.
#[derive(clap::Args)]
pub struct Arguments {
    /// An index from `listforwards` [default: the newest refusal].
    index: Option<u64>,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    node: NodeConnection,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let forward = arguments.node.call_api(async |client| {
        if let Some(index) = arguments.index {
            return Ok(client.get_forward(index).await?);
        }
        let status = Some(ForwardStatus::LocalFailed);
        let query = ForwardQuery { status, reverse: true, limit: 1, ..ForwardQuery::default() };
        client.list_forwards(&query).await?.items.pop().context("the history holds no refusal")
    })?;
    if arguments.format.json {
        return print_json(&forward);
    }
    let columns = &[
        ("INDEX", "/index"),
        ("STATUS", "/status"),
        ("IN_SCID", "/incoming_scid"),
        ("OUT_SCID", "/outgoing_scid"),
        ("AMOUNT_MSAT", "/amount_msat"),
        ("ENDORSED", "/is_endorsed"),
        ("UPFRONT_FEE_MSAT", "/upfront_fee_msat"),
    ];
    arguments.format.print_row(&forward, columns)?;
    let text = match forward.explanation {
        Some(Explanation { rule, reason, remedy }) => {
            format!("\nRule:           {rule}\nReason:         {reason}\nAdmitted with:  {remedy}\n")
        }
        None => "\nNo rule of this node refused the HTLC.\n".to_owned(),
    };
    Ok(write_stdout(text.as_bytes())?)
}
