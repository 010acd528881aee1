//! Tests on real files. Torn writes are tested on the simulated disk, in `sablewire-sim`.

mod shared;
mod staged;
mod tail_replacement;
mod witness;

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use sablewire_store::{Recovered, SharedWal, StoreError, SyncMode, Wal, WalOptions};

fn recover_log(directory: &Path) -> Result<Recovered, StoreError> {
    Wal::open(directory, WalOptions::default()).map(|(_, recovered)| recovered)
}

/// Creates a log whose `wal.1` holds a snapshot of 0xA0 bytes and `record_count` records of 0xA1, 0xA2, ... bytes.
fn create_log(record_count: u8) -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    let (mut wal, _) = Wal::open(&directory, WalOptions::default()).unwrap();
    wal.append(b"replaced by the snapshot").unwrap();
    wal.write_snapshot(&[0xA0; 700]).unwrap();
    (1..=record_count).for_each(|index| wal.append(&[0xA0 + index; 700]).unwrap());
    directory
}

/// Zeroes `length` bytes of `wal.1`, starting `rewind_length` bytes before the payload that consists of `fill_byte`.
fn corrupt_frame(directory: &Path, fill_byte: u8, rewind_length: usize, length: usize) {
    let path = directory.join("wal.1");
    let mut content = fs::read(&path).unwrap();
    let offset = content.windows(700).rposition(|window| window == [fill_byte; 700]).unwrap();
    content[offset - rewind_length..][..length].fill(0);
    fs::write(path, content).unwrap();
}

#[test]
fn log_survives_reopening_in_alternating_sync_modes() {
    let directory = tempfile::tempdir().unwrap();
    let mut expected = Recovered::default();
    for round in 0..9_u8 {
        let sync_mode = [SyncMode::Direct, SyncMode::Buffered][usize::from(round % 2)];
        let (mut wal, recovered) = Wal::open(&directory, WalOptions { sync_mode, ..WalOptions::default() }).unwrap();
        assert!(recovered == expected, "round {round}");
        if round % 3 == 2 {
            wal.write_snapshot(&[round; 5000]).unwrap();
            expected = Recovered { snapshot: Some(vec![round; 5000]), records: Vec::new() };
        }
        for length in [0, 1, 468, 469, 100_000] {
            expected.records.push(vec![round; length]);
            wal.append(&vec![round; length]).unwrap();
        }
    }
}

#[test]
fn torn_tail_is_dropped() {
    let directory = create_log(2);
    corrupt_frame(directory.path(), 0xA2, 0, 1);
    assert_eq!(recover_log(directory.path()).unwrap().records, [[0xA1; 700]]);
}

#[test]
fn corruption_before_the_tail_is_an_error() {
    for (case_name, record_count, fill_byte, rewind_length, length) in [
        ("record payload", 2, 0xA1, 0, 1),
        ("record sector", 2, 0xA1, 44, 512),
        ("snapshot payload", 2, 0xA0, 0, 1),
        ("snapshot without records", 0, 0xA0, 0, 1),
        ("snapshot sector", 0, 0xA0, 44, 512),
    ] {
        let directory = create_log(record_count);
        corrupt_frame(directory.path(), fill_byte, rewind_length, length);
        assert!(matches!(recover_log(directory.path()), Err(StoreError::Corrupt { .. })), "{case_name}");
    }
}

#[test]
fn directory_is_locked_and_private() {
    let parent = tempfile::tempdir().unwrap();
    let directory = parent.path().join("node/store");
    let _wal = Wal::open(&directory, WalOptions::default()).unwrap();
    assert!(matches!(recover_log(&directory), Err(StoreError::Locked { .. })));
    for path in [directory.join("wal.0"), directory.join("wal.1"), directory] {
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o077, 0, "{path:?}");
    }
}

#[test]
fn disk_usage_shrinks_after_a_burst() {
    let directory = tempfile::tempdir().unwrap();
    let (mut wal, _) = Wal::open(&directory, WalOptions { min_record_count: 1, ..WalOptions::default() }).unwrap();
    wal.append(&vec![1; 4 << 20]).unwrap();
    for _ in 0..200 {
        wal.append(&[2; 10_000]).unwrap();
        if wal.should_snapshot() {
            wal.write_snapshot(&[3; 10_000]).unwrap();
        }
    }
    let file_bytes: u64 = fs::read_dir(&directory).unwrap().map(|entry| entry.unwrap().metadata().unwrap().len()).sum();
    assert_eq!(file_bytes, wal.get_disk_usage() as u64);
    assert!(file_bytes < 1 << 20, "file_bytes is {file_bytes}");
}

/// Two power losses interrupt two snapshots. The sectors of the second must not complete the first.
#[test]
fn torn_snapshot_cannot_replace_the_records_that_follow_it() {
    let directory = create_log(0);
    let path = directory.path().join("wal.0");
    Wal::open(&directory, WalOptions::default()).unwrap().0.write_snapshot(&[0xB0; 9000]).unwrap();
    let mut content = fs::read(&path).unwrap();
    content[8192..].fill(0);
    fs::write(&path, content).unwrap();
    Wal::open(&directory, WalOptions::default()).unwrap().0.append(b"confirmed").unwrap();

    let mut content = fs::read(&path).unwrap();
    content[8192..44 + 9000].fill(0xB0);
    fs::write(&path, content).unwrap();
    assert_eq!(recover_log(directory.path()).unwrap().records, [b"confirmed"]);
}

#[test]
fn loss_of_the_only_written_file_is_an_error() {
    let cases: [(&[&str], bool); 4] =
        [(&["wal.0"], false), (&["wal.0", "wal.origin"], false), (&["wal.0", "wal.1"], false), (&["wal.0"], true)];
    for (file_names, is_emptied) in cases {
        let directory = tempfile::tempdir().unwrap();
        let open_log = || SharedWal::open(directory.path(), None, None, WalOptions::default());
        open_log().unwrap().0.append(b"confirmed").unwrap();
        for path in file_names.iter().map(|name| directory.path().join(name)) {
            if is_emptied { fs::write(path, []) } else { fs::remove_file(path) }.unwrap();
        }
        for _ in 0..2 {
            let message = open_log().map(drop).unwrap_err().to_string();
            assert!(message.contains("wal.0 is missing"), "{file_names:?}: {message}");
        }
    }
}
