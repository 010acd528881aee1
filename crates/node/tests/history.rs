//! Compares the forward history with a scan of the same events in memory.

use std::{cell::RefCell, fs, ops::Range, path::Path};

use sablewire_api::*;
use sablewire_node::{
    config::HistoryConfig,
    history::{
        HistoryPart, HistoryReader, HistorySnapshot, HistoryVerifier, HistoryWriter, export_csv, get_segment_path,
        list_segments, truncate_history,
    },
};
use sablewire_proto::{Msat, Scid, Timestamp};

const EVENT_COUNT: u64 = 3000;
const DAY_MS: u64 = 86_400_000;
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

/// The clock is 30 days ahead during two periods, the second of which ends with a segment.
fn create_event_with_clock_steps(index: u64) -> ForwardEvent {
    let step_ms = if matches!(index, 500..1250 | 2500..2560) { 30 * DAY_MS } else { 0 };
    let event = create_event(index);
    ForwardEvent { resolved_at_ms: event.resolved_at_ms.add_ms(step_ms), ..event }
}

fn append_events(directory: &Path, indices: Range<u64>) {
    write_events(directory, HistoryConfig::default(), indices.map(create_event));
}

fn write_events(directory: &Path, config: HistoryConfig, events: impl Iterator<Item = ForwardEvent>) {
    let mut writer = HistoryWriter::open(directory, config).unwrap();
    writer.segment_event_count = 64;
    for event in events {
        writer.append(event);
        writer.flush_if_full().unwrap();
    }
    writer.flush().unwrap();
}

fn read_all_pages(directory: &Path, mut query: ForwardQuery) -> Vec<u64> {
    let reader = HistoryReader::open(directory, 0).unwrap();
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
    assert_queries_equal_a_full_scan(create_event);
}

#[test]
fn clock_steps_hide_and_delete_no_forward() {
    assert_queries_equal_a_full_scan(create_event_with_clock_steps);
}

/// The other assertions compare the reports with the events.
fn assert_series_equal_reports(reader: &HistoryReader) {
    for (step_ms, outgoing_scid) in [(1, None), (4, Some(Scid(11))), (13, Some(RARE_SCID))] {
        let times =
            [0, 30 * DAY_MS].into_iter().flat_map(|offset| (998..1040).step_by(step_ms).map(move |time| offset + time));
        let times = Vec::from_iter(times.map(Timestamp));
        let compute_interval = |bounds: &[Timestamp]| {
            let report =
                reader.compute_fee_report(TimeRange { start_ms: Some(bounds[0]), end_ms: Some(bounds[1]) }).unwrap();
            let channel = report.channels.iter().find(|channel| Some(channel.scid) == outgoing_scid);
            let total = outgoing_scid.map_or(report.total, |_| channel.copied().unwrap_or_default().outgoing);
            FeeInterval { start_ms: bounds[0], is_complete: report.is_complete, total }
        };
        let expected = Vec::from_iter(times.windows(2).map(compute_interval));
        assert_eq!(reader.compute_fee_series(&times, outgoing_scid).unwrap(), expected, "step_ms {step_ms}");
    }
}

