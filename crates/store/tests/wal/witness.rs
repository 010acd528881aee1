//! The verdict on a directory after crashes, copies, rollbacks and damage.

use std::{
    fs::{self, File},
    os::unix::fs::{FileExt, PermissionsExt},
    path::PathBuf,
    time::{Duration, SystemTime},
};

use sablewire_store::{
    StoreError, Wal, WalOptions,
    witness::{StaleReason::*, Verdict, Verdict::*},
};

use crate::shared::{NodeLog, copy_files, start_server};

/// Holds named log directories, and one machine's counters.
struct Machine {
    root: tempfile::TempDir,
    shared_directory: Option<PathBuf>,
}

impl Machine {
    fn new() -> Self {
        Self { root: tempfile::tempdir().unwrap(), shared_directory: None }
    }

    fn with_shared_log() -> Self {
        let machine = Self::new();
        Self { shared_directory: Some(start_server(machine.get_path("shared"))), ..machine }
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.root.path().join(name)
    }

    fn open_log(&self, name: &str) -> Result<NodeLog, StoreError> {
        let (directory, counter_directory) = (self.get_path(name), self.get_path("counters"));
        NodeLog::open(&directory, self.shared_directory.as_deref(), Some(&counter_directory)).map(|(log, _)| log)
    }

    /// Dropping the result is a crash.
    fn append_record(&self, name: &str) -> NodeLog {
        let mut log = self.open_log(name).unwrap();
        log.append(b"record").unwrap();
        log.wal.witness.acknowledge_verdict().unwrap();
        log
    }

    fn get_verdict(&self, name: &str) -> Verdict {
        self.open_log(name).unwrap().wal.witness.get_verdict()
    }

    /// Files that exist keep their inodes, as in the rollback of a file system snapshot.
    fn copy_files(&self, source: &str, destination: &str) {
        fs::create_dir_all(self.get_path(destination)).unwrap();
        for entry in fs::read_dir(self.get_path(source)).unwrap().flatten().filter(|entry| entry.path().is_file()) {
            fs::copy(entry.path(), self.get_path(destination).join(entry.file_name())).unwrap();
        }
    }

    fn list_counters(&self) -> Vec<PathBuf> {
        let paths = fs::read_dir(self.get_path("counters")).unwrap().map(|entry| entry.unwrap().path());
        paths.filter(|path| path.extension().is_some()).collect()
    }

    fn reboot(&self) {
        fs::remove_dir_all(self.get_path("counters")).unwrap();
    }

    fn damage_last_record(&self, name: &str) {
        let path = self.get_path(name).join("wal.0");
        let mut content = fs::read(&path).unwrap();
        let offset = content.windows(6).rposition(|window| window == b"record").unwrap();
        content[offset] ^= 1;
        fs::write(path, content).unwrap();
    }
}

#[test]
fn crashes_and_reboots_leave_a_log_current() {
    for machine in [Machine::new(), Machine::with_shared_log()] {
        assert_eq!([machine.get_verdict("node"), machine.get_verdict("node")], [Empty; 2]);
        machine.append_record("node");
        assert_eq!(machine.get_verdict("node"), Current);
        machine.append_record("node").write_snapshot(b"snapshot").unwrap();
        assert_eq!(machine.get_verdict("node"), Current);
        machine.append_record("node").append(&[1; 100_000]).unwrap();
        assert_eq!(machine.get_verdict("node"), Current);
        machine.append_record("node");
        machine.reboot();
        assert_eq!(machine.get_verdict("node"), Current);
    }
}

#[test]
fn rollback_is_stale_until_the_verdict_is_acknowledged() {
    for machine in [Machine::new(), Machine::with_shared_log()] {
        machine.append_record("node");
        machine.copy_files("node", "old");
        machine.append_record("node");
        machine.copy_files("old", "node");
        assert_eq!(machine.get_verdict("node"), Stale(RecordsMissing));
        machine.open_log("node").unwrap().write_snapshot(b"snapshot").unwrap();
        machine.reboot();
        assert_eq!(machine.get_verdict("node"), Stale(RecordsMissing));
        machine.append_record("node");
        assert_eq!(machine.get_verdict("node"), Current);
    }
}

