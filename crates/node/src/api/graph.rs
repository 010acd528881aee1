//! Handlers for the channel graph and for quotes of routes.

use std::sync::Arc;

use sablewire_api::*;
use sablewire_proto::{MAX_AMOUNT, Msat, NodeId, Scid, crypto::Keyring, lock::LockKind};
use sablewire_routing::MAX_PART_COUNT;
use sablewire_switch::QuoteTerms;

use super::{
    Api, ApiResult,
    history::convert_internal_error,
    request::{reject_argument, validate_page_limit},
};

impl Api {
    pub(super) async fn list_graph_nodes(&self, query: GraphNodeQuery) -> ApiResult<GraphPage<GraphNodeView, NodeId>> {
        validate_page_limit(query.limit)?;
        self.scan_driver(move |driver| Ok(driver.switch.list_graph_nodes(query))).await
    }

    pub(super) async fn list_graph_channels(
        &self,
        query: GraphChannelQuery,
    ) -> ApiResult<GraphPage<GraphChannelView, Scid>> {
        validate_page_limit(query.limit)?;
        self.scan_driver(move |driver| Ok(driver.switch.list_graph_channels(query))).await
    }

    pub(super) async fn get_graph_node(&self, node_id: NodeId) -> ApiResult<GraphNodeView> {
        let node = self.driver.call(move |driver| Ok(driver.switch.find_graph_node(&node_id))).await?;
        node.ok_or_else(|| ApiError::new(ErrorCode::NotFound, format!("the graph has no node with node_id {node_id}")))
    }

    pub(super) async fn get_graph_channel(&self, scid: Scid) -> ApiResult<GraphChannelView> {
        let channel = self.driver.call(move |driver| Ok(driver.switch.find_graph_channel(scid))).await?;
        channel.ok_or_else(|| ApiError::new(ErrorCode::NotFound, format!("the graph has no channel with scid {scid}")))
    }

    /// Searches on another thread, because a search of a large graph can take longer than many payments.
    pub(super) async fn quote_routes(&self, query: RouteQuoteQuery) -> ApiResult<RouteQuote> {
        let terms = self.read_quote_terms(query)?;
        let quote = self.compute_quote(move |switch| Some(switch.prepare_quote(terms))).await?;
        Ok(quote.expect("the job exists"))
    }

    pub(super) async fn compute_quote(
        &self,
        prepare_job: impl FnOnce(&sablewire_switch::Switch) -> Option<sablewire_switch::QuoteJob> + Send + 'static,
    ) -> ApiResult<Option<RouteQuote>> {
        let permit = Arc::clone(&self.quote_permits).acquire_owned().await.map_err(convert_internal_error)?;
        let job = self.scan_driver(move |driver| Ok(prepare_job(&driver.switch))).await?;
        // The task outlives a client that disconnects, and so holds the permit.
        let task = tokio::task::spawn_blocking(move || (job.map(|job| job.compute_quote()), permit));
        Ok(task.await.map_err(convert_internal_error)?.0)
    }

    fn read_quote_terms(&self, query: RouteQuoteQuery) -> ApiResult<QuoteTerms> {
        let (receiver, amount, hold_ms, lock_kind) = match (query.invoice, query.receiver, query.amount_msat) {
            (Some(text), None, amount) => {
                let invoice = self.decode_invoice(&text)?;
                (
                    invoice.receiver,
                    invoice.select_amount(amount).map_err(reject_argument)?,
                    invoice.hold_ms,
                    invoice.lock_kind,
                )
            }
            (None, Some(receiver), Some(amount)) => (receiver, amount, 0, LockKind::Attempt),
            _ => return Err(reject_argument("pass either invoice, or receiver and amount_msat")),
        };
        let max_part_count = query.max_parts.unwrap_or(1);
        if !(Msat(1)..=MAX_AMOUNT).contains(&amount) {
            Err(reject_argument(format!("amount_msat {amount} is outside 1 to {MAX_AMOUNT}")))
        } else if !(1..=MAX_PART_COUNT).contains(&max_part_count) {
            Err(reject_argument(format!("max_parts {max_part_count} is outside 1 to {MAX_PART_COUNT}")))
        } else if receiver == self.keyring.node_id() {
            Err(reject_argument(format!("receiver {receiver} is this node")))
        } else {
            Ok(QuoteTerms { receiver, amount, hold_ms, lock_kind, fee_limit: query.fee_limit_msat, max_part_count })
        }
    }
}
