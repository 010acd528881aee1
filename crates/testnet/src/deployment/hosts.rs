//! What the launchers of one run exchange: barriers through the first host, and invoices between any two.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use sablewire_api::InvoiceStatus;
use sablewire_proto::{
    NodeId,
    crypto::{Keyring, Keys},
    invoice::Invoice,
};
use sablewire_scenario::{NodeIndex, Scenario};
use sablewire_transport::{Connection, Transport, TransportError, bind_listener};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::{Mutex, Semaphore, mpsc},
    task::JoinSet,
    time::{Instant, sleep, timeout, timeout_at},
};

use super::Deployment;
use crate::{
    network::{Network, RESPONSE_TIMEOUT},
    run::{
        load::create_local_invoices,
        records::{InvoiceKey, find_invoice_statuses},
    },
};

/// The longest time between the starts of two hosts' launchers.
const JOIN_TIMEOUT: Duration = Duration::from_secs(300);
const JOIN_RETRY_INTERVAL: Duration = Duration::from_millis(100);
const INVOICE_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_CONNECTIONS_PER_HOST: usize = 64;
/// Divided among the other hosts.
const MAX_OUTGOING_CONNECTION_COUNT: usize = 4000;
const MAX_INCOMING_CONNECTION_COUNT: usize = 2 * MAX_OUTGOING_CONNECTION_COUNT;
const MAX_MESSAGE_BYTES: usize = 1 << 20;

#[derive(BorshSerialize, BorshDeserialize)]
enum Request {
    /// Dedicates the connection to barriers.
    Join {
        host_index: usize,
    },
    CreateInvoices {
        receiver: NodeIndex,
        row_indices: Vec<usize>,
    },
    /// Is answered in JSON.
    FindInvoiceStatuses(Vec<InvoiceKey>),
}

struct RemoteHost {
    name: String,
    address: String,
    connection_permits: Semaphore,
    idle_connections: Mutex<Vec<Connection>>,
}

/// The launchers of a run. For a run on one machine it has no connections, and barriers return at once.
pub struct HostGroup {
    host_index: usize,
    hosts: Vec<RemoteHost>,
    transport: Transport,
    launcher_id: NodeId,
    /// With the remote host's index. The first host has one to every other host.
    barrier_connections: Mutex<Vec<(usize, Connection)>>,
    server: JoinSet<()>,
}

impl HostGroup {
    /// Waits until the launchers of all hosts have connected. `fingerprint` identifies the inputs of the run.
    pub async fn join(
        deployment: Option<&Deployment>,
        fingerprint: &blake3::Hash,
        scenario: &Arc<Scenario>,
        network: &Arc<Network>,
    ) -> Result<Self> {
        let keys = Arc::new(Keys::from_seed(&blake3::derive_key("sablewire 1 launcher", fingerprint.as_bytes())));
        let launcher_id = keys.node_id();
        let mut group = Self {
            host_index: network.layout.host_index,
            hosts: Vec::new(),
            transport: Transport::new(keys, launcher_id, MAX_MESSAGE_BYTES),
            launcher_id,
            barrier_connections: Mutex::default(),
            server: JoinSet::new(),
        };
        let Some(Deployment { manifest, host_index }) = deployment else { return Ok(group) };
        let connection_limit = MAX_CONNECTIONS_PER_HOST.min(MAX_OUTGOING_CONNECTION_COUNT / manifest.hosts.len());
        for host in &manifest.hosts {
            group.hosts.push(RemoteHost {
                name: host.name.clone(),
                address: host.get_endpoint(0)?.address,
                connection_permits: Semaphore::new(connection_limit),
                idle_connections: Mutex::default(),
            });
        }
        let address = manifest.hosts[*host_index].get_endpoint(0)?.listen_address;
        let listener = bind_listener(address).with_context(|| format!("cannot listen on {address}"))?;
        let (joins, join_receiver) = mpsc::channel(1);
        let (transport, scenario, network) = (group.transport.clone(), Arc::clone(scenario), Arc::clone(network));
        group.server.spawn(Arc::new(Server { transport, scenario, network, joins }).accept_connections(listener));
        *group.barrier_connections.get_mut() = match host_index {
            0 => group.accept_hosts(join_receiver).await?,
            _ => vec![(0, group.join_first_host().await?)],
        };
        group.wait_for_all().await?;
        Ok(group)
    }

    async fn accept_hosts(&self, mut joins: mpsc::Receiver<(usize, Connection)>) -> Result<Vec<(usize, Connection)>> {
        let deadline = Instant::now() + JOIN_TIMEOUT;
        let (mut connections, mut missing_hosts) = (Vec::new(), Vec::from_iter(1..self.hosts.len()));
        while let Some(&missing_host) = missing_hosts.first() {
            let Ok(Some((host_index, connection))) = timeout_at(deadline, joins.recv()).await else {
                bail!("host {:?} did not join within {JOIN_TIMEOUT:?}", self.hosts[missing_host].name);
            };
            ensure!(missing_hosts.contains(&host_index), "two launchers run as the host at index {host_index}");
            missing_hosts.retain(|&index| index != host_index);
            connections.push((host_index, connection));
        }
        Ok(connections)
    }

