//! A node's start and stop, interrupted at each request to the host daemon.

use std::{
    collections::BTreeMap,
    io,
    path::Path,
    sync::{Arc, Mutex},
};

use sablewire_store::{
    SharedWal, StoreError, WalOptions,
    shared::{RECORD_TAG, TailContent, TailServer},
    witness::{StaleReason, Verdict},
};

#[derive(Debug, Default)]
struct ServerState {
    tails: BTreeMap<u64, Vec<Vec<u8>>>,
    /// Each request has two steps, its arrival and its response. Every step fails once this is zero.
    remaining_step_count: Option<usize>,
}

impl ServerState {
    fn take_step(&mut self) -> io::Result<()> {
        if let Some(count) = &mut self.remaining_step_count {
            *count = count.checked_sub(1).ok_or(io::ErrorKind::ConnectionReset)?;
        }
        Ok(())
    }
}

/// A daemon whose user has room for one tail.
#[derive(Clone, Debug, Default)]
struct LimitedServer(Arc<Mutex<ServerState>>);

impl LimitedServer {
    fn run_request<T>(&self, request: impl FnOnce(&mut ServerState) -> io::Result<T>) -> io::Result<T> {
        let mut state = self.0.lock().unwrap();
        state.take_step()?;
        let result = request(&mut state);
        state.take_step().and(result)
    }

    fn open_log(&self, directory: &Path) -> Result<(SharedWal, Vec<u8>), StoreError> {
        let (wal, recovered) = SharedWal::open(directory, Some(Box::new(self.clone())), None, WalOptions::default())?;
        Ok((wal, recovered.records.concat()))
    }

    /// Leaves the files of a node that was killed after one record.
    fn write_record(&self, directory: &Path) {
        let (tail_id, checkpoint) = self.open_log(directory).unwrap().0.start_tail().unwrap().unwrap();
        let entries = vec![checkpoint.encode_entry(), [&[RECORD_TAG][..], b"record"].concat()];
        self.0.lock().unwrap().tails.insert(tail_id, entries);
    }
}

impl TailServer for LimitedServer {
    fn get_server_id(&self) -> io::Result<u64> {
        Ok(1)
    }

    fn create_tail(&self, tail_id: u64) -> io::Result<()> {
        self.run_request(|state| {
            if !state.tails.is_empty() {
                return Err(io::Error::other("the user already has 1 log"));
            }
            state.tails.insert(tail_id, Vec::new());
            Ok(())
        })
    }

    fn read_tail(&self, tail_id: u64) -> io::Result<Option<TailContent>> {
        let entries = self.run_request(|state| Ok(state.tails.get(&tail_id).cloned()))?;
        Ok(entries.map(|entries| TailContent { is_stale: false, entries }))
    }

    fn delete_tail(&self, tail_id: u64) -> io::Result<()> {
        self.run_request(|state| Ok(state.tails.remove(&tail_id))).map(drop)
    }
}

#[test]
fn interrupted_start_or_stop_needs_one_tail_and_leaves_the_disk_current() {
    for step_count in 0.. {
        let (directory, server) = (tempfile::tempdir().unwrap(), LimitedServer::default());
        server.write_record(directory.path());
        server.0.lock().unwrap().remaining_step_count = Some(step_count);
        let result = server.open_log(directory.path()).and_then(|(wal, _)| wal.close());
        server.0.lock().unwrap().remaining_step_count = None;

        let (wal, content) = server.open_log(directory.path()).unwrap();
        assert_eq!((wal.witness.get_verdict(), &content[..]), (Verdict::Current, &b"record"[..]), "{step_count}");
        wal.close().unwrap();
        assert_eq!(server.0.lock().unwrap().tails.len(), 0, "{step_count}");
        if result.is_ok() {
            break;
        }
    }
}

#[test]
fn lost_tail_is_detected_without_the_origin_file() {
    let (directory, server) = (tempfile::tempdir().unwrap(), LimitedServer::default());
    server.write_record(directory.path());
    server.0.lock().unwrap().tails.clear();
    std::fs::remove_file(directory.path().join("wal.origin")).unwrap();
    let (wal, _) = server.open_log(directory.path()).unwrap();
    assert_eq!(wal.witness.get_verdict(), Verdict::Stale(StaleReason::SharedTailMissing));
}
