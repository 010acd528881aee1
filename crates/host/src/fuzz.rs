//! The entry point of the fuzz target `host_protocol`.

use std::sync::atomic::Ordering::SeqCst;

use borsh::BorshDeserialize;

use crate::{
    protocol::{Command, Delivery, Request, read_message},
    ring::{Direction, FrameReader, FrameWriter, Region},
};

/// Reads each of `parts` as a request. Also reads it as masks for the two shared positions of a ring, followed by bytes
/// for that ring.
pub fn check_protocol(parts: &[&[u8]]) {
    for part in parts {
        _ = read_message::<(u16, Vec<u8>)>(*part, 1 << 10).map(|(_, request)| borsh::from_slice::<Request>(&request));
    }
    check_ring::<Command>(parts);
    check_ring::<Delivery>(parts);
}

fn check_ring<H: BorshDeserialize>(parts: &[&[u8]]) {
    let region = Region::create_file(0).and_then(|file| Region::map_file(&file)).expect("memfd_create is available");
    let mut writer = FrameWriter::new(region.clone(), Direction::ToDaemon);
    let mut reader = FrameReader::new(region.clone(), Direction::ToDaemon);
    let positions = &region.get_header().positions[Direction::ToDaemon as usize];
    for mut part in parts.iter().copied() {
        let Ok([written_mask, read_mask]) = <[u64; 2]>::deserialize(&mut part) else { return };
        positions.read.fetch_xor(read_mask, SeqCst);
        writer.push_bytes(part);
        writer.publish_frames();
        positions.written.fetch_xor(written_mask, SeqCst);
        if reader.read_frames(&mut Vec::new(), |_: H, _| Ok(())).is_err() {
            return;
        }
    }
}