    async fn join_first_host(&self) -> Result<Connection> {
        let deadline = Instant::now() + JOIN_TIMEOUT;
        let RemoteHost { name, address, .. } = &self.hosts[0];
        loop {
            match self.transport.connect(address.as_str(), self.launcher_id).await {
                Ok(mut connection) => {
                    connection.writer.send_value(&Request::Join { host_index: self.host_index }).await?;
                    return Ok(connection);
                }
                Err(TransportError::NetworkMismatch { .. }) => {
                    bail!("host {name:?} runs with a different scenario, manifest or options")
                }
                Err(error) if Instant::now() >= deadline => bail!("cannot reach host {name:?} at {address}: {error}"),
                Err(_) => sleep(JOIN_RETRY_INTERVAL).await,
            }
        }
    }

    pub fn is_first_host(&self) -> bool {
        self.host_index == 0
    }

    pub async fn wait_for_all(&self) -> Result<()> {
        self.exchange_maximum(0).await.map(drop)
    }

    /// A barrier: waits until every host has made its call, and returns the greatest `value`.
    pub async fn exchange_maximum(&self, mut value: u64) -> Result<u64> {
        let describe = |host_index: usize| format!("lost the launcher of host {:?}", self.hosts[host_index].name);
        let mut connections = self.barrier_connections.lock().await;
        // The first host receives and then sends. The others send and then receive.
        for is_receiving in [self.is_first_host(), !self.is_first_host()] {
            for (host_index, Connection { reader, writer, .. }) in connections.iter_mut() {
                if is_receiving {
                    value = value.max(reader.receive_value().await.with_context(|| describe(*host_index))?);
                } else {
                    writer.send_value(&value).await.with_context(|| describe(*host_index))?;
                }
            }
        }
        Ok(value)
    }

    /// Asks the receiver's host for invoices, as a payer asks a merchant. The inner error is a `failure_reason`.
    pub async fn request_invoices(
        &self,
        host_index: usize,
        receiver: NodeIndex,
        row_indices: &[usize],
    ) -> Result<Result<Vec<Invoice>, String>> {
        let request = Request::CreateInvoices { receiver, row_indices: row_indices.to_vec() };
        self.send_request(host_index, request, INVOICE_TIMEOUT).await
    }

    pub async fn request_invoice_statuses(
        &self,
        host_index: usize,
        keys: Vec<InvoiceKey>,
    ) -> Result<Vec<Option<InvoiceStatus>>> {
        let response = self.send_request(host_index, Request::FindInvoiceStatuses(keys), RESPONSE_TIMEOUT).await;
        let bytes: Vec<u8> =
            response.with_context(|| format!("cannot read the invoices of host {:?}", self.hosts[host_index].name))?;
        Ok(serde_json::from_slice(&bytes)?)
    }

    async fn send_request<T: BorshDeserialize>(
        &self,
        host_index: usize,
        request: Request,
        request_timeout: Duration,
    ) -> Result<T> {
        let host = &self.hosts[host_index];
        let exchange = async {
            let _permit = host.connection_permits.acquire().await?;
            let idle_connection = host.idle_connections.lock().await.pop();
            let mut connection = match idle_connection {
                Some(connection) => connection,
                None => self.transport.connect(host.address.as_str(), self.launcher_id).await?,
            };
            connection.writer.send_value(&request).await?;
            let response = connection.reader.receive_value().await?;
            host.idle_connections.lock().await.push(connection);
            Ok(response)
        };
        timeout(request_timeout, exchange).await?
    }
}

struct Server {
    transport: Transport,
    scenario: Arc<Scenario>,
    network: Arc<Network>,
    joins: mpsc::Sender<(usize, Connection)>,
}

impl Server {
    async fn accept_connections(self: Arc<Self>, listener: TcpListener) {
        let mut tasks = JoinSet::new();
        loop {
            tokio::select! {
                accepted = listener.accept(), if tasks.len() < MAX_INCOMING_CONNECTION_COUNT => match accepted {
                    Ok((stream, _)) => drop(tasks.spawn(Arc::clone(&self).serve_connection(stream))),
                    Err(_) => sleep(JOIN_RETRY_INTERVAL).await,
                },
                Some(_) = tasks.join_next() => {}
            }
        }
    }

    async fn serve_connection(self: Arc<Self>, stream: TcpStream) -> Result<()> {
        let mut connection = self.transport.accept(stream).await?;
        loop {
            match connection.reader.receive_value().await? {
                Request::Join { host_index } => {
                    return self.joins.send((host_index, connection)).await.ok().context("all hosts have joined");
                }
                Request::FindInvoiceStatuses(keys) => {
                    let statuses = find_invoice_statuses(&self.network, &keys).await;
                    connection.writer.send_value(&serde_json::to_vec(&statuses)?).await?;
                }
                Request::CreateInvoices { receiver, row_indices } => {
                    let node = self.network.nodes.get(receiver as usize).and_then(|node| node.local.as_ref());
                    let node = node.with_context(|| format!("receiver {receiver} does not run on this host"))?;
                    let row_count = self.scenario.payments.len();
                    ensure!(row_indices.iter().all(|&index| index < row_count), "a row_index exceeds {row_count}");
                    let response = create_local_invoices(&self.scenario, node, &row_indices).await;
                    connection.writer.send_value(&response).await?;
                }
            }
        }
    }
}
