//! Decodes the contents of the two segments. No I/O.

use crate::frame::{COMMIT_MARKER_INDEX, FORMAT_VERSION, Frame, FrameId, HEADER_LENGTH, SNAPSHOT_INDEX};
use crate::{SECTOR_SIZE, Segment, StoreError};

/// The durable contents of a log.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Recovered {
    pub snapshot: Option<Vec<u8>>,
    /// The records appended after `snapshot`, oldest first.
    pub records: Vec<Vec<u8>>,
}

pub struct DecodedLog {
    pub recovered: Recovered,
    pub next_id: FrameId,
    /// The unpadded end of the last valid frame.
    pub end_offset: usize,
}

/// Returns whether `content`, the segment that is not in use, starts with the header of a snapshot after `generation`.
pub fn has_torn_snapshot(content: &[u8], generation: u64) -> bool {
    Frame::decode(content).is_some_and(|frame| frame.id.generation > generation)
}

/// Returns `None` if the log has never been initialized. `alignment` is the length of a new log's first write.
pub fn decode_log(contents: &[Vec<u8>; 2], alignment: usize) -> Result<Option<DecodedLog>, StoreError> {
    let snapshots = [decode_snapshot(Segment::Even, &contents[0])?, decode_snapshot(Segment::Odd, &contents[1])?];
    let Some((id, snapshot)) = snapshots.into_iter().flatten().max_by_key(|(id, _)| id.generation) else {
        // Only a torn first write leaves no valid snapshot, and that write is one block of the even segment.
        return match contents {
            [even, _] if even.len() > alignment => Err(StoreError::Corrupt { segment: Segment::Even, offset: 0 }),
            [_, odd] if !odd.is_empty() => Err(StoreError::Corrupt { segment: Segment::Odd, offset: 0 }),
            _ => Ok(None),
        };
    };
    let other_segment = Segment::from_generation(id.generation ^ 1);
    let other_content = &contents[other_segment as usize];
    let is_missing = id.generation > 0 && other_content.is_empty();
    let has_newer_commit = scan_frames(other_content, id.log_id)
        .any(|(_, frame)| frame.id.generation > id.generation && frame.id.index != SNAPSHOT_INDEX);
    if is_missing || has_newer_commit {
        return Err(StoreError::Corrupt { segment: other_segment, offset: 0 });
    }
    let segment = Segment::from_generation(id.generation);
    decode_generation(segment, &contents[segment as usize], id, snapshot).map(Some)
}

fn decode_snapshot(segment: Segment, content: &[u8]) -> Result<Option<(FrameId, &[u8])>, StoreError> {
    let Some(frame) = Frame::decode(content) else { return Ok(None) };
    if frame.version != FORMAT_VERSION {
        let version = frame.version;
        return Err(StoreError::UnsupportedVersion { segment, version, supported_version: FORMAT_VERSION });
    }
    if frame.id.index != SNAPSHOT_INDEX || Segment::from_generation(frame.id.generation) != segment {
        return Err(StoreError::Corrupt { segment, offset: 0 });
    }
    Ok(frame.verify_payload().map(|payload| (frame.id, payload)))
}

fn decode_generation(
    segment: Segment,
    content: &[u8],
    snapshot_id: FrameId,
    snapshot: &[u8],
) -> Result<DecodedLog, StoreError> {
    let mut next_id = FrameId { index: COMMIT_MARKER_INDEX, ..snapshot_id };
    let mut end_offset = HEADER_LENGTH + snapshot.len();
    let mut records = Vec::new();
    for (offset, frame) in scan_frames(content, snapshot_id.log_id) {
        // A frame is written only after its predecessor is durable, so a gap is never a torn write.
        if (frame.id.generation, frame.id.index) > (next_id.generation, next_id.index) {
            return Err(StoreError::Corrupt { segment, offset: end_offset.next_multiple_of(SECTOR_SIZE) });
        }
        if frame.id == next_id
            && offset >= end_offset
            && let Some(payload) = frame.verify_payload()
        {
            if next_id.index != COMMIT_MARKER_INDEX {
                records.push(payload.to_vec());
            }
            next_id.index += 1;
            end_offset = offset + HEADER_LENGTH + payload.len();
        }
    }
    let snapshot = (snapshot_id.generation > 0).then(|| snapshot.to_vec());
    Ok(DecodedLog { recovered: Recovered { snapshot, records }, next_id, end_offset })
}

/// Yields every frame of log `log_id` that has a valid header, with its offset.
fn scan_frames(content: &[u8], log_id: u64) -> impl Iterator<Item = (usize, Frame<'_>)> {
    (0..content.len())
        .step_by(SECTOR_SIZE)
        .filter_map(|offset| Some((offset, Frame::decode(&content[offset..])?)))
        .filter(move |(_, frame)| frame.id.log_id == log_id)
}
