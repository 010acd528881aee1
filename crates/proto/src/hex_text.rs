//! Byte arrays as hexadecimal strings in serde. The `hex` crate allocates, and branches on each digit.

use std::fmt;

use serde::{Deserializer, Serializer, de};

pub fn serialize<S: Serializer, const N: usize>(bytes: &[u8; N], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_str(const_hex::Buffer::<N>::new().format(bytes))
}

pub fn deserialize<'de, D: Deserializer<'de>, const N: usize>(deserializer: D) -> Result<[u8; N], D::Error> {
    deserializer.deserialize_str(ArrayVisitor)
}

struct ArrayVisitor<const N: usize>;

impl<const N: usize> de::Visitor<'_> for ArrayVisitor<N> {
    type Value = [u8; N];

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "a string of {} hexadecimal digits", 2 * N)
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<[u8; N], E> {
        // The length check refuses the prefix `0x`. The error omits `text`, which may be a secret.
        let bytes =
            Some(text).filter(|text| text.len() == 2 * N).and_then(|text| const_hex::decode_to_array(text).ok());
        bytes.ok_or_else(|| E::custom(format_args!("expected {} hexadecimal digits", 2 * N)))
    }
}

#[cfg(test)]
mod tests {
    use crate::PaymentHash;

    #[test]
    fn only_the_exact_number_of_digits_is_accepted() {
        let (hash, digits) = (PaymentHash([0xab; 32]), "ab".repeat(32));
        assert_eq!(serde_json::to_value(hash).unwrap(), digits);
        let parse =
            |text: String| serde_json::from_value::<PaymentHash>(text.into()).map_err(|error| error.to_string());
        assert_eq!(parse(digits.to_uppercase()), Ok(hash));
        for text in [format!("0x{digits}"), format!("0x{}", &digits[2..]), digits[1..].into(), digits.replace('a', "g")]
        {
            assert_eq!(parse(text), Err("expected 64 hexadecimal digits".into()));
        }
    }
}
