//! Decodes the states and blocks of storage formats 3 and 4. Later formats only append fields.

use std::io::{self, Read};

use borsh::BorshDeserialize;

use crate::{Block, LedgerState};

/// `standby_records`, which format 3 omits while it is empty, and the fields that follow it.
const MAX_APPENDED_BYTES: usize = 4 * size_of::<u32>() + size_of::<sablewire_proto::Scid>();

pub fn decode_state(bytes: &[u8]) -> io::Result<LedgerState> {
    decode_with_empty_collections(bytes)
}

pub fn decode_block(bytes: &[u8]) -> io::Result<Block> {
    decode_with_empty_collections(bytes)
}

/// An empty collection is encoded as its length, a `u32`.
fn decode_with_empty_collections<T: BorshDeserialize>(bytes: &[u8]) -> io::Result<T> {
    T::deserialize_reader(&mut bytes.chain(&[0; MAX_APPENDED_BYTES][..]))
}