#[test]
fn copy_is_current_only_if_made_after_a_clean_stop() {
    for machine in [Machine::new(), Machine::with_shared_log()] {
        machine.append_record("node").close().unwrap();
        let log = machine.append_record("node");
        machine.copy_files("node", "running");
        log.close().unwrap();
        machine.copy_files("node", "stopped");
        assert_eq!([machine.get_verdict("stopped"), machine.get_verdict("node")], [Current; 2]);
        machine.reboot();
        assert_eq!(machine.get_verdict("running"), Stale(Copied));
    }
}

#[test]
fn directory_is_stale_once_a_shorter_copy_has_written() {
    let machine = Machine::new();
    machine.append_record("node").close().unwrap();
    machine.copy_files("node", "copy");
    machine.append_record("node").write_snapshot(b"snapshot").unwrap();
    assert_eq!(machine.get_verdict("copy"), Stale(RecordsMissing));
    machine.append_record("copy");
    assert_eq!([machine.get_verdict("copy"), machine.get_verdict("node")], [Current, Stale(RecordsMissing)]);
}

#[test]
fn copy_does_not_open_while_the_original_is_open() {
    let machine = Machine::new();
    let log = machine.append_record("node");
    machine.copy_files("node", "copy");
    let error = machine.open_log("copy").err().unwrap();
    assert!(matches!(error, StoreError::CopyInUse { other_directory, .. } if other_directory.ends_with("node")));
    drop(log);
    assert_eq!(machine.get_verdict("node"), Current);
}

#[test]
fn damaged_last_record_is_stale_after_a_kill_or_a_clean_stop() {
    let machine = Machine::new();
    machine.append_record("killed");
    machine.append_record("stopped").close().unwrap();
    for name in ["killed", "stopped"] {
        machine.damage_last_record(name);
        assert_eq!(machine.get_verdict(name), Stale(RecordsMissing), "{name}");
        machine.reboot();
    }
}

#[test]
fn damaged_origin_is_stale_and_log_without_any_file_is_empty() {
    let machine = Machine::new();
    machine.append_record("node");
    File::options().write(true).open(machine.get_path("node/wal.origin")).unwrap().write_all_at(&[7], 16).unwrap();
    assert_eq!(machine.get_verdict("node"), Stale(InvalidOrigin));
    ["node/wal.0", "node/wal.1"].into_iter().for_each(|name| fs::remove_file(machine.get_path(name)).unwrap());
    assert!(Wal::open(machine.get_path("node"), WalOptions::default()).is_err());
    fs::remove_file(machine.get_path("node/wal.origin")).unwrap();
    assert_eq!(machine.get_verdict("node"), Empty);
}

#[test]
fn old_or_abandoned_shared_log_is_stale() {
    let mut machine = Machine::with_shared_log();
    let mut log = machine.append_record("node");
    copy_files(&machine.get_path("shared"), machine.get_path("old"));
    log.append(b"lost").unwrap();
    drop(log);
    machine.shared_directory = Some(start_server(machine.get_path("old")));
    assert_eq!(machine.get_verdict("node"), Stale(RecordsMissing));

    machine.append_record("node");
    machine.reboot();
    machine.shared_directory = None;
    fs::remove_file(machine.get_path("node/uses-shared-log")).unwrap();
    assert_eq!(machine.get_verdict("node"), Stale(SharedTailMissing));
    machine.append_record("node");
    assert_eq!(machine.get_verdict("node"), Current);
}

#[test]
fn log_without_an_origin_is_current_unless_its_counter_is_ahead() {
    let machine = Machine::new();
    Wal::open(machine.get_path("release"), WalOptions::default()).unwrap().0.append(b"record").unwrap();
    for name in ["first", "second"] {
        machine.copy_files("release", name);
        assert_eq!(machine.get_verdict(name), Current);
        machine.append_record(name);
    }
    fs::remove_dir_all(machine.get_path("first")).unwrap();
    machine.copy_files("release", "first");
    assert_eq!(machine.get_verdict("first"), Stale(RecordsMissing));
}

#[test]
fn counter_that_is_overwritten_or_in_a_public_directory_is_no_evidence() {
    let invalidations: [fn(&Machine); 2] = [
        |machine| {
            File::options().write(true).open(&machine.list_counters()[0]).unwrap().write_all_at(b"x", 32).unwrap()
        },
        |machine| fs::set_permissions(machine.get_path("counters"), fs::Permissions::from_mode(0o777)).unwrap(),
    ];
    for invalidate_counter in invalidations {
        let machine = Machine::new();
        machine.append_record("node").append(b"record").unwrap();
        machine.damage_last_record("node");
        invalidate_counter(&machine);
        assert_eq!(machine.get_verdict("node"), Current);
    }
}

