//! Streamed HTTP bodies of newline-delimited JSON, for both the client and the server.

use std::{
    io,
    pin::Pin,
    task::{Context, Poll},
};

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::{Frame, Incoming, SizeHint};
use serde::Serialize;
use tokio::sync::mpsc;

/// The longest line, and the largest request body that is not streamed.
pub const MAX_BODY_BYTES: usize = 1 << 20;

/// No further line joins a chunk of this size.
const MAX_JOINED_BYTES: usize = 64 << 10;

/// The trailer field of a download that names a defect of the forward history.
pub const WARNING_TRAILER: &str = "sablewire-warning";
/// The header or trailer field of an export that names the forwards that retention has removed.
pub const RETENTION_HEADER: &str = "sablewire-retention";

pub enum OutgoingBody {
    Complete(Option<Bytes>),
    /// Ends when every sender is dropped. An error aborts the connection, so that the peer sees the truncation.
    Streamed(mpsc::Receiver<io::Result<Bytes>>),
    /// Ends when every sender is dropped. Lines that are ready together share a chunk, which the reader handles at once.
    Lines(mpsc::Receiver<Bytes>),
    /// Like `Streamed`, and may end with trailers.
    Framed(mpsc::Receiver<io::Result<Frame<Bytes>>>),
}

impl hyper::body::Body for OutgoingBody {
    type Data = Bytes;
    type Error = io::Error;

    fn poll_frame(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<io::Result<Frame<Bytes>>>> {
        match self.get_mut() {
            Self::Complete(bytes) => Poll::Ready(bytes.take().map(Ok)),
            Self::Streamed(chunks) => chunks.poll_recv(context),
            Self::Lines(lines) => lines.poll_recv(context).map(|line| Some(Ok(join_ready_lines(line?, lines)))),
            Self::Framed(frames) => return frames.poll_recv(context),
        }
        .map_ok(Frame::data)
    }

    fn is_end_stream(&self) -> bool {
        matches!(self, Self::Complete(None))
    }

    fn size_hint(&self) -> SizeHint {
        match self {
            Self::Complete(bytes) => SizeHint::with_exact(bytes.as_ref().map_or(0, |bytes| bytes.len() as u64)),
            Self::Streamed(_) | Self::Lines(_) | Self::Framed(_) => SizeHint::default(),
        }
    }
}

fn join_ready_lines(first_line: Bytes, lines: &mut mpsc::Receiver<Bytes>) -> Bytes {
    if lines.is_empty() {
        return first_line;
    }
    let mut chunk = Vec::from(first_line);
    while chunk.len() < MAX_JOINED_BYTES
        && let Ok(line) = lines.try_recv()
    {
        chunk.extend_from_slice(&line);
    }
    chunk.into()
}

pub fn encode_line(value: &impl Serialize) -> Bytes {
    let mut line = Vec::with_capacity(512);
    serde_json::to_writer(&mut line, value).expect("API types serialize to JSON");
    line.push(b'\n');
    line.into()
}

#[derive(Debug, thiserror::Error)]
pub enum LineError {
    #[error("line length exceeds the limit of {0} bytes")]
    TooLong(usize),
    #[error(transparent)]
    Http(#[from] hyper::Error),
}

/// Splits a body into lines. It holds no buffer between lines.
pub struct LineReader {
    body: Incoming,
    unread: Bytes,
    partial_line: Vec<u8>,
    /// Excludes the line terminator.
    max_line_bytes: usize,
    /// The rest of a line that was too long is still to come.
    is_skipping: bool,
}

impl LineReader {
    pub fn new(body: Incoming, max_line_bytes: usize) -> Self {
        Self { body, unread: Bytes::new(), partial_line: Vec::new(), max_line_bytes, is_skipping: false }
    }

    /// Returns the next line that is not blank, or `None` at the end of the body. Cancellation safe.
    /// After [`LineError::TooLong`], it continues with the next line.
    pub async fn read_line(&mut self) -> Result<Option<Vec<u8>>, LineError> {
        let line = &mut self.partial_line;
        loop {
            let consumed_length = io::BufRead::read_until(&mut &self.unread[..], b'\n', line);
            bytes::Buf::advance(&mut self.unread, consumed_length.expect("reading a slice cannot fail"));
            let content = line.strip_suffix(b"\n").unwrap_or(line);
            let is_too_long = content.strip_suffix(b"\r").unwrap_or(content).len() > self.max_line_bytes;
            if self.is_skipping {
                self.is_skipping = !line.ends_with(b"\n");
                line.drain(..content.len());
            } else if is_too_long {
                self.is_skipping = !std::mem::take(line).ends_with(b"\n");
                return Err(LineError::TooLong(self.max_line_bytes));
            }
            let is_blank = line.trim_ascii().is_empty();
            if !line.ends_with(b"\n") {
                match self.body.frame().await {
                    Some(frame) => self.unread = frame?.into_data().unwrap_or_default(),
                    None => return Ok((!is_blank).then(|| std::mem::take(line))),
                }
            } else if is_blank {
                line.clear();
            } else {
                return Ok(Some(std::mem::take(line)));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn ready_lines_share_a_bounded_chunk() {
        let (sender, receiver) = mpsc::channel(4);
        let lines = [vec![1], vec![2; MAX_JOINED_BYTES], vec![3], vec![4]];
        lines.iter().for_each(|line| sender.try_send(line.clone().into()).unwrap());
        drop(sender);
        let mut body = OutgoingBody::Lines(receiver);
        for expected in lines.chunks(2) {
            assert_eq!(body.frame().await.unwrap().unwrap().into_data().unwrap(), expected.concat());
        }
        assert!(body.frame().await.is_none());
    }
}
