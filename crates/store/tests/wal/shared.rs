//! A log behind a shared log, through crashes of the client and the server.

use std::{
    fs,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use sablewire_host::{HostClient, HostOptions, HostServer, Session};
use sablewire_store::{
    SharedWal, StoreError, Wal, WalOptions,
    shared::{Checkpoint, RECORD_TAG, SharedDirectory, TailLogOptions, TailServer},
    witness::Verdict,
};

const LOG_OPTIONS: TailLogOptions = TailLogOptions { generation_bytes: 128 << 10, retained_bytes_per_tail: 0 };

pub fn start_server(directory: PathBuf) -> PathBuf {
    let options = HostOptions { thread_count: 1, counter_directory: None, log: LOG_OPTIONS, ..Default::default() };
    HostServer::start(&directory, options).unwrap();
    directory
}

/// Writes as a node does, and waits for each record.
pub struct NodeLog {
    pub wal: SharedWal,
    /// Until the first write.
    client: Option<HostClient>,
    tail: Option<(Session, Checkpoint)>,
}

impl NodeLog {
    /// Also returns the concatenated snapshot and records.
    pub fn open(
        directory: &Path,
        shared_directory: Option<&Path>,
        counter_directory: Option<&Path>,
    ) -> Result<(Self, Vec<u8>), StoreError> {
        let client = shared_directory.map(|directory| HostClient::new(directory.to_owned()));
        let server = client.clone().map(|client| Box::new(client) as _);
        let (wal, recovered) = SharedWal::open(directory, server, counter_directory, WalOptions::default())?;

        Ok((
            Self { wal, client, tail: None },
            recovered.snapshot.into_iter().chain(recovered.records).collect::<Vec<_>>().concat(),
        ))
    }

    pub fn append(&mut self, record: &[u8]) -> Result<(), StoreError> {
        self.start_tail();
        let Some((session, _)) = &mut self.tail else { return self.wal.append(record) };
        append_entry(session, [&[RECORD_TAG], record]);
        Ok(())
    }

    pub fn write_snapshot(&mut self, snapshot: &[u8]) -> Result<(), StoreError> {
        self.announce_snapshot();
        self.wal.write_snapshot(snapshot)?;
        self.tail.iter_mut().for_each(|(session, _)| session.trim_tail(session.get_durable_count() - 1));
        Ok(())
    }

    pub fn close(self) -> Result<(), StoreError> {
        self.wal.close()
    }

    pub fn start_tail(&mut self) {
        if let Some(client) = self.client.take() {
            let (tail_id, checkpoint) = self.wal.start_tail().unwrap().unwrap();
            let mut session = client.attach_session(tail_id, 0).unwrap().unwrap();
            append_entry(&mut session, [&checkpoint.encode_entry(), &[]]);
            self.tail = Some((session, checkpoint));
        }
    }

    fn announce_snapshot(&mut self) {
        self.start_tail();
        if let Some((session, checkpoint)) = &mut self.tail {
            *checkpoint = checkpoint.compute_next();
            append_entry(session, [&checkpoint.encode_entry(), &[]]);
        }
    }
}

fn append_entry(session: &mut Session, parts: [&[u8]; 2]) {
    let previous_count = session.get_durable_count();
    session.append_entry(parts);
    while session.get_durable_count() == previous_count {
        session.request_wake(None, None);
        std::thread::sleep(std::time::Duration::from_micros(200));
    }
}

/// Every confirmed write is durable, so the copy is what a power loss would leave.
pub fn copy_files(source: &Path, destination: PathBuf) -> PathBuf {
    if source.join("socket").exists() {
        // The answer follows any rotation of the files.
        let client = HostClient::new(source.to_owned());
        client.create_tail(1).and_then(|()| client.delete_tail(1)).unwrap();
    }
    assert!(std::process::Command::new("cp").arg("-a").args([source, &destination]).status().is_ok());
    destination
}

fn open_log(directory: &Path, shared_directory: Option<&Path>) -> Result<(NodeLog, Vec<u8>), StoreError> {
    NodeLog::open(directory, shared_directory, None)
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
fn tail_of_a_stopped_client_survives_compaction_and_pins_no_space() {
    let root = tempfile::tempdir().unwrap();
    let shared_directory = start_server(root.path().join("shared"));
    open_log(&root.path().join("stopped"), Some(&shared_directory)).unwrap().0.append(b"kept").unwrap();
    let (mut busy_log, _) = open_log(&root.path().join("busy"), Some(&shared_directory)).unwrap();
    for index in 0..100 {
        if index % 5 == 0 {
            open_log(&root.path().join(index.to_string()), Some(&shared_directory))
                .unwrap()
                .0
                .append(b"pins a file")
                .unwrap();
        }
        busy_log.append(&[1; 50_000]).unwrap();
        busy_log.write_snapshot(b"snapshot").unwrap();
    }
    let file_names: Vec<_> =
        fs::read_dir(shared_directory.join("shard.0")).unwrap().map(|entry| entry.unwrap().file_name()).collect();
    assert!(file_names.len() < 10 && !file_names.contains(&"generation.1".into()), "{file_names:?}");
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
    log.write_snapshot(b"snapshot").unwrap();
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

    let restarted_directory = copy_files(&shared_directory, root.path().join("restarted"));
    let (_, logs) = SharedDirectory::open(&restarted_directory, None, 1, LOG_OPTIONS).unwrap();
    assert_eq!(logs[0].list_tails().count(), 0);
}

#[test]
fn records_after_an_unwritten_snapshot_continue_the_previous_one() {
    let root = tempfile::tempdir().unwrap();
    let (directory, shared_directory) = (root.path().join("node"), start_server(root.path().join("shared")));
    let (mut log, _) = open_log(&directory, Some(&shared_directory)).unwrap();
    log.append(b"before ").unwrap();
    log.announce_snapshot();
    log.append(b"after").unwrap();
    drop(log);
    assert_eq!(open_log(&directory, Some(&shared_directory)).unwrap().1, b"before after");
}

/// Writes the files that a killed node and `sablewire sharedlog` of format 2 leave.
#[test]
fn tails_of_format_2_are_migrated() {
    let root = tempfile::tempdir().unwrap();
    let [directory, shared_directory] = ["node", "shared"].map(|name| root.path().join(name));
    let [mut node_wal, mut shared_wal] =
        [&directory, &shared_directory].map(|path| Wal::open(path, WalOptions::default()).unwrap().0);
    let [log_id, server_id] = [&directory, &shared_directory]
        .map(|path| u64::from_le_bytes(*fs::read(path.join("wal.0")).unwrap()[8..].first_chunk().unwrap()));
    node_wal.append(b"own ").unwrap();
    let encode_tail = |records: &str| (7_u64, [log_id, 0, 3], records.to_owned());
    shared_wal.write_snapshot(&borsh::to_vec(&vec![encode_tail("first ")]).unwrap()).unwrap();
    shared_wal.append(&borsh::to_vec(&(2_u8, encode_tail("second"), 3_u8, 8_u64)).unwrap()).unwrap();
    fs::write(directory.join("uses-shared-log"), borsh::to_vec(&[server_id, 7, 0, 0]).unwrap()).unwrap();
    drop((node_wal, shared_wal));

    let (log, content) = open_log(&directory, Some(&start_server(shared_directory))).unwrap();
    assert_eq!((log.wal.witness.get_verdict(), &content[..]), (Verdict::Current, &b"own first second"[..]));
}

#[test]
fn socket_is_private_in_an_existing_directory() {
    let directory = tempfile::tempdir().unwrap();
    start_server(directory.path().to_owned());
    assert_eq!(directory.path().join("socket").metadata().unwrap().permissions().mode() & 0o777, 0o600);
}

#[test]
fn inconsistent_index_or_batch_is_an_error() {
    let encode_index = |first_index: u64, byte_count: u64| {
        borsh::to_vec(&(0_u64, vec![(1_u64, 0_u32, false, first_index, byte_count, vec![(1_u64, [0_u32, 5, 0])])]))
            .unwrap()
    };
    let encode_move = |offset: u64, index: u64| borsh::to_vec(&(offset, 1_u64, 4_u8, index, vec![0_u8; 5])).unwrap();
    for (index, batch, is_valid) in [
        (encode_index(0, 5), encode_move(0, 0), true),
        (encode_index(0, 4), encode_move(0, 0), false),
        (encode_index(u64::MAX, 5), encode_move(0, u64::MAX), false),
        (encode_index(0, 5), encode_move(0, 1), false),
        (encode_index(0, 5), encode_move(1 << 32, 0), false),
        (encode_index(0, 5), encode_move(u64::MAX, 0), false),
    ] {
        let directory = tempfile::tempdir().unwrap();
        let (mut wal, _) = sablewire_store::Wal::open(directory.path(), Default::default()).unwrap();
        wal.write_snapshot(&index).unwrap();
        wal.append(&batch).unwrap();
        drop(wal);
        let result = sablewire_store::shared::TailLog::open(
            directory.path(),
            None,
            false,
            TailLogOptions { generation_bytes: 4096, ..Default::default() },
        );
        assert_eq!(result.is_ok(), is_valid, "{index:?} {batch:?}");
    }
}
