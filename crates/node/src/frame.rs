//! Checksummed frames, the unit of the history and backup files.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};

const HEADER_BYTES: usize = 8;

/// Returns the payload's length and CRC-32, followed by the payload.
pub fn encode_frame(value: &impl BorshSerialize) -> Vec<u8> {
    let mut frame = vec![0; HEADER_BYTES];
    value.serialize(&mut frame).expect("serialization into a Vec cannot fail");
    let (mut header, payload) = frame.split_at_mut(HEADER_BYTES);
    let length = u32::try_from(payload.len()).expect("a frame is shorter than 4 GiB");
    (length, crc32fast::hash(payload)).serialize(&mut header).expect("the header holds two u32 values");
    frame
}

/// Fails with `UnexpectedEof` on a truncated frame and with `InvalidData` on a damaged one.
pub fn read_frame<T: BorshDeserialize>(reader: &mut impl Read) -> io::Result<T> {
    let (length, checksum): (u32, u32) = borsh::from_slice(&read_bytes(reader, HEADER_BYTES)?)?;
    let payload = read_bytes(reader, length as usize)?;
    if crc32fast::hash(&payload) != checksum {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "checksum mismatch"));
    }
    borsh::from_slice(&payload)
}

/// Allocates as the data arrives, because a damaged header can give any `length`.
fn read_bytes(reader: &mut impl Read, length: usize) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::with_capacity(length.min(1 << 20));
    if reader.take(length as u64).read_to_end(&mut bytes)? < length {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    Ok(bytes)
}
