//! Many byte streams over one [`Connection`], each with its own flow control.
//!
//! Only one end opens streams. The connection is always read, so a stream whose reader stalls delays no other.

use std::{
    collections::HashMap,
    convert::Infallible,
    io, mem,
    pin::Pin,
    sync::{Arc, Mutex, MutexGuard},
    task::{Context, Poll, Waker, ready},
    time::Duration,
};

use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_proto::extension::decode_message;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    sync::Notify,
    time::timeout,
};

use crate::{Connection, MessageReader, MessageWriter, TransportError};

/// The bytes of one stream that may be in transit or unread, in each direction.
pub const STREAM_WINDOW_BYTES: usize = 64 << 10;
/// The queued bytes above which the streams wait for the connection.
const MAX_QUEUED_DATA_BYTES: usize = 256 << 10;
/// The queued frames above which the connection fails. Only refusals and the frames without data can reach it.
const MAX_QUEUED_FRAME_COUNT: usize = 1 << 16;
const FRAME_OVERHEAD_BYTES: usize = 32;
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
enum Frame {
    /// Stream ids rise.
    Open {
        stream_id: u64,
        bytes: Vec<u8>,
    } = 0,
    Data {
        stream_id: u64,
        bytes: Vec<u8>,
    } = 1,
    /// The stream's reader has consumed `byte_count` bytes.
    Credit {
        stream_id: u64,
        byte_count: u32,
    } = 2,
    Close {
        stream_id: u64,
    } = 3,
    Keepalive = 4,
}

#[derive(Default)]
struct StreamState {
    input: Vec<u8>,
    /// Read, but not credited yet.
    consumed_bytes: usize,
    /// Written, but not credited yet.
    sent_bytes: usize,
    is_closed: bool,
    read_waker: Option<Waker>,
    write_waker: Option<Waker>,
}

#[derive(Default)]
struct State {
    streams: HashMap<u64, StreamState>,
    last_stream_id: u64,
    frames: Vec<Frame>,
    queued_bytes: usize,
    /// The streams that wait for `frames` to empty.
    blocked_stream_ids: Vec<u64>,
    is_closed: bool,
}

/// One end of a multiplexed connection. [`Self::run`] moves its bytes.
#[derive(Default)]
pub struct Multiplexer {
    state: Mutex<State>,
    has_frames: Notify,
    has_overflowed: Notify,
}

/// Both directions of a stream. It closes when its last clone is dropped.
#[derive(Clone)]
pub struct Substream(Arc<StreamHandle>);

struct StreamHandle {
    multiplexer: Arc<Multiplexer>,
    stream_id: u64,
}

/// Closes every stream when it is dropped.
struct CloseGuard<'a>(&'a Multiplexer);

impl StreamState {
    fn close(&mut self) {
        self.is_closed = true;
        self.read_waker.take().into_iter().chain(self.write_waker.take()).for_each(Waker::wake);
    }
}

impl Multiplexer {
    /// Opens a stream that starts with `bytes`, which must not exceed `STREAM_WINDOW_BYTES`.
    pub fn open_stream(self: &Arc<Self>, bytes: &[u8]) -> Substream {
        let mut state = self.lock();
        state.last_stream_id += 1;
        let (stream_id, is_closed) = (state.last_stream_id, state.is_closed);
        state.streams.insert(stream_id, StreamState { sent_bytes: bytes.len(), is_closed, ..StreamState::default() });
        self.queue_frame(&mut state, Frame::Open { stream_id, bytes: bytes.to_vec() });
        Substream(Arc::new(StreamHandle { multiplexer: Arc::clone(self), stream_id }))
    }

    /// Runs until `connection` fails, or is silent or blocked for `silence_timeout`. Its end closes every stream.
    /// `accept_stream` receives the streams that the other end opens. Without it, that end may open none.
    pub async fn run(
        self: &Arc<Self>,
        Connection { mut reader, mut writer, .. }: Connection,
        silence_timeout: Duration,
        mut accept_stream: Option<&mut (dyn FnMut(Substream) + Send)>,
    ) -> Result<Infallible, TransportError> {
        let _guard = CloseGuard(self);
        reader.set_max_message_bytes(STREAM_WINDOW_BYTES + FRAME_OVERHEAD_BYTES);
        tokio::select! {
            result = self.receive_frames(&mut reader, silence_timeout, &mut accept_stream) => result,
            result = self.send_frames(&mut writer, silence_timeout) => result,
            () = self.has_overflowed.notified() => Err(create_violation("the remote end does not read its frames")),
        }
    }

