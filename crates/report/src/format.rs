//! Numbers and tables as text.

use std::ops::Range;

/// A table that the terminal and the HTML page both show. Its `Display` is for the terminal.
pub struct Table {
    /// The first is the header.
    pub rows: Vec<Vec<String>>,
    pub numeric_columns: Range<usize>,
}

impl Table {
    pub fn new(header: &[&str], numeric_columns: Range<usize>, rows: impl IntoIterator<Item = Vec<String>>) -> Self {
        let header = header.iter().map(|&label| label.to_owned()).collect();
        Self { rows: [header].into_iter().chain(rows).collect(), numeric_columns }
    }
}

impl std::fmt::Display for Table {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str(&align_columns(&self.rows, &self.numeric_columns))
    }
}

pub(crate) fn format_optional<T>(value: Option<T>, format_value: impl FnOnce(T) -> String) -> String {
    value.map_or("-".into(), format_value)
}

/// Rounds down, so that a missed threshold is never displayed as met.
pub fn format_percentage(rate: Option<f64>) -> String {
    format_optional(rate, |rate| format!("{:.1}%", (rate * 1000.0 + 1e-9).floor() / 10.0))
}

/// Separates groups of three digits with commas.
pub fn format_integer(value: impl Into<i128>) -> String {
    let value: i128 = value.into();
    match value {
        ..0 => format!("-{}", format_integer(-value)),
        0..1000 => value.to_string(),
        _ => format!("{},{:03}", format_integer(value / 1000), value % 1000),
    }
}

pub(crate) fn format_rate(rate: f64) -> String {
    if rate < 100.0 { format!("{rate:.1}") } else { format_integer(rate as u64) }
}

pub fn format_mebibytes(bytes: Option<u64>) -> String {
    format_optional(bytes, |bytes| format!("{:.2} MiB", bytes as f64 / f64::from(1 << 20)))
}

/// Aligns the first `text_column_count` columns to the left and the others to the right.
pub fn format_table(rows: &[Vec<String>], text_column_count: usize) -> String {
    align_columns(rows, &(text_column_count..usize::MAX))
}

fn align_columns(rows: &[Vec<String>], numeric_columns: &Range<usize>) -> String {
    let measure_column =
        |index: usize| rows.iter().filter_map(|row| Some(row.get(index)?.chars().count())).max().unwrap_or(0);
    let widths: Vec<usize> = (0..rows.iter().map(Vec::len).max().unwrap_or(0)).map(measure_column).collect();
    let pad_cell = |(index, cell): (usize, &String)| {
        let width = widths[index];
        if numeric_columns.contains(&index) { format!("{cell:>width$}  ") } else { format!("{cell:<width$}  ") }
    };
    rows.iter()
        .map(|row| row.iter().enumerate().map(pad_cell).collect::<String>().trim_end().to_owned() + "\n")
        .collect()
}
