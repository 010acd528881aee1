//! Every endpoint of the API. The router and the OpenAPI document are both built from this list.

use sablewire_api::{Event, PipelineRequest, PipelineResponse};

use super::{
    endpoint::{Endpoint, Route},
    payments::Wait,
    request::{Body, EmptyBody, Path, Query, WaitPermit},
    response::NDJSON_CONTENT_TYPE,
};
use crate::token::Scope;

pub fn list_endpoints() -> Vec<Endpoint> {
    let groups = [
        list_node_endpoints,
        list_standby_endpoints,
        list_channel_endpoints,
        list_graph_endpoints,
        list_invoice_endpoints,
        list_payment_endpoints,
        list_forward_endpoints,
    ];
    groups.into_iter().flat_map(|list_group| list_group()).collect()
}

fn list_node_endpoints() -> Vec<Endpoint> {
    vec![
        Route::get("/v1/getinfo", "getInfo", "The node's identity, state and lifetime totals.")
            .serve_json(|api, ()| async move { api.get_info().await }),
        Route::get("/v1/events", "streamEvents", "Streams events after the cursor, or from now.").serve_response(
            |operation| operation.set_response_body::<Event>(NDJSON_CONTENT_TYPE),
            |api, (Query(query), WaitPermit)| async move { api.stream_events(query).await },
        ),
        Route::get("/metrics", "getMetrics", "Prometheus metrics.").serve_response(
            |operation| operation.set_response_type("text/plain"),
            |api, ()| async move { api.render_metrics().await },
        ),
        Route::get("/v1/backup", "downloadBackup", "Downloads a backup.")
            .set_scope(Scope::Admin)
            .require_node_records()
            .serve_response(
                |operation| operation.set_response_type("application/octet-stream"),
                |api, client| async move { api.download_backup(client).await },
            ),
        Route::post("/v1/drain", "setDraining", "Starts or ends refusing new HTLCs.")
            .allow_unconfirmed_tokens()
            .serve_json(|api, Body(request)| async move { api.set_draining(request).await }),
        Route::post("/v1/stop", "stopNode", "Stops this process. A primary hands the node over to its standby.")
            .allow_unconfirmed_tokens()
            .serve_json(|api, EmptyBody {}| async move { api.stop_node().await }),
        Route::post(
            "/v1/faults/isolation",
            "setIsolated",
            "Drops all peer and ledger traffic. Needs testing.enable_fault_injection.",
        )
        .allow_unconfirmed_tokens()
        .serve_json(|api, Body(isolation)| async move { api.set_isolated(isolation).await }),
        Route::get(
            "/v1/trace",
            "getTrace",
            "The timed steps of a sample of HTLCs. Empty without testing.trace_interval.",
        )
        .serve_json(|api, ()| async move { api.get_trace().await }),
    ]
}

fn list_standby_endpoints() -> Vec<Endpoint> {
    let post = |path, operation_id, summary| Route::post(path, operation_id, summary).allow_unconfirmed_tokens();
    vec![
        Route::get(
            "/v1/standby",
            "getStandbyStatus",
            "Returns this member's role and the state of the standby. A standby answers too.",
        )
        .serve_json(|api, ()| async move { Ok(api.pair.get_status()) }),
        post(
            "/v1/standby/switchover",
            "switchOver",
            "Makes the standby the primary, and returns once the ledger has confirmed that.",
        )
        .serve_json(|api, EmptyBody {}| async move { api.pair.switch_over().await }),
        post("/v1/standby/remove", "removeStandby", "Removes a stopped standby from the node.")
            .serve_json(|api, EmptyBody {}| async move { api.pair.remove_standby().await }),
        post(
            "/v1/standby/stop",
            "stopMember",
            "Stops this member, whatever its role. A primary first hands over to a standby that is in sync. The \
             response follows the clean stop.",
        )
        .serve_json(|api, EmptyBody {}| async move { api.stop_member().await }),
    ]
}

