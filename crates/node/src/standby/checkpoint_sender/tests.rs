use std::{
    os::unix::fs::PermissionsExt,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use rustix::thread::{CapabilitySet, CapabilitySets, capabilities, set_capabilities};
use sablewire_archive::{Archive, Directory, MemoryDirectory, NewRecord, ReadAt};
use sablewire_proto::crypto::{Keyring, Keys};
use sablewire_store::{SharedWal, files};
use tempfile::TempDir;
use tokio::net::TcpListener;

use super::*;
use crate::{
    config::{LedgerEndpoint, NodeConfig},
    environment::create_environment,
    standby::{
        checkpoint_receiver::CheckpointReceiver,
        messages::{MIRRORED_DIRECTORIES, create_transport},
    },
};

struct TestSession {
    sender: FileSender,
    receiver: CheckpointReceiver,
    standby_directory: PathBuf,
    wal: SharedWal,
    environment: sablewire_switch::Environment,
    _root: TempDir,
}

fn create_file(data_directory: &Path, name: &str) {
    let path = data_directory.join(name);
    files::create_private_directory(path.parent().unwrap()).unwrap();
    fs::write(path, name).unwrap();
}

impl TestSession {
    /// Returns after the initial copy from a primary without files to a standby that has `names`.
    async fn start(names: &[&str]) -> Self {
        let root = tempfile::tempdir().unwrap();
        let [data_directory, standby_directory] = ["primary", "standby"].map(|name| root.path().join(name));
        names.iter().for_each(|name| create_file(&standby_directory, name));
        let keyring = Arc::new(Keys::from_seed(&[1; 32]));
        let mut transport = create_transport(Arc::clone(&keyring), keyring.node_id());
        transport.handshake_timeout *= 20;
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let accept = async { transport.accept(listener.accept().await.unwrap().0).await };
        let (mut connection, other) = tokio::try_join!(transport.connect(&address, keyring.node_id()), accept).unwrap();
        let (ready, initial_copy) = oneshot::channel();
        let receiver = CheckpointReceiver::spawn(other, standby_directory.clone(), ready);
        let inventory = connection.reader.receive_value().await.unwrap();
        let sender = FileSender {
            connection,
            data_directory,
            inventory,
            versions: Default::default(),
            damaged_names: Vec::new(),
        };
        let (wal, _) = SharedWal::open(&standby_directory, None, None, Default::default()).unwrap();
        let ledger = LedgerEndpoint::new(keyring.node_id(), Vec::new());
        let mut config = NodeConfig::new(String::new(), ([127, 0, 0, 1], 0).into(), ledger);
        config.data_directory.clone_from(&standby_directory);
        let environment = create_environment(&config, keyring, Default::default());
        let mut session = Self { sender, receiver, standby_directory, wal, environment, _root: root };
        session.answer_request().await;
        initial_copy.await.unwrap();
        session
    }

    async fn answer_request(&mut self) {
        let CheckpointRequest { has_snapshot } = self.sender.connection.reader.receive_value().await.unwrap();
        for directory in MIRRORED_DIRECTORIES {
            assert!(self.sender.send_directory(directory, None).await.unwrap());
        }
        self.sender.end_checkpoint(has_snapshot.then(Record::default), None).await.unwrap();
    }

    async fn complete_checkpoint(&mut self) {
        self.receiver.request_checkpoint();
        self.answer_request().await;
        let checkpoint = self.receiver.receive_checkpoint().await.unwrap();
        checkpoint.write_snapshot(&mut self.wal, &self.environment).unwrap();
    }
}

#[tokio::test]
async fn file_that_the_standby_has_listed_and_deleted_is_sent() {
    let mut session = TestSession::start(&["history/file"]).await;
    let path = session.standby_directory.join("history/file");
    assert!(!path.exists());
    create_file(&session.sender.data_directory, "history/file");
    session.complete_checkpoint().await;
    assert_eq!(fs::read(path).unwrap(), b"history/file");
}

#[tokio::test]
async fn files_of_the_stored_snapshot_are_deleted_only_after_the_next_one() {
    let names = ["replay/file", "results/file"];
    let mut session = TestSession::start(&names).await;
    let paths = names.map(|name| session.standby_directory.join(name));
    assert!(paths.iter().all(|path| path.exists()));
    // The second request follows the deletions of the first.
    session.complete_checkpoint().await;
    session.complete_checkpoint().await;
    assert!(!paths.iter().any(|path| path.exists()));
}

#[tokio::test]
async fn result_file_is_replaced_only_together_with_the_snapshot() {
    let name = "results/file";
    let mut session = TestSession::start(&[name]).await;
    create_file(&session.sender.data_directory, name);
    fs::write(session.sender.data_directory.join(name), "new content").unwrap();
    session.receiver.request_checkpoint();
    session.answer_request().await;
    let checkpoint = session.receiver.receive_checkpoint().await.unwrap();
    let path = session.standby_directory.join(name);
    assert_eq!(fs::read_to_string(&path).unwrap(), name);
    checkpoint.write_snapshot(&mut session.wal, &session.environment).unwrap();
    assert_eq!(fs::read_to_string(&path).unwrap(), "new content");
}

#[tokio::test]
async fn obsolete_results_are_kept_once_if_the_primary_has_a_damaged_file() {
    let mut session = TestSession::start(&["results/intact"]).await;
    session.wal.append(b"record").unwrap();
    for _ in 0..2 {
        session.sender.damaged_names = vec!["results/damaged".into()];
        session.complete_checkpoint().await;
    }
    let paths = fs::read_dir(&session.standby_directory).unwrap().map(|entry| entry.unwrap().path());
    let paths = Vec::from_iter(paths.filter(|path| path.file_stem().unwrap() == "replaced"));
    assert_eq!(paths.len(), 1);
    assert!(paths[0].join("results/intact").exists() && !session.standby_directory.join("results/intact").exists());
    assert_eq!(SharedWal::open(&paths[0], None, None, Default::default()).unwrap().1.records, [b"record"]);
}

#[tokio::test]
async fn standby_keeps_its_copy_of_a_file_that_the_primary_cannot_use() {
    let names = ["history/file", "replay/9.00000000"];
    let mut session = TestSession::start(&[]).await;
    for name in names {
        create_file(&session.standby_directory, name);
        create_file(&session.sender.data_directory, name);
        fs::write(session.sender.data_directory.join(name), "damaged").unwrap();
    }
    fs::set_permissions(session.sender.data_directory.join(names[0]), fs::Permissions::from_mode(0o000)).unwrap();
    // Root could open the file. Capabilities belong to a thread, and the sender runs on this one.
    let sets = CapabilitySets { effective: CapabilitySet::empty(), ..capabilities(None).unwrap() };
    set_capabilities(None, sets).unwrap();
    session.complete_checkpoint().await;
    session.complete_checkpoint().await;
    assert_eq!(names.map(|name| fs::read_to_string(session.standby_directory.join(name)).unwrap()), names);
}

#[tokio::test]
async fn checkpoint_whose_last_segment_has_been_compacted_takes_a_later_state() {
    let mut session = TestSession::start(&[]).await;
    let name = format!("history/{:020}.forwards1", 100);
    create_file(&session.sender.data_directory, &name);
    session.receiver.request_checkpoint();
    let mut first_indices = [0, 100].into_iter();
    let read_state = async || {
        let segment_first_index = first_indices.next().unwrap();
        let history_end = Some(HistoryPosition { segment_first_index, segment_length: name.len() as u64 });
        Ok(CommittedState {
            snapshot: Some((segment_first_index, Vec::new())),
            segments: Vec::new(),
            history_end,
            next_forward_index: 0,
        })
    };
    session.sender.send_checkpoint(read_state).await.unwrap();
    assert_eq!(session.receiver.receive_checkpoint().await.unwrap().snapshot.0, 100);
    assert!(session.standby_directory.join(name).exists());
}

#[tokio::test]
async fn history_file_that_is_a_symbolic_link_is_sent() {
    let mut session = TestSession::start(&[]).await;
    let directory = &session.sender.data_directory;
    ["archive/file", "history/other"].iter().for_each(|name| create_file(directory, name));
    std::os::unix::fs::symlink(directory.join("archive/file"), directory.join("history/file")).unwrap();
    session.complete_checkpoint().await;
    assert_eq!(fs::read(session.standby_directory.join("history/file")).unwrap(), b"archive/file");
}

#[tokio::test]
async fn stalled_checkpoint_connection_ends_the_session() {
    let mut session = TestSession::start(&[]).await;
    session.receiver.request_checkpoint();
    let result = tokio::time::timeout(std::time::Duration::from_secs(60), session.receiver.receive_checkpoint()).await;
    assert!(result.unwrap().is_err_and(|error| error.to_string().contains("no message")));
}

/// Its only file is unreadable while `is_failing` is set.
#[derive(Clone, Default)]
struct FaultyDirectory {
    files: Arc<MemoryDirectory>,
    is_failing: Arc<AtomicBool>,
}

impl Directory for FaultyDirectory {
    fn write_file(&self, name: &str, write: &mut dyn FnMut(&mut dyn io::Write) -> io::Result<()>) -> io::Result<()> {
        self.files.write_file(name, write)
    }

    fn open_file(&self, _: &str) -> io::Result<Arc<dyn ReadAt>> {
        Ok(Arc::new(self.clone()))
    }
}

impl ReadAt for FaultyDirectory {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let file = self.files.list_files().pop_first().filter(|_| !self.is_failing.load(Relaxed));
        ReadAt::read_exact_at(&*file.ok_or(rustix::io::Errno::IO)?.1, buffer, offset)
    }
}

#[tokio::test]
async fn result_file_is_sent_again_after_a_transient_read_error() {
    let (mut session, directory) = (TestSession::start(&[]).await, FaultyDirectory::default());
    let mut archive = Archive::new(Arc::new(directory.clone()), "test".into());
    let job = archive.start_batch(vec![NewRecord {
        sequence: None,
        index: 0,
        keys: vec![vec![1]],
        times: Default::default(),
        value: vec![2],
    }]);
    archive.finish_job(job.run());
    for is_failing in [true, false] {
        directory.is_failing.store(is_failing, Relaxed);
        session.sender.send_result_files(archive.segments().to_vec()).await.unwrap();
        session.complete_checkpoint().await;
    }
    let (name, expected) = directory.files.list_files().pop_first().unwrap();
    assert_eq!(fs::read(session.standby_directory.join(RESULT_DIRECTORY).join(name)).unwrap(), *expected);
}
