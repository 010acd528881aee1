//! Filtered pages of invoices and payments. One page reads a bounded number of entries, so it can be short.

use sablewire_api::{InvoiceStatus, InvoiceView, ListQuery, Page, PaymentStatus, PaymentView};
use sablewire_proto::Timestamp;

use super::{History, HistoryEntry, ResultClass};
use crate::Switch;

/// Bounds the time for which one page delays a cycle.
const MAX_READ_COUNT: usize = 8192;
/// Archives are read only forwards, so a reverse page reads windows of at most this many indices.
const MAX_WINDOW_WIDTH: u64 = 2048;
/// What finding the start of a window costs, in entries.
const SEEK_COST: usize = 128;

/// `classes` has the archives that can hold a match.
fn read_page<T: HistoryEntry, S: PartialEq, V>(
    history: &History<T>,
    query: &ListQuery<S>,
    classes: &[ResultClass],
    to_view: fn(&T) -> V,
    get_status: fn(&V) -> S,
) -> Page<V> {
    let first_index = query.start_ms.map_or(0, |time| history.bound_first_index_since(time));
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
        let mut end_index = history.next_index().min(start_index.saturating_add(1));
        let (mut width, mut read_count) = (query.limit as u64 + 1, 0);
        loop {
            if end_index <= first_index || read_count >= MAX_READ_COUNT {
                break (end_index > first_index).then(|| end_index - 1);
            }
            let window_start = end_index.saturating_sub(width).max(first_index);
            let window = Vec::from_iter(
                history.list_classes(window_start, classes).take_while(|entry| entry.index() < end_index),
            );
            if let Some(entry) = window.iter().rev().find(|entry| !add_entry(entry)) {
                break Some(entry.index());
            }
            read_count += window.len() + SEEK_COST;
            (end_index, width) = (window_start, MAX_WINDOW_WIDTH.min(2 * width));
        }
    } else {
        let mut entries = history.list_classes(query.start_index.unwrap_or(0).max(first_index), classes).enumerate();
        entries.find(|(count, entry)| *count == MAX_READ_COUNT || !add_entry(entry)).map(|(_, entry)| entry.index())
    };
    Page { items, next_index, warnings: history.list_damage().map(String::from).collect() }
}

impl Switch {
    pub fn query_invoices(&self, query: &ListQuery<InvoiceStatus>) -> Page<InvoiceView> {
        let classes: &[_] = match query.status {
            Some(InvoiceStatus::Open | InvoiceStatus::Accepted) => &[],
            Some(InvoiceStatus::Settled | InvoiceStatus::OutcomeUnknown) => &[ResultClass::Paid],
            // A paid version of an entry overrides an unpaid one.
            Some(InvoiceStatus::Cancelled) | None => &ResultClass::ALL,
        };
        read_page(self.state.invoices.history(), query, classes, |record| record.to_view(), |view| view.status)
    }

    pub fn query_payments(&self, query: &ListQuery<PaymentStatus>) -> Page<PaymentView> {
        let classes: &[_] = match query.status {
            Some(PaymentStatus::Pending | PaymentStatus::Settled) => &[ResultClass::Paid],
            Some(PaymentStatus::Failed) | None => &ResultClass::ALL,
        };
        read_page(self.state.payments.history(), query, classes, |record| record.to_view(), |view| view.status)
    }
}
