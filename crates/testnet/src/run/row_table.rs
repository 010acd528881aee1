//! The rows of one host, by column. In that form millions of them compress to about 10 bytes each.

use sablewire_api::{InvoiceStatus, PaymentStatus};
use sablewire_audit::PaymentResult;
use sablewire_proto::Msat;
use serde::{Deserialize, Serialize};

/// A `row_index`, its sender's result, and its receiver's invoice.
pub type FinalRow = (usize, PaymentResult, Option<InvoiceStatus>);

#[derive(Default, Serialize, Deserialize)]
pub struct RowTable {
    /// The difference from the previous `row_index`, or from 0.
    row_index_delta: Vec<usize>,
    /// An index into `outcomes`.
    outcome_index: Vec<usize>,
    /// The distinct combinations of the fields that have few values.
    outcomes: Vec<Outcome>,
    latency_ms: Vec<u64>,
    success_fee_msat: Vec<Msat>,
    upfront_fee_msat: Vec<Msat>,
}

#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Outcome {
    status: PaymentStatus,
    invoice_status: Option<InvoiceStatus>,
    attempt_count: u32,
    hop_count: u32,
    failure_reason: Option<String>,
}

impl RowTable {
    pub fn new(mut rows: Vec<FinalRow>) -> Self {
        rows.sort_unstable_by_key(|(row_index, ..)| *row_index);
        let (mut table, mut previous_index, mut outcome_indices) = (Self::default(), 0, foldhash::HashMap::default());
        for (row_index, result, invoice_status) in rows {
            let PaymentResult {
                status,
                attempt_count,
                latency_ms,
                success_fee_msat,
                upfront_fee_msat,
                failure_reason,
                hop_count,
            } = result;
            let outcome = Outcome { status, invoice_status, attempt_count, hop_count, failure_reason };
            let outcome_index = outcome_indices.entry(outcome).or_insert_with_key(|outcome| {
                table.outcomes.push(outcome.clone());
                table.outcomes.len() - 1
            });
            table.row_index_delta.push(row_index - std::mem::replace(&mut previous_index, row_index));
            table.outcome_index.push(*outcome_index);
            table.latency_ms.push(latency_ms);
            table.success_fee_msat.push(success_fee_msat);
            table.upfront_fee_msat.push(upfront_fee_msat);
        }
        table
    }

    /// Returns `None` if a column is too short or an index is out of range.
    pub fn list_rows(&self) -> Option<Vec<FinalRow>> {
        let mut row_index: usize = 0;
        let build_row = |(index, delta): (usize, &usize)| {
            row_index = row_index.checked_add(*delta)?;
            let Outcome { status, invoice_status, attempt_count, hop_count, failure_reason } =
                self.outcomes.get(*self.outcome_index.get(index)?)?.clone();
            let result = PaymentResult {
                status,
                attempt_count,
                latency_ms: *self.latency_ms.get(index)?,
                success_fee_msat: *self.success_fee_msat.get(index)?,
                upfront_fee_msat: *self.upfront_fee_msat.get(index)?,
                failure_reason,
                hop_count,
            };
            Some((row_index, result, invoice_status))
        };
        self.row_index_delta.iter().enumerate().map(build_row).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn table_returns_its_rows_in_order_and_rejects_a_short_column() {
        let build_row = |(row_index, reason, invoice_status)| {
            let result = PaymentResult::not_started(reason, 2 * row_index as u64);
            (row_index, PaymentResult { upfront_fee_msat: Msat(row_index as u64), ..result }, invoice_status)
        };
        let rows =
            [(3, "a", None), (4, "a", Some(InvoiceStatus::Open)), (9, "b", None), (20, "a", None)].map(build_row);
        let mut table = RowTable::new(rows.iter().rev().cloned().collect());
        assert_eq!((table.list_rows(), table.outcomes.len()), (Some(rows.into()), 3));
        table.latency_ms.pop();
        assert_eq!(table.list_rows(), None);
    }
}
