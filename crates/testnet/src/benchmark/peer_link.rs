//! How a benchmark's peer exchanges messages with the hub: over their socket, or through the hub's host daemon.

use std::os::fd::OwnedFd;

use anyhow::{Context, Result, bail, ensure};
use sablewire_host::{DeliveryKind, HostClient, HostRoute, HostedStream, Session};
use sablewire_node::{Generation, register_descriptor};
use sablewire_proto::{ledger::NodeGrant, proof::Signed, wire::PeerMessage};
use sablewire_store::shared::TailServer;
use sablewire_transport::Connection;
use tokio::io::{Interest, unix::AsyncFd};

const RING_BYTES: usize = 1 << 20;

pub struct PeerLink {
    connection: Connection,
    hosted: Option<HostedLink>,
}

struct HostedLink {
    session: Session,
    stream: HostedStream,
    wake_signal: AsyncFd<OwnedFd>,
}

impl PeerLink {
    /// Exchanges the greetings on an authenticated `connection`.
    pub async fn open(mut connection: Connection, grant: Signed<NodeGrant>, host: Option<&HostClient>) -> Result<Self> {
        let Connection { remote_id, reader, writer } = &mut connection;
        let session = host.map(attach_session).transpose()?;
        let own_route =
            session.as_ref().map(|session| HostRoute { address: session.get_address(), route_id: 0, trunk: None });
        writer.send_value(&(&grant, &own_route)).await?;
        let (_, hub_route): (Signed<NodeGrant>, Option<HostRoute>) = reader.receive_value().await?;
        if grant.body.node_id < *remote_id {
            writer.send_value(&Generation { process_nonce: 0, connection_id: 1 }).await?;
        } else {
            reader.receive_value::<Generation>().await?;
        }
        let Some((mut session, own_route)) = session.zip(own_route) else {
            return Ok(Self { connection, hosted: None });
        };
        let stream =
            hub_route.and_then(|hub_route| HostedStream::request(&mut session, 0, [&own_route, &hub_route], writer));
        let mut stream = stream.context("the hub does not use the host daemon")?;
        stream.open(&mut session);
        writer.send(&[]).await?;
        ensure!(reader.receive().await?.is_empty(), "the hub has sent a message on its socket");
        let wake_signal = register_descriptor(session.get_wake_signal().try_clone_to_owned()?, Interest::WRITABLE)?;
        let mut link = Self { connection, hosted: Some(HostedLink { session, stream, wake_signal }) };
        // A peer reads nothing while it awaits the start, so it needs its credit before the hub's first message.
        while !link.hosted.as_ref().is_some_and(|hosted| hosted.stream.has_credit()) {
            link.exchange_messages().await?;
        }
        link.hosted.iter_mut().for_each(|hosted| hosted.stream.finish_socket_input(&mut hosted.session));
        Ok(link)
    }

    pub fn enqueue_message(&mut self, message: &PeerMessage) -> Result<()> {
        match &mut self.hosted {
            Some(HostedLink { session, stream, .. }) => stream.enqueue_message(session, message, false)?,
            None => self.connection.writer.enqueue_value(message),
        }
        Ok(())
    }

    /// Sends what it can without waiting.
    pub fn send_messages(&mut self) -> Result<()> {
        match &mut self.hosted {
            Some(HostedLink { session, stream, .. }) => {
                stream.flush_messages(session)?;
                session.request_wake(None, None);
            }
            None => _ = self.connection.writer.try_flush()?,
        }
        Ok(())
    }

    /// Sends every enqueued message, and waits for the hub's next ones.
    pub async fn exchange_messages(&mut self) -> Result<Vec<PeerMessage>> {
        self.send_messages()?;
        let (Connection { reader, writer, .. }, mut messages) = (&mut self.connection, Vec::new());
        let Some(HostedLink { session, stream, wake_signal }) = &mut self.hosted else {
            writer.flush().await?;
            messages.push(PeerMessage::decode(reader.receive().await?)?);
            while let Some(bytes) = reader.try_receive()? {
                messages.push(PeerMessage::decode(bytes)?);
            }
            return Ok(messages);
        };
        tokio::select! {
            guard = wake_signal.writable() => guard?.clear_ready(),
            result = reader.receive() => bail!("the hub has ended the connection: {result:?}"),
        }
        let mut results = Vec::new();
        session.receive_frames(|delivery, bytes| match delivery.kind {
            DeliveryKind::Data => {
                results.push(stream.receive_bytes(delivery.stream_id, bytes, |message| messages.push(message)))
            }
            DeliveryKind::Credit(byte_count) => stream.add_credit(byte_count),
            kind => results.push(Err(anyhow::anyhow!("unexpected delivery {kind:?} from the host daemon"))),
        })?;
        stream.exchange_credit(session);
        results.into_iter().collect::<Result<()>>().map(|()| messages)
    }
}

fn attach_session(client: &HostClient) -> Result<Session> {
    let tail_id = rand::random();
    client.create_tail(tail_id)?;
    client.attach_session(tail_id, RING_BYTES)?.context("the host daemon has lost a new log")
}
