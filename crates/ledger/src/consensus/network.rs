//! Remote procedure calls between replicas, which authenticate each other with the ledger's key.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::{Context, ensure};
use openraft::{
    AnyError, EmptyNode, RaftNetwork, RaftNetworkFactory,
    error::{Infallible, InstallSnapshotError, RPCError, RaftError, RemoteError, Unreachable},
    network::{Backoff, RPCOption},
    raft::{
        AppendEntriesRequest, AppendEntriesResponse, InstallSnapshotRequest, InstallSnapshotResponse, VoteRequest,
        VoteResponse,
    },
};
use sablewire_proto::NodeId;
use sablewire_transport::{Connection, Transport};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_bytes::{ByteBuf, Bytes};
use tokio::{
    sync::{mpsc, oneshot, watch},
    task::spawn_blocking,
    time::{sleep, timeout},
};

use super::{
    ElectionTimer, LogStore, RaftCell, TypeConfig,
    calls::{Call, IDLE_TIMEOUT, execute_calls},
    election::Candidacy,
    encode_postcard,
    fence::{IncarnationFence, MessageHeader},
    image::Image,
};
use crate::LedgerConfig;

pub(super) const RPC_TIMEOUT: Duration = Duration::from_secs(5);
const IMAGE_TIMEOUT: Duration = Duration::from_secs(120);
const IMAGE_CHUNK_BYTES: usize = 4 << 20;
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
const MAX_QUEUED_CALL_COUNT: usize = 64;
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);

type RpcResult<T, E = Infallible> = Result<T, RPCError<u64, EmptyNode, RaftError<u64, E>>>;

/// Sent with the index of its target: replicas share one key, so the handshake cannot tell them apart.
#[derive(Serialize, Deserialize)]
pub(super) enum ReplicaRequest {
    GetStatus,
    /// Answered by up to `IMAGE_CHUNK_BYTES` of the encoded [`Image`], as of the connection's last call with `offset` 0.
    GetImage {
        offset: usize,
    },
    Vote(VoteRequest<u64>),
    AppendEntries(AppendEntriesRequest<TypeConfig>),
    InstallSnapshot(InstallSnapshotRequest<TypeConfig>),
    PreVote(Candidacy),
    HasJoined,
    /// Has no response. The connection continues as a session of this node, which the caller has authenticated.
    RelaySession(NodeId),
}

/// Returns the first message of a connection to the replica `leader_index` that relays a session of `node_id`.
pub(crate) fn encode_relay_request(fence: &IncarnationFence, leader_index: u64, node_id: NodeId) -> Vec<u8> {
    encode_postcard(&(fence.create_header(), leader_index, ReplicaRequest::RelaySession(node_id)))
}

impl ReplicaRequest {
    /// A replica needs the statuses of the others to choose its incarnation.
    fn is_fenced(&self) -> bool {
        !matches!(self, Self::GetStatus)
    }
}

/// A task owns each connection, so that it survives the calls that `openraft` cancels once a quorum has answered.
#[derive(Clone)]
pub(crate) struct ReplicaClient {
    pub(super) replica_index: u64,
    call_sender: mpsc::Sender<Call>,
    /// Confirmations of leadership have their own connection. They then neither wait for the transfer of a large block,
    /// nor keep a slow replica from receiving entries.
    confirmation_sender: mpsc::Sender<Call>,
    fence: Arc<IncarnationFence>,
    /// `openraft` creates a client for each confirmation of leadership, and keeps one for replication.
    has_appended: bool,
    is_suspended: watch::Sender<bool>,
}

/// The clients for all other replicas.
pub(crate) struct ReplicaNetwork(BTreeMap<u64, ReplicaClient>);

impl ReplicaNetwork {
    pub fn spawn(config: &LedgerConfig, transport: &Transport, fence: &Arc<IncarnationFence>) -> Self {
        let addresses = config.replication.iter().flat_map(|replication| &replication.replica_addresses);
        let mut clients = BTreeMap::new();
        for (replica_index, address) in (0..).zip(addresses).filter(|(index, _)| *index != config.replica_index()) {
            let senders = [(); 2].map(|()| {
                let (call_sender, call_receiver) = mpsc::channel(MAX_QUEUED_CALL_COUNT);
                tokio::spawn(execute_calls(transport.clone(), address.clone(), call_receiver));
                call_sender
            });
            clients.insert(replica_index, ReplicaClient::new(replica_index, senders, fence.clone()));
        }
        Self(clients)
    }

    pub(super) fn clients(&self) -> impl Iterator<Item = &ReplicaClient> {
        self.0.values()
    }
}

