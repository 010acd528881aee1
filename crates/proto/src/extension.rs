//! How the wire protocols grow without a new version, so that operators can upgrade one at a time.
//!
//! A message can gain fields at its end, and a protocol can gain optional messages: a reader skips those that it does not
//! know. Any other change takes a feature bit, and is used only towards an end that supports it.

use std::{io, ops::RangeInclusive};

use borsh::{BorshDeserialize, BorshSerialize};

/// The discriminants of each protocol's optional messages. A message that starts with 255 is always malformed.
pub const OPTIONAL_DISCRIMINANTS: RangeInclusive<u8> = 128..=254;

/// What one end announces in a handshake. Each feature has one bit, which is never reassigned.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Features {
    pub supported_bits: u64,
    /// The features without which this end refuses a connection.
    pub required_bits: u64,
}

impl Features {
    /// Wire version 5 is the baseline, and has no bit.
    pub const CURRENT: Self = Self { supported_bits: 0, required_bits: 0 };

    /// Returns the bits that `other` requires and this end does not support.
    pub fn find_missing_bits(self, other: Self) -> u64 {
        other.required_bits & !self.supported_bits
    }
}

/// Decodes a value that may be followed by the fields of a later release.
pub fn decode_value<T: BorshDeserialize>(mut bytes: &[u8]) -> io::Result<T> {
    T::deserialize(&mut bytes)
}

/// As [`decode_value`], for the enum of a protocol's messages. Returns `None` for an optional one that it cannot decode.
pub fn decode_message<T: BorshDeserialize>(bytes: &[u8]) -> io::Result<Option<T>> {
    match decode_value(bytes) {
        Err(_) if bytes.first().is_some_and(|discriminant| OPTIONAL_DISCRIMINANTS.contains(discriminant)) => Ok(None),
        result => result.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, BorshDeserialize)]
    #[borsh(use_discriminant = true)]
    #[repr(u8)]
    enum Message {
        Required(u8) = 0,
        Optional(u8) = 128,
    }

    #[test]
    fn decode_message_skips_only_later_fields_and_optional_messages() {
        for (case_name, bytes, expected) in [
            ("known message", &[0, 7][..], Some(Some(Message::Required(7)))),
            ("later field", &[0, 7, 8, 9], Some(Some(Message::Required(7)))),
            ("known optional message", &[128, 7], Some(Some(Message::Optional(7)))),
            ("unknown optional message", &[129, 7], Some(None)),
            ("unknown required message", &[127, 7], None),
            ("reserved discriminant", &[255, 7], None),
            ("truncated message", &[0], None),
            ("empty message", &[], None),
        ] {
            assert_eq!(decode_message(bytes).ok(), expected, "{case_name}");
        }
    }
}
