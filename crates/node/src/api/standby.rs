//! What a member of a pair adds to each request: only the primary answers for the node, and each response names the other.

use std::sync::Arc;

use hyper::header::HeaderValue;
use sablewire_api::{INCARNATION_HEADER, MemberRole, PARTNER_HEADER};

use super::{
    Api,
    request::Request,
    response::{Response, build_error_response},
};
use crate::token::Scope;

/// These concern the process and not the node.
const MEMBER_PATHS: [&str; 6] = [
    "/v1/standby",
    "/v1/standby/switchover",
    "/v1/standby/remove",
    "/v1/standby/stop",
    "/v1/faults/isolation",
    "/metrics",
];

impl Api {
    pub(super) async fn route_member_request(self: Arc<Self>, request: Request, scope: Scope) -> Response {
        let pair = Arc::clone(&self.pair);
        let respond = async {
            let is_for_node = !MEMBER_PATHS.contains(&request.uri().path());
            let guard = if is_for_node { Some(pair.admit_request().await?) } else { None };
            // The response to a stop follows its handover, which must not wait for it.
            let _guard = guard.filter(|_| request.uri().path() != "/v1/stop");
            self.route_request(request, scope).await
        };
        let mut response = respond.await.unwrap_or_else(build_error_response);
        let status = pair.get_status();
        if let Some(address) = status.partner_api_address.and_then(|address| HeaderValue::try_from(address).ok()) {
            response.headers_mut().insert(PARTNER_HEADER, address);
            response.headers_mut().insert(INCARNATION_HEADER, status.incarnation.into());
        }
        response
    }

    /// Returns false for a standby, which has no driver, and for a candidate, whose driver may confirm nothing.
    pub(super) fn is_driver_serving(&self) -> bool {
        !self.pair.is_member() || self.pair.get_status().role == MemberRole::Primary
    }
}