impl ReplicaClient {
    fn new(replica_index: u64, senders: [mpsc::Sender<Call>; 2], fence: Arc<IncarnationFence>) -> Self {
        let ([call_sender, confirmation_sender], is_suspended) = (senders, watch::Sender::new(false));
        Self { replica_index, call_sender, confirmation_sender, fence, has_appended: false, is_suspended }
    }

    /// Keeps both connections established, so that a failover includes no handshake.
    pub(super) async fn maintain_connections(self) {
        loop {
            for sender in [&self.call_sender, &self.confirmation_sender] {
                let _ = self.call_through::<bool>(sender, ReplicaRequest::HasJoined).await;
            }
            sleep(KEEPALIVE_INTERVAL).await;
        }
    }

    pub(super) async fn call<T: DeserializeOwned>(&self, request: ReplicaRequest) -> anyhow::Result<T> {
        self.call_through(&self.call_sender, request).await
    }

    async fn call_through<T: DeserializeOwned>(
        &self,
        sender: &mpsc::Sender<Call>,
        request: ReplicaRequest,
    ) -> anyhow::Result<T> {
        let timeout = if matches!(request, ReplicaRequest::GetImage { .. }) { IMAGE_TIMEOUT } else { RPC_TIMEOUT };
        let (response_sender, response_receiver) = oneshot::channel();
        let is_fenced = request.is_fenced();
        let request = encode_postcard(&(self.fence.create_header(), self.replica_index, request));
        sender.send(Call { request, timeout, response_sender }).await?;
        let response = response_receiver.await??;
        let (header, body) = postcard::take_from_bytes(&response)?;
        ensure!(
            self.fence.accept_header(&header)? || !is_fenced,
            "replica {} or this replica has a replaced disk or another genesis",
            self.replica_index
        );
        Ok(postcard::from_bytes(body)?)
    }

    /// Downloads the replica's log and snapshot, which can exceed the limit of a message.
    pub(super) async fn download_image(&self) -> anyhow::Result<Image> {
        let mut bytes = Vec::new();
        loop {
            let chunk: ByteBuf = self.call(ReplicaRequest::GetImage { offset: bytes.len() }).await?;
            bytes.extend_from_slice(&chunk);
            if chunk.len() < IMAGE_CHUNK_BYTES {
                return Ok(postcard::from_bytes(&bytes)?);
            }
        }
    }

    /// While `is_suspended`, the calls of `openraft` to this replica wait without being sent.
    pub(super) fn set_suspended(&self, is_suspended: bool) {
        self.is_suspended.send_replace(is_suspended);
    }

    async fn call_raft<T: DeserializeOwned, E: std::error::Error + Serialize + DeserializeOwned>(
        &self,
        sender: &mpsc::Sender<Call>,
        request: ReplicaRequest,
    ) -> RpcResult<T, E> {
        let _ = self.is_suspended.subscribe().wait_for(|is_suspended| !is_suspended).await;
        let response: Result<T, RaftError<u64, E>> = self
            .call_through(sender, request)
            .await
            .map_err(|error| Unreachable::new(&AnyError::error(format!("{error:#}"))))?;
        Ok(response.map_err(|error| RemoteError::new(self.replica_index, error))?)
    }
}

impl RaftNetworkFactory<TypeConfig> for ReplicaNetwork {
    type Network = ReplicaClient;

    async fn new_client(&mut self, target: u64, _: &EmptyNode) -> ReplicaClient {
        self.0[&target].clone()
    }
}

impl RaftNetwork<TypeConfig> for ReplicaClient {
    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<TypeConfig>,
        _: RPCOption,
    ) -> RpcResult<AppendEntriesResponse<u64>> {
        let may_be_confirmation = !std::mem::replace(&mut self.has_appended, true) && request.entries.is_empty();
        if may_be_confirmation && self.confirmation_sender.capacity() == 0 {
            return Err(Unreachable::new(&AnyError::error("the replica has a backlog of calls")).into());
        }
        let sender = if may_be_confirmation { &self.confirmation_sender } else { &self.call_sender };
        self.call_raft(sender, ReplicaRequest::AppendEntries(request)).await
    }

    async fn install_snapshot(
        &mut self,
        request: InstallSnapshotRequest<TypeConfig>,
        _: RPCOption,
    ) -> RpcResult<InstallSnapshotResponse<u64>, InstallSnapshotError> {
        self.call_raft(&self.call_sender, ReplicaRequest::InstallSnapshot(request)).await
    }

    async fn vote(&mut self, request: VoteRequest<u64>, _: RPCOption) -> RpcResult<VoteResponse<u64>> {
        self.call_raft(&self.call_sender, ReplicaRequest::Vote(request)).await
    }

    fn backoff(&self) -> Backoff {
        Backoff::new(std::iter::repeat(RETRY_INTERVAL))
    }
}

