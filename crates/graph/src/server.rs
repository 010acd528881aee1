//! Serves an archive on one connection. A response is written from the shared encodings, without a copy.

use std::{convert::Infallible, io, time::Duration};

use sablewire_proto::extension::decode_value;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufWriter},
    time::timeout,
};

use crate::{
    SharedArchive,
    protocol::{GraphRequest, GraphResponse, MAX_REQUEST_BYTES, create_invalid_data},
};

/// How long a request waits for what the server does not have yet.
const MAX_WAIT: Duration = Duration::from_secs(1);
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
const WRITE_TIMEOUT: Duration = Duration::from_secs(60);

pub async fn serve_graph(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    shared: &SharedArchive,
) -> io::Result<Infallible> {
    let mut archive = shared.archive.subscribe();
    loop {
        let request = timeout(IDLE_TIMEOUT, read_request(&mut stream)).await??;
        let mut response = Some(Vec::new());
        let wait_for_response = archive.wait_for(|archive| {
            response = archive.answer_request(request);
            let is_pending = response.as_ref().is_some_and(Vec::is_empty);
            if is_pending && matches!(request, GraphRequest::Chunk(_)) {
                shared.chunk_demand.notify_one();
            }
            !is_pending
        });
        _ = timeout(MAX_WAIT, wait_for_response).await;
        timeout(WRITE_TIMEOUT, write_response(&mut stream, &response)).await??;
        // A relay's sessions share its threads, and run between any two responses.
        tokio::task::yield_now().await;
    }
}

async fn read_request(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<GraphRequest> {
    let (length, mut buffer) = (stream.read_u32_le().await? as usize, [0; MAX_REQUEST_BYTES]);
    let bytes = (buffer.get_mut(..length))
        .ok_or_else(|| create_invalid_data(format!("request length {length} exceeds {MAX_REQUEST_BYTES} bytes")))?;
    stream.read_exact(bytes).await?;
    decode_value(bytes)
}

async fn write_response(stream: impl AsyncWrite + Unpin, response: &GraphResponse) -> io::Result<()> {
    let mut writer = BufWriter::new(stream);
    writer.write_u32_le(borsh::object_length(response)? as u32).await?;
    writer.write_u8(response.is_some().into()).await?;
    if let Some(items) = response {
        writer.write_u32_le(items.len() as u32).await?;
        for item in items {
            writer.write_u32_le(item.len() as u32).await?;
            writer.write_all(item).await?;
        }
    }
    writer.flush().await
}
