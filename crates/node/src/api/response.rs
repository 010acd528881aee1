//! Builds responses.

use bytes::Bytes;
use hyper::{
    StatusCode,
    header::{self, HeaderValue},
};
use sablewire_api::{ApiError, ErrorCode};
use sablewire_http::ndjson::{OutgoingBody, encode_line};
use serde::Serialize;

pub type Response = hyper::Response<OutgoingBody>;

pub const JSON_CONTENT_TYPE: &str = "application/json";
pub const NDJSON_CONTENT_TYPE: &str = "application/x-ndjson";

pub fn build_response(content_type: &'static str, body: OutgoingBody) -> Response {
    let mut response = Response::new(body);
    for (name, value) in [
        (header::CONTENT_TYPE, content_type),
        (header::CACHE_CONTROL, "no-store"),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::CONTENT_SECURITY_POLICY, "default-src 'self'; img-src data:; frame-ancestors 'none'"),
    ] {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    response
}

pub fn build_text_response(content_type: &'static str, text: impl Into<Bytes>) -> Response {
    build_response(content_type, OutgoingBody::Complete(Some(text.into())))
}

pub fn build_json_response(value: impl Serialize) -> Response {
    build_text_response(JSON_CONTENT_TYPE, encode_line(&value))
}

pub fn build_error_response(error: ApiError) -> Response {
    let mut response = build_json_response(&error);
    *response.status_mut() = match error.code {
        ErrorCode::InvalidArgument => StatusCode::BAD_REQUEST,
        ErrorCode::Unauthenticated => StatusCode::UNAUTHORIZED,
        ErrorCode::PermissionDenied => StatusCode::FORBIDDEN,
        ErrorCode::NotFound => StatusCode::NOT_FOUND,
        ErrorCode::Conflict => StatusCode::CONFLICT,
        ErrorCode::PayloadTooLarge => StatusCode::PAYLOAD_TOO_LARGE,
        ErrorCode::Internal => StatusCode::INTERNAL_SERVER_ERROR,
        ErrorCode::Unavailable | ErrorCode::NotPrimary => StatusCode::SERVICE_UNAVAILABLE,
    };
    if error.code == ErrorCode::Unauthenticated {
        response.headers_mut().insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
    }
    response
}