#[test]
fn second_collection_deletes_the_counters_of_deleted_and_replaced_logs() {
    let machine = Machine::new();
    ["kept", "deleted", "replaced"].into_iter().for_each(|name| drop(machine.append_record(name)));
    ["deleted", "replaced"].into_iter().for_each(|name| fs::remove_dir_all(machine.get_path(name)).unwrap());
    for (age_seconds, expected_count) in [(601, 4), (500, 4), (601, 2)] {
        let collection_time = SystemTime::now() - Duration::from_secs(age_seconds);
        File::open(machine.get_path("counters/last-collection")).unwrap().set_modified(collection_time).unwrap();
        assert_eq!(machine.get_verdict("replaced"), Empty);
        assert_eq!(machine.list_counters().len(), expected_count);
    }
}

#[test]
fn locked_counter_survives_collections_that_cannot_see_its_log() {
    let machine = Machine::new();
    let _log = machine.append_record("neighbour");
    fs::rename(machine.get_path("neighbour"), machine.get_path("hidden")).unwrap();
    for _ in 0..3 {
        let collection_time = SystemTime::now() - Duration::from_secs(601);
        File::open(machine.get_path("counters/last-collection")).unwrap().set_modified(collection_time).unwrap();
        machine.get_verdict("collector");
        assert_eq!(machine.list_counters().len(), 2);
    }
}

#[test]
fn counter_in_a_world_readable_directory_is_evidence() {
    let machine = Machine::new();
    machine.append_record("node").append(b"record").unwrap();
    machine.damage_last_record("node");
    fs::set_permissions(machine.get_path("counters"), fs::Permissions::from_mode(0o755)).unwrap();
    assert_eq!(machine.get_verdict("node"), Stale(RecordsMissing));
}

#[test]
fn counter_that_is_truncated_while_open_recovers_at_the_next_write() {
    let machine = Machine::new();
    let mut log = machine.append_record("node");
    fs::write(&machine.list_counters()[0], []).unwrap();
    log.append(b"record").unwrap();
    drop(log);
    machine.damage_last_record("node");
    assert_eq!(machine.get_verdict("node"), Stale(RecordsMissing));
}

#[test]
fn damaged_counter_is_no_evidence() {
    let machine = Machine::new();
    for (offset, length) in (0..68).map(|offset| (offset, 1)).chain([(0, 8), (0, 32), (0, 4096)]) {
        machine.append_record("node");
        let file = File::options().write(true).open(&machine.list_counters()[0]).unwrap();
        file.write_all_at(&vec![0xff; length], offset).unwrap();
        assert_eq!(machine.get_verdict("node"), Current, "offset {offset}, length {length}");
    }
}

#[test]
fn birth_time_that_appears_is_no_evidence() {
    let machine = Machine::new();
    machine.append_record("node");
    let path = machine.get_path("node/wal.origin");
    let content = fs::read(&path).unwrap();
    let mut suffix = &content[..content.len() - 4];
    let (ids, files): ([u64; 3], [(u64, Option<u128>); 2]) = borsh::BorshDeserialize::deserialize(&mut suffix).unwrap();
    // On a file system without birth times, this makes them vanish.
    let files = files.map(|(inode, birth_time)| (inode, birth_time.xor(Some(1))));
    let mut content = [&borsh::to_vec(&(ids, files)).unwrap(), suffix].concat();
    content.extend(crc32fast::hash(&content).to_le_bytes());
    fs::write(path, content).unwrap();
    assert_eq!(machine.get_verdict("node"), Current);
}

#[test]
fn copy_that_never_wrote_does_not_outrank_the_original() {
    let machine = Machine::new();
    machine.append_record("node").close().unwrap();
    machine.copy_files("node", "copy");
    assert_eq!(["copy", "copy", "node"].map(|name| machine.get_verdict(name)), [Current; 3]);
    machine.append_record("node");
    assert_eq!(machine.get_verdict("copy"), Stale(RecordsMissing));
}