/// Answers the calls of the other replicas.
#[derive(Clone)]
pub(crate) struct ReplicaServer {
    pub network_id: NodeId,
    pub replica_index: u64,
    pub store: LogStore,
    pub raft: RaftCell,
    pub timer: Arc<ElectionTimer>,
    pub fence: Arc<IncarnationFence>,
}

impl ReplicaServer {
    /// Returns `connection`, with the node as its `remote_id`, if it becomes a relayed session.
    pub async fn serve_connection(self, mut connection: Connection) -> anyhow::Result<Connection> {
        ensure!(connection.remote_id == self.network_id, "node {} is not a replica", connection.remote_id);
        let mut image_bytes = Vec::new();
        loop {
            let message = timeout(IDLE_TIMEOUT, connection.reader.receive()).await??;
            let (header, target, request): (MessageHeader, u64, ReplicaRequest) = postcard::from_bytes(message)?;
            ensure!(target == self.replica_index, "a call for replica {target} reached replica {}", self.replica_index);
            let is_allowed = self.fence.accept_header(&header)? || !request.is_fenced();
            let mut response = match request {
                ReplicaRequest::RelaySession(remote_id) => {
                    ensure!(is_allowed, "the relaying replica or this replica has a replaced disk or another genesis");
                    return Ok(Connection { remote_id, ..connection });
                }
                request if is_allowed => self.execute_request(request, &mut image_bytes).await?,
                _ => Vec::new(),
            };
            // The header is created last, so that a caller that was replaced during its call discards the response.
            response.splice(..0, encode_postcard(&self.fence.create_header()));
            timeout(IMAGE_TIMEOUT, connection.writer.send(&response)).await??;
        }
    }

    /// `image_bytes` holds the encoded image from the first chunk of a download to its last.
    async fn encode_image_chunk(&self, offset: usize, image_bytes: &mut Vec<u8>) -> anyhow::Result<Vec<u8>> {
        if offset == 0 {
            let image = self.store.get_image();
            *image_bytes = spawn_blocking(move || encode_postcard(&image)).await?;
        }
        let remaining =
            image_bytes.get(offset..).with_context(|| format!("no download has reached offset {offset}"))?;
        let response = encode_postcard(&Bytes::new(&remaining[..remaining.len().min(IMAGE_CHUNK_BYTES)]));
        if remaining.len() < IMAGE_CHUNK_BYTES {
            *image_bytes = Vec::new();
        }
        Ok(response)
    }

    async fn execute_request(&self, request: ReplicaRequest, image_bytes: &mut Vec<u8>) -> anyhow::Result<Vec<u8>> {
        let get_raft = || self.raft.get().context("this replica has not caught up yet");
        let (response, is_contact) = match request {
            ReplicaRequest::GetStatus => (encode_postcard(&self.store.get_status()), false),
            ReplicaRequest::GetImage { offset } => (self.encode_image_chunk(offset, image_bytes).await?, false),
            ReplicaRequest::HasJoined => (encode_postcard(&self.raft.get().is_some()), false),
            ReplicaRequest::RelaySession(_) => unreachable!("serve_connection handles it"),
            ReplicaRequest::PreVote(candidacy) => {
                (encode_postcard(&(self.raft.get().is_some() && self.timer.supports_candidacy(candidacy))), false)
            }
            ReplicaRequest::Vote(request) => {
                let result = get_raft()?.vote(request).await;
                (encode_postcard(&result), result.is_ok_and(|response| response.vote_granted))
            }
            ReplicaRequest::AppendEntries(request) => {
                let result = get_raft()?.append_entries(request).await;
                (encode_postcard(&result), !matches!(result, Err(_) | Ok(AppendEntriesResponse::HigherVote(_))))
            }
            ReplicaRequest::InstallSnapshot(request) => {
                let vote = request.vote;
                let result = get_raft()?.install_snapshot(request).await;
                (encode_postcard(&result), result.is_ok_and(|response| response.vote == vote))
            }
        };
        if is_contact {
            self.timer.record_contact();
        }
        Ok(response)
    }
}

#[cfg(test)]
mod tests {
    use sablewire_proto::crypto::{Keyring, Keys};

    use super::*;
    use crate::ReplicationConfig;

