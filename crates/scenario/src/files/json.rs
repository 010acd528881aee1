//! JSON files, with errors that name the line and the field.

use std::{fmt, path::Path};

use serde::{
    Serialize,
    de::{self, DeserializeOwned, DeserializeSeed, IgnoredAny},
};

use super::{FileError, read_text, write_text};

pub struct JsonFile<'a> {
    path: &'a Path,
    text: String,
}

impl<'a> JsonFile<'a> {
    pub fn read(path: &'a Path) -> Result<Self, FileError> {
        Ok(Self { path, text: read_text(path)? })
    }

    pub fn parse<T: DeserializeOwned>(&self) -> Result<T, FileError> {
        let convert_error = |error: &serde_json::Error| {
            let (message, location) =
                (error.to_string(), format!(" at line {} column {}", error.line(), error.column()));
            FileError::new(self.path, message.trim_end_matches(&location)).with_line(error.line() as u64)
        };
        let mut deserializer = serde_json::Deserializer::from_str(&self.text);
        let value = serde_path_to_error::deserialize(&mut deserializer)
            .map_err(|error| convert_error(error.inner()).with_field_path(error.path()))?;
        deserializer.end().map_err(|error| convert_error(&error))?;
        Ok(value)
    }

    /// Returns an error at `field`, a path such as `sim_network[3].node_1.alias`.
    pub fn build_error(&self, field: &str, value: impl fmt::Display, message: impl Into<String>) -> FileError {
        let segments: Vec<&str> = field.split(['.', '[', ']']).filter(|segment| !segment.is_empty()).collect();
        let outcome = FieldLocator(&segments).deserialize(&mut serde_json::Deserializer::from_str(&self.text));
        let line = outcome.err().map(|error| error.line() as u64);
        FileError { line, ..FileError::new(self.path, message).with_field(field).with_value(value) }
    }
}

pub fn write_json(path: &Path, value: &impl Serialize) -> Result<(), FileError> {
    let text = serde_json::to_string_pretty(value).map_err(|error| FileError::from_write_error(path, error))?;
    write_text(path, &(text + "\n"))
}

/// Descends along the path and fails on the scalar at its end, because the parser reports positions only in errors.
struct FieldLocator<'a>(&'a [&'a str]);

impl<'de> DeserializeSeed<'de> for FieldLocator<'_> {
    type Value = ();

    fn deserialize<D: de::Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        deserializer.deserialize_any(self)
    }
}

impl<'de> de::Visitor<'de> for FieldLocator<'_> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an object or an array")
    }

    fn visit_map<A: de::MapAccess<'de>>(self, mut map: A) -> Result<(), A::Error> {
        if let Some((segment, remainder)) = self.0.split_first() {
            while let Some(key) = map.next_key::<String>()? {
                if key == *segment {
                    return map.next_value_seed(FieldLocator(remainder));
                }
                map.next_value::<IgnoredAny>()?;
            }
        }
        Err(de::Error::custom("end of the path"))
    }

    fn visit_seq<A: de::SeqAccess<'de>>(self, mut sequence: A) -> Result<(), A::Error> {
        if let Some((segment, remainder)) = self.0.split_first() {
            for _ in 0..segment.parse().unwrap_or(0usize) {
                sequence.next_element::<IgnoredAny>()?;
            }
            sequence.next_element_seed(FieldLocator(remainder))?;
        }
        Err(de::Error::custom("end of the path"))
    }
}