fn assert_queries_equal_a_full_scan(create_event: fn(u64) -> ForwardEvent) {
    let directory = tempfile::tempdir().unwrap();
    let config = HistoryConfig { max_age_days: 1, ..HistoryConfig::default() };
    for indices in [0..1000, 1000..2560, 2560..EVENT_COUNT] {
        write_events(directory.path(), config, indices.map(create_event));
    }
    let reader = HistoryReader::open(directory.path(), EVENT_COUNT).unwrap();
    assert_series_equal_reports(&reader);
    for (start_ms, end_ms) in [
        (None, None),
        (Some(1003), Some(1016)),
        (Some(1016), None),
        (Some(1020), Some(1010)),
        (Some(5000), None),
        (None, Some(1027)),
        (Some(1020), Some(30 * DAY_MS + 1008)),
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
    let error = HistoryReader::open(directory.path(), 0).unwrap().find_event(70).unwrap_err();
    assert!(error.to_string().contains("is damaged"), "{error}");
}

#[test]
fn retention_deletes_old_segments_and_keeps_lifetime_totals() {
    let by_age = HistoryConfig { max_age_days: 1, ..HistoryConfig::default() };
    let by_size = HistoryConfig { max_size_mib: 0, ..HistoryConfig::default() };
    for (config, expected_segments) in [(by_age, vec![64, 128, 192]), (by_size, vec![192])] {
        let directory = tempfile::tempdir().unwrap();
        append_events(directory.path(), 0..128);
        let mut writer = HistoryWriter::open(directory.path(), config).unwrap();
        writer.running_time.initial_ms += DAY_MS + 1;
        writer.sync().unwrap();
        append_events(directory.path(), 128..250);
        HistoryWriter::open(directory.path(), config).unwrap().apply_retention().unwrap();
        assert_eq!(list_segments(directory.path()).unwrap(), expected_segments);

        let reader = HistoryReader::open(directory.path(), 0).unwrap();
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

fn flip_bit(directory: &Path, first_index: u64, offset: usize) {
    let path = get_segment_path(directory, first_index);
    let mut content = fs::read(&path).unwrap();
    content[offset] ^= 1;
    fs::write(path, content).unwrap();
}

/// Checks that exactly `lost_indices` are missing, that every query which lacks one says so, and that a fee report
/// which claims to be complete is exact.
#[track_caller]
fn assert_loss_is_reported(directory: &Path, events: &[ForwardEvent], lost_indices: &[Range<u64>]) {
    let reader = HistoryReader::open(directory, events.len() as u64).unwrap();
    assert_series_equal_reports(&reader);
    let is_lost = |event: &&ForwardEvent| lost_indices.iter().any(|indices| indices.contains(&event.index));
    let times = [None, Some(1001), Some(1004), Some(1013), Some(30 * DAY_MS + 1006)].map(|time| time.map(Timestamp));
    for (start_ms, end_ms) in times.into_iter().flat_map(|start_ms| times.map(|end_ms| (start_ms, end_ms))) {
        let query = ForwardQuery { start_ms, end_ms, limit: 1000, ..ForwardQuery::default() };
        let matches = || events.iter().filter(|event| query.matches(event));
        let expected: Vec<_> = matches().filter(|event| !is_lost(event)).map(|event| event.index).collect();
        assert_eq!(read_all_pages(directory, query), expected, "{lost_indices:?} {query:?}");
        let warnings = export_csv(&reader, &query, &|_| Ok(())).unwrap().warnings;
        assert!(!warnings.is_empty() || expected.len() == matches().count(), "{lost_indices:?} {query:?}");
        assert!(warnings.is_empty() || !lost_indices.is_empty(), "{warnings:?}");
        let report = reader.compute_fee_report(TimeRange { start_ms, end_ms }).unwrap();
        let event_count = report.total.get_count(None) as usize;
        let max_error = if report.is_complete { 0 } else { events.iter().filter(is_lost).count() };
        assert!(event_count >= expected.len(), "{lost_indices:?} {query:?} {event_count}");
        assert!(event_count.abs_diff(matches().count()) <= max_error, "{lost_indices:?} {query:?} {event_count}");
    }
}

#[test]
fn damage_to_any_segment_is_reported_and_hides_no_intact_forward() {
    let directory = tempfile::tempdir().unwrap();
    let (directory, events) = (directory.path(), Vec::from_iter((0..1400).map(create_event_with_clock_steps)));
    write_events(directory, HistoryConfig::default(), events.iter().cloned());
    let bounds = [list_segments(directory).unwrap(), vec![1400]].concat();
    let first_path = get_segment_path(directory, 0);
    let first_content = fs::read(&first_path).unwrap();
    for indices in bounds[1..].windows(2).map(|pair| pair[0]..pair[1]) {
        let path = get_segment_path(directory, indices.start);
        let content = fs::read(&path).unwrap();
        flip_bit(directory, indices.start, 1);
        assert_loss_is_reported(directory, &events, &[]);
        fs::remove_file(&path).unwrap();
        assert_loss_is_reported(directory, &events, std::slice::from_ref(&indices));
        fs::write(&path, &first_content).and_then(|()| fs::write(&first_path, &content)).unwrap();
        assert_loss_is_reported(directory, &events, &[0..64, indices]);
        fs::write(&path, content).and_then(|()| fs::write(&first_path, &first_content)).unwrap();
    }
}

#[test]
fn writer_continues_after_damage_to_the_synced_part_of_its_segment() {
    let events = Vec::from_iter((0..300).map(create_event));
    for (offset, lost_indices) in [(20, None), (1500, Some(64..84))] {
        let directory = tempfile::tempdir().unwrap();
        [0..84, 84..100].into_iter().for_each(|indices| append_events(directory.path(), indices));
        HistoryWriter::open(directory.path(), HistoryConfig::default()).unwrap().sync().unwrap();
        flip_bit(directory.path(), 64, offset);
        append_events(directory.path(), 100..300);
        assert_loss_is_reported(directory.path(), &events, lost_indices.as_slice());
    }
}

#[test]
fn truncation_keeps_exactly_the_earlier_events() {
    for end_index in [0, 64, 70, 199] {
        let [directory, archive] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        append_events(directory.path(), 0..200);
        truncate_history(directory.path(), end_index, archive.path()).unwrap();
        assert!(read_all_pages(directory.path(), ForwardQuery::default()).into_iter().eq(0..end_index));
        assert!(read_all_pages(archive.path(), ForwardQuery::default()).ends_with(&Vec::from_iter(end_index..200)));
        append_events(directory.path(), end_index..300);
        assert_loss_is_reported(directory.path(), &Vec::from_iter((0..300).map(create_event)), &[]);
    }
}

const ONE_MIB: HistoryConfig = HistoryConfig { max_size_mib: 1, max_age_days: 400 };

/// One forward in `settled_interval` settles.
fn append_mixed_events(directory: &Path, indices: Range<u64>, settled_interval: u64) {
    let mut writer = HistoryWriter::open(directory, ONE_MIB).unwrap();
    for index in indices {
        let status = if index % settled_interval == 0 { ForwardStatus::Settled } else { ForwardStatus::Failed };
        writer.append(ForwardEvent { status, ..create_event(index) });
        writer.flush_if_full().unwrap();
    }
    writer.flush().unwrap();
}

fn list_settled_indices(directory: &Path, reverse: bool) -> Vec<u64> {
    let status = Some(ForwardStatus::Settled);
    read_all_pages(directory, ForwardQuery { status, reverse, limit: 1000, ..ForwardQuery::default() })
}

fn list_files(directory: &Path, suffix: &str) -> Vec<std::path::PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let mut paths = Vec::from_iter(paths.filter(|path| path.to_str().unwrap().ends_with(suffix)));
    paths.sort();
    paths
}

fn list_export_warnings(directory: &Path, end_index: u64) -> Vec<String> {
    export_csv(&HistoryReader::open(directory, end_index).unwrap(), &ForwardQuery::default(), &|_| Ok(()))
        .unwrap()
        .warnings
}

#[track_caller]
fn assert_size_is_bounded(directory: &Path) {
    let size: u64 = list_files(directory, "").iter().map(|path| path.metadata().unwrap().len()).sum();
    assert!(size < (1 << 20) + 160_000, "size {size}");
}

#[test]
fn failures_displace_no_settled_forward() {
    for settled_interval in [8, 5000] {
        let directory = tempfile::tempdir().unwrap();
        let directory = directory.path();
        append_mixed_events(directory, 0..60_000, settled_interval);
        let expected = Vec::from_iter((0..60_000).step_by(settled_interval as usize));
        assert!(list_settled_indices(directory, false) == expected);
        assert!(list_settled_indices(directory, true).iter().rev().eq(&expected));
        assert_size_is_bounded(directory);
        assert_eq!(list_export_warnings(directory, 60_000), [""; 0]);

        let reader = HistoryReader::open(directory, 60_000).unwrap();
        assert_series_equal_reports(&reader);
        assert_eq!([5000, 5001].map(|index| reader.find_event(index).unwrap().is_some()), [true, false]);
        let list_warnings = |query| reader.read_page(&query).unwrap().warnings;
        assert!(list_warnings(ForwardQuery::default())[0].contains("only the settled ones remain"));
        assert_eq!(list_warnings(ForwardQuery { reverse: true, ..Default::default() }), [""; 0]);
        assert_eq!(list_warnings(ForwardQuery { start_ms: Some(Timestamp(1590)), ..Default::default() }), [""; 0]);
        for (indices, expected_is_complete) in [(0..20_000, false), (10_000..59_000, false), (58_000..59_000, true)] {
            let [start_ms, end_ms] =
                [indices.start, indices.end].map(|index| (index > 0).then(|| create_event(index).resolved_at_ms));
            let report = reader.compute_fee_report(TimeRange { start_ms, end_ms }).unwrap();
            let expected_count = expected.iter().filter(|index| indices.contains(*index)).count() as u64;
            assert_eq!((report.total.settled_count, report.is_complete), (expected_count, expected_is_complete));
        }
    }
}

#[test]
fn settled_forwards_are_deleted_by_their_own_size_or_age_and_that_is_named() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    append_mixed_events(directory, 0..60_000, 2);
    let indices = list_settled_indices(directory, false);
    assert!(indices.len() > 10_000 && indices.iter().copied().eq((indices[0]..60_000).step_by(2)), "{}", indices.len());
    assert_size_is_bounded(directory);

    let mut writer = HistoryWriter::open(directory, ONE_MIB).unwrap();
    for age_ms in [0, 401 * DAY_MS] {
        writer.running_time.initial_ms += age_ms;
        writer.apply_retention().unwrap();
        assert_eq!(list_files(directory, ".settled1").is_empty(), age_ms > 0);
        assert_eq!(list_export_warnings(directory, 60_000), [""; 0]);
        let page = HistoryReader::open(directory, 60_000).unwrap().read_page(&ForwardQuery::default()).unwrap();
        let expected = format!("forwards 0 to {} are missing: they exceeded", page.items[0].index - 1);
        assert!(page.warnings[0].starts_with(&expected), "{:?}", page.warnings);
    }
}

#[test]
fn damaged_compacted_file_is_a_gap() {
    let directory = tempfile::tempdir().unwrap();
    append_mixed_events(directory.path(), 0..40_000, 8);
    let paths = list_files(directory.path(), ".settled1");
    assert!(paths.len() >= 3);
    for path in paths {
        let content = fs::read(&path).unwrap();
        for length in [0, content.len() / 2] {
            fs::write(&path, &content[..length]).unwrap();
            assert!(list_export_warnings(directory.path(), 40_000)[0].ends_with(".settled1 is damaged"));
        }
        fs::remove_file(&path).unwrap();
        assert!(list_export_warnings(directory.path(), 40_000)[0].contains("deleted"));
        fs::write(&path, content).unwrap();
    }
}

#[test]
fn files_that_a_crash_kept_from_deletion_duplicate_no_forward() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    append_mixed_events(directory, 0..20_000, 2);
    let old_files = Vec::from_iter(list_files(directory, "1").into_iter().map(|path| (fs::read(&path).unwrap(), path)));
    append_mixed_events(directory, 20_000..30_000, 2);
    let expected = list_settled_indices(directory, false);
    for (content, path) in old_files.iter().filter(|(_, path)| !path.exists()) {
        fs::write(path, content).unwrap();
    }
    assert!(list_settled_indices(directory, false) == expected);
    HistoryWriter::open(directory, ONE_MIB).unwrap().apply_retention().unwrap();
    assert_size_is_bounded(directory);
    assert_eq!(list_export_warnings(directory, 30_000), [""; 0]);
}