    async fn receive_frames(
        self: &Arc<Self>,
        reader: &mut MessageReader,
        silence_timeout: Duration,
        accept_stream: &mut Option<&mut (dyn FnMut(Substream) + Send)>,
    ) -> Result<Infallible, TransportError> {
        loop {
            let mut message = Some(timeout(silence_timeout, reader.receive()).await.map_err(io::Error::from)??);
            while let Some(bytes) = message {
                if let Some(stream) = self.handle_frame(bytes)? {
                    accept_stream.as_mut().ok_or_else(|| create_violation("the accepting end opened a stream"))?(
                        stream,
                    );
                }
                message = reader.try_receive()?;
            }
            // The tasks that the frames have woken run before the next read.
            tokio::task::yield_now().await;
        }
    }

    /// Returns the stream that the encoded frame opens.
    pub(crate) fn handle_frame(self: &Arc<Self>, message: &[u8]) -> Result<Option<Substream>, TransportError> {
        let Some(frame) = decode_message(message)? else { return Ok(None) };
        let mut state = self.lock();
        match frame {
            Frame::Open { stream_id, bytes } => {
                if stream_id <= state.last_stream_id || bytes.len() > STREAM_WINDOW_BYTES {
                    return Err(create_violation(format!("stream {stream_id} is not new, or exceeds its window")));
                }
                state.last_stream_id = stream_id;
                state.streams.insert(stream_id, StreamState { input: bytes, ..StreamState::default() });
                return Ok(Some(Substream(Arc::new(StreamHandle { multiplexer: Arc::clone(self), stream_id }))));
            }
            // A frame for an unknown stream has crossed its close.
            Frame::Data { stream_id, mut bytes } => {
                let Some(stream) = state.streams.get_mut(&stream_id) else { return Ok(None) };
                if stream.input.len() + stream.consumed_bytes + bytes.len() > STREAM_WINDOW_BYTES {
                    return Err(create_violation(format!("stream {stream_id} exceeds its window")));
                }
                if stream.input.is_empty() {
                    stream.input = bytes;
                } else {
                    stream.input.append(&mut bytes);
                }
                stream.read_waker.take().into_iter().for_each(Waker::wake);
            }
            Frame::Credit { stream_id, byte_count } => {
                let Some(stream) = state.streams.get_mut(&stream_id) else { return Ok(None) };
                stream.sent_bytes = (stream.sent_bytes.checked_sub(byte_count as usize))
                    .ok_or_else(|| create_violation(format!("stream {stream_id} has not sent {byte_count} bytes")))?;
                stream.write_waker.take().into_iter().for_each(Waker::wake);
            }
            Frame::Close { stream_id } => state.streams.get_mut(&stream_id).into_iter().for_each(StreamState::close),
            Frame::Keepalive => {}
        }
        Ok(None)
    }

    async fn send_frames(
        &self,
        writer: &mut MessageWriter,
        silence_timeout: Duration,
    ) -> Result<Infallible, TransportError> {
        loop {
            if timeout(KEEPALIVE_INTERVAL, self.has_frames.notified()).await.is_err() {
                writer.enqueue_value(&Frame::Keepalive);
            }
            // The other ready tasks add their frames to this write.
            tokio::task::yield_now().await;
            self.take_frames().iter().for_each(|frame| writer.enqueue_value(frame));
            timeout(silence_timeout, writer.flush()).await.map_err(io::Error::from)??;
        }
    }

    fn take_frames(&self) -> Vec<Frame> {
        let state = &mut *self.lock();
        for stream_id in state.blocked_stream_ids.drain(..) {
            let waker = state.streams.get_mut(&stream_id).and_then(|stream| stream.write_waker.take());
            waker.into_iter().for_each(Waker::wake);
        }
        state.queued_bytes = 0;
        mem::take(&mut state.frames)
    }

    fn queue_frame(&self, state: &mut State, frame: Frame) {
        if state.frames.len() == MAX_QUEUED_FRAME_COUNT {
            self.has_overflowed.notify_one();
        } else if !state.is_closed {
            state.frames.push(frame);
            if state.frames.len() == 1 {
                self.has_frames.notify_one();
            }
        }
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no thread panics while it holds the state")
    }
}

impl Drop for CloseGuard<'_> {
    fn drop(&mut self) {
        let mut state = self.0.lock();
        (state.is_closed, state.frames) = (true, Vec::new());
        state.streams.values_mut().for_each(StreamState::close);
    }
}

