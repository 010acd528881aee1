//! One call of the API. Its handler's types determine both how a request is parsed and how the call is documented.

use std::{pin::Pin, sync::Arc};

use hyper::Method;
use schemars::JsonSchema;
use serde::Serialize;

use super::{
    Api, ApiResult,
    openapi::Operation,
    request::{Call, Input},
    response::{JSON_CONTENT_TYPE, Response, build_json_response},
};
use crate::token::Scope;

type ResponseFuture = Pin<Box<dyn Future<Output = ApiResult<Response>> + Send>>;
type Handler = Box<dyn Fn(Call) -> ResponseFuture + Send + Sync>;

/// An endpoint that has no handler yet.
pub struct Route {
    pub method: Method,
    pub path: &'static str,
    pub operation_id: &'static str,
    pub summary: &'static str,
    /// The narrowest token that may call it.
    pub scope: Scope,
    pub requires_confirmed_tokens: bool,
    pub uses_node_records: bool,
}

pub struct Endpoint {
    pub route: Route,
    pub has_query: bool,
    pub handle: Handler,
    pub describe_input: fn(&mut Operation),
    pub describe_output: fn(&mut Operation),
}

impl Route {
    /// Accepts every token.
    pub fn get(path: &'static str, operation_id: &'static str, summary: &'static str) -> Self {
        let (method, scope) = (Method::GET, Scope::ReadOnly);
        Self { method, path, operation_id, summary, scope, requires_confirmed_tokens: false, uses_node_records: false }
    }

    /// Needs the admin token.
    pub fn post(path: &'static str, operation_id: &'static str, summary: &'static str) -> Self {
        Self { method: Method::POST, ..Self::get(path, operation_id, summary).set_scope(Scope::Admin) }
    }

    /// A token that is wider than the read-only one must also be known not to be revoked.
    pub fn set_scope(self, scope: Scope) -> Self {
        Self { scope, requires_confirmed_tokens: scope > Scope::ReadOnly, ..self }
    }

    /// For a change that moves no funds, reveals no secret and alters no record, and for handlers that check the tokens
    /// themselves, after they have rejected a request that can never succeed.
    pub fn allow_unconfirmed_tokens(self) -> Self {
        Self { requires_confirmed_tokens: false, ..self }
    }

    /// For a call that creates or reads records that only a data directory has.
    pub fn require_node_records(self) -> Self {
        Self { uses_node_records: true, ..self }
    }

    /// Responds with the handler's result as JSON.
    pub fn serve_json<I: Input, O: Serialize + JsonSchema, F: Future<Output = ApiResult<O>> + Send + 'static>(
        self,
        handler: fn(Arc<Api>, I) -> F,
    ) -> Endpoint {
        let respond = move |api, input| {
            let result = handler(api, input);
            async { result.await.map(build_json_response) }
        };
        self.serve_response(|operation| operation.set_response_body::<O>(JSON_CONTENT_TYPE), respond)
    }

    /// For a handler that builds its own response.
    pub fn serve_response<I: Input, F: Future<Output = ApiResult<Response>> + Send + 'static>(
        self,
        describe_output: fn(&mut Operation),
        handler: impl Fn(Arc<Api>, I) -> F + Copy + Send + Sync + 'static,
    ) -> Endpoint {
        let handle = move |mut call: Call| -> ResponseFuture {
            Box::pin(async move {
                let input = I::extract(&mut call).await?;
                handler(call.api, input).await
            })
        };
        Endpoint {
            route: self,
            has_query: I::HAS_QUERY,
            handle: Box::new(handle),
            describe_input: I::describe,
            describe_output,
        }
    }

    /// For a handler that reads the request's body while it responds.
    pub fn serve_duplex(
        self,
        describe_input: fn(&mut Operation),
        describe_output: fn(&mut Operation),
        handler: fn(Call) -> ResponseFuture,
    ) -> Endpoint {
        Endpoint { route: self, has_query: false, handle: Box::new(handler), describe_input, describe_output }
    }
}
