//! Filtered pages of invoices and payments. One page reads a bounded number of entries, so it can be short.

use std::ops::Range;

use sablewire_api::{InvoiceStatus, InvoiceView, ListQuery, Page, PaymentStatus, PaymentView};
use sablewire_proto::Timestamp;

use super::{History, HistoryEntry, ResultClass, selection::Selection};
use crate::Switch;

/// Bounds the time for which one page delays a cycle.
const MAX_READ_COUNT: usize = 8192;
/// Archives are read only forwards, so a reverse page reads windows of at most this many indices.
const MAX_WINDOW_WIDTH: u64 = 2048;
/// What finding the start of a window costs, in entries.
const SEEK_COST: usize = 128;

/// Returns the index in `range`, whose times rise, from which no entry is older than `time`.
pub(super) fn find_first_index(
    mut range: Range<u64>,
    time: Timestamp,
    read_next: impl Fn(u64) -> Option<(u64, Timestamp)>,
) -> u64 {
    while !range.is_empty() {
        let middle = range.start.midpoint(range.end);
        match read_next(middle) {
            Some((index, entry_time)) if index < range.end && entry_time < time => range.start = index + 1,
            _ => range.end = middle,
        }
    }
    range.start
}

/// Returns indices outside which no entry of `selection` is in the time range of `query`.
fn bound_indices<T: HistoryEntry, S>(history: &History<T>, query: &ListQuery<S>, selection: Selection) -> Range<u64> {
    let ordered = history.time_order.first_index..history.next_index();
    let read_next = |index| {
        let entry = selection.list_entries(history, index).next()?;
        Some((entry.index(), Timestamp(entry.get_times().created_at_ms)))
    };
    let start_index = query.start_ms.map_or(0, |time| match history.bound_first_index_since(time) {
        index if index < ordered.start => index,
        index => find_first_index(index..ordered.end, time, read_next),
    });
    start_index..query.end_ms.map_or(ordered.end, |time| find_first_index(ordered.clone(), time, read_next))
}

/// `selection` must include every match.
fn read_page<T: HistoryEntry, S: PartialEq, V>(
    history: &History<T>,
    query: &ListQuery<S>,
    selection: Selection,
    to_view: fn(&T) -> V,
    get_status: fn(&V) -> S,
) -> Page<V> {
    let Range { start: first_index, end: end_index } = bound_indices(history, query, selection);
    let mut items = Vec::new();
    // Returns false if the page was already full.
    let mut add_entry = |entry: &T| {
        let view = to_view(entry);
        let is_match = query.matches(&get_status(&view), Timestamp(entry.get_times().created_at_ms));
        let has_room = items.len() < query.limit;
        items.extend((is_match && has_room).then_some(view));
        has_room || !is_match
    };
    let next_index = if query.reverse {
        let start_index = query.start_index.unwrap_or(u64::MAX);
        let mut end_index = end_index.min(start_index.saturating_add(1));
        let (mut width, mut read_count) = (query.limit as u64 + 1, 0);
        loop {
            if end_index <= first_index || read_count >= MAX_READ_COUNT {
                break (end_index > first_index).then(|| end_index - 1);
            }
            let window_start = end_index.saturating_sub(width).max(first_index);
            let window = Vec::from_iter(
                selection.list_entries(history, window_start).take_while(|entry| entry.index() < end_index),
            );
            if let Some(entry) = window.iter().rev().find(|entry| !add_entry(entry)) {
                break Some(entry.index());
            }
            read_count += window.len() + SEEK_COST;
            (end_index, width) = (window_start, MAX_WINDOW_WIDTH.min(2 * width));
        }
    } else {
        let mut entries = selection
            .list_entries(history, query.start_index.unwrap_or(0).max(first_index))
            .take_while(|entry| entry.index() < end_index)
            .enumerate();
        entries.find(|(count, entry)| *count == MAX_READ_COUNT || !add_entry(entry)).map(|(_, entry)| entry.index())
    };
    Page { items, next_index, warnings: history.list_damage().map(String::from).collect() }
}

