//! Reading and writing a scenario directory.

mod error;
mod faults;
pub mod json;
mod manifest;
mod payments;
mod placement;
pub mod table;
pub(crate) mod topology;
pub mod values;

use std::{fs, path::Path};

pub use error::FileError;
pub use payments::PaymentFile;

/// Reads a UTF-8 file, or a UTF-16 file with a byte order mark.
pub fn read_text(path: &Path) -> Result<String, FileError> {
    let bytes = fs::read(path).map_err(|error| FileError::new(path, format!("cannot read the file: {error}")))?;
    let (text, encoding, is_malformed) = encoding_rs::UTF_8.decode(&bytes);
    if is_malformed {
        let line = compute_line(&text, text.find(char::REPLACEMENT_CHARACTER).unwrap_or(0));
        let message = format!("the text is not valid {}; save the file as UTF-8", encoding.name());
        return Err(FileError::new(path, message).with_line(line));
    }
    Ok(text.into_owned())
}

pub fn write_text(path: &Path, text: &str) -> Result<(), FileError> {
    fs::write(path, text).map_err(|error| FileError::from_write_error(path, error))
}

pub fn create_directory(directory: &Path) -> Result<(), FileError> {
    fs::create_dir_all(directory).map_err(|error| FileError::from_write_error(directory, error))
}

/// Returns the line number, from 1, of the byte at `offset`.
fn compute_line(text: &str, offset: usize) -> u64 {
    let prefix = &text.as_bytes()[..offset];
    let count_bytes = |terminator: u8| prefix.iter().filter(|&&byte| byte == terminator).count() as u64;
    1 + count_bytes(b'\n').max(count_bytes(b'\r'))
}
