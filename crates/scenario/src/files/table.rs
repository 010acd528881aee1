//! CSV files as programs, editors and spreadsheets save them.

use std::{
    fs::File,
    io::Read,
    path::{Path, PathBuf},
};

use csv::StringRecord;
use encoding_rs_io::DecodeReaderBytesBuilder;
use serde::Serialize;

pub use sablewire_api::escape_formula;

use super::{FileError, compute_line, read_text, values::normalize_name};

const DELIMITERS: [u8; 4] = *b",;\t|";
/// The most non-empty lines that can precede the header.
const MAX_TITLE_LINE_COUNT: usize = 20;
/// The header lies within this prefix.
const PREFIX_BYTES: u64 = 1 << 20;
const BUFFER_BYTES: usize = 1 << 18;

/// One data row.
pub struct Row<'a> {
    table: &'a Table<'a>,
    record: &'a StringRecord,
}

struct Table<'a> {
    path: &'a Path,
    header_offset: usize,
    /// Each requested column with its index in the file.
    columns: Vec<(&'a str, usize)>,
}

impl Row<'_> {
    /// Returns the trimmed field. Panics unless `column` was passed to [`read_table`].
    pub fn get_text(&self, column: &str) -> &str {
        let (_, index) = self.table.columns.iter().find(|(name, _)| *name == column).expect("the column is declared");
        self.record.get(*index).unwrap_or("").trim()
    }

    pub fn parse<T>(&self, column: &str, parse: impl FnOnce(&str) -> Result<T, String>) -> Result<T, FileError> {
        parse(self.get_text(column)).map_err(|message| self.build_error(column, message))
    }

    /// Returns `None` for an empty field.
    pub fn parse_optional<T>(
        &self,
        column: &str,
        parse: impl FnOnce(&str) -> Result<T, String>,
    ) -> Result<Option<T>, FileError> {
        self.parse(column, |text| if text.is_empty() { Ok(None) } else { parse(text).map(Some) })
    }

    pub fn build_error(&self, column: &str, message: impl Into<String>) -> FileError {
        self.table.build_error(self.record, message).with_field(column).with_value(self.get_text(column))
    }
}

impl Table<'_> {
    /// Reads the file again, to count its lines.
    fn build_error(&self, record: &StringRecord, message: impl Into<String>) -> FileError {
        let text = match read_text(self.path) {
            Ok(text) => text,
            Err(error) => return error,
        };
        // A record's position precedes the line terminators that the reader skipped.
        let offset = self.header_offset + record.position().map_or(0, |position| position.byte() as usize);
        let offset = text.len() - text.get(offset..).unwrap_or("").trim_start_matches(['\r', '\n']).len();
        FileError::new(self.path, message).with_line(compute_line(&text, offset))
    }
}

/// Parses each row that [`visit_table`] visits.
pub fn read_table<T>(
    path: &Path,
    columns: &[&str],
    mut parse_row: impl FnMut(&Row) -> Result<T, FileError>,
) -> Result<Vec<T>, FileError> {
    let mut rows = Vec::new();
    visit_table(path, columns, |row| parse_row(row).map(|value| rows.push(value)))?;
    Ok(rows)
}

