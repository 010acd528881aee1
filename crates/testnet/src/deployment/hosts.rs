//! One launcher's view of the others. Before time 0 they pass barriers through the first host. From then on each one
//! reports its progress to the observers, and depends on no single host.

use std::{
    collections::BTreeSet,
    sync::{Arc, Mutex, OnceLock},
    time::Duration,
};

use anyhow::{Context, Result, bail};
use sablewire_proto::{
    crypto::{Keyring, Keys},
    invoice::Invoice,
};
use sablewire_scenario::HostIndex;
use sablewire_transport::{Transport, TransportError, bind_listener};
use tokio::{
    sync::{mpsc, watch},
    task::JoinSet,
    time::{Instant, sleep, timeout},
};

use super::{
    Deployment,
    barrier::{Barrier, JOIN_TIMEOUT, Tolerance},
    observer::{HostStage, MAX_REPORT_GAP_MS, Observations, Observer, Progress, ProgressReport, Verdict},
    rpc::{RUNTIME, RemoteLauncher, Request},
    server::Server,
    upload::{RecordStore, upload_records},
};
use crate::{
    network::layout::Layout,
    run::{
        clock::ScenarioClock,
        load::{InvoiceIssuer, InvoiceResult},
    },
};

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
        layout: &Layout,
        issuer: Arc<InvoiceIssuer>,
        records: RecordStore,
        is_resumed: bool,
    ) -> Result<(Self, Barrier)> {
        let &Deployment { ref manifest, host_index, host_timeout, .. } = deployment;
        let address = manifest.hosts[host_index].get_endpoint(0)?.listen_address;
        let socket = RUNTIME
            .spawn(async move { bind_listener(address) })
            .await?
            .with_context(|| format!("cannot listen on {address}"))?;
        let (transport, (joins, join_receiver)) = (create_transport(fingerprint), mpsc::channel(1));
        let observer = Mutex::new(Observer::new(manifest.hosts.len(), host_timeout.as_millis() as u64));
        let server = Arc::new(Server { transport, issuer, joins, run: OnceLock::new(), observer, records });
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
        let mut barrier = match host_index {
            _ if is_resumed => Barrier::default(),
            0 => {
                let replica_hosts = layout.replicas.iter().map(|location| location.host_index as HostIndex);
                let tolerance = Tolerance {
                    host_names: manifest.hosts.iter().map(|host| host.name.clone()).collect(),
                    required_hosts: replica_hosts.chain([0]).collect(),
                    max_missing_count: deployment.max_missing_host_count,
                    host_timeout,
                };
                Barrier::accept_participants(tolerance, join_receiver).await?
            }
            _ => group.join_first_host().await?,
        };
        barrier.wait_for_all().await?;
        Ok((group, barrier))
    }

    async fn join_first_host(&self) -> Result<Barrier> {
        let (deadline, transport) = (Instant::now() + JOIN_TIMEOUT, &self.server.transport);
        let RemoteLauncher { name, address, .. } = &self.launchers[0];
        loop {
            match transport.connect(address.as_str(), transport.keyring.node_id()).await {
                Ok(mut connection) => {
                    connection.writer.send_value(&(0_u64, Request::Join { host_index: self.host_index })).await?;
                    return Ok(Barrier::new_participant(name.clone(), connection));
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

    /// Makes `hosts` lost from time 0.
    pub fn set_missing_hosts(&self, hosts: &BTreeSet<HostIndex>) {
        hosts.iter().for_each(|&host| self.server.lock_observer().mark_missing(host));
    }

    /// Returns the index of the host that merges the records: the first observer that is not lost.
    pub fn find_collector(&self) -> Option<usize> {
        self.observer_indices.iter().copied().find(|&index| index == self.host_index || !self.is_lost(index))
    }

    /// Sends this host's `records` to the collector, unless it is this host.
    pub async fn upload_records(&self, records: &[u8]) -> Result<()> {
        // The next observer becomes the collector only after one `host_timeout`.
        let deadline = Instant::now() + 2 * self.host_timeout;
        loop {
            let index = self.find_collector().context("every observer is lost")?;
            if index == self.host_index {
                return Ok(());
            }
            match upload_records(&self.launchers[index], self.host_index, records).await {
                Err(_) if Instant::now() < deadline => sleep(self.get_final_report_interval()).await,
                result => return result.with_context(|| format!("host {:?}", self.launchers[index].name)),
            }
        }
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
