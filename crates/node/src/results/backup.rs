//! The result files of a backup: a frame with their names and lengths, and then each file followed by its CRC-32. Neither
//! writing nor verifying a backup needs memory or temporary space for a whole file.

use std::{
    collections::BTreeMap,
    fs::File,
    io::{self, BufReader, Read, Seek, Write},
    sync::Arc,
};

use anyhow::{Context, ensure};
use borsh::BorshDeserialize;
use sablewire_archive::{Directory, ReadAt, Segment};
use sablewire_switch::Switch;

use super::directory::FileSection;
use crate::frame::{encode_frame, read_frame};

const CHUNK_BYTES: usize = 1 << 20;

fn split_into_chunks(length: u64) -> impl Iterator<Item = (u64, Vec<u8>)> {
    (0..length).step_by(CHUNK_BYTES).map(move |offset| (offset, vec![0; CHUNK_BYTES.min((length - offset) as usize)]))
}

/// Returns a description of each damaged file. Its readable parts are kept, and its own checksums reveal the others.
pub fn write_result_files(
    segments: &[Arc<Segment>],
    write_chunk: &dyn Fn(Vec<u8>) -> io::Result<()>,
) -> io::Result<Vec<String>> {
    let files = segments.iter().filter_map(|segment| Some((segment, segment.get_file()?)));
    write_chunk(encode_frame(
        &files.clone().map(|(segment, (_, length))| (segment.file_name(), length)).collect::<Vec<_>>(),
    ))?;
    for (segment, (_, length)) in files {
        let mut hasher = crc32fast::Hasher::new();
        for (offset, mut chunk) in split_into_chunks(length) {
            segment.copy_bytes(&mut chunk, offset);
            hasher.update(&chunk);
            write_chunk(chunk)?;
        }
        write_chunk(hasher.finalize().to_le_bytes().into())?;
    }
    Ok(segments.iter().filter_map(|segment| segment.scan_for_damage().map(String::from)).collect())
}

/// Reads result files in place.
pub struct BackupDirectory {
    file: Arc<File>,
    start_offsets: BTreeMap<String, u64>,
}

impl BackupDirectory {
    /// Verifies and passes over the output of [`write_result_files`], which starts at the position of `reader`.
    pub fn read_files(reader: &mut BufReader<File>) -> anyhow::Result<Self> {
        let mut start_offsets = BTreeMap::new();
        for (name, length) in read_frame::<Vec<(String, u64)>>(reader)? {
            let (start_offset, mut hasher) = (reader.stream_position()?, crc32fast::Hasher::new());
            let checksum = split_into_chunks(length)
                .try_for_each(|(_, mut chunk)| reader.read_exact(&mut chunk).map(|()| hasher.update(&chunk)))
                .and_then(|()| u32::deserialize_reader(reader))
                .with_context(|| format!("cannot read result file {name}"))?;
            ensure!(hasher.finalize() == checksum, "checksum mismatch in result file {name}");
            start_offsets.insert(name, start_offset);
        }
        Ok(Self { file: Arc::new(reader.get_ref().try_clone()?), start_offsets })
    }

    /// Copies the files that `switch` was recovered with to `target`.
    pub fn restore_files(switch: &Switch, target: &dyn Directory) -> io::Result<()> {
        for segment in switch.list_result_segments() {
            let Some((file, length)) = segment.get_file() else { continue };
            target.write_file(segment.file_name(), &mut |writer| {
                split_into_chunks(length).try_for_each(|(offset, mut chunk)| {
                    file.read_exact_at(&mut chunk, offset)?;
                    writer.write_all(&chunk)
                })
            })?;
        }
        Ok(())
    }
}

impl Directory for BackupDirectory {
    fn write_file(&self, _: &str, _: &mut dyn FnMut(&mut dyn Write) -> io::Result<()>) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn ReadAt>> {
        let start_offset = *self.start_offsets.get(name).ok_or(io::ErrorKind::NotFound)?;
        Ok(Arc::new(FileSection { file: self.file.clone(), start_offset }))
    }
}
