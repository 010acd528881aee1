//! The errors of an API call.

use sablewire_api::{ApiError, ErrorCode};

#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    /// The request was not sent.
    #[error("cannot connect to the node's API at {address}: {reason}")]
    NotConnected { address: String, reason: String },
    /// The node may have executed the request. Repeat a payment with the same idempotency key.
    #[error("the connection to the node ended before the response: {0}")]
    Interrupted(String),
    #[error("the node's response is malformed: {0}")]
    MalformedResponse(#[from] serde_json::Error),
    #[error(transparent)]
    Api(#[from] ApiError),
}

impl ClientError {
    /// Returns false only if the request certainly had no effect.
    pub fn may_have_executed(&self) -> bool {
        match self {
            Self::NotConnected { .. } => false,
            Self::Interrupted(_) | Self::MalformedResponse(_) => true,
            Self::Api(error) => error.code == ErrorCode::Internal,
        }
    }
}

impl From<hyper::Error> for ClientError {
    fn from(error: hyper::Error) -> Self {
        Self::Interrupted(error.to_string())
    }
}
