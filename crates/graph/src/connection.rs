//! A connection to a graph server, which is not trusted: everything that it returns has been verified.

use std::{collections::VecDeque, io, sync::Arc, time::Duration};

use sablewire_proto::{encode, extension::decode_value};
use sablewire_transport::Transport;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::TcpStream,
    time::{Instant, timeout, timeout_at},
};

use crate::protocol::{
    ChunkHash, GraphManifest, GraphPosition, GraphRequest, GraphResponse, GraphSegment, MAX_RESPONSE_BYTES, Verified,
    create_invalid_data, hash_chunk,
};

/// The longest silence of a server that owes a response.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_OUTSTANDING_CHUNK_COUNT: usize = 8;
/// A limited server earns this much time for each verified byte, which is 1 MB/s.
const TIME_PER_BYTE: Duration = Duration::from_micros(1);

pub(crate) struct GraphConnection<'a, S = TcpStream> {
    stream: S,
    transport: &'a Transport,
    /// When the server must have delivered all that is asked of it. Its progress defers that.
    deadline: Option<Instant>,
}

impl<'a> GraphConnection<'a> {
    /// With `has_deadline`, the server cannot delay its client by sending slowly.
    pub async fn connect(transport: &'a Transport, address: &str, has_deadline: bool) -> io::Result<Self> {
        let stream = timeout(SILENCE_TIMEOUT, transport.connect_plaintext(address)).await??;
        Ok(Self::new(stream, transport, has_deadline.then(|| Instant::now() + SILENCE_TIMEOUT)))
    }
}

impl<'a, S: AsyncRead + AsyncWrite + Unpin> GraphConnection<'a, S> {
    pub fn new(stream: S, transport: &'a Transport, deadline: Option<Instant>) -> Self {
        Self { stream, transport, deadline }
    }

    pub async fn fetch_manifest(&mut self) -> io::Result<Verified<GraphManifest>> {
        self.send_request(GraphRequest::Manifest).await?;
        let bytes = self.receive_response().await?.and_then(|mut items| items.pop());
        let bytes = bytes.ok_or_else(|| io::Error::other("the server has no graph yet"))?;
        Verified::verify_encoding(bytes, &*self.transport.keyring, &self.transport.network_id)
    }

    /// Returns segments that each have the update after the one before, or after `position`. They are none if the server
    /// has no later update. Returns `None` if its log starts after `position`.
    pub async fn fetch_segments(
        &mut self,
        mut position: GraphPosition,
    ) -> io::Result<Option<Vec<Verified<GraphSegment>>>> {
        self.send_request(GraphRequest::Log(position)).await?;
        let Some(items) = self.receive_response().await? else { return Ok(None) };
        let verify_segment = |bytes| {
            let segment =
                Verified::<GraphSegment>::verify_encoding(bytes, &*self.transport.keyring, &self.transport.network_id)?;
            let (start, end_version) = (segment.body.start, segment.body.get_end_version());
            if start.reset_count != position.reset_count || !(start.version..end_version).contains(&position.version) {
                return Err(create_invalid_data(format!("the segment at {start:?} does not continue {position:?}")));
            }
            position.version = end_version;
            self.record_progress(segment.bytes.len());
            Ok(segment)
        };
        items.into_iter().map(verify_segment).collect::<io::Result<_>>().map(Some)
    }

    pub async fn fetch_chunks(
        &mut self,
        hashes: Vec<ChunkHash>,
        mut store_chunk: impl FnMut(ChunkHash, Arc<[u8]>),
    ) -> io::Result<()> {
        let (mut missing, mut outstanding) = (VecDeque::from(hashes), VecDeque::new());
        let mut pending_count = 0;
        loop {
            while outstanding.len() < MAX_OUTSTANDING_CHUNK_COUNT
                && let Some(hash) = missing.pop_front()
            {
                self.send_request(GraphRequest::Chunk(hash)).await?;
                outstanding.push_back(hash);
            }
            let Some(hash) = outstanding.pop_front() else { return Ok(()) };
            match self.receive_response().await?.map(|mut items| items.pop()) {
                Some(Some(chunk)) if hash_chunk(&chunk) == hash => {
                    self.record_progress(chunk.len());
                    store_chunk(hash, chunk);
                }
                Some(Some(_)) => return Err(create_invalid_data("a chunk differs from its hash in the manifest")),
                // A relay is still downloading it.
                Some(None) if pending_count < MAX_OUTSTANDING_CHUNK_COUNT => {
                    pending_count += 1;
                    missing.push_back(hash);
                }
                _ => return Err(io::Error::other("the server lacks a chunk of the snapshot")),
            }
        }
    }

    /// Runs the client's own `work`, whose duration does not count against the server.
    pub async fn exclude_from_deadline<T>(&mut self, work: impl Future<Output = T>) -> T {
        let start_time = Instant::now();
        let result = work.await;
        self.deadline = self.deadline.map(|deadline| deadline + start_time.elapsed());
        result
    }

    fn record_progress(&mut self, byte_count: usize) {
        self.deadline = self.deadline.map(|deadline| deadline + TIME_PER_BYTE * byte_count as u32);
    }

    async fn send_request(&mut self, request: GraphRequest) -> io::Result<()> {
        timeout(SILENCE_TIMEOUT, self.stream.write_all(&encode(&encode(&request)))).await?
    }

    async fn receive_response(&mut self) -> io::Result<GraphResponse> {
        let mut header = [0; 4];
        self.read_bytes(&mut header).await?;
        let length = u32::from_le_bytes(header) as usize;
        if length > MAX_RESPONSE_BYTES {
            return Err(create_invalid_data(format!("response length {length} exceeds {MAX_RESPONSE_BYTES} bytes")));
        }
        let mut bytes = vec![0; length];
        self.read_bytes(&mut bytes).await?;
        let items: Option<Vec<Vec<u8>>> = decode_value(&bytes)?;
        Ok(items.map(|items| items.into_iter().map(Arc::from).collect()))
    }

    async fn read_bytes(&mut self, mut buffer: &mut [u8]) -> io::Result<()> {
        while !buffer.is_empty() {
            let deadline = self.deadline.into_iter().fold(Instant::now() + SILENCE_TIMEOUT, Instant::min);
            match timeout_at(deadline, self.stream.read(buffer)).await?? {
                0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                length => buffer = &mut buffer[length..],
            }
        }
        Ok(())
    }
}
