//! An API connection's socket, which hyper uses while another future watches for the client's departure.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    task::{Context, Poll, ready},
    time::Duration,
};

use rustix::net::sockopt;
use tokio::{
    io::{AsyncRead, AsyncWrite, Interest, ReadBuf},
    net::TcpStream,
    sync::watch,
};

use super::quota::ClientConnection;

const HALF_CLOSED_PROBE_INTERVAL: Duration = Duration::from_secs(10);

/// Has a receiver for each pipeline that has not reached the end of its request. Until then, a reset does not end the
/// connection, because the socket still holds commands that arrived before it.
#[derive(Clone, Default)]
pub struct BodyReaders(pub watch::Sender<()>);

/// Returns once the connection has failed.
///
/// A client that has only stopped sending still expects its response, and looks like one that has closed its socket
/// until a write or a probe is reset. Either may be evicted meanwhile.
pub async fn wait_for_failure(
    stream: &TcpStream,
    client: &ClientConnection<'_>,
    readers: &BodyReaders,
) -> io::Result<()> {
    // The socket is not registered for urgent data, so only the end of its input satisfies this interest.
    stream.ready(Interest::PRIORITY).await?;
    client.record_half_close();
    sockopt::set_tcp_keepidle(stream, HALF_CLOSED_PROBE_INTERVAL)?;
    sockopt::set_tcp_keepintvl(stream, HALF_CLOSED_PROBE_INTERVAL)?;
    stream.ready(Interest::ERROR).await?;
    readers.0.closed().await;
    Ok(())
}

/// tokio implements its I/O traits only for an exclusive reference.
pub struct SharedStream<'a>(pub &'a TcpStream, pub &'a BodyReaders);

impl AsyncRead for SharedStream<'_> {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        loop {
            ready!(self.0.poll_read_ready(context))?;
            let mut result = Err(io::ErrorKind::WouldBlock.into());
            let _ = self.0.try_io(Interest::READABLE, || {
                result = self.0.try_read_buf(buffer).map(drop);
                // A short read has emptied the socket. Clearing its readiness now saves a system call.
                if result.is_ok() && buffer.remaining() > 0 { Err(io::ErrorKind::WouldBlock.into()) } else { Ok(()) }
            });
            if !result.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock) {
                return Poll::Ready(result);
            }
        }
    }
}

impl AsyncWrite for SharedStream<'_> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        loop {
            ready!(self.0.poll_write_ready(context))?;
            match self.0.try_write_vectored(slices) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                // hyper would stop reading.
                Err(_) if !self.1.0.is_closed() => {
                    return Poll::Ready(Ok(slices.iter().map(|slice| slice.len()).sum()));
                }
                result => return Poll::Ready(result),
            }
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(rustix::net::shutdown(self.0, rustix::net::Shutdown::Write)?))
    }
}
