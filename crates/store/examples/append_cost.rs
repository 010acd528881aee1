//! Measures the wall time and CPU time of a durable 1,000-byte append in each sync mode, in `TMPDIR`.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use sablewire_store::{SyncMode, Wal, WalOptions};

const APPEND_COUNT: u32 = 3000;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    for sync_mode in [SyncMode::Direct, SyncMode::Buffered].repeat(3) {
        let directory = tempfile::tempdir()?;
        let (mut wal, _) = Wal::open(&directory, WalOptions { sync_mode, ..WalOptions::default() })?;
        let (start_time, start_cpu_time) = (Instant::now(), clock_gettime(ClockId::ProcessCPUTime));
        for _ in 0..APPEND_COUNT {
            wal.append(&[1; 1000])?;
            if wal.should_snapshot() {
                wal.write_snapshot(&[2; 10_000])?;
            }
        }
        let cpu_time = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime) - start_cpu_time)? / APPEND_COUNT;
        let wall_time = start_time.elapsed() / APPEND_COUNT;
        println!("{sync_mode:?}: wall {wall_time:?}, CPU {cpu_time:?}, disk {} KiB", wal.get_disk_usage() >> 10);
    }
    Ok(())
}
