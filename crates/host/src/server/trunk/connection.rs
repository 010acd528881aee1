//! One connection of a trunk: its adoption, its reads and its heartbeat.
//!
//! Either daemon may dial. The one with the lower id adopts a connection if it has none, and then sends a heartbeat.
//! The other adopts it after that heartbeat, so a simultaneous dial never ends a working trunk.

use std::{
    convert::Infallible,
    future::poll_fn,
    mem,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use anyhow::{Context as _, ensure};
use sablewire_transport::{Connection, ConnectionSlot, DELIVERY_TIMEOUT, MessageReader, TransportError};
use tokio::{
    net::TcpStream,
    task,
    time::{Instant, timeout},
};

use super::{Trunk, TrunkState, TrunkTable, create_interval};
use crate::protocol::read_clock_ms;

/// An interval without a write ends with a heartbeat. Timeouts count intervals, so a pause of this process causes none.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(200);
/// After this many intervals without a message, the nodes are told that the host is silent.
const SILENT_INTERVAL_COUNT: u32 = 3;
/// After this many, the connection ends.
const MAX_SILENT_INTERVAL_COUNT: u32 = 25;
/// It also ends after this many intervals without a stream.
const MAX_UNUSED_INTERVAL_COUNT: u32 = 15;
/// After a read of this size, the other trunks get their turns.
const MAX_TURN_BYTES: usize = 16 << 10;
/// A connection that has had a stream and lasts this long resets the backoff.
const STABLE_DURATION: Duration = Duration::from_secs(10);

/// Ends the connection's streams, also when its task is cancelled.
struct Adoption {
    trunk: Arc<Trunk>,
    start_time: Instant,
}

impl Drop for Adoption {
    fn drop(&mut self) {
        self.trunk.update_state(|state| {
            state.writer = None;
            state.streams.end_connection();
            if state.streams.has_opened_stream() && self.start_time.elapsed() >= STABLE_DURATION {
                state.dial_count = 0;
            }
        });
    }
}

impl TrunkTable {
    pub(super) async fn accept_trunk(self: Arc<Self>, stream: TcpStream, slot: ConnectionSlot) -> anyhow::Result<()> {
        let serve = async {
            self.accept_turns.lock().await.tick().await;
            self.serve_trunk(self.transport.accept(stream).await?, Some(&slot)).await
        };
        match slot.run_until_evicted(serve).await? {}
    }

    pub(super) async fn serve_trunk(
        self: &Arc<Self>,
        Connection { remote_id: host_id, mut reader, mut writer, .. }: Connection,
        slot: Option<&ConnectionSlot>,
    ) -> anyhow::Result<Infallible> {
        writer.set_delivery_timeout(DELIVERY_TIMEOUT)?;
        if host_id < self.endpoint.host_id {
            let message = timeout(self.transport.handshake_timeout, reader.receive()).await??;
            ensure!(message.is_empty(), "the first message has {} bytes, and is no heartbeat", message.len());
        }
        writer.enqueue(&[]);
        let adopt_writer = |state: &mut TrunkState| {
            state.writer.is_none().then(|| {
                state.writer = Some(writer);
                state.streams.start_connection();
            })
        };
        let (trunk, result) = self.update_trunk(host_id, adopt_writer).context("the trunk table is full")?;
        result.context("the host already has a connection")?;
        let Adoption { trunk, .. } = &Adoption { trunk, start_time: Instant::now() };
        let Err(error) = tokio::select! {
            biased;
            result = trunk.finish_blocked_writes() => result,
            result = trunk.receive_messages(&mut reader, slot) => result,
        };
        let state = trunk.state.lock().unwrap();
        if state.streams.has_opened_stream() && !state.streams.is_empty() {
            tracing::warn!(%host_id, %error, "trunk lost");
        }
        Err(error)
    }
}

impl Trunk {
    async fn finish_blocked_writes(&self) -> anyhow::Result<Infallible> {
        loop {
            poll_fn(|context| self.state.lock().unwrap().poll_write_frames(context)).await?;
            self.blocked_write.notified().await;
        }
    }

    async fn receive_messages(
        &self,
        reader: &mut MessageReader,
        slot: Option<&ConnectionSlot>,
    ) -> anyhow::Result<Infallible> {
        let mut ticks = create_interval(HEARTBEAT_INTERVAL);
        let (mut silent_count, mut unused_count, mut is_in_use, mut is_protected) = (0, 0, false, false);
        loop {
            tokio::select! {
                biased;
                _ = ticks.tick() => {
                    silent_count += 1;
                    ensure!(silent_count <= MAX_SILENT_INTERVAL_COUNT, "the host has sent no heartbeat");
                    let has_streams = self.update_state(|state| state.end_interval(silent_count));
                    unused_count = if has_streams { 0 } else { unused_count + 1 };
                    ensure!(unused_count <= MAX_UNUSED_INTERVAL_COUNT, "the trunk has no stream");
                }
                // Anyone can connect, so a trunk that no node uses gets one read in each interval.
                message = reader.receive(), if is_in_use || silent_count > 0 => {
                    let (mut next_message, now_ms, mut byte_count) = (Some(message?), read_clock_ms(), 0);
                    {
                        let mut state = self.state.lock().unwrap();
                        while let Some(message) = next_message {
                            byte_count += size_of::<u32>() + message.len();
                            state.streams.receive_message(message, now_ms)?;
                            next_message = reader.try_receive()?;
                        }
                        is_in_use = state.streams.has_opened_stream() && !state.streams.is_empty();
                        self.wake_recipients(state);
                    }
                    silent_count = 0;
                    if is_in_use && !mem::replace(&mut is_protected, true) {
                        slot.inspect(|slot| slot.protect_from_eviction());
                        tracing::info!(host_id = %self.host_id, "trunk connected");
                    }
                    if byte_count >= MAX_TURN_BYTES {
                        task::yield_now().await;
                    }
                }
            }
            // This writes the heartbeat, or the answers to the remote daemon's requests for streams.
            self.flush_frames();
        }
    }
}

impl TrunkState {
    /// Returns whether the trunk has a stream. `silent_count` is the number of intervals since its last message.
    fn end_interval(&mut self, silent_count: u32) -> bool {
        if !mem::take(&mut self.has_written) {
            self.writer.iter_mut().for_each(|writer| writer.enqueue(&[]));
        }
        if silent_count == SILENT_INTERVAL_COUNT {
            self.streams.report_silence();
        }
        !self.streams.is_empty()
    }

    fn poll_write_frames(&mut self, context: &mut Context<'_>) -> Poll<Result<(), TransportError>> {
        while !self.write_frames()? {
            ready!(self.writer.as_mut().expect("only a writer can block").poll_flush(context))?;
        }
        Poll::Ready(Ok(()))
    }
}
