//! The options that select a page, a time range or a set of forwards, invoices or payments.

use std::time::SystemTime;

use sablewire_api::{DEFAULT_PAGE_LIMIT, ForwardQuery, ForwardStatus, ListQuery, Page, TimeRange, parse_date};
use sablewire_proto::{Scid, Timestamp};
use serde::de::DeserializeOwned;

#[derive(clap::Args)]
pub struct PageOptions {
    /// The index of the first item.
    #[arg(long)]
    pub start_index: Option<u64>,
    /// The most items to print, up to 1000.
    #[arg(long, default_value_t = DEFAULT_PAGE_LIMIT)]
    pub limit: usize,
}

#[derive(clap::Args)]
pub struct TimeOptions {
    /// Only items from this day (UTC) or RFC 3339 time on, such as 2027-01-31. A forward has the time of its result.
    #[arg(long, value_name = "DATE", value_parser = parse_date, conflicts_with_all = ["start_ms", "last_hours"])]
    start: Option<Timestamp>,
    /// Only items before this day or time.
    #[arg(long, value_name = "DATE", value_parser = parse_date, conflicts_with = "end_ms")]
    end: Option<Timestamp>,
    /// Like --start, as a Unix time in milliseconds.
    #[arg(long)]
    start_ms: Option<Timestamp>,
    /// Like --end, as a Unix time in milliseconds.
    #[arg(long)]
    end_ms: Option<Timestamp>,
    /// Only items of the last HOURS hours.
    #[arg(long, value_name = "HOURS", conflicts_with = "start_ms")]
    last_hours: Option<u32>,
}

impl TimeOptions {
    pub fn to_range(&self) -> TimeRange {
        let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let recent_start = self.last_hours.map(|hours| Timestamp(now_ms.saturating_sub(u64::from(hours) * 3_600_000)));
        TimeRange { start_ms: self.start.or(self.start_ms).or(recent_start), end_ms: self.end.or(self.end_ms) }
    }
}

#[derive(clap::Args)]
pub struct ForwardFilter {
    /// settled, failed (downstream) or local_failed (refused by this node).
    #[arg(long, value_parser = parse_variant::<ForwardStatus>)]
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

pub fn parse_variant<T: DeserializeOwned>(text: &str) -> serde_json::Result<T> {
    serde_json::from_value(text.into())
}

#[derive(clap::Args)]
pub struct ListOptions {
    #[command(flatten)]
    time: TimeOptions,
    /// Start at the newest.
    #[arg(long)]
    reverse: bool,
    #[command(flatten)]
    page: PageOptions,
}

impl ListOptions {
    /// The options that only a list takes.
    pub const FILTER_IDS: [&str; 8] =
        ["status", "start", "end", "start_ms", "end_ms", "last_hours", "reverse", "start_index"];

    pub fn to_query<S>(&self, status: Option<S>) -> ListQuery<S> {
        let (PageOptions { start_index, limit }, TimeRange { start_ms, end_ms }) = (&self.page, self.time.to_range());
        ListQuery { start_index: *start_index, limit: *limit, reverse: self.reverse, status, start_ms, end_ms }
    }
}

/// Joins short pages until it has `query.limit` items or the list has ended.
pub async fn fill_page<S, T, E>(
    mut query: ListQuery<S>,
    read_page: impl AsyncFn(&ListQuery<S>) -> Result<Page<T>, E>,
) -> Result<Page<T>, E> {
    let mut items = Vec::new();
    loop {
        let mut page = read_page(&query).await?;
        (query.start_index, query.limit) = (page.next_index, query.limit.saturating_sub(page.items.len()));
        items.append(&mut page.items);
        if query.limit == 0 || page.next_index.is_none() {
            return Ok(Page { items, ..page });
        }
    }
}