impl State {
    fn get_stream(&mut self, stream_id: u64) -> &mut StreamState {
        self.streams.get_mut(&stream_id).expect("only the drop of its handle removes a stream")
    }

    /// Returns how many bytes the stream may write.
    fn poll_send_window(&mut self, stream_id: u64, context: &Context<'_>) -> Poll<io::Result<usize>> {
        let is_full = self.queued_bytes >= MAX_QUEUED_DATA_BYTES;
        let stream = self.get_stream(stream_id);
        if stream.is_closed {
            return Poll::Ready(Err(io::ErrorKind::BrokenPipe.into()));
        }
        if !is_full && stream.sent_bytes < STREAM_WINDOW_BYTES {
            return Poll::Ready(Ok(STREAM_WINDOW_BYTES - stream.sent_bytes));
        }
        // A stream that has a waker is in the list already, or gets a credit first.
        if stream.write_waker.replace(context.waker().clone()).is_none() && is_full {
            self.blocked_stream_ids.push(stream_id);
        }
        Poll::Pending
    }
}

impl Substream {
    /// Queues the stream's first `bytes` even if the connection is backlogged.
    pub(crate) fn write_short_response(&self, bytes: &[u8]) {
        let StreamHandle { ref multiplexer, stream_id } = *self.0;
        multiplexer.queue_frame(&mut multiplexer.lock(), Frame::Data { stream_id, bytes: bytes.to_vec() });
    }

    pub(crate) fn poll_write_ready(&self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.0.multiplexer.lock().poll_send_window(self.0.stream_id, context).map_ok(drop)
    }
}

impl AsyncRead for Substream {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let StreamHandle { ref multiplexer, stream_id } = *self.0;
        let mut state = multiplexer.lock();
        let stream = state.get_stream(stream_id);
        if stream.input.is_empty() && !stream.is_closed {
            stream.read_waker = Some(context.waker().clone());
            return Poll::Pending;
        }
        let length = stream.input.len().min(buffer.remaining());
        buffer.put_slice(&stream.input[..length]);
        stream.input = stream.input[length..].to_vec();
        stream.consumed_bytes += length;
        if stream.consumed_bytes >= STREAM_WINDOW_BYTES / 2 {
            let byte_count = mem::take(&mut stream.consumed_bytes) as u32;
            multiplexer.queue_frame(&mut state, Frame::Credit { stream_id, byte_count });
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Substream {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let StreamHandle { ref multiplexer, stream_id } = *self.0;
        let mut state = multiplexer.lock();
        let length = ready!(state.poll_send_window(stream_id, context))?.min(bytes.len());
        state.get_stream(stream_id).sent_bytes += length;
        state.queued_bytes += length + FRAME_OVERHEAD_BYTES;
        multiplexer.queue_frame(&mut state, Frame::Data { stream_id, bytes: bytes[..length].to_vec() });
        Poll::Ready(Ok(length))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

impl Drop for StreamHandle {
    fn drop(&mut self) {
        let mut state = self.multiplexer.lock();
        if state.streams.remove(&self.stream_id).is_some_and(|stream| !stream.is_closed) {
            self.multiplexer.queue_frame(&mut state, Frame::Close { stream_id: self.stream_id });
        }
    }
}

fn create_violation(reason: impl Into<String>) -> TransportError {
    io::Error::new(io::ErrorKind::InvalidData, reason.into()).into()
}

#[cfg(test)]
mod tests {
    use sablewire_proto::encode;

    use super::*;

    #[test]
    fn frame_beyond_a_window_or_with_an_old_id_fails_the_connection() {
        let create_data = |stream_id, length| Frame::Data { stream_id, bytes: vec![0; length] };
        for (case_name, frame, expected) in [
            ("full window", create_data(5, STREAM_WINDOW_BYTES - 1), true),
            ("beyond the window", create_data(5, STREAM_WINDOW_BYTES), false),
            ("closed stream", create_data(4, 1), true),
            ("credit for unsent bytes", Frame::Credit { stream_id: 5, byte_count: 1 }, false),
            ("repeated id", Frame::Open { stream_id: 5, bytes: Vec::new() }, false),
            ("large first frame", Frame::Open { stream_id: 6, bytes: vec![0; STREAM_WINDOW_BYTES + 1] }, false),
        ] {
            let multiplexer = Arc::<Multiplexer>::default();
            let _stream = multiplexer.handle_frame(&encode(&Frame::Open { stream_id: 5, bytes: vec![0] })).unwrap();
            assert_eq!(multiplexer.handle_frame(&encode(&frame)).is_ok(), expected, "{case_name}");
        }
    }
}
