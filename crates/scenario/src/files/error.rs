//! An error that locates its cause in a file.

use std::{
    fmt,
    path::{Path, PathBuf},
};

const MAX_VALUE_CHARACTER_COUNT: usize = 100;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub struct FileError {
    pub path: PathBuf,
    pub line: Option<u64>,
    pub field: Option<String>,
    pub value: Option<String>,
    pub message: String,
}

impl FileError {
    pub fn new(path: &Path, message: impl Into<String>) -> Self {
        Self { path: path.to_owned(), line: None, field: None, value: None, message: message.into() }
    }

    pub fn from_write_error(path: &Path, error: impl fmt::Display) -> Self {
        Self::new(path, format!("cannot write: {error}"))
    }

    pub fn with_line(self, line: u64) -> Self {
        Self { line: Some(line), ..self }
    }

    pub fn with_field(self, field: impl Into<String>) -> Self {
        Self { field: Some(field.into()), ..self }
    }

    pub fn with_value(self, value: impl fmt::Display) -> Self {
        Self { value: Some(value.to_string().chars().take(MAX_VALUE_CHARACTER_COUNT).collect()), ..self }
    }

    /// Sets the field to `field_path`, which prints the root as `.` and an unreadable key as `?`.
    pub(super) fn with_field_path(self, field_path: &serde_path_to_error::Path) -> Self {
        match field_path.to_string().trim_end_matches(['.', '?']) {
            "" => self,
            field => self.with_field(field),
        }
    }
}

impl fmt::Display for FileError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.path.display())?;
        if let Some(line) = self.line {
            write!(formatter, ", line {line}")?;
        }
        if let Some(field) = &self.field {
            write!(formatter, ", field {}", super::values::escape_control_characters(field))?;
        }
        if let Some(value) = &self.value {
            write!(formatter, ", value {value:?}")?;
        }
        write!(formatter, ": {}", super::values::escape_control_characters(&self.message))
    }
}
