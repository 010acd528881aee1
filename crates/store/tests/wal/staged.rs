use sablewire_store::{Recovered, SyncMode, Wal, WalOptions};

#[test]
fn staged_snapshot_replaces_the_log_only_once_it_is_finished() {
    const MIB: usize = 1 << 20;
    for sync_mode in [SyncMode::Direct, SyncMode::Buffered] {
        let (directory, options) = (tempfile::tempdir().unwrap(), WalOptions { sync_mode, ..WalOptions::default() });
        let (mut wal, mut expected) = Wal::open(directory.path(), options).unwrap();
        for (index, length) in
            [0, 3 * MIB + 7, 468, 469, 4052, MIB + 468, MIB + 4052, 2 * MIB, 9].into_iter().enumerate()
        {
            let prefix: Vec<_> = (0..length).map(|offset| (offset % 251 + index) as u8).collect();
            for is_finished in [false, true] {
                let mut staged = wal.stage_snapshot().unwrap();
                for part in [&prefix[..length / 3], &prefix[length / 3..]] {
                    staged.write_bytes(part).unwrap();
                    wal.append(b"concurrent").unwrap();
                    expected.records.push(b"concurrent".to_vec());
                }
                if is_finished {
                    let suffix = vec![7; index % 2 * 5000];
                    wal.finish_snapshot(staged, &suffix).unwrap();
                    wal.append(b"later").unwrap();
                    expected =
                        Recovered { snapshot: Some([&prefix[..], &suffix].concat()), records: vec![b"later".to_vec()] };
                }
                drop(wal);
                let recovered;
                (wal, recovered) = Wal::open(directory.path(), options).unwrap();
                assert!(recovered == expected, "{sync_mode:?}, length {length}, is_finished {is_finished}");
            }
        }
    }
}
