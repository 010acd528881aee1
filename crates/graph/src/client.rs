//! Keeps one process's graph at the position that the ledger has named.
//!
//! The graph is a mapped *base* and the *tail* of updates since. A long tail is replaced by a newer base: the machine's
//! shared file if that is current, and otherwise the client's own.

use std::{
    collections::HashMap,
    future::pending,
    io,
    path::{Path, PathBuf},
    pin::Pin,
    sync::{Arc, Mutex},
    time::Duration,
};

use anyhow::ensure;
use sablewire_proto::{NodeId, graph::GraphUpdate};
use sablewire_routing::{Graph, GraphOrigin};
use sablewire_transport::Transport;
use tokio::{
    sync::mpsc,
    task::spawn_blocking,
    time::{Instant, sleep, sleep_until},
};

use crate::{
    connection::GraphConnection,
    download::{Download, GraphWriter, Progress},
    protocol::{ChunkHash, GraphPosition},
};

/// How long a client that is far behind waits for a relay to replace the shared file.
const SHARED_FILE_TIMEOUT: Duration = Duration::from_secs(3);
/// The relay may still be downloading the snapshot.
const FIRST_SHARED_FILE_TIMEOUT: Duration = Duration::from_secs(10);
const SHARED_FILE_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// How long the replicas come first after the relays have failed.
const RELAY_PENALTY: Duration = Duration::from_secs(30);
/// A client spends at most half of its time on compactions.
const MIN_COMPACTION_PAUSE: Duration = Duration::from_millis(500);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);

/// The `host:port` of each server.
pub struct GraphSources {
    pub transport: Transport,
    pub relay_addresses: Vec<String>,
    pub replica_addresses: Vec<String>,
}

pub struct GraphStorage {
    /// The file that the client writes.
    pub own_path: PathBuf,
    /// A file that a relay on this machine writes.
    pub shared_path: Option<PathBuf>,
    /// Other processes have `own_path` as their `shared_path`, so it is replaced sooner.
    pub is_own_file_shared: bool,
}

pub enum GraphChange {
    /// `updates` continue the graph to `version`.
    Updates { version: u64, updates: Vec<GraphUpdate> },
    /// The graph is now `base` with `updates`.
    Replacement { base: Arc<Graph>, updates: Vec<GraphUpdate> },
}

/// How a job has ended.
enum Outcome {
    Download {
        is_relay: bool,
        result: io::Result<()>,
    },
    /// `is_current` is `None` if the job has not shown whether a relay maintains the file.
    SharedFile {
        is_current: Option<bool>,
    },
    Compaction {
        duration: Duration,
    },
}

struct Job {
    /// `None` once it has ended. Its last progress may still be in `progress_receiver`.
    task: Option<Pin<Box<dyn Future<Output = Outcome> + Send>>>,
    progress_receiver: mpsc::Receiver<Progress>,
}

/// A client without a task of its own: it makes progress while [`Self::receive_change`] is polled.
pub struct GraphClient {
    sources: Arc<GraphSources>,
    storage: GraphStorage,
    base: Arc<Graph>,
    tail: Vec<GraphUpdate>,
    target: Option<GraphPosition>,
    job: Option<Job>,
    chunks: Arc<Mutex<HashMap<ChunkHash, Arc<[u8]>>>>,
    /// Rises with each failure, and selects the next server.
    server_index: usize,
    failure_count: u32,
    relay_return_time: Instant,
    /// The target for which the shared file was last examined.
    shared_file_target: Option<GraphPosition>,
    /// The shared file was not replaced in time, so the client does not wait for it.
    is_shared_file_stale: bool,
    next_compaction_time: Instant,
}

