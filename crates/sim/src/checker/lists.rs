//! Checks that the pages of each filtered list equal a scan of all entries.

use std::fmt::Debug;

use sablewire_api::{InvoiceStatus, ListQuery, MovementKind, MovementQuery, Page, PaymentStatus};
use sablewire_proto::Timestamp;
use sablewire_scenario::NodeIndex;

use super::{CheckResult, outcome::get_switch};
use crate::World;

const PAGE_LIMIT: usize = 3;

/// An entry's index, its status or kind, and its time.
type Summary<S> = (u64, S, Timestamp);

/// Compares `entries` with the pages for each of `statuses`, in both directions, and with and without a time range.
fn check_pages<S: Copy + PartialEq + Debug, V>(
    node: NodeIndex,
    entries: impl Iterator<Item = V>,
    summarize_entry: fn(&V) -> Summary<S>,
    read_page: impl Fn(ListQuery<S>) -> Page<V>,
) -> CheckResult {
    let entries = Vec::from_iter(entries.map(|entry| summarize_entry(&entry)));
    let mut statuses = Vec::new();
    for (_, status, _) in &entries {
        statuses.extend((!statuses.contains(status)).then_some(*status));
    }
    let [start_ms, end_ms] = [1, 3].map(|quarter| entries.get(entries.len() * quarter / 4).map(|entry| entry.2));
    for status in statuses {
        for (reverse, start_ms, end_ms) in
            [(false, None, None), (true, None, None), (false, start_ms, end_ms), (true, start_ms, end_ms)]
        {
            let build_query = |start_index| ListQuery {
                start_index,
                limit: PAGE_LIMIT,
                reverse,
                status: Some(status),
                start_ms,
                end_ms,
            };
            let pages = std::iter::successors(Some(read_page(build_query(None))), |page| {
                Some(read_page(build_query(Some(page.next_index?))))
            });
            let mut listed = Vec::from_iter(pages.flat_map(|page| page.items).map(|entry| summarize_entry(&entry)));
            if reverse {
                listed.reverse();
            }
            let query = build_query(None);
            let expected =
                Vec::from_iter(entries.iter().copied().filter(|(_, status, time)| query.matches(status, *time)));
            ensure!(listed == expected, "lists", "node {node} lists {listed:?} for {query:?}, expected {expected:?}");
        }
    }
    Ok(())
}

pub(super) fn check_lists(world: &World, node: NodeIndex) -> CheckResult {
    let switch = get_switch(world, node);
    check_pages::<InvoiceStatus, _>(
        node,
        switch.list_invoices(0),
        |view| (view.index, view.status, view.invoice.created_at_ms),
        |query| switch.query_invoices(&query),
    )?;
    check_pages::<PaymentStatus, _>(
        node,
        switch.list_payments(0),
        |view| (view.index, view.status, view.created_at_ms),
        |query| switch.query_payments(&query),
    )?;
    let reader = switch.create_movement_reader();
    check_pages::<MovementKind, _>(
        node,
        reader.list_movements(&MovementQuery::default()),
        |movement| (movement.index, movement.kind, movement.time_ms),
        |query| reader.read_page(&query.into()),
    )
}
