//! The text form of single values. A parser's error is the reason, without the location.

use serde::{
    Serialize,
    de::{DeserializeOwned, value},
};

/// The largest time or duration, about 35 years. Sums of such values cannot overflow.
pub const MAX_TIME_MS: u64 = 1 << 40;

/// Accepts digits, optionally followed by the one or two zero decimals that spreadsheets add. Three zeros could
/// be a digit group, and scientific notation may have been rounded, so both are refused.
pub fn parse_integer(text: &str) -> Result<u64, String> {
    let digits = match text.split_once(['.', ',']) {
        Some((digits, "0" | "00")) => digits,
        _ => text,
    };
    digits.parse().map_err(|_| "expected a non-negative 64-bit integer, without separators, exponent or unit".into())
}

pub fn parse_time_ms(text: &str) -> Result<u64, String> {
    check_range(parse_integer(text)?, 0, MAX_TIME_MS)
}

pub fn check_range(value: u64, minimum: u64, maximum: u64) -> Result<u64, String> {
    if (minimum..=maximum).contains(&value) { Ok(value) } else { Err(format!("expected {minimum} to {maximum}")) }
}

pub fn parse_boolean(text: &str) -> Result<bool, String> {
    let is_any_of = |spellings: [&str; 3]| spellings.iter().any(|spelling| text.eq_ignore_ascii_case(spelling));
    if is_any_of(["true", "yes", "1"]) {
        Ok(true)
    } else if is_any_of(["false", "no", "0"]) {
        Ok(false)
    } else {
        Err("expected true or false".into())
    }
}

/// Parses the name of a unit variant, in any letter case.
pub fn parse_variant<T: DeserializeOwned>(text: &str) -> Result<T, String> {
    T::deserialize(value::StrDeserializer::<value::Error>::new(&normalize_name(text))).map_err(|error| {
        let message = error.to_string();
        message.rfind("expected").map_or(message.clone(), |offset| message[offset..].to_owned())
    })
}

/// Returns the serialized name of a unit variant.
pub fn format_variant(variant: impl Serialize) -> String {
    match serde_json::to_value(variant) {
        Ok(serde_json::Value::String(name)) => name,
        other => panic!("expected a unit variant, got {other:?}"),
    }
}

/// Converts a column or variant name to snake case.
pub(super) fn normalize_name(text: &str) -> String {
    let normalize = |character: char| if matches!(character, ' ' | '-') { '_' } else { character.to_ascii_lowercase() };
    text.trim().chars().map(normalize).collect()
}

/// Makes untrusted text safe to print in a terminal.
pub fn escape_control_characters(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        if character.is_control() { escaped.extend(character.escape_default()) } else { escaped.push(character) }
    }
    escaped
}