impl GraphStorage {
    /// Returns the newer of the two stored graphs, or an empty one. Only the shared file must be usable.
    pub fn open_graph(&self, network_id: NodeId) -> anyhow::Result<Arc<Graph>> {
        // A relay replaces the file of another release.
        let has_other_layout =
            |path: &Path| read_position(path).is_err_and(|error| error.kind() == io::ErrorKind::Unsupported);
        let shared_path = self.shared_path.as_deref().filter(|path| !has_other_layout(path));
        let shared = shared_path.map(|path| open_graph_file(path, network_id)).transpose()?;
        let min_position = shared.as_ref().map(get_position).unwrap_or_default();
        let own = read_position(&self.own_path).is_ok_and(|position| position > min_position).then(|| {
            let warn = |error: &_| tracing::warn!("downloading the graph again: {error:#}");
            let verify_checksum = |graph: Graph| {
                ensure!(graph.has_valid_checksum(), "{} differs from its checksum", self.own_path.display());
                Ok(graph)
            };
            open_graph_file(&self.own_path, network_id).and_then(verify_checksum).inspect_err(warn).ok()
        });
        Ok(Arc::new(own.flatten().or(shared).unwrap_or_default()))
    }
}

impl GraphClient {
    /// `base` is from [`GraphStorage::open_graph`].
    pub fn new(sources: GraphSources, storage: GraphStorage, base: Arc<Graph>) -> Self {
        Self {
            sources: Arc::new(sources),
            storage,
            base,
            tail: Vec::new(),
            target: None,
            job: None,
            chunks: Arc::default(),
            server_index: rand::random::<u16>().into(),
            failure_count: 0,
            relay_return_time: Instant::now(),
            shared_file_target: None,
            is_shared_file_stale: false,
            next_compaction_time: Instant::now(),
        }
    }

    /// Omits the nodes that have joined since the last compaction.
    pub fn estimate_node_count(&self) -> usize {
        self.base.node_count() as usize
    }

    pub fn get_position(&self) -> GraphPosition {
        let base = get_position(&self.base);
        GraphPosition { version: base.version + self.tail.len() as u64, ..base }
    }

    /// Takes the ledger's current position, from an authenticated answer. If the graph has changes that the ledger has
    /// lost, returns its replacement by an empty one.
    pub fn set_target(&mut self, target: GraphPosition) -> Option<GraphChange> {
        let position = self.get_position();
        // Later, a server can be ahead of an answer that is in transit.
        let is_ahead = self.target.replace(target).is_none() && position > target;
        if is_ahead && position.reset_count == target.reset_count {
            // Nothing in the shared file shows that its changes are the lost ones.
            self.storage.shared_path = None;
        }
        (is_ahead || position.reset_count != target.reset_count).then(|| {
            let origin = GraphOrigin { network_id: self.sources.transport.network_id, reset_count: target.reset_count };
            (self.base, self.tail, self.job) =
                (Arc::new(Graph::with_origin(&Default::default(), origin)), Vec::new(), None);
            GraphChange::Replacement { base: Arc::clone(&self.base), updates: Vec::new() }
        })
    }

    /// Takes the `updates` before `version` from the ledger's session. Returns those that are new, if any.
    pub fn accept_updates(&mut self, version: u64, updates: Vec<GraphUpdate>) -> Option<GraphChange> {
        self.apply_progress(Progress::Updates { first_version: version.checked_sub(updates.len() as u64)?, updates })
    }

    /// Cancel-safe.
    pub async fn receive_change(&mut self) -> GraphChange {
        loop {
            if self.job.is_none() {
                self.job = self.choose_job();
            }
            let Some(Job { task, progress_receiver }) = &mut self.job else {
                // Only the pause after a compaction ends without a call.
                if Instant::now() >= self.next_compaction_time {
                    return pending().await;
                }
                sleep_until(self.next_compaction_time).await;
                continue;
            };
            let progress = match task {
                None => progress_receiver.try_recv().ok(),
                Some(running_task) => tokio::select! {
                    biased;
                    Some(progress) = progress_receiver.recv() => Some(progress),
                    outcome = running_task => {
                        *task = None;
                        self.record_outcome(outcome);
                        continue;
                    }
                },
            };
            match progress.map(|progress| self.apply_progress(progress)) {
                Some(Some(change)) => return change,
                Some(None) => {}
                None => self.job = None,
            }
        }
    }

