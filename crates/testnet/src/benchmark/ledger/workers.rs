//! Idle clients in processes of their own, because one process lacks the descriptors for all of them.

use std::{
    fs::File,
    io::{BufRead, BufReader},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result};
use sablewire_proto::NodeId;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::{
    LedgerOptions,
    client::{Client, Role, Workload},
    summary::Samples,
};
use crate::network::supervisor::{Process, Supervisor, raise_descriptor_limit};

/// A client that passes its relay has a socket for each replica too.
pub(super) const CLIENTS_PER_WORKER: usize = 4000;
const REPORT_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Serialize, Deserialize)]
pub(super) struct Assignment {
    pub network_id: NodeId,
    pub addresses: Vec<String>,
    /// Of all workers. It sets the clients' turns for passing their relays.
    pub idle_client_count: u32,
    /// Each client's index, with its relay addresses.
    pub clients: Vec<(u64, Vec<String>)>,
}

/// One line of a worker's output, with the changes since the previous one.
#[derive(Serialize, Deserialize)]
struct Report {
    ready_count: usize,
    session_counts: [i64; 2],
    disconnection_count: u64,
    heartbeat_latencies_us: Vec<u64>,
}

pub(super) struct Worker {
    pub process: Process,
    output: BufReader<File>,
}

impl Worker {
    pub async fn start(supervisor: &Supervisor, path: PathBuf, assignment: &Assignment) -> Result<Self> {
        std::fs::write(&path, serde_json::to_vec(assignment)?)?;
        let (name, log_path) = (format!("the clients of {}", path.display()), path.with_extension("log"));
        let arguments = vec!["benchmark".into(), "ledger".into(), "--assignment".into(), path.into()];
        let mut process = supervisor.define_process(name, arguments, log_path.clone());
        // The clients stand for other machines, so the ledger and the relays come first.
        process.nice_increment = 10;
        process.start().await?;
        Ok(Self { process, output: BufReader::new(File::open(log_path)?) })
    }

    /// Adds the worker's new reports to `samples`.
    pub fn read_reports(&mut self, samples: &mut Samples, includes_latencies: bool) -> Result<()> {
        loop {
            let mut line = String::new();
            self.output.read_line(&mut line)?;
            if !line.ends_with('\n') {
                self.output.seek_relative(-(line.len() as i64))?;
                return Ok(());
            }
            let report: Report =
                serde_json::from_str(&line).with_context(|| format!("a worker has printed {line:?}"))?;
            samples.ready_count += report.ready_count;
            samples.disconnection_count += report.disconnection_count;
            samples.session_counts = [0, 1].map(|index| samples.session_counts[index] + report.session_counts[index]);
            let latencies_us = report.heartbeat_latencies_us.into_iter().filter(|_| includes_latencies);
            samples.heartbeat_latencies.extend(latencies_us.map(Duration::from_micros));
        }
    }
}

/// Runs the clients of the assignment at `path` until the process is killed.
pub(super) async fn run_worker(mut options: LedgerOptions, path: &Path) -> Result<std::convert::Infallible> {
    raise_descriptor_limit(0)?;
    let Assignment { network_id, addresses, idle_client_count, clients } =
        serde_json::from_slice(&std::fs::read(path)?)?;
    (options.registration_rate, options.idle_clients) = (0, idle_client_count);
    let workload = Arc::new(Workload::new(options, network_id, addresses, tokio::runtime::Handle::current()));
    workload.load_start.send_replace(Some(Instant::now()));
    for (index, relay_addresses) in clients {
        tokio::spawn(Client::run(index, Role::Honest, relay_addresses, Arc::clone(&workload)));
    }
    loop {
        sleep(REPORT_INTERVAL).await;
        let Samples { ready_count, session_counts, disconnection_count, heartbeat_latencies, .. } =
            std::mem::take(&mut *workload.lock_samples());
        let heartbeat_latencies_us = heartbeat_latencies.iter().map(|latency| latency.as_micros() as u64).collect();
        let report = Report { ready_count, session_counts, disconnection_count, heartbeat_latencies_us };
        println!("{}", serde_json::to_string(&report)?);
    }
}
