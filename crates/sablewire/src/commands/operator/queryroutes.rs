use anyhow::anyhow;
use sablewire_api::{RouteQuote, RouteQuoteQuery};
use sablewire_proto::{Msat, NodeId};
use serde_json::json;

use crate::{
    failure::{CommandResult, Failure},
    node_connection::NodeConnection,
    output::{OutputFormat, print_json, write_stdout},
};

/// Shows the route that a payment would take now, and its fees. It sends nothing.
#[derive(clap::Args)]
pub struct Arguments {
    /// An invoice, or the receiver's node id.
    destination: String,
    /// The amount that the receiver gets. It is required with a node id, or an invoice without an amount.
    amount_msat: Option<Msat>,
    /// The limit on success and upfront fees together [default: 1% of the amount plus 50000].
    #[arg(long)]
    fee_limit_msat: Option<Msat>,
    /// Split the amount over at most this many routes, up to 16, if one route is unlikely [default: 1].
    #[arg(long, value_name = "COUNT")]
    max_parts: Option<usize>,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    node: NodeConnection,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let Arguments { destination, amount_msat, fee_limit_msat, max_parts, format, node } = arguments;
    let (destination, mut query) =
        (destination.trim(), RouteQuoteQuery { amount_msat, fee_limit_msat, max_parts, ..RouteQuoteQuery::default() });
    match (destination.parse::<NodeId>(), amount_msat) {
        (Ok(receiver), Some(_)) => query.receiver = Some(receiver),
        (Ok(_), None) => return Err(Failure::InvalidInput(anyhow!("a node id needs AMOUNT_MSAT"))),
        (Err(_), None) => query.invoice = Some(destination.to_owned()),
        (Err(_), Some(_)) if destination.to_lowercase().starts_with("sw1") => {
            query.invoice = Some(destination.to_owned())
        }
        (Err(error), Some(_)) => {
            return Err(Failure::InvalidInput(anyhow!(
                "with AMOUNT_MSAT, DESTINATION must be a node id or an invoice: {error}"
            )));
        }
    }
    let quote = node.query_state(async |client| client.quote_routes(&query).await)?;
    if format.json {
        print_json(&quote)?;
    } else if quote.route_limit.is_none() {
        print_quote(&format, &quote)?;
    }
    quote.route_limit.map_or(Ok(()), |limit| Err(anyhow!("there is no route (route_limit {limit})").into()))
}

fn print_quote(format: &OutputFormat, quote: &RouteQuote) -> CommandResult {
    let mut fields = json!(quote);
    fields["routes"].take();
    format.print_fields(&fields)?;
    write_stdout(b"\n")?;
    let numbered_routes = quote.routes.iter().zip(1..);
    let rows =
        numbered_routes.flat_map(|(route, part)| route.hops.iter().map(move |hop| json!({"part": part, "hop": hop})));
    let columns = &[
        ("PART", "/part"),
        ("SCID", "/hop/scid"),
        ("TO", "/hop/alias|/hop/node_id"),
        ("AMOUNT_MSAT", "/hop/amount_msat"),
        ("SUCCESS_FEE_MSAT", "/hop/success_fee_msat"),
        ("UPFRONT_FEE_MSAT", "/hop/upfront_fee_msat"),
        ("EXPIRY_TICKS", "/hop/expiry_ticks"),
    ];
    format.print_table(&rows.collect::<Vec<_>>(), columns)
}
