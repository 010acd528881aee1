use std::{ops::Range, path::PathBuf};

use sablewire_api::{ForwardQuery, ForwardStatus, TimeRange};
use sablewire_proto::{Msat, Scid, Timestamp};

use super::*;
use crate::{
    config::HistoryConfig,
    history::{HistoryReader, HistorySnapshot, HistoryVerifier, HistoryWriter, get_segment_path},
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

/// Asserts that a backup would have no warning, and that the fee report counts every forward.
fn assert_history_is_intact(data_directory: &Path, end_index: u64) {
    let (directory, mut verifier) = (get_history_directory(data_directory), HistoryVerifier::default());
    let add_part = |part| {
        verifier.add_part(&part);
        Ok(())
    };
    HistorySnapshot::open(&directory, None, end_index).unwrap().read_parts(add_part).unwrap();
    assert_eq!(verifier.describe_defects(end_index), [""; 0]);
    let range = TimeRange { start_ms: None, end_ms: None };
    let report = HistoryReader::open(&directory, end_index).unwrap().compute_fee_report(range).unwrap();
    assert_eq!((report.is_complete, report.total.get_count(None)), (true, end_index));
}

#[test]
fn headers_that_are_damaged_at_the_primary_are_restored() {
    let root = tempfile::tempdir().unwrap();
    append_events(root.path(), 0..20_000, 64);
    let names = list_mirrored_files(root.path(), HISTORY_DIRECTORY).unwrap();
    assert!(names.iter().any(|name| name.ends_with(".settled1")));
    for name in names.iter().filter(|name| name.ends_with('1')) {
        let path = root.path().join(name);
        let mut content = fs::read(&path).unwrap();
        content[20] ^= 1;
        link_history_file(root.path(), name, 20_000).unwrap();
        files::replace_private_file(&path, &content).unwrap();
    }
    [true, false].into_iter().for_each(|is_following| release_history_files(root.path(), is_following).unwrap());
    assert_history_is_intact(root.path(), 20_000);
}

#[test]
fn segment_that_is_restored_from_the_wal_has_a_header() {
    let root = tempfile::tempdir().unwrap();
    let directory = get_history_directory(root.path());
    append_events(root.path(), 0..20, 64);
    let query = ForwardQuery { limit: 100, ..ForwardQuery::default() };
    let events = HistoryReader::open(&directory, 20).unwrap().read_page(&query).unwrap().items;
    fs::remove_file(get_segment_path(&directory, 0)).unwrap();
    append_events(root.path(), 20..21, 64);
    store_wal_forwards(root.path(), events, 21).unwrap();
    release_history_files(root.path(), true).unwrap();
    assert_history_is_intact(root.path(), 21);
}
