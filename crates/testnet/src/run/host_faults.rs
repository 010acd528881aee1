//! Faults of the host daemon. The audit is not told of them, so it excuses nothing.

use std::{num::NonZeroU64, time::Duration};

use anyhow::Result;
use rustix::process::Signal;

use super::clock::ScenarioClock;
use crate::network::Network;

const FAULT_DURATION: Duration = Duration::from_millis(300);

/// The daemon syncs every write, so a kill loses as much as a power loss.
pub async fn inject_host_faults(
    network: &Network,
    interval_ms: Option<NonZeroU64>,
    end_ms: u64,
    clock: ScenarioClock,
) -> Result<()> {
    let (Some(process), Some(interval_ms)) = (&network.host_daemon, interval_ms) else { return Ok(()) };
    for fault_number in 1..end_ms.div_ceil(interval_ms.get()) {
        clock.sleep_until(fault_number * interval_ms.get()).await;
        if fault_number % 2 == 1 {
            process.kill().await?
        } else {
            process.pause().await?
        }
        tokio::time::sleep(FAULT_DURATION).await;
        process.start().await?;
        process.send_signal(Signal::CONT);
    }
    Ok(())
}
