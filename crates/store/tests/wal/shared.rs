//! A log behind a shared log, through crashes of the client and the server.

use std::{
    fs,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use sablewire_store::{SharedLogServer, SharedWal, StoreError, Wal, WalOptions};

pub fn start_server(directory: PathBuf) -> PathBuf {
    let mut server = SharedLogServer::open(&directory).unwrap();
    std::thread::spawn(move || while server.serve_batch().is_ok() {});
    directory
}

/// Every confirmed write is durable, so the copy is what a power loss would leave.
fn copy_files(source: &Path, destination: PathBuf) -> PathBuf {
    fs::create_dir(&destination).unwrap();
    for path in fs::read_dir(source).unwrap().map(|entry| entry.unwrap().path()).filter(|path| path.is_file()) {
        fs::copy(&path, destination.join(path.file_name().unwrap())).unwrap();
    }
    destination
}

fn open_log(directory: &Path, shared_directory: Option<&Path>) -> Result<(SharedWal, Vec<u8>), StoreError> {
    let (log, recovered) = SharedWal::open(directory, shared_directory, None, WalOptions::default())?;
    Ok((log, recovered.snapshot.into_iter().chain(recovered.records).collect::<Vec<_>>().concat()))
}

#[test]
fn confirmed_records_survive_crashes_of_both_sides_exactly_once() {
    let root = tempfile::tempdir().unwrap();
    let (directory, mut expected) = (root.path().join("node"), Vec::new());
    let mut shared_directory = start_server(root.path().join("s".repeat(200)));
    for round in 0..12_u8 {
        let (mut log, content) = open_log(&directory, Some(&shared_directory)).unwrap();
        assert!(content == expected, "round {round}");
        for index in 0..round {
            let record = vec![round * 16 + index; [10, 3000, 20_000, 100_000][usize::from(index) % 4]];
            log.append(&record).unwrap();
            expected.extend(record);
            if index == 5 {
                log.write_snapshot(&expected).unwrap();
            }
        }
        if round % 6 == 2 {
            shared_directory = start_server(copy_files(&shared_directory, root.path().join(round.to_string())));
        }
    }
}

#[test]
fn tail_of_a_stopped_client_survives_a_snapshot_of_the_server() {
    let root = tempfile::tempdir().unwrap();
    let shared_directory = start_server(root.path().join("shared"));
    open_log(&root.path().join("stopped"), Some(&shared_directory)).unwrap().0.append(b"kept").unwrap();
    let (mut busy_log, _) = open_log(&root.path().join("busy"), Some(&shared_directory)).unwrap();
    let read_header = || {
        let mut header = [0; 44];
        std::io::Read::read_exact(&mut fs::File::open(shared_directory.join("wal.0")).unwrap(), &mut header).unwrap();
        header
    };
    let initial_header = read_header();
    while read_header() == initial_header {
        [&[1; 32_768][..], &[2]].iter().for_each(|record| busy_log.append(record).unwrap());
    }
    busy_log.append(b"after the snapshot").unwrap();
    let restarted_directory = start_server(copy_files(&shared_directory, root.path().join("restarted")));
    assert_eq!(open_log(&root.path().join("stopped"), Some(&restarted_directory)).unwrap().1, b"kept");
}

#[test]
fn old_copy_of_a_directory_neither_receives_nor_overwrites_a_newer_tail() {
    let root = tempfile::tempdir().unwrap();
    let (directory, shared_directory) = (root.path().join("node"), start_server(root.path().join("shared")));
    let (mut log, _) = open_log(&directory, Some(&shared_directory)).unwrap();
    let backup_directory = copy_files(&directory, root.path().join("backup"));
    log.append(&[1; 100_000]).unwrap();
    log.append(b"newer").unwrap();

    let (mut restored_log, content) = open_log(&backup_directory, Some(&shared_directory)).unwrap();
    assert_eq!(content, b"");
    drop(log);
    restored_log.append(&[2; 100_000]).unwrap();
    drop(restored_log);
    assert!(open_log(&backup_directory, Some(&shared_directory)).unwrap().1 == [2; 100_000]);
    assert!(open_log(&directory, Some(&shared_directory)).unwrap().1.ends_with(b"newer"));
}

#[test]
fn log_opens_without_its_shared_log_only_after_a_close() {
    let root = tempfile::tempdir().unwrap();
    let (directory, shared_directory) = (root.path().join("node"), start_server(root.path().join("shared")));
    open_log(&directory, Some(&shared_directory)).unwrap().0.append(b"first ").unwrap();
    for other_directory in [None, Some(&*start_server(root.path().join("other")))] {
        assert!(matches!(open_log(&directory, other_directory), Err(StoreError::MissingTail { .. })));
    }
    let (mut log, _) = open_log(&directory, Some(&shared_directory)).unwrap();
    log.append(b"second").unwrap();
    log.close().unwrap();
    assert_eq!(open_log(&directory, None).unwrap().1, b"first second");
}

#[test]
fn copy_of_a_killed_client_leaves_the_tail_to_the_original() {
    let root = tempfile::tempdir().unwrap();
    let (directory, shared_directory) = (root.path().join("node"), start_server(root.path().join("shared")));
    open_log(&directory, Some(&shared_directory)).unwrap().0.append(b"tail").unwrap();
    let [early_copy, late_copy] = ["early", "late"].map(|name| copy_files(&directory, root.path().join(name)));
    for (directory, expected) in [(early_copy, "tail"), (directory, "tail"), (late_copy, "")] {
        assert_eq!(open_log(&directory, Some(&shared_directory)).unwrap().1, expected.as_bytes(), "{directory:?}");
    }
}

#[test]
fn server_retains_nothing_of_a_client_that_was_killed_repeatedly_and_then_closed() {
    let root = tempfile::tempdir().unwrap();
    let (directory, shared_directory) = (root.path().join("node"), start_server(root.path().join("shared")));
    for _ in 0..5 {
        open_log(&directory, Some(&shared_directory)).unwrap().0.append(&[1; 30_000]).unwrap();
    }
    let (log, content) = open_log(&directory, Some(&shared_directory)).unwrap();
    assert_eq!(content.len(), 150_000);
    log.close().unwrap();

    // A starting server writes its tails as a snapshot.
    let restarted_directory = copy_files(&shared_directory, root.path().join("restarted"));
    SharedLogServer::open(&restarted_directory).unwrap();
    let snapshot = Wal::open(&restarted_directory, WalOptions::default()).unwrap().1.snapshot.unwrap();
    assert_eq!(snapshot.len(), size_of::<u32>());
}

#[test]
fn socket_is_private_in_an_existing_directory() {
    let directory = tempfile::tempdir().unwrap();
    let _server = SharedLogServer::open(directory.path()).unwrap();
    assert_eq!(directory.path().join("socket").metadata().unwrap().permissions().mode() & 0o777, 0o600);
}
