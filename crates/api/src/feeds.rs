//! The queries of the two durable feeds.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{DEFAULT_PAGE_LIMIT, MAX_PAGE_LIMIT};

pub const DEFAULT_FEED_TIMEOUT_MS: u32 = 30_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct FeedQuery {
    /// For invoices: lists the settled ones from this index on, in the order of their settlement. It combines only with
    /// `limit`, `wait` and `timeout_ms`.
    pub settle_index: Option<u64>,
    /// For payments: lists the finished ones from this index on, in the order of their results. It combines only with
    /// `limit`, `wait` and `timeout_ms`.
    pub result_index: Option<u64>,
    #[schemars(range(min = 1, max = MAX_PAGE_LIMIT))]
    pub limit: usize,
    /// Waits until the feed has passed the index, or for `timeout_ms`. The page's `next_index` is then never null.
    pub wait: bool,
    /// The longest wait, after which the page is empty.
    pub timeout_ms: u32,
}

impl Default for FeedQuery {
    fn default() -> Self {
        let (limit, timeout_ms) = (DEFAULT_PAGE_LIMIT, DEFAULT_FEED_TIMEOUT_MS);
        Self { settle_index: None, result_index: None, limit, wait: false, timeout_ms }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct LabelQuery {
    /// Lists only the invoice with this label, if there is one. It combines with no other parameter.
    pub label: String,
}
