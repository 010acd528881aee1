//! The options that select a page, a time range or a set of forwards.

use std::time::SystemTime;

use sablewire_api::{ForwardQuery, ForwardStatus, PageQuery, TimeRange};
use sablewire_proto::{Scid, Timestamp};

#[derive(clap::Args)]
pub struct PageOptions {
    /// The index of the first item.
    #[arg(long)]
    pub start_index: Option<u64>,
    /// The most items to print, up to 1000.
    #[arg(long, default_value_t = PageQuery::default().limit)]
    pub limit: usize,
}

#[derive(clap::Args)]
pub struct TimeOptions {
    /// Only forwards resolved at or after this Unix time in milliseconds.
    #[arg(long)]
    start_ms: Option<Timestamp>,
    /// Only forwards resolved before this Unix time in milliseconds.
    #[arg(long)]
    end_ms: Option<Timestamp>,
    /// Only forwards resolved in the last HOURS hours.
    #[arg(long, value_name = "HOURS", conflicts_with = "start_ms")]
    last_hours: Option<u32>,
}

impl TimeOptions {
    pub fn to_range(&self) -> TimeRange {
        let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let recent_start = self.last_hours.map(|hours| Timestamp(now_ms.saturating_sub(u64::from(hours) * 3_600_000)));
        TimeRange { start_ms: self.start_ms.or(recent_start), end_ms: self.end_ms }
    }
}

#[derive(clap::Args)]
pub struct ForwardFilter {
    /// settled, failed (downstream) or local_failed (refused by this node).
    #[arg(long, value_parser = |text: &str| serde_json::from_value::<ForwardStatus>(text.into()))]
    status: Option<ForwardStatus>,
    /// Only forwards that arrived on this channel.
    #[arg(long, value_name = "SCID")]
    incoming_scid: Option<Scid>,
    /// Only forwards that left, or were meant to leave, on this channel.
    #[arg(long, value_name = "SCID")]
    outgoing_scid: Option<Scid>,
    #[command(flatten)]
    time: TimeOptions,
}

impl ForwardFilter {
    pub fn to_query(&self) -> ForwardQuery {
        let (&Self { status, incoming_scid, outgoing_scid, .. }, TimeRange { start_ms, end_ms }) =
            (self, self.time.to_range());
        ForwardQuery { status, incoming_scid, outgoing_scid, start_ms, end_ms, ..ForwardQuery::default() }
    }
}