fn list_channel_endpoints() -> Vec<Endpoint> {
    vec![
        Route::get("/v1/peers", "listPeers", "The channel peers.")
            .serve_json(|api, ()| async move { api.list_peers().await }),
        Route::post("/v1/peers/{node_id}/limits", "setPeerLimits", "Replaces a peer's limits.")
            .serve_json(|api, (Path(node_id), Body(limits))| async move { api.set_peer_limits(node_id, limits).await }),
        Route::get("/v1/channels", "listChannels", "All channels, closed ones too.")
            .serve_json(|api, ()| async move { api.list_channels().await }),
        Route::post("/v1/channels", "openChannel", "Opens a channel and waits for the ledger.")
            .serve_json(|api, Body(request)| async move { api.open_channel(request).await }),
        Route::post("/v1/channels/{scid}/close", "closeChannel", "Starts to close a channel. Idempotent.")
            .serve_json(|api, (Path(scid), Body(request))| async move { api.close_channel(scid, request).await }),
        Route::post("/v1/channels/{scid}/splicein", "spliceIn", "Deposits into a channel, and waits for the ledger.")
            .serve_json(
                |api, (Path(scid), Body(request))| async move { api.splice_channel(scid, false, request).await },
            ),
        Route::post(
            "/v1/channels/{scid}/spliceout",
            "spliceOut",
            "Withdraws from a channel, and waits for the ledger.",
        )
        .serve_json(|api, (Path(scid), Body(request))| async move { api.splice_channel(scid, true, request).await }),
        Route::post("/v1/rebalance", "rebalanceChannels", "Moves funds between two channels by the cheaper method.")
            .serve_json(|api, Body(request)| async move { api.rebalance_channels(request).await }),
        Route::post("/v1/chanpolicy", "updatePolicy", "Changes fees and limits.")
            .serve_json(|api, Body(update)| async move { api.update_policy(update).await }),
        Route::post(
            "/v1/transfers",
            "transferFunds",
            "Moves funds to another ledger account, and waits for the ledger.",
        )
        .serve_json(|api, Body(transfer)| async move { api.transfer_funds(transfer).await }),
        Route::get("/v1/htlcs", "listHtlcs", "The pending HTLCs.")
            .serve_json(|api, Query(query)| async move { api.list_htlcs(query).await }),
        Route::get("/v1/watchtower", "getWatchtowerResponses", "What a watchtower submits if a peer force-closes.")
            .serve_json(|api, ()| async move { api.get_watchtower_responses().await }),
        Route::get("/v1/admission", "getAdmission", "Bucket usage and reputation.")
            .serve_json(|api, ()| async move { api.get_admission().await }),
        Route::get("/v1/alerts", "listAlerts", "Possible attacks, newest first.")
            .serve_json(|api, ()| async move { api.list_alerts().await }),
    ]
}

fn list_graph_endpoints() -> Vec<Endpoint> {
    vec![
        Route::get("/v1/graph/nodes", "listGraphNodes", "The announced nodes of the network, by id.")
            .serve_json(|api, Query(query)| async move { api.list_graph_nodes(query).await }),
        Route::get("/v1/graph/nodes/{node_id}", "getGraphNode", "One node of the network.")
            .serve_json(|api, Path(node_id)| async move { api.get_graph_node(node_id).await }),
        Route::get("/v1/graph/channels", "listGraphChannels", "The open channels of the network, by scid.")
            .serve_json(|api, Query(query)| async move { api.list_graph_channels(query).await }),
        Route::get("/v1/graph/channels/{scid}", "getGraphChannel", "One channel of the network with its policies.")
            .serve_json(|api, Path(scid)| async move { api.get_graph_channel(scid).await }),
        Route::get("/v1/routes", "quoteRoutes", "The route that a payment would take now, and its fees.")
            .serve_json(|api, Query(query)| async move { api.quote_routes(query).await }),
    ]
}

