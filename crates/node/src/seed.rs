//! The seed file.

use std::{fs, path::Path};

use anyhow::{Context, anyhow, bail};
use bip39::{Language, Mnemonic};
use sablewire_proto::{crypto::Seed, redaction::redact_path};

/// Returns the 24 BIP 39 words whose entropy is `seed`.
pub fn format_seed_phrase(seed: &Seed) -> String {
    Mnemonic::from_entropy(seed).expect("32 bytes are valid BIP 39 entropy").to_string()
}

/// Accepts a seed phrase in any letter case, or 64 hexadecimal digits. An error never quotes `text`.
pub fn parse_seed(text: &str) -> anyhow::Result<Seed> {
    let text = text.trim_start_matches('\u{feff}').trim().to_ascii_lowercase();
    if let Ok(seed) = hex::FromHex::from_hex(&text) {
        return Ok(seed);
    }
    let word_count = text.split_whitespace().count();
    if word_count != 24 {
        bail!("expected 24 words or 64 hexadecimal digits, found {word_count} words");
    }
    let mnemonic = Mnemonic::parse_in_normalized(Language::English, &text).map_err(|error| match error {
        bip39::Error::UnknownWord(index) => anyhow!("word {} is not in the BIP 39 English word list", index + 1),
        error => anyhow!("{error}"),
    })?;
    Ok(*mnemonic.to_entropy_array().0.first_chunk().expect("24 words encode 32 bytes"))
}

pub fn read_seed_file(path: &Path) -> anyhow::Result<Seed> {
    let read_seed = || parse_seed(&fs::read_to_string(path)?);
    read_seed().with_context(|| format!("seed_file {}", redact_path(path).display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parse_seed_accepts_phrases_as_editors_save_them() {
        let seed = std::array::from_fn(|index| index as u8);
        let phrase = format_seed_phrase(&seed);
        for text in [format!("\u{feff}{}\r\n", phrase.to_uppercase().replace(' ', "\r\n")), hex::encode(seed), phrase] {
            assert_eq!(parse_seed(&text).unwrap(), seed);
        }
    }

    #[test]
    fn parse_seed_reports_mistakes_without_quoting_the_phrase() {
        let phrase = format_seed_phrase(&[0; 32]);
        for (text, expected) in [
            (phrase.replace("art", "arrt"), "word 24 is not in"),
            (phrase.replace("art", "zoo"), "checksum"),
            (phrase.replace(" art", ""), "found 23 words"),
        ] {
            let message = parse_seed(&text).unwrap_err().to_string();
            assert!(message.contains(expected) && !message.contains("abandon"), "{message}");
        }
    }
}
