//! Reads all that is intact in a segment or a compacted file. Queries, backups and retention share it, so they agree on
//! what is damaged.

use std::{
    fs::File,
    io::{self, Read, Seek, SeekFrom},
    ops::RangeInclusive,
    path::Path,
};

use borsh::BorshDeserialize;
use rustix::io::Errno;
use sablewire_api::ForwardEvent;
use sablewire_archive::SECTOR_BYTES;

use crate::frame::read_frame;

/// Generous bounds on an encoded event. They only speed up the search for the frame after a damaged one.
const EVENT_BYTES: RangeInclusive<u32> = 40..=1024;

/// Bytes that are damaged, or an incomplete last frame.
#[derive(Clone, Copy)]
pub struct InvalidRegion {
    pub offset: u64,
    pub preceding_event_count: usize,
}

/// The valid frames of a file whose first frame is an `H`.
pub struct Frames<H> {
    pub header: Option<H>,
    pub events: Vec<ForwardEvent>,
    /// In the order of their offsets.
    pub invalid_regions: Vec<InvalidRegion>,
    /// The last valid frame is one without events.
    pub has_end_frame: bool,
}

/// Yields zeros, which no checksum accepts, for each sector of `file` that cannot be read.
struct SectorReader<F> {
    file: F,
    length: u64,
}

impl<F: Read + Seek> Read for SectorReader<F> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self.file.read(buffer) {
            Err(error) if error.kind() != io::ErrorKind::Interrupted => {
                let offset = self.file.stream_position()?;
                let end_offset = (offset + 1).next_multiple_of(SECTOR_BYTES).min(self.length);
                let byte_count = buffer.len().min(end_offset.saturating_sub(offset) as usize);
                buffer[..byte_count].fill(0);
                self.file.seek(SeekFrom::Start(offset + byte_count as u64))?;
                Ok(byte_count)
            }
            result => result,
        }
    }
}

/// Fills `buffer` from `offset`, with zeros for each sector for which `read_at` fails. Returns whether none has failed.
pub fn read_sectors(
    mut buffer: &mut [u8],
    mut offset: u64,
    read_at: impl Fn(&mut [u8], u64) -> io::Result<()>,
) -> bool {
    let mut is_intact = true;
    while !buffer.is_empty() {
        let byte_count = buffer.len().min((SECTOR_BYTES - offset % SECTOR_BYTES) as usize);
        let (sector, remainder) = buffer.split_at_mut(byte_count);
        if read_at(sector, offset).is_err() {
            sector.fill(0);
            is_intact = false;
        }
        buffer = remainder;
        offset += byte_count as u64;
    }
    is_intact
}

/// Returns a function that adds `operation` and `path` to an error.
pub fn describe_file_error(operation: &str, path: &Path) -> impl FnOnce(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("cannot {operation} {}: {error}", path.display()))
}

/// A file whose inode is damaged, or that the node may not read, has no content.
pub fn open_content(path: &Path) -> io::Result<Box<dyn Read>> {
    match File::open(path).and_then(|file| Ok(SectorReader { length: file.metadata()?.len(), file })) {
        Ok(reader) => Ok(Box::new(reader)),
        Err(error)
            if matches!(
                Errno::from_io_error(&error),
                Some(Errno::ACCESS | Errno::IO | Errno::BADMSG | Errno::UCLEAN)
            ) =>
        {
            Ok(Box::new(io::empty()))
        }
        Err(error) => Err(describe_file_error("read", path)(error)),
    }
}

pub fn read_content(path: &Path) -> io::Result<Vec<u8>> {
    let mut content = Vec::new();
    open_content(path)?.read_to_end(&mut content).map_err(describe_file_error("read", path))?;
    Ok(content)
}

/// Checks the frame's length against its event count, which is far cheaper than its checksum.
fn is_plausible_frame(mut bytes: &[u8]) -> bool {
    let fields: io::Result<[u32; 3]> = BorshDeserialize::deserialize(&mut bytes);
    fields.is_ok_and(|[length, _, event_count]| {
        length as usize <= bytes.len() + size_of::<u32>()
            && length.checked_div(event_count).is_some_and(|event_bytes| EVENT_BYTES.contains(&event_bytes))
    })
}

pub fn decode_frames<H: BorshDeserialize>(bytes: &[u8]) -> Frames<H> {
    let mut frames = Frames { header: None, events: Vec::new(), invalid_regions: Vec::new(), has_end_frame: false };
    let mut offset = 0;
    while offset == 0 || offset < bytes.len() {
        let mut unread = &bytes[offset..];
        let result = match offset {
            0 => read_frame(&mut unread).map(|header| frames.header = Some(header)),
            _ => read_frame(&mut unread).map(|mut events: Vec<_>| {
                frames.has_end_frame = events.is_empty();
                frames.events.append(&mut events);
            }),
        };
        if result.is_ok() {
            offset = bytes.len() - unread.len();
            continue;
        }
        let region = InvalidRegion { offset: offset as u64, preceding_event_count: frames.events.len() };
        frames.invalid_regions.push(region);
        match (offset + 1..bytes.len()).find(|offset| is_plausible_frame(&bytes[*offset..])) {
            Some(next_offset) => offset = next_offset,
            None => break,
        }
    }
    frames
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Its second and its incomplete fourth sector are unreadable.
    struct FaultyFile(io::Cursor<Vec<u8>>);

    impl Read for FaultyFile {
        fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
            let offset = self.0.position();
            match offset / SECTOR_BYTES {
                1 | 3 => Err(Errno::IO.into()),
                _ => (&mut self.0).take(SECTOR_BYTES - offset % SECTOR_BYTES).read(buffer),
            }
        }
    }

    impl Seek for FaultyFile {
        fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
            self.0.seek(position)
        }
    }

    #[test]
    fn read_at_an_unaligned_offset_loses_only_the_unreadable_sector() {
        let read_at = |buffer: &mut [u8], offset| {
            let mut file = FaultyFile(io::Cursor::new(vec![7; 13_000]));
            file.0.set_position(offset);
            file.read_exact(buffer)
        };
        let mut buffer = vec![1; 5000];
        assert!(!read_sectors(&mut buffer, 4000, read_at));
        assert!(buffer == [&[7; 96][..], &[0; 4096], &[7; 808]].concat());
        assert!(read_sectors(&mut buffer[..96], 4000, read_at));
    }

    #[test]
    fn only_unreadable_sectors_become_zeros() {
        let mut reader = SectorReader { file: FaultyFile(io::Cursor::new(vec![7; 13_000])), length: 13_000 };
        let mut content = Vec::new();
        reader.read_to_end(&mut content).unwrap();
        assert!(content == [&[7; 4096][..], &[0; 4096], &[7; 4096], &[0; 712]].concat());
    }
}
