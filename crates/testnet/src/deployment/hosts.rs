//! One launcher's view of the others. Before time 0 they pass barriers through the first host. From then on each one
//! reports its progress to the observers, and depends on no single host.

use std::{
    sync::{Arc, Mutex, OnceLock},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use sablewire_proto::{
    crypto::{Keyring, Keys},
    invoice::Invoice,
};
use sablewire_transport::{Connection, Transport, TransportError, bind_listener};
use tokio::{
    sync::{mpsc, watch},
    task::JoinSet,
    time::{Instant, sleep, timeout, timeout_at},
};

use super::{
    Deployment,
    observer::{HostStage, MAX_REPORT_GAP_MS, Observations, Observer, Progress, ProgressReport, Verdict},
    rpc::{RUNTIME, RemoteLauncher, Request},
    server::Server,
};
use crate::run::{
    clock::ScenarioClock,
    load::{InvoiceIssuer, InvoiceResult},
};

/// The longest time between the starts of two hosts' launchers.
const JOIN_TIMEOUT: Duration = Duration::from_secs(300);
const JOIN_RETRY_INTERVAL: Duration = Duration::from_millis(250);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_MESSAGE_BYTES: usize = 1 << 20;
const PLAYING_REPORT_INTERVAL: Duration = Duration::from_secs(1);
const MIN_REPORT_INTERVAL: Duration = Duration::from_millis(250);
/// An observer outlasts the other hosts by this many reports, so that they get its last verdict.
const LINGER_REPORT_COUNT: u32 = 3;

/// The launchers of a run on several hosts.
pub struct HostGroup {
    host_index: usize,
    host_timeout: Duration,
    launchers: Vec<RemoteLauncher>,
    observer_indices: Vec<usize>,
    server: Arc<Server>,
    progress: watch::Sender<Progress>,
    /// By observer: its last verdict, and when that arrived. At first it is the default, at the start of the reports.
    verdicts: Mutex<Vec<(Verdict, Instant)>>,
    _listener: JoinSet<()>,
}

/// The connections between the first host and every other, each with the remote host's name.
#[derive(Default)]
pub struct Barrier {
    is_first_host: bool,
    connections: Vec<(String, Connection)>,
}

/// `fingerprint` identifies the inputs of the run, and only launchers with equal ones can connect.
fn create_transport(fingerprint: &blake3::Hash) -> Transport {
    let keys = Arc::new(Keys::from_seed(&blake3::derive_key("sablewire 2 launcher", fingerprint.as_bytes())));
    let launcher_id = keys.node_id();
    Transport::new(keys, launcher_id, MAX_MESSAGE_BYTES)
}

fn spawn_tasks(tasks: impl IntoIterator<Item = impl Future<Output = ()> + Send + 'static>) -> JoinSet<()> {
    let _context = RUNTIME.enter();
    tasks.into_iter().collect()
}

fn list_launchers(deployment: &Deployment, transport: &Transport) -> Result<Vec<RemoteLauncher>> {
    let hosts = deployment.manifest.hosts.iter();
    hosts
        .map(|host| Ok(RemoteLauncher::new(host.name.clone(), host.get_endpoint(0)?.address, transport.clone())))
        .collect()
}

impl Deployment {
    /// Returns whether another host that is an observer still plays the run with `run_id`.
    pub(crate) async fn is_run_in_progress(&self, fingerprint: &blake3::Hash, run_id: u64) -> Result<bool> {
        let launchers = list_launchers(self, &create_transport(fingerprint))?;
        for index in self.manifest.list_observers().into_iter().filter(|index| *index != self.host_index) {
            if launchers[index].send_request(Request::FindRunId, REQUEST_TIMEOUT).await.ok() == Some(Some(run_id)) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

impl HostGroup {
    /// Starts to answer the other launchers. Unless `is_resumed`, it waits until all of them have connected.
    pub async fn join(
        deployment: &Deployment,
        fingerprint: &blake3::Hash,
        issuer: Arc<InvoiceIssuer>,
        is_resumed: bool,
    ) -> Result<(Self, Barrier)> {
        let &Deployment { ref manifest, host_index, host_timeout } = deployment;
        let address = manifest.hosts[host_index].get_endpoint(0)?.listen_address;
        let socket = RUNTIME
            .spawn(async move { bind_listener(address) })
            .await?
            .with_context(|| format!("cannot listen on {address}"))?;
        let (transport, (joins, join_receiver)) = (create_transport(fingerprint), mpsc::channel(1));
        let observer = Mutex::new(Observer::new(manifest.hosts.len(), host_timeout.as_millis() as u64));
        let server = Arc::new(Server { transport, issuer, joins, run: OnceLock::new(), observer });
        let group = Self {
            host_index,
            host_timeout,
            launchers: list_launchers(deployment, &server.transport)?,
            observer_indices: manifest.list_observers(),
            progress: watch::Sender::default(),
            verdicts: Mutex::default(),
            _listener: spawn_tasks([Arc::clone(&server).accept_connections(socket)]),
            server,
        };
        let connections = match host_index {
            _ if is_resumed => Vec::new(),
            0 => group.accept_hosts(join_receiver).await?,
            _ => vec![group.join_first_host().await?],
        };
        let mut barrier = Barrier { is_first_host: host_index == 0, connections };
        barrier.wait_for_all().await?;
        Ok((group, barrier))
    }

    async fn accept_hosts(&self, mut joins: mpsc::Receiver<(usize, Connection)>) -> Result<Vec<(String, Connection)>> {
        let deadline = Instant::now() + JOIN_TIMEOUT;
        let (mut connections, mut missing_hosts) = (Vec::new(), Vec::from_iter(1..self.launchers.len()));
        while let Some(&missing_host) = missing_hosts.first() {
            let Ok(Some((host_index, connection))) = timeout_at(deadline, joins.recv()).await else {
                bail!("host {:?} did not join within {JOIN_TIMEOUT:?}", self.launchers[missing_host].name);
            };
            ensure!(missing_hosts.contains(&host_index), "two launchers run as the host at index {host_index}");
            missing_hosts.retain(|&index| index != host_index);
            connections.push((self.launchers[host_index].name.clone(), connection));
        }
        Ok(connections)
    }

    async fn join_first_host(&self) -> Result<(String, Connection)> {
        let (deadline, transport) = (Instant::now() + JOIN_TIMEOUT, &self.server.transport);
        let RemoteLauncher { name, address, .. } = &self.launchers[0];
        loop {
            match transport.connect(address.as_str(), transport.keyring.node_id()).await {
                Ok(mut connection) => {
                    connection.writer.send_value(&(0_u64, Request::Join { host_index: self.host_index })).await?;
                    return Ok((name.clone(), connection));
                }
                Err(TransportError::NetworkMismatch { .. }) => {
                    bail!("host {name:?} runs with a different scenario, manifest or options")
                }
                Err(error) if Instant::now() >= deadline => bail!("cannot reach host {name:?} at {address}: {error}"),
                Err(_) => sleep(JOIN_RETRY_INTERVAL).await,
            }
        }
    }

    /// Asks the receivers' host for the invoices that it has ready, as payers ask merchants.
    pub async fn fetch_invoices(&self, host_index: usize, row_indices: Vec<usize>) -> Result<Vec<Option<Invoice>>> {
        self.launchers[host_index].send_request(Request::FetchInvoices { row_indices }, REQUEST_TIMEOUT).await
    }

    pub async fn obtain_invoice(&self, host_index: usize, row_index: usize) -> Result<InvoiceResult> {
        self.launchers[host_index].send_request(Request::ObtainInvoice { row_index }, REQUEST_TIMEOUT).await
    }

    /// Returns the tasks that send the reports.
    pub fn start_reports(self: &Arc<Self>, run_id: u64, clock: ScenarioClock) -> JoinSet<()> {
        self.server.run.get_or_init(|| (run_id, clock));
        *self.lock_verdicts() = vec![(Verdict::default(), Instant::now()); self.observer_indices.len()];
        let process_id = rand::random();
        spawn_tasks(
            (0..self.observer_indices.len()).map(|position| Arc::clone(self).send_reports(position, process_id)),
        )
    }

    /// Returns the interval of the reports after the last row. An observer gets at most 1,000 reports a second.
    pub fn get_final_report_interval(&self) -> Duration {
        MIN_REPORT_INTERVAL.max(Duration::from_millis(self.launchers.len() as u64))
    }

    async fn send_reports(self: Arc<Self>, observer_position: usize, process_id: u64) {
        let (observer_index, mut progress) = (self.observer_indices[observer_position], self.progress.subscribe());
        loop {
            let report =
                ProgressReport { host_index: self.host_index, process_id, progress: progress.borrow().clone() };
            let stage = report.progress.stage;
            let verdict = match observer_index == self.host_index {
                true => self.server.record_report(report),
                false => (self.launchers[observer_index]
                    .send_request(Request::ReportProgress(report), REQUEST_TIMEOUT))
                .await
                .unwrap_or(None),
            };
            if let Some(verdict) = verdict {
                self.lock_verdicts()[observer_position] = (verdict, Instant::now());
            }
            let interval =
                if stage == HostStage::Playing { PLAYING_REPORT_INTERVAL } else { self.get_final_report_interval() };
            let _ = timeout(interval, progress.wait_for(|progress| progress.stage != stage)).await;
        }
    }

    fn lock_verdicts(&self) -> std::sync::MutexGuard<'_, Vec<(Verdict, Instant)>> {
        self.verdicts.lock().expect("no thread panics while it holds the verdicts")
    }

    pub fn set_progress(&self, progress: Progress) {
        self.progress.send_replace(progress);
    }

    /// Returns whether every observer that answers has a verdict for which `condition` holds. After `silence_timeout` without
    /// any answer, this host decides alone.
    fn is_agreed(&self, silence_timeout: Duration, condition: impl Fn(&Verdict) -> bool) -> bool {
        let verdicts = self.lock_verdicts();
        let mut recent =
            verdicts.iter().filter(|(_, time)| time.elapsed().as_millis() as u64 <= MAX_REPORT_GAP_MS).peekable();
        match recent.peek() {
            Some(_) => recent.all(|(verdict, _)| condition(verdict)),
            None => verdicts.iter().all(|(_, time)| time.elapsed() > silence_timeout),
        }
    }

    pub fn is_drained(&self) -> bool {
        self.is_agreed(self.host_timeout, |verdict| verdict.is_drained)
    }

    pub fn is_lost(&self, host_index: usize) -> bool {
        self.is_agreed(self.host_timeout, |verdict| verdict.lost_hosts.contains(&(host_index as u32)))
    }

    /// Enters `stage`, and waits until every host has entered it or is lost.
    pub async fn wait_for_stage(&self, stage: HostStage) {
        self.set_progress(Progress { stage, idle_ms: None });
        // An observer that falls silent at the end has exited.
        let silence_timeout = if stage == HostStage::Done { Duration::ZERO } else { self.host_timeout };
        while !self.is_agreed(silence_timeout, |verdict| verdict.min_stage >= stage) {
            sleep(self.get_final_report_interval() / 4).await;
        }
        if stage == HostStage::Done && self.is_observer() {
            sleep(self.get_final_report_interval() * LINGER_REPORT_COUNT).await;
        }
    }

    pub fn is_observer(&self) -> bool {
        self.observer_indices.contains(&self.host_index)
    }

    /// Returns `None` unless this host is an observer.
    pub fn list_observations(&self, clock: ScenarioClock) -> Option<Observations> {
        self.is_observer().then(|| self.server.lock_observer().list_observations(clock.get_time_ms()))
    }
}

impl Barrier {
    pub async fn wait_for_all(&mut self) -> Result<()> {
        self.exchange_maximum(0).await.map(drop)
    }

    /// Waits until every host has made its call, and returns the greatest `value`.
    pub async fn exchange_maximum(&mut self, mut value: u64) -> Result<u64> {
        // The first host receives and then sends. The others send and then receive.
        for is_receiving in [self.is_first_host, !self.is_first_host] {
            for (name, Connection { reader, writer, .. }) in &mut self.connections {
                let describe = || format!("lost the launcher of host {name:?} before time 0");
                if is_receiving {
                    value = value.max(reader.receive_value().await.with_context(describe)?);
                } else {
                    writer.send_value(&value).await.with_context(describe)?;
                }
            }
        }
        Ok(value)
    }
}