#[test]
fn export_continues_when_its_next_segment_is_compacted() {
    let directory = tempfile::tempdir().unwrap();
    append_mixed_events(directory.path(), 0..20_000, 100);
    let (text, next_index) = (RefCell::new(String::new()), std::cell::Cell::new(20_000));
    let write_chunk = |chunk| {
        text.borrow_mut().push_str(&String::from_utf8(chunk).unwrap());
        let start_index = next_index.replace(50_000.min(next_index.get() + 5000));
        append_mixed_events(directory.path(), start_index..next_index.get(), 100);
        Ok(())
    };
    let reader = HistoryReader::open(directory.path(), 20_000).unwrap();
    assert_eq!(export_csv(&reader, &ForwardQuery::default(), &write_chunk).unwrap().warnings, [""; 0]);
    let text = text.into_inner();
    let indices = text.lines().filter_map(|row| row.split_once(",settled,")?.0.parse::<u64>().ok());
    assert!(indices.take(200).eq((0..20_000).step_by(100)));
}

#[test]
fn truncation_reaches_compacted_and_deleted_forwards() {
    for (settled_interval, end_index) in [(8, 10_001), (2, 100)] {
        let [directory, archive] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        append_mixed_events(directory.path(), 0..40_000, settled_interval);
        let mut expected = list_settled_indices(directory.path(), false);
        truncate_history(directory.path(), end_index, archive.path()).unwrap();
        append_mixed_events(directory.path(), end_index..end_index + 3000, 1);
        expected.retain(|index| *index < end_index);
        expected.extend(end_index..end_index + 3000);
        assert!(list_settled_indices(directory.path(), false) == expected);
        assert_eq!(list_export_warnings(directory.path(), end_index + 3000), [""; 0]);
    }
}