#[test]
fn predecessor_has_ended_after_a_clean_stop_or_with_its_counter() {
    type Scenario = fn(&Machine, NodeLog);
    let crash: Scenario = |_, log| drop(log);
    let stop: Scenario = |_, log| log.close().unwrap();
    type Event = fn(&Machine);
    let copy: Event = |machine| {
        fs::rename(machine.get_path("node"), machine.get_path("original")).unwrap();
        machine.copy_files("original", "node");
    };
    let cases: [(&str, Scenario, Event, bool); 13] = [
        ("crash", crash, |_| (), true),
        ("stop", stop, |_| (), true),
        ("stop and reboot", stop, Machine::reboot, true),
        ("stop and copy", stop, copy, true),
        ("crash and reboot", crash, Machine::reboot, false),
        ("crash and copy", crash, copy, false),
        ("crash and other boot id", crash, change_boot_id, false),
        ("damaged counter", crash, |machine| fs::write(&machine.list_counters()[0], [0xff; 99]).unwrap(), false),
        ("stop and damaged log", stop, |machine| machine.damage_last_record("node"), false),
        (
            "counter of a process that wrote nothing",
            crash,
            |machine| {
                machine.reboot();
                machine.get_verdict("node");
            },
            false,
        ),
        (
            "reboot and a process that only started its tail",
            crash,
            |machine| {
                machine.reboot();
                machine.open_log("node").unwrap().start_tail();
            },
            false,
        ),
        ("process that only started its tail", crash, |machine| machine.open_log("node").unwrap().start_tail(), true),
        (
            "reboot and a process that wrote a record",
            crash,
            |machine| {
                machine.reboot();
                machine.append_record("node");
            },
            true,
        ),
    ];
    for (case_name, end_process, apply_event, expected) in cases {
        for machine in [Machine::new(), Machine::with_shared_log()] {
            end_process(&machine, machine.append_record("node"));
            apply_event(&machine);
            let mut witness = machine.open_log("node").unwrap().wal.witness;
            assert_eq!(witness.has_predecessor_ended(), expected, "{case_name}");
            witness.mark_stale(Restored).unwrap();
            witness.acknowledge_verdict().unwrap();
            assert!(!witness.has_predecessor_ended(), "{case_name}");
        }
    }
}

fn change_boot_id(machine: &Machine) {
    let path = &machine.list_counters()[0];
    let mut content = fs::read(path).unwrap();
    content[40] = b'x';
    let checksum = crc32fast::hash(&content[..64]);
    content[64..68].copy_from_slice(&checksum.to_le_bytes());
    fs::write(path, content).unwrap();
}

#[test]
fn counter_of_another_boot_still_reveals_a_loss() {
    let machine = Machine::new();
    machine.append_record("node").append(b"record").unwrap();
    machine.damage_last_record("node");
    change_boot_id(&machine);
    assert_eq!(machine.get_verdict("node"), Stale(RecordsMissing));
}

#[test]
fn each_fault_of_the_counter_is_reported_once() {
    type Fault = fn(&Machine);
    let cases: [(Fault, &str); 4] = [
        (Machine::reboot, "was missing"),
        (change_boot_id, "another boot_id"),
        (|machine| fs::write(&machine.list_counters()[0], []).unwrap(), "was damaged"),
        (
            |machine| fs::set_permissions(machine.get_path("counters"), fs::Permissions::from_mode(0o777)).unwrap(),
            "mode 0777",
        ),
    ];
    for (inject_fault, expected) in cases {
        let machine = Machine::new();
        for _ in 0..2 {
            assert_eq!(machine.append_record("node").wal.witness.check_counter(), None);
        }
        inject_fault(&machine);
        let mut witness = machine.open_log("node").unwrap().wal.witness;
        let warning = witness.poll_warning().unwrap();
        assert!(warning.contains(expected), "{warning}");
        assert_eq!((witness.check_counter(), witness.poll_warning()), (Some(warning), None));
    }
}

#[test]
fn counter_that_is_deleted_while_open_is_written_and_locked_again() {
    let machine = Machine::new();
    machine.append_record("node").close().unwrap();
    machine.copy_files("node", "old");
    let mut log = machine.append_record("node");
    fs::remove_dir_all(machine.get_path("counters")).unwrap();
    assert!(log.wal.witness.check_counter().unwrap().contains("written again"));
    assert!(matches!(machine.open_log("old"), Err(StoreError::CopyInUse { .. })));
    drop(log);
    assert_eq!(machine.get_verdict("old"), Stale(RecordsMissing));
}
