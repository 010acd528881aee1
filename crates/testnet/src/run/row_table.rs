//! The rows of one host, by column. In that form millions of them compress to about 10 bytes each.

use sablewire_api::{InvoiceStatus, PaymentStatus};
use sablewire_audit::{PaymentResult, RouteSums};
use sablewire_proto::Msat;
use serde::{Deserialize, Serialize};

/// A `row_index` and its sender's result.
pub type FinalRow = (usize, PaymentResult);

/// For each status, the differences between the successive `row_index` values that have it.
#[derive(Default, Serialize, Deserialize)]
pub struct InvoiceTable(Vec<(InvoiceStatus, Vec<usize>)>);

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
    attempt_count: u32,
    hop_count: u32,
    routes: Option<RouteSums>,
    failure_reason: Option<String>,
}

impl InvoiceTable {
    /// A fault can cause several invoices for one row. The row has the status of the one that a payment has taken furthest.
    pub fn new(mut invoices: Vec<(usize, InvoiceStatus)>) -> Self {
        let rank_status = |status| match status {
            InvoiceStatus::Settled => 0,
            InvoiceStatus::Accepted => 1,
            InvoiceStatus::OutcomeUnknown => 2,
            InvoiceStatus::Cancelled => 3,
            InvoiceStatus::Open => 4,
        };
        invoices.sort_unstable_by_key(|&(row_index, status)| (row_index, rank_status(status)));
        invoices.dedup_by_key(|(row_index, _)| *row_index);
        invoices.sort_by_key(|&(_, status)| rank_status(status));
        let encode_rows = |rows: &[(usize, InvoiceStatus)]| {
            let deltas = rows
                .iter()
                .scan(0, |previous, &(row_index, _)| Some(row_index - std::mem::replace(previous, row_index)));
            (rows[0].1, deltas.collect())
        };
        Self(invoices.chunk_by(|first, second| first.1 == second.1).map(encode_rows).collect())
    }

    pub fn list_rows(&self) -> impl Iterator<Item = (usize, InvoiceStatus)> {
        self.0.iter().flat_map(|(status, deltas)| {
            deltas.iter().scan(0, |row_index: &mut usize, delta| {
                *row_index = row_index.saturating_add(*delta);
                Some((*row_index, *status))
            })
        })
    }
}

impl RowTable {
    pub fn new(mut rows: Vec<FinalRow>) -> Self {
        rows.sort_unstable_by_key(|(row_index, ..)| *row_index);
        let (mut table, mut previous_index, mut outcome_indices) = (Self::default(), 0, foldhash::HashMap::default());
        for (row_index, result) in rows {
            let PaymentResult {
                status,
                attempt_count,
                latency_ms,
                success_fee_msat,
                upfront_fee_msat,
                failure_reason,
                hop_count,
                routes,
            } = result;
            let outcome = Outcome { status, attempt_count, hop_count, routes, failure_reason };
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
            let Outcome { status, attempt_count, hop_count, routes, failure_reason } =
                self.outcomes.get(*self.outcome_index.get(index)?)?.clone();
            let result = PaymentResult {
                status,
                attempt_count,
                latency_ms: *self.latency_ms.get(index)?,
                success_fee_msat: *self.success_fee_msat.get(index)?,
                upfront_fee_msat: *self.upfront_fee_msat.get(index)?,
                failure_reason,
                hop_count,
                routes,
            };
            Some((row_index, result))
        };
        self.row_index_delta.iter().enumerate().map(build_row).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn row_with_several_invoices_has_the_status_of_the_paid_one() {
        use InvoiceStatus::*;
        let table =
            InvoiceTable::new(vec![(7, Open), (2, Open), (7, Settled), (9, Open), (4, Settled), (7, Cancelled)]);
        assert_eq!(Vec::from_iter(table.list_rows()), [(4, Settled), (7, Settled), (2, Open), (9, Open)]);
    }

    #[test]
    fn table_returns_its_rows_in_order_and_rejects_a_short_column() {
        let build_row = |(row_index, reason)| {
            let result = PaymentResult::not_started(reason, 2 * row_index as u64);
            (row_index, PaymentResult { upfront_fee_msat: Msat(row_index as u64), ..result })
        };
        let rows = [(3, "a"), (4, "a"), (9, "b"), (20, "a")].map(build_row);
        let mut table = RowTable::new(rows.iter().rev().cloned().collect());
        assert_eq!((table.list_rows(), table.outcomes.len()), (Some(rows.into()), 2));
        table.latency_ms.pop();
        assert_eq!(table.list_rows(), None);
    }
}
