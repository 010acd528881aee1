//! A relay's connection, whose streams are the sessions of its nodes. Each has its own handshake, so nothing here
//! trusts the relay.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use anyhow::{bail, ensure};
use sablewire_ledger_client::protocol::SessionRequest;
use sablewire_ledger_core::RelayId;
use sablewire_transport::{
    Connection, ConnectionRequest, ConnectionSlot, HandshakeAdmission, MAX_ADMISSION_WAIT, Multiplexer, Stream,
    Substream,
};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::timeout,
};

use super::session::{Arrival, Frontend};

/// The streams of one relay that may wait for or be in their handshakes.
const MAX_HANDSHAKE_COUNT: usize = 1024;
/// A relay sends a frame every second.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) struct Uplink {
    pub id: RelayId,
    slot: ConnectionSlot,
    admission: HandshakeAdmission,
    funded_session_count: Mutex<usize>,
}

/// Protects an uplink while it carries a funded node's session.
pub(super) struct ProtectionGuard<'a>(&'a Uplink);

impl Uplink {
    pub fn protect_from_eviction(&self) -> ProtectionGuard<'_> {
        let mut session_count = self.funded_session_count.lock().unwrap();
        *session_count += 1;
        self.slot.protect_from_eviction();
        ProtectionGuard(self)
    }
}

impl Drop for ProtectionGuard<'_> {
    fn drop(&mut self) {
        let mut session_count = self.0.funded_session_count.lock().unwrap();
        *session_count -= 1;
        if *session_count == 0 {
            self.0.slot.end_protection();
        }
    }
}

impl Frontend {
    /// Accepts the uplink, and serves its streams while this replica is the leader.
    pub async fn serve_uplink(self: Arc<Self>, mut connection: Connection, slot: ConnectionSlot) -> anyhow::Result<()> {
        connection.writer.enqueue_value(&self.hints.replica_index);
        let admission = self.hints.admission.create_share();
        let uplink =
            Arc::new(Uplink { id: RelayId(self.allocate_id()), slot, admission, funded_session_count: Mutex::new(0) });
        let handshake_permits = Arc::new(Semaphore::new(MAX_HANDSHAKE_COUNT));
        let mut accept_stream = |stream: Substream| match Arc::clone(&handshake_permits).try_acquire_owned() {
            Ok(permit) => drop(tokio::spawn(Arc::clone(&self).serve_stream(stream, Arc::clone(&uplink), permit))),
            Err(_) => Stream::from(stream).refuse_handshake(uplink.admission.schedule_return()),
        };
        let (multiplexer, mut is_leader) = (Arc::<Multiplexer>::default(), self.hints.is_leader.subscribe());
        let serve = async {
            connection.writer.flush().await?;
            tokio::select! {
                Err(error) = multiplexer.run(connection, SILENCE_TIMEOUT, Some(&mut accept_stream)) => Err(error.into()),
                _ = is_leader.wait_for(|is_leader| !is_leader) => bail!("this replica is no longer the leader"),
            }
        };
        uplink.slot.run_until_evicted(serve).await
    }

    async fn serve_stream(
        self: Arc<Self>,
        mut stream: Substream,
        uplink: Arc<Uplink>,
        handshake_permit: OwnedSemaphorePermit,
    ) -> anyhow::Result<()> {
        let arrival = Arrival::new(&self.hints);
        let request = timeout(self.timeouts.session_request, ConnectionRequest::read_from(&mut stream)).await??;
        let Ok(slot) = timeout(MAX_ADMISSION_WAIT, self.anonymous_streams.acquire_slot()).await else {
            Stream::from(stream).refuse_handshake(uplink.admission.schedule_return());
            return Ok(());
        };
        let handshake = self.transport.admit_client(stream.into(), request, &uplink.admission);
        // A refusal must stay cheap, and an `anyhow::Error` can capture a backtrace.
        let Ok(mut connection) = slot.run_until_evicted(handshake).await else { return Ok(()) };
        let request = slot.run_until_evicted(self.receive_session_request(&mut connection)).await?;
        ensure!(matches!(request, SessionRequest::Node), "a relay's stream must be a node's session");
        drop(handshake_permit);
        self.serve_session(connection, arrival, slot, Some(&uplink)).await
    }
}