#[test]
fn loss_of_the_oldest_or_of_all_files_is_a_gap() {
    type Fault = fn(&Path);
    let cases: [(Fault, u64); 3] = [
        (|directory| list_files(directory, "").iter().for_each(|path| fs::write(path, []).unwrap()), 500),
        (|directory| fs::remove_dir_all(directory).unwrap(), 500),
        (|directory| fs::remove_file(get_segment_path(directory, 0)).unwrap(), 64),
    ];
    let events = Vec::from_iter((0..600).map(create_event));
    for ((inject_fault, lost_count), is_restarted) in cases.into_iter().flat_map(|case| [(case, true), (case, false)]) {
        let directory = tempfile::tempdir().unwrap();
        let open_writer = || HistoryWriter::open(directory.path(), HistoryConfig::default()).unwrap();
        append_events(directory.path(), 0..500);
        let mut writer = open_writer();
        inject_fault(directory.path());
        if is_restarted {
            writer = open_writer();
        }
        events[500..].iter().for_each(|event| writer.append(event.clone()));
        writer.sync().unwrap();
        assert_loss_is_reported(directory.path(), &events, std::slice::from_ref(&(0..lost_count)));
    }
}

fn parse_first_index(path: &Path) -> u64 {
    path.file_stem().unwrap().to_str().unwrap().parse().unwrap()
}

fn contains_file(directory: &Path, content: &[u8]) -> bool {
    list_files(directory, "").iter().any(|path| fs::read(path).unwrap() == content)
}

/// Backs up and restores a history, and calls `after_part` after each part. Also returns the verifier's defects.
fn copy_history(directory: &Path, mut after_part: impl FnMut()) -> (tempfile::TempDir, Vec<String>) {
    let (target, mut verifier) = (tempfile::tempdir().unwrap(), HistoryVerifier::default());
    let writer = HistoryWriter::open(directory, ONE_MIB).unwrap();
    let copy_part = |part| {
        after_part();
        verifier.add_part(&part);
        part.write_file(target.path())
    };
    HistorySnapshot::open(directory, writer.get_end_position().unwrap(), writer.next_index())
        .unwrap()
        .read_parts(copy_part)
        .unwrap();
    (target, verifier.describe_defects(writer.next_index()))
}

#[test]
fn backup_that_overlaps_a_compaction_has_every_settled_forward_and_fee() {
    for end_index in [14_000, 20_000, 40_000] {
        let directory = tempfile::tempdir().unwrap();
        append_mixed_events(directory.path(), 0..10_000, 8);
        let (copy, defects) =
            copy_history(directory.path(), || append_mixed_events(directory.path(), 10_000..end_index, 8));
        assert_eq!(defects, [""; 0]);
        for next_index in [10_000, 30_000] {
            append_mixed_events(copy.path(), 10_000..next_index, 8);
            assert!(list_settled_indices(copy.path(), false).into_iter().eq((0..next_index).step_by(8)), "{end_index}");
            assert_eq!(list_export_warnings(copy.path(), next_index), [""; 0]);
            let report = HistoryReader::open(copy.path(), next_index).unwrap().compute_fee_report(TimeRange::default());
            assert_eq!(report.unwrap().total.upfront_fee_msat, Msat(2 * next_index));
        }
    }
}

/// Earlier releases have written such backups.
#[test]
fn backup_whose_compacted_files_cover_its_last_segment_is_restored_whole() {
    let [directory, copy] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    append_mixed_events(directory.path(), 0..10_000, 8);
    let content = fs::read(get_segment_path(directory.path(), 0)).unwrap();
    HistoryPart::Segment { first_index: 0, content }.write_file(copy.path()).unwrap();
    append_mixed_events(directory.path(), 10_000..40_000, 8);
    for path in list_files(directory.path(), ".settled1") {
        let part = HistoryPart::Compacted { first_index: parse_first_index(&path), content: fs::read(path).unwrap() };
        part.write_file(copy.path()).unwrap();
    }
    let end_index = list_segments(directory.path()).unwrap()[0];
    for next_index in [end_index, end_index + 10] {
        append_mixed_events(copy.path(), end_index..next_index, 8);
        let reader = HistoryReader::open(copy.path(), next_index).unwrap();
        assert!((0..next_index).step_by(512).all(|index| reader.find_event(index).unwrap().is_some()));
        let report = reader.compute_fee_report(TimeRange { start_ms: None, end_ms: None }).unwrap();
        assert_eq!(report.total.settled_count, next_index.div_ceil(8));
        assert_eq!(list_export_warnings(copy.path(), next_index), [""; 0]);
    }
}

