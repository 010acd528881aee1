//! An accept loop with a bound on concurrency.

use std::{sync::Arc, time::Duration};

use tokio::{
    net::{TcpListener, TcpStream},
    sync::Semaphore,
};

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Runs at most `max_task_count` calls of `serve` at once. Further connections wait in the kernel's backlog.
pub async fn accept_connections<F>(listener: TcpListener, max_task_count: usize, serve: impl Fn(TcpStream) -> F)
where
    F: Future<Output = anyhow::Result<()>> + Send + 'static,
{
    let permits = Arc::new(Semaphore::new(max_task_count));
    while let Ok(permit) = Arc::clone(&permits).acquire_owned().await {
        match listener.accept().await {
            Ok((stream, remote_address)) => {
                let task = Box::pin(serve(stream));
                tokio::spawn(async move {
                    if let Err(error) = task.await {
                        tracing::debug!(%remote_address, %error, "inbound connection failed");
                    }
                    drop(permit);
                });
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}
