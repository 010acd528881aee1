//! Compares the forward history with a scan of the same events in memory.

use std::{cell::RefCell, fs, ops::Range, path::Path};

use sablewire_api::*;
use sablewire_node::{
    config::HistoryConfig,
    history::{HistoryReader, HistoryWriter, export_csv, get_segment_path, list_segments},
};
use sablewire_proto::{Msat, Scid, Timestamp};

const EVENT_COUNT: u64 = 3000;
const RARE_SCID: Scid = Scid(99);
const UNKNOWN_SCID: Scid = Scid(404);

fn create_event(index: u64) -> ForwardEvent {
    let (status, outgoing_scid, refusal) = match index {
        1500 => (ForwardStatus::LocalFailed, UNKNOWN_SCID, Some(ForwardError::UnknownChannel)),
        63 | 64 | 2000 => (ForwardStatus::LocalFailed, RARE_SCID, Some(ForwardError::Draining)),
        _ if index.is_multiple_of(7) => (ForwardStatus::Failed, Scid(10 + index % 3), None),
        _ => (ForwardStatus::Settled, Scid(10 + index % 3), None),
    };
    ForwardEvent {
        index,
        status,
        received_at_ms: Timestamp(0),
        resolved_at_ms: Timestamp(1000 + index / 100),
        incoming_scid: Scid(index % 3),
        outgoing_scid: Some(outgoing_scid),
        amount_msat: Msat(5000),
        success_fee_msat: Msat(if status == ForwardStatus::Settled { index } else { 0 }),
        upfront_fee_msat: Msat(2),
        is_endorsed: true,
        bucket: None,
        refusal,
    }
}

fn append_events(directory: &Path, indices: Range<u64>) {
    let mut writer = HistoryWriter::open(directory, HistoryConfig::default()).unwrap();
    writer.segment_event_count = 64;
    for index in indices {
        writer.append(create_event(index));
        writer.flush_if_full().unwrap();
    }
    writer.flush().unwrap();
}

fn read_all_pages(directory: &Path, mut query: ForwardQuery) -> Vec<u64> {
    let reader = HistoryReader::open(directory).unwrap();
    let mut indices = Vec::new();
    loop {
        let page = reader.read_page(&query).unwrap();
        assert!(page.items.len() <= query.limit);
        indices.extend(page.items.iter().map(|event| event.index));
        query.start_index = page.next_index;
        if page.next_index.is_none() {
            return indices;
        }
    }
}

#[test]
fn pages_reports_and_exports_equal_a_full_scan() {
    let directory = tempfile::tempdir().unwrap();
    append_events(directory.path(), 0..EVENT_COUNT);
    let reader = HistoryReader::open(directory.path()).unwrap();
    for (start_ms, end_ms) in [
        (None, None),
        (Some(1003), Some(1016)),
        (Some(1016), None),
        (Some(1020), Some(1010)),
        (Some(5000), None),
        (Some(0), Some(1001)),
    ] {
        let (start_ms, end_ms) = (start_ms.map(Timestamp), end_ms.map(Timestamp));
        let range = start_ms.unwrap_or_default()..end_ms.unwrap_or(Timestamp(u64::MAX));
        let events: Vec<_> =
            (0..EVENT_COUNT).map(create_event).filter(|event| range.contains(&event.resolved_at_ms)).collect();
        for (status, incoming_scid, outgoing_scid) in [
            (None, None, None),
            (Some(ForwardStatus::Failed), Some(Scid(1)), None),
            (Some(ForwardStatus::LocalFailed), None, None),
            (None, None, Some(RARE_SCID)),
            (None, None, Some(UNKNOWN_SCID)),
            (None, Some(Scid(0)), Some(Scid(11))),
        ] {
            let is_match = |event: &&ForwardEvent| {
                (
                    status.unwrap_or(event.status),
                    incoming_scid.unwrap_or(event.incoming_scid),
                    outgoing_scid.or(event.outgoing_scid),
                ) == (event.status, event.incoming_scid, event.outgoing_scid)
            };
            let mut expected: Vec<_> = events.iter().filter(is_match).map(|event| event.index).collect();
            for reverse in [false, true] {
                let query = ForwardQuery {
                    start_index: None,
                    limit: 128,
                    reverse,
                    status,
                    incoming_scid,
                    outgoing_scid,
                    start_ms,
                    end_ms,
                };
                assert_eq!(read_all_pages(directory.path(), query), expected, "{query:?}");
                expected.reverse();
            }
        }

        let report = reader.compute_fee_report(TimeRange { start_ms, end_ms }).unwrap();
        let expected_fee: Msat = events.iter().map(|event| event.success_fee_msat).sum();
        assert_eq!((report.is_complete, report.total.success_fee_msat), (true, expected_fee), "{range:?}");
        assert_eq!(report.channels.iter().map(|channel| channel.outgoing.success_fee_msat).sum::<Msat>(), expected_fee);
        assert!(report.channels.iter().all(|channel| channel.scid != UNKNOWN_SCID));
    }

    let chunks = RefCell::new(Vec::new());
    let query = ForwardQuery { outgoing_scid: Some(UNKNOWN_SCID), ..ForwardQuery::default() };
    export_csv(&reader, &query, &|chunk| std::io::Write::write_all(&mut *chunks.borrow_mut(), &chunk)).unwrap();
    let text = String::from_utf8(chunks.into_inner()).unwrap();
    assert_eq!(text.split_once('\n').unwrap().1, "1500,local_failed,0,1015,0,404,5000,0,2,true,,unknown_channel\n");
}

