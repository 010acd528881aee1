//! An input is a list of parts. A target adds the lengths, checksums and signatures, so a mutation invalidates none.

const SEPARATOR: &[u8] = b"\xF1PART\xF2";

/// Returns at least one part.
pub fn split_parts(mut bytes: &[u8]) -> Vec<&[u8]> {
    let mut parts = Vec::new();
    while let Some(offset) = bytes.windows(SEPARATOR.len()).position(|window| window[0] == 0xF1 && window == SEPARATOR)
    {
        parts.push(&bytes[..offset]);
        bytes = &bytes[offset + SEPARATOR.len()..];
    }
    parts.push(bytes);
    parts
}

pub fn join_parts(parts: &[Vec<u8>]) -> Vec<u8> {
    parts.join(SEPARATOR)
}

/// Returns a frame of a history or backup file.
pub fn encode_frame(payload: &[u8]) -> Vec<u8> {
    [&(payload.len() as u32).to_le_bytes(), &crc32fast::hash(payload).to_le_bytes(), payload].concat()
}

/// Returns the payloads of the frames in `bytes`.
pub fn split_frames(mut bytes: &[u8]) -> Vec<Vec<u8>> {
    let take_frame = || {
        let length = u32::from_le_bytes(*bytes.first_chunk()?) as usize;
        Some(bytes.split_off(..8 + length)?[8..].to_vec())
    };
    std::iter::from_fn(take_frame).collect()
}
