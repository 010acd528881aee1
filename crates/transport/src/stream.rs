//! The byte stream under a connection: a socket, or one of the streams that share a connection.

use std::{
    io,
    pin::Pin,
    task::{Context, Poll, Waker},
};

use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::{
        TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
};

use crate::multiplex::Substream;

pub struct Stream {
    pub(crate) read_half: ReadHalf,
    pub(crate) write_half: WriteHalf,
}

pub(crate) enum ReadHalf {
    Socket(OwnedReadHalf),
    Substream(Substream),
}

pub(crate) enum WriteHalf {
    Socket(OwnedWriteHalf),
    Substream(Substream),
}

impl From<TcpStream> for Stream {
    fn from(socket: TcpStream) -> Self {
        let (read_half, write_half) = socket.into_split();
        Self { read_half: ReadHalf::Socket(read_half), write_half: WriteHalf::Socket(write_half) }
    }
}

impl From<Substream> for Stream {
    fn from(stream: Substream) -> Self {
        Self { read_half: ReadHalf::Substream(stream.clone()), write_half: WriteHalf::Substream(stream) }
    }
}

impl AsyncRead for ReadHalf {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        match self.get_mut() {
            Self::Socket(socket) => Pin::new(socket).poll_read(context, buffer),
            Self::Substream(stream) => Pin::new(stream).poll_read(context, buffer),
        }
    }
}

impl WriteHalf {
    pub fn try_write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match self {
            Self::Socket(socket) => socket.try_write(bytes),
            Self::Substream(stream) => {
                match Pin::new(stream).poll_write(&mut Context::from_waker(Waker::noop()), bytes) {
                    Poll::Ready(result) => result,
                    Poll::Pending => Err(io::ErrorKind::WouldBlock.into()),
                }
            }
        }
    }

    /// Writes the only bytes of a stream without blocking, and closes it.
    pub fn write_last_response(self, bytes: &[u8]) {
        // The client of a failed write reports the end of the stream instead.
        match &self {
            // The runtime may not have noticed yet that a new socket is writable.
            Self::Socket(socket) => _ = rustix::net::send(socket.as_ref(), bytes, rustix::net::SendFlags::NOSIGNAL),
            Self::Substream(stream) => stream.write_short_response(bytes),
        }
    }

    pub fn poll_write_ready(&self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        match self {
            Self::Socket(socket) => socket.as_ref().poll_write_ready(context),
            Self::Substream(stream) => stream.poll_write_ready(context),
        }
    }
}