#[test]
fn damaged_byte_of_a_compacted_file_costs_only_its_frame() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    append_mixed_events(directory, 0..40_000, 8);
    let path = &list_files(directory, ".settled1")[1];
    let (content, first_index) = (fs::read(path).unwrap(), parse_first_index(path));
    for (offset, expected_lost_count) in [(20, 0), (200, 64), (content.len() / 3, 64), (content.len() - 30, 64)] {
        let mut damaged_content = content.clone();
        damaged_content[offset] ^= 1;
        fs::write(path, damaged_content).unwrap();
        let mut indices = list_settled_indices(directory, false);
        assert_eq!(5000 - indices.len(), expected_lost_count, "offset {offset}");
        let reader = HistoryReader::open(directory, 40_000).unwrap();
        for index in (first_index..first_index + 8192).step_by(128) {
            let expected = indices.contains(&index).then_some(true);
            assert_eq!(reader.find_event(index).ok().map(|event| event.is_some()), expected, "index {index}");
        }

        let (warnings, (copy, defects)) = (list_export_warnings(directory, 40_000), copy_history(directory, || {}));
        assert!(warnings.len() == 1 && warnings[0].ends_with(".settled1 is damaged"), "{warnings:?}");
        assert_eq!([&defects, &list_export_warnings(copy.path(), 40_000)], [&warnings; 2]);
        assert!(list_settled_indices(copy.path(), false) == indices);

        let end_index = first_index + 8100;
        truncate_history(copy.path(), end_index, tempfile::tempdir().unwrap().path()).unwrap();
        indices.retain(|index| *index < end_index);
        append_mixed_events(copy.path(), end_index..end_index + 1, 8);
        assert!(list_settled_indices(copy.path(), false) == indices);
        assert_eq!(list_export_warnings(copy.path(), end_index).len(), 1);
    }
}

#[test]
fn unreadable_file_is_damage_to_readers_backups_and_retention() {
    for suffix in [".forwards1", ".settled1"] {
        let directory = tempfile::tempdir().unwrap();
        let directory = directory.path();
        append_mixed_events(directory, 0..30_000, 8);
        let paths = list_files(directory, suffix);
        let lost_indices = parse_first_index(&paths[0])..parse_first_index(&paths[1]);
        // A read of this file at offset 0 fails with EIO.
        fs::remove_file(&paths[0]).and_then(|()| std::os::unix::fs::symlink("/proc/self/mem", &paths[0])).unwrap();
        for end_index in [30_000, 40_000] {
            append_mixed_events(directory, 30_000..end_index, 8);
            let (copy, defects) = copy_history(directory, || {});
            assert!(!defects.is_empty());
            for directory in [directory, copy.path()] {
                let expected = (0..end_index).step_by(8).filter(|index| !lost_indices.contains(index));
                assert!(list_settled_indices(directory, false).into_iter().eq(expected));
                let message = format!("forwards {} to {} are missing", lost_indices.start, lost_indices.end - 1);
                assert!(list_export_warnings(directory, end_index)[0].starts_with(&message));
            }
        }
        // The error may be transient, so compaction must not delete the file.
        assert!(list_files(directory, "").iter().any(|path| path.is_symlink()));
    }
}

#[test]
fn misnamed_file_is_kept_and_costs_no_forward_of_another_file() {
    type Rename = fn(u64) -> String;
    let renames: [Rename; 4] = [
        |index| format!("{:020}", index + 1_000_000_000),
        |index| format!("{:020}", index - 1000),
        |_| format!("{:020}", 1),
        |index| format!("{index:019}"),
    ];
    for (rename, suffix) in renames.into_iter().flat_map(|rename| [(rename, ".settled1"), (rename, ".forwards1")]) {
        let directory = tempfile::tempdir().unwrap();
        let directory = directory.path();
        append_mixed_events(directory, 0..26_000, 8);
        let writer = HistoryWriter::open(directory, ONE_MIB).unwrap();
        writer.apply_retention().unwrap();
        let path = &list_files(directory, suffix)[1];
        let next_path = list_files(directory, "1").into_iter().find(|other| other > path).unwrap();
        let lost_indices = parse_first_index(path)..parse_first_index(&next_path);
        let (content, new_name) = (fs::read(path).unwrap(), rename(lost_indices.start) + suffix);
        fs::rename(path, directory.join(&new_name)).unwrap();

        writer.apply_retention().unwrap();
        let expected = (0..26_000).step_by(8).filter(|index| !lost_indices.contains(index));
        assert!(list_settled_indices(directory, false).into_iter().eq(expected), "{new_name}");
        let warnings = list_export_warnings(directory, 26_000);
        let message = format!("forwards {} to {} are missing", lost_indices.start, lost_indices.end - 1);
        assert!(warnings.len() == 1 && warnings[0].starts_with(&message), "{new_name}: {warnings:?}");

        append_mixed_events(directory, 26_000..45_000, 1);
        assert!(list_settled_indices(directory, false).ends_with(&Vec::from_iter(35_000..45_000)), "{new_name}");
        assert!(contains_file(directory, &content), "{new_name}");
        // A file whose name has 19 digits is no part of the history.
        if new_name.len() == 19 + suffix.len() {
            fs::remove_file(directory.join(new_name)).unwrap();
        }
        assert_size_is_bounded(directory);
    }
}

