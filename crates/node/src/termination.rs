//! Turns SIGTERM and SIGINT into a planned stop, like that of `sablewire drain --stop`.

use std::{io, time::Duration};

use sablewire_api::STOP_GRACE_MS;
use tokio::{
    signal::unix::{Signal, SignalKind, signal},
    time::{Instant, sleep},
};

use crate::driver::{Driver, DriverHandle};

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

    pub async fn stop_on_signal(mut self, driver: DriverHandle) {
        let name = tokio::select! {
            _ = self.terminations.recv() => "SIGTERM",
            _ = self.interrupts.recv() => "SIGINT",
        };
        tracing::info!("stopping on {name}");
        let grace_end = Instant::now() + Duration::from_millis(STOP_GRACE_MS);
        let try_stop = move |driver: &mut Driver| {
            driver.switch.set_draining(true);
            driver.is_stopping |=
                Instant::now() >= grace_end || !driver.switch.list_htlcs().any(|htlc| htlc.delays_stop());
            Ok(driver.is_stopping)
        };
        while let Ok(false) = driver.call(try_stop).await {
            sleep(POLL_INTERVAL).await;
        }
    }
}
