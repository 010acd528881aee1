//! The targets for the WAL, its witness, and the snapshots and records of a node and of the host daemon.

use std::{fs, sync::Arc};

use sablewire_proto::{NodeId, Timestamp};
use sablewire_store::{
    SharedWal, Wal, WalOptions,
    shared::{SharedDirectory, TailLogOptions},
};
use sablewire_switch::{DiskState, Switch};

use crate::{input::split_parts, keyring::UnverifiedKeyring};

const FRAME_HEADER_BYTES: usize = 44;

pub fn get_wal_options() -> WalOptions {
    WalOptions { min_log_bytes: 0, min_growth_bytes: 0, ..WalOptions::default() }
}

/// Checks `bytes` as they are, and with the checksums of every frame corrected.
pub fn check_wal(bytes: &[u8]) {
    sablewire_sim::fuzz::check_wal_decoder(bytes);
    let mut bytes = bytes.to_vec();
    for offset in (0..bytes.len().saturating_sub(FRAME_HEADER_BYTES)).step_by(512).rev() {
        let (header, remainder) = bytes[offset..].split_at_mut(FRAME_HEADER_BYTES);
        if header.starts_with(b"SWAL") {
            let length = u32::from_le_bytes(header[32..36].try_into().unwrap()) as usize;
            header[36..40].copy_from_slice(&crc32fast::hash(remainder.get(..length).unwrap_or_default()).to_le_bytes());
            let checksum = crc32fast::hash(&header[..40]);
            header[40..].copy_from_slice(&checksum.to_le_bytes());
        }
    }
    sablewire_sim::fuzz::check_wal_decoder(&bytes);
}

/// The parts are `wal.origin` without its checksum, a mask for the counter file, and optionally `uses-shared-log`.
pub fn check_witness(bytes: &[u8]) {
    let [origin, counter_mask, marker @ ..] = &split_parts(bytes)[..] else { return };
    let root = tempfile::tempdir().unwrap();
    let (directory, counter_directory) = (root.path().join("data"), root.path().join("counters"));
    let open_log = || SharedWal::open(&directory, None, Some(&counter_directory), get_wal_options());
    drop(open_log().unwrap());
    fs::write(directory.join("wal.origin"), [origin, &crc32fast::hash(origin).to_le_bytes()[..]].concat()).unwrap();
    for path in fs::read_dir(&counter_directory).into_iter().flatten().map(|entry| entry.unwrap().path()) {
        let Ok(mut content) = fs::read(&path) else { continue };
        content.iter_mut().zip(*counter_mask).for_each(|(byte, mask)| *byte ^= mask);
        fs::write(path, content).unwrap();
    }
    marker.iter().for_each(|marker| fs::write(directory.join("uses-shared-log"), marker).unwrap());
    _ = open_log();
}

/// The first part selects the log of a shard, or the one of formats 1 and 2. A snapshot and records follow.
pub fn check_host_log(bytes: &[u8]) {
    let [is_legacy, snapshot, records @ ..] = &split_parts(bytes)[..] else { return };
    let root = tempfile::tempdir().unwrap();
    let directory = root.path().join("host");
    let (mut wal, _) = Wal::open(&directory, get_wal_options()).unwrap();
    if is_legacy.is_empty() {
        (wal, _) = Wal::open(&directory.join("shard.0"), get_wal_options()).unwrap();
    }
    wal.write_snapshot(snapshot).unwrap();
    records.iter().for_each(|record| wal.append(record).unwrap());
    drop(wal);
    let options = TailLogOptions { generation_bytes: 4096, retained_bytes_per_tail: 1 };
    let Ok((_directory, logs)) = SharedDirectory::open(&directory, None, 1, options) else { return };
    for mut log in logs {
        for (tail_id, _) in Vec::from_iter(log.list_tails()) {
            log.open_tail(tail_id).into_iter().flatten().flat_map(|(_, entries)| entries).for_each(drop);
            log.append_entry(tail_id, b"entry");
            log.trim_tail(tail_id, log.find_next_index(tail_id).unwrap_or(1));
        }
        _ = log.rotate_if_full();
    }
}

/// The parts are the ids of the node and the network, a snapshot that may be empty, and records.
pub fn check_node_records(bytes: &[u8]) {
    let [ids, snapshot, records @ ..] = &split_parts(bytes)[..] else { return };
    let Ok([node_id, network_id]) = borsh::from_slice::<[NodeId; 2]>(ids) else { return };
    let environment = sablewire_sim::fuzz::create_environment(Arc::new(UnverifiedKeyring(node_id)), network_id);
    let (snapshot, time) = (Some(*snapshot).filter(|bytes| !bytes.is_empty()), Timestamp(1 << 41).into());
    let Ok(mut switch) = Switch::recover(environment, time, DiskState::Current, snapshot, records) else { return };
    switch.commit(true);
    switch.get_info();
    switch.list_channels().for_each(drop);
    switch.list_htlcs().for_each(drop);
    switch.list_payments(0).for_each(drop);
    switch.list_invoices(0).for_each(drop);
    switch.encode_snapshot();
}