#[test]
fn empty_file_with_a_high_index_costs_no_forward() {
    let directory = tempfile::tempdir().unwrap();
    append_mixed_events(directory.path(), 0..18_000, 8);
    fs::write(directory.path().join("00000000001000000000.settled1"), []).unwrap();
    let mut writer = HistoryWriter::open(directory.path(), ONE_MIB).unwrap();
    writer.running_time.initial_ms += 401 * DAY_MS;
    writer.apply_retention().unwrap();
    append_mixed_events(directory.path(), 18_000..40_000, 1);
    assert!(list_settled_indices(directory.path(), false).ends_with(&Vec::from_iter(30_000..40_000)));
    assert_eq!(list_export_warnings(directory.path(), 40_000), [""; 0]);
}

#[test]
fn replaced_segment_is_kept_if_its_compacted_file_is_damaged() {
    let directory = tempfile::tempdir().unwrap();
    let (directory, segment_path) = (directory.path(), get_segment_path(directory.path(), 0));
    append_mixed_events(directory, 0..10_000, 8);
    let content = fs::read(&segment_path).unwrap();
    append_mixed_events(directory, 10_000..18_000, 8);
    fs::write(segment_path, &content).unwrap();
    fs::File::options().write(true).open(&list_files(directory, ".settled1")[0]).unwrap().set_len(1000).unwrap();
    HistoryWriter::open(directory, ONE_MIB).unwrap().apply_retention().unwrap();
    assert!(contains_file(directory, &content));
}

#[test]
fn export_names_exactly_the_forwards_that_retention_removes_meanwhile() {
    for (settled_interval, reverse) in [(100, false), (100, true), (2, false), (2, true)] {
        let directory = tempfile::tempdir().unwrap();
        append_mixed_events(directory.path(), 0..10_000, settled_interval);
        let indices = RefCell::new(std::collections::BTreeSet::new());
        let write_chunk = |chunk| {
            let text = String::from_utf8(chunk).unwrap();
            indices.borrow_mut().extend(text.lines().filter_map(|row| row.split_once(',')?.0.parse::<u64>().ok()));
            if !indices.borrow().is_empty() {
                append_mixed_events(directory.path(), 10_000..28_000, settled_interval);
            }
            Ok(())
        };
        let reader = HistoryReader::open(directory.path(), 10_000).unwrap();
        let omissions = export_csv(&reader, &ForwardQuery { reverse, ..Default::default() }, &write_chunk).unwrap();
        assert!(omissions.warnings.is_empty() && !omissions.retention_notices.is_empty());
        let mut indices = indices.into_inner();
        for notice in omissions.retention_notices {
            let bounds = Vec::from_iter(notice.split([' ', ',']).filter_map(|word| word.parse::<u64>().ok()));
            let is_removed = |index: &u64| notice.contains("deleted") || !index.is_multiple_of(settled_interval);
            assert!((bounds[0]..=bounds[1]).filter(is_removed).all(|index| indices.insert(index)), "{notice}");
        }
        assert!(indices.into_iter().eq(0..10_000));
    }
}

#[test]
fn events_that_were_unreadable_at_a_start_are_counted_once() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    append_mixed_events(directory, 0..128, 8);
    HistoryWriter::open(directory, ONE_MIB).unwrap().sync().unwrap();
    let path = get_segment_path(directory, 0);
    let content = fs::read(&path).unwrap();
    let mut damaged_content = content.clone();
    *damaged_content.last_mut().unwrap() ^= 1;
    fs::write(&path, damaged_content).unwrap();
    let mut writer = HistoryWriter::open(directory, ONE_MIB).unwrap();
    fs::write(&path, content).unwrap();
    writer.append(ForwardEvent { status: ForwardStatus::Settled, ..create_event(64) });
    writer.sync().unwrap();
    assert_eq!(list_segments(directory).unwrap(), [0, 64]);

    // The second iteration compacts both segments.
    for end_index in [200, 30_000] {
        append_mixed_events(directory, 0..end_index, 8);
        assert!(list_settled_indices(directory, false).into_iter().eq((0..end_index).step_by(8)), "{end_index}");
        assert_eq!(list_export_warnings(directory, end_index), [""; 0]);
        let report = HistoryReader::open(directory, end_index).unwrap().compute_fee_report(TimeRange::default());
        assert_eq!(report.unwrap().total.settled_count, end_index / 8);
    }
    assert!(!path.exists());
}

