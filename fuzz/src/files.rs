//! The targets for result archives, the forward history, backups and graph files.

use std::{
    fs,
    sync::{Arc, LazyLock},
};

use sablewire_api::{ForwardQuery, TimeRange};
use sablewire_archive::{Archive, Directory, MemoryDirectory};
use sablewire_node::{
    NodeConfig, backup,
    history::{self, HistoryPart, HistoryReader, HistoryVerifier, HistoryWriter},
    seed::parse_seed,
};
use sablewire_proto::{Msat, NodeId, crypto::Seed, encode};
use sablewire_routing::{Graph, RouteQuery, Router};

use crate::{
    input::{encode_frame, split_parts},
    network::start_world,
};

macro_rules! include_identities {
    ($($format:literal),+) => {
        [$((
            include_str!(concat!("../../crates/sablewire/tests/fixtures/format-", $format, "/bob/node.toml")),
            include_str!(concat!("../../crates/sablewire/tests/fixtures/format-", $format, "/bob/seed")),
        )),+]
    };
}

/// Of the node bob in the fixture of each format.
static IDENTITIES: LazyLock<[(NodeConfig, Seed); 4]> = LazyLock::new(|| {
    include_identities!(1, 2, 3, 4)
        .map(|(config, seed)| (NodeConfig::parse(config).unwrap(), parse_seed(seed).unwrap()))
});
static NODE_IDS: LazyLock<Vec<NodeId>> = LazyLock::new(|| start_world().plan.node_ids);

/// The parts are a record block, a key block, the last key of each, a filter, and the first fields of the manifest's entry.
pub fn check_archive(bytes: &[u8]) {
    let [records, keys, last_keys, filter, fields] = split_parts(bytes)[..] else { return };
    let (Ok([last_index, last_fingerprint]), Ok(fields)) =
        (borsh::from_slice::<[u64; 2]>(last_keys), borsh::from_slice::<[u16; 6]>(fields))
    else {
        return;
    };
    let (key_offset, table_offset) = (records.len() as u64, (records.len() + keys.len()) as u64);
    let tables = encode(&[
        (0, vec![(last_index, key_offset as u32, crc32fast::hash(records))]),
        (key_offset, vec![(last_fingerprint, table_offset as u32, crc32fast::hash(keys))]),
    ]);
    let content = [records, keys, &tables, filter].concat();
    let offsets = [table_offset, table_offset + tables.len() as u64, content.len() as u64];
    let checksum = crc32fast::hash(&content[table_offset as usize..]);
    // Four segments of one size are merged.
    let segments = Vec::from_iter((0..4_u64).map(|id| (id, fields.map(u64::from), offsets, checksum)));
    let directory = Arc::new(MemoryDirectory::default());
    for (id, ..) in &segments {
        directory.write_file(&format!("archive.{id:012}"), &mut |writer| writer.write_all(&content)).unwrap();
    }
    let mut archive = Archive::new(directory, "archive".into());
    archive.load_manifest(borsh::from_slice(&encode(&(4_u64, segments, [None::<u8>; 2]))).unwrap());
    for max_bytes in [1 << 30, 0] {
        archive.find_record(b"key", |_| Some(()));
        archive.read_values(0).for_each(drop);
        archive.segments().iter().for_each(|segment| _ = segment.scan_for_damage());
        if let Some(job) = archive.start_compaction(max_bytes, 100) {
            archive.finish_job(job.run());
        }
    }
}

/// Each part is a frame. An empty one starts the next file: a compacted file, and then segments.
pub fn check_history(bytes: &[u8]) {
    let (root, mut verifier) = (tempfile::tempdir().unwrap(), HistoryVerifier::default());
    let directory = &root.path().join("history");
    fs::create_dir(directory).unwrap();
    for (file_index, frames) in split_parts(bytes).split(|part| part.is_empty()).take(4).enumerate() {
        let Some((name, frames)) = frames.split_first() else { continue };
        let (first_index, content) = (name[0].into(), frames.iter().flat_map(|frame| encode_frame(frame)).collect());
        let part = match file_index {
            0 => HistoryPart::Compacted { first_index, content },
            _ => HistoryPart::Segment { first_index, content },
        };
        verifier.add_part(&part);
        _ = part.write_file(directory);
    }
    verifier.describe_defects(300);
    let Ok(writer) = HistoryWriter::open(directory, Default::default()) else { return };
    if let Ok(reader) = HistoryReader::open(directory, writer.next_index()) {
        for reverse in [false, true] {
            _ = reader.read_page(&ForwardQuery { reverse, limit: 2, ..ForwardQuery::default() });
        }
        _ = reader.find_event(1);
        _ = reader.compute_fee_report(TimeRange::default());
        _ = history::export_csv(&reader, &ForwardQuery::default(), &|_| Ok(()));
    }
    _ = writer.apply_retention();
    _ = history::truncate_history(directory, 1, &root.path().join("truncated"));
}

/// The first part selects the node. The others are the file's magic and its frames.
pub fn check_backup(bytes: &[u8]) {
    let [[format_index], magic, frames @ ..] = &split_parts(bytes)[..] else { return };
    let (file, (config, seed)) = (tempfile::NamedTempFile::new().unwrap(), &IDENTITIES[*format_index as usize % 4]);
    fs::write(&file, [magic.to_vec(), frames.iter().flat_map(|frame| encode_frame(frame)).collect()].concat()).unwrap();
    _ = backup::verify_backup(file.path(), config, seed);
}

pub fn check_graph(bytes: &[u8]) {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, bytes).unwrap();
    let Ok(graph) = Graph::open_file(&file) else { return };
    let mut router = Router::new(Arc::new(graph));
    for node_id in NODE_IDS.iter() {
        router.graph.find_node(node_id);
        let query = RouteQuery::new(NODE_IDS[0], *node_id, Msat(10_000));
        _ = router.find_route(&query);
        _ = router.find_route(&RouteQuery { max_fee: Msat(1), ..query });
        _ = router.resolve_route(&query, &NODE_IDS[1..]);
    }
}
