//! Authenticates a request and selects its handler.

use std::sync::Arc;

use hyper::header::{self, HeaderValue};
use sablewire_api::{ApiError, ErrorCode};

use super::{
    Api, ApiResult,
    quota::ClientConnection,
    request::{EmptyBody, Request, parse_path_segment, parse_query, reject_argument, require_scope},
    response::{Response, build_error_response, build_json_response, build_text_response},
};
use crate::token::Scope;

/// The path, content type and content of the files that need no token. They hold nothing about the node.
const ASSETS: [(&str, &str, &str); 4] = [
    ("/", "text/html; charset=utf-8", include_str!("../../assets/dashboard.html")),
    ("/dashboard.css", "text/css; charset=utf-8", include_str!("../../assets/dashboard.css")),
    ("/dashboard.js", "text/javascript; charset=utf-8", include_str!("../../assets/dashboard.js")),
    ("/openapi.json", "application/json", include_str!("../../assets/openapi.json")),
];

fn has_query_parameters(route: (&str, &[&str])) -> bool {
    matches!(
        route,
        ("GET", ["v1", "events" | "invoices" | "forwards" | "forwards.csv" | "fees"]) | (_, ["v1", "payments", ..])
    )
}

/// Returns false if a change through this path moves no funds, reveals no secret and alters no record, and for payments and
/// invoices, whose handlers first reject a request that can never succeed.
fn requires_confirmed_tokens(segments: &[&str]) -> bool {
    !matches!(segments, ["v1", "drain" | "stop" | "standby" | "faults" | "payments" | "invoices" | "pipeline", ..])
}

/// Returns whether this path creates or reads records that only a data directory has.
fn uses_node_records(segments: &[&str]) -> bool {
    matches!(
        segments,
        ["v1", "payments" | "invoices" | "pipeline" | "forwards" | "forwards.csv" | "fees" | "backup", ..]
    )
}

impl Api {
    pub(super) async fn handle_request(self: Arc<Self>, request: Request, client: &ClientConnection<'_>) -> Response {
        if !self.tokens.is_confirmed() {
            Box::pin(self.tokens.wait_for_confirmation()).await;
        }
        let scope = self.authenticate(&request).ok_or_else(|| {
            let message = "the header `Authorization: Bearer <token>` is missing, or the token is invalid";
            ApiError::new(ErrorCode::Unauthenticated, message)
        });
        let scope = scope.and_then(|scope| client.admit_scope(scope).map(|()| scope));
        let is_refused = scope.is_err();
        let mut response = match (ASSETS.iter().find(|(path, ..)| *path == request.uri().path()), scope) {
            (Some((_, content_type, content)), _) => build_text_response(content_type, *content),
            (None, Ok(scope)) if self.pair.is_member() => Box::pin(self.route_member_request(request, scope)).await,
            (None, Ok(scope)) => self.route_request(request, scope).await.unwrap_or_else(build_error_response),
            (None, Err(error)) => build_error_response(error),
        };
        if is_refused {
            response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
        }
        response
    }

    pub(super) fn require_confirmed_tokens(&self) -> ApiResult<()> {
        let message = "the node has started from a data directory that may be out of date, and must reach the ledger \
                       to learn whether the token is revoked";
        if self.tokens.is_confirmed() { Ok(()) } else { Err(ApiError::new(ErrorCode::Unavailable, message)) }
    }

    fn authenticate(&self, request: &Request) -> Option<Scope> {
        let (scheme, token) = request.headers().get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
        self.tokens.find_scope(token.trim()).filter(|_| scheme.eq_ignore_ascii_case("bearer"))
    }