/// Visits each non-empty row, in constant memory. The header must name all `columns`, in any order; other columns are ignored.
/// A name with the suffix `?` is optional, and its field is empty if the header lacks it.
pub fn visit_table(
    path: &Path,
    columns: &[&str],
    mut visit_row: impl FnMut(&Row) -> Result<(), FileError>,
) -> Result<(), FileError> {
    // `read_text` names the cause and the line of an unreadable or malformed text.
    let explain_error = |error: &dyn std::error::Error| {
        read_text(path).err().unwrap_or_else(|| FileError::new(path, error.to_string()))
    };
    let file = File::open(path).map_err(|error| explain_error(&error))?;
    let (mut decoder, mut prefix) =
        (DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(file), Vec::new());
    decoder.by_ref().take(PREFIX_BYTES).read_to_end(&mut prefix).map_err(|error| explain_error(&error))?;
    let (header_offset, delimiter) =
        find_header(prefix.utf8_chunks().next().map_or("", |chunk| chunk.valid()), columns).ok_or_else(|| {
            read_text(path)
                .err()
                .unwrap_or(FileError::new(path, format!("expected the header {}", columns.join(","))).with_line(1))
        })?;
    let mut reader = create_reader(prefix[header_offset..].chain(decoder), delimiter);
    let mut read_record = |record: &mut StringRecord| reader.read_record(record).map_err(|error| explain_error(&error));
    let mut table = Table { path, header_offset, columns: Vec::new() };
    let mut record = StringRecord::new();
    read_record(&mut record)?;
    let header: Vec<String> = record.iter().map(normalize_name).collect();
    for &declared_column in columns {
        let column = declared_column.trim_end_matches('?');
        let indices: Vec<usize> = (0..header.len()).filter(|&index| header[index] == column).collect();
        if indices.is_empty() && column != declared_column {
            table.columns.push((column, usize::MAX));
            continue;
        }
        let [index] = indices[..] else {
            let problem = if indices.is_empty() { "lacks" } else { "repeats" };
            return Err(table.build_error(&record, format!("the header {problem} this column")).with_field(column));
        };
        table.columns.push((column, index));
    }
    while read_record(&mut record)? {
        if record.iter().all(|field| field.trim().is_empty()) {
            continue;
        }
        if let Some(field) =
            (header.len()..record.len()).map(|index| &record[index]).find(|field| !field.trim().is_empty())
        {
            let message = format!("the row has {} fields, and the header has {}", record.len(), header.len());
            return Err(table.build_error(&record, message).with_value(field));
        }
        visit_row(&Row { table: &table, record: &record })?;
    }
    Ok(())
}

fn create_reader<R: Read>(source: R, delimiter: u8) -> csv::Reader<R> {
    csv::ReaderBuilder::new().delimiter(delimiter).has_headers(false).flexible(true).from_reader(source)
}

/// Returns the byte offset and the delimiter of the first line that names two of `columns`.
fn find_header(text: &str, columns: &[&str]) -> Option<(usize, u8)> {
    let lines = text.split_inclusive(['\n', '\r']).scan(0, |end_offset, line| {
        *end_offset += line.len();
        Some((*end_offset - line.len(), line))
    });
    lines.filter(|(_, line)| !line.trim().is_empty()).take(MAX_TITLE_LINE_COUNT + 1).find_map(|(offset, line)| {
        let is_header = |delimiter: &u8| {
            let fields = create_reader(line.as_bytes(), *delimiter).into_records().flatten().next().unwrap_or_default();
            fields.iter().filter(|field| columns.contains(&normalize_name(field).as_str())).count() >= 2
        };
        DELIMITERS.into_iter().find(is_header).map(|delimiter| (offset, delimiter))
    })
}

/// Writes the header and `rows`, which are tuples or structs with one value per column.
pub fn write_table(
    path: &Path,
    columns: &[&str],
    rows: impl IntoIterator<Item = impl Serialize>,
) -> Result<(), FileError> {
    let mut writer = TableWriter::create(path, columns)?;
    rows.into_iter().for_each(|row| writer.write_row(row));
    writer.finish()
}

pub struct TableWriter {
    path: PathBuf,
    /// Holds the first error, after which no row is written.
    writer: csv::Result<csv::Writer<File>>,
}

impl TableWriter {
    pub fn create(path: &Path, columns: &[&str]) -> Result<Self, FileError> {
        let writer = csv::WriterBuilder::new().has_headers(false).buffer_capacity(BUFFER_BYTES).from_path(path);
        let mut table = Self {
            path: path.to_owned(),
            writer: Ok(writer.map_err(|error| FileError::from_write_error(path, error))?),
        };
        table.write_row(columns);
        Ok(table)
    }

    pub fn write_row(&mut self, row: impl Serialize) {
        if let Ok(Err(error)) = self.writer.as_mut().map(|writer| writer.serialize(row)) {
            self.writer = Err(error);
        }
    }

    pub fn finish(self) -> Result<(), FileError> {
        self.writer
            .and_then(|mut writer| Ok(writer.flush()?))
            .map_err(|error| FileError::from_write_error(&self.path, error))
    }
}
