//! The frame format. Integers are little-endian.
//!
//! | bytes | field |
//! | --- | --- |
//! | 0..4 | magic, `SWAL` |
//! | 4..6 | format version |
//! | 6..8 | zero |
//! | 8..16 | `log_id` |
//! | 16..24 | `generation` |
//! | 24..32 | `index` |
//! | 32..36 | payload length |
//! | 36..40 | CRC-32 of the payload |
//! | 40..44 | CRC-32 of bytes 0..40 |

use crate::StoreError;

pub const FORMAT_VERSION: u16 = 1;
pub const HEADER_LENGTH: usize = 44;
pub const SNAPSHOT_INDEX: u64 = 0;
/// An empty frame that proves that the snapshot before it was once complete.
pub const COMMIT_MARKER_INDEX: u64 = 1;
const MAGIC: &[u8; 4] = b"SWAL";

#[derive(Clone, Copy, Debug, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct FrameId {
    /// Random and private to the log. Files are reused without being erased and payloads contain bytes chosen by
    /// peers, so without it a stale payload could pass for a frame.
    pub log_id: u64,
    /// The number of snapshots written. Generation 0 has an empty placeholder as its snapshot.
    pub generation: u64,
    pub index: u64,
}

impl FrameId {
    pub fn is_before(self, other: Self) -> bool {
        self.log_id == other.log_id && (self.generation, self.index) < (other.generation, other.index)
    }
}

pub struct Frame<'a> {
    pub id: FrameId,
    pub version: u16,
    payload_checksum: u32,
    unverified_payload: Option<&'a [u8]>,
}

pub fn encode_header(id: FrameId, payload: &[u8]) -> Result<[u8; HEADER_LENGTH], StoreError> {
    encode_header_with_checksum(id, payload.len(), crc32fast::hash(payload))
}

pub fn encode_header_with_checksum(
    id: FrameId,
    payload_length: usize,
    payload_checksum: u32,
) -> Result<[u8; HEADER_LENGTH], StoreError> {
    let payload_length = u32::try_from(payload_length).map_err(|_| StoreError::PayloadTooLarge { payload_length })?;
    let mut header = [0; HEADER_LENGTH];
    header[0..4].copy_from_slice(MAGIC);
    header[4..6].copy_from_slice(&FORMAT_VERSION.to_le_bytes());
    header[8..16].copy_from_slice(&id.log_id.to_le_bytes());
    header[16..24].copy_from_slice(&id.generation.to_le_bytes());
    header[24..32].copy_from_slice(&id.index.to_le_bytes());
    header[32..36].copy_from_slice(&payload_length.to_le_bytes());
    header[36..40].copy_from_slice(&payload_checksum.to_le_bytes());
    let header_checksum = crc32fast::hash(&header[..40]);
    header[40..44].copy_from_slice(&header_checksum.to_le_bytes());
    Ok(header)
}

fn read_field<const LENGTH: usize>(header: &[u8; HEADER_LENGTH], offset: usize) -> [u8; LENGTH] {
    std::array::from_fn(|index| header[offset + index])
}

impl<'a> Frame<'a> {
    /// Returns the frame at the start of `bytes` if its header is valid.
    pub fn decode(bytes: &'a [u8]) -> Option<Self> {
        let (header, remainder) = bytes.split_first_chunk::<HEADER_LENGTH>()?;
        if !header.starts_with(MAGIC) || crc32fast::hash(&header[..40]) != u32::from_le_bytes(read_field(header, 40)) {
            return None;
        }
        Some(Self {
            version: u16::from_le_bytes(read_field(header, 4)),
            id: FrameId {
                log_id: u64::from_le_bytes(read_field(header, 8)),
                generation: u64::from_le_bytes(read_field(header, 16)),
                index: u64::from_le_bytes(read_field(header, 24)),
            },
            unverified_payload: remainder.get(..u32::from_le_bytes(read_field(header, 32)) as usize),
            payload_checksum: u32::from_le_bytes(read_field(header, 36)),
        })
    }

    /// Returns the payload if it is complete and matches its checksum.
    pub fn verify_payload(&self) -> Option<&'a [u8]> {
        self.unverified_payload.filter(|payload| crc32fast::hash(payload) == self.payload_checksum)
    }
}
