//! Authenticates a request and selects its handler.

use std::sync::{Arc, LazyLock};

use hyper::{
    Method,
    header::{self, HeaderValue},
};
use sablewire_api::{ApiError, ErrorCode};

use super::{
    Api, ApiResult,
    endpoint::Endpoint,
    openapi,
    quota::ClientConnection,
    request::{Call, Request, reject_argument, require_scope},
    response::{JSON_CONTENT_TYPE, Response, build_error_response, build_text_response},
    routes::list_endpoints,
};
use crate::token::Scope;

static ROUTERS: LazyLock<Vec<(Method, matchit::Router<Endpoint>)>> = LazyLock::new(|| {
    let mut routers = vec![(Method::GET, matchit::Router::new()), (Method::POST, matchit::Router::new())];
    for endpoint in list_endpoints() {
        let (_, router) =
            routers.iter_mut().find(|(method, _)| *method == endpoint.route.method).expect("a known method");
        router.insert(endpoint.route.path, endpoint).expect("the paths are valid and distinct");
    }
    routers
});
static OPENAPI_DOCUMENT: LazyLock<String> =
    LazyLock::new(|| format!("{:#}\n", openapi::build_document(&list_endpoints())));

/// Returns the content type and the content of a file that needs no token. These hold nothing about the node.
fn find_asset(path: &str) -> Option<(&'static str, &'static str)> {
    const SCRIPT_TYPE: &str = "text/javascript; charset=utf-8";
    Some(match path {
        "/" => ("text/html; charset=utf-8", include_str!("../../assets/dashboard.html")),
        "/dashboard.css" => ("text/css; charset=utf-8", include_str!("../../assets/dashboard.css")),
        "/dashboard.js" => (SCRIPT_TYPE, include_str!("../../assets/dashboard.js")),
        "/chart.js" => (SCRIPT_TYPE, include_str!("../../assets/chart.js")),
        "/client.js" => (SCRIPT_TYPE, include_str!("../../assets/client.js")),
        "/elements.js" => (SCRIPT_TYPE, include_str!("../../assets/elements.js")),
        "/lists.js" => (SCRIPT_TYPE, include_str!("../../assets/lists.js")),
        "/panels.js" => (SCRIPT_TYPE, include_str!("../../assets/panels.js")),
        "/table.js" => (SCRIPT_TYPE, include_str!("../../assets/table.js")),
        "/openapi.json" => (JSON_CONTENT_TYPE, &OPENAPI_DOCUMENT),
        _ => return None,
    })
}

/// Also returns the name and the value of the path's parameter.
fn find_endpoint(request: &Request) -> ApiResult<(&'static Endpoint, Option<(String, String)>)> {
    let (method, path) = (request.method(), request.uri().path());
    // hyper omits the body of a response to `HEAD`.
    let router = ROUTERS.iter().find(|(key, _)| key == method || (key == Method::GET && method == Method::HEAD));
    let route = router.and_then(|(_, router)| router.at(path).ok());
    let route = route.ok_or_else(|| ApiError::new(ErrorCode::NotFound, format!("no endpoint {method} {path}")))?;
    Ok((route.value, route.params.iter().next().map(|(name, value)| (name.to_owned(), value.to_owned()))))
}

impl Api {
    pub(super) async fn handle_request(
        self: Arc<Self>,
        mut request: Request,
        client: &ClientConnection<'_>,
    ) -> Response {
        if !self.tokens.is_confirmed() {
            Box::pin(self.tokens.wait_for_confirmation()).await;
        }
        let scope = self.authenticate(&request).ok_or_else(|| {
            let message = "the header `Authorization: Bearer <token>` is missing, or the token is invalid";
            ApiError::new(ErrorCode::Unauthenticated, message)
        });
        let wait_refusal = match scope {
            Ok(scope) => client.admit_scope(scope).await.err(),
            Err(_) => None,
        };
        let is_last_request = scope.is_err() || wait_refusal.is_some();
        wait_refusal.into_iter().for_each(|refusal| _ = request.extensions_mut().insert(refusal));
        let mut response = match (find_asset(request.uri().path()), scope) {
            (Some((content_type, content)), _) => build_text_response(content_type, content),
            (None, Ok(scope)) if self.pair.is_member() => Box::pin(self.route_member_request(request, scope)).await,
            (None, Ok(scope)) => self.route_request(request, scope).await.unwrap_or_else(build_error_response),
            (None, Err(error)) => build_error_response(error),
        };
        if is_last_request {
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
        let (endpoint, path_parameter) = find_endpoint(&request)?;
        require_scope(scope, endpoint.route.scope)?;
        if endpoint.route.requires_confirmed_tokens {
            self.require_confirmed_tokens()?;
        }
        if let Some(query) = request.uri().query().filter(|query| !query.is_empty() && !endpoint.has_query) {
            let (method, path) = (request.method(), request.uri().path());
            return Err(reject_argument(format!("{method} {path} has no query parameters, found {query:?}")));
        }
        if endpoint.route.uses_node_records {
            self.pair.require_node_records().await?;
        }
        (endpoint.handle)(Call { api: self, request, scope, path_parameter }).await
    }
}
