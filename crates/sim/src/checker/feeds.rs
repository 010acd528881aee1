//! Checks that the feeds of settlements and of payment results list each item once, and reuse no index.

use std::{collections::BTreeMap, fmt::Debug};

use sablewire_api::{InvoiceStatus, Page};
use sablewire_scenario::NodeIndex;

use super::{CheckResult, Checker, outcome::get_switch};
use crate::World;

/// Short, so that pages end everywhere.
const PAGE_LIMIT: usize = 3;

fn read_feed<T>(read_page: impl Fn(u64, usize) -> Page<T>) -> Vec<T> {
    let (mut items, mut index) = (Vec::new(), 0);
    loop {
        let mut page = read_page(index, PAGE_LIMIT);
        if page.items.is_empty() {
            return items;
        }
        items.append(&mut page.items);
        index = page.next_index.expect("a feed continues");
    }
}

impl Checker {
    pub(super) fn check_feeds(&self, world: &World, node: NodeIndex) -> CheckResult {
        let switch = get_switch(world, node);
        self.check_feed(
            node,
            read_feed(|index, limit| switch.read_settlements(index, limit)),
            switch.list_invoices(0).filter(|view| view.status == InvoiceStatus::Settled).collect(),
            self.nodes[node as usize].invoice_updates.iter(),
            |view| view.settle_index,
        )?;
        self.check_feed(
            node,
            read_feed(|index, limit| switch.read_payment_results(index, limit)),
            switch.list_payments(0).filter(|view| view.resolved_at_ms.is_some()).collect(),
            world.resolved_payments.iter().filter(|(_, sender, _)| *sender == node).map(|(.., view)| view),
            |view| view.result_index,
        )
    }

    /// `reports` are the views that the node has ever emitted.
    fn check_feed<'a, T: Debug + PartialEq + 'a>(
        &self,
        node: NodeIndex,
        feed: Vec<T>,
        mut expected: Vec<T>,
        reports: impl Iterator<Item = &'a T>,
        get_index: fn(&T) -> Option<u64>,
    ) -> CheckResult {
        expected.sort_by_key(get_index);
        ensure!(feed == expected, "feed", "node {node} lists {feed:?}, expected {expected:?}");
        let mut views = BTreeMap::from_iter(feed.iter().map(|view| (get_index(view), view)));
        // Until it reaches the ledger, a process that resumes from a snapshot of its memory cannot know what it has lost.
        for report in
            reports.filter(|view| get_index(view).is_some() && !self.nodes[node as usize].has_ever_lost_memory)
        {
            let previous = views.insert(get_index(report), report);
            ensure!(
                previous.map_or(self.has_lost_data(node), |previous| previous == report),
                "feed",
                "node {node} has reported {report:?}, and {previous:?} has its feed index"
            );
        }
        Ok(())
    }
}