#[test]
fn fee_report_counts_forwards_that_were_unreadable_when_a_segment_started() {
    let directory = tempfile::tempdir().unwrap();
    let (directory, events) = (directory.path(), Vec::from_iter((0..600).map(create_event)));
    let assert_report = |end_index: usize, start_ms: Option<Timestamp>| {
        let mut expected = ForwardTotals::default();
        let selected = events[..end_index].iter().filter(|event| Some(event.resolved_at_ms) >= start_ms);
        selected.for_each(|event| expected.add_event(event));
        let reader = HistoryReader::open(directory, end_index as u64).unwrap();
        let report = reader.compute_fee_report(TimeRange { start_ms, end_ms: None }).unwrap();
        assert_eq!((report.is_complete, report.total), (true, expected), "{end_index} {start_ms:?}");
        let channel_fees: Msat = report.channels.iter().map(|channel| channel.outgoing.success_fee_msat).sum();
        assert_eq!(channel_fees, expected.success_fee_msat);
    };
    [0..84, 84..100].into_iter().for_each(|indices| append_events(directory, indices));
    HistoryWriter::open(directory, HistoryConfig::default()).unwrap().sync().unwrap();
    flip_bit(directory, 64, 1500);
    append_events(directory, 100..300);
    flip_bit(directory, 64, 1500);
    [None, Some(1000), Some(1002)].into_iter().for_each(|time| assert_report(300, time.map(Timestamp)));
    append_events(directory, 300..600);
    [None, Some(1000), Some(1002)].into_iter().for_each(|time| assert_report(600, time.map(Timestamp)));
    let config = HistoryConfig { max_size_mib: 0, ..HistoryConfig::default() };
    HistoryWriter::open(directory, config).unwrap().apply_retention().unwrap();
    assert_eq!(list_segments(directory).unwrap().len(), 1);
    assert_report(600, None);
}

#[test]
fn fee_report_counts_forwards_that_were_unreadable_when_retention_removed_them() {
    let root = tempfile::tempdir().unwrap();
    let (directory, link_path) = (&root.path().join("history"), root.path().join("link"));
    let apply_retention = || {
        let config = HistoryConfig { max_size_mib: 0, ..HistoryConfig::default() };
        HistoryWriter::open(directory, config).unwrap().apply_retention().unwrap();
    };
    [0..84, 84..100].into_iter().for_each(|indices| append_events(directory, indices));
    HistoryWriter::open(directory, HistoryConfig::default()).unwrap().sync().unwrap();
    fs::hard_link(get_segment_path(directory, 64), &link_path).unwrap();
    let content = fs::read(&link_path).unwrap();
    flip_bit(directory, 64, 1500);
    append_events(directory, 100..300);
    apply_retention();
    fs::write(link_path, content).unwrap();
    for end_index in [300, 600] {
        append_events(directory, 300..end_index);
        apply_retention();
        let mut expected = ForwardTotals::default();
        (0..end_index).for_each(|index| expected.add_event(&create_event(index)));
        let (backup, _) = copy_history(directory, || {});
        for directory in [directory, backup.path()] {
            let reader = HistoryReader::open(directory, end_index).unwrap();
            let report = reader.compute_fee_report(TimeRange { start_ms: None, end_ms: None }).unwrap();
            assert_eq!((report.is_complete, report.total), (true, expected));
        }
    }
    assert_eq!(list_files(directory, ".uncounted1").len(), 0);
}

#[test]
fn fee_report_of_a_range_is_exact_after_the_lifetime_total_has_saturated() {
    let (directory, amount_msat) = (tempfile::tempdir().unwrap(), Msat(u64::MAX / 150));
    let events =
        (0..400).map(|index| ForwardEvent { amount_msat, status: ForwardStatus::Settled, ..create_event(index) });
    write_events(directory.path(), HistoryConfig::default(), events);
    let reader = HistoryReader::open(directory.path(), 400).unwrap();
    for (start_ms, expected) in [(Some(Timestamp(1003)), 100 * amount_msat.0), (None, u64::MAX)] {
        let report = reader.compute_fee_report(TimeRange { start_ms, end_ms: None }).unwrap();
        assert_eq!(report.total.settled_msat, Msat(expected));
    }
}

#[test]
fn superseded_failure_is_in_no_page_export_or_report() {
    let directory = tempfile::tempdir().unwrap();
    append_events(directory.path(), 0..400);
    let superseded = SupersededForwards::from([(250, create_event(7)), (398, create_event(392))]);
    let open_reader = || HistoryReader::open(directory.path(), 399).unwrap().exclude_superseded(&superseded);
    let reader = open_reader();
    assert_series_equal_reports(&reader);
    assert_eq!(reader.find_event(7).unwrap(), None);
    for (start_ms, end_ms) in [(None, None), (None, Some(Timestamp(1001))), (Some(Timestamp(1002)), None)] {
        let query = ForwardQuery { start_ms, end_ms, limit: 1000, ..ForwardQuery::default() };
        let events = (0..399).filter(|index| ![7, 392].contains(index)).map(create_event);
        let expected = Vec::from_iter(events.filter(|event| query.matches(event)));
        let page = reader.read_page(&query).unwrap();
        assert_eq!((&page.items, page.warnings.len()), (&expected, 0));
        let text = RefCell::new(Vec::new());
        export_csv(&reader, &query, &|chunk| std::io::Write::write_all(&mut *text.borrow_mut(), &chunk)).unwrap();
        assert_eq!(String::from_utf8(text.into_inner()).unwrap().lines().count(), expected.len() + 1);
        let mut expected_total = ForwardTotals::default();
        expected.iter().for_each(|event| expected_total.add_event(event));
        let report = reader.compute_fee_report(TimeRange { start_ms, end_ms }).unwrap();
        assert_eq!((report.is_complete, report.total), (true, expected_total));
        let failed_count: u64 = report.channels.iter().map(|channel| channel.incoming.failed_count).sum();
        assert_eq!(failed_count, expected_total.failed_count);
    }
    let expected = reader.compute_fee_report(TimeRange::default()).unwrap();
    let config = HistoryConfig { max_size_mib: 0, ..HistoryConfig::default() };
    HistoryWriter::open(directory.path(), config).unwrap().apply_retention().unwrap();
    assert_eq!(open_reader().compute_fee_report(TimeRange::default()).unwrap(), expected);
}

