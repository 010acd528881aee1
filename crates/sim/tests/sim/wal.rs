//! The real WAL on the simulated disk, against a model of what it confirmed.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sablewire_sim::SimulatedDisk;
use sablewire_store::{Recovered, SECTOR_SIZE, StoreError, Wal, WalOptions};

fn open_log(disk: &SimulatedDisk, log_id: u64) -> Result<(Wal<SimulatedDisk>, Recovered), StoreError> {
    let options = WalOptions { min_log_bytes: 1024, min_growth_bytes: 1024, ..WalOptions::default() };
    Wal::open_storage(disk.clone(), options, log_id)
}

/// Applies a random append or snapshot to both `wal` and `model`.
fn write_random_entry(
    wal: &mut Wal<SimulatedDisk>,
    model: &mut Recovered,
    rng: &mut ChaCha8Rng,
) -> Result<(), StoreError> {
    let payload = vec![rng.random(); rng.random_range(0..2000)];
    if rng.random_bool(0.2) {
        *model = Recovered { snapshot: Some(payload.clone()), records: Vec::new() };
        wal.write_snapshot(&payload)
    } else {
        model.records.push(payload.clone());
        wal.append(&payload)
    }
}

#[test]
fn crashes_and_full_disks_lose_no_confirmed_write() {
    for seed in 0..500 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let disk = SimulatedDisk::default();
        let (mut confirmed, mut attempted) = (Recovered::default(), Recovered::default());
        for _ in 0..20 {
            disk.set_crash_point(Some(rng.random_range(0..30)));
            disk.set_full(rng.random_bool(0.1));
            match open_log(&disk, rng.random()) {
                Ok((mut wal, recovered)) => {
                    assert!(recovered == confirmed || recovered == attempted, "seed {seed}");
                    (confirmed, attempted) = (recovered.clone(), recovered);
                    while write_random_entry(&mut wal, &mut attempted, &mut rng).is_ok() {
                        confirmed = attempted.clone();
                    }
                    assert!(matches!(wal.append(&[]), Err(StoreError::Poisoned)), "seed {seed}");
                }
                Err(error) => assert!(matches!(error, StoreError::Io { .. }), "seed {seed}: {error}"),
            }
            if rng.random_bool(0.7) {
                disk.lose_power(&mut rng);
            }
        }
    }
}

#[test]
fn damaged_sector_is_an_error_or_costs_at_most_the_last_record() {
    let mut error_count = 0;
    for seed in 0..100 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let disk = SimulatedDisk::default();
        let (mut wal, mut expected) = open_log(&disk, seed).unwrap();
        (0..seed % 20).for_each(|_| write_random_entry(&mut wal, &mut expected, &mut rng).unwrap());
        let mut expected_without_tail = expected.clone();
        expected_without_tail.records.pop();
        for (segment_index, content) in disk.get_contents().iter().enumerate() {
            for offset in (0..content.len()).step_by(SECTOR_SIZE) {
                let mut contents = disk.get_contents();
                contents[segment_index][offset..][..SECTOR_SIZE].fill(0);
                match open_log(&SimulatedDisk::from_contents(contents), 0) {
                    Ok((_, log)) => assert!(log == expected || log == expected_without_tail, "seed {seed}, {offset}"),
                    Err(_) => error_count += 1,
                }
            }
        }
    }
    assert!(error_count > 0);
}

#[test]
fn frames_embedded_in_a_payload_are_ignored() {
    let (foreign_disk, disk) = (SimulatedDisk::default(), SimulatedDisk::default());
    let (mut foreign_wal, _) = open_log(&foreign_disk, 1).unwrap();
    (0..5).for_each(|_| foreign_wal.append(b"forged").unwrap());
    // The padding completes the sector that the 44-byte header starts, which aligns the embedded frames.
    let payload = [vec![0; SECTOR_SIZE - 44], foreign_disk.get_contents().concat()].concat();
    open_log(&disk, 2).unwrap().0.append(&payload).unwrap();
    assert!(open_log(&disk, 3).unwrap().1.records == [payload]);
}