    pub(super) async fn route_request(self: Arc<Self>, request: Request, scope: Scope) -> ApiResult<Response> {
        let (method, uri) = (request.method().clone(), request.uri().clone());
        let segments: Vec<&str> = uri.path().split('/').skip(1).collect();
        // hyper omits the body of a response to `HEAD`.
        let route = (if method == hyper::Method::HEAD { "GET" } else { method.as_str() }, &segments[..]);
        let required_scope = match route {
            (_, ["v1", "backup"]) => Scope::Admin,
            ("GET", _) => Scope::ReadOnly,
            (_, ["v1", "invoices" | "pipeline", ..]) => Scope::Invoice,
            _ => Scope::Admin,
        };
        require_scope(scope, required_scope)?;
        if required_scope > Scope::ReadOnly && requires_confirmed_tokens(route.1) {
            self.require_confirmed_tokens()?;
        }
        if let Some(query) = uri.query().filter(|query| !query.is_empty() && !has_query_parameters(route)) {
            return Err(reject_argument(format!("{method} {} has no query parameters, found {query:?}", uri.path())));
        }
        if uses_node_records(route.1) {
            self.pair.require_node_records().await?;
        }

        let parse_hash = |segment| parse_path_segment("payment_hash", segment);
        Ok(match route {
            ("GET", ["v1", "getinfo"]) => build_json_response(self.get_info().await?),
            ("GET", ["v1", "events"]) => self.stream_events(parse_query(&request)?).await?,
            ("GET", ["v1", "backup"]) => self.download_backup(request).await?,
            ("POST", ["v1", "drain"]) => build_json_response(self.set_draining(self.read_json(request).await?).await?),
            ("POST", ["v1", "stop"]) => {
                self.read_json::<EmptyBody>(request).await?;
                build_json_response(self.stop_node().await?)
            }
            ("POST", ["v1", "faults", "isolation"]) => {
                build_json_response(self.set_isolated(self.read_json(request).await?).await?)
            }
            ("GET", ["v1", "trace"]) => build_json_response(self.get_trace().await?),
            ("GET", ["v1", "standby"]) => build_json_response(self.pair.get_status()),
            ("POST", ["v1", "standby", action @ ("switchover" | "remove" | "stop")]) => {
                self.read_json::<EmptyBody>(request).await?;
                build_json_response(match *action {
                    "switchover" => Box::pin(self.pair.switch_over()).await?,
                    "remove" => Box::pin(self.pair.remove_standby()).await?,
                    _ => self.stop_member().await?,
                })
            }
            ("GET", ["metrics"]) => self.render_metrics().await?,

            ("GET", ["v1", "peers"]) => build_json_response(self.list_peers().await?),
            ("POST", ["v1", "peers", node_id, "limits"]) => {
                let node_id = parse_path_segment("node_id", node_id)?;
                build_json_response(self.set_peer_limits(node_id, self.read_json(request).await?).await?)
            }
            ("GET", ["v1", "channels"]) => build_json_response(self.list_channels().await?),
            ("POST", ["v1", "channels"]) => {
                build_json_response(self.open_channel(self.read_json(request).await?).await?)
            }
            ("POST", ["v1", "channels", scid, "close"]) => {
                let scid = parse_path_segment("scid", scid)?;
                build_json_response(self.close_channel(scid, self.read_json(request).await?).await?)
            }
            ("POST", ["v1", "chanpolicy"]) => {
                build_json_response(self.update_policy(self.read_json(request).await?).await?)
            }
            ("POST", ["v1", "transfers"]) => {
                build_json_response(self.transfer_funds(self.read_json(request).await?).await?)
            }
            ("GET", ["v1", "htlcs"]) => build_json_response(self.list_htlcs().await?),
            ("GET", ["v1", "admission"]) => build_json_response(self.get_admission().await?),
            ("GET", ["v1", "alerts"]) => build_json_response(self.list_alerts().await?),

            ("GET", ["v1", "invoices"]) => build_json_response(self.list_invoices(parse_query(&request)?).await?),
            ("POST", ["v1", "invoices"]) => {
                build_json_response(self.create_invoice(self.read_json(request).await?).await?)
            }
            ("POST", ["v1", "invoices", "batch"]) => {
                build_json_response(self.enqueue_invoices(self.read_json(request).await?).await?.await?)
            }
            ("GET", ["v1", "invoices", hash]) => build_json_response(self.get_invoice(parse_hash(hash)?).await?),
            ("POST", ["v1", "invoices", hash, "settle"]) => {
                build_json_response(self.settle_invoice(parse_hash(hash)?, self.read_json(request).await?).await?)
            }
            ("POST", ["v1", "invoices", hash, "cancel"]) => {
                self.read_json::<EmptyBody>(request).await?;
                build_json_response(self.cancel_invoice(parse_hash(hash)?).await?)
            }
            ("GET", ["v1", "decode", invoice]) => build_json_response(self.decode_invoice(invoice)?),

            ("GET", ["v1", "payments"]) => build_json_response(self.list_payments(parse_query(&request)?).await?),
            ("POST", ["v1", "payments"]) => {
                let query = parse_query(&request)?;
                build_json_response(self.send_payment(&self.read_body(request).await?, query).await?)
            }
            ("GET", ["v1", "payments", key]) => {
                let key = parse_path_segment("idempotency_key", key)?;
                build_json_response(self.get_payment(key, parse_query(&request)?).await?)
            }
            ("POST", ["v1", "pipeline"]) => self.open_pipeline(request, scope).await,

            ("GET", ["v1", "forwards"]) => build_json_response(self.list_forwards(parse_query(&request)?).await?),
            ("GET", ["v1", "forwards.csv"]) => self.export_forwards(request).await?,
            ("GET", ["v1", "forwards", index]) => {
                build_json_response(self.get_forward(parse_path_segment("index", index)?).await?)
            }
            ("GET", ["v1", "fees"]) => build_json_response(self.get_fee_report(parse_query(&request)?).await?),
            _ => return Err(ApiError::new(ErrorCode::NotFound, format!("no endpoint {method} {}", uri.path()))),
        })
    }
}