/// Before each new segment, some files are lost or return, as by a standby's repair. Bit `n` of a mask stands for segment `n`.
#[test]
fn reports_and_pages_are_exact_after_lost_segments_have_returned() {
    for masks in (0..1 << 10).step_by(7).map(|bits: u64| [0, bits & 1, bits >> 1 & 3, bits >> 3 & 7, bits >> 6]) {
        let root = tempfile::tempdir().unwrap();
        let (directory, end_index) = (&root.path().join("history"), 64 * masks.len() as u64);
        for (segment_count, mask) in (0..).zip(masks) {
            let lost_indices = (0..segment_count).filter(|index| mask >> index & 1 == 1).map(|index| 64 * index);
            let paths =
                lost_indices.map(|index| [directory, root.path()].map(|parent| get_segment_path(parent, index)));
            paths.clone().for_each(|[path, lost_path]| fs::rename(path, lost_path).unwrap());
            append_events(directory, 64 * segment_count..64 * (segment_count + 1));
            paths.for_each(|[path, lost_path]| fs::rename(lost_path, path).unwrap());
        }
        let assert_report = |end_index: u64, start_ms: Option<u64>, end_ms: Option<u64>| {
            let (range, mut expected) = (start_ms.unwrap_or(0)..end_ms.unwrap_or(u64::MAX), ForwardTotals::default());
            let events = (0..end_index).map(create_event).filter(|event| range.contains(&event.resolved_at_ms.0));
            events.for_each(|event| expected.add_event(&event));
            let range = TimeRange { start_ms: start_ms.map(Timestamp), end_ms: end_ms.map(Timestamp) };
            let report = HistoryReader::open(directory, end_index).unwrap().compute_fee_report(range).unwrap();
            assert_eq!((report.is_complete, report.total), (true, expected), "{masks:?} {start_ms:?} {end_ms:?}");
        };
        for end_index in [end_index, end_index + 64] {
            append_events(directory, end_index - 64..end_index);
            for (start_ms, end_ms) in [(None, None), (Some(1001), None), (Some(1002), None), (None, Some(1002))] {
                assert_report(end_index, start_ms, end_ms);
                let (start_ms, end_ms) = (start_ms.map(Timestamp), end_ms.map(Timestamp));
                let (status, reverse) = (Some(ForwardStatus::Failed), end_index % 128 == 0);
                let query = ForwardQuery { start_ms, end_ms, status, reverse, limit: 1000, ..ForwardQuery::default() };
                let mut indices = read_all_pages(directory, query);
                indices.sort_unstable();
                let expected = Vec::from_iter((0..end_index).filter(|index| query.matches(&create_event(*index))));
                assert_eq!(indices, expected, "{masks:?} {start_ms:?} {end_ms:?}");
            }
        }
        let config = HistoryConfig { max_size_mib: 0, ..HistoryConfig::default() };
        HistoryWriter::open(directory, config).unwrap().apply_retention().unwrap();
        assert_report(end_index + 64, None, None);
    }
}

#[test]
fn fee_report_of_a_range_has_no_damaged_forward_from_before_it() {
    let (directory, mut expected) = (tempfile::tempdir().unwrap(), ForwardTotals::default());
    [0..84, 84..300].into_iter().for_each(|indices| append_events(directory.path(), indices));
    flip_bit(directory.path(), 64, 1500);
    (100..300).for_each(|index| expected.add_event(&create_event(index)));
    let range = TimeRange { start_ms: Some(Timestamp(1001)), end_ms: None };
    assert_eq!(HistoryReader::open(directory.path(), 300).unwrap().compute_fee_report(range).unwrap().total, expected);
}

#[test]
fn compaction_hides_no_forward_that_the_next_header_omits() {
    let root = tempfile::tempdir().unwrap();
    let (directory, lost_path) = (&root.path().join("history"), root.path().join("lost"));
    append_events(directory, 0..64);
    fs::rename(get_segment_path(directory, 0), &lost_path).unwrap();
    append_events(directory, 64..128);
    fs::rename(lost_path, get_segment_path(directory, 0)).unwrap();
    // It counts towards the size limit, which the compaction of one segment then meets.
    fs::write(
        directory.join("file.invalid"),
        vec![0; (1 << 20) - 2 * get_segment_path(directory, 0).metadata().unwrap().len() as usize + 200],
    )
    .unwrap();
    let config = HistoryConfig { max_size_mib: 1, ..HistoryConfig::default() };
    HistoryWriter::open(directory, config).unwrap().apply_retention().unwrap();
    assert_eq!(list_files(directory, ".settled1").len(), 1);
    let (start_ms, status) = (Some(Timestamp(1000)), Some(ForwardStatus::Settled));
    let query = ForwardQuery { start_ms, status, limit: 1000, ..ForwardQuery::default() };
    let expected = Vec::from_iter((0..128).filter(|index| query.matches(&create_event(*index))));
    assert_eq!(read_all_pages(directory, query), expected);
}