    fn create_fence(directory: &tempfile::TempDir) -> Arc<IncarnationFence> {
        let config = LedgerConfig { data_directory: directory.path().join("data"), ..LedgerConfig::default() };
        IncarnationFence::new(0, LogStore::open(&config, NodeId([1; 32])).unwrap())
    }

    #[tokio::test]
    async fn backlog_refuses_confirmations_but_not_replication() {
        let [(call_sender, call_receiver), (confirmation_sender, confirmation_receiver)] =
            [(); 2].map(|()| mpsc::channel(MAX_QUEUED_CALL_COUNT));
        let directory = tempfile::tempdir().unwrap();
        let mut client = ReplicaClient::new(1, [call_sender, confirmation_sender], create_fence(&directory));
        let is_queued = async |client: &mut ReplicaClient| {
            let (vote, prev_log_id, entries, leader_commit) = Default::default();
            let request = AppendEntriesRequest { vote, prev_log_id, entries, leader_commit };
            timeout(Duration::from_millis(1), client.append_entries(request, RPCOption::new(RPC_TIMEOUT)))
                .await
                .is_err()
        };
        for _ in 0..MAX_QUEUED_CALL_COUNT {
            assert!(is_queued(&mut client.clone()).await);
        }
        assert_eq!([is_queued(&mut client).await, is_queued(&mut client).await], [false, true]);
        assert_eq!([confirmation_receiver.len(), call_receiver.len()], [MAX_QUEUED_CALL_COUNT, 1]);
    }

    #[tokio::test]
    async fn image_above_the_message_limit_is_downloaded() {
        const MAX_MESSAGE_BYTES: usize = IMAGE_CHUNK_BYTES + 1024;
        let (directory, keys) = (tempfile::tempdir().unwrap(), Arc::new(Keys::from_seed(&[1; 32])));
        let (listener, network_id) = (tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap(), keys.node_id());
        let address = listener.local_addr().unwrap();
        let config = LedgerConfig { data_directory: directory.path().join("data"), ..LedgerConfig::default() };
        let store = LogStore::open(&config, network_id).unwrap();
        let mut image = store.get_image();
        image.snapshot.state = Arc::new([1, 2, 3].repeat(MAX_MESSAGE_BYTES / 3 + 1).into());
        store.replace_log(image.clone()).unwrap();
        let (fence, timer) =
            (IncarnationFence::new(1, store.clone()), ElectionTimer::new(1, RPC_TIMEOUT, store.clone()));
        let transport = Transport::new(keys, network_id, MAX_MESSAGE_BYTES);
        let replication = Some(ReplicationConfig::new(address, vec![address.to_string(); 3], 0));
        let network = ReplicaNetwork::spawn(&LedgerConfig { replication, ..config }, &transport, &fence);
        let server = ReplicaServer { network_id, replica_index: 1, store, raft: RaftCell::default(), timer, fence };
        tokio::spawn(async move { server.serve_connection(transport.accept(listener.accept().await?.0).await?).await });
        assert!(network.0[&1].download_image().await.unwrap().snapshot.state == image.snapshot.state);
    }

    #[tokio::test]
    async fn calls_to_a_silent_replica_time_out_and_the_excess_waits() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let replication = Some(ReplicationConfig::new(address, vec![address.to_string(); 3], 0));
        let keys = Arc::new(Keys::from_seed(&[1; 32]));
        let transport = Transport::new(keys.clone(), keys.node_id(), 1024);
        let (config, directory) =
            (LedgerConfig { replication, ..LedgerConfig::default() }, tempfile::tempdir().unwrap());
        let network = ReplicaNetwork::spawn(&config, &transport, &create_fence(&directory));
        let client = &network.0[&1];
        let enqueue_call = || {
            let (response_sender, response_receiver) = oneshot::channel();
            let call = Call { request: Vec::new(), timeout: Duration::from_millis(1), response_sender };
            client.call_sender.try_send(call).ok().map(|()| response_receiver)
        };
        let response_receivers: Vec<_> = std::iter::from_fn(enqueue_call).take(2 * MAX_QUEUED_CALL_COUNT).collect();
        assert_eq!(response_receivers.len(), MAX_QUEUED_CALL_COUNT);
        let assert_timeouts = async {
            for response_receiver in response_receivers {
                assert!(response_receiver.await.unwrap().unwrap_err().is::<tokio::time::error::Elapsed>());
            }
        };
        tokio::select! {
            biased;
            () = assert_timeouts => {}
            result = client.call::<()>(ReplicaRequest::GetStatus) => panic!("the excess call returned {result:?}"),
        }
    }
}
