//! The result of every row after the drain.

use std::sync::{Arc, atomic::Ordering};

use anyhow::Result;
use foldhash::{HashMap, HashSet};
use sablewire_api::MAX_PAGE_LIMIT;
use sablewire_audit::PaymentResult;
use sablewire_scenario::{FaultTarget, parse_idempotency_key};

use super::{LoadGenerator, RowRecord, payment::SENDER_DOWN_REASON};
use crate::{network::LocalNode, run::clock::ScenarioClock};

impl LoadGenerator {
    /// Returns every row's record. For a row that this process has not finished, it asks the sender.
    pub async fn collect_records(self: &Arc<Self>, clock: ScenarioClock) -> Result<Vec<RowRecord>> {
        let records: Vec<_> = self.rows.iter().map(|row| row.record.get().cloned()).collect();
        let open_rows = self.rows.iter().zip(&records).filter(|(_, record)| record.is_none());
        let senders: HashSet<_> = open_rows.map(|(row, _)| self.get_payment(row.position).sender).collect();
        let read_sender = |node: Arc<LocalNode>| {
            let (generator, is_needed) = (Arc::clone(self), senders.contains(&node.index));
            async move { if is_needed { generator.read_payments(&node, clock).await } else { Ok(Vec::new()) } }
        };
        let stored = self.network.query_local_nodes("Reading payments", read_sender).await?;
        let mut stored: HashMap<_, _> = stored.into_iter().flatten().map(|record| (record.row_index, record)).collect();
        let disk_faults = self.workload.scenario.faults.iter().filter(|fault| fault.action.loses_history());
        let disk_fault_targets: HashSet<_> = disk_faults.map(|fault| fault.target).collect();
        let complete_record = |(send_index, record): (usize, Option<RowRecord>)| {
            let position = self.rows[send_index].position;
            let row_index = self.workload.get_row_index(position);
            record.or_else(|| stored.remove(&row_index)).unwrap_or_else(|| {
                // Only a sender with all of its history proves that it has never had the row.
                let is_absent = send_index < self.inherited_count.load(Ordering::Relaxed)
                    && !disk_fault_targets.contains(&FaultTarget::Node(self.get_payment(position).sender));
                let result = if is_absent {
                    PaymentResult::not_started(SENDER_DOWN_REASON, 0)
                } else {
                    PaymentResult::unknown()
                };
                RowRecord { row_index, result, payment_hash: None }
            })
        };
        Ok(records.into_iter().enumerate().map(complete_record).collect())
    }

    async fn read_payments(&self, sender: &LocalNode, clock: ScenarioClock) -> Result<Vec<RowRecord>> {
        let (mut records, mut next_index) = (Vec::new(), Some(0));
        while let Some(start_index) = next_index {
            let page = sender.client.list_payments(start_index, MAX_PAGE_LIMIT).await?;
            records.extend(page.items.iter().filter_map(|view| {
                let row_index = parse_idempotency_key(&view.idempotency_key)?;
                let start_ms = clock.get_origin().0 + self.get_payment(self.workload.find_position(row_index)?).time_ms;
                let latency_ms = view.resolved_at_ms.map_or(0, |time| time.0.saturating_sub(start_ms));
                Some(RowRecord {
                    row_index,
                    result: PaymentResult::from_view(view, latency_ms),
                    payment_hash: Some(view.payment_hash),
                })
            }));
            next_index = page.next_index;
        }
        Ok(records)
    }
}
