//! Tells whether the host daemon answers, apart from the driver, whose calls wait for that daemon.

use std::{io, path::Path, time::Duration};

use sablewire_host::HostClient;
use sablewire_store::shared::TailServer;
use tokio::{task, time::timeout};

/// The request needs no write, so only a paused daemon takes this long.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(5);
pub const PROBE_INTERVAL: Duration = Duration::from_millis(500);

pub async fn probe_host_daemon(directory: &Path) -> io::Result<()> {
    use io::ErrorKind::*;
    let client = HostClient { directory: directory.to_owned(), connect_timeout: Duration::ZERO };
    match timeout(RESPONSE_TIMEOUT, task::spawn_blocking(move || client.get_server_id())).await?? {
        // The daemon closes the connection of a user with too many requests.
        Err(error) if !matches!(error.kind(), UnexpectedEof | ConnectionReset | BrokenPipe) => Err(error),
        _ => Ok(()),
    }
}
