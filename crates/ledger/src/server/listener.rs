//! Accepting connections within the limits on connections and handshakes.

use std::{sync::Arc, time::Duration};

use sablewire_transport::{Connection, Transport};
use tokio::{net::TcpListener, sync::Semaphore, time::sleep};

const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Serves each authenticated connection in its own task. Closes a connection before its handshake if `is_available`
/// is false or none of `permits` is free.
pub(super) async fn accept_connections<F: Future<Output = anyhow::Result<()>> + Send>(
    listener: TcpListener,
    transport: Transport,
    permits: Arc<Semaphore>,
    is_available: impl Fn() -> bool,
    serve: impl FnOnce(Connection) -> F + Clone + Send + 'static,
) {
    loop {
        let (stream, address) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                sleep(ACCEPT_RETRY_INTERVAL).await;
                continue;
            }
        };
        if is_available()
            && let Ok(permit) = permits.clone().try_acquire_owned()
        {
            let (transport, serve) = (transport.clone(), serve.clone());
            tokio::spawn(async move {
                if let Err(error) = async { serve(transport.accept(stream).await?).await }.await {
                    tracing::debug!(%address, %error, "closed a connection");
                }
                drop(permit);
            });
        }
    }
}
