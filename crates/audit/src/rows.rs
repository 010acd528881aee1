//! The rows of a run with their records, in memory or in temporary files.

use std::{
    fs::File,
    io::{self, Write},
    marker::PhantomData,
    ops::Range,
    os::unix::fs::FileExt,
};

use sablewire_api::InvoiceStatus;
use sablewire_scenario::{FileError, Payment, PaymentFile, Scenario};
use serde::{Serialize, de::DeserializeOwned};

use crate::{PaymentResult, RunRecords};

/// The rows that are in memory at one time.
const BUCKET_ROW_COUNT: usize = 1 << 14;
/// What each bucket buffers before it writes.
const CHUNK_BYTES: usize = 1 << 12;

#[derive(Clone, Copy)]
pub struct Row<'a> {
    pub index: usize,
    pub payment: &'a Payment,
    pub result: &'a PaymentResult,
    pub invoice: Option<InvoiceStatus>,
}

#[derive(Clone, Copy)]
pub enum Rows<'a> {
    Memory(&'a [Payment], &'a [PaymentResult], &'a [Option<InvoiceStatus>]),
    Stored(&'a RowStore),
}

impl<'a> Rows<'a> {
    pub fn from_records(scenario: &'a Scenario, records: &'a RunRecords) -> Self {
        Self::Memory(&scenario.payments, &records.results, &records.invoices)
    }

    /// Visits the rows in the order of `row_index`. Panics if a temporary file cannot be read.
    pub fn visit(self, mut visit_row: impl FnMut(Row)) {
        let mut visit_slices = |first_index, payments: &[Payment], results: &[PaymentResult], invoices: &[_]| {
            for (((index, payment), result), &invoice) in (first_index..).zip(payments).zip(results).zip(invoices) {
                visit_row(Row { index, payment, result, invoice });
            }
        };
        match self {
            Self::Memory(payments, results, invoices) => visit_slices(0, payments, results, invoices),
            Self::Stored(store) => {
                for first_index in (0..store.row_count).step_by(BUCKET_ROW_COUNT) {
                    let indices = first_index..store.row_count.min(first_index + BUCKET_ROW_COUNT);
                    let payments = store.payments.read_values(indices.clone(), Payment::default);
                    let results = store.results.read_values(indices.clone(), PaymentResult::missing);
                    visit_slices(first_index, &payments, &results, &store.invoices.read_values(indices, || None));
                }
            }
        }
    }

    /// Returns the number of payments, of results and of invoices. Repeated and surplus records count.
    pub fn count_records(self) -> [usize; 3] {
        match self {
            Self::Memory(payments, results, invoices) => [payments.len(), results.len(), invoices.len()],
            Self::Stored(store) => {
                [0, store.results.surplus_count, store.invoices.surplus_count].map(|count| store.row_count + count)
            }
        }
    }
}

/// Takes results and invoices in any order. It needs about one byte of memory for each row.
pub struct RowStore {
    row_count: usize,
    pub(crate) payment_file: PaymentFile,
    payments: Column<Payment>,
    results: Column<PaymentResult>,
    invoices: Column<Option<InvoiceStatus>>,
}

impl RowStore {
    /// Reads the rows of `scenario` from `payment_file`, and sets its `omitted_rows_end_ms`.
    pub fn new(scenario: &mut Scenario, payment_file: PaymentFile) -> Result<Self, FileError> {
        let (mut payments, mut row_count, mut end_ms) = (Column::new()?, 0, 0);
        payment_file.visit_rows(scenario, |payment| {
            (row_count, end_ms) = (row_count + 1, end_ms.max(payment.time_ms + 1));
            payments.add_value(row_count - 1, row_count, &payment)
        })?;
        scenario.omitted_rows_end_ms = end_ms;
        Ok(Self { row_count, payment_file, payments, results: Column::new()?, invoices: Column::new()? })
    }

    pub fn add_result(&mut self, row_index: usize, result: &PaymentResult) -> Result<(), FileError> {
        self.results.add_value(row_index, self.row_count, result)
    }

    pub fn add_invoice(&mut self, row_index: usize, status: Option<InvoiceStatus>) -> Result<(), FileError> {
        self.invoices.add_value(row_index, self.row_count, &status)
    }

    /// Gives each row without a result the one that `find_result` returns. Returns the number of rows that still have none.
    pub fn complete_results(
        &mut self,
        find_result: impl Fn(&Payment) -> Option<PaymentResult>,
    ) -> Result<usize, FileError> {
        let mut missing_count = 0;
        for first_index in (0..self.row_count).step_by(BUCKET_ROW_COUNT) {
            let indices = first_index..self.row_count.min(first_index + BUCKET_ROW_COUNT);
            let missing_indices: Vec<_> = indices.clone().filter(|&index| !self.results.has_value(index)).collect();
            let payments = if missing_indices.is_empty() {
                Vec::new()
            } else {
                self.payments.read_values(indices, Payment::default)
            };
            for index in missing_indices {
                match find_result(&payments[index - first_index]) {
                    Some(result) => self.add_result(index, &result)?,
                    None => missing_count += 1,
                }
            }
        }
        Ok(missing_count)
    }
}

/// One value for each row, in an unnamed file.
struct Column<T> {
    file: File,
    file_length: u64,
    buckets: Vec<Bucket>,
    /// The values that it has dropped, because their row has one already or does not exist.
    surplus_count: usize,
    _value: PhantomData<T>,
}

struct Bucket {
    /// Pairs of an index in the bucket and a value: first in these ranges of the file, and then in `buffer`.
    chunks: Vec<Range<u64>>,
    buffer: Vec<u8>,
    /// One bit for each row.
    has_value: [u64; BUCKET_ROW_COUNT / 64],
}

fn convert_error(error: io::Error) -> FileError {
    FileError::new(&std::env::temp_dir(), format!("cannot write a temporary file: {error}"))
}

impl<T: Serialize + DeserializeOwned> Column<T> {
    fn new() -> Result<Self, FileError> {
        let file = tempfile::tempfile().map_err(convert_error)?;
        Ok(Self { file, file_length: 0, buckets: Vec::new(), surplus_count: 0, _value: PhantomData })
    }

    fn has_value(&self, row_index: usize) -> bool {
        let (bucket, index) = (self.buckets.get(row_index / BUCKET_ROW_COUNT), row_index % BUCKET_ROW_COUNT);
        bucket.is_some_and(|bucket| bucket.has_value[index / 64] & 1 << (index % 64) != 0)
    }

    fn add_value(&mut self, row_index: usize, row_count: usize, value: &T) -> Result<(), FileError> {
        if row_index >= row_count || self.has_value(row_index) {
            self.surplus_count += 1;
            return Ok(());
        }
        let (bucket_index, index) = (row_index / BUCKET_ROW_COUNT, row_index % BUCKET_ROW_COUNT);
        let create_bucket = || Bucket { chunks: Vec::new(), buffer: Vec::new(), has_value: [0; _] };
        self.buckets.resize_with(self.buckets.len().max(bucket_index + 1), create_bucket);
        let bucket = &mut self.buckets[bucket_index];
        bucket.has_value[index / 64] |= 1 << (index % 64);
        bucket.buffer =
            postcard::to_extend(&(index, value), std::mem::take(&mut bucket.buffer)).expect("a row is serializable");
        if bucket.buffer.len() >= CHUNK_BYTES {
            self.file.write_all(&bucket.buffer).map_err(convert_error)?;
            let start = self.file_length;
            self.file_length += std::mem::take(&mut bucket.buffer).len() as u64;
            match bucket.chunks.last_mut() {
                Some(chunk) if chunk.end == start => chunk.end = self.file_length,
                _ => bucket.chunks.push(start..self.file_length),
            }
        }
        Ok(())
    }

    /// `row_indices` are those of one bucket.
    fn read_values(&self, row_indices: Range<usize>, create_placeholder: fn() -> T) -> Vec<T> {
        let mut values = Vec::from_iter(row_indices.clone().map(|_| create_placeholder()));
        let Some(bucket) = self.buckets.get(row_indices.start / BUCKET_ROW_COUNT) else { return values };
        let mut bytes = Vec::new();
        for chunk in &bucket.chunks {
            let offset = bytes.len();
            bytes.resize(offset + (chunk.end - chunk.start) as usize, 0);
            self.file.read_exact_at(&mut bytes[offset..], chunk.start).expect("the temporary file is readable");
        }
        bytes.extend(&bucket.buffer);
        let mut remainder = &bytes[..];
        while !remainder.is_empty() {
            let ((index, value), rest): ((usize, T), _) =
                postcard::take_from_bytes(remainder).expect("the temporary file is intact");
            (values[index], remainder) = (value, rest);
        }
        values
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn column_returns_scattered_values_in_order_and_counts_the_surplus() {
        let (mut column, row_count) = (Column::new().unwrap(), 2 * BUCKET_ROW_COUNT + 7);
        for row_index in (0..24).flat_map(|host| (host..row_count).step_by(24)).filter(|row_index| *row_index != 5) {
            column.add_value(row_index, row_count, &Some(row_index)).unwrap();
        }
        [6, row_count].into_iter().for_each(|row_index| column.add_value(row_index, row_count, &Some(0)).unwrap());
        let read_bucket = |start: usize| column.read_values(start..row_count.min(start + BUCKET_ROW_COUNT), || None);
        let values = (0..row_count).step_by(BUCKET_ROW_COUNT).flat_map(read_bucket);
        assert!(values.eq((0..row_count).map(|row_index| (row_index != 5).then_some(row_index))));
        assert_eq!((column.surplus_count, column.has_value(5), column.has_value(6)), (2, false, true));
    }
}
