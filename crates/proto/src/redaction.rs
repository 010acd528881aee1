//! Error messages about input that may be a secret in the wrong file or field.

use std::{
    ops::Range,
    path::{Path, PathBuf},
};

/// The length of a key or a token in hexadecimal. A seed phrase is longer.
const MIN_SECRET_LENGTH: usize = 64;

/// Returns `value`, or only its length if it could be a secret.
pub fn redact_value(value: &str) -> String {
    if value.len() < MIN_SECRET_LENGTH { value.to_owned() } else { format!("<{} bytes>", value.len()) }
}

/// For a path that may be the content of a secret file instead of its name. Base64 contains `/`, so only a directory that
/// exists is known to be no part of a secret.
pub fn redact_path(path: &Path) -> PathBuf {
    let directory = path.ancestors().skip(1).find(|directory| directory.is_dir()).unwrap_or(Path::new(""));
    directory.join(redact_value(&path.strip_prefix(directory).unwrap_or(path).to_string_lossy()))
}

/// Describes the error with `span` and `message` in `text`. The parser's own description quotes the whole line.
pub fn describe_toml_error(text: &str, span: Option<Range<usize>>, message: &str) -> String {
    let message = ["\"", "`"].into_iter().fold(message.to_owned(), |message, quote| {
        let parts = message.split(quote).enumerate();
        Vec::from_iter(parts.map(|(index, part)| if index % 2 == 1 { redact_value(part) } else { part.to_owned() }))
            .join(quote)
    });
    let Some(prefix) = span.and_then(|span| text.get(..span.start)) else { return message };
    let (line, column) =
        (prefix.matches('\n').count() + 1, prefix.chars().rev().take_while(|character| *character != '\n').count() + 1);
    format!("TOML parse error at line {line}, column {column}: {message}")
}