fn list_invoice_endpoints() -> Vec<Endpoint> {
    let post = |path, operation_id, summary| {
        Route::post(path, operation_id, summary)
            .set_scope(Scope::Invoice)
            .allow_unconfirmed_tokens()
            .require_node_records()
    };
    vec![
        Route::get(
            "/v1/invoices",
            "listInvoices",
            "The invoices, the feed of settlements, or the invoice with a label.",
        )
        .require_node_records()
        .serve_json(|api, selection| async move { api.select_invoices(selection).await }),
        post("/v1/invoices", "createInvoice", "Creates an invoice. Idempotent with a label.")
            .serve_json(|api, Body(request)| async move { api.create_invoice(request).await }),
        post("/v1/invoices/batch", "createInvoices", "Creates up to 1000 invoices.")
            .serve_json(|api, Body(batch)| async move { api.enqueue_invoices(batch).await?.await }),
        Route::get("/v1/invoices/{payment_hash}", "getInvoice", "One invoice.")
            .require_node_records()
            .serve_json(|api, Path(hash)| async move { api.get_invoice(hash).await }),
        post("/v1/invoices/{payment_hash}/settle", "settleInvoice", "Reveals the preimage of a held payment.")
            .serve_json(|api, (Path(hash), Body(request))| async move { api.settle_invoice(hash, request).await }),
        post(
            "/v1/invoices/{payment_hash}/cancel",
            "cancelInvoice",
            "Cancels an invoice and fails its payment. The status stays open or accepted until that payment has ended.",
        )
        .serve_json(|api, (Path(hash), EmptyBody {})| async move { api.cancel_invoice(hash).await }),
        Route::get("/v1/decode/{invoice}", "decodeInvoice", "Verifies and decodes an invoice.")
            .serve_json(|api, Path::<String>(text)| async move { api.decode_invoice(&text) }),
    ]
}

fn list_payment_endpoints() -> Vec<Endpoint> {
    vec![
        Route::get("/v1/payments", "listPayments", "The payments, or the feed of their results.")
            .require_node_records()
            .serve_json(|api, selection| async move { api.select_payments(selection).await }),
        Route::post("/v1/payments", "sendPayment", "Pays an invoice. Idempotent.")
            .allow_unconfirmed_tokens()
            .require_node_records()
            .serve_json(|api, (Wait(wait), request)| async move { api.send_payment(request, wait?).await }),
        Route::post(
            "/v1/keysend",
            "sendKeysend",
            "Pays a node without an invoice. Idempotent with an idempotency_key.",
        )
        .allow_unconfirmed_tokens()
        .require_node_records()
        .serve_json(|api, (Wait(wait), request)| async move { api.send_keysend(request, wait?).await }),
        Route::get("/v1/payments/{idempotency_key}", "getPayment", "One payment.")
            .require_node_records()
            .serve_json(|api, (Path(key), Wait(wait))| async move { api.get_payment(key, wait?).await }),
        Route::post(
            "/v1/pipeline",
            "openPipeline",
            "Runs many commands over one request. Paying needs the admin token.",
        )
        .set_scope(Scope::Invoice)
        .allow_unconfirmed_tokens()
        .require_node_records()
        .serve_duplex(
            |operation| operation.set_request_body::<PipelineRequest>(NDJSON_CONTENT_TYPE),
            |operation| operation.set_response_body::<PipelineResponse>(NDJSON_CONTENT_TYPE),
            |call| {
                Box::pin(async move {
                    call.require_wait_permit()?;
                    Ok(call.api.open_pipeline(call.request, call.scope).await)
                })
            },
        ),
    ]
}

fn list_forward_endpoints() -> Vec<Endpoint> {
    let get = |path, operation_id, summary| Route::get(path, operation_id, summary).require_node_records();
    vec![
        get("/v1/forwards", "listForwards", "The forward history, refusals included.")
            .serve_json(|api, Query(query)| async move { api.list_forwards(query).await }),
        get("/v1/forwards.csv", "exportForwards", "Every matching forward, whatever the limit.").serve_response(
            |operation| operation.set_response_type("text/csv"),
            |api, (Query(query), client)| async move { api.export_forwards(query, client).await },
        ),
        get("/v1/forwards/{index}", "getForward", "One forward with the explanation of its refusal.")
            .serve_json(|api, Path(index)| async move { api.get_forward(index).await }),
        get("/v1/movements", "listMovements", "The books: every change of the node's funds.")
            .serve_json(|api, Query(query)| async move { api.list_movements(query).await }),
        get("/v1/movements.csv", "exportMovements", "Every matching movement, whatever the limit.").serve_response(
            |operation| operation.set_response_type("text/csv"),
            |api, (Query(query), client)| async move { api.export_movements(query, client).await },
        ),
        get("/v1/fees", "getFeeReport", "Forward counts and income by channel.")
            .serve_json(|api, Query(range)| async move { api.get_fee_report(range).await }),
        get("/v1/fees/series", "getFeeSeries", "Forward counts and income over time.")
            .serve_json(|api, Query(query)| async move { api.get_fee_series(query).await }),
    ]
}
