use std::{ops::Range, path::PathBuf};

use sablewire_api::{ForwardQuery, ForwardStatus};
use sablewire_proto::{Msat, Scid, Timestamp};

use super::*;
use crate::{
    config::HistoryConfig,
    history::{HistoryReader, HistoryWriter},
};

const SETTLED_INTERVAL: u64 = 8;

fn append_events(data_directory: &Path, indices: Range<u64>, frame_event_count: u64) {
    let config = HistoryConfig { max_size_mib: 1, ..HistoryConfig::default() };
    let mut writer = HistoryWriter::open(&get_history_directory(data_directory), config).unwrap();
    for index in indices {
        writer.append(ForwardEvent {
            index,
            status: if index.is_multiple_of(SETTLED_INTERVAL) { ForwardStatus::Settled } else { ForwardStatus::Failed },
            received_at_ms: Timestamp(0),
            resolved_at_ms: Timestamp(index),
            incoming_scid: Scid(1),
            outgoing_scid: Some(Scid(2)),
            amount_msat: Msat(5000),
            success_fee_msat: Msat(0),
            upfront_fee_msat: Msat(2),
            is_endorsed: true,
            bucket: None,
            refusal: None,
        });
        if index.is_multiple_of(frame_event_count) {
            writer.flush().unwrap();
        }
    }
    writer.sync().unwrap();
}

/// Deletes every third file, and damages the header, the first frame and a later frame of each other one.
fn damage_files(data_directory: &Path) {
    let names = list_mirrored_files(data_directory, HISTORY_DIRECTORY).unwrap();
    for (file_index, name) in names.iter().filter(|name| name.ends_with('1')).enumerate() {
        let path = data_directory.join(name);
        let mut content = fs::read(&path).unwrap();
        for offset in [10 + file_index % 2 * 700, content.len() / 2] {
            content[offset] ^= 1;
        }
        if file_index % 3 == 0 { fs::remove_file(path) } else { fs::write(path, content) }.unwrap();
    }
}

/// The members group their forwards into other frames and segments. The primary compacts its files before or after the damage.
#[test]
fn takeover_has_every_settled_forward_that_either_member_had() {
    for (standby_count, primary_count) in [(7000, 7100), (9000, 22_000), (30_000, 30_100)] {
        let root = tempfile::tempdir().unwrap();
        let [primary, standby]: [PathBuf; 2] = ["primary", "standby"].map(|name| root.path().join(name));
        append_events(&standby, 0..standby_count, 50);
        append_events(&primary, 0..standby_count, 64);
        damage_files(&primary);
        append_events(&primary, standby_count..primary_count, 64);
        for name in list_mirrored_files(&standby, HISTORY_DIRECTORY).unwrap() {
            link_history_file(&standby, &name, primary_count)
                .and_then(|()| fs::remove_file(standby.join(name)))
                .unwrap();
        }
        for name in list_mirrored_files(&primary, HISTORY_DIRECTORY).unwrap() {
            fs::copy(primary.join(&name), standby.join(name)).unwrap();
        }
        [true, false].into_iter().for_each(|is_following| release_history_files(&standby, is_following).unwrap());

        append_events(&standby, primary_count..primary_count, 64);
        let reader = HistoryReader::open(&get_history_directory(&standby), primary_count).unwrap();
        let status = Some(ForwardStatus::Settled);
        let mut query = ForwardQuery { status, start_index: Some(0), limit: 1000, ..ForwardQuery::default() };
        let mut indices = Vec::new();
        while query.start_index.is_some() {
            let page = reader.read_page(&query).unwrap();
            assert_eq!(page.warnings, [""; 0], "{standby_count} forwards");
            indices.extend(page.items.iter().map(|event| event.index));
            query.start_index = page.next_index;
        }
        assert!(
            indices.into_iter().eq((0..primary_count).step_by(SETTLED_INTERVAL as usize)),
            "{standby_count} forwards"
        );
        assert_eq!(fs::read_dir(&standby).unwrap().count(), 1, "a file has moved to replaced.TIME");
    }
}
