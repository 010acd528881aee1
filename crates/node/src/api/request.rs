//! The inputs of handlers: path parameters, query strings and bodies, with errors that name the field.

use std::{fmt::Display, str::FromStr, sync::Arc};

use bytes::Bytes;
use http_body_util::{BodyExt, LengthLimitError, Limited};
use sablewire_api::{ApiError, ErrorCode, MAX_PAGE_LIMIT};
use schemars::JsonSchema;
use serde::de::DeserializeOwned;

use super::{Api, ApiResult, openapi::Operation, quota::WaitRefusal, response::JSON_CONTENT_TYPE};
use crate::{limits::MAX_BODY_BYTES, token::Scope};

pub type Request = hyper::Request<hyper::body::Incoming>;

/// A request that may use its endpoint.
pub struct Call {
    pub api: Arc<Api>,
    pub request: Request,
    pub scope: Scope,
    /// The name and the percent-encoded value.
    pub path_parameter: Option<(String, String)>,
}

/// A part of a request that a handler takes. A pair of inputs is an input.
pub trait Input: Sized + Send + 'static {
    const HAS_QUERY: bool = false;

    fn extract(call: &mut Call) -> impl Future<Output = ApiResult<Self>> + Send;

    fn describe(_: &mut Operation) {}
}

/// The only parameter of the path.
pub struct Path<T>(pub T);
pub struct Query<T>(pub T);
pub struct Body<T>(pub T);
/// The input of a handler whose response can take arbitrarily long.
pub struct WaitPermit;

/// The body of a request that has no fields.
#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EmptyBody {}

impl Input for () {
    async fn extract(_: &mut Call) -> ApiResult<Self> {
        Ok(())
    }
}

impl<A: Input, B: Input> Input for (A, B) {
    const HAS_QUERY: bool = A::HAS_QUERY || B::HAS_QUERY;

    async fn extract(call: &mut Call) -> ApiResult<Self> {
        Ok((A::extract(call).await?, B::extract(call).await?))
    }

    fn describe(operation: &mut Operation) {
        A::describe(operation);
        B::describe(operation);
    }
}

impl<T: FromStr<Err: Display> + JsonSchema + Send + 'static> Input for Path<T> {
    async fn extract(call: &mut Call) -> ApiResult<Self> {
        let (name, segment) = call.path_parameter.as_ref().expect("the endpoint's path has a parameter");
        let text = percent_encoding::percent_decode_str(segment).decode_utf8_lossy();
        text.parse().map(Self).map_err(|error| reject_argument(format!("{name} {text:?}: {error}")))
    }

    fn describe(operation: &mut Operation) {
        operation.add_path_parameter::<T>();
    }
}

impl<T: DeserializeOwned + JsonSchema + Send + 'static> Input for Query<T> {
    const HAS_QUERY: bool = true;

    async fn extract(call: &mut Call) -> ApiResult<Self> {
        let pairs = form_urlencoded::parse(call.request.uri().query().unwrap_or_default().as_bytes());
        serde_path_to_error::deserialize(serde_urlencoded::Deserializer::new(pairs)).map(Self).map_err(reject_argument)
    }

    fn describe(operation: &mut Operation) {
        operation.add_query_parameters::<T>();
    }
}

impl<T: DeserializeOwned + JsonSchema + Send + 'static> Input for Body<T> {
    async fn extract(call: &mut Call) -> ApiResult<Self> {
        parse_json(&call.read_body().await?).map(Self)
    }

    fn describe(operation: &mut Operation) {
        operation.set_request_body::<T>(JSON_CONTENT_TYPE);
    }
}

impl Input for WaitPermit {
    async fn extract(call: &mut Call) -> ApiResult<Self> {
        call.require_wait_permit().map(|()| Self)
    }
}

impl Input for EmptyBody {
    async fn extract(call: &mut Call) -> ApiResult<Self> {
        parse_json(&call.read_body().await?)
    }
}

pub fn reject_argument(message: impl ToString) -> ApiError {
    ApiError::new(ErrorCode::InvalidArgument, message)
}

pub fn require_scope(actual: Scope, required: Scope) -> ApiResult<()> {
    if actual >= required {
        return Ok(());
    }
    let message = format!("the request needs the {} token, not the {} token", required.name(), actual.name());
    Err(ApiError::new(ErrorCode::PermissionDenied, message))
}

pub fn validate_page_limit(limit: usize) -> ApiResult<()> {
    match limit {
        1..=MAX_PAGE_LIMIT => Ok(()),
        _ => Err(reject_argument(format!("limit {limit} is outside 1 to {MAX_PAGE_LIMIT}"))),
    }
}

impl Call {
    /// Call it before a response that can take arbitrarily long.
    pub fn require_wait_permit(&self) -> ApiResult<()> {
        self.request.extensions().get::<WaitRefusal>().map_or(Ok(()), |refusal| Err(refusal.0.clone()))
    }

    pub async fn read_body(&mut self) -> ApiResult<Bytes> {
        let read_timeout = self.api.read_timeout;
        match tokio::time::timeout(read_timeout, Limited::new(self.request.body_mut(), MAX_BODY_BYTES).collect()).await
        {
            Ok(Ok(body)) => Ok(body.to_bytes()),
            Ok(Err(error)) if error.is::<LengthLimitError>() => Err(ApiError::new(
                ErrorCode::PayloadTooLarge,
                format!("the request body exceeds {MAX_BODY_BYTES} bytes"),
            )),
            Ok(Err(error)) => Err(reject_argument(format!("cannot read the request body: {error}"))),
            Err(_) => Err(reject_argument(format!("the request body did not arrive within {read_timeout:?}"))),
        }
    }
}

/// Reads an empty body as `{}`.
pub fn parse_json<T: DeserializeOwned>(body: &[u8]) -> ApiResult<T> {
    let body = if body.is_empty() { b"{}" } else { body };
    serde_json::from_slice(body).map_err(|error| {
        // Tracking the path allocates for every field, so only an invalid request pays for it.
        let result = serde_path_to_error::deserialize::<_, T>(&mut serde_json::Deserializer::from_slice(body));
        result.map_or_else(reject_argument, |_| reject_argument(error))
    })
}