    fn apply_progress(&mut self, progress: Progress) -> Option<GraphChange> {
        let position = self.get_position();
        match progress {
            Progress::Updates { first_version, mut updates } => {
                let known_count =
                    position.version.checked_sub(first_version).filter(|count| *count < updates.len() as u64)?;
                updates.drain(..known_count as usize);
                self.tail.extend_from_slice(&updates);
                Some(GraphChange::Updates { version: position.version + updates.len() as u64, updates })
            }
            Progress::Base(base) => {
                let covered_count = base.version().checked_sub(self.base.version())?;
                self.tail = self.tail.get(covered_count as usize..).unwrap_or_default().to_vec();
                self.base = Arc::clone(&base);
                Some(GraphChange::Replacement { base, updates: self.tail.clone() })
            }
        }
    }

    fn choose_job(&mut self) -> Option<Job> {
        let (position, target) = (self.get_position(), self.target?);
        let shared_tail_length = (self.base.channel_count() / 128).max(256);
        let own_tail_length =
            if self.storage.is_own_file_shared { shared_tail_length } else { (8 * shared_tail_length).max(8192) };
        let missing_count = target.version.saturating_sub(position.version);
        if let Some(path) = self.storage.shared_path.clone()
            && (position.version == 0 || self.tail.len() as u64 + missing_count >= shared_tail_length as u64)
            && self.shared_file_target.replace(target) != Some(target)
        {
            let is_awaited = (position.version == 0 || missing_count >= shared_tail_length as u64)
                && !self.is_shared_file_stale
                && !self.sources.relay_addresses.is_empty();
            let version = target.version.saturating_sub(shared_tail_length as u64);
            return Some(self.start_shared_file_job(path, is_awaited.then_some(GraphPosition { version, ..target })));
        }
        if self.tail.len() >= own_tail_length && Instant::now() >= self.next_compaction_time {
            return Some(self.start_compaction());
        }
        (position < target).then(|| self.start_download(position, target))
    }

    /// Maps the shared file once it has passed `awaited`, if it is newer than the base.
    fn start_shared_file_job(&self, path: PathBuf, awaited: Option<GraphPosition>) -> Job {
        let (base, network_id) = (get_position(&self.base), self.sources.transport.network_id);
        let is_usable = move |position: GraphPosition| position > base && position.reset_count == base.reset_count;
        let deadline = Instant::now() + if base.version == 0 { FIRST_SHARED_FILE_TIMEOUT } else { SHARED_FILE_TIMEOUT };
        Job::new(|progress_sender| async move {
            let read_position = || read_position(&path).unwrap_or_default();
            while awaited.is_some_and(|awaited| read_position() <= awaited) && Instant::now() < deadline {
                sleep(SHARED_FILE_POLL_INTERVAL).await;
            }
            let mut is_current = awaited.map(|_| false);
            if is_usable(read_position()) {
                match spawn_blocking(move || open_graph_file(&path, network_id)).await.expect("the task does not panic")
                {
                    Ok(graph) if is_usable(get_position(&graph)) => {
                        is_current = Some(Some(get_position(&graph)) > awaited);
                        _ = progress_sender.send(Progress::Base(Arc::new(graph))).await;
                    }
                    Ok(_) => {}
                    Err(error) => tracing::warn!("{error:#}"),
                }
            }
            Outcome::SharedFile { is_current }
        })
    }

    fn start_compaction(&self) -> Job {
        let (base, tail, writer) = (Arc::clone(&self.base), self.tail.clone(), self.create_writer());
        let compact_graph = move || {
            let mut snapshot = base.to_snapshot();
            snapshot.apply_updates(tail);
            writer.store_snapshot(&snapshot, base.get_origin().reset_count)
        };
        Job::new(|progress_sender| async move {
            let start_time = Instant::now();
            let graph = spawn_blocking(compact_graph).await.expect("the task does not panic");
            _ = progress_sender.send(Progress::Base(graph)).await;
            Outcome::Compaction { duration: start_time.elapsed() }
        })
    }

