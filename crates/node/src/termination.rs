//! Turns SIGTERM and SIGINT into a planned stop, like that of `sablewire drain --stop`.

use std::{future::pending, io, path::Path, sync::Arc, time::Duration};

use sablewire_api::STOP_GRACE_MS;
use tokio::{
    signal::unix::{Signal, SignalKind, signal},
    time::{Instant, sleep},
};

use crate::{
    driver::{Driver, DriverHandle},
    host_probe::{PROBE_INTERVAL, probe_host_daemon, wait_for_host_daemon},
    standby::Pair,
};

const POLL_INTERVAL: Duration = Duration::from_millis(20);

pub struct TerminationSignals {
    terminations: Signal,
    interrupts: Signal,
}

impl TerminationSignals {
    /// From here on, a signal waits for [`Self::stop_on_signal`].
    pub fn install() -> io::Result<Self> {
        Ok(Self { terminations: signal(SignalKind::terminate())?, interrupts: signal(SignalKind::interrupt())? })
    }

    /// Returns the signal's name.
    pub async fn receive_signal(&mut self) -> &'static str {
        tokio::select! {
            _ = self.terminations.recv() => "SIGTERM",
            _ = self.interrupts.recv() => "SIGINT",
        }
    }

    /// Fails if a signal arrives while the daemon in `directory` does not run.
    pub async fn wait_for_host_daemon(&mut self, directory: &Path) -> anyhow::Result<()> {
        // An earlier signal must stay pending if there is no wait.
        if probe_host_daemon(directory).await.is_ok() {
            return Ok(());
        }
        tokio::select! {
            () = wait_for_host_daemon(directory) => Ok(()),
            name = self.receive_signal() => anyhow::bail!("stopping on {name}, while the host daemon does not run"),
        }
    }

    pub async fn stop_on_signal(mut self, driver: DriverHandle, pair: Arc<Pair>) {
        let name = self.receive_signal().await;
        tracing::info!("stopping on {name}");
        Box::pin(stop_process(driver, pair)).await;
    }
}

/// A primary hands the node over to its standby if it can, and drains otherwise.
///
/// The call itself records the request, so that it outlasts a change of role before the future is polled.
pub fn stop_process(driver: DriverHandle, pair: Arc<Pair>) -> impl Future<Output = ()> {
    pair.request_stop();
    hand_over_or_drain(driver, pair)
}

async fn hand_over_or_drain(driver: DriverHandle, pair: Arc<Pair>) {
    if pair.hand_over().await.is_ok() {
        return;
    }
    let grace_end = Instant::now() + Duration::from_millis(STOP_GRACE_MS);
    let try_stop = move |driver: &mut Driver| {
        driver.switch.set_draining(true);
        driver.is_stopping |= Instant::now() >= grace_end || !driver.switch.list_htlcs().any(|htlc| htlc.delays_stop());
        Ok(driver.is_stopping)
    };
    while let Ok(false) = driver.call(try_stop).await {
        sleep(POLL_INTERVAL).await;
    }
}

/// Returns the error with which the process must end, once a requested stop has outlasted its grace period and the daemon in
/// `host_directory` does not answer. Nothing is lost then, as after a kill.
pub async fn detect_blocked_stop(pair: &Pair, host_directory: Option<&Path>) -> anyhow::Error {
    let Some(directory) = host_directory else { return pending().await };
    pair.wait_for_stop_request().await;
    sleep(Duration::from_millis(STOP_GRACE_MS)).await;
    loop {
        if let Err(error) = probe_host_daemon(directory).await
            && !pair.has_reported_stop()
        {
            return anyhow::Error::new(error)
                .context("the host daemon does not run; the next start needs it to recover");
        }
        sleep(PROBE_INTERVAL).await;
    }
}
