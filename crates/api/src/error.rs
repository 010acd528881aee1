//! The errors of commands and requests.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

const DAMAGE_SEPARATOR: &str = ", but results are missing: ";

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CommandError {
    #[error("{0}")]
    InvalidArgument(String),
    #[error("{0}")]
    NotFound(String),
    /// The request contradicts the node's state, and repeating it does not help.
    #[error("{0}")]
    Conflict(String),
    /// The request had no effect and can succeed later.
    #[error("{0}")]
    Unavailable(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    InvalidArgument,
    Unauthenticated,
    PermissionDenied,
    NotFound,
    /// The request contradicts the node's state, and repeating it does not help.
    Conflict,
    PayloadTooLarge,
    /// The outcome of the request is unknown.
    Internal,
    /// The request had no effect and can succeed later.
    Unavailable,
    /// The request had no effect. Send it to the other member of the pair.
    NotPrimary,
}

/// The body of every response with an error status.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema, thiserror::Error)]
#[error("{message}")]
pub struct ApiError {
    pub code: ErrorCode,
    pub message: String,
}

impl ApiError {
    /// A message can quote a value of the request, so it loses its middle beyond this length.
    pub const MAX_MESSAGE_BYTES: usize = 1024;

    pub fn new(code: ErrorCode, message: impl ToString) -> Self {
        let mut message = message.to_string();
        if message.len() > Self::MAX_MESSAGE_BYTES {
            const ELLIPSIS: &str = " […] ";
            let part_length = (Self::MAX_MESSAGE_BYTES - ELLIPSIS.len()) / 2;
            let head = (0..=part_length).rev().find_map(|length| message.get(..length));
            let tail = (message.len() - part_length..).find_map(|index| message.get(index..));
            message = [head, tail].map(Option::unwrap_or_default).join(ELLIPSIS);
        }
        Self { code, message }
    }

    /// Makes a `NotFound` error name the first of the unreadable files in `damage`, which may hold the item.
    pub fn add_damage(self, damage: &[String]) -> Self {
        match damage.first().filter(|_| self.code == ErrorCode::NotFound) {
            Some(damage) => Self { message: format!("{self}{DAMAGE_SEPARATOR}{damage}"), ..self },
            None => self,
        }
    }

    /// Returns whether the node has no such item, and no unreadable file that may hold it.
    pub fn is_item_absent(&self) -> bool {
        self.code == ErrorCode::NotFound && !self.message.contains(DAMAGE_SEPARATOR)
    }
}

impl From<CommandError> for ApiError {
    fn from(error: CommandError) -> Self {
        let code = match error {
            CommandError::InvalidArgument(_) => ErrorCode::InvalidArgument,
            CommandError::NotFound(_) => ErrorCode::NotFound,
            CommandError::Conflict(_) => ErrorCode::Conflict,
            CommandError::Unavailable(_) => ErrorCode::Unavailable,
        };
        Self::new(code, error)
    }
}
