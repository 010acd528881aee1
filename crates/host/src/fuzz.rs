//! The entry points of the fuzz targets `host_protocol` and `host_trunk`.

use std::sync::atomic::Ordering::SeqCst;

use borsh::BorshDeserialize;
use rustix::event::{EventfdFlags, eventfd};

use crate::{
    protocol::{
        Command, Delivery, DeliveryKind, Request, STREAM_WINDOW_BYTES, StreamAddress, TRUNK_SESSION_ID, read_message,
    },
    ring::{Direction, FrameReader, FrameWriter, Region, split_frames},
    server::{
        mailbox::Mailbox,
        trunk::streams::{StreamRequest, StreamTable, TrunkFrame},
    },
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

/// The first byte of each of `parts` selects an event of a trunk, and one of a node's two streams. The rest is a message
/// from the remote daemon, or the node's data. The node must get data only on an open stream, and within its credit.
pub fn check_trunk(parts: &[&[u8]]) {
    let region =
        Region::create_file(1 << 20).and_then(|file| Region::map_file(&file)).expect("memfd_create is available");
    let mailbox = Mailbox::new(region.clone(), eventfd(1, EventfdFlags::CLOEXEC).unwrap()).unwrap();
    let mut reader = FrameReader::new(region, Direction::ToNode);
    let (mut table, mut credits) = (StreamTable::new(), [None::<u32>; 2]);
    table.start_connection();
    for (selector, bytes) in parts.iter().filter_map(|part| part.split_first()) {
        let (route_id, bytes) = (u64::from(selector & 1), &bytes[..bytes.len().min(1 << 18)]);
        let (local, credit) = (StreamAddress { session_id: 1, route_id }, &mut credits[route_id as usize]);
        let build_delivery = |kind| Delivery { source: 1, stream_id: route_id << 1, queued_at_ms: 0, kind };
        match selector >> 1 {
            0 => {
                let (remote, mailbox) = (StreamAddress { session_id: 2, route_id }, mailbox.clone());
                table.add_stream(local, StreamRequest { remote, dial_address: String::new(), tail_id: 0, mailbox });
                *credit = None;
            }
            1 => {
                table.remove_stream(&local);
                *credit = None;
            }
            2 => {
                table.send_frame(build_delivery(DeliveryKind::Credit(bytes.len() as u32)), &[]);
                *credit = credit.map(|credit| credit + bytes.len() as u32);
            }
            3 => table.send_frame(build_delivery(DeliveryKind::Data), bytes),
            4 => table.report_silence(),
            _ if table.receive_message(bytes, 0).is_ok() => {}
            _ => {
                table.end_connection();
                table.start_connection();
            }
        }
        let check_delivery = |delivery: Delivery, payload: &[u8]| {
            let credit = &mut credits[delivery.stream_id as usize >> 1];
            assert_eq!(delivery.source, TRUNK_SESSION_ID);
            match delivery.kind {
                DeliveryKind::Opened => assert_eq!(credit.replace(0), None),
                DeliveryKind::Reset => *credit = None,
                DeliveryKind::Data => *credit = Some(credit.unwrap().checked_sub(payload.len() as u32).unwrap()),
                DeliveryKind::Credit(byte_count) => assert!(credit.is_some() && byte_count <= STREAM_WINDOW_BYTES),
                DeliveryKind::Silent => assert!(credit.is_some()),
            }
            Ok(())
        };
        reader.read_frames(&mut Vec::new(), check_delivery).unwrap();
        while let Some(message) = table.pop_message() {
            assert!(split_frames(&message, |_: TrunkFrame, _| Ok(())).unwrap().is_empty());
        }
    }
}
