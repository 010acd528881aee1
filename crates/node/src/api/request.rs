//! Parses paths, query strings and bodies, with errors that name the field.

use std::{fmt::Display, str::FromStr};

use bytes::Bytes;
use http_body_util::{BodyExt, LengthLimitError, Limited};
use sablewire_api::{ApiError, ErrorCode, MAX_PAGE_LIMIT};
use serde::de::DeserializeOwned;

use super::{Api, ApiResult};
use crate::{limits::MAX_BODY_BYTES, token::Scope};

pub type Request = hyper::Request<hyper::body::Incoming>;

/// The body of a request that has no fields.
#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EmptyBody {}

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

pub fn parse_path_segment<T: FromStr<Err: Display>>(name: &str, segment: &str) -> ApiResult<T> {
    let text = percent_encoding::percent_decode_str(segment).decode_utf8_lossy();
    text.parse().map_err(|error| reject_argument(format!("{name} {text:?}: {error}")))
}

pub fn parse_query<T: DeserializeOwned>(request: &Request) -> ApiResult<T> {
    let pairs = form_urlencoded::parse(request.uri().query().unwrap_or_default().as_bytes());
    serde_path_to_error::deserialize(serde_urlencoded::Deserializer::new(pairs)).map_err(reject_argument)
}

pub fn validate_page_limit(limit: usize) -> ApiResult<()> {
    match limit {
        1..=MAX_PAGE_LIMIT => Ok(()),
        _ => Err(reject_argument(format!("limit {limit} is outside 1 to {MAX_PAGE_LIMIT}"))),
    }
}

impl Api {
    pub(super) async fn read_body(&self, request: Request) -> ApiResult<Bytes> {
        match tokio::time::timeout(self.read_timeout, Limited::new(request.into_body(), MAX_BODY_BYTES).collect()).await
        {
            Ok(Ok(body)) => Ok(body.to_bytes()),
            Ok(Err(error)) if error.is::<LengthLimitError>() => Err(ApiError::new(
                ErrorCode::PayloadTooLarge,
                format!("the request body exceeds {MAX_BODY_BYTES} bytes"),
            )),
            Ok(Err(error)) => Err(reject_argument(format!("cannot read the request body: {error}"))),
            Err(_) => Err(reject_argument(format!("the request body did not arrive within {:?}", self.read_timeout))),
        }
    }

    pub(super) async fn read_json<T: DeserializeOwned>(&self, request: Request) -> ApiResult<T> {
        parse_json(&self.read_body(request).await?)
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