#[test]
fn replay_after_a_torn_write_stores_each_event_once() {
    let directory = tempfile::tempdir().unwrap();
    append_events(directory.path(), 0..150);
    let file = fs::File::options().write(true).open(get_segment_path(directory.path(), 128)).unwrap();
    file.set_len(file.metadata().unwrap().len() - 5).unwrap();
    append_events(directory.path(), 100..200);
    assert!(read_all_pages(directory.path(), ForwardQuery::default()).into_iter().eq(0..200));
}

#[test]
fn damage_in_an_earlier_segment_is_an_error() {
    let directory = tempfile::tempdir().unwrap();
    append_events(directory.path(), 0..200);
    let path = get_segment_path(directory.path(), 64);
    let mut content = fs::read(&path).unwrap();
    *content.last_mut().unwrap() ^= 1;
    fs::write(path, content).unwrap();
    let error = HistoryReader::open(directory.path()).unwrap().find_event(70).unwrap_err();
    assert!(error.to_string().contains("is damaged"), "{error}");
}

#[test]
fn retention_deletes_old_segments_and_keeps_lifetime_totals() {
    let by_age = HistoryConfig { max_age_days: 1, ..HistoryConfig::default() };
    let by_size = HistoryConfig { max_size_mib: 0, ..HistoryConfig::default() };
    for (config, expected_segments) in [(by_age, vec![64, 128, 192]), (by_size, vec![192])] {
        let directory = tempfile::tempdir().unwrap();
        append_events(directory.path(), 0..250);
        HistoryWriter::open(directory.path(), config).unwrap().apply_retention(Timestamp(86_400_000 + 1001)).unwrap();
        assert_eq!(list_segments(directory.path()).unwrap(), expected_segments);

        let reader = HistoryReader::open(directory.path()).unwrap();
        let lifetime = reader.compute_fee_report(TimeRange::default()).unwrap();
        assert_eq!((lifetime.is_complete, lifetime.total.upfront_fee_msat), (true, Msat(500)));
        assert!(
            !reader
                .compute_fee_report(TimeRange { start_ms: Some(Timestamp(1000)), end_ms: None })
                .unwrap()
                .is_complete
        );
        assert_eq!(reader.find_event(3).unwrap(), None);
    }
}

#[test]
fn discard_unsynced_writes_keeps_exactly_the_synced_events() {
    for synced_count in [0, 5, 10] {
        let directory = tempfile::tempdir().unwrap();
        append_events(directory.path(), 0..synced_count);
        HistoryWriter::open(directory.path(), HistoryConfig::default()).unwrap().sync().unwrap();
        append_events(directory.path(), synced_count..10);
        sablewire_node::history::discard_unsynced_writes(directory.path()).unwrap();
        assert_eq!(HistoryWriter::open(directory.path(), HistoryConfig::default()).unwrap().next_index(), synced_count);
    }
}
