//! The rows that one launcher holds, and what it knows of the others.

use std::{
    hash::{BuildHasher, Hash, Hasher},
    sync::Arc,
};

use sablewire_scenario::{FileError, Payment, PaymentFile, Scenario};

use crate::network::{layout::Layout, sizing::RowSummary};

pub struct Workload {
    /// On several hosts, `payments` has only the rows whose sender or receiver is local.
    pub scenario: Arc<Scenario>,
    /// By position in `payments`, in ascending order. `None` if those are all rows.
    row_indices: Option<Vec<usize>>,
    /// Of all rows.
    pub summary: RowSummary,
    /// The time at which the drain starts.
    pub duration_ms: u64,
}

impl Workload {
    pub fn from_scenario(scenario: Arc<Scenario>) -> Self {
        let (summary, duration_ms) = (RowSummary::from_scenario(&scenario), scenario.compute_duration_ms());
        Self { scenario, row_indices: None, summary, duration_ms }
    }

    /// `scenario` has no rows yet. Also returns a hash of all rows.
    pub fn read_local_rows(
        mut scenario: Scenario,
        file: &PaymentFile,
        summary: RowSummary,
        layout: &Layout,
    ) -> Result<(Self, u64), FileError> {
        let (mut payments, mut row_indices) = (Vec::new(), Vec::new());
        let (mut row_index, mut duration_ms) = (0, scenario.compute_duration_ms());
        let mut hasher = foldhash::quality::FixedState::default().build_hasher();
        file.visit_rows(&scenario, |payment: Payment| {
            payment.hash(&mut hasher);
            duration_ms = duration_ms.max(payment.time_ms + 1);
            if [payment.sender, payment.receiver].iter().any(|&node| layout.is_local(&layout.nodes[node as usize])) {
                payments.push(payment);
                row_indices.push(row_index);
            }
            row_index += 1;
            Ok(())
        })?;
        (scenario.payments, scenario.omitted_rows_end_ms) = (payments, duration_ms);
        Ok((
            Self { scenario: Arc::new(scenario), row_indices: Some(row_indices), summary, duration_ms },
            hasher.finish(),
        ))
    }

    pub fn get_row_index(&self, position: usize) -> usize {
        self.row_indices.as_ref().map_or(position, |row_indices| row_indices[position])
    }

    pub fn find_position(&self, row_index: usize) -> Option<usize> {
        match &self.row_indices {
            Some(row_indices) => row_indices.binary_search(&row_index).ok(),
            None => (row_index < self.summary.row_count).then_some(row_index),
        }
    }
}