    fn start_download(&self, position: GraphPosition, target: GraphPosition) -> Job {
        let (sources, writer, chunks) = (Arc::clone(&self.sources), self.create_writer(), Arc::clone(&self.chunks));
        let is_relay = !sources.relay_addresses.is_empty() && Instant::now() >= self.relay_return_time;
        let addresses = if is_relay { &sources.relay_addresses } else { &sources.replica_addresses };
        let address = addresses[self.server_index % addresses.len()].clone();
        // Each server gets one attempt before the first delay.
        let server_count = (sources.relay_addresses.len() + sources.replica_addresses.len()) as u32;
        let max_delay = self
            .failure_count
            .checked_sub(server_count)
            .map_or(Duration::ZERO, |exponent| MAX_RETRY_DELAY.min(MIN_RETRY_DELAY * 2u32.pow(exponent.min(8))));
        Job::new(|progress_sender| async move {
            sleep(rand::random_range(max_delay / 2..=max_delay)).await;
            let download = Download { position, target, writer, chunks, progress_sender };
            let run =
                async { download.run(GraphConnection::connect(&sources.transport, &address, is_relay).await?).await };
            let result = run.await.map_err(|error| io::Error::other(format!("{address}: {error}")));
            Outcome::Download { is_relay, result }
        })
    }

    fn record_outcome(&mut self, outcome: Outcome) {
        match outcome {
            Outcome::Download { result: Ok(()), .. } => self.failure_count = 0,
            Outcome::Download { is_relay, result: Err(error) } => {
                self.server_index += 1;
                self.failure_count = self.failure_count.saturating_add(1);
                let GraphSources { relay_addresses, replica_addresses, .. } = &*self.sources;
                if is_relay && self.failure_count as usize >= relay_addresses.len() {
                    tracing::warn!(%error, "downloading the graph from the ledger instead of a relay");
                    self.relay_return_time = Instant::now() + RELAY_PENALTY;
                } else if self.failure_count as usize == relay_addresses.len() + 2 * replica_addresses.len() {
                    tracing::warn!(%error, "cannot download the graph; retrying");
                }
            }
            Outcome::SharedFile { is_current } => {
                self.is_shared_file_stale = is_current.map_or(self.is_shared_file_stale, |is_current| !is_current);
            }
            Outcome::Compaction { duration } => {
                self.next_compaction_time = Instant::now() + MIN_COMPACTION_PAUSE.max(duration);
            }
        }
    }

    fn create_writer(&self) -> GraphWriter {
        GraphWriter { network_id: self.sources.transport.network_id, path: self.storage.own_path.clone() }
    }
}

impl Job {
    fn new<F: Future<Output = Outcome> + Send + 'static>(
        create_task: impl FnOnce(mpsc::Sender<Progress>) -> F,
    ) -> Self {
        let (progress_sender, progress_receiver) = mpsc::channel(1);
        Self { task: Some(Box::pin(create_task(progress_sender))), progress_receiver }
    }
}

fn get_position(graph: &Graph) -> GraphPosition {
    GraphPosition { reset_count: graph.get_origin().reset_count, version: graph.version() }
}

fn read_position(path: &Path) -> io::Result<GraphPosition> {
    Graph::read_header(path).map(|(origin, version)| GraphPosition { reset_count: origin.reset_count, version })
}

fn open_graph_file(path: &Path, network_id: NodeId) -> anyhow::Result<Graph> {
    let graph = Graph::open_file(path)?;
    let origin_id = graph.get_origin().network_id;
    ensure!(
        [network_id, GraphOrigin::default().network_id].contains(&origin_id),
        "{} belongs to network {origin_id}, not to network {network_id}",
        path.display()
    );
    Ok(graph)
}
