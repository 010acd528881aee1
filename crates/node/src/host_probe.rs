//! Tells whether the host daemon answers, apart from the driver, whose calls wait for that daemon.

use std::{
    io,
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use sablewire_host::HostClient;
use sablewire_store::shared::TailServer;
use tokio::{
    sync::{oneshot, watch},
    time::{sleep, timeout},
};

/// The request needs no write, so only a paused daemon takes this long.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(5);
pub const PROBE_INTERVAL: Duration = Duration::from_millis(500);

pub async fn probe_host_daemon(directory: &Path) -> io::Result<()> {
    use io::ErrorKind::*;
    let client = HostClient { directory: directory.to_owned(), connect_timeout: Duration::ZERO };
    // A runtime waits for its blocking tasks when it is dropped, which would delay the exit of the process.
    let (sender, receiver) = oneshot::channel();
    thread::Builder::new().name("host-probe".into()).spawn(move || sender.send(client.get_server_id()))?;
    match timeout(RESPONSE_TIMEOUT, receiver).await?.map_err(io::Error::other)? {
        // The daemon closes the connection of a user with too many requests.
        Err(error) if !matches!(error.kind(), UnexpectedEof | ConnectionReset | BrokenPipe) => Err(error),
        _ => Ok(()),
    }
}

/// Publishes whether the daemon in `directory` answers, for as long as the current runtime exists.
pub fn monitor_host_daemon(directory: Option<PathBuf>) -> watch::Receiver<bool> {
    let (sender, receiver) = watch::channel(true);
    if let Some(directory) = directory {
        tokio::spawn(async move {
            loop {
                let is_reachable = probe_host_daemon(&directory).await.is_ok();
                sender.send_if_modified(|value| std::mem::replace(value, is_reachable) != is_reachable);
                sleep(PROBE_INTERVAL).await;
            }
        });
    }
    receiver
}

/// Returns once the daemon in `directory` runs.
pub async fn wait_for_host_daemon(directory: &Path) {
    use io::ErrorKind::*;
    let mut has_warned = false;
    // The opening of the WAL reports any other error, which waiting would not cure.
    while let Err(error) = probe_host_daemon(directory).await
        && matches!(error.kind(), ConnectionRefused | NotFound | TimedOut)
    {
        if !std::mem::replace(&mut has_warned, true) {
            tracing::warn!(%error, "waiting for the host daemon");
        }
        sleep(PROBE_INTERVAL).await;
    }
}
