//! A field that extends a stored format without changing the encoding of the values that do not use it.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

/// Takes no bytes while it has the default value. It must be the last field of a value that is encoded by itself.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Trailing<T>(pub T);

impl<T: BorshSerialize + Default + PartialEq> BorshSerialize for Trailing<T> {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        if self.0 == T::default() { Ok(()) } else { self.0.serialize(writer) }
    }
}

impl<T: BorshDeserialize + Default> BorshDeserialize for Trailing<T> {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let mut first_byte = [0];
        match reader.read(&mut first_byte)? {
            0 => Ok(Self::default()),
            _ => T::deserialize_reader(&mut first_byte.chain(reader)).map(Self),
        }
    }
}
