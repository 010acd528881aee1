//! The text form of single values. A parser's error is the reason, without the location.

use serde::{
    Serialize,
    de::{DeserializeOwned, value},
};

/// The largest time or duration, about 35 years. Sums of such values cannot overflow.
pub const MAX_TIME_MS: u64 = 1 << 40;

/// Accepts digits, with the one or two zero decimals or the digit groups that spreadsheets add. A single point or
/// comma before three digits is ambiguous, and scientific notation may have been rounded, so both are refused.
pub fn parse_integer(text: &str) -> Result<u64, String> {
    let parse_formatted = |_| {
        let number = match text.rsplit_once(['.', ',']) {
            Some((number, "0" | "00")) => number,
            _ => text,
        };
        remove_digit_separators(number).as_deref().unwrap_or(number).parse()
    };
    (text.parse().or_else(parse_formatted))
        .map_err(|_| "expected a non-negative 64-bit integer, without separators, exponent or unit".into())
}

fn remove_digit_separators(number: &str) -> Option<String> {
    let separator = number.chars().find(|character| character.is_whitespace() || ",.'_".contains(*character))?;
    let groups: Vec<&str> = number.split(separator).collect();
    let is_ambiguous = groups.len() == 2 && matches!(separator, '.' | ',');
    let is_grouped = (1..=3).contains(&groups[0].len()) && groups[1..].iter().all(|group| group.len() == 3);
    (is_grouped && !is_ambiguous).then(|| groups.concat())
}

pub fn parse_time_ms(text: &str) -> Result<u64, String> {
    check_range(parse_integer(text)?, 0, MAX_TIME_MS)
}

/// Parses the `time_ms` of a payment or a fault.
pub(super) fn parse_start_time_ms(text: &str, max_time_ms: u64) -> Result<u64, String> {
    check_range(parse_time_ms(text)?, 0, max_time_ms)
        .map_err(|message| format!("{message}; a later row needs longer phases in scenario.toml"))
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

/// Makes untrusted text safe to print in a terminal: escapes control, bidirectional and other unprintable characters.
pub fn escape_control_characters(text: &str) -> String {
    let mut characters = text.escape_debug().peekable();
    let mut escaped = String::with_capacity(text.len());
    while let Some(character) = characters.next() {
        // `escape_debug` also escapes quotes and backslashes, which are printable.
        let literal = characters.next_if(|next| character == '\\' && matches!(next, '\\' | '\'' | '"'));
        escaped.push(literal.unwrap_or(character));
    }
    escaped
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn escape_control_characters_changes_only_unprintable_text() {
        for (text, expected) in
            [("a\u{1b}[2J\u{202e}\n", r"a\u{1b}[2J\u{202e}\n"), (r#"Zoë's "节点" C:\n\'"#, r#"Zoë's "节点" C:\n\'"#)]
        {
            assert_eq!(escape_control_characters(text), expected);
        }
    }
}