/// Returns at most `limit` entries of the feed. The page's `next_index` is never `None`.
fn read_feed_page<T: HistoryEntry, V>(
    history: &History<T>,
    (start_index, limit): (u64, usize),
    classes: &[ResultClass],
    to_view: fn(&T) -> V,
) -> Page<V> {
    let mut entries = Vec::from_iter(history.list_feed(start_index, classes).take(limit + 1));
    let next_entry = if entries.len() > limit { entries.pop() } else { None };
    let end_index = history.feed.next_index().max(start_index);
    let next_index = next_entry.and_then(|entry| entry.feed_index().get()).unwrap_or(end_index);
    let losses = history.feed.list_losses(start_index..next_index).map(|index| {
        format!(
            "the node lost data before feed index {index}: earlier {} may be missing or may be listed again",
            T::NAME
        )
    });
    let is_incomplete = (entries.len() as u64) < next_index - start_index
        && classes.iter().any(|class| history.get_archive(*class).get_dropped_bounds().is_some());
    let retention = is_incomplete
        .then(|| format!("retention may have dropped {} from feed index {start_index} to {next_index}", T::NAME));
    let warnings = losses.chain(retention).chain(history.list_damage().map(String::from)).collect();
    Page { items: entries.iter().map(to_view).collect(), next_index: Some(next_index), warnings }
}

impl Switch {
    /// Returns the settled invoices from `settle_index` on, and the index at which the feed continues.
    pub fn read_settlements(&self, settle_index: u64, limit: usize) -> Page<InvoiceView> {
        let history = self.state.invoices.history();
        read_feed_page(history, (settle_index, limit), &[ResultClass::Paid], |record| record.to_view())
    }

    /// Returns the finished payments from `result_index` on, and the index at which the feed continues.
    pub fn read_payment_results(&self, result_index: u64, limit: usize) -> Page<PaymentView> {
        let history = self.state.payments.history();
        read_feed_page(history, (result_index, limit), &ResultClass::ALL, |record| record.to_view())
    }

    pub fn next_settle_index(&self) -> u64 {
        self.state.invoices.history().feed.next_index()
    }

    pub fn next_result_index(&self) -> u64 {
        self.state.payments.history().feed.next_index()
    }

    pub(crate) fn record_feed_loss(&mut self) {
        self.state.invoices.history_mut().feed.record_loss();
        self.state.payments.history_mut().feed.record_loss();
    }

    /// Call it at each grant. `has_all_writes` means that a witness or the ledger vouches for the disk.
    pub(crate) fn open_feeds(&mut self, has_all_writes: bool, follows_loss: bool) {
        let (incarnation, is_continuous) = (self.get_disk_incarnation(), has_all_writes && !follows_loss);
        self.state.invoices.history_mut().open_feed(incarnation, is_continuous, follows_loss);
        self.state.payments.history_mut().open_feed(incarnation, is_continuous, follows_loss);
    }

    pub fn query_invoices(&self, query: &ListQuery<InvoiceStatus>) -> Page<InvoiceView> {
        let selection = match query.status {
            Some(InvoiceStatus::Open | InvoiceStatus::Accepted) => Selection::None,
            Some(InvoiceStatus::Settled) => Selection::Paid,
            Some(InvoiceStatus::OutcomeUnknown) => Selection::UnknownOutcomes,
            Some(InvoiceStatus::Cancelled) => Selection::Unpaid,
            None => Selection::All,
        };
        read_page(self.state.invoices.history(), query, selection, |record| record.to_view(), |view| view.status)
    }

    pub fn query_payments(&self, query: &ListQuery<PaymentStatus>) -> Page<PaymentView> {
        let selection = match query.status {
            Some(PaymentStatus::Pending) => Selection::UnknownOutcomes,
            Some(PaymentStatus::Settled) => Selection::Paid,
            Some(PaymentStatus::Failed) => Selection::Unpaid,
            None => Selection::All,
        };
        read_page(self.state.payments.history(), query, selection, |record| record.to_view(), |view| view.status)
    }
}
